//! Packets between peers: sessions, paths and the one scheduler. Datagrams in, datagrams out.
//!
//! ```text
//!   send ─> session's outbox ─> scheduler ─> QUIC stream, or item ─> header ─> [a forwarder's session] ─> outgoing
//! ```
//!
//! Sending to a peer dials it if need be. A [`session`] is a QUIC connection under a header of our own ([`datagram`]), so it
//! can take any [`Path`], and change paths without QUIC's knowing. A forwarder passes its datagrams on unread.
//!
//! A peer may have a few sessions, after a restart or when both sides dial at once. All of them deliver, and one is used for
//! sending: the newest, except that the peer with the higher key follows the other's choice. Without that exception two
//! simultaneous diallers would each pick the other's session for good, and no acknowledgment could ride on a reply.
//!
//! A few short messages to a stranger need no session at all: see [`exchanges`].
//!
//! QUIC is reached only through [`connection`].
//!
//! Nothing is ever closed politely. A session that has been forgotten is reset when the other side next uses it, by a
//! [token](tokens) that an eavesdropper does not have.

mod backoff;
mod callers;
pub mod connection;
mod datagram;
mod dialling;
mod dials;
mod doors;
mod exchanges;
mod fragments;
mod halves;
mod handshake;
pub mod hostile;
mod loans;
mod meter;
mod mtu;
mod queries;
mod quic;
mod quinn;
mod refusals;
mod releases;
mod scheduler;
mod sending;
mod session;
mod stream;
#[cfg(test)]
mod tests;
mod tokens;
mod validation;
mod world_filter;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use callers::{Accounts, Call};
use connection::{Endpoint, Event};
use datagram::{Datagram, Item, Purpose, SessionId};
pub use datagram::{Echo, Stamp};
use dialling::Dialling;
use exchanges::Exchanges;
pub use exchanges::{Asked, Errand, Failure, Introduction, News};
use fragments::{Fragment, Reassembly};
use handshake::Credentials;
pub use meter::{Meter, kbit};
use mtu::PathMtu;
use quinn::QuinnEndpoint;
pub use scheduler::{Pace, Scheduler};
use sending::Parcel;
pub use session::HANDSHAKE_TIMEOUT;
use session::{Load, Session, Stage};
use smallvec::SmallVec;
use tokens::Tokens;
use wire::{Admission, Blob, Contact, Identity, Lane, Malformed, Map, Packet, PeerId, RulesId, Set, Time, World};
pub use world_filter::WorldFilter;

use crate::bucket::Bucket;
use crate::trace::{Trace, Traced};
use crate::{Class, Usage};

/// No datagram is longer.
pub const MAX_DATAGRAM: usize = 1440;
/// A silent session is not used after this long. It is kept for a sweep or two more, in case the other side still does.
/// Home routers forget a mapping after 30 s.
pub const IDLE: Duration = Duration::from_secs(22);
/// A dial, or an answer that was forwarded or came to nothing, has left a hole in our router for up to this long after it began.
pub(crate) const HOLE: Duration = Duration::from_secs(35);
const SWEEP: Duration = Duration::from_secs(5);
/// Four times what the coordinator of the largest planned crowd has.
const MAX_SESSIONS: usize = 4096;
/// Two for a simultaneous dial, and one for a restart.
const MAX_PER_PEER: usize = 3;
/// The paths that one handshake tries.
const MAX_PATHS: usize = 6;
/// For all messages that have yet to leave or have partly arrived. Beyond it, the payer that takes the most loses a session.
const MAX_MEMORY: usize = 8 * crate::MAX_MESSAGE;

/// The way that a datagram goes, or came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Path {
    Direct(SocketAddr),
    Via(PeerId),
}

/// Where a datagram came from. A forwarder says who sent it, and where it sees that peer.
#[derive(Clone, Copy)]
struct Source {
    path: Path,
    addr: SocketAddr,
    claimed: Option<PeerId>,
    in_fragments: bool,
}

/// A datagram that is known to be from this peer.
pub struct Arrival {
    pub from: Contact,
    pub path: Path,
    /// It ended a handshake, and its path is the new session's.
    pub is_first: bool,
    /// It has [shown](validation) that the peer is now at this address.
    pub is_validated: bool,
    pub echo: Option<Echo>,
    pub visitor: Option<wire::Visitor>,
    pub packets: Vec<Packet>,
}

