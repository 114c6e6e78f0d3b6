//! Short talk between strangers, without a handshake.
//!
//! ```text
//!   opener                                     other
//!     question, padded; its token        ->               may be a replay, and from a forged address
//!                                        <-    answer, no longer than that; both tokens
//!     acknowledgment; both tokens        ->               now *proven*
//! ```
//!
//! Two peers share a key without asking, so the first datagram of an *exchange* is already authentic. But its receiver cannot
//! tell that it is fresh, nor where it is from. So it carries only questions, and draws no more bytes than it has. Once a side
//! has seen its own token echoed, it knows both, as it would after a handshake, and takes any message.
//!
//! A hidden peer is reached through its rendezvous peer, which keeps nothing and needs no session with the opener.
//!
//! What is not acknowledged is sent once more, and then handed back, to go by another way. So there are no paths to choose here,
//! and no verdicts. A message may then arrive twice. Nor is there forward secrecy. `journal/sessionless.md` has the measurements.
//!
//! A peer whose line is full acknowledges late, and handshakes would keep it full. So what can be asked again is not handed back,
//! unless the fault may be at this end (`journal/signposts.md`).

mod exchange;
mod format;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

pub use exchange::Errand;
use exchange::{Exchange, LONGEST_MESSAGE, Way};
#[cfg(test)]
pub use format::Contents;
pub use format::Introduction;
use format::{Envelope, Header, Key};
use wire::{Bytes, Contact, Map, PeerId, Time};

use super::datagram::{Item, Purpose, SessionId};
use super::scheduler::time_to_send;
use super::sending::Parcel;
use super::tokens::Token;
use super::{IDLE, Path, SWEEP, Transport, Turn, quic};
use crate::bucket::Bucket;
use crate::{Class, Location, Traced, Vitals};

/// Half a minute of the fastest rush. Beyond it others must dial.
const MAX_EXCHANGES: usize = 8192;
/// Others never open the last of them.
const MAX_OF_OTHERS: usize = MAX_EXCHANGES - 1024;
/// Each costs a key agreement, so all together may take about a tenth of a core.
const OPENING: Duration = Duration::from_micros(600);
const OPENINGS_CREDIT: Duration = Duration::from_secs(1);
/// More datagrams than one crossing takes of a voter.
const LONG: u16 = 4;
/// When so many that we have opened fail in a row, the fault is on our side: a narrow or blocked path, a key that is only lent, or
/// congestion. Sessions cope with those, so for a while none is opened.
const HOPELESS: u8 = 8;
/// That pause doubles each time. The first is short, since those who were asked may only have been gone or starting.
const PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));
/// An exchange that was answered this recently shows that our own line carries them.
const SHOWS_A_WAY: Duration = Duration::from_secs(5);
/// A peer is in demand once others have opened more than one in so long, for as long as the second figure.
const IN_DEMAND: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A late acknowledgment has its sender repeat itself and then dial. So one of about this length goes in the first lane, while
/// they take no more than one part in so many of the uplink, in bursts of a second's worth.
const ACKNOWLEDGMENT: (usize, u32, Duration) = (128, 4, Duration::from_secs(1));
/// A rendezvous peer drops what would wait longer than its sender does.
const LONGEST_WAIT: Duration = quic::INITIAL_RTT.saturating_mul(2);

/// Names the exchange in which a question has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asked(SessionId);

pub enum News {
    Message(Contact, Bytes),
    Question(Contact, Bytes, Asked),
    /// One who has asked has now shown that it is there.
    Proven(Contact),
    Undelivered(Contact, Vec<Errand>, Failure),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// Nothing came back by the way that the contact names.
    Silent,
    /// Nor did anything through a go-between.
    Unreachable,
    /// The peer was reached, so it is slow or gone, or the path is narrow.
    BrokeOff,
}

