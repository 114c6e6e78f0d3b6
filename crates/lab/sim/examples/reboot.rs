//! How long an explored world takes to come back after all of eight friends, on 1 Mbit/s, have rebooted.
//!
//! `cargo run --release -p driftmoor-sim --example reboot -- 100 1000 10000`, with the numbers of cells.

use std::time::Duration;

use api::{Outcome, Role};
use driftmoor_sim::Sim;
use stage::scenario::DiskFate;

const FRIENDS: usize = 8;

fn main() {
    for cells in std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number of cells")) {
        let each = cells as f32 / FRIENDS as f32;
        let mut sim = Sim::story(&format!(
            "duration = '9h'\npeers.online = {FRIENDS}\npeers.uplink_mbit = [[1.0, 1]]\n\
             world.cells_per_peer = {each}\nworld.cell_kb = 1\nworld.view_kb = 0"
        ));
        sim.run_for(Duration::from_secs(25));
        let began = sim.now();
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
        sim.peers().for_each(|peer| sim.restart(peer));
        for player in sim.peers() {
            assert!(sim.run_until(Duration::from_secs(300), |sim| sim.is_in_play(player)), "{player} cannot play");
            while !matches!(sim.say(player, "back again"), Outcome::Saved { .. }) {}
        }
        println!("{cells} cells: everybody has saved after {:.1?}", sim.now() - began);
        while coordinated(&sim) < cells {
            sim.run_for(Duration::from_millis(10) * cells as u32);
        }
        println!("{cells} cells: each has a coordinator after {:.0?}", sim.now() - began);
    }
}

fn coordinated(sim: &Sim) -> usize {
    let hosted = sim.peers().filter_map(|peer| sim.peer(peer)).flat_map(|peer| peer.status().hosted);
    hosted.filter(|it| it.role == Role::Coordinator).count()
}
