//! An island's clock runs on, however new the replica that keeps it.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{Tick, Time};

use crate::custodians;
use crate::rolled_back_disks::{sail, unborn};
use crate::small_worlds::{founded, world_of};
use crate::telling::{Telling, secs};
use crate::thaws::power_cut;

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

#[track_caller]
fn assert_has_kept_time(sim: &mut Sim, player: PeerNo, (tick, then): (Tick, Time)) {
    let (passed, counted) = ((sim.now() - then).as_secs_f64(), (sim.look(player).tick.0 - tick.0) as f64 / 10.0);
    assert!((passed - counted).abs() < 2.0, "{passed} s passed, and the island counted {counted}");
}

#[test]
fn an_island_that_was_first_entered_just_before_a_crash_counts_the_night() {
    let mut sim = founded(1, 25);
    let new = unborn(&sim);
    sail(&mut sim, ANN, new);
    let evening = (sim.look(ANN).tick, sim.now());
    sim.crash(ANN, DiskFate::UnsyncedLost);
    sim.run_for(secs(600));
    sim.restart(ANN);
    sim.gets_through(20, ANN);
    assert_has_kept_time(&mut sim, ANN, evening);
}

#[test]
fn a_seat_that_is_taken_back_gets_the_clock_with_the_log() {
    let mut sim = world_of(2);
    let (home, quiet) = (sim.cell_of(BO).unwrap(), unborn(&sim));
    sail(&mut sim, BO, quiet);
    let visit = (sim.look(BO).tick, sim.now());
    sail(&mut sim, BO, home);
    sim.run_for(secs(60));
    sim.crash(BO, DiskFate::Empty);
    sim.crash(ANN, DiskFate::Kept);
    sim.run_for(secs(100));
    [ANN, BO].into_iter().for_each(|peer| sim.restart(peer));
    sim.gets_through(40, BO);
    sim.run_for(secs(10));
    sim.leave(ANN);
    sail(&mut sim, BO, quiet);
    assert_has_kept_time(&mut sim, BO, visit);
}

#[test]
fn a_thawed_island_counts_its_sleep_and_its_time_frozen() {
    for (asleep, between_visits) in [(300, 0), (40, 200)] {
        let (mut sim, cell) = custodians::world();
        let voters = sim.voters(cell);
        let player = sim.peers().find(|it| !voters.contains(it) && sim.cell_of(*it) != Some(cell)).unwrap();
        let home = sim.cell_of(player).unwrap();
        for resident in Vec::from_iter(sim.peers().filter(|it| sim.cell_of(*it) == Some(cell))) {
            sim.travel(resident, home);
        }
        sim.travel(player, cell);
        let last_visit = (sim.look(player).tick, sim.now());
        sim.travel(player, home);
        sim.run_for(secs(asleep));

        let voters = sim.voters(cell);
        power_cut(&mut sim, &voters);
        for three in voters[..6].chunks(3) {
            sim.run_for(secs(between_visits));
            custodians::restart(&mut sim, three);
            sim.run_for(secs(60));
            power_cut(&mut sim, three);
        }
        assert!(sim.has_taken(peer::Rare::Thawed, last_visit.1), "the scene is not set");
        sim.travel(player, cell);
        assert_has_kept_time(&mut sim, player, last_visit);
    }
}