pub enum Turn {
    Session(SessionId),
    Ready(Box<Parcel>),
    Call(Box<Call>),
    Exchange(SessionId),
}

pub struct Transport {
    pub scheduler: Scheduler<Turn>,
    pub meter: Meter,
    pub usage: Usage,
    pub trace: Trace,
    pub stand_ins: bool,
    pub endpoint: Box<dyn Endpoint>,
    pub arrivals: VecDeque<Arrival>,
    /// Those who have just reset an open session.
    pub reset_by: Vec<PeerId>,
    pub outgoing: Vec<(SocketAddr, Vec<u8>)>,
    /// When a peer of this world last called, or answered a call that we had given up.
    pub stray_at: Time,
    pub dialling: Dialling,
    /// The home's router has a queue, by what the links have measured.
    pub fills_its_router: bool,
    /// Datagrams that leave together may well be lost together.
    pub spaces_copies: bool,
    pub exchanges: Exchanges,
    /// Its family is dialled first.
    pub own_addr: Option<SocketAddr>,
    pub doors: doors::Doors,
    pub loans: loans::Loans,

    me: PeerId,
    credentials: Credentials,
    tokens: Tokens,
    admission: Admission,
    /// The same, but for what keys must cost. Tests of floods cannot afford their attackers' keys.
    key_rule: Admission,
    /// What two peers must agree on in order to talk.
    release: String,
    other_releases: Vec<releases::OtherRelease>,

    sessions: Map<SessionId, Box<Session>>,
    /// The sessions of each peer: one dial, or else a few open ones. The last is used for sending.
    peers: Map<PeerId, SmallVec<[SessionId; MAX_PER_PEER]>>,
    timers: BTreeSet<(Time, SessionId)>,
    sweep_at: Time,
    /// When the last such handshake with each peer began, or a datagram without a session left for it.
    holes: Map<PeerId, Time>,
    /// When a forwarder last said that it is in touch with each of those whom we are calling. It outlasts a dial.
    introduced: Map<PeerId, Time>,
    /// Second copies, and when each is due.
    copies: VecDeque<(Time, SessionId, Class, Item)>,
    memory: usize,
    load: Load,
    reassembly: Reassembly,

    accounts: Accounts,
    /// Those who wait for an answer.
    callers: Set<SessionId>,
    /// Those who have just called, and can be answered only in somebody's place.
    crowded_out: Vec<Call>,
    forwarding: Bucket,
    /// Of other releases, those without a name and those with one.
    complaints: [Bucket; 2],
}

impl Transport {
    /// `entropy` must differ from boot to boot.
    pub fn new(identity: &Identity, world: &World, rules: RulesId, entropy: u64, pace: Pace) -> Self {
        let release = releases::name(rules);
        let mut credentials = Credentials::new(identity, world, entropy);
        let endpoint = Box::new(QuinnEndpoint::new(&mut credentials, &release));
        Self {
            scheduler: Scheduler::new(pace),
            meter: Meter::default(),
            usage: Usage::default(),
            trace: Trace::default(),
            arrivals: VecDeque::new(),
            reset_by: Vec::new(),
            outgoing: Vec::new(),
            stray_at: Time(0),
            dialling: Dialling::new(),
            exchanges: Exchanges::default(),
            fills_its_router: false,
            spaces_copies: true,
            own_addr: None,
            doors: Default::default(),
            loans: loans::Loans::new(world),
            me: identity.machine(),
            credentials,
            tokens: Tokens::new(identity, world, entropy),
            admission: world.admission,
            key_rule: world.admission,
            release,
            other_releases: Vec::new(),
            stand_ins: false,
            endpoint,
            sessions: Map::default(),
            peers: Map::default(),
            timers: BTreeSet::new(),
            sweep_at: Time::NEVER,
            holes: Map::default(),
            introduced: Map::default(),
            copies: VecDeque::new(),
            memory: 0,
            load: Load::default(),
            reassembly: Reassembly::default(),
            accounts: Accounts::default(),
            callers: Set::default(),
            crowded_out: Vec::new(),
            forwarding: Bucket::default(),
            complaints: Default::default(),
        }
    }

