//! Packets between peers, over QUIC. Like the core, it does no I/O and reads no clock: datagrams in, datagrams out.
//!
//! Sending to a peer dials it if need be, and holds the packet until *any* connection to that peer is open. A peer may
//! have a few connections, after a restart or when both sides dial at once. All of them deliver, and one is used for
//! sending: the newest, except that the peer with the higher key follows the other's choice. Without that exception two
//! simultaneous diallers would each pick the other's connection for good, and no acknowledgment could ride on a reply.
//!
//! Probes mostly go beside QUIC, as [postcards](postcard).

mod connection;
mod doorstep;
pub mod frame;
mod handshake;
mod postcard;
#[cfg(test)]
mod tests;
mod tuning;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use connection::{Broken, Connection, Due, Stage};
use doorstep::Doorstep;
use handshake::Credentials;
use postcard::{BoxNumber, Postcards};
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle as Handle, DatagramEvent, Endpoint, EndpointEvent, Event, Incoming,
    Transmit,
};
pub use tuning::MTU;
use tuning::{
    ANSWERS_AT_ONCE, BUSY_HANDSHAKES, MAX_CALLERS_WAITING, MAX_CONNECTIONS, MAX_HELD, MAX_PER_HOME, MAX_PER_PEER,
    MAX_TO_ANSWER, TOO_IDLE,
};
use wire::{Admission, Bytes, Contact, Identity, Lane, Map, Packet, PeerId, World};

/// A peer of another release keeps calling, and once in a while is enough to say so.
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

pub struct Transport {
    me: PeerId,
    credentials: Credentials,
    admission: Admission,
    doorstep: Doorstep,
    release: String,
    endpoint: Endpoint,
    dial_config: ClientConfig,
    connections: Map<Handle, Box<Connection>>,
    routes: Map<PeerId, Route>,
    boxes: Map<BoxNumber, Handle>,
    timers: BTreeSet<(Instant, Handle)>,
    /// The connections that are [`Due::Packets`], in the order in which the core sent to them.
    with_packets: Vec<Handle>,
    with_upkeep: Vec<Handle>,
    /// Answers that belong to no connection: resets, retries and refusals.
    answers: Vec<(SocketAddr, Vec<u8>)>,
    arrived: Vec<(Contact, Packet)>,
    /// Those who have been let in and not yet answered, and since when.
    callers: VecDeque<(Instant, Incoming)>,
    /// How many connections are [`Stage::Answering`].
    answering: usize,
    complained: Option<Instant>,
    counters: Counters,
    buffer: Vec<u8>,
}

/// The ways to one peer.
#[derive(Default)]
struct Route {
    /// Those that are dialling, open or refused, oldest first.
    connections: Vec<Handle>,
    /// An open one, whenever there is one.
    sending: Option<Handle>,
    held: Vec<(Lane, Bytes)>,
    held_bytes: usize,
}

/// Bytes are those of UDP payloads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub dials: u64,
    pub handshakes: u64,
    pub connections: usize,
}

impl Transport {
    pub fn new(identity: &Identity, world: &World, rules: wire::RulesId) -> anyhow::Result<Self> {
        Self::of_release(identity, world, handshake::release(rules), None)
    }

    /// QUIC skips packet numbers and changes keys at random, which costs a datagram now and then. Tests fix the `seed`.
    fn of_release(identity: &Identity, world: &World, release: String, seed: Option<[u8; 32]>) -> anyhow::Result<Self> {
        let credentials = Credentials::new(identity, world);
        let (dial_config, answer_config) = credentials.configs(&release)?;
        Ok(Self {
            me: identity.id(),
            endpoint: Endpoint::new(credentials.endpoint_config().into(), Some(Arc::new(answer_config)), false, seed),
            credentials,
            admission: world.admission,
            doorstep: Doorstep::default(),
            release,
            dial_config,
            connections: Map::default(),
            routes: Map::default(),
            boxes: Map::default(),
            timers: BTreeSet::new(),
            with_packets: Vec::new(),
            with_upkeep: Vec::new(),
            answers: Vec::new(),
            arrived: Vec::new(),
            callers: VecDeque::new(),
            answering: 0,
            complained: None,
            counters: Counters::default(),
            buffer: Vec::new(),
        })
    }

    pub fn counters(&self) -> Counters {
        Counters { connections: self.connections.len(), ..self.counters }
    }

    /// When [`flush`](Self::flush) must be called again even if nothing happens.
    pub fn next_wake(&self) -> Option<Instant> {
        let timer = self.timers.first().map(|(at, _)| *at);
        timer.into_iter().chain(self.callers.front().map(|(since, _)| *since)).min()
    }

    /// The packets that received datagrams have completed.
    pub fn arrived(&mut self) -> impl Iterator<Item = (Contact, Packet)> {
        self.arrived.drain(..)
    }

