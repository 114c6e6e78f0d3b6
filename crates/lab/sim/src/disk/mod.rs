//! A peer's data folder: how long writes take, and what a crash leaves of them.
//!
//! As in the node, the log and the chunks each have a writer of their own. All batches that are waiting when the
//! log's writer comes free share one fsync.

mod contents;
mod records;
mod shelves;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

pub use contents::Contents;
use contents::Undo;
use peer::{Batch, Edit, Guard, Input, Key, Mark};
pub use shelves::Shelves;
use stage::Conditions;
use stage::scenario::DiskFate;
use wire::{Blob, ChunkRef, Hash, Rng, Time, prefetch};

/// Reading or removing a file.
const TOUCH: Duration = Duration::from_micros(200);
/// A chunk takes one fsync for its file and one for its folder.
const FSYNCS_PER_CHUNK: u32 = 2;
/// A corrupt disk has up to this many damaged chunks.
const MAX_DAMAGED: usize = 8;

#[derive(Debug)]
pub enum ChunkJob {
    Store(ChunkRef, Blob),
    Read(Hash),
    Erase(Hash),
}

impl ChunkJob {
    fn hash(&self) -> Hash {
        match self {
            Self::Store(ChunkRef { hash, .. }, _) | Self::Read(hash) | Self::Erase(hash) => *hash,
        }
    }
}

/// What has just become of a disk's durable contents.
pub enum Change<'a> {
    /// These records no longer have these values.
    Edited(&'a Undo),
    ChunkStored(Hash),
    Replaced,
}

type Listener<'a> = &'a mut dyn FnMut(Change, &Contents);

/// All that ends with the process.
#[derive(Debug, Default)]
struct Work {
    batches: Vec<Batch>,
    /// When the fsync ends, and how many of the batches it covers.
    syncing: Option<(Time, usize)>,
    sync_began: Time,
    chunk_jobs: VecDeque<ChunkJob>,
    chunk_done_at: Option<Time>,
    /// Reads that need not wait for the writer.
    reads: VecDeque<(Time, Input)>,
}

#[derive(Debug, Default)]
pub struct Disk {
    pub contents: Contents,
    pub guard: Guard,
    /// What an old backup would hold.
    backup: Contents,
    /// Takes back the last fsync.
    undo: Undo,
    work: Work,
}

impl Disk {
    pub fn seeded(contents: Contents, mark: Mark, back_up: bool) -> Self {
        let backup = if back_up { contents.clone() } else { Contents::default() };
        Self { contents, guard: Guard { mark: Some(mark), ..Guard::default() }, backup, ..Self::default() }
    }

    /// From now on, an old disk is this one.
    pub fn back_up(&mut self) {
        self.backup = self.contents.clone();
    }

    /// Of a stopped peer. Its chunks stay.
    pub fn lose_log(&mut self, tell: Listener) {
        self.contents.records = records::Records::default();
        self.undo.clear();
        tell(Change::Replaced, &self.contents);
    }

    /// The disk of a stopped peer and its backup change places.
    pub fn swap_with_backup(&mut self, tell: Listener) {
        std::mem::swap(&mut self.contents, &mut self.backup);
        self.undo.clear();
        tell(Change::Replaced, &self.contents);
    }

    pub fn write(&mut self, batch: Batch) {
        self.work.batches.push(batch);
    }

    pub fn submit(&mut self, now: Time, job: ChunkJob) {
        let work = &mut self.work;
        match job {
            ChunkJob::Read(hash) if work.chunk_jobs.iter().all(|job| job.hash() != hash) => {
                work.reads.push_back((now + TOUCH, Input::ChunkRead(hash, self.contents.read(hash))));
            }
            job => work.chunk_jobs.push_back(job),
        }
    }

    /// Sets idle writers to work. On a full disk they wait, and with them all that is queued.
    pub fn start(&mut self, now: Time, conditions: &Conditions) {
        let work = &mut self.work;
        if work.syncing.is_none() && !work.batches.is_empty() && !conditions.disk_full {
            work.syncing = Some((now + conditions.fsync.max(TOUCH), work.batches.len()));
            work.sync_began = now;
        }
        if work.chunk_done_at.is_none() {
            work.chunk_done_at = work.chunk_jobs.front().and_then(|job| match job {
                ChunkJob::Store(..) if conditions.disk_full => None,
                ChunkJob::Store(..) => Some(now + TOUCH + conditions.fsync * FSYNCS_PER_CHUNK),
                ChunkJob::Read(_) | ChunkJob::Erase(_) => Some(now + TOUCH),
            });
        }
    }

