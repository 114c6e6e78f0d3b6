//! How long an honest player waits for "saved" while an invited peer floods the cell's coordinator.
//!
//! `cargo bench -p driftmoor --bench flood`, and for only some of the floods, `-- Lookups`
//!
//! The world is nine real processes on loopback, so this shows what a flood costs in processor time. What its answers
//! cost on a home's uplink is for the simulator's `stories/floods.rs`.

#[allow(dead_code)]
#[path = "../tests/processes/world.rs"]
mod world;

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use api::Outcome;
use link::{Class, Links, MAX_DATAGRAM};
use peer::hostile::Demand;
use peer::{Boot, Effect, Origin, Peer};
use rules::Action;
use wire::{Blob, CellId, Contact, Hash, Identity, Invite, Planted, Rng, Time};
use world::{World, eventually};

type Client = client::Client<api::Driftmoor>;

const PEERS: usize = 9;
const SPAN: Duration = Duration::from_secs(10);
const BETWEEN_ACTIONS: Duration = Duration::from_millis(20);
/// Of IP and UDP.
const HEADERS: usize = 28;
/// A caller that has had no answer by the time that so many more have called is given up.
const MAX_CALLERS: usize = 1024;

#[derive(Clone, Copy, Debug)]
enum Flood {
    /// Each with a new key. On loopback, each port counts as an address.
    Handshakes {
        addresses: usize,
    },
    Lookups {
        at_once: usize,
    },
}

#[derive(Clone, Copy)]
struct Victim {
    contact: Contact,
    world: wire::World,
    cell: CellId,
}

/// The attacker's connection to the internet.
struct Line {
    sockets: Vec<UdpSocket>,
    mbit: f64,
    start: Instant,
    sent: usize,
    received: usize,
}

