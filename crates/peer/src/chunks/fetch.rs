//! Fetching missing chunks from all their holders at once, and serving chunks to others.

use std::time::Duration;

use group::Standing;
use link::{Class, Condition};
use wire::{Blob, CellId, ChunkRef, Contact, Hash, PeerId, Time};

use super::window::ON_ITS_WAY;
use super::{Ask, Chunks, Copy, Presence, Reader, Shun, Source};
use crate::Note;
use crate::message::{ChunkTalk, Message};
use crate::net::{Net, Signal};
use crate::sizes::{AWAITED, ENDANGERED, GROUP_SIZE, SHED_FLOOR};

/// Chunks asked for at once. With 64 KB pages this fills about half of a 50 Mbit/s downlink.
const MAX_ASKED: usize = 8;
/// One voter may have the only logs of a hundred frozen cells, and stay for seconds. A round trip for each would be too slow,
/// so a deposit's chunk may be asked of a holder that still owes a few small ones.
const SMALL: u32 = 4 << 10;
const SMALL_AT_ONCE: usize = 4;
/// In a backlog each ask waits a second at its holder, so the fewer holders a cell has left, the slower its copy would be.
/// One that is down to its last few asks each for so many chunks at once.
const DESPERATE_AT_ONCE: usize = 3;
/// A holder's uplink is shared by all its recruits.
const ASK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a holder that was busy, or lacked a chunk, is left alone.
const SHUN: Duration = Duration::from_millis(500);
/// A holder that lacked a chunk may have mended it by now. The others have had time to answer.
const LACK_LASTS: Duration = Duration::from_secs(15);
/// A holder that would take longer than this to begin a chunk sends its asker to the others.
const BUSY: Duration = Duration::from_millis(500);

impl Chunks {
    /// Fetches those of a cell's pinned `chunks` that are missing. [`Signal::Copied`] follows.
    pub fn fetch(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source) {
        self.copy(net, cell, chunks, source, None);
    }

    /// The same, but one that neither the `witness` nor any running holder has goes among the `Losses`, and is not waited for.
    pub fn gather(&mut self, net: &mut Net, cell: CellId, chunks: &[ChunkRef], source: Source, witness: PeerId) {
        let wanted = chunks.iter().filter(|chunk| !self.losses.is_fresh(net.now, cell, chunk.hash));
        self.copy(net, cell, &Vec::from_iter(wanted.copied()), source, Some(witness));
    }

    /// The [`Source::ahead`] of a copy that is under way.
    pub fn ahead_of_copy(&self, cell: CellId) -> Option<usize> {
        self.copies.iter().find(|copy| copy.cell == cell && copy.witness.is_some()).map(|copy| copy.ahead)
    }

    pub fn copies_from(&self, cell: CellId, holder: &Contact) -> bool {
        self.copies.iter().any(|copy| copy.cell == cell && copy.holders.contains(holder))
    }

    /// Puts these among the `Losses`, if the cell's copy waits for them. They would hold up all else that it is to fetch.
    pub fn go_without(&mut self, now: Time, cell: CellId, lost: &[ChunkRef]) {
        for copy in self.copies.iter_mut().filter(|copy| copy.cell == cell) {
            let lost = copy.missing.extract_if(.., |chunk| lost.contains(chunk));
            lost.for_each(|chunk| self.losses.note(now, cell, chunk.hash));
        }
    }

