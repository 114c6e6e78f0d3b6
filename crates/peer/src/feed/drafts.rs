//! Events that a watcher has before they are committed, and the voters' receipts by which it learns that they are.
//!
//! That takes three trips from the action, where the coordinator's batch takes four. The batch is still sent, so whatever is lost
//! or does not match here costs only that trip. See `journal/three-trips.md`.

use group::Receipt;
use wire::{Contact, PeerId};

use crate::message::Drafted;

/// More than are ever under way in a cell that has drafts.
const MAX_DRAFTS: usize = 32;
/// A longer one would not fit in a datagram.
pub(crate) const MAX_DRAFT_BYTES: usize = 900;
/// Several times a full satchel and the voters' contacts.
const MAX_REPLY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Drafts {
    waiting: Vec<Waiting>,
    /// The furthest of each voter.
    receipts: Vec<(PeerId, Receipt)>,
}

struct Waiting {
    coordinator: Contact,
    /// The coordinator's receipt.
    own: Receipt,
    majority: usize,
    content: Drafted,
}

impl Drafts {
    pub fn hold(&mut self, coordinator: Contact, own: Receipt, majority: usize, content: Drafted) {
        let fits = match &content {
            Drafted::Batch(batch) => batch.len() <= MAX_DRAFT_BYTES,
            Drafted::Reply(reply) => wire::encoded_len(reply) <= MAX_REPLY_BYTES,
        };
        self.waiting.drain(..(self.waiting.len() + 1).saturating_sub(MAX_DRAFTS));
        self.waiting.extend(fits.then_some(Waiting { coordinator, own, majority, content }));
    }

    /// Takes the receipt of a voter of its configuration. Returns the drafts that it commits, each with its coordinator.
    pub fn count(&mut self, voter: PeerId, receipt: Receipt) -> Vec<(Contact, Drafted)> {
        if !self.receipts.iter().any(|(of, further)| *of == voter && further.covers(&receipt)) {
            self.receipts.retain(|(of, earlier)| *of != voter && earlier.config == receipt.config);
            self.receipts.push((voter, receipt));
        }
        let is_committed = |it: &mut Waiting| {
            self.receipts.iter().filter(|(_, receipt)| receipt.covers(&it.own)).count() >= it.majority
        };
        self.waiting.extract_if(.., is_committed).map(|it| (it.coordinator, it.content)).collect()
    }
}
