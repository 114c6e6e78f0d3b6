//! For how long the world hangs on one peer, though enough are running that it need not.

use wire::{CellId, Set};

use crate::at::At;
use crate::tally::{Measure, Tally};

/// The fewest peers of whom any one can be spared.
const ENOUGH: usize = 3;

#[derive(Default)]
pub(super) struct Fragility {
    /// Those that have no voter to spare.
    cells: Set<CellId>,
    since: Option<At>,
}

impl Fragility {
    pub fn note(&mut self, cell: CellId, spare_voters: Option<usize>) {
        match spare_voters {
            None | Some(0) => self.cells.insert(cell),
            Some(_) => self.cells.remove(&cell),
        };
    }

    pub fn follow(&mut self, at: At, running: usize, tally: &mut Tally) {
        if running >= ENOUGH && !self.cells.is_empty() {
            self.since.get_or_insert(at);
        } else {
            self.end(at, tally);
        }
    }

    pub fn end(&mut self, at: At, tally: &mut Tally) {
        self.since.take().inspect(|&since| tally.measure(since, Measure::Fragile, at.ms_since(since) / 1000.0));
    }
}
