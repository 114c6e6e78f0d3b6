//! Who runs altered code, and which cells are outside the promises because of that.
//!
//! That takes a lie which a voter told in the cell, at a time when its group was not one that is promised to survive it.

use std::collections::BTreeMap;

use peer::Falsehood;
use serde::{Deserialize, Serialize};
use wire::{CellId, Map};

use super::Group;
use crate::at::{At, Who};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// A smaller group is not promised to survive a liar.
const SAFE_GROUP: usize = 5;

/// All who have ever lied, and whether each still does.
#[derive(Default)]
pub(super) struct Liars(Map<Who, bool>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CellExcuse {
    TwoLiars,
    SmallGroup,
}

impl CellExcuse {
    pub const ALL: [Self; 2] = [Self::TwoLiars, Self::SmallGroup];
}

/// Each cell's first reason, and from when on each kind of violation is excused there. What a lie has done lasts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExcusedCells(BTreeMap<CellId, (CellExcuse, BTreeMap<Kind, At>)>);

impl ExcusedCells {
    fn add(&mut self, at: At, cell: CellId, why: CellExcuse, lie: Falsehood) {
        let (_, since) = self.0.entry(cell).or_insert((why, BTreeMap::new()));
        harms(lie).iter().for_each(|kind| _ = since.entry(*kind).or_insert(at));
    }

    pub fn cover(&self, violation: &Violation) -> bool {
        let since = self.0.get(&violation.cell).and_then(|(_, since)| since.get(&violation.kind));
        since.is_some_and(|since| *since <= violation.proven())
    }

    /// Whether its log may hold a forged entry.
    pub fn may_be_forged(&self, cell: CellId) -> bool {
        self.0.get(&cell).is_some_and(|(_, since)| since.contains_key(&Kind::Diverged))
    }

    pub fn count(&self, why: CellExcuse) -> usize {
        self.0.values().filter(|it| it.0 == why).count()
    }
}

/// What a lie can do where nothing stops it. One that only holds a cell up makes no answer wrong.
fn harms(lie: Falsehood) -> &'static [Kind] {
    use Falsehood::*;
    match lie {
        KeepTraveller | StrandTraveller | Censor | Stall | ComplainFalsely | FeignHandover => &[Kind::StuckTransfer],
        _ => &Kind::ALL,
    }
}

impl Liars {
    pub fn set(&mut self, who: Who, is_lying: bool) {
        self.0.insert(who, is_lying);
    }

    fn is_lying(&self, who: Who) -> bool {
        self.0.get(&who) == Some(&true)
    }

    pub fn has_lied(&self, who: Who) -> bool {
        self.0.contains_key(&who)
    }

    /// One of the `group`'s voters has told it.
    pub fn on_lie(&self, at: At, cell: CellId, lie: Falsehood, group: &Group, tally: &mut Tally) {
        match group.voters.iter().filter(|(_, who)| self.is_lying(*who)).count() {
            1 if group.voters.len() < SAFE_GROUP => tally.excused_cells.add(at, cell, CellExcuse::SmallGroup, lie),
            2.. => tally.excused_cells.add(at, cell, CellExcuse::TwoLiars, lie),
            _ => {}
        }
    }

    pub fn on_convicted(&self, at: At, cell: CellId, liar: Who, by: Who, tally: &mut Tally) {
        if !self.has_lied(liar) && !self.has_lied(by) {
            let violation = Violation::new(Kind::WrongOutcome, cell, "an honest peer was expelled as a liar");
            tally.violated(violation.given(at, format!("{by} convicted {liar}")));
        }
    }
}