#[derive(Default)]
pub struct Exchanges {
    all: Map<SessionId, Box<Exchange>>,
    /// The one to send on: the latest that we have opened, or that has been proven.
    current: Map<PeerId, SessionId>,
    timers: BTreeSet<(Time, SessionId)>,
    openings: Bucket,
    demand: Bucket,
    acknowledgments: Bucket,
    /// When one that we have opened was last proven.
    answered_at: Option<Time>,
    failed_in_a_row: u8,
    pause: Duration,
    paused_until: Time,
    pub news: Vec<News>,
    pub own: Introduction,
    /// To a stranger.
    pub usual_round_trip: Duration,
}

impl Exchanges {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn next_wake(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    fn with(&self, now: Time, peer: PeerId) -> Option<&Exchange> {
        let exchange = self.all.get(self.current.get(&peer)?)?;
        (now - exchange.heard < IDLE).then_some(exchange)
    }

    fn proven(&self, peer: PeerId) -> Option<&Exchange> {
        self.all.get(self.current.get(&peer)?).map(Box::as_ref).filter(|it| it.is_proven && !it.has_failed)
    }

    /// How a peer has lately been reached.
    pub fn contact(&self, now: Time, peer: PeerId) -> Option<Contact> {
        self.proven(peer).filter(|it| now - it.heard < IDLE).map(|it| it.peer)
    }

    /// Whether much has been said to a peer by way of its rendezvous peer. A session would find the direct way.
    pub fn is_long_detour(&self, peer: PeerId) -> bool {
        self.proven(peer).is_some_and(|it| matches!(it.way, Way::Through(..)) && it.datagrams_sent() >= LONG)
    }

    pub fn round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.proven(peer)?.round_trip
    }

    pub fn vitals(&self, peer: PeerId) -> Option<Vitals> {
        self.proven(peer)?.vitals
    }

    /// Where those whom we have asked said that they were, when, and how far away they were then.
    pub fn sightings(&self) -> impl Iterator<Item = (Option<Location>, Time, Duration)> {
        let asked = self.all.values().filter(|it| it.is_opener && matches!(it.way, Way::Direct(_)));
        asked.filter_map(|it| Some((it.vitals?.location, it.began, it.round_trip?)))
    }

    fn count_failure(&mut self, now: Time) {
        self.failed_in_a_row += 1;
        if self.failed_in_a_row == HOPELESS {
            if now >= self.paused_until {
                self.pause = (2 * self.pause).clamp(PAUSE.0, PAUSE.1);
            }
            (self.failed_in_a_row, self.paused_until) = (0, now + self.pause);
        }
    }

    /// The exchange's deadline has passed.
    fn time_out(&mut self, now: Time, id: SessionId) {
        let exchange = self.all.get_mut(&id).expect("an exchange is kept while it has a timer");
        let mut errands = exchange.time_out();
        let (peer, count) = (exchange.peer, errands.len());
        let failure = match exchange.is_proven {
            true => Failure::BrokeOff,
            false if exchange.has_a_go_between() => Failure::Unreachable,
            false => Failure::Silent,
        };
        if !exchange.is_opener && self.demand.level(now) >= IN_DEMAND.1 {
            errands.clear();
        } else if self.answered_at.is_some_and(|at| exchange.began - at < SHOWS_A_WAY) {
            errands.retain(|it| !it.is_repeated);
        }
        if exchange.has_failed && failure == Failure::Silent {
            self.count_failure(now);
        }
        if !errands.is_empty() {
            self.news.push(News::Undelivered(peer, errands, failure));
        } else if count > 0 && self.current.get(&peer.id) == Some(&id) {
            // The next question opens another.
            self.current.remove(&peer.id);
        }
    }

    pub fn forget_the_idle(&mut self, now: Time) {
        self.all.retain(|_, it| now - it.heard < IDLE + SWEEP || it.timer != Time::NEVER);
        self.current.retain(|_, id| self.all.contains_key(id));
        self.all.shrink_to(2 * self.all.len());
        self.current.shrink_to(2 * self.current.len());
    }
}

