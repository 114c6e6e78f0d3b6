//! A replica's log in memory.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use wire::{Bytes, Epoch, Index, MemberId, encode};

use crate::checkpoint::borrow_tail;
use crate::history::OPENINGS_KEPT;
use crate::{Change, Checkpoint, ChunkList, Configuration, EpochHistory, Era, LogHash};

/// No message may name an index or an epoch this high, so counting on from one cannot overflow.
pub(crate) const NUMBER_LIMIT: u64 = u64::MAX / 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub epoch: Epoch,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// The owner's. Empty in an entry that keeps two changes apart.
    Data(Bytes),
    /// Boxed, since it is rare and would double the size of every entry.
    Change(Box<Change>),
    /// The first entry of an epoch, drawn at random.
    Opening([u8; 8]),
}

/// A whole replica but for its chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSnapshot {
    pub checkpoint: Checkpoint,
    /// All that follow the checkpoint, committed or not.
    pub entries: Vec<Entry>,
    pub committed: Index,
    /// As of `committed`.
    pub config: Configuration,
}

/// The end of a log. Of two logs, the one with the greater tip is the more up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub epoch: Epoch,
    pub index: Index,
}

impl LogSnapshot {
    /// What a liar can make of a log: its chain as far as that is committed, with any state.
    pub fn forged_at_its_end(self, state: Bytes, chunks: ChunkList) -> Self {
        let (committed, mut log) = (self.committed, Log::new(self, Epoch(0), None));
        log.set_checkpoint(committed, state, chunks);
        log.snapshot()
    }

    /// The first state of a new group. Every founding voter must start from the same one.
    pub fn first(config: Configuration, state: Bytes, chunks: ChunkList) -> Self {
        Self::first_in(Era::default(), config, state, chunks)
    }

    /// The same, of a group that is founded in a history which has given up an end.
    pub fn first_in(era: Era, config: Configuration, state: Bytes, chunks: ChunkList) -> Self {
        // A cell that is born twice has other founders the second time.
        let founders: Vec<_> = config.members.iter().map(|member| member.id).collect();
        let epoch = era.founding_epoch();
        let chain = LogHash::default().then(&Entry { epoch, payload: Payload::Data(encode(&founders)) });
        let (index, openings) = (Index(1), vec![(Index(1), chain)]);
        let checkpoint = Checkpoint { index, epoch, chain, openings, epoch_history: Default::default(), state, chunks };
        Self { checkpoint, entries: Vec::new(), committed: Index(1), config }
    }

    pub(crate) fn tip(&self) -> Tip {
        let epoch = self.entries.last().map_or(self.checkpoint.epoch, |entry| entry.epoch);
        Tip { epoch, index: Index(self.checkpoint.index.0.saturating_add(self.entries.len() as u64)) }
    }

    pub(crate) fn last_committed(&self) -> Tip {
        let epoch = self.history().last().map_or(self.checkpoint.epoch, |entry| entry.epoch);
        Tip { epoch, index: self.committed }
    }

    /// Its last entry's epoch and index.
    pub fn end(&self) -> (Epoch, Index) {
        (self.tip().epoch, self.tip().index)
    }

    /// Whether it holds this committed entry.
    pub(crate) fn has(&self, index: Index, epoch: Epoch) -> bool {
        let offset = index.0.checked_sub(self.checkpoint.index.0 + 1);
        offset.is_none_or(|offset| self.entries.get(offset as usize).is_some_and(|entry| entry.epoch == epoch))
    }

    pub(crate) fn is_sound(&self) -> bool {
        (1..u64::MAX / 2).contains(&self.checkpoint.index.0)
            && epochs_rise(self.checkpoint.epoch, &self.entries, Epoch(u64::MAX / 2))
            && (self.checkpoint.index..=self.tip().index).contains(&self.committed)
            && self.config.index <= self.committed
            && self.config.is_sound()
            && self.checkpoint.openings.len() <= OPENINGS_KEPT
            && self.checkpoint.epoch_history.size() <= EpochHistory::MAX_BYTES
    }

    /// The committed entries that follow the checkpoint.
    pub fn history(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().take((self.committed.0 - self.checkpoint.index.0) as usize)
    }
}

/// Whether these entries could follow one of epoch `first`, in a log that has seen no epoch after `last`.
pub(crate) fn epochs_rise(first: Epoch, entries: &[Entry], last: Epoch) -> bool {
    // Raft takes an entry that it does not have for one of epoch zero.
    [Epoch(1), first].into_iter().chain(entries.iter().map(|entry| entry.epoch)).chain([last]).is_sorted()
}

impl Entry {
    /// Encodes it for the disk, and keeps its data as a slice of that.
    pub(crate) fn record(&mut self) -> Bytes {
        let record = encode(self);
        if let Payload::Data(data) = &mut self.payload {
            borrow_tail(data, &record);
        }
        record
    }

