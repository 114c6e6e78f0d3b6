//! One authenticated connection to a peer, and what waits to be sent on it.
//!
//! Messages wait here and not in QUIC, which is given one datagram's worth at each turn. So whatever QUIC has to say is
//! either what the scheduler has just allowed, or an acknowledgment or a repeat.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use wire::{Bytes, Malformed, Packet, PeerId, Time};

use super::backoff::{Backoff, FORWARDED_COPY_GAP};
use super::callers::Payer;
use super::connection::Connection;
use super::datagram::{Cipher, Header, Item, LONGEST_HEADER, OVERHEAD, Purpose, SessionId, Stamp};
use super::fragments;
use super::halves::{Halves, LONGEST_FORWARDED, LONGEST_ITEMS};
use super::mtu::PathMtu;
use super::scheduler::Scheduler;
use super::stream::{self, Reader};
use super::tokens::Token;
use super::{Path, Turn};
use crate::Class;

const LANES: usize = Class::ALL.len();
/// Time for four tries at a handshake. The layers above have given up by then.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// What has not begun to leave by then has been sent again by its owner, or is of no more use. A long message is asked
/// for again less hastily.
const MAX_WAIT: Duration = Duration::from_secs(3);
const MAX_WAIT_PACED: Duration = Duration::from_secs(30);
const MAX_QUEUED: usize = 2048;
/// What QUIC adds to the messages in a packet: its header and tag, an acknowledgment, and a stream's own header.
const QUIC_OVERHEAD: usize = 50;
/// After a packet this long, QUIC may have another.
const FULL_PACKET: usize = 1100;
/// Longer than the packets of ordinary play.
const LONG_PACKET: usize = 600;
/// A clock that runs at another rate would spoil the round trip of an older echo.
const MAX_ECHO_AGE: Duration = Duration::from_millis(500);

pub struct Session {
    pub id: SessionId,
    pub quic: Box<dyn Connection>,
    pub stage: Stage,
    /// Whom we dialled, or who a forwarder says is calling, until the handshake shows who it is.
    pub peer: Option<PeerId>,
    /// Where the peer was last seen, by us or by a forwarder.
    pub addr: SocketAddr,
    pub path: Path,
    /// When the path was last chosen or, if it is direct, heard. No older challenge can move it.
    pub path_confirmed: Time,
    pub next_challenge: Time,
    /// What the peer will show if it has forgotten this session. It comes first on the stream of votes.
    pub reset_token: Option<Token>,
    pub payer: Payer,
    pub began: Time,
    /// When the handshake began, and after it, when the peer was last heard.
    pub heard: Time,
    /// When we last passed on a datagram for its peer, other than a probe.
    pub forwarded: Option<Time>,
    /// This session's entry among the transport's timers.
    pub timer: Time,
    /// The lane in which QUIC is to be asked for an acknowledgment, a repeat or a handshake's next flight.
    pub quic_due: Option<Class>,
    /// The stamp of the last datagram that came by `path`, and when it did.
    pub unechoed: Option<(Stamp, Time)>,
    pub halves: Halves,
    pub mtu: PathMtu,
    /// The number of the last datagram that went in fragments.
    fragmented: u16,
    /// By class, then by age.
    outbox: VecDeque<Outgoing>,
    lanes: [Lane; LANES],
    /// Its memory, as the transport last counted it.
    counted: usize,
    /// The least urgent class of the datagrams that may still be on their way, and until when.
    in_flight: (Class, Time),
    /// The class of the last long packet of new messages. QUIC does not say what it repeats, and a long repeat is most likely that.
    last_long: Class,
    backoff: Backoff,
    /// All that QUIC had lost at the last tally, and its packets since.
    tally: (u64, u64),
}

pub enum Stage {
    Handshake(Box<Handshake>),
    Open(Cipher),
    /// Somebody answered the dial and it failed. These paths are not dialled again until its time is up.
    Refused(Vec<Path>),
}

