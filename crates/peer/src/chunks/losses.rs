//! Chunks that nobody seems to have.
//!
//! A cell is replicated without them, since otherwise one bad page would leave all the rest with the voters that it has. They
//! stay named and pinned, and are asked for again from time to time: a holder may be away, or a file only locked.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{CellId, Hash, Time};

const TRY_AGAIN: Duration = Duration::from_secs(20);

/// By cell, with when each was last given up.
#[derive(Default)]
pub(crate) struct Losses(BTreeMap<CellId, BTreeMap<Hash, Time>>);

impl Losses {
    pub(super) fn note(&mut self, now: Time, cell: CellId, hash: Hash) {
        if self.0.entry(cell).or_default().insert(hash, now).is_none() {
            tracing::warn!("no host of cell {cell} that is online has its chunk {hash}");
        }
    }

    pub(super) fn retain(&mut self, is_missed: impl Fn(&Hash) -> bool) {
        self.0.retain(|_, lost| {
            lost.retain(|hash, _| is_missed(hash));
            !lost.is_empty()
        });
    }

    pub(super) fn has(&self, cell: CellId, hash: Hash) -> bool {
        self.0.get(&cell).is_some_and(|lost| lost.contains_key(&hash))
    }

    /// Whether it is too soon to ask for it again.
    pub(super) fn is_fresh(&self, now: Time, cell: CellId, hash: Hash) -> bool {
        self.0.get(&cell).and_then(|lost| lost.get(&hash)).is_some_and(|&since| now - since < TRY_AGAIN)
    }

    /// Those that it is time to ask for again.
    pub fn due(&self, now: Time, cell: CellId) -> Vec<Hash> {
        let lost = self.0.get(&cell).into_iter().flat_map(|lost| lost.keys().copied());
        lost.filter(|&hash| !self.is_fresh(now, cell, hash)).collect()
    }

    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.0.keys().copied()
    }
}
