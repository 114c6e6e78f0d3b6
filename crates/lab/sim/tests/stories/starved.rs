//! Peers whose processors have time for only so many datagrams.

use std::time::Duration;

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

const SQUARE: CellId = CellId(3);

/// The share of the running players who have a line saved, of one each in eight seconds.
fn share_saved(sim: &mut Sim) -> f32 {
    let (players, mut said) = (Vec::from_iter(sim.peers().filter(|&peer| sim.is_running(peer))), Vec::new());
    for &player in &players {
        said.extend(sim.is_in_play(player).then(|| (player, sim.send(player, Action::Say { text: "hi".into() }))));
        sim.run_for(secs(8) / players.len() as u32);
    }
    sim.run_for(secs(2));
    said.retain(|&(player, id)| sim.outcome(player, id).is_some_and(is_saved));
    said.len() as f32 / players.len() as f32
}

fn crowd() -> Sim {
    gathered("peers.online = 60\nworld.cells_per_peer = 0.5\nplayers.actions_per_s = 0.5")
}

fn gathered(keys: &str) -> Sim {
    let mut sim = Sim::story(&format!("{keys}\nplayers.mix = {{ walk = 0.5, say = 0.5 }}"));
    for player in sim.peers() {
        sim.send(player, Action::Sail { cell: SQUARE });
        sim.run_for(secs(1) / 8);
    }
    sim.run_for(secs(10));
    sim
}

#[test]
fn a_crowd_does_not_bury_a_coordinator_that_is_short_of_processor_time_in_probes() {
    let mut sim = crowd();
    // A seventh of what the coordinator has been using.
    sim.peers().for_each(|peer| sim.starve(peer, 500));
    sim.run_for(secs(20));
    let shares = [(); 3].map(|()| share_saved(&mut sim));
    println!("{shares:?}");
    sim.peers().for_each(|peer| sim.starve(peer, u32::MAX));
    sim.assert_promises_kept();
    assert!(shares.iter().all(|&share| share > 0.85), "only {shares:?} were saved");
}

#[test]
#[should_panic(expected = "known issue K20")]
fn nor_does_it_stall_as_the_shortage_begins() {
    let mut sim = crowd();
    assert!(share_saved(&mut sim) > 0.95, "the scene is not set");
    // So no heir has more time than the coordinator.
    sim.voters(SQUARE).into_iter().for_each(|voter| sim.starve(voter, 300));
    let shares = [(); 2].map(|()| share_saved(&mut sim));
    assert!(shares.iter().all(|&share| share > 0.85), "known issue K20: only {shares:?} were saved");
}

#[test]
fn a_crowd_on_a_machine_that_does_not_keep_up_misses_under_a_hundredth_of_its_sightings() {
    let mut sim = crowd();
    assert!(share_saved(&mut sim) > 0.95, "the scene is not set");
    sim.peers().for_each(|peer| sim.starve(peer, 500));
    sim.run_for(secs(30));
    sim.peers().for_each(|peer| sim.starve(peer, u32::MAX));
    let report = sim.conclude();
    assert!(report.violations().is_empty(), "{}", report.summary());
    assert!(report.figure("seen_ms.p99").unwrap().is_finite(), "{}", report.json()["actions"]);
}

/// The longest that a lively crowd's other players wait in the three seconds after its coordinator is left so many datagrams a second.
fn longest_wait_under_a_starved_coordinator(per_s: u32) -> Duration {
    let peers = "peers.online = 80\npeers.uplink_mbit = [[1.0, 6]]\nworld.cells_per_peer = 0.25";
    let mut sim = gathered(&format!("{peers}\nplayers.actions_per_s = 3"));
    let coordinator = sim.coordinator(SQUARE).unwrap();
    sim.starve(coordinator, per_s);
    let (players, mut said) = (sim.all_but(&[coordinator]), Vec::new());
    for &player in &players {
        said.push((player, sim.now(), sim.send(player, Action::Say { text: "hi".into() })));
        sim.run_for(secs(3) / players.len() as u32);
    }
    sim.run_for(secs(5));
    assert_ne!(sim.coordinator(SQUARE), Some(coordinator), "it keeps the crowd with {per_s} datagrams a second");
    let wait = |(player, asked, action)| {
        let saves = |it: &Reply| matches!(*it, Reply::Outcome { id, outcome } if id == action && is_saved(outcome));
        let saved = sim.transcript(player).replies.iter().find(|(_, reply)| saves(reply));
        saved.map_or(Duration::MAX, |&(at, _)| at - asked)
    };
    let longest = said.into_iter().map(wait).max().unwrap();
    sim.starve(coordinator, u32::MAX);
    sim.assert_promises_kept();
    longest
}

#[test]
fn a_coordinator_that_alone_is_starved_costs_its_crowd_little_more_than_a_dead_one() {
    let waits = [1200, 600].map(longest_wait_under_a_starved_coordinator);
    assert!(waits.iter().all(|&wait| wait < secs(3) / 2), "{waits:?}");
}

#[test]
fn one_that_gets_no_turn_to_hand_over_in_is_deposed_by_a_verdict() {
    let wait = longest_wait_under_a_starved_coordinator(300);
    assert!(wait < secs(2), "{wait:?}");
}