    pub fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        self.counters.datagrams_received += 1;
        self.counters.bytes_received += datagram.len() as u64;
        if datagram.len() > MTU.into() {
            return;
        }
        if let Some(number) = BoxNumber::on(datagram) {
            return self.read_postcard(now, from, number, datagram);
        }
        self.buffer.clear();
        match self.endpoint.handle(now, from, None, None, datagram.into(), &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let Some(connection) = self.connections.get_mut(&handle) else { return };
                connection.quic.handle_event(event);
                self.react(now, handle);
                self.read(now, handle);
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.screen(now, incoming),
            // A reset. What QUIC would say to a long header, such as which versions it speaks, is for strangers.
            Some(DatagramEvent::Response(transmit)) if datagram.first().is_some_and(|flags| flags & 0x80 == 0) => {
                self.queue_answer(Some(transmit))
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    /// Best effort. Nothing leaves before the next flush, so that packets to one peer share datagrams.
    pub fn send(&mut self, now: Instant, to: Contact, packet: &Packet) {
        let Some(frame) = frame::encode(packet) else {
            return tracing::error!(lane = ?packet.lane, size = packet.size(), "dropped a packet that cannot be sent");
        };
        while let Some(handle) = self.routes.get(&to.id).and_then(|route| route.sending) {
            if self.connections.get(&handle).is_some_and(|connection| now - connection.heard < TOO_IDLE) {
                return self.write(now, handle, packet.lane, frame);
            }
            self.forget(handle);
        }
        if self.dial(now, to)
            && let Some(route) = self.routes.get_mut(&to.id)
        {
            route.held_bytes += frame.len();
            route.held.push((packet.lane, frame));
            if route.held_bytes > MAX_HELD {
                self.disconnect(now, to.id);
            }
        }
    }

    /// Drops what is held for a peer and its connections, so that the next packet dials afresh.
    pub fn disconnect(&mut self, now: Instant, peer: PeerId) {
        for handle in self.routes.remove(&peer).map(|route| route.connections).unwrap_or_default() {
            self.close(now, handle);
        }
    }

    /// Does what is due by `now`, and gives `transmit` every datagram that can leave.
    pub fn flush(&mut self, now: Instant, mut transmit: impl FnMut(SocketAddr, &[u8])) {
        while let Some(&(_, handle)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            let Some(connection) = self.connections.get_mut(&handle) else { continue };
            connection.timer = None;
            if connection.handshake_deadline().is_some_and(|deadline| deadline <= now) {
                self.forget(handle);
            } else {
                connection.quic.handle_timeout(now);
                self.react(now, handle);
            }
        }
        for _ in 0..ANSWERS_AT_ONCE {
            let Some((_, incoming)) = self.callers.pop_front() else { break };
            self.answer(now, incoming);
        }
        let mut transmit = |to, datagram: &[u8]| {
            self.counters.datagrams_sent += 1;
            self.counters.bytes_sent += datagram.len() as u64;
            transmit(to, datagram);
        };
        for handle in self.with_packets.drain(..).chain(self.with_upkeep.drain(..)) {
            let Some(connection) = self.connections.get_mut(&handle).filter(|found| found.due != Due::No) else {
                continue;
            };
            connection.due = Due::No;
            connection.send_probes(now, &mut self.buffer, &mut transmit);
            if std::mem::replace(&mut connection.quic_due, Due::No) == Due::No {
                continue;
            }
            self.buffer.clear();
            while let Some(Transmit { destination, .. }) = connection.quic.poll_transmit(now, 1, &mut self.buffer) {
                transmit(destination, &self.buffer);
                self.buffer.clear();
            }
            let timer = connection.quic.poll_timeout().into_iter().chain(connection.handshake_deadline()).min();
            if timer != connection.timer {
                connection.timer.inspect(|old| _ = self.timers.remove(&(*old, handle)));
                self.timers.extend(timer.map(|new| (new, handle)));
                connection.timer = timer;
            }
        }
        self.answers.drain(..).for_each(|(to, datagram)| transmit(to, &datagram));
    }

    /// Dials, unless this address is being dialled or has just refused. Says whether any dial is under way.
    fn dial(&mut self, now: Instant, to: Contact) -> bool {
        let handles = self.routes.get(&to.id).map_or(&[][..], |route| &route.connections);
        let mut known = handles.iter().filter_map(|handle| self.connections.get(handle));
        let under_way = known.clone().any(|connection| connection.stage == Stage::Dialling(to.id));
        let full = handles.len() >= MAX_PER_PEER || self.connections.len() >= MAX_CONNECTIONS;
        if full || known.any(|connection| connection.quic.remote_address() == to.addr) {
            return under_way;
        }
        let dialled = self.endpoint.connect(now, self.dial_config.clone(), to.addr, &handshake::name_of(to.id));
        let Ok((handle, quic)) = dialled else { return under_way };
        self.counters.dials += 1;
        self.connections.insert(handle, Connection::new(now, quic, Stage::Dialling(to.id)));
        self.routes.entry(to.id).or_default().connections.push(handle);
        self.mark(handle, Due::Packets);
        true
    }

    /// Lets a caller wait for an answer, asks it to prove its address, or ignores it.
    fn screen(&mut self, now: Instant, incoming: Incoming) {
        let (from, waiting) = (incoming.remote_address(), self.callers.len());
        let full = waiting >= MAX_CALLERS_WAITING || self.connections.len() + waiting >= MAX_TO_ANSWER;
        if !self.credentials.knows_knock(incoming.orig_dst_cid()) || full {
            return self.endpoint.ignore(incoming);
        }
        let (home, proven) = (self.admission.home(from), incoming.remote_address_validated());
        let at_home = |it: &Connection| {
            matches!(it.stage, Stage::Open(_)) && self.admission.home(it.quic.remote_address()) == home
        };
        let welcome = self.doorstep.admit(now, home, proven)
            && self.connections.values().filter(|it| at_home(it)).count() < MAX_PER_HOME;
        if !welcome && proven {
            return self.endpoint.ignore(incoming);
        }
        if !welcome || self.answering + waiting >= BUSY_HANDSHAKES && !proven {
            return match self.endpoint.retry(incoming, &mut self.buffer) {
                Ok(retry) => self.queue_answer(Some(retry)),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            };
        }
        self.callers.push_back((now, incoming));
    }

    fn answer(&mut self, now: Instant, incoming: Incoming) {
        if self.connections.len() >= MAX_CONNECTIONS {
            return self.endpoint.ignore(incoming);
        }
        let from = incoming.remote_address();
        self.buffer.clear();
        match self.endpoint.accept(incoming, now, &mut self.buffer, None) {
            Ok((handle, quic)) => {
                self.answering += 1;
                self.connections.insert(handle, Connection::new(now, quic, Stage::Answering));
                self.react(now, handle);
            }
            Err(error) => {
                self.explain(now, from, &error.cause);
                self.queue_answer(error.response);
            }
        }
    }

    fn queue_answer(&mut self, answer: Option<Transmit>) {
        self.answers.extend(answer.map(|answer| (answer.destination, self.buffer[..answer.size].to_vec())));
    }

    /// Acts on what a datagram or a timer has done to a connection.
    fn react(&mut self, now: Instant, handle: Handle) {
        self.mark(handle, Due::Upkeep);
        while let Some(connection) = self.connections.get_mut(&handle) {
            if let Some(event) = connection.quic.poll() {
                match event {
                    Event::Connected => self.opened(now, handle),
                    Event::ConnectionLost { reason } => self.lost(now, handle, &reason),
                    _ => {}
                }
            } else if let Some(event) = connection.quic.poll_endpoint_events() {
                if event.is_drained() {
                    self.forget(handle);
                } else if let Some(event) = self.endpoint.handle_event(handle, event) {
                    connection.quic.handle_event(event);
                }
            } else {
                break;
            }
        }
    }

    fn opened(&mut self, now: Instant, handle: Handle) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let postcards = Postcards::beside(&connection.quic).filter(|new| !self.boxes.contains_key(&new.ours));
        let peer = handshake::peer_of(&connection.quic);
        let (Some(peer), Some(postcards), Ok(())) = (peer, postcards, connection.open_streams()) else {
            return self.close(now, handle);
        };
        self.boxes.insert(postcards.ours, handle);
        // The handshake's last flight is about to leave, and no postcard may pass it.
        (connection.postcards, connection.quic_due) = (Some(postcards), Due::Packets);
        self.answering -= usize::from(connection.stage == Stage::Answering);
        (connection.stage, connection.heard) = (Stage::Open(peer), now);
        self.counters.handshakes += 1;

        let route = self.routes.entry(peer).or_default();
        let held = std::mem::take(&mut route.held);
        route.connections.retain(|other| *other != handle);
        let others = route.connections.clone();
        route.connections.push(handle);
        (route.sending, route.held_bytes) = (Some(handle), 0);
        for (newer, other) in (1..).zip(others.into_iter().rev()) {
            if newer >= MAX_PER_PEER || self.stage(other) != Stage::Open(peer) {
                self.close(now, other);
            }
        }
        held.into_iter().for_each(|(lane, frame)| self.write(now, handle, lane, frame));
    }

    fn lost(&mut self, now: Instant, handle: Handle, why: &ConnectionError) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let addr = connection.quic.remote_address();
        match connection.stage {
            Stage::Dialling(peer) => {
                connection.stage = Stage::Refused(peer);
                self.tidy(peer);
            }
            _ => self.retire(handle),
        }
        self.explain(now, addr, why);
    }

