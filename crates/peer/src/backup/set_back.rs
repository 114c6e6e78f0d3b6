//! Going back a little, where that makes the copies fit. A folder has its own replicas as they were when it stopped, and
//! all cells as they were some seconds before. Better to lose those seconds than to empty the cells that are behind.

use std::collections::BTreeSet;

use game::Game;
use wire::{CellId, World};

use super::survey::latest;
use super::{Snapshot, Survey, UnreadableCell};
use crate::cell::State;

/// The most entries that a cell goes back by. One with a player in it has one or more a second, so it is five minutes at most.
const MAX_SET_BACK: u64 = 300;

impl Survey {
    /// As [`of`](Self::of), but without some of the newest copies, if the rest then lose nothing that they have.
    pub fn of_fitting<'a>(
        rules: &'static dyn Game,
        world: World,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Result<Self, UnreadableCell> {
        let (used, left_out) = choose(rules, world, snapshots.into_iter().collect())?;
        let mut survey = Self::of(rules, world, used)?;
        for snapshot in left_out {
            let (state, _) = survey.replay(snapshot, snapshot.committed).ok_or(UnreadableCell(snapshot.cell))?;
            survey.older.push(state);
            survey.set_back.insert(snapshot.cell);
        }
        Ok(survey)
    }

    /// The copies that are ahead. If none is, those that have sent away an avatar which no copy has received.
    fn too_new(&self) -> BTreeSet<CellId> {
        let ahead = self.states().filter(|state| self.overtaken_by(state).next().is_some());
        let mut too_new: BTreeSet<_> = ahead.map(State::id).collect();
        if too_new.is_empty() {
            let (now, mut gone) = (self.bodies(), latest(self.states().chain(&self.older).flat_map(State::bodies)));
            gone.retain(|player, _| !now.contains_key(player));
            for (player, at) in gone {
                // Unless an older copy has it, only its source does, and the newest copy of `at` has passed it on.
                let holder = self.older.iter().find(|state| state.bodies().any(|body| body == (player, at)));
                too_new.insert(holder.map_or(at.cell, State::id));
            }
        }
        too_new
    }
}

/// The snapshots to use, and those to leave out.
pub(super) fn choose<'a>(
    rules: &'static dyn Game,
    world: World,
    all: Vec<&'a Snapshot>,
) -> Result<(Vec<&'a Snapshot>, Vec<&'a Snapshot>), UnreadableCell> {
    let newest = |among: &[&Snapshot], cell| among.iter().filter(|it| it.cell == cell).map(|it| it.age()).max();
    let (mut used, mut left_out) = (all.clone(), Vec::new());
    loop {
        let too_new = Survey::of(rules, world, used.iter().copied())?.too_new();
        if too_new.is_empty() {
            return Ok((used, left_out));
        }
        for cell in too_new {
            let age = newest(&used, cell);
            left_out.extend(used.extract_if(.., |it| it.cell == cell && Some(it.age()) == age));
            let step =
                newest(&all, cell).zip(newest(&used, cell)).map(|((_, from, _), (_, to, _))| from.0.abs_diff(to.0));
            if step.is_none_or(|step| step > MAX_SET_BACK) {
                return Ok((all, Vec::new()));
            }
        }
    }
}
