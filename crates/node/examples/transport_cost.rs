//! What the transport costs a coordinator with a thousand connections, without the kernel's share.
//!
//! `cargo run --release -p driftmoor --example transport_cost`

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use driftmoor::transport::Transport;
use wire::{Blob, Contact, Identity, Lane, Packet, World};

const PLAYERS: u16 = 1000;
const ROUNDS: u32 = 100;

struct Star {
    now: Instant,
    hub: (Contact, Transport),
    players: Vec<(Contact, Transport)>,
    /// Real time spent in the hub's transport.
    busy: Duration,
}

impl Star {
    /// Each player sends a packet and the hub answers it, and all acknowledgments are settled.
    fn round(&mut self) {
        let packet = Packet { lane: Lane::Prompt, head: vec![7; 40].into(), body: Blob::default() };
        let (hub_contact, hub) = &mut self.hub;
        for (contact, player) in &mut self.players {
            player.send(self.now, *hub_contact, &packet);
            let mut datagrams = Vec::new();
            for _ in 0..3 {
                player.flush(self.now, |_, datagram| datagrams.push(datagram.to_vec()));
                let start = Instant::now();
                datagrams.drain(..).for_each(|datagram| hub.receive(self.now, contact.addr, &datagram));
                for (from, packet) in hub.arrived().collect::<Vec<_>>() {
                    hub.send(self.now, from, &packet);
                }
                let mut answers = Vec::new();
                hub.flush(self.now, |_, datagram| answers.push(datagram.to_vec()));
                self.busy += start.elapsed();
                answers.iter().for_each(|datagram| player.receive(self.now, hub_contact.addr, datagram));
                player.arrived().for_each(drop);
            }
        }
        self.now += Duration::from_millis(1);
    }
}

fn resident_kb() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
    field.unwrap_or(f64::NAN)
}

fn main() -> anyhow::Result<()> {
    let world = World { admission: wire::Admission::Relaxed, ..World::new([1; 32], 1, 1) };
    let peer = |number: u16| {
        let identity = Identity::from_secret(wire::Hash::of(&number.to_le_bytes()).0);
        let contact = Contact::new(identity.id(), SocketAddr::from(([10, 0, 0, 1], 1 + number)));
        Transport::new(&identity, &world, rules::id()).map(|transport| (contact, transport))
    };
    let players = (1..=PLAYERS).map(peer).collect::<Result<_, _>>()?;
    let mut star = Star { now: Instant::now(), hub: peer(0)?, players, busy: Duration::ZERO };
    let before = resident_kb();
    star.round();
    println!("answering a handshake: {:.0?}", std::mem::take(&mut star.busy) / PLAYERS.into());
    (0..ROUNDS).for_each(|_| star.round());
    println!("receiving a packet and answering it: {:.1?}", star.busy / ROUNDS / PLAYERS.into());
    println!("one end of a connection: {:.1} kB", (resident_kb() - before) / f64::from(2 * PLAYERS));
    println!("{:?}", star.hub.1.counters());
    Ok(())
}
