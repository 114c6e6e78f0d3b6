//! The eras of this peer's replicas, in a world that was rolled back under disk format 16.
//!
//! A history that was given up may run on elsewhere, with more configurations than ours, and answer before the one that
//! went on.

use group::Era;
use wire::{CellId, Epoch, Map};

use crate::message::Hint;

#[derive(Default)]
pub(crate) struct Eras {
    hosted: Map<CellId, Era>,
    /// Of all that have been hosted in this run.
    latest_hosted: Era,
}

impl Eras {
    /// The default one says nothing, as when the replica has gone.
    pub fn note(&mut self, cell: CellId, era: Era) {
        _ = if era == Era::default() { self.hosted.remove(&cell) } else { self.hosted.insert(cell, era) };
        self.latest_hosted = self.latest_hosted.max(era);
    }

    pub fn latest_hosted(&self) -> Era {
        self.latest_hosted
    }

    /// Whether our own replica shows it to be of a history that was given up. Some hints name no epoch.
    pub fn rules_out(&self, cell: CellId, hint: &Hint) -> bool {
        hint.epoch > Epoch(0) && self.hosted.get(&cell).is_some_and(|&era| Era::of(hint.epoch) < era)
    }
}