/// Nobody knows yet which path works, so a handshake's packets take them all. They all go in the lane of lookups: if dialling
/// came before answering and forwarding, peers that start together would only begin handshakes, and finish none.
pub struct Handshake {
    pub paths: Vec<Path>,
    /// The peer's other address, which only repeats take.
    pub fallback: Option<Path>,
    /// The last path that no repeat takes.
    pub tried_once: Option<Path>,
    /// Those by which somebody else has answered.
    pub ruled_out: Vec<Path>,
    /// The peer is behind a router that lets no stranger in, so nobody but its rendezvous peer should dial it for us.
    pub is_hidden: bool,
    /// We dial only in order to forward for somebody.
    pub is_scout: bool,
    /// QUIC's latest packet, for a path that is added later.
    pub last_sent: Vec<u8>,
}

impl Handshake {
    pub fn new(paths: Vec<Path>, is_hidden: bool) -> Self {
        let (fallback, tried_once, ruled_out, is_scout, last_sent) = Default::default();
        Self { paths, fallback, tried_once, ruled_out, is_hidden, is_scout, last_sent }
    }
}

#[derive(Default)]
struct Lane {
    queued: usize,
    /// What the scheduler has been told of that.
    counted: usize,
    has_turn: bool,
    /// Its stream's window is full.
    is_blocked: bool,
    written: u32,
    reader: Reader,
}

struct Outgoing {
    class: Class,
    since: Time,
    what: Unsent,
}

enum Unsent {
    Item(Bytes),
    Message { rest: [Bytes; 2], is_begun: bool, copy: Option<Bytes> },
}

impl Outgoing {
    fn len(&self) -> usize {
        match &self.what {
            Unsent::Item(item) => item.len(),
            Unsent::Message { rest, .. } => rest[0].len() + rest[1].len(),
        }
    }

    fn is_begun(&self) -> bool {
        matches!(self.what, Unsent::Message { is_begun: true, .. })
    }

    fn is_stale(&self, now: Time) -> bool {
        let is_long = self.class.is_paced() && matches!(self.what, Unsent::Message { .. });
        !self.is_begun() && now - self.since > if is_long { MAX_WAIT_PACED } else { MAX_WAIT }
    }
}

/// What one turn has produced. The buffers are kept from turn to turn.
#[derive(Default)]
pub struct Load {
    pub items: Vec<u8>,
    pub quic: Vec<u8>,
    /// To be sent a moment later.
    pub copies: Vec<(Class, Item)>,
    /// The class of each message that has now left the outbox, and when it was queued.
    pub dequeued: Vec<(Class, Time)>,
    pub dropped: u64,
}