fn village(keys: &str) -> Sim {
    let players = "players.actions_per_s = 1\nplayers.mix = { walk = 0.5, say = 0.5 }";
    let mut sim = Sim::story(&format!("{keys}\nworld.cell_kb = 10\n{players}"));
    sim.run_for(secs(25));
    sim
}

#[test]
fn peers_who_are_all_short_of_processor_time_save_in_time() {
    let mut sim = village("peers.online = 20\nworld.cells_per_peer = 1");
    assert!(share_saved(&mut sim) > 0.95, "the scene is not set");
    sim.peers().for_each(|peer| sim.starve(peer, 100));
    sim.run_for(secs(20));
    let shares = [(); 3].map(|()| share_saved(&mut sim));
    assert!(shares.iter().all(|&share| share > 0.85), "only {shares:?} were saved");
}

#[test]
#[should_panic(expected = "known issue K33")]
fn players_on_such_peers_are_not_refused_ten_seconds_after_a_cut_has_healed() {
    let is_refused = |cut_seconds| {
        let homes = "peers.nat = [[0.25, 'open'], [0.5, 'cone'], [0.25, 'symmetric']]";
        let mut sim = village(&format!("peers.online = 24\nworld.cells_per_peer = 10\n{homes}"));
        sim.peers().for_each(|peer| sim.starve(peer, 400));
        sim.run_for(secs(10));
        let few = [1, 2, 3].map(PeerNo);
        let cut = sim.partition(&few, Direction::Both);
        sim.run_for(secs(cut_seconds));
        sim.mend(cut);
        let since = sim.now() + secs(10);
        sim.run_for(secs(25));
        let refused = Outcome::Refused { why: Refusal::NoMajority };
        let refuses = |reply: &Reply| matches!(reply, Reply::Outcome { outcome, .. } if *outcome == refused);
        few.iter().any(|&player| sim.was_told(player, since, refuses))
    };
    assert!(!is_refused(0), "the scene is not set");
    assert!(!is_refused(25), "known issue K33: they are told `no_majority`");
}

/// Thirty peers at play, each with so much of a core.
fn on_cores(cores: f64, cell_kb: u32) -> Sim {
    let mut sim = Sim::story(&format!(
        "peers.online = 30\nworld.cells_per_peer = 5\nworld.cell_kb = {cell_kb}\nplayers.actions_per_s = 1"
    ));
    sim.run_for(secs(25));
    sim.peers().for_each(|peer| sim.condition(peer, |it| it.cores = Some(cores)));
    sim.run_for(secs(10));
    sim
}

fn has_only_whole_groups(sim: &Sim, dead: PeerNo) -> bool {
    let cells = (0..sim.population().world().cells).map(CellId);
    cells.map(|cell| sim.voters(cell)).all(|voters| voters.len() >= 9 && !voters.contains(&dead))
}

#[test]
fn a_world_on_half_the_cores_that_it_needs_saves_late_and_is_soon_well_once_it_has_enough() {
    let (mut sim, dead) = (on_cores(0.006, 200), PeerNo(5));
    let before = share_saved(&mut sim);
    sim.crash(dead, DiskFate::Kept);
    // Those who act last have only two seconds, and the dead one's players wait for a slow failover.
    let after = [(); 3].map(|()| share_saved(&mut sim));
    assert!(before + after.iter().sum::<f32>() > 2.0, "only {before} and {after:?} were saved");
    sim.peers().for_each(|peer| sim.condition(peer, |it| it.cores = None));
    sim.within(30, "all groups are whole", |sim| has_only_whole_groups(sim, dead));
    assert_eq!(share_saved(&mut sim), 1.0);
    sim.assert_promises_kept();
}

#[test]
#[should_panic(expected = "known issue K31")]
fn a_failover_in_such_a_world_takes_under_ten_seconds() {
    let mut sim = on_cores(0.006, 200);
    // One failover in a few is quick by luck.
    for _ in 0..3 {
        let players = Vec::from_iter(sim.peers().filter(|&peer| sim.is_running(peer)));
        let led_by_another = |player| {
            let cell = sim.cell_of(player)?;
            Some((cell, sim.coordinator(cell).filter(|&it| it != player && sim.is_running(it))?))
        };
        let (cell, dead) = players.into_iter().find_map(led_by_another).expect("the scene is not set");
        let died = sim.now();
        sim.crash(dead, DiskFate::Kept);
        sim.run_for(secs(10));
        assert!(sim.elections(cell, died) > 0, "known issue K31: cell {cell} still has no coordinator");
    }
}

#[test]
fn copies_leave_time_for_play_to_peers_who_have_just_enough() {
    let (mut sim, dead) = (on_cores(0.02, 2000), PeerNo(5));
    sim.crash(dead, DiskFate::Kept);
    sim.run_for(secs(8));
    let mut waits = Vec::new();
    for player in sim.all_but(&[dead]) {
        let asked = sim.now();
        sim.gets_through(10, player);
        waits.push(sim.now() - asked);
    }
    waits.sort();
    assert!(!has_only_whole_groups(&sim, dead), "the scene is not set");
    assert!(waits[waits.len() / 2] < secs(1) / 3, "{waits:?}");
    sim.within(150, "all groups are whole", |sim| has_only_whole_groups(sim, dead));
}
