//! The eras of this peer's own replicas, where a loss has been accepted.
//!
//! A history that was given up may run on elsewhere, with more rosters than ours, and answer before our own replica does.

use group::Era;
use wire::{CellId, Epoch, Map};

use crate::message::Hint;

#[derive(Default)]
pub(crate) struct Eras(Map<CellId, Era>);

impl Eras {
    /// The default one says nothing, as when the replica has gone.
    pub fn note(&mut self, cell: CellId, era: Era) {
        _ = if era == Era::default() { self.0.remove(&cell) } else { self.0.insert(cell, era) };
    }

    /// Whether it is of a history that our own replica has given up. Some hints name no epoch.
    pub fn rules_out(&self, cell: CellId, hint: &Hint) -> bool {
        hint.epoch > Epoch(0) && self.0.get(&cell).is_some_and(|&era| Era::of(hint.epoch) < era)
    }
}
