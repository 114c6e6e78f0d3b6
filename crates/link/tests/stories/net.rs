//! A small network in virtual time: real links and real QUIC, over home routers, distance, jitter, loss and cuts.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use driftmoor_link::{Class, Health, Links, MAX_DATAGRAM, Output};
use wire::{Blob, Bytes, Contact, Identity, Map, PeerId, Rng, RulesId, Set, Time, World};

pub const RULES: RulesId = RulesId { version: 1, fingerprint: [0; 6] };
const HOLE_LIFE: Duration = ms(30_000);
/// Of IP and UDP.
const HEADERS: usize = 28;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Where it came from, and its bytes.
type Datagram = (SocketAddr, Vec<u8>);

pub struct Node {
    pub links: Links,
    pub contact: Contact,
    pub kbit: u64,
    /// The longest that its router lets a datagram wait.
    pub queue: Duration,
    /// A standing queue on the way to it.
    pub downlink_wait: Duration,
    /// The share of its packets that are lost, either way.
    pub loss: f64,
    /// Longer packets are dropped without a word, either way.
    pub mtu: usize,
    /// What somebody else in the house is uploading.
    pub other_kbit: u64,
    /// What it says to any question that comes without a session.
    pub answer: Option<Bytes>,
    pub log: Vec<(Time, Output)>,
    /// For each datagram: when it was sent, its size on the wire, and how long it waited in the router.
    pub sent: Vec<(Time, usize, Duration)>,
    identity: Identity,
    pub place: (f64, f64),
    /// In milliseconds, each way.
    pub last_mile: f64,
    router_free: Time,
    router_fed: Time,
    is_running: bool,
    paused_until: Time,
    wake: Time,
    stalled_until: Time,
}

enum Event {
    Wake,
    Arrive(SocketAddr, Vec<u8>),
}

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Node>,
    /// The mean of an exponential delay, which keeps the order of each pair's datagrams.
    pub jitter: Duration,
    /// A bottleneck that all share, with a second's queue: how long it takes over each byte, and when it will be idle.
    pub core: (Duration, Time),
    /// Directed pairs.
    pub cuts: Set<(usize, usize)>,
    /// Those who hear only from whom they have sent to.
    pub hidden: Set<usize>,
    holes: Map<(usize, usize), Time>,
    /// Those who hold each other, and who tell each other of suspects.
    pub groups: Vec<Vec<usize>>,
    /// Whether those who were told of a suspect, and then miss it themselves, tell their own groups.
    pub pass_alarms_on: bool,
    /// Every datagram that arrived at one node, and from where.
    pub tap: Option<(usize, Vec<Datagram>)>,
    pub rng: Rng,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    counter: u64,
    last_arrival: Map<(usize, usize), Time>,
}

impl Net {
    /// Peers on the scenarios' default network, with 10 Mbit/s uplinks, who know nothing of each other.
    pub fn strangers(count: usize, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let nodes: Vec<_> = (0..count).map(|n| Node::new(n, &mut rng)).collect();
        Self {
            now: Time(0),
            jitter: ms(2),
            nodes,
            core: Default::default(),
            cuts: Set::default(),
            hidden: Set::default(),
            holes: Map::default(),
            groups: Vec::new(),
            pass_alarms_on: true,
            tap: None,
            rng,
            events: BTreeMap::new(),
            counter: 0,
            last_arrival: Map::default(),
        }
    }

    /// One group that has just met.
    pub fn group(count: usize, seed: u64) -> Self {
        let mut net = Self::strangers(count, seed);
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
    }

    pub fn restart(&mut self, n: usize) {
        let node = &mut self.nodes[n];
        node.links = boot(&node.identity, &mut self.rng, self.now);
        (node.is_running, node.wake) = (true, Time::NEVER);
        for group in self.groups.clone().iter().filter(|group| group.contains(&n)) {
            self.hold_all(n, group);
        }
    }

    /// Starts `n` afresh under the key of `original`.
    pub fn twin(&mut self, n: usize, original: usize) {
        self.nodes[n].identity = self.nodes[original].identity.clone();
        self.nodes[n].contact.id = self.id(original);
        self.restart(n);
    }

    pub fn pause(&mut self, n: usize, span: Duration) {
        self.nodes[n].paused_until = self.now + span;
    }