impl Line {
    fn new(addresses: usize, mbit: f64) -> Self {
        let sockets = Vec::from_iter((0..addresses).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
        sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        Self { sockets, mbit, start: Instant::now(), sent: 0, received: 0 }
    }

    fn mbit_of(&self, bytes: usize) -> f64 {
        8e-6 * bytes as f64 / self.start.elapsed().as_secs_f64()
    }

    /// Waits until there is room for more. False when the flood is over.
    fn has_room(&self) -> bool {
        while self.mbit_of(self.sent) > self.mbit {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.start.elapsed() < SPAN
    }

    fn send(&mut self, socket: usize, to: SocketAddr, datagram: &[u8]) {
        self.sent += self.sockets[socket].send_to(datagram, to).map_or(0, |len| len + HEADERS);
    }

    fn receive(&mut self, socket: usize) -> Option<(SocketAddr, Vec<u8>)> {
        let mut buffer = [0; MAX_DATAGRAM];
        let (len, from) = self.sockets[socket].recv_from(&mut buffer).ok()?;
        self.received += len + HEADERS;
        Some((from, buffer[..len].to_vec()))
    }
}

fn new_identity(line: &Line) -> Identity {
    Identity::from_secret(Hash::of(format!("{:?} {}", line.start, line.sent).as_bytes()).0)
}

/// The session that a datagram's header names.
fn session_of(datagram: &[u8]) -> Vec<u8> {
    datagram.iter().skip(1).take(5).copied().collect()
}

/// Each caller proves its address if it is asked to, and finishes its handshake if it is let in.
fn call(line: &mut Line, victim: Victim) {
    let (mut callers, mut ids) = (BTreeMap::new(), vec![Vec::new(); MAX_CALLERS]);
    for number in 0.. {
        if !line.has_room() {
            return;
        }
        let (now, socket) = (Time::default() + line.start.elapsed(), number % line.sockets.len());
        let id = &mut ids[number % MAX_CALLERS];
        callers.remove(id);
        let mut caller = Links::new(&new_identity(line), &victim.world, rules::base(), Rng::with_seed(1), now);
        caller.send(now, &victim.contact, Class::Lookup, vec![0].into(), Blob::default());
        for (to, datagram) in caller.flush(now) {
            *id = session_of(&datagram);
            line.send(socket, to, &datagram);
        }
        callers.insert(id.clone(), caller);
        while let Some((from, answer)) = line.receive(socket) {
            if let Some(caller) = callers.get_mut(&session_of(&answer)) {
                caller.receive(now, from, &answer);
                caller.flush(now).for_each(|(to, datagram)| line.send(socket, to, &datagram));
            }
        }
    }
}

/// A real peer, so that it answers probes. It has no disk, and so never takes a seat.
fn look_up(line: &mut Line, victim: Victim, at_once: usize) {
    let identity = new_identity(line);
    let boot = Boot {
        game: &rules::Driftmoor,
        date: Default::default(),
        identity,
        world: victim.world,
        addr: line.sockets[0].local_addr().unwrap(),
        name: "Flooder".into(),
        origin: Origin::Return,
        entropy: 1,
        records: Vec::new(),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Planted::default(),
    };
    let (mut peer, mut effects) = (Peer::boot(Time::default(), boot).unwrap(), Vec::new());
    while line.has_room() {
        let time = Time::default() + line.start.elapsed();
        while let Some((from, datagram)) = line.receive(0) {
            peer.receive(time, from, &datagram);
        }
        (0..at_once).for_each(|_| peer.demand(victim.contact, victim.cell, Demand::Lookup));
        peer.flush(time, &mut effects);
        for effect in effects.drain(..) {
            if let Effect::Transmit { to, datagram } = effect {
                line.send(0, to, &datagram);
            }
        }
    }
}

/// Says how many Mbit/s went each way.
fn attack(flood: Flood, mbit: f64, victim: Victim) -> (f64, f64) {
    let mut line = Line::new(if let Flood::Handshakes { addresses } = flood { addresses } else { 1 }, mbit);
    match flood {
        Flood::Handshakes { .. } => call(&mut line, victim),
        Flood::Lookups { at_once } => look_up(&mut line, victim, at_once),
    }
    (line.mbit_of(line.sent), line.mbit_of(line.received))
}

/// How long each action took, shortest first, and how many of them were not saved.
async fn play(client: &Client) -> (Vec<Duration>, usize) {
    let (start, mut waits, mut unsaved) = (Instant::now(), Vec::new(), 0);
    while start.elapsed() < SPAN {
        let (asked, to) = (Instant::now(), rules::Spot { x: 128, y: 128 });
        unsaved += usize::from(!matches!(client.act(Action::Walk { to }).await, Outcome::Saved { .. }));
        waits.push(asked.elapsed());
        tokio::time::sleep(BETWEEN_ACTIONS).await;
    }
    waits.sort();
    (waits, unsaved)
}

/// The longest wait for an answer that needs a turn of the event loop and no disk. It tells a busy peer from a slow sync.
async fn longest_turn(client: &Client) -> Duration {
    let (start, mut longest) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < SPAN {
        let asked = Instant::now();
        client.status().await.unwrap();
        longest = longest.max(asked.elapsed());
        tokio::time::sleep(BETWEEN_ACTIONS).await;
    }
    longest
}

/// In a new world, which no earlier flood has filled with connections.
async fn measure(flood: Option<(Flood, f64)>) {
    let world = World::of(PEERS).await;
    let scene = world.settled(0).await;
    let coordinator = world.number_of(scene.coordinator.unwrap());
    let invite = eventually("an invite", async || world.client(coordinator).invite().await.ok()).await;
    let invite: Invite = invite.parse().unwrap();
    let contact = *invite.contacts.iter().find(|contact| Some(contact.id) == scene.coordinator).unwrap();
    let victim = Victim { contact, world: invite.world, cell: scene.cell };

    let attacker = flood.map(|(flood, mbit)| std::thread::spawn(move || attack(flood, mbit, victim)));
    let ((waits, unsaved), turn) =
        tokio::join!(play(world.client((coordinator + 1) % PEERS)), longest_turn(world.client(coordinator)));
    let (sent, answered) = attacker.map_or((0.0, 0.0), |attacker| attacker.join().unwrap());
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3);
    let name = flood.map_or("none".into(), |(flood, _)| format!("{flood:?}"));
    let stayed = world::fresh(world.client(0)).await.coordinator == scene.coordinator;
    println!(
        "{name:28} {sent:4.1} Mbit/s, {answered:5.2} back: p50 {p50:5.1} ms, p99 {p99:5.1}, max {max:5.1} \
         of {} actions, {unsaved} unsaved, longest turn {turn:.0?}{}",
        waits.len(),
        if stayed { "" } else { ", and the coordinator changed" }
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let only = std::env::args().skip(1).find(|argument| !argument.starts_with("--")).unwrap_or_default();
    let lookups = [1, 100].map(|at_once| Flood::Lookups { at_once });
    let floods = lookups.into_iter().chain([1, 64].map(|addresses| Flood::Handshakes { addresses }));
    for flood in [None].into_iter().chain(floods.flat_map(|flood| [Some((flood, 10.0)), Some((flood, 50.0))])) {
        if format!("{flood:?}").contains(&only) {
            measure(flood).await;
        }
    }
}
