//! Which departures from other cells may have affected this one. Play never looks at it. It tells whether copies of
//! different ages fit together: see [`crate::backup`].

use std::cmp::Ordering;
use std::collections::BTreeMap;

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch};

use super::TransferNumber;

/// The vector goes with every transfer, at about six bytes a cell. A large world passes this at once, and pays nothing.
pub(crate) const MAX_TRACKED: usize = 256;

/// With the epoch of its entry, since a log that was never committed may have given its number to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub number: TransferNumber,
    pub epoch: Epoch,
}

/// A cell that has accepted a loss gives out numbers again.
impl Ord for Departure {
    fn cmp(&self, other: &Self) -> Ordering {
        let order = |it: &Self| (Era::of(it.epoch), it.number, it.epoch);
        order(self).cmp(&order(other))
    }
}

impl PartialOrd for Departure {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Past {
    /// A Lamport clock, which departures advance.
    pub clock: u64,
    /// A vector clock: the latest departure from each cell that has been heard of. `None` once there are too many.
    pub departures: Option<BTreeMap<CellId, Departure>>,
}

impl Default for Past {
    fn default() -> Self {
        Self { clock: 0, departures: Some(BTreeMap::new()) }
    }
}

impl Past {
    /// Whether a cell with this past may once have had the `earlier` one.
    pub fn includes(&self, earlier: &Self) -> bool {
        let has_all = |ours: &BTreeMap<_, _>| {
            earlier.departures.as_ref().is_some_and(|it| it.iter().all(|(cell, then)| ours.get(cell) >= Some(then)))
        };
        earlier.clock <= self.clock && self.departures.as_ref().is_none_or(has_all)
    }

    /// Takes in an arrival, and the past of the cell that it came from.
    pub fn merge(&mut self, from: CellId, departure: Departure, theirs: Self) {
        self.clock = self.clock.max(theirs.clock);
        self.departures = self.departures.take().zip(theirs.departures).and_then(|(mut ours, theirs)| {
            for (cell, departure) in theirs.into_iter().chain([(from, departure)]) {
                let latest = ours.entry(cell).or_default();
                *latest = departure.max(*latest);
            }
            (ours.len() <= MAX_TRACKED).then_some(ours)
        });
    }
}
