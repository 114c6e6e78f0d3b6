//! Answering those who dial us. Each handshake costs two signatures, a key exchange and a full datagram, and its caller
//! can make keys for nothing. So callers pay from an account, and are answered only as the uplink allows. So do those who
//! ask us to dial somebody. Once all the sessions that callers may have are taken, strangers give way to newcomers.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, Map, PeerId, Time};

use super::connection::{Caller, Failure};
use super::datagram::{Datagram, SessionId};
use super::scheduler::time_to_send;
use super::sending::Reply;
use super::session::{Handshake, Session};
use super::tokens::Token;
use super::{MAX_DATAGRAM, MAX_SESSIONS, Path, Source, Transport, Turn};
use crate::Class;
use crate::bucket::Bucket;

/// Ten handshakes a second from each address, after a burst that a street behind one carrier's router would not reach.
const HANDSHAKE: Duration = Duration::from_millis(100);
const CREDIT: Duration = Duration::from_secs(3);
/// So much of that rate, from all addresses together, is more than a small world makes. And this wait makes a caller's answer late.
const MANY_CALLS: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_millis(20);
/// Sessions with one address: enough for a hall full of players, and a small part of the whole.
pub const MAX_PER_HOME: usize = 64;
/// A forwarder speaks for many, and could make them up. All that it brings are charged to it, and it may bring this many
/// times as much as one address.
const FORWARDER_HOMES: u32 = 10;
/// Nobody is answered beyond this, so that callers cannot keep a peer from dialling its fellow voters.
const MAX_TO_ANSWER: usize = MAX_SESSIONS - 256;
/// Time enough for a caller to show that it belongs, or to be admitted.
pub const GRACE: Duration = Duration::from_secs(10);
/// Callers who wait for an answer: the largest planned crowd. Beyond a quarter of that, a caller must first prove its
/// address, at the price of a round trip.
const MAX_WAITING: usize = 1024;
/// One address may have us dial twice a second, and thirty times at once: a peer that is cut off from its groups asks each of
/// its partners about a few.
const DIAL: Duration = Duration::from_millis(500);
const DIAL_CREDIT: Duration = Duration::from_secs(15);
/// A dial that nobody answers sends this much. All that are made for others may take one part in so many of the uplink, and
/// however fast that is, a few hundred sessions.
const DIAL_BYTES: usize = 4 * MAX_DATAGRAM;
const DIAL_PARTS: u32 = 4;
const LEAST_DIAL: Duration = Duration::from_millis(20);

/// Who a call or a session is charged to: an address, for itself or for all the senders that it forwards. Keys cost too little.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Payer {
    home: SocketAddr,
    is_forwarder: bool,
}

impl Payer {
    /// How many addresses it counts as.
    fn homes(self) -> u32 {
        if self.is_forwarder { FORWARDER_HOMES } else { 1 }
    }
}

/// An address can be forged until it has been proven by a round trip, so the two have separate
/// accounts. Otherwise anybody could use up another's.
#[derive(Default)]
pub struct Accounts {
    calls: Map<(Payer, bool), Bucket>,
    dials: Map<Payer, Bucket>,
    all_dials: Bucket,
    /// Of the calls that have been let in.
    all_calls: Bucket,
    exchanges: Map<Payer, Bucket>,
}

impl Accounts {
    fn admit(&mut self, now: Time, payer: Payer, is_proven: bool) -> bool {
        if self.calls.len() >= 2 * MAX_SESSIONS && !self.calls.contains_key(&(payer, is_proven)) {
            return is_proven;
        }
        self.calls.entry((payer, is_proven)).or_default().admit(now, HANDSHAKE / payer.homes(), CREDIT)
    }

    /// Such a caller is never proven. One whose account a forger has used up dials instead.
    pub fn admit_exchange(&mut self, now: Time, payer: Payer) -> bool {
        (self.exchanges.len() < 2 * MAX_SESSIONS || self.exchanges.contains_key(&payer))
            && self.exchanges.entry(payer).or_default().admit(now, HANDSHAKE / payer.homes(), CREDIT)
    }

    fn admit_dial(&mut self, now: Time, payer: Payer, kbit: u32) -> bool {
        let cost = (time_to_send(DIAL_BYTES, kbit) * DIAL_PARTS).max(LEAST_DIAL);
        // A peer without UDP needs its door for every dial.
        let gap = if wire::is_carried(payer.home) { DIAL / FORWARDER_HOMES } else { DIAL };
        self.all_dials.level(now) <= CREDIT
            && self.dials.entry(payer).or_default().admit(now, gap, DIAL_CREDIT)
            && self.all_dials.admit(now, cost, CREDIT)
    }

