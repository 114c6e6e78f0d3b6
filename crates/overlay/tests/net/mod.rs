//! Many overlays on a pretend network, in virtual time.
//!
//! Round trips take 20-130 ms, one datagram in a hundred is lost, and a pair that has not talked for 15 s first spends
//! a round trip on a handshake.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use driftmoor_overlay::{CLOSEST, Directory, Key, LookupId, Message, Output, Overlay, ideal_table};
use wire::{CellId, Contact, Map, PeerId, Rng, Time};

const IDLE: Duration = Duration::from_secs(15);
const LOSS: f64 = 0.01;
const HANDSHAKE_PACKETS: f64 = 6.0;
/// A message, and an acknowledgment for every other one. A handshake that nobody answers costs about the same.
const MESSAGE_PACKETS: f64 = 1.5;
const HANDSHAKE_RETRY: Duration = Duration::from_millis(300);
/// Half of the peers leave in 45 minutes.
pub const EVENING: Duration = Duration::from_secs(3895);

pub struct Peer {
    pub contact: Contact,
    pub overlay: Option<Overlay<CellId>>,
    /// Peers on different sides cannot talk.
    pub side: usize,
    wake: Time,
}

pub struct Search {
    pub started: Time,
    /// When the first host answered. The lookup is finished there.
    pub found: Option<Duration>,
    pub done: Option<(Duration, Vec<Contact>)>,
    pub queries: usize,
    /// The chain of answers that led to the latest one.
    pub hops: usize,
    key: Key,
    hosts: Vec<Contact>,
    named_at_hop: Map<PeerId, usize>,
}

pub struct Net {
    pub now: Time,
    pub rng: Rng,
    pub peers: Vec<Peer>,
    /// The share of pairs that never reach each other.
    pub unreachable: f64,
    pub packets: f64,
    pub searches: Vec<Search>,
    lookups: Map<(usize, LookupId), usize>,
    by_key: Map<Key, usize>,
    /// A time, a serial number and a peer. With no message under that number, it is the peer's timer.
    events: BinaryHeap<Reverse<(Time, u64, usize)>>,
    messages: Map<u64, (usize, Message<CellId>)>,
    serial: u64,
    /// When each connection was ready, and when it was last used.
    connections: Map<(usize, usize), (Time, Time)>,
}

pub fn index(contact: &Contact) -> usize {
    let IpAddr::V4(ip) = contact.addr.ip() else { unreachable!("the harness gives out IPv4 addresses") };
    ip.to_bits() as usize
}

impl Net {
    /// A world whose peers all have ideal tables.
    pub fn settled(peers: usize, seed: u64) -> Self {
        let mut net = Self {
            now: Time(0),
            rng: Rng::with_seed(seed),
            peers: Vec::new(),
            unreachable: 0.0,
            packets: 0.0,
            searches: Vec::new(),
            lookups: Map::default(),
            by_key: Map::default(),
            events: BinaryHeap::new(),
            messages: Map::default(),
            serial: 0,
            connections: Map::default(),
        };
        let everyone: Vec<Contact> = (0..peers).map(|_| net.create()).collect();
        let directory = Directory::new(&everyone);
        let tables: Vec<_> = everyone.iter().map(|me| ideal_table(me.id, &directory, &mut net.rng)).collect();
        for (peer, table) in net.peers.iter_mut().zip(tables) {
            peer.overlay = Some(Overlay::new(peer.contact.id, table, net.rng.fork(), net.now));
        }
        (0..peers).for_each(|peer| net.drain(peer));
        net.run(5.0);
        net
    }

    fn create(&mut self) -> Contact {
        let addr = SocketAddr::from((Ipv4Addr::from_bits(self.peers.len() as u32), 40_000));
        let contact = Contact::new(PeerId(std::array::from_fn(|_| self.rng.u8(..))), addr);
        self.peers.push(Peer { contact, overlay: None, side: 0, wake: Time::NEVER });
        contact
    }

    pub fn start(&mut self, peer: usize, known: Vec<Contact>) {
        self.peers[peer].overlay = Some(Overlay::new(self.peers[peer].contact.id, known, self.rng.fork(), self.now));
        self.drain(peer);
    }

