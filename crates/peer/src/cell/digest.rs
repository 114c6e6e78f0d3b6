//! A hash of a cell's whole state, at a place in its log that every replica passes.

use serde::{Deserialize, Serialize};
use wire::{Hash, encode};

/// Proposals between digests: about as many as between checkpoints, which encode the state too.
pub(super) const DIGEST_EVERY: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// How many proposals had been applied.
    pub after: u64,
    pub hash: [u8; 8],
}

impl Digest {
    /// Of the two parts of a checkpoint.
    pub fn of(after: u64, state: &[u8], chunks: &group::ChunkList) -> Self {
        Self { after, hash: Hash::of_both(&Hash::of(&encode(chunks)), state).short().to_be_bytes() }
    }
}