    /// Asks again at once for those of `chunks` that are among the `Losses`, since one of these holders is new.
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
        lacks.retain(|(_, peer), _| holders.iter().any(|holder| holder.id == *peer));
        missing.extend(chunks.iter().filter(|chunk| !self.has(chunk.hash)));
        missing.sort();
        missing.dedup();
        holders.retain(|holder| holder.id != net.me.id);
        let mut copy = Copy { cell, missing, turn: net.rng.usize(..=holders.len()), holders, ahead, witness, lacks };
        if let Some(others) = self.begin_detour(net, &copy) {
            copy.holders = others;
        }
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
        let busy = to.id != net.me.id && (is_slow || !self.serving.allows(net.now, ahead));
        if busy || !self.read(net, hash, Reader::Peer(to, class)) {
            let holds = self.is_present(hash);
            // The copies that a world keeps while it is small are not known here.
            // What the disk finds among them is served when it is asked for again.
            if self.known.get(&hash).is_none() && self.readers.is_empty() {
                self.look_again(net, hash);
            }
            net.send(&to, Message::Chunk(hash, if holds { ChunkTalk::Busy } else { ChunkTalk::Lack }));
        } else if let Some(chunk) = self.known.get(&hash).filter(|_| to.id != net.me.id) {
            self.serving.charge(net, chunk.len);
        }
    }

    pub fn on_answer(&mut self, net: &mut Net, from: Contact, hash: Hash, talk: ChunkTalk, body: &Blob) {
        let asked = self.asked.extract_if(.., |ask| ask.chunk.hash == hash && ask.holder.id == from.id).count() > 0;
        if asked && self.ancestor.is_some() && !matches!(talk, ChunkTalk::Busy) {
            let has_it = matches!(talk, ChunkTalk::Have) && body.name().hash == hash;
            self.on_old_hosts_answer(net.now, from.id, hash, has_it);
        }
        if asked && !matches!(talk, ChunkTalk::Have) {
            // The time that was kept for the chunk is free again.
            self.asking.free_at = net.now;
        }
        // One that was only slow may have the only logs of other frozen cells, and not stay until it is forgiven.
        let is_needed = |copy: &Copy| copy.witness.is_none() && copy.holders.iter().any(|it| it.id == from.id);
        if !asked && matches!(talk, ChunkTalk::Have) && self.copies.iter().any(is_needed) {
            self.shunned.retain(|shun| shun.holder != from.id || shun.is_only_busy);
        }
        // It is taken however late it comes. From a slow holder, all of them come late.
        let lacking =
            |copy: &Copy| Some((copy.cell, copy.ahead, *copy.missing.iter().find(|chunk| chunk.hash == hash)?));
        match self.copies.iter().find_map(lacking) {
            Some((cell, ahead, chunk)) if matches!(talk, ChunkTalk::Have) && body.name() == chunk => {
                if ahead < ENDANGERED {
                    (self.rescued_at, self.rescues_yield_until) = (Some(net.now), None);
                }
                net.note(Note::Copied { cell, bytes: body.len() as u64 });
                self.window.take(net.now, chunk.len, net.links.downlink_queued_at());
                self.store(net, chunk, body.clone());
            }
            // That is no reason to leave it alone: it may be the only holder of all the rest.
            _ if asked && matches!(talk, ChunkTalk::Lack) && self.note_lack(net.now, hash, from.id) => {}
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
    fn note_lack(&mut self, now: Time, hash: Hash, holder: PeerId) -> bool {
        let mut is_noted = true;
        for copy in self.copies.iter_mut().filter(|copy| copy.missing.iter().any(|chunk| chunk.hash == hash)) {
            copy.lacks.extend(copy.witness.map(|_| ((hash, holder), now)));
            is_noted &= copy.witness.is_some();
        }
        is_noted
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tend(&mut self, net: &mut Net) {
        let now = net.now;
        self.tend_detours(net);
        self.shunned.retain(|shun| shun.until > now);
        for ask in self
            .asked
            .extract_if(.., |ask| now >= ask.due || net.standing(ask.holder.id) == Standing::Down)
            .collect::<Vec<_>>()
        {
            let is_rescue = self.copies.iter().any(|copy| copy.ahead < ENDANGERED && copy.missing.contains(&ask.chunk));
            if is_rescue && now >= ask.due && self.rescued_at.is_none_or(|at| now - at >= ASK_PATIENCE) {
                self.rescues_yield_until = Some(now + ASK_PATIENCE);
            }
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
                copy.lacks.retain(|_, said| now - *said < LACK_LASTS);
            }
            net.signals.extend(copy.missing.is_empty().then_some(Signal::Copied(copy.cell)));
            !copy.missing.is_empty()
        });

        // A holder serves endangered cells first, so any other ask would only fill our window while those queue here.
        let rescues = self.copies.iter().take_while(|copy| copy.ahead < ENDANGERED);
        let is_under_way = |copy: &Copy| self.asked.iter().any(|ask| copy.missing.contains(&ask.chunk));
        let yielding = if self.rescues_yield_until > Some(now) { rescues.clone().count() } else { 0 };
        let only_rescues = yielding == 0 && rescues.clone().count() > 2 && rescues.clone().any(is_under_way);
        let is_due =
            |copy: &&mut Copy| net.condition() == Condition::Well && (copy.ahead < ENDANGERED || !only_rescues);
        let is_backlog = self.copies.len() > 2 && !net.is_small_world();
        let (last, first) = self.copies.split_at_mut(yielding);
        for copy in first.iter_mut().chain(last).filter(is_due).collect::<Vec<_>>() {
            // A copy through a forwarder costs a third peer as much as it costs the holder.
            let is_good = |net: &Net, holder: &Contact| {
                net.links.seems_direct(holder)
                    && net.standing(holder.id) == Standing::Up
                    && !net.vitals(holder.id).is_strained()
                    && !net.links.knows_starved(now, holder.id)
            };
            let is_shunned = |holder: &Contact| self.shunned.iter().any(|shun| shun.holder == holder.id);
            let has_failed =
                |holder: &Contact| self.shunned.iter().any(|it| it.holder == holder.id && !it.is_only_busy);
            // Forwarders are the very peers that everybody can reach, so a detour round a busy one only makes it busier.
            let stays_direct = copy.holders.iter().any(|holder| is_good(net, holder) && !has_failed(holder));
            let good = copy.holders.iter().filter(|holder| is_good(net, holder) && !is_shunned(holder)).count();
            let is_choosy = good > copy.holders.len() / 3;
            // The thinner of only two holders is most likely still giving the other its first copies of further cells.
            let kbit = |holder: &Contact| net.vitals(holder.id).uplink_kbit;
            let outclasses = |one: &Contact, other: &Contact| (1..kbit(one) / 2).contains(&kbit(other));
            let outclassed = match copy.holders[..] {
                [one, other] if good == 2 && outclasses(&one, &other) => Some(other),
                [one, other] if good == 2 && outclasses(&other, &one) => Some(one),
                _ => None,
            };
            let is_desperate = is_backlog && copy.witness.is_some() && (AWAITED + 1..SHED_FLOOR).contains(&copy.ahead);
            // Holders are taken in turn, so that one who lacks a chunk is not always asked for the same.
            copy.turn += 1;
            for holder in
                copy.holders.iter().cycle().skip(copy.turn % copy.holders.len().max(1)).take(copy.holders.len())
            {
                let mut asks = self.asked.iter().filter(|ask| ask.holder.id == holder.id);
                let may_overlap = |ask: &Ask| copy.witness.is_none() && ask.chunk.len <= SMALL;
                let has_enough = match asks.clone().count() {
                    count if is_desperate && is_good(net, holder) => count >= DESPERATE_AT_ONCE,
                    count => count >= SMALL_AT_ONCE || !asks.all(may_overlap),
                };
                let engaged = has_enough || is_shunned(holder);
                // Where many say goodbye at once, there may be no other holder.
                let answers = net.standing(holder.id) == Standing::Up || good == 0 && net.is_leaving(holder.id);
                // An older ask is with a holder that is too slow to fill anything.
                let coming = self.asked.iter().filter(|ask| ask.due - now > ASK_PATIENCE - ON_ITS_WAY);
                let is_full = coming.map(|ask| ask.chunk.len).sum::<u32>() >= self.window.bytes;
                if is_full && copy.ahead != AWAITED || self.asked.len() >= MAX_ASKED || engaged || !answers {
                    continue;
                }
                if !self.asking.allows(now, copy.ahead) {
                    break;
                }
                let is_second_best = outclassed.is_some_and(|it| it.id == holder.id)
                    || is_choosy && !is_good(net, holder)
                    || stays_direct && !net.links.seems_direct(holder);
                if is_second_best && copy.lacks.is_empty() {
                    continue;
                }
                let lacks = |chunk: &ChunkRef, holder: &Contact| copy.lacks.contains_key(&(chunk.hash, holder.id));
                let is_better = |it: &&Contact| it.id != holder.id && is_good(net, it);
                let is_rare = |chunk| copy.holders.iter().filter(is_better).all(|it| lacks(chunk, it));
                // A holder whose line has turned out to be overrun may not even get its `Busy` out in time.
                let is_awaited = |ask: &Ask| !is_good(net, holder) || !net.vitals(ask.holder.id).is_strained();
                let wanted = |chunk: &ChunkRef| {
                    presence(chunk) == Some(Presence::Absent)
                        && !self.asked.iter().any(|ask| ask.chunk == *chunk && is_awaited(ask))
                };
                let mut askable = copy.missing.iter().filter(|it| wanted(it) && !lacks(it, holder));
                // Where travellers wait, holders with nothing to do race the others for the last chunks.
                let is_asked_once = |it: &&ChunkRef| {
                    presence(it) == Some(Presence::Absent)
                        && self.asked.iter().filter(|ask| ask.chunk == **it).count() == 1
                };
                let raced = copy.missing.iter().take_while(|_| copy.ahead == AWAITED && copy.lacks.is_empty());
                let raced = || raced.filter(is_asked_once).max_by_key(|it| it.len);
                let Some(&chunk) = askable.find(|it| !is_second_best || is_rare(it)).or_else(raced) else {
                    if copy.lacks.is_empty() { break } else { continue }
                };
                self.asking.charge(net, chunk.len);
                self.asked.push(Ask { chunk, holder: *holder, due: now + ASK_PATIENCE });
                net.send(holder, Message::Chunk(chunk.hash, ChunkTalk::Want { ahead: copy.ahead }));
            }
        }
        let paced_until = if self.asking.free_at > now { self.asking.free_at } else { Time::NEVER };
        self.wake = (!self.copies.is_empty()).then(|| paced_until.min(now + SHUN));
    }
}