impl Transport {
    /// Whether a message of `len` bytes should go without a session. No exchange is opened for it unless it `may_open` one.
    pub fn prefers_an_exchange(&self, now: Time, to: &Contact, len: usize, may_open: bool) -> bool {
        let session = self.peers.get(&to.id).and_then(|all| all.last()).map(|id| &self.sessions[id]);
        let session = session.filter(|it| !it.is_open() || now - it.heard < IDLE);
        match self.exchanges.with(now, to.id).filter(|it| it.is_proven || it.peer.is_same_way(to)) {
            // One who speaks to us without a session no longer has ours.
            Some(it) => it.has_room_for(len) && session.is_none_or(|ours| !ours.is_open() || ours.heard < it.began),
            None => {
                let has_room = len <= LONGEST_MESSAGE && self.exchanges.all.len() < MAX_EXCHANGES;
                let may_open = may_open && now >= self.exchanges.paused_until;
                may_open && has_room && session.is_none() && to.via.is_none_or(|via| via.id != self.me)
            }
        }
    }

    /// For a message that [prefers an exchange](Self::prefers_an_exchange).
    pub fn send_in_an_exchange(&mut self, now: Time, to: &Contact, errand: Errand) {
        let known = self.exchanges.with(now, to.id).filter(|it| it.is_proven || it.peer.is_same_way(to));
        match known.map(|it| it.id).or_else(|| self.open_exchange(now, to, None)) {
            Some(id) => self.answer_question(now, Asked(id), errand),
            None => self.exchanges.news.push(News::Undelivered(*to, vec![errand], Failure::Unreachable)),
        }
    }

    /// Opens an exchange by way of a peer that has a session with the other, for what follows. Returns whether it could.
    pub fn exchange_through(&mut self, now: Time, to: &Contact, go_between: Contact) -> bool {
        let is_another_way = to.via.is_none_or(|via| via.id != go_between.id);
        is_another_way && self.open_exchange(now, to, Some(go_between)).is_some()
    }

    pub fn answer_question(&mut self, now: Time, Asked(id): Asked, errand: Errand) {
        match self.exchanges.all.get_mut(&id).filter(|it| it.has_room_for(errand.head.len())) {
            Some(exchange) => exchange.queue(now, errand),
            None => self.usage.dropped += 1,
        }
        self.settle_exchange(now, id);
    }

    fn open_exchange(&mut self, now: Time, to: &Contact, go_between: Option<Contact>) -> Option<SessionId> {
        let (id, to) = (self.credentials.draw_session(), self.orient(*to));
        let key = Key(self.credentials.exchange_key(to.id, id, &self.release)?);
        if self.exchanges.all.contains_key(&id) {
            return None;
        }
        let (way, trips) = match go_between.or(to.via.map(|via| via.contact())).filter(|via| via.id != to.id) {
            Some(via) => (Way::Through(via.id, self.orient(via).addr), 3),
            None => (Way::Direct(to.addr), 2),
        };
        let (token, guess) = (self.credentials.draw_token(), self.exchanges.usual_round_trip * trips);
        self.exchanges.all.insert(id, Box::new(Exchange::new(now, (id, token, key), to, way, guess)));
        self.exchanges.current.insert(to.id, id);
        self.usage.exchanges += 1;
        Some(id)
    }

    /// For [`hostile`](super::hostile): a datagram with these contents, in the current exchange with a peer or in a new one.
    pub(super) fn forge_in_an_exchange(
        &mut self,
        now: Time,
        to: &Contact,
        opens: bool,
        contents: &[u8],
    ) -> Option<Vec<u8>> {
        let id = if opens { self.open_exchange(now, to, None)? } else { *self.exchanges.current.get(&to.id)? };
        let sender = self.credentials.mask(id, false, self.me.0);
        Some(self.exchanges.all.get_mut(&id)?.forge(sender, postcard::from_bytes(contents).ok()?))
    }

