//! Lines and machines that turn bad under a peer with duties.

use std::time::Duration;

use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use wire::{CellId, Rng};

use crate::telling::{Telling, busy_world, is_saved, secs};

const SQUARE: CellId = CellId(0);

/// Whether each of `players` can have an action saved within a second.
fn all_play(sim: &mut Sim, players: &[PeerNo]) -> bool {
    let asked: Vec<_> = players.iter().map(|&it| (it, sim.send(it, Action::Say { text: "here".into() }))).collect();
    sim.run_for(secs(1));
    asked.into_iter().all(|(player, id)| sim.outcome(player, id).is_some_and(is_saved))
}

/// A world with `players` in one cell, and that cell's coordinator.
fn gathering(players: usize, homes: &str) -> (Sim, PeerNo) {
    let mut sim = busy_world(&format!("peers.online = {players}\n{homes}"));
    for player in sim.peers() {
        if sim.cell_of(player) != Some(SQUARE) {
            sim.travel(player, SQUARE);
        }
    }
    sim.run_for(secs(20));
    let coordinator = sim.coordinator(SQUARE).unwrap();
    (sim, coordinator)
}

#[test]
fn a_coordinator_that_loses_a_fifth_of_its_packets_hands_over() {
    for players in [12, 50] {
        let (mut sim, lossy) = gathering(players, "");
        let since = sim.now();
        sim.condition(lossy, |line| line.loss = 0.2);
        sim.within(15, "another coordinates", |sim| sim.coordinator(SQUARE).is_some_and(|it| it != lossy));
        for _ in 0..30 {
            sim.run_for(secs(1));
            assert_ne!(sim.coordinator(SQUARE), Some(lossy), "the cell came back");
        }
        assert_eq!(sim.elections(SQUARE, since), 0);
        sim.condition(lossy, |_| ());
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_whose_household_fills_the_line_hands_over_and_plays_on() {
    let (mut sim, shared) = gathering(12, "peers.queue_ms = 500");
    let (others, since) = (sim.all_but(&[shared]), sim.now());
    sim.condition(shared, |line| line.upload = true);
    sim.within(5, "another coordinates", |sim| sim.coordinator(SQUARE).is_some_and(|it| it != shared));
    sim.run_for(secs(10));
    assert!(all_play(&mut sim, &others));
    sim.gets_through(3, shared);
    assert!(sim.status(shared).uplink.is_shared);
    assert_eq!(sim.elections(SQUARE, since), 0);
    sim.condition(shared, |_| ());
    sim.within(10, "the line is its own again", |sim| !sim.status(shared).uplink.is_shared);
    sim.assert_promises_kept();
}

#[test]
fn an_upload_that_lasts_five_minutes_does_not_come_to_pass_for_distance() {
    for queue_ms in [200, 1000] {
        let (mut sim, shared) = gathering(12, &format!("peers.queue_ms = {queue_ms}"));
        sim.condition(shared, |line| line.upload = true);
        sim.run_for(secs(280));
        let is_noticed = |_: &u32| {
            sim.run_for(secs(1));
            sim.status(shared).uplink.is_shared
        };
        assert!((0..20).filter(is_noticed).count() >= 15, "with a queue of {queue_ms} ms");
    }
}

/// Swarm seed 1050002558. A clock that races makes round trips seem short, and every true one late thereafter.
#[test]
fn one_partners_racing_clock_does_not_make_a_line_seem_shared_once_there_are_others() {
    let mut sim = busy_world("peers.online = 2\nnetwork = { last_mile_ms = [25, 25] }");
    let (racing, misled) = (PeerNo(0), PeerNo(1));
    sim.run_for(secs(10));
    sim.condition(racing, |it| it.clock_rate = 2.0);
    sim.run_for(secs(30));
    sim.condition(racing, |it| it.clock_rate = 1.0);
    sim.within(20, "its line seems shared", |sim| sim.peer(misled).unwrap().status().uplink.is_shared);
    (0..4).for_each(|_| _ = sim.join(racing));
    sim.within(20, "it no longer does", |sim| !sim.peer(misled).unwrap().status().uplink.is_shared);
    sim.assert_promises_kept();
}

#[test]
fn a_crowd_whose_nine_hosts_fall_to_one_megabit_plays_again_within_fifteen_seconds() {
    let (mut sim, _) = gathering(200, "peers.queue_ms = 500\npeers.uplink_mbit = [[1, 10]]");
    let hosts = sim.voters(SQUARE);
    assert_eq!(hosts.len(), 9);
    hosts.iter().for_each(|&host| sim.condition(host, |line| line.uplink_mbit = 1.0));
    sim.run_for(secs(14));
    let players = sim.all_but(&hosts);
    assert!((0..5).all(|_| all_play(&mut sim, &players)));
    sim.assert_promises_kept();
}

#[test]
fn a_world_that_was_starved_of_processor_time_recovers_by_itself() {
    let mut sim = busy_world("peers.online = 60");
    let (peers, mut rng): (Vec<_>, _) = (sim.peers().collect(), Rng::with_seed(1));
    peers.iter().for_each(|&peer| sim.pause(peer));
    // For a minute each peer runs a twentieth of the time, and waits a second for its turn on average.
    for _ in 0..1200 {
        let running = rng.choose_multiple(peers.iter().copied(), peers.len() / 20);
        running.iter().for_each(|&peer| sim.resume(peer));
        sim.run_for(Duration::from_millis(50));
        running.iter().for_each(|&peer| sim.pause(peer));
    }
    peers.iter().for_each(|&peer| sim.resume(peer));
    sim.run_for(secs(20));
    assert!(all_play(&mut sim, &peers));
    sim.assert_promises_kept();
}