    /// Best effort. Nothing leaves before the next [`flush`](Self::flush), so that packets to one peer share datagrams.
    ///
    /// A handshake tries `by` beside the ways that the contact names. After it, only an unreliable packet can take another
    /// path than the session's. A message that is sent `twice` is followed by an unreliable copy, and arrives once.
    pub fn send(&mut self, now: Time, to: &Contact, by: Path, class: Class, packet: Packet, twice: bool) {
        let Some(id) = self.dial(now, to).or_else(|| self.dial_again_by(now, to.id, [by])) else {
            return self.usage.dropped += 1;
        };
        self.try_path(now, id, by, false);
        let session = self.session(id);
        if packet.lane != Lane::Probe {
            self.usage.dropped += u64::from(!session.queue_message(now, class, packet, twice));
            self.settle(now, id);
        } else if session.is_open() && by != session.path {
            let datagram = session.datagram(now, false, &wire::encode(&Item::Packet(packet.head)), &[]);
            let purpose = Purpose::Probe(to.via.is_none().then_some(to.addr));
            self.queue_parcel(now, class, Parcel { path: by, to: Some(to.id), purpose, datagram });
        } else {
            self.queue_item(now, id, class, &Item::Packet(packet.head));
        }
    }

    /// Moves a peer's sessions to another path. What was lost on the old one is sent again.
    pub fn set_path(&mut self, now: Time, peer: PeerId, path: Path) {
        for id in self.peers.get(&peer).cloned().unwrap_or_default() {
            let session = self.session(id);
            if session.is_open() && std::mem::replace(&mut session.path, path) != path {
                (session.unechoed, session.path_confirmed, session.mtu) = (None, now, PathMtu::wide());
                session.quic.path_changed(now);
                self.transfer_charge(id);
            }
        }
        self.hurry(now, peer);
    }

    /// Asks for an acknowledgment if any is outstanding. That shows a loss sooner than QUIC's own timer would.
    pub fn hurry(&mut self, now: Time, peer: PeerId) {
        let Some(&id) = self.peers.get(&peer).and_then(|sessions| sessions.last()) else { return };
        let session = self.session(id);
        if session.is_open() && session.timer != Time::NEVER {
            session.quic.ping();
            session.stir_quic();
            self.settle(now, id);
        }
    }

    /// Drops a peer's open sessions and all that waits on them, so that the next packet dials afresh.
    pub fn disconnect(&mut self, peer: PeerId) {
        for id in self.peers.get(&peer).cloned().unwrap_or_default() {
            self.session(id).is_open().then(|| self.forget(id));
        }
    }

    /// Sends on a session that was last heard from this address, if the peer has one.
    pub fn prefer(&mut self, peer: PeerId, addr: SocketAddr) {
        self.peers.get_mut(&peer).into_iter().for_each(|all| all.sort_by_key(|id| self.sessions[id].addr == addr));
    }

    pub fn next_wake(&self) -> Time {
        let timer = self.timers.first().map_or(Time::NEVER, |&(at, _)| at).min(self.exchanges.next_wake());
        let copy = self.copies.front().map_or(Time::NEVER, |&(at, ..)| at);
        timer.min(copy).min(self.sweep_at).min(self.scheduler.next_wake()).min(self.dialling.next_wake())
    }