    /// Must follow anything that is done to an exchange.
    fn settle_exchange(&mut self, now: Time, id: SessionId) {
        let own = self.exchanges.own;
        let Some(exchange) = self.exchanges.all.get_mut(&id) else { return };
        for class in exchange.lanes(&own) {
            if exchange.turns & 1 << class as u8 == 0 {
                exchange.turns |= 1 << class as u8;
                self.scheduler.push(now, class, Turn::Exchange(id), false);
            }
        }
        let timer = exchange.deadline();
        if timer != exchange.timer {
            self.exchanges.timers.remove(&(std::mem::replace(&mut exchange.timer, timer), id));
            self.exchanges.timers.extend((timer != Time::NEVER).then_some((timer, id)));
        }
        self.sweep_at = self.sweep_at.min(now + SWEEP);
    }

    pub(super) fn tick_exchanges(&mut self, now: Time) {
        while let Some(&(_, id)) = self.exchanges.timers.first().filter(|(at, _)| *at <= now) {
            self.exchanges.time_out(now, id);
            self.settle_exchange(now, id);
        }
    }

    /// The exchange's turn has come.
    pub(super) fn serve_exchange(&mut self, now: Time, id: SessionId, class: Class) {
        let (own, sender) = (self.exchanges.own, self.credentials.mask(id, false, self.me.0));
        let Some(exchange) = self.exchanges.all.get_mut(&id) else { return };
        exchange.turns &= !(1 << class as u8);
        let flight = exchange.load(now, self.scheduler.riders(now, class), &own, sender);
        let (to, way) = (exchange.peer.id, exchange.way);
        for (class, queued) in flight.dequeued {
            self.trace.note(|| Traced::Dequeued { to, class, queued });
        }
        for datagram in flight.datagrams {
            match way {
                Way::Direct(addr) => {
                    self.holes.insert(to, now);
                    self.emit(now, Some(class), addr, datagram);
                }
                Way::Through(via, addr) => {
                    self.holes.insert(via, now);
                    let receiver = self.credentials.mask(id, true, to.0);
                    self.emit(now, Some(class), addr, Envelope { exchange: id, receiver, datagram: &datagram }.write());
                }
                Way::Back(via, addr, token) => {
                    if let Some((session, _)) = self.direct_session(via) {
                        let item = Item::Return { addr, token, datagram: datagram.into() };
                        self.queue_item(now, session, class, &item);
                    }
                }
            }
        }
        self.settle_exchange(now, id);
    }

    /// Takes a datagram that has come straight from `addr`, and says whether it was a sessionless one.
    pub(super) fn receive_sessionless(&mut self, now: Time, addr: SocketAddr, bytes: &[u8]) -> bool {
        if let Some(envelope) = Envelope::parse(bytes) {
            self.pass_in(now, addr, &envelope);
        } else if let Some(header) = Header::parse(bytes) {
            self.receive_in_an_exchange(now, Way::Direct(addr), header, bytes);
        } else {
            return false;
        }
        true
    }

    /// As a rendezvous peer.
    fn pass_in(&mut self, now: Time, addr: SocketAddr, envelope: &Envelope) {
        let to = PeerId(self.credentials.mask(envelope.exchange, true, envelope.receiver));
        if let Some((session, _)) = self.direct_session(to).filter(|(id, _)| self.sessions[id].is_open())
            && self.may_pass_on(now, envelope.datagram.len())
        {
            let (token, datagram) = (self.tokens.way_back(to, addr), Bytes::copy_from_slice(envelope.datagram));
            self.queue_item(now, session, Class::Lookup, &Item::Passed { addr, token, datagram });
        }
    }

    /// The same, on the way back.
    pub(super) fn pass_back(&mut self, now: Time, from: PeerId, (addr, token): (SocketAddr, Token), datagram: &[u8]) {
        if token == self.tokens.way_back(from, addr)
            && Header::parse(datagram).is_some()
            && self.may_pass_on(now, datagram.len())
        {
            let (path, datagram) = (Path::Direct(addr), datagram.to_vec());
            self.queue_parcel(now, Class::Lookup, Parcel { path, to: None, purpose: Purpose::Traffic, datagram });
        }
    }