    /// Its Wi-Fi holds everything back, either way, and then lets it all through.
    pub fn stall(&mut self, n: usize, span: Duration) {
        self.nodes[n].stalled_until = self.now + span;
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
                Output::Health { peer, health: Health::Suspect, firsthand } if firsthand || self.pass_alarms_on => {
                    let shares = |group: &&Vec<usize>| group.contains(&n) && group.iter().any(|&m| self.id(m) == peer);
                    let members = self.groups.iter().filter(shares).flatten();
                    let tell: Vec<_> = members.map(|&member| self.nodes[member].contact).collect();
                    self.nodes[n].links.alarm(self.now, peer, &tell);
                }
                Output::Question { from, asked, .. } if let Some(answer) = self.nodes[n].answer.clone() => {
                    self.nodes[n].links.answer(self.now, (&from, asked), Class::Event, answer)
                }
                _ => {}
            }
            self.nodes[n].log.push((self.now, output));
        }
        for (to, datagram) in Vec::from_iter(self.nodes[n].links.flush(self.now)) {
            self.transmit(n, to, datagram);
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
        match event {
            Event::Wake if self.nodes[n].wake <= self.now => {
                self.nodes[n].wake = Time::NEVER;
                self.with(n, Links::tick);
            }
            Event::Wake => {}
            Event::Arrive(from, datagram) => {
                self.with(n, |links, now| links.receive(now, from, &datagram));
                if let Some((_, tapped)) = self.tap.as_mut().filter(|(tapped, _)| *tapped == n) {
                    tapped.push((from, datagram));
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, addr: SocketAddr, datagram: Vec<u8>) {
        assert!(datagram.len() <= MAX_DATAGRAM);
        let Some(leaves) = self.enter_router(from, datagram.len() + HEADERS) else { return };
        let Some(to) = self.nodes.iter().position(|node| node.contact.addrs().any(|it| it == addr)) else { return };
        let Some(source) = self.nodes[from].contact.addrs().find(|it| it.is_ipv4() == addr.is_ipv4()) else { return };
        let fits = datagram.len() + HEADERS <= self.nodes[from].mtu.min(self.nodes[to].mtu);
        if fits && self.gets_through(from, to) && self.core.1 - self.now < ms(1000) {
            self.core.1 = self.core.1.max(self.now) + self.core.0 * (datagram.len() + HEADERS) as u32;
            let leaves = leaves.max(self.core.1);
            let jitter = self.jitter.mul_f64(-(1.0 - self.rng.f64()).ln());
            let (sender, receiver) = (&self.nodes[from], &self.nodes[to]);
            let arrives = leaves.max(sender.stalled_until) + self.distance(from, to) + jitter + receiver.downlink_wait;
            let last = self.last_arrival.entry((from, to)).or_default();
            *last = arrives.max(*last).max(receiver.stalled_until);
            let arrives = *last;
            self.schedule(arrives, to, Event::Arrive(source, datagram));
        }
    }

    fn gets_through(&mut self, from: usize, to: usize) -> bool {
        let loss = self.nodes[from].loss.max(self.nodes[to].loss);
        self.holes.insert((from, to), self.now + HOLE_LIFE);
        let is_shut = self.hidden.contains(&to) && self.holes.get(&(to, from)).is_none_or(|&until| until < self.now);
        !is_shut && !self.cuts.contains(&(from, to)) && self.rng.f64() >= loss
    }

    /// When the packet has left the router, unless there was no room for it.
    fn enter_router(&mut self, n: usize, size: usize) -> Option<Time> {
        let (now, node) = (self.now, &mut self.nodes[n]);
        let last = std::mem::replace(&mut node.router_fed, now);
        let others = (now - last).mul_f64(node.other_kbit as f64 / node.kbit as f64);
        let wait = ((node.router_free.max(last) + others) - now).min(node.queue).max(node.router_free - now);
        node.sent.push((now, size, wait.min(node.queue)));
        node.router_free = node.router_free.max(now + wait);
        // A full router drops everybody's packets alike.
        let overflow = 1.0 - node.kbit as f64 / node.other_kbit.max(1) as f64;
        if wait > node.queue || (wait == node.queue && self.rng.f64() < overflow) {
            return None;
        }
        node.router_free = now + wait + Duration::from_micros(size as u64 * 8000 / node.kbit);
        Some(node.router_free)
    }
}

pub fn world() -> World {
    World { admission: wire::Admission::Relaxed, ..World::new([9; 32], 1, 100) }
}

fn boot(identity: &Identity, rng: &mut Rng, now: Time) -> Links {
    let mut links = Links::new(identity, &world(), RULES, rng.fork(), now);
    links.allow_stand_ins();
    links
}

impl Node {
    fn new(n: usize, rng: &mut Rng) -> Self {
        let identity = Identity::from_secret(std::array::from_fn(|_| rng.u8(..)));
        let (radius, angle) = (20.0 * rng.f64().sqrt(), std::f64::consts::TAU * rng.f64());
        Self {
            links: boot(&identity, rng, Time(0)),
            contact: Contact::new(identity.id(), ([127, 0, 0, 1], 1000 + n as u16).into()),
            kbit: 10_000,
            queue: ms(200),
            downlink_wait: ms(0),
            loss: 0.001,
            mtu: 1500,
            other_kbit: 0,
            answer: None,
            log: Vec::new(),
            sent: Vec::new(),
            identity,
            place: (radius * angle.cos(), radius * angle.sin()),
            last_mile: 3.0 + 9.0 * rng.f64(),
            router_free: Time(0),
            router_fed: Time(0),
            is_running: true,
            paused_until: Time(0),
            wake: Time::NEVER,
            stalled_until: Time(0),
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
