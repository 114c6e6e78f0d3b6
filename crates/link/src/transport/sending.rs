//! From a turn to a datagram on the wire, directly or through a forwarder.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use wire::{Contact, Packet, PeerId, Time};

use super::datagram::{self, Header, Item, Purpose, SessionId, Stamp};
use super::scheduler::time_to_send;
use super::session::Stage;
use super::tokens::Token;
use super::{MAX_PATHS, Path, Source, Transport, Turn, quic};
use crate::{Class, Traced};

/// Where a router is filling, a second copy keeps this far behind the first. Elsewhere it follows at once, which saves a wake-up at each end.
const COPY_DELAY: Duration = Duration::from_millis(3);
/// Handshakes answered in one flush. Each takes as long as a hundred packets, which would otherwise wait behind them all.
pub const ANSWERS_AT_ONCE: usize = 16;
/// No more datagrams are made ahead of their turn while a lane is this long.
const MAX_READY: usize = 2048;
/// What we forward for others' games competes with our own events, so it may take only one part in this many of the uplink,
/// in bursts of half a second's worth. The rest of what we forward takes only what is left over.
const FORWARD_PARTS: u32 = 4;
const FORWARD_DEPTH: Duration = Duration::from_millis(500);

/// A handshake's packets are long, so its third try goes in fragments.
const FRAGMENT_AFTER: Duration = Duration::from_millis(800);
/// Under congestion only its fourth does.
const FRAGMENT_AT_LAST: Duration = Duration::from_millis(2000);
/// Partners hear from each other more often than this.
pub(super) const IN_TOUCH: Duration = Duration::from_secs(4);

/// A datagram, and the way that it is to go.
pub struct Parcel {
    pub path: Path,
    /// Needed only on a path through a forwarder.
    pub to: Option<PeerId>,
    pub purpose: Purpose,
    pub datagram: Vec<u8>,
}

pub enum Reply {
    /// A retry or a refusal.
    Quic(Vec<u8>),
    Reset(Token),
}

impl Transport {
    /// Makes every datagram that may leave now.
    pub fn flush(&mut self, now: Time) {
        self.take_turns(now);
        if !self.spaces_copies && !self.copies.is_empty() {
            self.queue_copies(now, Time::NEVER);
            self.take_turns(now);
        }
    }

    /// Those second copies that are due `by` then.
    pub(super) fn queue_copies(&mut self, now: Time, by: Time) {
        while let Some((_, id, class, copy)) = self.copies.pop_front_if(|(at, ..)| *at <= by) {
            let has_room = self.scheduler.wait(now, Class::Lookup).is_zero() && !self.dialling.is_congested(now);
            if has_room && self.sessions.contains_key(&id) {
                self.queue_item(now, id, class, &copy);
            }
        }
    }

    fn take_turns(&mut self, now: Time) {
        let mut answers = 0;
        while answers < ANSWERS_AT_ONCE
            && let Some((class, turn)) = self.scheduler.next(now)
        {
            match turn {
                Turn::Session(id) => self.serve(now, id, class),
                Turn::Ready(parcel) => self.dispatch(now, class, *parcel),
                Turn::Exchange(id) => self.serve_exchange(now, id, class),
                Turn::Call(call) => {
                    answers += 1;
                    self.answer(now, *call);
                }
            }
        }
    }

    /// Sends these unreliable packets back to back, a datagram each, without waiting for their turns. The scheduler takes
    /// them to last no longer than `longest`. Returns the bytes that each put on the wire.
    pub fn burst(
        &mut self,
        now: Time,
        packets: impl Iterator<Item = (PeerId, Packet)>,
        longest: Duration,
    ) -> Vec<usize> {
        let level = self.scheduler.router_level(now);
        let send = |(peer, packet): (PeerId, Packet)| {
            let (id, addr) = self.direct_session(peer).filter(|(id, _)| self.sessions[id].is_open())?;
            let datagram = self.session(id).datagram(now, true, &wire::encode(&Item::Packet(packet.head)), &[]);
            Some(self.session(id).fit(datagram).into_iter().map(|it| self.emit(now, None, addr, it)).sum::<usize>())
        };
        let sizes = packets.map(send).map(Option::unwrap_or_default).collect();
        self.scheduler.forgive(now, level + longest);
        sizes
    }

    pub fn take_tally(&mut self, peer: PeerId) -> Option<(u64, u64)> {
        self.direct_session(peer).map(|(id, _)| self.session(id).take_tally())
    }

