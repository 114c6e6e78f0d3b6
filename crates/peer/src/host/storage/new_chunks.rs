//! The chunks that a cell has made since its checkpoint.
//!
//! An action of a few bytes can make a chunk, which takes a block of the disk and two fsyncs. But the log can make each again,
//! so only those that a checkpoint lists have to be written. The first few are written at once, and the rest are held in memory
//! until the next checkpoint shows which are still needed. That checkpoint waits as a *draft* until they are on disk, while the
//! log goes on. So a disk does a few writes for each checkpoint, however fast its cell's players replace chunks.

use std::collections::BTreeMap;
use std::time::Duration;

use group::{ChunkList, LogSnapshot, Verdict};
use wire::{Blob, Bytes, ChunkRef, Index, Set, Time};

use crate::cell::{Applied, State};
use crate::env::Env;

/// More than ordinary play makes between two checkpoints.
const WRITTEN_AT_ONCE: usize = 4;
/// A checkpoint is due this long after a chunk was first held, however short the log is.
const HELD_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::host) struct NewChunks {
    /// Oldest first. All are pinned.
    pub chunks: Vec<ChunkRef>,
    held_since: Option<Time>,
    draft: Option<Box<Draft>>,
}

pub(in crate::host) struct Draft {
    pub index: Index,
    pub state: Bytes,
    pub chunks: ChunkList,
    /// Once the group has agreed on it.
    pub verdict: Option<Verdict>,
    /// How many of the new chunks came before it.
    sealed: usize,
}

impl NewChunks {
    pub fn take_from(&mut self, env: &mut Env, applied: &mut Applied) {
        for (name, contents) in applied.sealed.drain(..) {
            env.chunks.pin(&[name]);
            match self.chunks.len() {
                ..WRITTEN_AT_ONCE => env.chunks.store(&mut env.net, name, Blob::Bytes(contents)),
                _ => {
                    self.held_since.get_or_insert(env.net.now);
                    env.chunks.hold(&mut env.net, name, Blob::Bytes(contents));
                }
            }
            self.chunks.push(name);
        }
    }

    pub fn want_a_checkpoint(&self, now: Time) -> bool {
        self.held_since.is_some_and(|since| now - since >= HELD_FOR)
    }

    pub fn draft(&self) -> Option<&Draft> {
        self.draft.as_deref()
    }

    pub fn draft_mut(&mut self) -> Option<&mut Draft> {
        self.draft.as_deref_mut()
    }

    /// In place of any earlier one. The last so many chunks were made `later`.
    pub fn begin_draft(&mut self, env: &mut Env, index: Index, (state, chunks): (Bytes, ChunkList), later: usize) {
        let later = self.chunks.split_off(self.chunks.len().saturating_sub(later));
        if self.chunks.iter().any(|chunk| env.chunks.is_held(chunk.hash)) {
            let listed = Set::from_iter(chunks.to_vec());
            let is_needless = |chunk: &mut ChunkRef| env.chunks.is_held(chunk.hash) && !listed.contains(chunk);
            let needless = Vec::from_iter(self.chunks.extract_if(.., is_needless));
            env.chunks.unpin(env.net.now, &needless);
            env.chunks.store_held(&mut env.net, &self.chunks);
        }
        self.held_since = later.iter().any(|chunk| env.chunks.is_held(chunk.hash)).then_some(env.net.now);
        self.draft = Some(Box::new(Draft { index, state, chunks, verdict: None, sealed: self.chunks.len() }));
        self.chunks.extend(later);
    }

    /// The draft, once it is agreed and its chunks are on disk. With it come the chunks to unpin once it has been saved.
    pub fn take_agreed(&mut self, env: &Env) -> Option<(Draft, Verdict, Vec<ChunkRef>)> {
        let mut draft =
            *self.draft.take_if(|it| it.verdict.is_some() && env.chunks.has_all(&self.chunks[..it.sealed]))?;
        let (verdict, sealed) = (draft.verdict.take()?, self.chunks.drain(..draft.sealed).collect());
        Some((draft, verdict, sealed))
    }
}

/// Every chunk that this log makes, its uncommitted end included: another replica may know that to be committed, and have
/// a checkpoint in its place. A chunk is named by its hash, so one too many does no harm.
pub(in crate::host) fn made_by(env: &Env, log: &LogSnapshot) -> BTreeMap<ChunkRef, Bytes> {
    let mut applied = Applied::default();
    State::replay(env.game, &env.net.world, env.planted, &log.checkpoint, log.entries.iter(), &mut applied);
    applied.sealed.into_iter().collect()
}

/// Writes those of the `wanted` chunks that are absent and that this log makes. Returns whether there were any.
/// One that nothing pins is spare, and can be made again for as long as the log is kept.
pub(in crate::host) fn remake(env: &mut Env, log: impl FnOnce() -> LogSnapshot, wanted: &[ChunkRef]) -> bool {
    let absent = Set::from_iter(wanted.iter().filter(|chunk| !env.chunks.is_present(chunk.hash)));
    if absent.is_empty() {
        return false;
    }
    let mut made = made_by(env, &log());
    made.retain(|name, _| absent.contains(name));
    for (&name, contents) in &made {
        env.chunks.pin(&[name]);
        env.chunks.store(&mut env.net, name, Blob::Bytes(contents.clone()));
        env.chunks.unpin(env.net.now, &[name]);
    }
    !made.is_empty()
}