    pub fn tick(&mut self, now: Time) {
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            let session = self.session(id);
            session.timer = Time::NEVER;
            if session.deadline() <= now {
                if session.quic.is_dialler() {
                    self.dialling.give_up(now, id);
                }
                self.forget(id);
            } else {
                if session.quic.next_wake() <= now {
                    session.quic.tick(now);
                    session.stir_quic();
                }
                self.settle(now, id);
            }
        }
        self.begin_due_dials(now);
        self.tick_exchanges(now);
        self.queue_copies(now, now);
        if self.sweep_at <= now {
            // One that only forwards is never dialled, so nothing else would notice that it is spent.
            let is_spent = |session: &Session| matches!(&session.stage, Stage::Open(cipher) if cipher.is_spent());
            let idle = self.sessions.values().filter(|it| now - it.heard >= IDLE + SWEEP || is_spent(it));
            idle.map(|session| session.id).collect::<Vec<_>>().into_iter().for_each(|id| _ = self.forget(id));
            self.accounts.forget_the_paid(now);
            self.end_lapsed_loans();
            self.doors.sweep(now);
            self.introduced.retain(|_, at| now - *at < HANDSHAKE_TIMEOUT);
            self.holes.retain(|_, began| now - *began < HOLE);
            self.exchanges.forget_the_idle(now);
            self.sweep_at =
                if self.sessions.is_empty() && self.exchanges.is_empty() { Time::NEVER } else { now + SWEEP };
        }
    }

    /// Whatever comes of it is added to `arrivals`.
    pub fn receive(&mut self, now: Time, addr: SocketAddr, datagram: &[u8]) {
        self.usage.datagrams_received += 1;
        self.usage.bytes_received += datagram.len() as u64;
        if self.receive_sessionless(now, addr, datagram) {
            return;
        }
        self.receive_from(now, Source { path: Path::Direct(addr), addr, claimed: None, in_fragments: false }, datagram);
    }

    fn receive_from(&mut self, now: Time, source: Source, bytes: &[u8]) {
        let Some(fragment) = Fragment::parse(bytes) else { return self.receive_whole(now, source, bytes) };
        if self.credentials.knows(fragment.session)
            && let Some(whole) = self.reassembly.join(now, source.path, fragment)
        {
            self.receive_whole(now, Source { in_fragments: true, ..source }, &whole);
        }
    }

    fn receive_whole(&mut self, now: Time, source: Source, bytes: &[u8]) {
        let Some(datagram) = Datagram::parse(bytes).filter(|_| bytes.len() <= MAX_DATAGRAM) else { return };
        let id = datagram.header.session;
        let Some(session) = self.sessions.get(&id) else { return self.receive_unknown(now, source, &datagram) };
        if let Some(token) = datagram.reset {
            let is_believed = session.believes_reset(source.path, token);
            self.reset_by.extend(session.peer.filter(|_| is_believed && session.is_open()));
            is_believed.then(|| self.forget(id));
            return;
        }
        let Ok((arrival, items)) = self.read(now, id, source, &datagram) else { return drop(self.forget(id)) };
        self.settle(now, id);
        let Some(arrival) = arrival else { return };
        let from = arrival.from;
        self.arrivals.push_back(arrival);
        // A path has one forwarder at most.
        for item in items.into_iter().filter(|_| source.claimed.is_none()) {
            match item {
                Item::Forwarded { from: sender, addr, datagram } => {
                    self.trace.note(|| Traced::Forwarded { from: sender, datagram: datagram.clone() });
                    let source = Source { path: Path::Via(from.id), addr, claimed: Some(sender), in_fragments: false };
                    self.receive_from(now, source, &datagram)
                }
                Item::Witness(Some(peer)) => self.introduced.extend(self.is_dialling(peer).then_some((peer, now))),
                Item::Busy => self.dialling.struggle(now),
                Item::Passed { addr, token, datagram } => self.receive_passed(now, from.id, (addr, token), &datagram),
                Item::Return { addr, token, datagram } => self.pass_back(now, from.id, (addr, token), &datagram),
                Item::Introduce(to) => self.on_introduce(now, from, &to),
                item @ Item::Onward { .. } => self.on_onward(now, from, item),
                item => self.forward(now, from, item),
            }
        }
    }

    /// Returns what a datagram has brought for the layers above, and the items that concern other sessions.
    fn read(
        &mut self,
        now: Time,
        id: SessionId,
        mut source: Source,
        datagram: &Datagram,
    ) -> Result<(Option<Arrival>, Vec<Item>), Malformed> {
        let (mut packets, was_open) = (Vec::new(), self.session(id).is_open());
        let is_heard = !datagram.quic.is_empty() && self.feed_quic(now, id, source, datagram.quic, &mut packets)?;
        let session = self.sessions.get_mut(&id).ok_or(Malformed)?;
        let (Stage::Open(cipher), Some(peer)) = (&mut session.stage, session.peer) else {
            return Ok((None, Vec::new()));
        };
        let items = cipher.decrypt(&*session.quic, datagram, &mut self.load.items);
        if items.is_none() && !is_heard && was_open {
            return Ok((None, Vec::new()));
        }
        let (mut items, mut others) = (items.unwrap_or_default(), Vec::new());
        if let Some(Item::Half(half)) = items.pop_if(|item| matches!(item, Item::Half(_))) {
            items.extend(session.halves.join(half));
        }
        if !was_open && source.path != session.path {
            (source.path, source.addr) = (session.path, session.addr);
        }
        for item in items {
            let (lane, head) = match item {
                Item::Packet(head) => (Lane::Probe, head),
                Item::Copy { class, number, head } if session.takes_copy(class, number) => (class.lane(), head),
                Item::MtuProbe(_) => {
                    session.queue_item(now, Class::Event, &Item::MtuProbeAck { in_fragments: source.in_fragments });
                    continue;
                }
                Item::MtuProbeAck { in_fragments } => {
                    session.mtu.take_ack(now, in_fragments);
                    continue;
                }
                Item::Copy { .. } | Item::Witness(None) | Item::Half(_) => continue,
                Item::Forward { .. }
                | Item::Forwarded { .. }
                | Item::Witness(_)
                | Item::Busy
                | Item::Passed { .. }
                | Item::Return { .. }
                | Item::Introduce(_)
                | Item::Onward { .. }
                | Item::Challenge(_)
                | Item::Response(_) => {
                    others.push(item);
                    continue;
                }
            };
            packets.push(Packet { lane, head, body: Blob::default() });
        }
        let is_on_path = source.path == session.path;
        (session.heard, session.addr) = (now, source.addr);
        if is_on_path && was_open {
            session.unechoed = Some((datagram.header.sent, now));
        }
        // Where each side sends by a path of its own and challenges the other's, the peer with the higher key gives way.
        let gives_way = matches!(others[..], [Item::Challenge(_)]) && peer < self.me;
        if is_on_path && source.claimed.is_none() && !gives_way {
            session.path_confirmed = now;
        }
        let is_validated = self.validate(now, id, source.path, &others);
        let sessions = self.peers.get_mut(&peer).filter(|_| peer < self.me && !packets.is_empty());
        sessions.into_iter().for_each(|sessions| sessions.sort_by_key(|&other| other == id));
        let (from, echo) = (Contact::new(peer, source.addr), datagram.header.echo(now).filter(|_| is_on_path));
        Ok((
            Some(Arrival {
                from,
                path: source.path,
                is_first: !was_open,
                is_validated,
                echo,
                visitor: self.loans.visitor_of(id),
                packets,
            }),
            others,
        ))
    }

    /// Returns whether QUIC took the packet for the peer's.
    fn feed_quic(
        &mut self,
        now: Time,
        id: SessionId,
        source: Source,
        bytes: &[u8],
        packets: &mut Vec<Packet>,
    ) -> Result<bool, Malformed> {
        let session = self.session(id);
        let is_heard = session.quic.receive(now, bytes);
        if is_heard {
            session.mtu.hear();
        }
        session.stir_quic();
        // The caller is trying several paths, and may hear us only on this one.
        if !session.is_open() && !session.quic.is_dialler() && source.claimed.is_some() {
            session.peer = source.claimed;
            self.try_path(now, id, source.path, true);
        }
        loop {
            let (stand_ins, session) = (self.stand_ins, self.session(id));
            match session.quic.poll() {
                None => return Ok(is_heard),
                Some(Event::Opened(key)) => self.opened(now, id, key, source)?,
                Some(Event::Readable(class)) => session.read(class, stand_ins, packets)?,
                Some(Event::Writable(class)) => session.unblock(class),
                Some(Event::Failed(why)) => {
                    let was_dialling = !session.is_open() && session.quic.is_dialler();
                    let stage = std::mem::replace(&mut session.stage, Stage::Refused(Vec::new()));
                    let peer = session.peer;
                    self.explain(now, source.addr, peer, why);
                    was_dialling.then(|| self.rule_out(now, id, stage, source.path));
                    return if was_dialling { Ok(false) } else { Err(Malformed) };
                }
            }
        }
    }

    fn opened(&mut self, now: Time, id: SessionId, key: PeerId, source: Source) -> Result<(), Malformed> {
        let peer = key.machine(self.sessions[&id].quic.loan().map(|loan| loan.key));
        if peer == self.me || !self.key_rule.admits(key) {
            return Err(Malformed);
        }
        self.note_same_release(peer);
        let session = &self.sessions[&id];
        let path = session.first_path(source.path);
        if let (Stage::Handshake(how), true) = (&session.stage, session.quic.is_dialler()) {
            self.dialling.open(now, now - session.heard, 1 + u32::from(how.is_hidden), source.in_fragments);
        }
        // A call in fragments is answered in fragments, so this handshake was only slow.
        if !source.in_fragments {
            self.session(id).mtu = PathMtu::wide();
        }
        let (payer, token, session) = (self.payer(path), self.tokens.reset(id), self.session(id));
        session.open(now, peer, path, token)?;
        // Whoever named the address that we dialled may have lied.
        if session.quic.is_dialler() {
            session.payer = payer;
        }
        self.transfer_charge(id);
        self.take_loan(now, id, key)?;
        self.usage.handshakes += 1;
        self.introduced.remove(&peer);
        self.trace.note(|| Traced::Opened(peer));
        let mut others = self.peers.remove(&peer).unwrap_or_default();
        others.retain(|other| *other != id);
        while let Some(&oldest) =
            others.first().filter(|it| others.len() >= MAX_PER_PEER || !self.sessions[it].is_open())
        {
            others.remove(0);
            self.forget(oldest).into_iter().for_each(|oldest| self.session(id).inherit(*oldest));
        }
        others.push(id);
        self.peers.insert(peer, others);
        Ok(())
    }

    fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("no id is used after its session is forgotten")
    }

    /// The session to a peer, open or not, if it needs no forwarder.
    fn direct_session(&self, peer: PeerId) -> Option<(SessionId, SocketAddr)> {
        let session = &self.sessions[self.peers.get(&peer)?.last()?];
        if let Path::Direct(addr) = session.path { Some((session.id, addr)) } else { None }
    }

    fn queue_item(&mut self, now: Time, id: SessionId, class: Class, item: &Item) {
        let has_room = self.session(id).queue_item(now, class, item);
        self.usage.dropped += u64::from(!has_room);
        self.settle(now, id);
    }

    /// Must follow anything that is done to a session: brings its turns and its timer up to date.
    fn settle(&mut self, now: Time, id: SessionId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.enlist(now, &mut self.scheduler, &mut self.memory);
        let is_refused = matches!(session.stage, Stage::Refused(_));
        let timer = if is_refused { Time::NEVER } else { session.quic.next_wake() };
        // One that has just fired must not fire again at this instant, and one that is due must not be put off.
        let timer = timer.max(Time(now.0 + 1).min(session.timer)).min(session.deadline()).min(session.resumes_at(now));
        if timer != session.timer {
            self.timers.remove(&(std::mem::replace(&mut session.timer, timer), id));
            self.timers.extend((timer != Time::NEVER).then_some((timer, id)));
        }
        self.sweep_at = self.sweep_at.min(now + SWEEP);
    }

    /// Makes room, if messages take too much memory. Call it when no session is in use.
    pub fn evict_hoarders(&mut self) {
        while self.memory > MAX_MEMORY {
            let mut hoards = Map::<_, usize>::default();
            self.sessions.values().for_each(|session| *hoards.entry(session.payer).or_default() += session.memory());
            let Some(hoarder) = self.sessions.values().max_by_key(|it| (hoards[&it.payer], it.memory())) else { break };
            self.forget(hoarder.id);
        }
    }

    /// Ends a session without a word.
    fn forget(&mut self, id: SessionId) -> Option<Box<Session>> {
        let session = self.sessions.remove(&id)?;
        session.withdraw(&mut self.scheduler, &mut self.memory);
        self.holes.extend(session.peer.filter(|_| !session.is_open()).map(|peer| (peer, session.heard)));
        self.timers.remove(&(session.timer, id));
        if let Some((peer, sessions)) = session.peer.and_then(|peer| Some((peer, self.peers.get_mut(&peer)?))) {
            sessions.retain(|other| *other != id);
            if sessions.is_empty() {
                self.peers.remove(&peer);
            }
        }
        Some(session)
    }
}

#[cfg(test)]
pub fn schema() -> formats::Schema {
    formats::Schema::default().with::<Item>().with::<stream::Prefix>().with::<exchanges::Contents>()
}
