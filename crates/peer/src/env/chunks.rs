//! The chunks on disk: who needs them, fetching those that are missing from all their holders, and serving them.
//!
//! A chunk that nothing needs any more is kept for a while. A member that was shed wrongly, or that comes back
//! tomorrow, then takes its seat again for the price of what has changed.

use std::collections::VecDeque;
use std::time::Duration;

use group::Standing;
use link::{Class, Condition};
use wire::{Blob, CellId, ChunkRef, Contact, Hash, Map, PackedMap, PeerId, Set, Time};

use super::losses::Losses;
use super::{Net, Signal};
use crate::message::{ChunkTalk, Message};
use crate::sizes::{ENDANGERED, GROUP_SIZE};
use crate::{Effect, Limits, Note};

/// Chunks asked for at once. With 64 KB pages this fills about half of a 50 Mbit/s downlink.
const MAX_ASKED: usize = 8;
/// One voter may have the only logs of a hundred frozen cells, and stay for seconds. A round trip for each would be too slow,
/// so a deposit's chunk may be asked of a holder that still owes a few small ones.
const SMALL: u32 = 4 << 10;
const SMALL_AT_ONCE: usize = 4;
/// A holder's uplink is shared by all its recruits.
const ASK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a holder that was busy, or lacked a chunk, is left alone.
const SHUN: Duration = Duration::from_millis(500);
/// A holder that would take longer than this to begin a chunk sends its asker to the others.
const BUSY: Duration = Duration::from_millis(500);
const MAX_READS: usize = 64;
/// Spare chunks are kept at least this long, for those who are copying a checkpoint that has just been replaced.
const SPARE_AT_LEAST: Duration = Duration::from_secs(30);
const SPARE_AT_MOST: Duration = Duration::from_secs(3600);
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
    /// The contents of those that are [`Presence::Held`].
    held: Map<Hash, Blob>,
    stored_bytes: u64,
    readers: Map<Hash, Vec<Reader>>,
    /// The most endangered cell first.
    copies: Vec<Copy>,
    /// Whether a chunk that a copy lacks may have been unpinned. Looking at them all is most of the work in a storm.
    recount: bool,
    asked: Vec<Ask>,
    shunned: Vec<Shun>,
    pub losses: Losses,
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
    Image(CellId),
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
    lacks: Set<(Hash, PeerId)>,
}