    pub(super) fn serve(&mut self, now: Time, id: SessionId, class: Class) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let load = &mut self.load;
        if session.load(now, class..=self.scheduler.riders(now, class), load).is_err() {
            return drop(self.forget(id));
        }
        self.usage.dropped += std::mem::take(&mut load.dropped);
        self.copies.extend(load.copies.drain(..).map(|(class, copy)| (now + COPY_DELAY, id, class, copy)));

        let (to, path) = (session.peer, session.path);
        for (to, &(class, queued)) in to.into_iter().cycle().zip(&load.dequeued) {
            self.trace.note(|| Traced::Dequeued { to, class, queued });
        }
        // Only QUIC minds being overtaken. A ping must not wait with a lookup or a copy.
        let keeps_order = matches!(path, Path::Via(_)) && !load.quic.is_empty();
        let class = if keeps_order { class.max(session.class_in_flight(now)) } else { class };
        let parcels = if let Stage::Handshake(_) = session.stage {
            self.handshake_parcels(now, id)
        } else {
            let mut datagrams = session.datagrams(now, &load.items, &load.quic);
            datagrams.extend(session.mtu_probes(now));
            datagrams.into_iter().map(|datagram| Parcel { path, to, purpose: Purpose::Traffic, datagram }).collect()
        };
        self.settle(now, id);
        parcels.into_iter().for_each(|parcel| self.dispatch(now, class, parcel));
    }

    /// The packet that a handshake has just loaded, for each of its paths.
    fn handshake_parcels(&mut self, now: Time, id: SessionId) -> SmallVec<[Parcel; 2]> {
        let (packet, mut parcels) = (self.load.quic.clone(), SmallVec::<[Parcel; 2]>::new());
        let (to, is_congested) = (self.session(id).peer, self.dialling.is_congested(now));
        let (is_introduced, session) = (to.is_some_and(|to| self.is_introduced(now, to)), self.session(id));
        let purpose = session.purpose();
        let (Stage::Handshake(handshake), false) = (&mut session.stage, packet.is_empty()) else { return parcels };
        let is_first = std::mem::replace(&mut handshake.last_sent, packet.clone()).is_empty();
        if is_first {
            session.heard = now;
        } else if let Some(fallback) = handshake.fallback.take().filter(|it| !handshake.paths.contains(it)) {
            handshake.paths.truncate(MAX_PATHS - 1);
            handshake.paths.push(fallback);
        }
        // Where congestion explains the silence, fragments would be three times the packets, and all three would have to arrive.
        if now - session.heard >= if is_congested { FRAGMENT_AT_LAST } else { FRAGMENT_AFTER } {
            session.mtu.narrow(now);
        }
        // A hidden peer's router would drop the packet, and one byte opens our own just as well. The whole is worth trying only
        // if its rendezvous peer turns out not to know it.
        let punches = (is_first || is_introduced) && handshake.is_hidden && session.quic.is_dialler();
        for path in handshake.paths.clone() {
            let whole = session.datagram(now, false, &[], &packet);
            let datagrams = match path {
                Path::Direct(_) if punches => smallvec![vec![0]],
                Path::Direct(_) => session.fit(whole),
                // A forwarder's sessions know their own paths.
                Path::Via(_) => smallvec![whole],
            };
            parcels.extend(datagrams.into_iter().map(|datagram| Parcel { path, to, purpose, datagram }));
        }
        // While we are dialling a forwarder, the first packet still waits for it.
        let is_open = |peer| self.direct_session(peer).is_some_and(|(id, _)| self.sessions[&id].is_open());
        parcels.retain(|it| is_first || !matches!(it.path, Path::Via(forwarder) if !is_open(forwarder)));
        parcels
    }

    /// Queues a datagram that is made ahead of its turn, because it takes another path than its session or has none.
    pub(super) fn queue_parcel(&mut self, now: Time, class: Class, parcel: Parcel) {
        if self.scheduler.turns(class) < MAX_READY {
            self.scheduler.push(now, class, Turn::Ready(Box::new(parcel)), false);
        }
    }

    /// Answers for a session that we do not have.
    pub(super) fn reply(&mut self, now: Time, source: Source, session: SessionId, reply: Reply) {
        let header = Header { session, sent: Stamp::of(now), echo: None };
        let datagram = match reply {
            Reply::Quic(packet) => header.write(None, &packet),
            Reply::Reset(token) => header.write_reset(token),
        };
        self.queue_parcel(
            now,
            Class::Lookup,
            Parcel { path: source.path, to: source.claimed, purpose: Purpose::Traffic, datagram },
        );
    }

    fn dispatch(&mut self, now: Time, class: Class, Parcel { path, to, purpose, datagram }: Parcel) {
        let forwarder = match path {
            Path::Direct(addr) => {
                self.emit(now, Some(class), addr, datagram);
                return;
            }
            Path::Via(forwarder) => self.direct_session(forwarder),
        };
        let Some(((id, addr), to)) = forwarder.zip(to) else { return self.usage.dropped += 1 };
        let item = Item::Forward { to, class, purpose, datagram: datagram.into() };
        let session = self.session(id);
        if session.is_open() {
            for datagram in session.datagrams(now, &wire::encode(&item), &[]) {
                self.emit(now, Some(class), addr, datagram);
            }
        } else {
            // The call that it is to carry has had its turn.
            self.begin_dial(now, id);
            self.queue_item(now, id, class, &item);
        }
    }

    /// Passes on a datagram for somebody else, if we can reach its receiver and spare the uplink.
    pub(super) fn forward(&mut self, now: Time, from: Contact, item: Item) {
        let Item::Forward { to, class, purpose, datagram } = item else { return };
        let is_probe = purpose != Purpose::Traffic;
        let prober = self.direct_session(from.id).filter(|_| is_probe).map(|(id, _)| id);
        if let Some(sender) = prober {
            let is_known = self.direct_session(to).is_some_and(|(id, _)| {
                let session = &self.sessions[&id];
                session.is_open() && now - session.heard < IN_TOUCH
            });
            self.queue_item(now, sender, Class::Event, &Item::Witness(is_known.then_some(to)));
        }
        // Our own group's business goes first. A forwarder that is half full takes on no more pairs.
        let class = class.max(Class::Event);
        let depth = if is_probe { FORWARD_DEPTH / 2 } else { FORWARD_DEPTH };
        let cost = time_to_send(datagram.len() + 2 * datagram::OVERHEAD, self.scheduler.pace.kbit) * FORWARD_PARTS;
        let fits = datagram.len() <= usize::from(quic::MTU) + datagram::OVERHEAD && to != from.id;
        if !fits
            || self.scheduler.age(now, class) > longest_wait(purpose, class)
            || class == Class::Event && !self.forwarding.admit(now, cost, depth)
        {
            prober.inspect(|&prober| self.queue_item(now, prober, Class::Event, &Item::Busy));
            return self.usage.dropped += 1;
        }
        if let Some(next) = self.next_forwarder(now, to) {
            self.usage.forwarded += datagram.len() as u64;
            let onward = Item::Onward { from: from.id, addr: from.addr, to, class, datagram };
            return self.queue_item(now, next, class, &onward);
        }
        if let Purpose::Probe(Some(addr)) | Purpose::Lookup(Some(addr)) = purpose {
            self.dial_for(now, from.id, &Contact::new(to, addr), true);
        }
        if let Some((receiver, _)) = self.direct_session(to) {
            let sender = self.direct_session(from.id).filter(|_| !is_probe);
            sender.inspect(|&(sender, _)| self.session(sender).forwarded = Some(now));
            self.usage.forwarded += datagram.len() as u64;
            self.trace.note(|| Traced::Forwarding(datagram.clone()));
            self.queue_item(now, receiver, class, &Item::Forwarded { from: from.id, addr: from.addr, datagram });
        }
    }

    /// The end of every way out. Returns the bytes on the wire.
    pub(super) fn emit(&mut self, now: Time, class: Option<Class>, to: SocketAddr, datagram: Vec<u8>) -> usize {
        // The headers of IP and UDP count against the line too.
        let bytes = datagram.len() + if to.is_ipv4() { 28 } else { 48 };
        self.scheduler.charge(now, bytes);
        self.meter.count(now, bytes, class.is_some_and(|class| !class.is_paced()));
        *class.map_or(&mut self.usage.probing, |class| &mut self.usage.sent[class as usize]) += bytes as u64;
        self.usage.datagrams_sent += 1;
        self.usage.bytes_sent += datagram.len() as u64;
        self.outgoing.push((to, datagram));
        bytes
    }
}

/// A forwarder drops what would wait longer in its lane.
fn longest_wait(purpose: Purpose, class: Class) -> Duration {
    match (purpose, class) {
        // A datagram that is kept until its sender repeats it would be forwarded twice.
        (Purpose::Lookup(_), _) | (_, Class::Event) => quic::INITIAL_RTT * 2,
        // Lookups keep the lane about that long whenever they are too many, and must not cut a pair off.
        (Purpose::Probe(_), Class::Lookup) => FORWARD_DEPTH,
        _ => 2 * FORWARD_DEPTH,
    }
}