    pub fn size(&self) -> usize {
        match &self.payload {
            Payload::Data(data) => data.len(),
            Payload::Change(_) => size_of::<Change>(),
            Payload::Opening(drawn) => drawn.len(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Log {
    pub checkpoint: Checkpoint,
    /// The entry just before `entries`. It may lie before the checkpoint: see [`Log::forget_through`].
    base: Tip,
    base_chain: LogHash,
    entries: VecDeque<(Entry, LogHash)>,
    /// As of `applied`.
    pub config: Configuration,
    /// The last entry handed to the owner.
    pub applied: Index,
    /// What Raft starts from. It keeps its own copies from then on.
    pub epoch: Epoch,
    pub vote: Option<MemberId>,
}

impl Log {
    pub fn new(snapshot: LogSnapshot, epoch: Epoch, vote: Option<MemberId>) -> Self {
        let LogSnapshot { checkpoint, entries, committed, config } = snapshot;
        let base = Tip { epoch: checkpoint.epoch, index: checkpoint.index };
        let (base_chain, mut chain) = (checkpoint.chain, checkpoint.chain);
        let chained = |entry| {
            chain = chain.then(&entry);
            (entry, chain)
        };
        let entries = entries.into_iter().map(chained).collect();
        Self { checkpoint, base, base_chain, entries, config, applied: committed, epoch, vote }
    }

    pub fn base(&self) -> Tip {
        self.base
    }

    pub fn last(&self) -> Index {
        Index(self.base.index.0 + self.entries.len() as u64)
    }

    /// The entries after `index`, which must not have been forgotten.
    pub fn after(&self, index: Index) -> impl Iterator<Item = (Index, &Entry)> {
        (index.0 + 1..)
            .map(Index)
            .zip(self.entries.range((index.0 - self.base.index.0) as usize..).map(|(entry, _)| entry))
    }

    pub fn entry(&self, index: Index) -> Option<&Entry> {
        self.entries.get(index.0.checked_sub(self.base.index.0 + 1)? as usize).map(|(entry, _)| entry)
    }

    /// The epoch and the chain at `index`, unless that has been forgotten or lies beyond the end.
    pub fn link(&self, index: Index) -> Option<(Epoch, LogHash)> {
        match index.0.checked_sub(self.base.index.0)? {
            0 => Some((self.base.epoch, self.base_chain)),
            offset => self.entries.get(offset as usize - 1).map(|(entry, chain)| (entry.epoch, *chain)),
        }
    }

    /// The chain of the entry that opened the epoch of the one at `index`, unless that was too long ago.
    pub fn opening_of(&self, index: Index) -> Option<LogHash> {
        match self.link(index).filter(|&(epoch, _)| epoch > self.checkpoint.epoch) {
            Some((epoch, _)) => Some(self.entries[self.entries.partition_point(|(entry, _)| entry.epoch < epoch)].1),
            None => self.checkpoint.openings.iter().rfind(|(first, _)| *first <= index).map(|&(_, chain)| chain),
        }
    }

    /// Puts a checkpoint at an applied entry.
    pub fn set_checkpoint(&mut self, at: Index, state: Bytes, chunks: ChunkList) {
        self.checkpoint = self.checkpoint_at(at, state, chunks);
    }

    pub fn checkpoint_at(&self, at: Index, state: Bytes, chunks: ChunkList) -> Checkpoint {
        let Checkpoint { mut epoch, mut chain, mut openings, mut epoch_history, .. } = self.checkpoint.clone();
        for index in (self.checkpoint.index.0 + 1..=at.0).map(Index) {
            let before = epoch;
            (epoch, chain) = self.link(index).expect("the applied entries are in the log");
            openings.extend((epoch > before).then_some((index, chain)));
        }
        epoch_history.extend(openings.drain(..openings.len().saturating_sub(OPENINGS_KEPT)).as_slice());
        epoch_history.trim(state.len());
        openings.shrink_to_fit();
        Checkpoint { index: at, epoch, chain, openings, epoch_history, state, chunks }
    }

    /// Puts `entry` at `index`, in place of everything from there on.
    pub fn put(&mut self, index: Index, entry: Entry) {
        assert!(index > self.applied, "a committed entry is never replaced");
        self.entries.truncate((index.0 - self.base.index.0 - 1) as usize);
        if self.entries.len() == self.entries.capacity() {
            // Doubling would waste a third of the logs' memory.
            self.entries.reserve_exact(self.entries.len() / 4 + 4);
        }
        let chain = self.entries.back().map_or(self.base_chain, |&(_, chain)| chain).then(&entry);
        self.entries.push_back((entry, chain));
    }

    /// Frees entries that the checkpoint covers. A busy group keeps a few, to spare a slow member a snapshot.
    pub fn forget_through(&mut self, index: Index) {
        while self.base.index < index.min(self.checkpoint.index) {
            let (entry, chain) = self.entries.pop_front().expect("the checkpoint lies within the log");
            self.base_chain = chain;
            self.base = Tip { epoch: entry.epoch, index: self.base.index.next() };
        }
        self.entries.shrink_to_fit();
    }

    pub fn anticipate(&self) {
        wire::prefetch(self.config.members.as_slice());
        self.entries.back().map(wire::prefetch);
    }

    pub fn snapshot(&self) -> LogSnapshot {
        LogSnapshot {
            checkpoint: self.checkpoint.clone(),
            entries: self.after(self.checkpoint.index).map(|(_, entry)| entry.clone()).collect(),
            committed: self.applied,
            config: self.config.clone(),
        }
    }
}
