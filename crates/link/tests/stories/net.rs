//! A small network in virtual time: home routers, distance, loss and cuts, under a rough model of QUIC.

use std::collections::BTreeMap;
use std::time::Duration;

use driftmoor_link::{Class, Health, Links, Output, Tuning};
use wire::{Blob, Bytes, Contact, Identity, Lane, Map, Packet, PeerId, Rng, Set, Time};

const ROUTER_QUEUE: Duration = ms(200);
const IDLE_TIMEOUT: Duration = ms(15_000);
const HOLE_LIFE: Duration = ms(30_000);
const FIRST_DIAL_TIMEOUT: Duration = ms(300);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub struct Node {
    pub links: Links,
    pub contact: Contact,
    pub kbit: u64,
    /// The share of its packets that are lost, either way.
    pub loss: f64,
    /// What somebody else in the house is uploading.
    pub other_kbit: u64,
    /// Every output but packets.
    pub log: Vec<(Time, Output)>,
    /// For each packet: when it was sent, its size on the wire, and how long it waited in the router.
    pub sent: Vec<(Time, usize, Duration)>,
    identity: Identity,
    place: (f64, f64),
    last_mile: f64,
    router_free: Time,
    is_running: bool,
    paused_until: Time,
    wake: Time,
    connections: Map<usize, Connection>,
}

#[derive(Default)]
struct Connection {
    id: u64,
    /// Present until the handshake is done.
    held: Option<Vec<Packet>>,
    heard_at: Time,
    next_out: [u64; 3],
    next_in: [u64; 3],
    early: BTreeMap<(Lane, u64), Packet>,
}

struct Flight {
    from: usize,
    to: usize,
    connection: u64,
    sequence: u64,
    packet: Packet,
}

enum Event {
    Wake,
    Dial { to: usize, id: u64, timeout: Duration },
    Connect { to: usize, id: u64 },
    Resend(Flight, Duration),
    Arrive(Flight),
}

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Node>,
    /// Directed pairs.
    pub cuts: Set<(usize, usize)>,
    /// Those who hear only from whom they have sent to.
    pub hidden: Set<usize>,
    holes: Map<(usize, usize), Time>,
    /// Those who hold each other, and who tell each other of suspects.
    pub groups: Vec<Vec<usize>>,
    /// Whether those who were told of a suspect, and then miss it themselves, tell their own groups.
    pub pass_alarms_on: bool,
    /// Every packet that arrived at one node, and from whom.
    pub tap: Option<(usize, Vec<(usize, Packet)>)>,
    pub rng: Rng,
    tuning: Tuning,
    by_id: Map<PeerId, usize>,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    counter: u64,
    last_arrival: Map<(usize, usize), Time>,
}

impl Net {
    /// Peers on the scenarios' default network, with 10 Mbit/s uplinks, who know nothing of each other.
    pub fn strangers(count: usize, seed: u64, tuning: Tuning) -> Self {
        let mut rng = Rng::with_seed(seed);
        let nodes: Vec<_> = (0..count).map(|n| Node::new(n, &mut rng, tuning)).collect();
        Self {
            now: Time(0),
            by_id: nodes.iter().enumerate().map(|(n, node)| (node.contact.id, n)).collect(),
            nodes,
            cuts: Set::default(),
            hidden: Set::default(),
            holes: Map::default(),
            groups: Vec::new(),
            pass_alarms_on: true,
            tap: None,
            rng,
            tuning,
            events: BTreeMap::new(),
            counter: 0,
            last_arrival: Map::default(),
        }
    }

    /// One group that has just met.
    pub fn group(count: usize, seed: u64) -> Self {
        let mut net = Self::strangers(count, seed, Tuning::default());
        net.form((0..count).collect());
        net
    }

    /// The same, long enough after to have measured everything.
    pub fn settled(count: usize, seed: u64) -> Self {
        let mut net = Self::group(count, seed);
        net.run(ms(20_000));
        net.forget();
        net
    }

    pub fn form(&mut self, group: Vec<usize>) {
        group.iter().for_each(|&a| self.hold_all(a, &group));
        self.groups.push(group);
    }

    fn hold_all(&mut self, a: usize, group: &[usize]) {
        for &b in group {
            let contact = self.nodes[b].contact;
            self.with(a, |links, now| links.hold(now, contact));
        }
    }

