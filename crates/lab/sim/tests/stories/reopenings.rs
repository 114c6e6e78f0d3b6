//! A small world that has just been opened again bears what it bears at any other time.

use driftmoor_sim::Sim;
use stage::scenario::DiskFate;

use crate::telling::{Telling, secs};

#[test]
fn a_bare_majority_that_has_reopened_a_world_can_soon_spare_one() {
    for (count, back) in [(5, 3), (7, 4), (9, 5)] {
        let mut sim = Sim::story(&format!("peers.online = {count}\nworld.cells_per_peer = 1\nworld.cell_kb = 10"));
        sim.run_for(secs(25));
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        let back = Vec::from_iter(sim.peers().take(back));
        back.iter().for_each(|peer| sim.restart(*peer));
        sim.run_for(secs(8));
        sim.crash(back[0], DiskFate::Kept);
        back[1..].iter().for_each(|peer| sim.gets_through(10, *peer));
        sim.assert_promises_kept();
    }
}