    pub fn next_wake(&self) -> Time {
        let Work { syncing, chunk_done_at, reads, .. } = &self.work;
        let times = [syncing.map(|(at, _)| at), *chunk_done_at, reads.front().map(|(at, _)| *at)];
        times.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// When the log's fsync began, if it is over by `now`.
    pub fn sync_due(&self, now: Time) -> Option<Time> {
        self.work.syncing.filter(|(at, _)| *at <= now).map(|_| self.work.sync_began)
    }

    /// The edits of an fsync that ends before `end`.
    pub fn edits_due(&self, end: Time) -> impl Iterator<Item = &[Edit]> {
        let count = self.work.syncing.filter(|(at, _)| *at < end).map_or(0, |(_, count)| count);
        self.work.batches[..count].iter().map(|batch| batch.edits.as_slice())
    }

    /// Prefetches what such an fsync will change, and the last one's undoing, which it will free.
    pub fn anticipate(&self, end: Time) {
        for edits in self.edits_due(end) {
            prefetch(self.undo.as_slice());
            for edit in edits.first().into_iter().chain(edits.last()) {
                let (Edit::Put(Key { shelf, .. }, _) | Edit::Erase { shelf, .. }) = edit;
                self.contents.records.anticipate(*shelf);
            }
        }
    }

    /// Completes what is due, tells the peer through `inputs`, and goes on with the next.
    pub fn finish(&mut self, now: Time, conditions: &Conditions, tell: Listener, inputs: &mut Vec<Input>) {
        if let Some((_, count)) = self.work.syncing.take_if(|(at, _)| *at <= now) {
            let seq = self.work.batches[count - 1].seq;
            self.guard.keep(&self.work.batches[count - 1]);
            self.commit(count, tell);
            inputs.push(Input::Written { seq });
        }
        if self.work.chunk_done_at.take_if(|at| *at <= now).is_some() {
            match self.work.chunk_jobs.pop_front().expect("a writer is busy only with a job") {
                ChunkJob::Store(chunk, blob) => {
                    self.contents.store(chunk, blob);
                    tell(Change::ChunkStored(chunk.hash), &self.contents);
                    inputs.push(Input::ChunkStored(chunk.hash));
                }
                ChunkJob::Read(hash) => inputs.push(Input::ChunkRead(hash, self.contents.read(hash))),
                ChunkJob::Erase(hash) => self.contents.erase(hash),
            }
        }
        while let Some((_, input)) = self.work.reads.pop_front_if(|(at, _)| *at <= now) {
            inputs.push(input);
        }
        self.start(now, conditions);
    }

    /// The process is gone. With [`DiskFate::Kept`] the machine lives on, and finishes the write that it was given,
    /// though nobody is left to keep its mark. After any other, nothing outside the folder is left.
    pub fn crash(&mut self, fate: DiskFate, rng: &mut Rng, tell: Listener) {
        if let (DiskFate::Kept, Some((_, count))) = (fate, self.work.syncing) {
            self.commit(count, tell);
        }
        self.work = Work::default();
        if fate != DiskFate::Kept {
            self.guard =
                Guard { mark: None, counter: None, copied: self.guard.copied || fate == DiskFate::Old, suspect: false };
        }
        match fate {
            DiskFate::Kept | DiskFate::UnsyncedLost => return,
            DiskFate::Empty => self.contents = Contents::default(),
            DiskFate::Old => self.contents = self.backup.clone(),
            DiskFate::Corrupt => self.corrupt(rng),
        }
        self.undo.clear();
        tell(Change::Replaced, &self.contents);
    }

    /// The log is so small a part of a folder that flips in proportion would hardly ever test it. Here one corrupt
    /// disk in four loses its log, and one in four the last write to it, which then looks torn.
    fn corrupt(&mut self, rng: &mut Rng) {
        let chunks = self.contents.chunks();
        for _ in 0..rng.usize(1..=MAX_DAMAGED) {
            rng.choice(&chunks).into_iter().for_each(|chunk| self.contents.damage(chunk.hash));
        }
        match rng.u8(..4) {
            0 => self.contents.records = records::Records::default(),
            1 => self.contents.revert(std::mem::take(&mut self.undo)),
            _ => {}
        }
    }

    fn commit(&mut self, batches: usize, tell: Listener) {
        self.undo = Undo::new();
        for edit in self.work.batches.drain(..batches).flat_map(|batch| batch.edits) {
            self.contents.apply(edit, &mut self.undo);
        }
        tell(Change::Edited(&self.undo), &self.contents);
    }
}
