//! The chunks on disk: who needs them, fetching those that are missing from all their holders, and serving them.
//!
//! A chunk that nothing needs any more is kept for a while. A member that was shed wrongly, or that comes back
//! tomorrow, then takes its seat again for the price of what has changed.

mod ancestor;
mod fetch;
mod losses;
mod pace;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use group::Standing;
use link::Class;
use wire::{Blob, CellId, ChunkRef, Contact, Hash, Map, PackedMap, PeerId, Time};

use self::losses::Losses;
use crate::message::{ChunkTalk, Message};
use crate::net::{Net, Signal};
use crate::{Effect, Limits};

const MAX_READS: usize = 64;
/// Spare chunks are kept at least this long, for those who are copying a checkpoint that has just been replaced.
const SPARE_AT_LEAST: Duration = Duration::from_secs(30);
const SPARE_AT_MOST: Duration = Duration::from_secs(3600);
/// Beyond the most that the peer has needed. One that returns to a night of hundreds of cells keeps them all, in the room that they had.
const MAX_SPARE_BYTES: u64 = 128 << 20;

#[derive(Default)]
pub(crate) struct Chunks {
    known: PackedMap<Hash, Chunk>,
    /// Stored and unpinned since the given time, oldest first. One that has been pinned again is skipped.
    spare: VecDeque<(Time, Hash)>,
    /// How many of the first of those were spare at the start, so that nothing on disk names them.
    found_spare: usize,
    /// The room that they take on disk.
    spare_bytes: u64,
    /// The most that the pinned ones have taken in this run.
    most_needed: u64,
    /// The contents of those that are [`Presence::Held`].
    held: Map<Hash, Blob>,
    stored_bytes: u64,
    readers: Map<Hash, Vec<Reader>>,
    /// The most endangered cell first.
    copies: Vec<Copy>,
    /// Whether a chunk that a copy lacks may have been unpinned. Looking at them all is most of the work in a storm.
    recount: bool,
    asked: Vec<Ask>,
    window: window::Window,
    asking: pace::Pace,
    serving: pace::Pace,
    /// When a chunk of an endangered cell last came.
    rescued_at: Option<Time>,
    /// Until then the endangered cells go last, because none of their holders has answered.
    rescues_yield_until: Option<Time>,
    shunned: Vec<Shun>,
    pub losses: Losses,
    ancestor: Option<ancestor::Ancestor>,
    wake: Option<Time>,
}

struct Chunk {
    len: u32,
    pins: u16,
    presence: Presence,
    /// How many times it stands in `spare`. Only its last entry there counts.
    spared: u8,
}