impl Session {
    pub fn new(
        now: Time,
        id: SessionId,
        quic: Box<dyn Connection>,
        addr: SocketAddr,
        how: Handshake,
        payer: Payer,
    ) -> Box<Self> {
        Box::new(Self {
            id,
            quic,
            peer: None,
            addr,
            path: how.paths[0],
            path_confirmed: now,
            next_challenge: now,
            reset_token: None,
            payer,
            began: now,
            heard: now,
            forwarded: None,
            timer: Time::NEVER,
            quic_due: Some(Class::Lookup),
            stage: Stage::Handshake(Box::new(how)),
            unechoed: None,
            halves: Halves::default(),
            mtu: PathMtu::wide(),
            fragmented: 0,
            outbox: VecDeque::new(),
            lanes: Default::default(),
            counted: 0,
            in_flight: (Class::Vote, now),
            last_long: Class::Lookup,
            backoff: Backoff::default(),
            tally: (0, 0),
        })
    }

    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Open(_))
    }

    pub fn deadline(&self) -> Time {
        if self.is_open() || self.is_unsent() { Time::NEVER } else { self.heard + HANDSHAKE_TIMEOUT }
    }

    /// Whether a dial that has had to wait would still have something to carry.
    pub fn is_wanted(&self, now: Time) -> bool {
        now - self.began < MAX_WAIT || self.outbox.iter().any(|outgoing| !outgoing.is_stale(now))
    }

    /// When bulk that is being held back may go on.
    pub fn resumes_at(&self, now: Time) -> Time {
        if now < self.backoff.next { self.backoff.next } else { Time::NEVER }
    }

    /// Whether it is a handshake whose first packet still waits for its turn.
    pub fn is_unsent(&self) -> bool {
        matches!(&self.stage, Stage::Handshake(handshake) if handshake.last_sent.is_empty())
    }

    /// Whether it is a handshake that holds up something more urgent than itself.
    pub fn is_awaited(&self) -> bool {
        !self.is_open() && self.outbox.front().is_some_and(|first| first.class < Class::Lookup)
    }

    pub fn purpose(&self) -> Purpose {
        match &self.stage {
            Stage::Handshake(handshake) if self.quic.is_dialler() => {
                let dial = (!handshake.is_hidden).then_some(self.addr);
                if self.is_awaited() { Purpose::Probe(dial) } else { Purpose::Lookup(dial) }
            }
            _ => Purpose::Traffic,
        }
    }

    /// The path to open on, if the handshake's last packet `came` by this one. A caller has proved only those that we answered by.
    pub fn first_path(&self, came: Path) -> Path {
        match (&self.stage, came) {
            (Stage::Handshake(how), Path::Direct(_)) if !self.quic.is_dialler() && !how.paths.contains(&came) => {
                self.path
            }
            _ => came,
        }
    }

    /// Ends the handshake.
    pub fn open(&mut self, now: Time, peer: PeerId, path: Path, own_reset_token: Token) -> Result<(), Malformed> {
        self.quic.write(Class::Vote, [wire::encode(&own_reset_token), Bytes::new()])?;
        self.stage = Stage::Open(Cipher::new());
        // The last flight may still have to leave, and no item could be read before it.
        (self.peer, self.path, self.heard, self.quic_due) = (Some(peer), path, now, Some(Class::Vote));
        Ok(())
    }

    /// Until the peer's token has come, an eavesdropper can forge a reset. It could as well spoil QUIC's handshake.
    pub fn believes_reset(&self, came: Path, token: Token) -> bool {
        if !self.is_open() {
            return !self.quic.is_dialler();
        }
        // Then the session lives, and the reset is from another machine under the same key.
        let speaks_elsewhere =
            matches!(came, Path::Direct(addr) if addr != self.addr) && self.heard > self.path_confirmed;
        came == self.path && !speaks_elsewhere && self.reset_token.is_none_or(|expected| expected == token)
    }

    /// Sees to it that QUIC is asked for a packet.
    pub fn stir_quic(&mut self) {
        let class = if self.is_open() { Class::Event } else { Class::Lookup };
        self.quic_due = Some(self.quic_due.map_or(class, |due| due.min(class)));
    }

    /// These two return whether there was room.
    pub fn queue_item(&mut self, now: Time, class: Class, item: &Item) -> bool {
        self.queue(Outgoing { class, since: now, what: Unsent::Item(wire::encode(item)) })
    }

    pub fn queue_message(&mut self, now: Time, class: Class, packet: Packet, twice: bool) -> bool {
        let is_long = packet.head.len() > FULL_PACKET && packet.body.is_empty();
        let (copy, rest) = (twice.then(|| packet.head.clone()), stream::encode(packet));
        // A question that is repeated while it waits for a handshake would be answered twice. And a long answer to
        // a repeated question would only hold up all else, so that more is repeated.
        let is_same = |it: &&mut Outgoing| {
            it.class == class && matches!(&it.what, Unsent::Message { rest: first, .. } if *first == rest)
        };
        if (is_long || class == Class::Lookup && !self.is_open())
            && let Some(first) = self.outbox.iter_mut().find(is_same)
        {
            first.since = now;
            return true;
        }
        self.queue(Outgoing { class, since: now, what: Unsent::Message { rest, is_begun: false, copy } })
    }

    fn queue(&mut self, outgoing: Outgoing) -> bool {
        let has_room = self.outbox.len() < MAX_QUEUED;
        if has_room {
            self.lanes[outgoing.class as usize].queued += outgoing.len();
            self.outbox.insert(self.outbox.partition_point(|other| other.class <= outgoing.class), outgoing);
        }
        has_room
    }

    /// Takes over all that has not begun to leave on another session to the same peer.
    pub fn inherit(&mut self, other: Self) {
        other.outbox.into_iter().filter(|outgoing| !outgoing.is_begun()).for_each(|outgoing| _ = self.queue(outgoing));
    }

    pub fn has_backlog(&self, class: Class) -> bool {
        let lane = &self.lanes[class as usize];
        lane.queued > 0 && !lane.is_blocked
    }

    pub fn unblock(&mut self, class: Class) {
        self.lanes[class as usize].is_blocked = false;
    }

    /// Asks for a turn in each lane in which it has something to send, and brings the `memory` of all sessions up to date.
    pub fn enlist(&mut self, now: Time, scheduler: &mut Scheduler<Turn>, memory: &mut usize) {
        let (is_open, is_awaited) = (self.is_open(), self.is_awaited());
        for (class, lane) in Class::ALL.into_iter().zip(&mut self.lanes) {
            let may_send = !class.is_paced() || now >= self.backoff.next;
            let ready = if is_open && may_send && !lane.is_blocked { lane.queued } else { 0 };
            scheduler.recount(class, std::mem::replace(&mut lane.counted, ready), ready);
            if (ready > 0 || may_send && self.quic_due == Some(class)) && !std::mem::replace(&mut lane.has_turn, true) {
                let first = self.outbox.iter().find(|outgoing| outgoing.class == class);
                // A message is finished before another is begun, unless its receiver has fallen silent.
                let goes_on = first.is_some_and(Outgoing::is_begun) && now - self.heard < 3 * self.quic.rtt();
                scheduler.push(now, class, Turn::Session(self.id), is_awaited || goes_on);
            }
        }
        let taken = self.memory();
        *memory = *memory + taken - std::mem::replace(&mut self.counted, taken);
    }

    /// Undoes [`enlist`](Self::enlist). Its turns are skipped when they come.
    pub fn withdraw(&self, scheduler: &mut Scheduler<Turn>, memory: &mut usize) {
        Class::ALL.into_iter().zip(&self.lanes).for_each(|(class, lane)| scheduler.recount(class, lane.counted, 0));
        *memory -= self.counted;
    }

    /// How many packets QUIC has lost since this was last called, and how many it has sent.
    pub fn take_tally(&mut self) -> (u64, u64) {
        let (lost_before, sent) = std::mem::replace(&mut self.tally, (self.quic.lost_packets(), 0));
        (self.tally.0.saturating_sub(lost_before), sent)
    }

    pub fn memory(&self) -> usize {
        self.lanes.iter().map(|lane| lane.queued + lane.reader.partial.len()).sum()
    }

    /// Takes the turn of the first of `classes`, and fills about one datagram from all of them.
    pub fn load(&mut self, now: Time, classes: RangeInclusive<Class>, load: &mut Load) -> Result<(), Malformed> {
        let class = *classes.start();
        self.lanes[class as usize].has_turn = false;
        load.items.clear();
        load.quic.clear();
        load.dequeued.clear();
        let is_due = self.quic_due.take_if(|due| classes.contains(due)).is_some();
        let written = if self.is_open() { self.unload_outbox(now, classes, load)? } else { 0 };
        // It would otherwise leave a moment later, in a datagram of its own. A forwarder would keep the items in QUIC's order.
        let has_ack = !load.items.is_empty() && matches!(self.path, Path::Direct(_)) && self.quic.hasten_ack();
        if is_due || written > 0 || has_ack {
            self.quic.transmit(now, &mut load.quic);
        }
        if !load.quic.is_empty() {
            self.tally.1 += 1;
            let is_handshake = load.quic[0] & 0x80 != 0;
            // Repeats of a copy must go as the copy does. At the game's pace, loss would make a peer send more.
            let is_repeat = load.quic.len() > written + LONG_PACKET;
            if written > LONG_PACKET {
                self.last_long = class.max(self.class_in_flight(now));
            }
            let carries = match (is_handshake, is_repeat) {
                (true, _) => Class::Lookup,
                (false, true) => class.max(self.last_long),
                (false, false) => class,
            };
            if (is_handshake || is_repeat || written > 0) && carries >= self.class_in_flight(now) {
                self.in_flight = (carries, now + 2 * self.quic.rtt());
            }
            if class.is_paced() {
                let is_forwarded_copy = class.is_copy() && matches!(self.path, Path::Via(_));
                let least_gap = FORWARDED_COPY_GAP * u32::from(is_forwarded_copy);
                self.backoff.count(now, self.quic.lost_packets(), self.quic.rtt(), least_gap);
            }
            if load.quic.len() > fragments::PART && self.is_open() {
                self.mtu.count(now, self.quic.lost_packets(), self.quic.rtt());
            }
            // A handshake's flight fits one datagram, and QUIC would send each repeat of it twice.
            let has_more = load.quic.len() >= FULL_PACKET && self.is_open();
            self.quic_due = self.quic_due.or(has_more.then_some(carries));
        }
        Ok(())
    }

    /// A forwarder must not let a datagram pass those before it, or QUIC would take them for lost and send them all again. So
    /// it is told that each is no more urgent than this.
    pub fn class_in_flight(&self, now: Time) -> Class {
        if now < self.in_flight.1 { self.in_flight.0 } else { Class::Vote }
    }

    /// Returns how much was written to streams.
    fn unload_outbox(
        &mut self,
        now: Time,
        classes: RangeInclusive<Class>,
        load: &mut Load,
    ) -> Result<usize, Malformed> {
        let whole = self.quic.mtu() - QUIC_OVERHEAD;
        let (mut room, mut all_written) = (whole, 0);
        let mut at = self.outbox.partition_point(|outgoing| outgoing.class < *classes.start());
        while let Some(outgoing) = self.outbox.get_mut(at).filter(|it| room > 0 && it.class <= *classes.end()) {
            let (class, len, is_stale) = (outgoing.class, outgoing.len(), outgoing.is_stale(now));
            let lane = &mut self.lanes[class as usize];
            let taken = match &mut outgoing.what {
                _ if is_stale => len,
                Unsent::Item(_) if len > room && room < whole => break,
                Unsent::Item(item) => {
                    load.items.extend_from_slice(item);
                    len
                }
                Unsent::Message { .. } if lane.is_blocked => 0,
                Unsent::Message { rest, is_begun, copy } => {
                    let first = rest[0].len().min(room);
                    let parts = [rest[0].slice(..first), rest[1].slice(..rest[1].len().min(room - first))];
                    let written = self.quic.write(class, parts)?;
                    *rest = [rest[0].slice(written.min(first)..), rest[1].slice(written.saturating_sub(first)..)];
                    (lane.is_blocked, *is_begun) = (written == 0, *is_begun || written > 0);
                    all_written += written;
                    if written == len {
                        load.copies
                            .extend(copy.take().map(|head| (class, Item::Copy { class, number: lane.written, head })));
                        lane.written = lane.written.wrapping_add(1);
                    }
                    written
                }
            };
            lane.queued -= taken;
            load.dequeued.extend((taken == len && !is_stale).then_some((class, outgoing.since)));
            load.dropped += u64::from(is_stale);
            room = room.saturating_sub(if is_stale { 0 } else { taken });
            match taken {
                0 => at += 1,
                _ if taken == len => _ = self.outbox.remove(at),
                _ => {}
            }
        }
        if self.outbox.is_empty() {
            // Most sessions are silent most of the time, and should not keep the memory of their last burst.
            self.outbox = VecDeque::new();
        }
        Ok(all_written)
    }

    /// Makes a datagram that is to leave now. Only what goes by the session's own path is timed.
    pub fn datagram(&mut self, now: Time, is_timed: bool, items: &[u8], quic: &[u8]) -> Vec<u8> {
        let echo = self.unechoed.take_if(|_| is_timed).filter(|&(_, arrived)| now - arrived < MAX_ECHO_AGE);
        let header =
            Header { session: self.id, sent: Stamp::of(now), echo: echo.map(|(sent, at)| (sent, Stamp::of(at))) };
        match &mut self.stage {
            Stage::Open(cipher) if !items.is_empty() => header.write(Some((cipher, &*self.quic, items)), quic),
            _ => header.write(None, quic),
        }
    }

    /// Makes the datagrams for these of an open session: one, if that is not too long.
    pub fn datagrams(&mut self, now: Time, items: &[u8], quic: &[u8]) -> SmallVec<[Vec<u8>; 2]> {
        let mut datagrams = smallvec![];
        let fit_together = items.len() <= LONGEST_ITEMS && items.len() + quic.len() + OVERHEAD <= self.quic.mtu();
        if !quic.is_empty() {
            datagrams.push(self.datagram(now, true, if fit_together { items } else { &[] }, quic));
        }
        if items.len() > LONGEST_ITEMS {
            datagrams.extend(self.halves.split(items).map(|half| self.datagram(now, true, &half, &[])));
        } else if !items.is_empty() && (quic.is_empty() || !fit_together) {
            datagrams.push(self.datagram(now, true, items, &[]));
        }
        if self.mtu.is_narrow() { datagrams.into_iter().flat_map(|it| self.fit(it)).collect() } else { datagrams }
    }

    /// The datagram itself, or its fragments if it is too long for the path.
    pub fn fit(&mut self, datagram: Vec<u8>) -> SmallVec<[Vec<u8>; 2]> {
        if !self.mtu.is_narrow() || datagram.len() <= fragments::PART {
            return smallvec![datagram];
        }
        self.split(&datagram)
    }

    fn split(&mut self, datagram: &[u8]) -> SmallVec<[Vec<u8>; 2]> {
        self.fragmented = self.fragmented.wrapping_add(1);
        fragments::split(self.id, self.fragmented, datagram).collect()
    }

    /// If it is time to probe: a datagram as long as any that a wide path has to carry, and perhaps its like in fragments.
    pub fn mtu_probes(&mut self, now: Time) -> Vec<Vec<u8>> {
        if !self.is_open() || !self.mtu.take_probe(now, self.heard) {
            return Vec::new();
        }
        let longest = match self.path {
            Path::Direct(_) => (self.quic.mtu() + LONGEST_HEADER).max(LONGEST_ITEMS + OVERHEAD),
            Path::Via(_) => LONGEST_FORWARDED,
        };
        let mut padded = |len| self.datagram(now, false, &wire::encode(&Item::MtuProbe(vec![0; len].into())), &[]);
        let wrapping = padded(longest).len() - longest;
        let [whole, second] = [longest - wrapping; 2].map(padded);
        let fragments = (!self.mtu.is_narrow()).then(|| self.split(&second));
        [whole].into_iter().chain(fragments.into_iter().flatten()).collect()
    }

    pub fn takes_copy(&mut self, class: Class, number: u32) -> bool {
        self.lanes[class as usize].reader.takes_copy(number)
    }

    /// Delivers every whole message that has arrived on a stream.
    pub fn read(&mut self, class: Class, stand_ins: bool, packets: &mut Vec<Packet>) -> Result<(), Malformed> {
        let reader = &mut self.lanes[class as usize].reader;
        self.quic.read(class, &mut reader.partial)?;
        if class == Class::Vote && self.reset_token.is_none() {
            let Ok((token, rest)) = postcard::take_from_bytes(&reader.partial) else { return Ok(()) };
            (self.reset_token, reader.partial) = (Some(token), rest.to_vec());
        }
        reader.deliver(class, stand_ins, packets)
    }
}
