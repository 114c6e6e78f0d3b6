//! The moderators' inbox in a successor. Only a host's own copies have it, and those may not be the newest.

use game::Game;
use group::Era;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, World, decode, encode};

use super::{NewWorld, Snapshot, Tip};

/// The inbox as of one entry of its cell. A host gives it only to one of the staff.
#[derive(Clone, Serialize, Deserialize)]
pub struct InboxCopy {
    tip: Tip,
    contents: Bytes,
}

impl InboxCopy {
    /// From the newest of the snapshots of `cell` that is not redacted.
    pub fn of<'a>(
        rules: &'static dyn Game,
        world: &World,
        cell: CellId,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Option<Self> {
        let copy =
            snapshots.into_iter().filter(|it| it.cell == cell && it.openings.is_none()).max_by_key(|it| it.age())?;
        let state = copy.state(rules, world)?;
        Some(Self { tip: copy.tip(), contents: encode(&state.inbox) })
    }
}

impl NewWorld {
    /// Gives `cell` the newest of these that was not given up. Returns whether none of the old world's snapshots is later.
    pub fn keep_inbox(&mut self, cell: CellId, copies: &[InboxCopy], snapshots: &[&Snapshot]) -> bool {
        let last = snapshots.iter().filter(|it| it.cell == cell).map(|it| it.tip()).max().unwrap_or_default();
        let current = copies.iter().filter(|it| Era::of(it.tip.0) >= Era::of(last.0));
        let newest = current.filter_map(|it| Some((it.tip, decode(&it.contents).ok()?))).max_by_key(|&(tip, _)| tip);
        let Some(((tip, inbox), new)) = newest.zip(self.cells.get_mut(&cell)) else { return false };
        new.inbox = inbox;
        tip >= last
    }
}
