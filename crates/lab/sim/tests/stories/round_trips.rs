//! A lone player stops just after a round trip of more islands than a peer keeps routes to. The deliveries are still
//! open on its disk, and the next start takes them all up at once.

use std::time::Duration;

use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

const SAILOR: PeerNo = PeerNo(0);

fn plays_on_after_a_round_trip(islands: u32, stop: impl FnOnce(&mut Sim)) {
    let keys = "seed = 2\nworld.start = 'founded'\npeers.online = 1\npeers.fsync_ms = [[1.0, 0.1]]";
    let mut sim = Sim::story(&format!("{keys}\nworld.cells_per_peer = {}", 3 * islands));
    sim.gets_through(5, SAILOR);
    let (home, began) = (sim.cell_of(SAILOR).expect("it plays"), sim.now());
    let abroad = Vec::from_iter((0..islands).map(|it| CellId(3 * it)).filter(|&cell| cell != home));
    for &cell in abroad.iter().chain([&home]) {
        let sail = sim.send(SAILOR, Action::Sail { cell });
        while !sim.outcome(SAILOR, sail).is_some_and(is_saved) {
            assert!(sim.now() - began < secs(1), "the trip is so slow that its first deliveries are closed");
            sim.run_for(Duration::from_micros(500));
        }
    }
    stop(&mut sim);

    sim.restart(SAILOR);
    sim.gets_through(5, SAILOR);
    assert_eq!(sim.cell_of(SAILOR), Some(home));
    abroad.iter().step_by(50).for_each(|&cell| sim.travel(SAILOR, cell));
    sim.run_for(secs(10));
    sim.assert_promises_kept();
}

#[test]
fn a_peer_that_quits_just_after_a_long_round_trip_starts_again() {
    plays_on_after_a_round_trip(300, |sim| sim.leave(SAILOR));
}

#[test]
fn so_does_one_that_crashes_after_a_longer_one() {
    for islands in [370, 500] {
        plays_on_after_a_round_trip(islands, |sim| sim.crash(SAILOR, DiskFate::Kept));
    }
}