impl Copy {
    fn is_lost(&self, net: &Net, hash: Hash) -> bool {
        let lacks = |peer| peer == net.me.id || self.lacks.contains(&(hash, peer));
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
        let most = room.map_or(MAX_SPARE_BYTES, |room| room.min(MAX_SPARE_BYTES));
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
        let present = self.is_present(hash);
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
            self.store(net, found.name(), found.clone());
        }
        let mut attachments = Vec::new();
        for reader in self.readers.remove(&hash).unwrap_or_default() {
            match (reader, contents) {
                (Reader::Peer(to, class), Some(blob)) => {
                    net.send_as(class, &to, Message::Chunk(hash, ChunkTalk::Have), blob.clone())
                }
                (Reader::Peer(to, _), None) => net.send(&to, Message::Chunk(hash, ChunkTalk::Lack)),
                (Reader::Attachment(cell), _) => attachments.push(cell),
                (Reader::Image(cell), Some(blob)) => net.signals.push_back(Signal::ImageRead(cell, hash, blob.clone())),
                (Reader::Image(_) | Reader::Nobody, _) => {}
            }
        }
        attachments
    }

    /// Fetches those of a cell's pinned `chunks` that are missing. [`Signal::Copied`] follows.
    pub fn fetch(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source) {
        self.copy(net, cell, chunks, source, None);
    }

    /// The same, but one that neither the `witness` nor any running holder has goes among the [`Losses`], and is not waited for.
    pub fn gather(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source, witness: PeerId) {
        let wanted = chunks.iter().filter(|chunk| !self.losses.is_fresh(net.now, cell, chunk.hash));
        self.copy(net, cell, &Vec::from_iter(wanted.copied()), source, Some(witness));
    }

    pub fn copies_from(&self, cell: CellId, holder: &Contact) -> bool {
        self.copies.iter().any(|copy| copy.cell == cell && copy.holders.contains(holder))
    }

    /// Puts these among the [`Losses`], if the cell's copy waits for them. They would hold up all else that it is to fetch.
    pub fn go_without(&mut self, now: Time, cell: CellId, lost: &[ChunkRef]) {
        for copy in self.copies.iter_mut().filter(|copy| copy.cell == cell) {
            let lost = copy.missing.extract_if(.., |chunk| lost.contains(chunk));
            lost.for_each(|chunk| self.losses.note(now, cell, chunk.hash));
        }
    }

    /// Asks again at once for those of `chunks` that are among the [`Losses`], since one of these holders is new.
    pub fn recover(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source) {
        let lost = Vec::from_iter(chunks.iter().copied().filter(|chunk| self.losses.has(cell, chunk.hash)));
        if !lost.is_empty() {
            self.copy(net, cell, &lost, source, Some(net.me.id));
        }
    }

    fn copy(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source, witness: Option<PeerId>) {
        let Source { mut holders, ahead } = source;
        self.store_held(net, chunks);
        // What is fetched stays apart from what is gathered: a group that lacks a deposit's chunks has lost nothing.
        let is_alike = |copy: &Copy| copy.cell == cell && copy.witness.is_some() == witness.is_some();
        let earlier = self.copies.iter().position(is_alike).map(|at| self.copies.remove(at));
        let (mut missing, mut lacks) = earlier.map(|copy| (copy.missing, copy.lacks)).unwrap_or_default();
        lacks.retain(|(_, peer)| holders.iter().any(|holder| holder.id == *peer));
        missing.extend(chunks.iter().filter(|chunk| !self.has(chunk.hash)));
        missing.sort();
        missing.dedup();
        holders.retain(|holder| holder.id != net.me.id);
        let copy = Copy { cell, missing, turn: net.rng.usize(..=holders.len()), holders, ahead, witness, lacks };
        // Among equals, what is nearly done is finished first.
        let need = |copy: &Copy| (copy.ahead, copy.missing.len());
        self.copies.insert(self.copies.partition_point(|other| need(other) <= need(&copy)), copy);
        self.recount = true;
        self.tend(net);
    }

    /// Sends a chunk in this class, or says why not.
    pub fn serve(&mut self, net: &mut Net, to: Contact, hash: Hash, class: Class, ahead: usize) {
        // The more urgent may queue for longer, and so keep the less urgent of their class out.
        let least_urgent = if class == Class::Rescue { ENDANGERED - 1 } else { GROUP_SIZE - 1 };
        let is_slow = net.links.wait(net.now, class) > BUSY * (1 + least_urgent.saturating_sub(ahead).min(3) as u32);
        let busy = to.id != net.me.id && is_slow;
        if busy || !self.read(net, hash, Reader::Peer(to, class)) {
            let holds = self.is_present(hash);
            net.send(&to, Message::Chunk(hash, if holds { ChunkTalk::Busy } else { ChunkTalk::Lack }));
        }
    }

    pub fn on_answer(&mut self, net: &mut Net, from: Contact, hash: Hash, talk: ChunkTalk, body: &Blob) {
        let asked = self.asked.extract_if(.., |ask| ask.chunk.hash == hash && ask.holder.id == from.id).count() > 0;
        // One that was only slow may have the only logs of other frozen cells, and not stay until it is forgiven.
        let is_needed = |copy: &Copy| copy.witness.is_none() && copy.holders.iter().any(|it| it.id == from.id);
        if !asked && matches!(talk, ChunkTalk::Have) && self.copies.iter().any(is_needed) {
            self.shunned.retain(|shun| shun.holder != from.id || shun.is_only_busy);
        }
        // It is taken however late it comes. From a slow holder, all of them come late.
        let lacking = |copy: &Copy| Some((copy.cell, *copy.missing.iter().find(|chunk| chunk.hash == hash)?));
        match self.copies.iter().find_map(lacking) {
            Some((cell, chunk)) if matches!(talk, ChunkTalk::Have) && body.name() == chunk => {
                net.note(Note::Copied { cell, bytes: body.len() as u64 });
                self.store(net, chunk, body.clone());
            }
            // That is no reason to leave it alone: it may be the only holder of all the rest.
            _ if asked && matches!(talk, ChunkTalk::Lack) && self.note_lack(hash, from.id) => {}
            _ if asked => self.shunned.push(Shun {
                holder: from.id,
                until: net.now + SHUN,
                is_only_busy: matches!(talk, ChunkTalk::Busy),
            }),
            _ => return,
        }
        self.tend(net);
    }

    /// Returns whether every copy that wants the chunk will refrain from asking this holder again.
    fn note_lack(&mut self, hash: Hash, holder: PeerId) -> bool {
        let mut is_noted = true;
        for copy in self.copies.iter_mut().filter(|copy| copy.missing.iter().any(|chunk| chunk.hash == hash)) {
            copy.lacks.extend(copy.witness.map(|_| (hash, holder)));
            is_noted &= copy.witness.is_some();
        }
        is_noted
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tend(&mut self, net: &mut Net) {
        let now = net.now;
        self.shunned.retain(|shun| shun.until > now);
        for ask in self
            .asked
            .extract_if(.., |ask| now >= ask.due || net.standing(ask.holder.id) == Standing::Down)
            .collect::<Vec<_>>()
        {
            net.check(ask.holder);
            self.shunned.push(Shun { holder: ask.holder.id, until: now + ASK_PATIENCE, is_only_busy: false });
        }

        let known = &self.known;
        let presence =
            |chunk: &ChunkRef| known.get(&chunk.hash).filter(|chunk| chunk.pins > 0).map(|chunk| chunk.presence);
        let recount = std::mem::take(&mut self.recount);
        self.copies.retain_mut(|copy| {
            copy.missing.retain(|chunk| !recount || presence(chunk).is_some());
            if !copy.lacks.is_empty() || copy.witness == Some(net.me.id) {
                let is_lost = |it: &ChunkRef| presence(it) == Some(Presence::Absent) && copy.is_lost(net, it.hash);
                let (lost, missing): (Vec<_>, _) = copy.missing.iter().copied().partition(is_lost);
                lost.iter().for_each(|chunk| self.losses.note(now, copy.cell, chunk.hash));
                copy.missing = missing;
            }
            net.signals.extend(copy.missing.is_empty().then_some(Signal::Copied(copy.cell)));
            !copy.missing.is_empty()
        });

        for copy in self.copies.iter_mut().filter(|_| net.condition() == Condition::Well).collect::<Vec<_>>() {
            // A copy through a forwarder costs a third peer as much as it costs the holder.
            let is_good = |net: &Net, holder: &Contact| {
                net.links.seems_direct(holder)
                    && net.standing(holder.id) == Standing::Up
                    && !net.vitals(holder.id).is_strained()
            };
            let is_shunned = |holder: &Contact| self.shunned.iter().any(|shun| shun.holder == holder.id);
            let has_failed =
                |holder: &Contact| self.shunned.iter().any(|it| it.holder == holder.id && !it.is_only_busy);
            // Forwarders are the very peers that everybody can reach, so a detour round a busy one only makes it busier.
            let stays_direct = copy.holders.iter().any(|holder| is_good(net, holder) && !has_failed(holder));
            let good = copy.holders.iter().filter(|holder| is_good(net, holder) && !is_shunned(holder)).count();
            let is_choosy = good > copy.holders.len() / 3;
            // Holders are taken in turn, so that one who lacks a chunk is not always asked for the same.
            copy.turn += 1;
            for holder in
                copy.holders.iter().cycle().skip(copy.turn % copy.holders.len().max(1)).take(copy.holders.len())
            {
                let mut asks = self.asked.iter().filter(|ask| ask.holder.id == holder.id);
                let may_overlap = |ask: &Ask| copy.witness.is_none() && ask.chunk.len <= SMALL;
                let engaged = asks.clone().count() >= SMALL_AT_ONCE || !asks.all(may_overlap) || is_shunned(holder);
                // Where many say goodbye at once, there may be no other holder.
                let answers = net.standing(holder.id) == Standing::Up || good == 0 && net.is_leaving(holder.id);
                if self.asked.len() >= MAX_ASKED || engaged || !answers {
                    continue;
                }
                let is_second_best =
                    is_choosy && !is_good(net, holder) || stays_direct && !net.links.seems_direct(holder);
                if is_second_best && copy.lacks.is_empty() {
                    continue;
                }
                let lacks = |chunk: &ChunkRef, holder: &Contact| copy.lacks.contains(&(chunk.hash, holder.id));
                let is_rare = |chunk| copy.holders.iter().all(|it| lacks(chunk, it) || !is_good(net, it));
                // A holder whose line has turned out to be overrun may not even get its `Busy` out in time.
                let is_awaited = |ask: &Ask| !is_good(net, holder) || !net.vitals(ask.holder.id).is_strained();
                let wanted = |chunk: &ChunkRef| {
                    presence(chunk) == Some(Presence::Absent)
                        && !self.asked.iter().any(|ask| ask.chunk == *chunk && is_awaited(ask))
                };
                let mut askable = copy.missing.iter().filter(|it| wanted(it) && !lacks(it, holder));
                let Some(&chunk) = askable.find(|it| !is_second_best || is_rare(it)) else {
                    if copy.lacks.is_empty() { break } else { continue }
                };
                self.asked.push(Ask { chunk, holder: *holder, due: now + ASK_PATIENCE });
                net.send(holder, Message::Chunk(chunk.hash, ChunkTalk::Want { ahead: copy.ahead }));
            }
        }
        self.wake = (!self.copies.is_empty()).then(|| now + SHUN);
    }
}
