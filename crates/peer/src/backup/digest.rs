//! Confirming one host's copy by the digests of the others. A copy is redacted, so no certificate covers it.

use group::Checkpoint;
use serde::{Deserialize, Serialize};
use wire::{Hash, Index, encode};

use super::Snapshot;

/// A checkpoint, and the entries from there to an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub(crate) checkpoint: Index,
    pub(crate) end: Index,
}

/// Of as much of a stretch as one host has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub end: Index,
    hash: Hash,
}

/// What a cell's hosts have said of one stretch.
#[derive(Serialize, Deserialize)]
pub struct Digests {
    /// How many are not known to be down.
    pub(crate) hosts: usize,
    /// At most one from each.
    pub(crate) given: Vec<Digest>,
}

impl Snapshot {
    pub fn stretch(&self) -> Stretch {
        Stretch { checkpoint: self.checkpoint.index, end: self.end() }
    }

    /// `None` if it has another checkpoint. The lists of elections are left out, since hosts remember different parts of them.
    pub(crate) fn digest(&self, stretch: Stretch) -> Option<Digest> {
        let Checkpoint { index, epoch, state, chunks, .. } = &self.checkpoint;
        let end = stretch.end.min(self.end());
        let entries = &self.entries[..end.0.checked_sub(index.0)? as usize];
        (*index == stretch.checkpoint)
            .then(|| Digest { end, hash: Hash::of(&encode(&(epoch, state, chunks, entries))) })
    }

    /// As much of it as two hosts have, or the only one who is online. `None` if that is not even its checkpoint.
    pub fn confirmed_by(&self, Digests { hosts, given }: &Digests) -> Option<Self> {
        let agrees = |it: &&Digest| self.digest(Stretch { end: it.end, ..self.stretch() }) == Some(**it);
        let mut ends = Vec::from_iter(given.iter().filter(agrees).map(|it| it.end));
        ends.sort();
        let end = *ends.iter().nth_back(usize::from(*hosts > 1))?;
        Some(self.shortened((end.0 - self.checkpoint.index.0) as usize, self.index(self.committed)))
    }
}