    pub fn forget_the_paid(&mut self, now: Time) {
        self.calls.retain(|_, debt| !debt.level(now).is_zero());
        self.exchanges.retain(|_, debt| !debt.level(now).is_zero());
        self.dials.retain(|_, debt| !debt.level(now).is_zero());
    }
}

pub struct Call {
    id: SessionId,
    source: Source,
    since: Time,
    caller: Box<dyn Caller>,
}

impl Transport {
    /// Takes a datagram of no session that we know. It is a call, or else its sender should know that we have forgotten.
    pub(super) fn receive_unknown(&mut self, now: Time, source: Source, datagram: &Datagram) {
        let id = datagram.header.session;
        if datagram.reset.is_some() || !self.credentials.knows(id) {
            return;
        }
        self.stray_at = now;
        if self.callers.contains(&id) {
            // Its session is yet to open, so the true token must stay a secret.
            return self.reply(now, source, id, Reply::Reset(Token::default()));
        }
        match self.endpoint.receive(now, id, self.tokens.origin(source.path).0, datagram.quic) {
            Some(caller) if caller.tag() != self.credentials.first_connection_id(id) => {}
            Some(caller) => self.screen(now, Call { id, source, since: now, caller }),
            None => {
                self.dialling.hear_of(now, id);
                self.reply(now, source, id, Reply::Reset(self.tokens.reset(id)))
            }
        }
    }

    /// Lets a caller wait for an answer, asks it to prove its address, or ignores it.
    fn screen(&mut self, now: Time, call: Call) {
        if self.callers.len() >= MAX_WAITING || call.id.is_scouts() && self.is_slowed_by_calls(now) {
            return;
        }
        let payer = self.payer(call.source.path);
        let is_proven = payer.is_forwarder || call.caller.is_proven();
        let is_welcome = self.accounts.admit(now, payer, is_proven) && self.has_room_for(payer);
        if is_welcome && is_proven && self.is_full() {
            self.crowded_out.push(call);
        } else if is_welcome && (is_proven || self.callers.len() < MAX_WAITING / 4 && !self.is_full()) {
            self.let_wait(now, call);
        } else if !is_proven && let Some(retry) = call.caller.retry() {
            self.reply(now, call.source, call.id, Reply::Quic(retry));
        }
    }

    /// Then most scouts come only because somebody's handshake is late, and each would make the next later.
    fn is_slowed_by_calls(&self, now: Time) -> bool {
        let wait = self.scheduler.age(now, Class::Lookup).max(self.scheduler.wait(now, Class::Lookup));
        self.accounts.all_calls.level(now) >= MANY_CALLS && (wait >= SLOW || self.fills_its_router)
    }

    fn is_full(&self) -> bool {
        self.sessions.len() + self.callers.len() >= MAX_TO_ANSWER
    }

    fn let_wait(&mut self, now: Time, call: Call) {
        self.callers.insert(call.id);
        self.accounts.all_calls.pour(now, HANDSHAKE, 2 * MANY_CALLS);
        self.scheduler.push(now, Class::Lookup, Turn::Call(Box::new(call)), false);
    }

    /// Ends a stranger's session for each call that found no room. Call it after [`receive`](Self::receive).
    pub fn make_room(&mut self, now: Time, is_known: impl Fn(PeerId) -> bool) {
        while let Some(call) = self.crowded_out.pop() {
            if let Some(id) = self.first_to_give_way(now, self.payer(call.source.path), &is_known) {
                self.forget(id);
                self.let_wait(now, call);
            }
        }
    }

    /// The oldest of the payer that has most strangers. One that is still young gives way only to a payer that has fewer.
    fn first_to_give_way(&self, now: Time, to: Payer, is_known: impl Fn(PeerId) -> bool) -> Option<SessionId> {
        let is_strangers = |it: &&Session| match it.is_open() {
            true => !it.peer.is_some_and(&is_known),
            false => !it.quic.is_dialler(),
        };
        let strangers = Vec::from_iter(self.sessions.values().map(Box::as_ref).filter(is_strangers));
        let mut counts = Map::<_, usize>::from_iter([(to, 0)]);
        strangers.iter().for_each(|it| *counts.entry(it.payer).or_default() += 1);
        let gives_way = |it: &&Session| now - it.began >= GRACE || counts[&it.payer] > counts[&to] + 1;
        strangers.into_iter().filter(gives_way).max_by_key(|it| (counts[&it.payer], now - it.began)).map(|it| it.id)
    }