    fn explain(&mut self, now: Instant, addr: SocketAddr, why: &ConnectionError) {
        if !handshake::releases_differ(why) {
            tracing::debug!(%addr, %why, "a connection ended");
        } else if self.complained.is_none_or(|last| now - last >= COMPLAIN_EVERY) {
            self.complained = Some(now);
            tracing::warn!(
                "the peer at {addr} has another protocol version or other game rules than this one ({}), so the two \
                 cannot talk. Run the same release on both",
                self.release
            );
        }
    }

    fn read(&mut self, now: Instant, handle: Handle) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let Stage::Open(id) = connection.stage else { return };
        connection.heard = now;
        let (from, before) = (Contact::new(id, connection.quic.remote_address()), self.arrived.len());
        match connection.read(|packet| self.arrived.push((from, packet))) {
            Ok(()) => self.follow(handle, before),
            Err(Broken) => self.close(now, handle),
        }
    }

    fn read_postcard(&mut self, now: Instant, addr: SocketAddr, number: BoxNumber, postcard: &[u8]) {
        let Some(&handle) = self.boxes.get(&number) else { return };
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let Stage::Open(id) = connection.stage else { return };
        let (from, before) = (Contact::new(id, connection.quic.remote_address()), self.arrived.len());
        match connection.read_postcard(addr, postcard, &mut self.buffer, |packet| self.arrived.push((from, packet))) {
            Ok(()) => self.follow(handle, before),
            Err(Broken) => self.close(now, handle),
        }
    }

    /// Takes the other side's choice of connection, if that has delivered the `nth` packet and it has the lower key.
    fn follow(&mut self, handle: Handle, nth: usize) {
        if let Some((from, _)) = self.arrived.get(nth).filter(|(from, _)| from.id < self.me)
            && let Some(route) = self.routes.get_mut(&from.id)
        {
            route.sending = Some(handle);
        }
    }

    fn write(&mut self, now: Instant, handle: Handle, lane: Lane, frame: Bytes) {
        match self.connections.get_mut(&handle).map(|connection| connection.write(lane, frame)) {
            Some(Ok(())) => self.enlist(handle, Due::Packets),
            _ => self.close(now, handle),
        }
    }

    fn stage(&self, handle: Handle) -> Stage {
        self.connections.get(&handle).map_or(Stage::Closed, |connection| connection.stage)
    }

    /// Sees to it that the next flush polls the connection's QUIC.
    fn mark(&mut self, handle: Handle, due: Due) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        connection.quic_due = connection.quic_due.max(due);
        self.enlist(handle, due);
    }

    fn enlist(&mut self, handle: Handle, due: Due) {
        let Some(connection) = self.connections.get_mut(&handle).filter(|found| found.due < due) else { return };
        connection.due = due;
        if due == Due::Packets { &mut self.with_packets } else { &mut self.with_upkeep }.push(handle);
    }

    /// Ends a connection, and tells the other side if it is known to be there.
    fn close(&mut self, now: Instant, handle: Handle) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        if let Stage::Dialling(_) = connection.stage {
            return self.forget(handle);
        }
        connection.quic.close(now, 0u32.into(), Bytes::new());
        self.retire(handle);
        self.mark(handle, Due::Upkeep);
    }

    /// Ends a connection without a word.
    fn forget(&mut self, handle: Handle) {
        self.retire(handle);
        let Some(connection) = self.connections.remove(&handle) else { return };
        connection.timer.inspect(|timer| _ = self.timers.remove(&(*timer, handle)));
        connection.postcards.inspect(|postcards| _ = self.boxes.remove(&postcards.ours));
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    /// Takes a connection out of use.
    fn retire(&mut self, handle: Handle) {
        match self.connections.get_mut(&handle).map(|found| std::mem::replace(&mut found.stage, Stage::Closed)) {
            Some(Stage::Dialling(peer) | Stage::Open(peer) | Stage::Refused(peer)) => self.tidy(peer),
            Some(Stage::Answering) => self.answering -= 1,
            Some(Stage::Closed) | None => {}
        }
    }

    /// Brings a route into line with the stages of its connections.
    fn tidy(&mut self, peer: PeerId) {
        let Some(mut route) = self.routes.remove(&peer) else { return };
        route.connections.retain(|handle| self.stage(*handle) != Stage::Closed);
        let is_open = |handle: &Handle| self.stage(*handle) == Stage::Open(peer);
        route.sending = route.sending.filter(is_open).or_else(|| route.connections.iter().copied().rfind(is_open));
        if !route.connections.iter().any(|handle| self.stage(*handle) == Stage::Dialling(peer)) {
            (route.held, route.held_bytes) = (Vec::new(), 0);
        }
        if !route.connections.is_empty() {
            self.routes.insert(peer, route);
        }
    }
}