    pub fn id(&self, n: usize) -> PeerId {
        self.nodes[n].contact.id
    }

    pub fn health(&self, a: usize, b: usize) -> Health {
        self.nodes[a].links.health(self.id(b))
    }

    pub fn is_direct(&self, a: usize, b: usize) -> bool {
        self.nodes[a].links.is_direct(self.id(b))
    }

    /// When `a` first reported that of `b`.
    pub fn reported(&self, a: usize, b: usize, wanted: Health) -> Option<Time> {
        let is_it = |output: &Output| matches!(*output, Output::Health { peer, health, .. } if (peer, health) == (self.id(b), wanted));
        self.nodes[a].log.iter().find(|(_, output)| is_it(output)).map(|&(at, _)| at)
    }

    /// How often anybody reported that of anybody.
    pub fn reports(&self, wanted: Health) -> usize {
        let outputs = self.nodes.iter().flat_map(|node| &node.log);
        outputs.filter(|(_, output)| matches!(*output, Output::Health { health, .. } if health == wanted)).count()
    }

    pub fn inbox(&self, n: usize) -> Vec<(Time, Bytes, Blob)> {
        let message = |(at, output): &(Time, Output)| match output {
            Output::Message { head, body, .. } => Some((*at, head.clone(), body.clone())),
            _ => None,
        };
        self.nodes[n].log.iter().filter_map(message).collect()
    }

    /// Clears the records.
    pub fn forget(&mut self) {
        for node in &mut self.nodes {
            (node.log, node.sent) = Default::default();
        }
    }

