//! The children that a successor's cell has yet to give birth to, whose contents are in a backup.
//!
//! Such a birth is like any other, but that its one founder is the *keeper* of the backup, who fills its seat from the child's
//! image (`host/restoring.rs`). The parent's log makes it happen once, and the new group then recruits as any short one does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, MemberId};

use super::State;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dormant {
    pub keeper: Contact,
    /// Each stays until its founder has woken.
    pub cells: BTreeSet<CellId>,
}

impl State {
    /// `None` unless the child is dormant.
    pub fn keeper_of(&self, child: CellId) -> Option<Contact> {
        self.additions.dormant.as_ref().filter(|it| it.cells.contains(&child)).map(|it| it.keeper)
    }

    pub fn dormant_children(&self) -> impl Iterator<Item = CellId> {
        self.additions.dormant.iter().flat_map(|it| &it.cells).copied()
    }

    /// The children that have contents, born or not.
    pub fn offspring(&self) -> impl Iterator<Item = CellId> {
        self.children.keys().copied().chain(self.dormant_children())
    }

    /// Anybody but the keeper would give a dormant child an empty beginning.
    pub(super) fn may_be_founded_by(&self, child: CellId, founders: &[(MemberId, Contact)]) -> bool {
        self.keeper_of(child).is_none_or(|keeper| founders.iter().all(|(_, it)| it.id == keeper.id))
    }

    pub(super) fn end_dormancy(&mut self, child: CellId) {
        if let Some(dormant) = self.additions.dormant.as_mut().filter(|_| self.children.contains_key(&child)) {
            dormant.cells.remove(&child);
        }
        self.additions.dormant.take_if(|it| it.cells.is_empty());
    }
}