impl Chunk {
    fn room(&self) -> u64 {
        Limits::on_disk(self.len.into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Absent,
    /// Only in memory, and in the log that it came of.
    Held,
    Storing,
    Stored,
}

/// Who gets a chunk that is being read.
#[derive(Clone, Copy)]
pub(crate) enum Reader {
    Peer(Contact, Class),
    Attachment(CellId),
    /// A founder of this cell's successor.
    LogSnapshot(CellId),
    /// It is read only to see that it is whole.
    Nobody,
}

/// Where a cell's chunks are to be had.
pub(crate) struct Source {
    pub holders: Vec<Contact>,
    /// How many copies there are, or will be before this one. The fewer, the more urgent it is.
    pub ahead: usize,
}

impl FromIterator<Contact> for Source {
    fn from_iter<I: IntoIterator<Item = Contact>>(holders: I) -> Self {
        let holders: Vec<_> = holders.into_iter().collect();
        Self { ahead: holders.len(), holders }
    }
}

struct Copy {
    cell: CellId,
    missing: Vec<ChunkRef>,
    holders: Vec<Contact>,
    ahead: usize,
    turn: usize,
    /// Whoever named the chunks, if the copy may do without one that this peer and all running holders lack.
    witness: Option<PeerId>,
    /// Who has said that it lacks which chunk, and when.
    lacks: Map<(Hash, PeerId), Time>,
}

impl Copy {
    fn is_lost(&self, net: &Net, hash: Hash) -> bool {
        let lacks = |peer| peer == net.me.id || self.lacks.contains_key(&(hash, peer));
        self.witness.is_some_and(lacks)
            && self.holders.iter().all(|holder| lacks(holder.id) || net.standing(holder.id) == Standing::Down)
    }
}

/// A holder that is left alone for a while.
struct Shun {
    holder: PeerId,
    until: Time,
    /// Otherwise it lacked the chunk, or did not answer.
    is_only_busy: bool,
}

struct Ask {
    chunk: ChunkRef,
    holder: Contact,
    due: Time,
}

impl Chunks {
    /// Nothing is pinned yet. Call [`spare_the_rest`](Self::spare_the_rest) once everything is.
    pub fn new(stored: &[ChunkRef]) -> Self {
        let chunk =
            |chunk: &ChunkRef| (chunk.hash, Chunk { len: chunk.len, pins: 0, presence: Presence::Stored, spared: 0 });
        let stored_bytes = stored.iter().map(|chunk| u64::from(chunk.len)).sum();
        Self { known: stored.iter().map(chunk).collect(), stored_bytes, ..Self::default() }
    }

    pub fn spare_the_rest(&mut self, now: Time) {
        let unpinned = self.known.iter().filter(|(_, chunk)| chunk.pins == 0).map(|(&hash, _)| hash);
        for hash in unpinned.collect::<Vec<_>>() {
            self.set_aside(now, hash);
        }
        self.found_spare = self.spare.len();
        self.most_needed = self.needed_bytes();
    }

    fn needed_bytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(self.spare_bytes)
    }

    /// Whether a good part of what it has is spare, as after an absence. It could then fill many seats without copying.
    pub fn has_much_to_spare(&self) -> bool {
        self.spare_bytes > self.needed_bytes() / 4
    }

    /// Whether nearly all of these are here already.
    pub fn has_most(&self, chunks: &[ChunkRef]) -> bool {
        !chunks.is_empty() && chunks.iter().filter(|chunk| !self.has(chunk.hash)).count() <= chunks.len() / 8
    }

    pub fn has(&self, hash: Hash) -> bool {
        self.known.get(&hash).is_some_and(|chunk| chunk.presence == Presence::Stored)
    }

    /// Whether it can be read, though it may not be on disk yet.
    pub fn is_present(&self, hash: Hash) -> bool {
        self.known.get(&hash).is_some_and(|chunk| chunk.presence != Presence::Absent)
    }

    pub fn has_all(&self, chunks: &[ChunkRef]) -> bool {
        chunks.iter().all(|chunk| self.has(chunk.hash))
    }

    /// The same, but for those that could not be [gathered](Self::gather).
    pub fn has_all_there_is(&self, cell: CellId, chunks: &[ChunkRef]) -> bool {
        chunks.iter().all(|chunk| self.has(chunk.hash) || self.losses.has(cell, chunk.hash))
    }

    /// How many cells' chunks are being fetched.
    pub fn copies(&self) -> usize {
        self.copies.len()
    }

    /// How many of those would be served before a copy with so many `ahead`, or beside it.
    pub fn copies_before(&self, ahead: usize) -> usize {
        self.copies.partition_point(|copy| copy.ahead <= ahead)
    }

    /// How many chunks the copies of such cells have yet to put on disk, fetched or not.
    pub fn unwritten(&self, counts: impl Fn(CellId) -> bool) -> usize {
        self.copies.iter().filter(|copy| counts(copy.cell)).map(|copy| copy.missing.len()).sum()
    }

    /// How long the processor will take over the copies that are under way.
    pub fn processor_backlog(&self, net: &Net) -> Duration {
        let missing = self.copies.iter().flat_map(|copy| &copy.missing);
        pace::time_to_copy(net, missing.fold(0, |bytes, chunk| chunk.len.saturating_add(bytes)))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// The room on disk for those that are pinned, here yet or not, and for the spare ones. It looks at every chunk.
    pub fn footprint(&self) -> (u64, u64) {
        self.known.values().fold((0, 0), |(pinned, spare), chunk| match chunk.room() {
            _ if chunk.presence == Presence::Held => (pinned, spare),
            room if chunk.pins > 0 => (pinned + room, spare),
            _ if chunk.presence == Presence::Absent => (pinned, spare),
            room => (pinned, spare + room),
        })
    }

    /// What pinning these would add to the pinned footprint.
    pub fn room_to_pin(&self, chunks: &[ChunkRef]) -> u64 {
        let unpinned = chunks.iter().filter(|chunk| self.known.get(&chunk.hash).is_none_or(|known| known.pins == 0));
        unpinned.map(|chunk| Limits::on_disk(chunk.len.into())).sum()
    }

    /// The same, but nothing for those that are here.
    pub fn room_to_fetch(&self, chunks: &[ChunkRef]) -> u64 {
        self.room_to_pin(&Vec::from_iter(chunks.iter().copied().filter(|chunk| !self.has(chunk.hash))))
    }

    /// Keeps these chunks, present or not, until as many calls of `unpin`.
    pub fn pin(&mut self, chunks: &[ChunkRef]) {
        let absent = |len| Chunk { len, pins: 0, presence: Presence::Absent, spared: 0 };
        self.known.insert_all(chunks.iter().map(|chunk| (chunk.hash, absent(chunk.len))));
        for &ChunkRef { hash, len } in chunks {
            let chunk = self.known.get_or_insert(hash, absent(len));
            if chunk.pins == 0 && chunk.spared > 0 && chunk.presence == Presence::Stored {
                self.spare_bytes = self.spare_bytes.saturating_sub(chunk.room());
            }
            chunk.pins = chunk.pins.saturating_add(1);
        }
    }

    pub fn unpin(&mut self, now: Time, chunks: &[ChunkRef]) {
        self.recount |= !chunks.is_empty();
        let mut forgotten = Vec::new();
        for ChunkRef { hash, .. } in chunks {
            // A count that has hit its ceiling is no longer known, so it never falls.
            if let Some(chunk) = self.known.get_mut(hash).filter(|chunk| chunk.pins < u16::MAX) {
                chunk.pins -= 1;
                forgotten.extend(self.set_aside(now, *hash).then_some(*hash));
            }
        }
        self.known.remove_all(forgotten);
        self.losses.retain(|hash| self.known.get(hash).is_some_and(|chunk| chunk.pins > 0));
    }

    /// Returns whether nothing is left to know of the chunk, which is never so of one that is stored.
    fn set_aside(&mut self, now: Time, hash: Hash) -> bool {
        let Some(chunk) = self.known.get_mut(&hash).filter(|chunk| chunk.pins == 0) else { return false };
        if self.held.remove(&hash).is_some() {
            chunk.presence = Presence::Absent;
        }
        if chunk.presence == Presence::Stored && chunk.spared < u8::MAX {
            chunk.spared += 1;
            self.spare_bytes += chunk.room();
            self.spare.push_back((now, hash));
        }
        chunk.presence == Presence::Absent && chunk.spared == 0
    }

    /// Erases spare chunks that are too old, too many, or more than there is `room` for. One that was unpinned since
    /// `durable_before` stays, since the disk may still name it.
    pub fn collect(&mut self, net: &mut Net, room: Option<u64>, durable_before: Time) {
        self.most_needed = self.most_needed.max(self.needed_bytes());
        let most = (MAX_SPARE_BYTES + self.most_needed - self.needed_bytes()).min(room.unwrap_or(u64::MAX));
        while let Some(&(since, hash)) = self.spare.front() {
            let kept_for = if self.spare_bytes > most { SPARE_AT_LEAST } else { SPARE_AT_MOST };
            if net.now - since < kept_for || self.found_spare == 0 && since >= durable_before {
                return;
            }
            self.spare.pop_front();
            self.found_spare = self.found_spare.saturating_sub(1);
            let Some(chunk) = self.known.get_mut(&hash) else { continue };
            chunk.spared -= 1;
            if chunk.pins == 0 && chunk.spared == 0 && chunk.presence != Presence::Storing {
                self.lose(hash);
                net.effects.push(Effect::EraseChunk(hash));
            }
        }
    }

    fn lose(&mut self, hash: Hash) {
        let Some(chunk) = self.known.get_mut(&hash) else { return };
        if std::mem::replace(&mut chunk.presence, Presence::Absent) == Presence::Stored {
            self.stored_bytes -= u64::from(chunk.len);
            self.spare_bytes = self.spare_bytes.saturating_sub(if chunk.pins == 0 { chunk.room() } else { 0 });
        }
        if chunk.pins == 0 && chunk.spared == 0 {
            self.known.remove(&hash);
        }
    }

    /// Stores a pinned chunk, unless it is there already.
    pub fn store(&mut self, net: &mut Net, name: ChunkRef, contents: Blob) {
        let is_unwritten = |chunk: &&mut Chunk| matches!(chunk.presence, Presence::Absent | Presence::Held);
        if let Some(chunk) = self.known.get_mut(&name.hash).filter(is_unwritten) {
            (chunk.presence, chunk.len) = (Presence::Storing, name.len);
            self.held.remove(&name.hash);
            net.effects.push(Effect::StoreChunk(name, contents));
        }
    }

    /// Keeps a pinned chunk in memory, where it can be read, until it is unpinned or [stored](Self::store_held) after all.
    pub fn hold(&mut self, net: &mut Net, name: ChunkRef, contents: Blob) {
        if self.copies.iter().any(|copy| copy.missing.contains(&name)) {
            self.store(net, name, contents);
        } else if let Some(chunk) = self.known.get_mut(&name.hash).filter(|chunk| chunk.presence == Presence::Absent) {
            chunk.presence = Presence::Held;
            self.held.insert(name.hash, contents);
        }
    }

    pub fn is_held(&self, hash: Hash) -> bool {
        self.held.contains_key(&hash)
    }

    pub fn store_held(&mut self, net: &mut Net, chunks: &[ChunkRef]) {
        for chunk in chunks {
            if let Some(contents) = self.held.get(&chunk.hash) {
                self.store(net, contents.name(), contents.clone());
            }
        }
    }

    pub fn on_stored(&mut self, net: &mut Net, hash: Hash) {
        if let Some(chunk) = self.known.get_mut(&hash).filter(|chunk| chunk.presence == Presence::Storing) {
            chunk.presence = Presence::Stored;
            self.stored_bytes += u64::from(chunk.len);
            self.set_aside(net.now, hash);
            self.losses.retain(|lost| *lost != hash);
            self.copies.iter_mut().for_each(|copy| copy.missing.retain(|chunk| chunk.hash != hash));
            self.tend(net);
        }
    }

    /// Returns false if the chunk is not here, or too many are being read.
    pub fn read(&mut self, net: &mut Net, hash: Hash, reader: Reader) -> bool {
        let present = self.is_present(hash) || self.ancestor.is_some() && matches!(reader, Reader::Peer(..));
        // Those that wait for a chunk to be written may wait for ever, so they are counted apart.
        let alike = self.readers.iter().filter(|(other, _)| self.has(**other) == self.has(hash));
        if !present || alike.map(|(_, readers)| readers.len()).sum::<usize>() >= MAX_READS {
            return false;
        }
        let readers = self.readers.entry(hash).or_default();
        match self.held.get(&hash) {
            _ if !readers.is_empty() => {}
            Some(contents) => net.signals.push_back(Signal::ChunkRead(hash, contents.clone())),
            None => net.effects.push(Effect::ReadChunk(hash)),
        }
        readers.push(reader);
        true
    }

    /// Looks whether the disk has a chunk after all, which it once could not read.
    pub fn look_again(&mut self, net: &mut Net, hash: Hash) {
        self.readers.entry(hash).or_insert_with(|| {
            net.effects.push(Effect::ReadChunk(hash));
            vec![Reader::Nobody]
        });
    }

    /// Serves the peers that waited for a chunk, and returns the cells that wanted it as their attachment.
    pub fn on_read(&mut self, net: &mut Net, hash: Hash, contents: Option<&Blob>) -> Vec<CellId> {
        if contents.is_none() && self.has(hash) {
            self.lose(hash);
            net.signals.push_back(Signal::ChunkLost(hash));
        }
        if let Some(found) = contents.filter(|_| !self.has(hash) && !self.is_held(hash)) {
            self.pin(&[found.name()]);
            self.store(net, found.name(), found.clone());
            self.unpin(net.now, &[found.name()]);
        }
        if contents.is_none() && self.ancestor.is_some() {
            self.wake = Some(net.now);
        }
        let mut attachments = Vec::new();
        for reader in self.readers.remove(&hash).unwrap_or_default() {
            match (reader, contents) {
                (Reader::Peer(to, class), Some(blob)) => {
                    net.send_as(class, &to, Message::Chunk(hash, ChunkTalk::Have), blob.clone())
                }
                (Reader::Peer(to, _), None) => net.send(&to, Message::Chunk(hash, ChunkTalk::Lack)),
                (Reader::Attachment(cell), _) => attachments.push(cell),
                (Reader::LogSnapshot(cell), Some(blob)) => {
                    net.signals.push_back(Signal::SnapshotRead(cell, hash, blob.clone()))
                }
                (Reader::LogSnapshot(_) | Reader::Nobody, _) => {}
            }
        }
        attachments
    }
}