    pub fn send(&mut self, from: usize, to: usize, class: Class, head: impl Into<Bytes>, body: Blob) {
        let to = self.nodes[to].contact;
        self.with(from, |links, now| links.send(now, &to, class, head.into(), body));
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    pub fn kill(&mut self, n: usize) {
        self.nodes[n].is_running = false;
        self.nodes[n].connections.clear();
    }

    pub fn restart(&mut self, n: usize) {
        self.kill(n);
        let node = &mut self.nodes[n];
        node.links = Links::tuned(node.identity.clone(), self.rng.fork(), self.now, self.tuning);
        (node.is_running, node.wake) = (true, Time::NEVER);
        for group in self.groups.clone().iter().filter(|group| group.contains(&n)) {
            self.hold_all(n, group);
        }
    }

    pub fn pause(&mut self, n: usize, span: Duration) {
        self.nodes[n].paused_until = self.now + span;
    }

    /// One way, without jitter or queues.
    pub fn distance(&self, a: usize, b: usize) -> Duration {
        let (a, b) = (&self.nodes[a], &self.nodes[b]);
        let millis = a.last_mile + b.last_mile + (a.place.0 - b.place.0).hypot(a.place.1 - b.place.1);
        Duration::from_secs_f64(millis / 1000.0)
    }

    /// Calls one peer's links, and acts on all that they say.
    pub fn with(&mut self, n: usize, call: impl FnOnce(&mut Links, Time)) {
        call(&mut self.nodes[n].links, self.now);
        while let Some(output) = self.nodes[n].links.poll() {
            match output {
                Output::Transmit { to, packet } => {
                    self.transmit(n, to, packet);
                    continue;
                }
                Output::Disconnect(peer) => _ = self.by_id.get(&peer).map(|to| self.nodes[n].connections.remove(to)),
                Output::Health { peer, health: Health::Suspect, firsthand } if firsthand || self.pass_alarms_on => {
                    let shares = |group: &&Vec<usize>| group.contains(&n) && group.iter().any(|&m| self.id(m) == peer);
                    let members = self.groups.iter().filter(shares).flatten();
                    let tell: Vec<_> = members.map(|&member| self.nodes[member].contact).collect();
                    self.nodes[n].links.alarm(self.now, peer, &tell);
                }
                _ => {}
            }
            self.nodes[n].log.push((self.now, output));
        }
        let wake = self.nodes[n].links.next_wake().max(self.now);
        if wake < self.nodes[n].wake {
            self.nodes[n].wake = wake;
            self.schedule(wake, n, Event::Wake);
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= end) {
            let ((at, _), (n, event)) = first.remove_entry();
            self.now = at;
            if at < self.nodes[n].paused_until {
                self.schedule(self.nodes[n].paused_until, n, event);
            } else if self.nodes[n].is_running {
                self.handle(n, event);
            }
        }
        self.now = end;
    }

    fn schedule(&mut self, at: Time, n: usize, event: Event) {
        self.counter += 1;
        self.events.insert((at, self.counter), (n, event));
    }

    fn handle(&mut self, n: usize, event: Event) {
        let is_open = |net: &Self, to, id| net.nodes[n].connections.get(&to).is_some_and(|open| open.id == id);
        match event {
            Event::Wake if self.nodes[n].wake <= self.now => {
                self.nodes[n].wake = Time::NEVER;
                self.with(n, Links::tick);
            }
            Event::Dial { to, id, timeout } if is_open(self, to, id) => {
                self.enter_router(n, 1200);
                let answers = self.nodes[to].is_running && self.nodes[to].paused_until <= self.now;
                if answers && self.gets_through(n, to, 1) && self.gets_through(to, n, 1) {
                    self.schedule(self.now + 2 * self.distance(n, to), n, Event::Connect { to, id });
                } else {
                    self.schedule(self.now + timeout, n, Event::Dial { to, id, timeout: timeout * 2 });
                }
            }
            Event::Connect { to, id } if is_open(self, to, id) && self.nodes[to].is_running => {
                let ends = [(n, to), (to, n)].map(|(a, b)| {
                    let fresh = Connection { id, heard_at: self.now, ..Connection::default() };
                    (a, b, self.nodes[a].connections.insert(b, fresh).and_then(|old| old.held).unwrap_or_default())
                });
                for (a, b, held) in ends {
                    held.into_iter().for_each(|packet| self.transmit(a, self.nodes[b].contact, packet));
                }
            }
            Event::Resend(flight, timeout) if is_open(self, flight.to, flight.connection) => self.fly(flight, timeout),
            Event::Arrive(flight) if is_open(self, flight.from, flight.connection) => self.arrive(flight),
            _ => {}
        }
    }

    fn transmit(&mut self, from: usize, contact: Contact, packet: Packet) {
        assert!(packet.size() <= packet.lane.max_len());
        let Some(&to) = self.by_id.get(&contact.id).filter(|&&to| self.nodes[to].contact.addr == contact.addr) else {
            return;
        };
        assert_ne!(from, to);
        if self.nodes[from].connections.get(&to).is_none_or(|open| self.now - open.heard_at > IDLE_TIMEOUT) {
            let id = self.rng.u64(..);
            let dialling = Connection { id, held: Some(Vec::new()), heard_at: self.now, ..Connection::default() };
            self.nodes[from].connections.insert(to, dialling);
            self.schedule(self.now, from, Event::Dial { to, id, timeout: FIRST_DIAL_TIMEOUT });
        }
        let connection = self.nodes[from].connections.get_mut(&to).unwrap();
        if let Some(held) = &mut connection.held {
            return held.push(packet);
        }
        let sequence = connection.next_out[packet.lane as usize];
        connection.next_out[packet.lane as usize] += 1;
        let flight = Flight { from, to, connection: connection.id, sequence, packet };
        self.fly(flight, 2 * self.distance(from, to) + ms(25));
    }

    fn fly(&mut self, flight: Flight, timeout: Duration) {
        let (from, to) = (flight.from, flight.to);
        let datagrams = flight.packet.size().div_ceil(1170).max(1);
        let leaves = self.enter_router(from, flight.packet.size() + 60 * datagrams);
        if let Some(leaves) = leaves.filter(|_| self.gets_through(from, to, datagrams)) {
            let jitter = Duration::from_secs_f64(-0.002 * (1.0 - self.rng.f64()).ln());
            let arrives = leaves + self.distance(from, to) + jitter;
            let last = self.last_arrival.entry((from, to)).or_default();
            *last = arrives.max(*last);
            let arrives = *last;
            self.schedule(arrives, to, Event::Arrive(flight));
        } else if flight.packet.lane != Lane::Probe {
            self.schedule(self.now + timeout, from, Event::Resend(flight, timeout * 3 / 2));
        }
    }

    fn gets_through(&mut self, from: usize, to: usize, datagrams: usize) -> bool {
        let loss = self.nodes[from].loss.max(self.nodes[to].loss);
        self.holes.insert((from, to), self.now + HOLE_LIFE);
        let is_shut = self.hidden.contains(&to) && self.holes.get(&(to, from)).is_none_or(|&until| until < self.now);
        !is_shut && !self.cuts.contains(&(from, to)) && (0..datagrams).all(|_| self.rng.f64() >= loss)
    }

    /// When the packet has left the router, unless there was no room for it.
    fn enter_router(&mut self, n: usize, size: usize) -> Option<Time> {
        let (now, node) = (self.now, &mut self.nodes[n]);
        let last = node.sent.last().map_or(now, |&(at, ..)| at);
        let others = (now - last).mul_f64(node.other_kbit as f64 / node.kbit as f64);
        let wait = ((node.router_free.max(last) + others) - now).min(ROUTER_QUEUE).max(node.router_free - now);
        node.sent.push((now, size, wait.min(ROUTER_QUEUE)));
        node.router_free = node.router_free.max(now + wait);
        // A full router drops everybody's packets alike.
        let overflow = 1.0 - node.kbit as f64 / node.other_kbit.max(1) as f64;
        if wait > ROUTER_QUEUE || (wait == ROUTER_QUEUE && self.rng.f64() < overflow) {
            return None;
        }
        node.router_free = now + wait + Duration::from_micros(size as u64 * 8000 / node.kbit);
        Some(node.router_free)
    }

    fn arrive(&mut self, Flight { from, to, sequence, packet, .. }: Flight) {
        // As if it were acknowledged.
        if let Some(senders) = self.nodes[from].connections.get_mut(&to).filter(|_| !self.cuts.contains(&(to, from))) {
            senders.heard_at = self.now;
        }
        let connection = self.nodes[to].connections.get_mut(&from).unwrap();
        connection.heard_at = self.now;
        let (lane, mut ready) = (packet.lane, Vec::new());
        let next = &mut connection.next_in[lane as usize];
        connection.early.insert((lane, if lane == Lane::Probe { *next } else { sequence }), packet);
        while let Some(packet) = connection.early.remove(&(lane, *next)) {
            *next += 1;
            ready.push(packet);
        }
        for packet in ready {
            if let Some((_, tapped)) = self.tap.as_mut().filter(|(tapped, _)| *tapped == to) {
                tapped.push((from, packet.clone()));
            }
            let from = self.nodes[from].contact;
            self.with(to, |links, now| links.receive(now, from, packet));
        }
    }
}

impl Node {
    fn new(n: usize, rng: &mut Rng, tuning: Tuning) -> Self {
        let identity = Identity::from_secret(std::array::from_fn(|_| rng.u8(..)));
        let (radius, angle) = (20.0 * rng.f64().sqrt(), std::f64::consts::TAU * rng.f64());
        Self {
            links: Links::tuned(identity.clone(), rng.fork(), Time(0), tuning),
            contact: Contact::new(identity.id(), ([127, 0, 0, 1], 1000 + n as u16).into()),
            kbit: 10_000,
            loss: 0.001,
            other_kbit: 0,
            log: Vec::new(),
            sent: Vec::new(),
            identity,
            place: (radius * angle.cos(), radius * angle.sin()),
            last_mile: 3.0 + 9.0 * rng.f64(),
            router_free: Time(0),
            is_running: true,
            paused_until: Time(0),
            wake: Time::NEVER,
            connections: Map::default(),
        }
    }

    /// The share of its uplink that it has used in `span`, which must be the time since the records were cleared.
    pub fn share(&self, span: Duration) -> f64 {
        let bits: usize = self.sent.iter().map(|(_, size, _)| size * 8).sum();
        bits as f64 / (self.kbit as f64 * span.as_millis() as f64)
    }

    pub fn router_wait(&self, share: f64) -> Duration {
        quantile(self.sent.iter().map(|&(.., wait)| wait).collect(), share)
    }
}

pub fn quantile<T: Ord + Copy>(mut values: Vec<T>, share: f64) -> T {
    values.sort_unstable();
    values[((values.len() - 1) as f64 * share).round() as usize]
}

pub fn stand_in(len: usize) -> Blob {
    Blob::StandIn(wire::ChunkRef { hash: wire::Hash::of(&len.to_le_bytes()), len: len as u32 })
}