    pub(super) fn payer(&self, path: Path) -> Payer {
        match path {
            Path::Direct(addr) => Payer { home: self.admission.home(addr), is_forwarder: false },
            Path::Via(forwarder) => Payer { is_forwarder: true, ..self.payer_for(forwarder) },
        }
    }

    /// Those who have no session any more share one account.
    fn payer_for(&self, peer: PeerId) -> Payer {
        let session = self.peers.get(&peer).and_then(|sessions| sessions.last());
        session.map_or(Payer { home: ([0; 4], 0).into(), is_forwarder: false }, |id| self.sessions[id].payer)
    }

    fn has_room_for(&self, payer: Payer) -> bool {
        let sessions = self.sessions.values().filter(|session| session.is_open() && session.payer == payer);
        sessions.count() < MAX_PER_HOME * payer.homes() as usize
    }

    /// A session that came through a forwarder, and has found a direct path, is charged to that address if it has room.
    pub(super) fn transfer_charge(&mut self, id: SessionId) {
        let Session { path: path @ Path::Direct(_), payer: Payer { is_forwarder: true, .. }, .. } = *self.session(id)
        else {
            return;
        };
        if self.loans.visitor_of(id).is_none() && self.has_room_for(self.payer(path)) {
            self.session(id).payer = self.payer(path);
        }
    }

    /// A door calls for many visitors from one address, so it is charged for them as a forwarder is. Returns whether it can pay.
    pub(super) fn charge_to_door(&mut self, now: Time, id: SessionId) -> bool {
        let payer = self.session(id).payer;
        if payer.is_forwarder || self.session(id).quic.is_dialler() {
            return true;
        }
        let door = Payer { is_forwarder: true, ..payer };
        if !self.has_room_for(door) || !self.accounts.admit(now, door, true) {
            return false;
        }
        for is_proven in [false, true] {
            self.accounts.calls.entry((payer, is_proven)).or_default().refund(HANDSHAKE);
        }
        self.session(id).payer = door;
        true
    }

    /// Dials somebody at another peer's request, unless that has asked too often. Returns whether there is a session.
    pub fn dial_for(&mut self, now: Time, asker: PeerId, to: &Contact, is_scout: bool) -> bool {
        self.peers.contains_key(&to.id)
            || self.sessions.len() < MAX_TO_ANSWER
                && self.scheduler.age(now, Class::Lookup) < CREDIT
                && self.accounts.admit_dial(now, self.payer_for(asker), self.scheduler.pace.kbit)
                && self.has_room_for(self.payer(Path::Direct(to.addr)))
                && self.dial_as(now, to, is_scout).is_some()
    }

    /// The call's turn has come.
    pub(super) fn answer(&mut self, now: Time, Call { id, source, since, caller }: Call) {
        self.callers.remove(&id);
        if now - since > CREDIT || self.sessions.contains_key(&id) || self.sessions.len() >= MAX_SESSIONS {
            return;
        }
        let mut refusal = Vec::new();
        match caller.accept(now, &mut refusal) {
            Ok(connection) => {
                // Answering a forwarded call directly too punches a hole, since the caller has opened its own router.
                let paths =
                    [Path::Direct(source.addr)].into_iter().chain(source.claimed.map(|_| source.path)).collect();
                self.holes.extend(source.claimed.map(|peer| (peer, now)));
                let how = Handshake::new(paths, true);
                let mut session = Session::new(now, id, connection, source.addr, how, self.payer(source.path));
                session.peer = source.claimed;
                if source.in_fragments {
                    session.mtu.narrow(now);
                }
                self.sessions.insert(id, session);
                self.usage.calls += 1;
                self.serve(now, id, Class::Lookup);
            }
            Err(why) => {
                self.explain(now, source.addr, source.claimed, why);
                if !refusal.is_empty() {
                    self.reply(now, source, id, Reply::Quic(refusal));
                }
            }
        }
    }

    pub(super) fn explain(&mut self, now: Time, addr: SocketAddr, peer: Option<PeerId>, why: Failure) {
        match why {
            Failure::OtherRelease(protocol) => self.note_other_release(now, addr, peer, protocol),
            Failure::Other(why) => tracing::debug!(%addr, %why, "a connection ended"),
        }
    }
}
