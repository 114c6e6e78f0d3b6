//! Which request is which. An id does not say: a player's clients choose their ids without asking each other.

use serde::{Deserialize, Serialize};
use wire::{ActionId, Hash, encode};

/// Names one request of a player. Its retries have a key that [`matches`](Self::matches), and no other request has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestKey {
    pub(crate) id: ActionId,
    pub(crate) fingerprint: Fingerprint,
    /// A retry without a nonce, from a new connection, cannot say who sent the first try.
    pub(crate) is_any_sender: bool,
}

/// Tells apart the requests that share an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// Of the action, and of the client's nonce or its lack of one.
    pub digest: [u8; 4],
    /// More of the same hash. For a client without a nonce, its peer draws this at the first try.
    pub sender: [u8; 4],
}

impl RequestKey {
    pub(crate) fn new(id: ActionId, nonce: Option<u64>, action: &[u8]) -> Self {
        let hash = Hash::of(&encode(&(nonce, action)));
        let words = hash.0.as_chunks().0;
        Self { id, fingerprint: Fingerprint { digest: words[0], sender: words[1] }, is_any_sender: false }
    }

    /// Whether this is the request that was recorded under its id.
    pub(crate) fn matches(&self, recorded: Fingerprint) -> bool {
        self.fingerprint == recorded || self.is_any_sender && self.fingerprint.digest == recorded.digest
    }
}