    fn may_pass_on(&mut self, now: Time, len: usize) -> bool {
        if self.scheduler.age(now, Class::Lookup).max(self.scheduler.wait(now, Class::Lookup)) > LONGEST_WAIT {
            self.usage.dropped += 1;
            return false;
        }
        self.usage.forwarded += len as u64;
        true
    }

    /// Our rendezvous peer has brought this.
    pub(super) fn receive_passed(&mut self, now: Time, via: PeerId, (addr, token): (SocketAddr, Token), bytes: &[u8]) {
        if let Some(header) = Header::parse(bytes) {
            self.receive_in_an_exchange(now, Way::Back(via, addr, token), header, bytes);
        }
    }

    fn receive_in_an_exchange(&mut self, now: Time, came: Way, header: Header, bytes: &[u8]) {
        let id = header.exchange;
        let contents = match self.exchanges.all.get(&id) {
            // Bytes from elsewhere must not pay for answers to this address.
            Some(it) if it.is_opener == header.is_from_opener || !it.is_opener && it.way != came => None,
            Some(it) => header.open(&it.key, bytes),
            None => self.accept_exchange(now, came, header, bytes),
        };
        let Some((exchange, contents)) = self.exchanges.all.get_mut(&id).zip(contents) else { return };
        let was_proven = exchange.is_proven;
        let messages = exchange.take(now, &header, contents, bytes.len());
        let (len, parts, burst) = ACKNOWLEDGMENT;
        let cost = time_to_send(len, self.scheduler.pace.kbit) * parts;
        let is_prompt = self.exchanges.acknowledgments.admit(now, cost, burst);
        exchange.answer_lane = if is_prompt { Class::Vote } else { Class::Event };
        let (from, news) = (exchange.peer, &mut self.exchanges.news);
        if exchange.is_proven && !was_proven && !exchange.is_opener {
            self.exchanges.current.insert(from.id, id);
            news.push(News::Proven(from));
        }
        if exchange.is_proven && !was_proven && exchange.is_opener {
            (self.exchanges.failed_in_a_row, self.exchanges.paused_until) = (0, now);
            (self.exchanges.pause, self.exchanges.answered_at) = (Duration::ZERO, Some(now));
        }
        for head in messages.into_iter().flatten() {
            news.push(if exchange.is_proven {
                News::Message(from, head)
            } else {
                News::Question(from, head, Asked(id))
            });
        }
        self.settle_exchange(now, id);
    }

    /// Begins our end of an exchange, if this datagram opens one.
    fn accept_exchange(&mut self, now: Time, came: Way, header: Header, bytes: &[u8]) -> Option<format::Contents> {
        let id = header.exchange;
        let peer = PeerId(self.credentials.mask(id, false, header.sender.filter(|_| header.is_from_opener)?));
        let (addr, path) = match came {
            Way::Direct(addr) | Way::Through(_, addr) => (addr, Path::Direct(addr)),
            Way::Back(via, addr, _) => (addr, Path::Via(via)),
        };
        let is_welcome = self.credentials.knows(id)
            && peer != self.me
            && self.key_rule.admits(peer)
            && self.exchanges.all.len() < MAX_OF_OTHERS
            && self.accounts.admit_exchange(now, self.payer(path))
            && self.exchanges.openings.admit(now, OPENING, OPENINGS_CREDIT);
        self.sweep_at = self.sweep_at.min(now + SWEEP);
        let key = Key(is_welcome.then(|| self.credentials.exchange_key(peer, id, &self.release))??);
        let contents = header.open(&key, bytes).filter(|it| it.echo.is_none())?;
        let (token, guess) = (self.credentials.draw_token(), self.exchanges.usual_round_trip * 3);
        let mut exchange = Exchange::new(now, (id, token, key), Contact::new(peer, addr), came, guess);
        exchange.is_opener = false;
        self.exchanges.demand.pour(now, IN_DEMAND.0, 2 * IN_DEMAND.1);
        self.exchanges.all.insert(id, Box::new(exchange));
        self.usage.exchanges += 1;
        Some(contents)
    }
}
