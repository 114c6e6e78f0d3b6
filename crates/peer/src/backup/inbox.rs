//! The moderators' inbox in a successor. Only a host's own copies have it, and those may not be the newest.

use game::Game;
use wire::{CellId, Planted, World};

use super::{NewWorld, Snapshot};
use crate::cell::{Applied, State};

impl NewWorld {
    /// Takes the inbox of `cell` from the newest of the `old` world's snapshots that has it. Returns whether no other is later.
    pub fn keep_inbox(&mut self, rules: &'static dyn Game, old: &World, cell: CellId, snapshots: &[&Snapshot]) -> bool {
        let copies = Snapshot::not_given_up(snapshots.iter().copied().filter(|it| it.cell == cell));
        let unredacted = copies.iter().filter(|it| it.openings.is_none()).max_by_key(|it| it.age());
        let Some((copy, new)) = unredacted.zip(self.cells.get_mut(&cell)) else { return false };
        let (entries, out) = (copy.entries.iter(), &mut Applied::default());
        let Some(state) = State::replay(rules, old, Planted::default(), &copy.checkpoint, entries, out) else {
            return false;
        };
        new.inbox = state.inbox;
        copies.iter().all(|it| it.tip() <= copy.tip())
    }
}
