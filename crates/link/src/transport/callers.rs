//! Answering those who dial us. Each handshake costs two signatures, a key exchange and a full datagram, and its caller
//! can make keys for nothing. So callers pay from an account, and are answered only as the uplink allows.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use wire::{Map, Time};

use super::connection::{Caller, Failure};
use super::datagram::{Datagram, SessionId};
use super::session::{Handshake, Session};
use super::{MAX_SESSIONS, Path, Source, Transport, Turn};
use crate::Class;
use crate::bucket::Bucket;

/// Ten handshakes a second from each address, after a burst that a street behind one carrier's router would not reach.
const HANDSHAKE: Duration = Duration::from_millis(100);
const CREDIT: Duration = Duration::from_secs(3);
/// Sessions with one address: enough for a hall full of players, and a small part of the whole.
pub const MAX_PER_HOME: usize = 64;
/// A forwarder speaks for many, and could make them up. All that it brings are charged to it, and it may bring this many
/// times as much as one address.
const FORWARDER_HOMES: u32 = 10;
/// Nobody is answered beyond this, so that callers cannot keep a peer from dialling its fellow voters.
const MAX_TO_ANSWER: usize = MAX_SESSIONS - 256;
/// Callers who wait for an answer: the largest planned crowd. Beyond a quarter of that, a caller must first prove its
/// address, at the price of a round trip.
const MAX_WAITING: usize = 1024;

/// Who pays for a call. An address can be forged until it has been proven by a round trip, so the two have separate
/// accounts. Otherwise anybody could use up another's.
#[derive(Default)]
pub struct Accounts(Map<(Path, bool), Bucket>);

impl Accounts {
    fn admit(&mut self, now: Time, payer: Path, is_proven: bool, cost: Duration) -> bool {
        if self.0.len() >= 2 * MAX_SESSIONS && !self.0.contains_key(&(payer, is_proven)) {
            return is_proven;
        }
        self.0.entry((payer, is_proven)).or_default().admit(now, cost, CREDIT)
    }

    pub fn forget_the_paid(&mut self, now: Time) {
        self.0.retain(|_, debt| !debt.level(now).is_zero());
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
        if datagram.is_reset() || !self.credentials.knows(id) {
            return;
        }
        self.stray_at = now;
        if self.callers.contains(&id) {
            return self.reply(now, source, id, &[]);
        }
        match self.endpoint.receive(now, id, rustc_hash::FxBuildHasher.hash_one(source.path), datagram.quic) {
            Some(caller) if caller.tag() != self.credentials.first_connection_id(id) => {}
            Some(caller) => self.screen(now, Call { id, source, since: now, caller }),
            None => self.reply(now, source, id, &[]),
        }
    }

    /// Lets a caller wait for an answer, asks it to prove its address, or ignores it.
    fn screen(&mut self, now: Time, call: Call) {
        if self.callers.len() >= MAX_WAITING || self.sessions.len() + self.callers.len() >= MAX_TO_ANSWER {
            return;
        }
        let (payer, is_forwarded) = (self.payer(call.source.path), call.source.claimed.is_some());
        let homes = if is_forwarded { FORWARDER_HOMES } else { 1 };
        let is_proven = is_forwarded || call.caller.is_proven();
        let is_housemate = |session: &Session| session.is_open() && self.payer(session.path) == payer;
        let has_room = self.sessions.values().filter(|it| is_housemate(it)).count() < MAX_PER_HOME * homes as usize;
        let is_welcome = self.accounts.admit(now, payer, is_proven, HANDSHAKE / homes) && has_room;
        if is_welcome && (is_proven || self.callers.len() < MAX_WAITING / 4) {
            self.callers.insert(call.id);
            self.scheduler.push(now, Class::Lookup, Turn::Call(Box::new(call)), false);
        } else if !is_proven && let Some(retry) = call.caller.retry() {
            self.reply(now, call.source, call.id, &retry);
        }
    }

    fn payer(&self, path: Path) -> Path {
        match path {
            Path::Direct(addr) => Path::Direct(self.admission.home(addr)),
            Path::Via(_) => path,
        }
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
                let how = Handshake { paths, is_hidden: true, introduced: None, last_sent: Vec::new() };
                let mut session = Session::new(now, id, connection, source.addr, how);
                session.peer = source.claimed;
                self.sessions.insert(id, session);
                self.serve(now, id, Class::Lookup);
            }
            Err(why) => {
                self.explain(now, source.addr, why);
                if !refusal.is_empty() {
                    self.reply(now, source, id, &refusal);
                }
            }
        }
    }

    pub(super) fn explain(&mut self, now: Time, addr: SocketAddr, why: Failure) {
        /// A peer of another release keeps calling, and once in a while is enough to say so.
        const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
        if let Failure::Other(why) = why {
            tracing::debug!(%addr, %why, "a connection ended");
        } else if self.complaints.admit(now, COMPLAIN_EVERY, Duration::ZERO) {
            tracing::warn!(
                "the peer at {addr} has another protocol version or other game rules than this one ({}), so the two \
                 cannot talk. Run the same release on both",
                self.release
            );
        }
    }
}
