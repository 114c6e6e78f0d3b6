//! What players notice when their coordinator dies, turns slow or hands over.

use std::time::Duration;

use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use stage::{Conditions, PeerNo};

use crate::telling::{Telling, busy_world, is_saved, secs};

fn settled(seed: u64) -> Sim {
    let mut sim = busy_world(&format!("seed = {seed}\npeers.queue_ms = 500"));
    sim.run_for(secs(20));
    sim
}

fn time_to_save(sim: &mut Sim, player: PeerNo) -> Duration {
    let since = sim.now();
    assert!(is_saved(sim.say(player, "hello")));
    sim.now() - since
}

#[test]
fn the_standby_saves_an_action_that_was_sent_to_a_dead_coordinator_without_waiting_for_the_verdict() {
    for seed in 1..=5 {
        let mut sim = settled(seed);
        let ((player, cell, victim), since) = (sim.guest(), sim.now());
        sim.crash(victim, DiskFate::Kept);
        let took = time_to_save(&mut sim, player);
        assert!(took < secs(3) / 4, "seed {seed}: {took:?}");
        sim.run_for(secs(2));
        assert_eq!(sim.elections(cell, since), 1);
        sim.assert_promises_kept();
    }
}

#[test]
fn stalls_of_a_coordinators_wi_fi_do_not_depose_it() {
    let mut sim = settled(1);
    let ((player, cell, _), since) = (sim.guest(), sim.now());
    for _ in 0..20 {
        let (coordinator, until) = (sim.coordinator(cell).unwrap(), sim.now() + secs(1) / 5);
        sim.condition(coordinator, |line| line.stalled_until = Some(until));
        time_to_save(&mut sim, player);
        sim.condition(coordinator, |_| ());
        sim.run_for(secs(4));
    }
    assert_eq!(sim.elections(cell, since), 0);
}

/// The longest that a player who keeps talking waits, once that has befallen the coordinator. It must hand over.
fn longest_wait(seed: u64, ailment: fn(&mut Conditions)) -> Duration {
    let mut sim = settled(seed);
    let ((player, cell, patient), since) = (sim.guest(), sim.now());
    sim.condition(patient, ailment);
    let longest = (0..20).map(|_| time_to_save(&mut sim, player)).max().unwrap();
    assert!(sim.coordinator(cell) != Some(patient) && sim.elections(cell, since) == 0, "seed {seed}");
    sim.condition(patient, |_| ());
    sim.assert_promises_kept();
    longest
}

#[test]
fn a_coordinator_whose_disk_turns_slow_or_stops_costs_its_players_under_a_second() {
    for ailment in [|disk: &mut Conditions| disk.fsync = secs(1), |disk: &mut Conditions| disk.fsync = secs(20)] {
        let longest = longest_wait(1, ailment);
        assert!(longest < secs(1), "{longest:?}");
    }
}

#[test]
fn one_whose_router_overflows_with_an_upload_stalls_nobody() {
    for seed in 1..=8 {
        let longest = longest_wait(seed, |line| line.upload = true);
        assert!(longest < secs(2), "seed {seed}: {longest:?}");
    }
}

#[test]
fn two_pauses_of_all_voters_do_not_hold_up_the_next_failover() {
    let mut sim = settled(1);
    let (_, cell, _) = sim.guest();
    let voters = sim.voters(cell);
    for _ in 0..2 {
        voters.iter().for_each(|voter| sim.pause(*voter));
        sim.run_for(secs(1));
        voters.iter().for_each(|voter| sim.resume(*voter));
        sim.run_for(secs(3));
    }
    let victim = sim.coordinator(cell).unwrap();
    sim.crash(victim, DiskFate::Kept);
    sim.within(2, "another coordinates", |sim| sim.coordinator(cell).is_some_and(|it| it != victim));
    sim.assert_promises_kept();
}
