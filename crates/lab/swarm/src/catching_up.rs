//! A group may be whole and commit, and yet have a voter that takes no more entries. Nothing else would show that.

use sim::Sim;
use stage::judging;
use wire::{CellId, Index};

use crate::trial::welcome;
use crate::waiver::{Waiver, cells, serving};

/// How far each cell had committed, but for those that are excused.
pub(crate) struct Commits(Vec<(CellId, Index)>);

impl Commits {
    pub fn of(sim: &Sim, waiver: &Waiver) -> Self {
        let commit = |cell| {
            let audit = |voter| judging::audit(sim.population().world(), &sim.shelf(voter, cell));
            serving(sim, cell).into_iter().filter_map(audit).map(|(index, _)| (cell, index)).max()
        };
        Self(cells(sim).filter(|cell| !waiver.cells.contains_key(cell)).filter_map(commit).collect())
    }

    /// A while later, every voter's log must have got so far.
    pub fn have_reached_every_voter(&self, sim: &Sim) -> Result<(), String> {
        let welcome = Vec::from_iter(welcome(sim));
        for &(cell, commit) in &self.0 {
            for voter in serving(sim, cell).into_iter().filter(|voter| welcome.contains(voter)) {
                let end =
                    judging::logged_audit(sim.population().world(), &sim.shelf(voter, cell)).map(|(end, _)| end.1);
                if end < Some(commit) {
                    return Err(format!(
                        "{voter}'s log of cell {cell} ends at {end:?}, long after {commit:?} was committed"
                    ));
                }
            }
        }
        Ok(())
    }
}