    /// Kills a peer, and returns what it had on disk.
    pub fn kill(&mut self, peer: usize) -> Vec<Contact> {
        self.peers[peer].overlay.take().map(|overlay| overlay.contacts()).unwrap_or_default()
    }

    /// A new peer joins with an invite that names `inviter` and a few of its contacts.
    pub fn invite(&mut self, inviter: usize) -> usize {
        let mut known = vec![self.peers[inviter].contact];
        let key = self.any_key();
        known.extend(self.overlay(inviter).closest(key, 3));
        let peer = index(&self.create());
        self.peers[peer].side = self.peers[inviter].side;
        self.start(peer, known);
        peer
    }

    pub fn overlay(&self, peer: usize) -> &Overlay<CellId> {
        self.peers[peer].overlay.as_ref().expect("the peer is up")
    }

    pub fn is_up(&self, peer: usize) -> bool {
        self.peers[peer].overlay.is_some()
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.peers.len()).filter(|&peer| self.is_up(peer)).collect()
    }

    pub fn anybody(&mut self) -> usize {
        loop {
            let peer = self.rng.usize(..self.peers.len());
            if self.is_up(peer) {
                return peer;
            }
        }
    }

    pub fn any_key(&mut self) -> Key {
        Key::of_peer(PeerId(std::array::from_fn(|_| self.rng.u8(..))))
    }

    pub fn directory(&self) -> Directory {
        Directory::new(&self.up().iter().map(|&peer| self.peers[peer].contact).collect::<Vec<_>>())
    }

    pub fn find_peers(&mut self, peer: usize, key: Key) -> usize {
        let lookup = self.peers[peer].overlay.as_mut().unwrap().find_peers(self.now, key);
        self.track(peer, lookup, key, Vec::new())
    }

    /// Looks for a new cell that has only `hosts` hosts among the closest to its key.
    pub fn find_cell(&mut self, peer: usize, directory: &Directory, hosts: usize) -> usize {
        let (key, cell) = (self.any_key(), CellId(self.searches.len() as u32));
        let mut closest = directory.closest(key, CLOSEST);
        closest.retain(|contact| index(contact) != peer && self.is_up(index(contact)));
        self.rng.shuffle(&mut closest);
        closest.truncate(hosts);
        let lookup = self.peers[peer].overlay.as_mut().unwrap().find_cell(self.now, key, cell);
        self.track(peer, lookup, key, closest)
    }

    fn track(&mut self, peer: usize, lookup: LookupId, key: Key, hosts: Vec<Contact>) -> usize {
        let (search, started, named_at_hop) = (self.searches.len(), self.now, Map::default());
        self.searches.push(Search { started, found: None, done: None, queries: 0, hops: 0, key, hosts, named_at_hop });
        self.lookups.insert((peer, lookup), search);
        self.by_key.insert(key, search);
        self.drain(peer);
        search
    }

    /// For each second, replaces the share of peers that a mean `lifetime` gives.
    pub fn churn(&mut self, seconds: usize, lifetime: Duration) {
        let rate = self.up().len() as f64 / lifetime.as_secs_f64();
        for _ in 0..seconds {
            for _ in 0..(rate + self.rng.f64()) as usize {
                let inviter = self.anybody();
                self.invite(inviter);
                let leaver = self.anybody();
                self.kill(leaver);
            }
            self.run(1.0);
        }
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while let Some(Reverse((at, serial, peer))) = self.events.peek().copied().filter(|event| event.0.0 <= end) {
            self.events.pop();
            self.now = at;
            match (self.messages.remove(&serial), &mut self.peers[peer]) {
                (Some((from, message)), Peer { overlay: Some(_), .. }) => self.deliver(from, peer, message),
                (None, Peer { overlay: Some(overlay), wake, .. }) if *wake == at => {
                    *wake = Time::NEVER;
                    overlay.tick(at);
                }
                (None, Peer { wake, .. }) if *wake == at => *wake = Time::NEVER,
                _ => {}
            }
            self.drain(peer);
        }
        self.now = end;
        self.connections.retain(|_, (_, used)| end - *used < IDLE);
    }

    fn deliver(&mut self, from: usize, to: usize, message: Message<CellId>) {
        let (from, me) = (self.peers[from].contact, self.peers[to].contact);
        let hosted = |cell: CellId| self.searches[cell.0 as usize].hosts.contains(&me).then_some(cell);
        let asked = if let Message::Query { key, .. } = message { self.by_key.get(&key).copied() } else { None };
        let overlay = self.peers[to].overlay.as_mut().unwrap();
        overlay.receive(self.now, from, message, hosted);
        if let Some(search) = asked.map(|search| &mut self.searches[search]) {
            let hop = *search.named_at_hop.entry(me.id).or_insert(1);
            for named in overlay.closest(search.key, CLOSEST) {
                search.named_at_hop.entry(named.id).or_insert(hop + 1);
            }
        }
    }

    fn drain(&mut self, peer: usize) {
        while let Some(output) = self.peers[peer].overlay.as_mut().and_then(Overlay::poll) {
            match output {
                Output::Send { to, message } => self.send(peer, index(&to), message),
                Output::Found { lookup, from, .. } => {
                    let search = self.close(peer, lookup, Some(from));
                    self.searches[search].found = Some(self.now - self.searches[search].started);
                    self.peers[peer].overlay.as_mut().unwrap().finish(lookup);
                }
                Output::Done { lookup, closest } => {
                    let search = self.close(peer, lookup, closest.first().copied());
                    self.searches[search].done = Some((self.now - self.searches[search].started, closest));
                }
                Output::Refused { .. } => panic!("no story has so many lookups"),
            }
        }
        let Peer { overlay: Some(overlay), wake, .. } = &mut self.peers[peer] else { return };
        if overlay.next_wake() < *wake {
            *wake = overlay.next_wake();
            self.serial += 1;
            self.events.push(Reverse((*wake, self.serial, peer)));
        }
    }

    fn close(&mut self, peer: usize, lookup: LookupId, last: Option<Contact>) -> usize {
        let number = self.lookups.remove(&(peer, lookup)).expect("nothing is reported after the end");
        let search = &mut self.searches[number];
        let hops = std::mem::take(&mut search.named_at_hop);
        search.hops = last.and_then(|last| hops.get(&last.id).copied()).unwrap_or(0);
        self.by_key.remove(&search.key);
        number
    }

    fn send(&mut self, from: usize, to: usize, message: Message<CellId>) {
        if let Message::Query { key, .. } = &message
            && let Some(&search) = self.by_key.get(key)
        {
            self.searches[search].queries += 1;
        }
        self.packets += MESSAGE_PACKETS;
        let pair = (from.min(to), from.max(to));
        let mut path = Rng::with_seed(((pair.0 << 32 | pair.1) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let round_trip = Duration::from_micros(path.u64(20_000..130_000));
        if path.f64() < self.unreachable || !self.is_up(to) || self.peers[from].side != self.peers[to].side {
            return;
        }
        let (ready, used) = self.connections.entry(pair).or_insert_with(|| {
            self.packets += HANDSHAKE_PACKETS;
            let retries = u32::from(self.rng.f64() < 3.0 * LOSS);
            (self.now + round_trip + HANDSHAKE_RETRY * retries, self.now)
        });
        *used = self.now;
        if self.rng.f64() >= LOSS {
            self.serial += 1;
            self.events.push(Reverse((self.now.max(*ready) + round_trip / 2, self.serial, to)));
            self.messages.insert(self.serial, (from, message));
        }
    }

    /// Of the pairs of a peer and one of its `count` nearest, the share in which the first knows the second.
    pub fn neighbours_known(&self, count: usize) -> f64 {
        let (directory, mut known, mut pairs) = (self.directory(), 0, 0);
        for peer in self.up() {
            let key = Key::of_peer(self.peers[peer].contact.id);
            let (nearest, table) = (directory.closest(key, count + 1), self.overlay(peer).closest(key, 2 * CLOSEST));
            known += nearest[1..].iter().filter(|neighbour| table.contains(neighbour)).count();
            pairs += nearest.len() - 1;
        }
        known as f64 / pairs as f64
    }

    /// The share of the contacts in all tables that are dead.
    pub fn dead_share(&self) -> f64 {
        let table = |peer| self.overlay(peer).closest(Key::of_peer(self.peers[peer].contact.id), usize::MAX);
        let contacts: Vec<usize> = self.up().into_iter().flat_map(table).map(|contact| index(&contact)).collect();
        contacts.iter().filter(|&&peer| !self.is_up(peer)).count() as f64 / contacts.len() as f64
    }
}
