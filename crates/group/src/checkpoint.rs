//! The owner's state at one place in the log.
//!
//! It is most of what an idle replica holds, so it is held once: its parts are slices of the record that went to disk.

use serde::{Deserialize, Serialize};
use wire::{Bytes, ChunkRef, Epoch, Hash, Index, decode, encode, encoded_len};

use crate::{Entry, EpochHistory, LogHash};

/// The owner's state after the entry at `index`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: Index,
    pub epoch: Epoch,
    pub chain: LogHash,
    /// The entries that opened the last few epochs, oldest first.
    pub openings: Vec<(Index, LogHash)>,
    pub epoch_history: EpochHistory,
    pub state: Bytes,
    /// The bulk contents that the state refers to.
    pub chunks: ChunkList,
}

/// The names of a checkpoint's chunks. They are seldom looked at, and so are kept encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<ChunkRef>", into = "Vec<ChunkRef>")]
pub struct ChunkList(Bytes);

impl Checkpoint {
    /// The entries that opened the last few epochs, of a log that goes on from here with `entries`.
    pub fn openings_with(&self, entries: &[Entry]) -> Vec<(Index, LogHash)> {
        let (mut openings, mut epoch, mut chain) = (self.openings.clone(), self.epoch, self.chain);
        for (entry, after) in entries.iter().zip(1..) {
            chain = chain.then(entry);
            if std::mem::replace(&mut epoch, entry.epoch) < entry.epoch {
                openings.push((Index(self.index.0.saturating_add(after)), chain));
            }
        }
        openings
    }

    /// What voters sign. The epoch history is left out: where it is cut off depends on when earlier checkpoints were taken.
    pub(crate) fn hash(&self) -> Hash {
        let head = Hash::of(&encode(&(self.index, self.epoch, self.chain, &self.openings, &self.chunks.0)));
        Hash::of_both(&head, &self.state)
    }

    /// Encodes it for the disk.
    pub(crate) fn record(&mut self) -> Bytes {
        let record = encode(self);
        self.borrow_from(&record);
        record
    }

    pub(crate) fn read(record: &Bytes) -> Option<Self> {
        let mut checkpoint: Self = decode(record).ok()?;
        checkpoint.borrow_from(record);
        Some(checkpoint)
    }

    fn borrow_from(&mut self, record: &Bytes) {
        let before_chunks = borrow_tail(&mut self.chunks.0, record);
        let before_state = borrow_tail(&mut self.state, &before_chunks);
        let length_of_state = encoded_len(&self.state.len());
        borrow_tail(
            &mut self.epoch_history.0,
            &before_state.slice(..before_state.len().saturating_sub(length_of_state)),
        );
    }
}

/// If `whole` ends in `part`, frees the copy and lets it share. Returns the rest of `whole`.
pub(crate) fn borrow_tail(part: &mut Bytes, whole: &Bytes) -> Bytes {
    let mut rest = whole.clone();
    if whole.ends_with(part) {
        *part = rest.split_off(whole.len() - part.len());
    }
    rest
}

impl ChunkList {
    pub fn to_vec(&self) -> Vec<ChunkRef> {
        decode(&self.0).expect("we encoded the list ourselves")
    }
}

impl Default for ChunkList {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<ChunkRef>> for ChunkList {
    fn from(chunks: Vec<ChunkRef>) -> Self {
        Self(encode(&chunks))
    }
}

impl From<ChunkList> for Vec<ChunkRef> {
    fn from(list: ChunkList) -> Self {
        list.to_vec()
    }
}

impl FromIterator<ChunkRef> for ChunkList {
    fn from_iter<I: IntoIterator<Item = ChunkRef>>(chunks: I) -> Self {
        Vec::from_iter(chunks).into()
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn a_checkpoint_that_is_written_or_read_holds_nothing_but_its_record() {
        let chunks = (1..4).map(|len| ChunkRef { hash: Hash::of(&[len]), len: len.into() }).collect();
        let (chain, openings) = (LogHash::default(), vec![(Index(7), LogHash::default())]);
        let first = Checkpoint {
            index: Index(300),
            epoch: Epoch(2),
            chain,
            openings,
            epoch_history: EpochHistory("long ago".into()),
            state: "an island".into(),
            chunks,
        };
        let mut written = first.clone();
        let record = written.record();
        for checkpoint in [written, Checkpoint::read(&record).unwrap()] {
            assert_eq!(checkpoint, first);
            assert!(record.as_ptr_range().contains(&checkpoint.epoch_history.0.as_ptr()));
            assert!(record.as_ptr_range().contains(&checkpoint.state.as_ptr()));
            assert!(record.as_ptr_range().contains(&checkpoint.chunks.0.as_ptr()));
        }
    }
}
