//! The eras that this peer knows cells to have reached, where a loss has been accepted.
//!
//! A history that was given up may run on elsewhere, with more rosters than ours, and answer before the one that went on.

use group::Era;
use wire::{CellId, Epoch, Map};

use crate::message::Hint;

#[derive(Default)]
pub(crate) struct Eras {
    hosted: Map<CellId, Era>,
    /// To this peer's clients, in this run or an earlier one.
    shown: Map<CellId, Era>,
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

    pub fn set_shown(&mut self, shown: impl Iterator<Item = (CellId, Era)>) {
        self.shown = shown.filter(|&(_, era)| era > Era::default()).collect();
    }

    /// Whether it is of a history that had been given up in what was shown. Some hints name no epoch.
    pub fn goes_back(&self, cell: CellId, epoch: Epoch) -> bool {
        is_before(&self.shown, cell, epoch)
    }

    /// The same, or by our own replica.
    pub fn rules_out(&self, cell: CellId, hint: &Hint) -> bool {
        is_before(&self.hosted, cell, hint.epoch) || self.goes_back(cell, hint.epoch)
    }

    /// Whether no route may come of it. Our `own` replica may be of the lost end too, if that has a majority without us.
    pub fn bars(&self, cell: CellId, hint: &Hint, own: bool) -> bool {
        if own { self.goes_back(cell, hint.epoch) } else { self.rules_out(cell, hint) }
    }
}

fn is_before(eras: &Map<CellId, Era>, cell: CellId, epoch: Epoch) -> bool {
    epoch > Epoch(0) && eras.get(&cell).is_some_and(|&era| Era::of(epoch) < era)
}
