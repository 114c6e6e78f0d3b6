//! What a reboot and a goodbye cost in an explored world, on 1 Mbit/s.
//!
//! `cargo run --release -p driftmoor-sim --example upkeep -- reboot 8 10000 1`, or `goodbye` in place of `reboot`.
//! The numbers are the friends, the cells and the seed.

use std::time::Duration;

use api::{Outcome, Reply, Request, Role};
use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::{CellId, Time};

const LONG: Duration = Duration::from_secs(300);

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let numbers = Vec::from_iter(arguments.iter().skip(1).filter_map(|it| it.parse::<u32>().ok()));
    match (arguments.first().map(String::as_str), &numbers[..]) {
        (Some("reboot"), &[friends, cells, seed]) => {
            let mut sim = explored(friends, cells, seed);
            // From the second on, every member has an incarnation to tell of.
            reboot(&mut sim, cells);
            reboot(&mut sim, cells);
        }
        (Some("goodbye"), &[friends, cells, seed]) => goodbye(&mut explored(friends, cells, seed), cells),
        _ => eprintln!("say `reboot` or `goodbye`, and then the numbers of friends and cells, and a seed"),
    }
}

fn explored(friends: u32, cells: u32, seed: u32) -> Sim {
    let each = cells as f32 / friends as f32;
    let mut sim = Sim::story(&format!(
        "duration = '9h'\nseed = {seed}\npeers.online = {friends}\npeers.uplink_mbit = [[1.0, 1]]\n\
         world.cells_per_peer = {each}\nworld.cell_kb = 1\nworld.view_kb = 0"
    ));
    sim.run_for(Duration::from_secs(25));
    sim
}

fn reboot(sim: &mut Sim, cells: u32) {
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.peers().for_each(|peer| sim.restart(peer));
    let start = Tally::of(sim);
    for player in sim.peers() {
        assert!(sim.run_until(LONG, |sim| sim.is_in_play(player)), "{player} cannot play");
        while !matches!(sim.say(player, "back again"), Outcome::Saved { .. }) {}
    }
    start.print(sim, cells, "everybody has saved");
    let mut waits = Vec::new();
    while count(sim, Role::Unconfirmed) > 0 {
        // An audit is answered only once the cell has committed an entry.
        let (cell, began) = (CellId((waits.len() as u32 + 1) * 7919 % cells), sim.now());
        while !matches!(sim.ask(PeerNo(0), |tag| Request::Audit { tag, cell }), Reply::Audit { .. }) {}
        waits.push(sim.now() - began);
        sim.run_for(Duration::from_millis(500).max(Duration::from_micros(300) * cells));
    }
    start.print(sim, cells, "every replica is confirmed");
    waits.sort();
    println!(
        "{} cells were asked for: median {:.2?}, worst {:.2?}",
        waits.len(),
        waits.get(waits.len() / 2),
        waits.last()
    );
    if cells <= 1000 {
        while count(sim, Role::Coordinator) < cells {
            sim.run_for(Duration::from_secs(1));
        }
        start.print(sim, cells, "every cell has a coordinator");
    }
}

/// All but the last friend quit.
fn goodbye(sim: &mut Sim, cells: u32) {
    while count(sim, Role::Coordinator) < cells {
        sim.run_for(Duration::from_secs(5));
    }
    sim.run_for(Duration::from_secs(30));
    let start = Tally::of(sim);
    let mut leavers = Vec::from_iter(sim.peers());
    let stayer = leavers.pop().expect("there are friends");
    leavers.iter().for_each(|&peer| sim.obey(Order::Terminate(peer)));
    assert!(sim.run_until(3 * LONG, |sim| leavers.iter().all(|&peer| !sim.is_running(peer))), "they stay for ever");
    start.print(sim, cells, "the goodbyes are over");
    let hosted = sim.peer(stayer).expect("it stays").status().hosted;
    println!("{} cells wait for a leaver", hosted.iter().filter(|it| it.voters.len() > 1).count());
}

fn count(sim: &Sim, role: Role) -> u32 {
    let hosted = sim.peers().filter_map(|peer| sim.peer(peer)).flat_map(|peer| peer.status().hosted);
    hosted.filter(|it| it.role == role).count() as u32
}

/// What the last friend has sent so far.
struct Tally {
    at: Time,
    bytes: u64,
    datagrams: u64,
}

impl Tally {
    fn of(sim: &Sim) -> Self {
        let usage = sim.peers().last().and_then(|it| sim.peer(it)).expect("it runs").usage();
        Self { at: sim.now(), bytes: usage.sent.iter().sum(), datagrams: usage.datagrams_sent }
    }

    fn print(&self, sim: &Sim, cells: u32, what: &str) {
        let now = Self::of(sim);
        let each = |total: u64| total as f64 / f64::from(cells);
        let (bytes, datagrams) = (each(now.bytes - self.bytes), each(now.datagrams - self.datagrams));
        println!(
            "{what} after {:.1?}: one friend sent {bytes:.0} bytes a cell, in {datagrams:.2} packets",
            now.at - self.at
        );
    }
}
