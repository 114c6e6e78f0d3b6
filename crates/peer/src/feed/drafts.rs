//! Events that a watcher has before they are committed, and the voters' receipts by which it learns that they are.
//!
//! That takes three trips from the action, where the coordinator's batch takes four. The batch is still sent, so whatever is lost
//! or does not match here costs only that trip. See `journal/three-trips.md`.

use group::Receipt;
use wire::{Bytes, PeerId};

/// More than are ever under way in a cell that has drafts.
const MAX_DRAFTS: usize = 32;
/// A longer one would not fit in a datagram.
pub(crate) const MAX_DRAFT_BYTES: usize = 900;

#[derive(Default)]
pub(super) struct Drafts {
    /// Each with its coordinator's receipt, and how many make a majority.
    waiting: Vec<(Receipt, usize, Bytes)>,
    /// The furthest of each voter.
    receipts: Vec<(PeerId, Receipt)>,
}

impl Drafts {
    pub fn hold(&mut self, own: Receipt, majority: usize, batch: Bytes) {
        self.waiting.drain(..(self.waiting.len() + 1).saturating_sub(MAX_DRAFTS));
        self.waiting.extend((batch.len() <= MAX_DRAFT_BYTES).then_some((own, majority, batch)));
    }

    /// Takes the receipt of a voter of its configuration. Returns the batches that it commits.
    pub fn count(&mut self, voter: PeerId, receipt: Receipt) -> Vec<Bytes> {
        if !self.receipts.iter().any(|(of, further)| *of == voter && further.covers(&receipt)) {
            self.receipts.retain(|(of, earlier)| *of != voter && earlier.config == receipt.config);
            self.receipts.push((voter, receipt));
        }
        let is_committed = |(own, majority, _): &mut (Receipt, usize, Bytes)| {
            self.receipts.iter().filter(|(_, receipt)| receipt.covers(own)).count() >= *majority
        };
        self.waiting.extract_if(.., is_committed).map(|(.., batch)| batch).collect()
    }
}
