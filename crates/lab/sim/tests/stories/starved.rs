//! Peers whose processors have time for only so many datagrams.

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use stage::scenario::Direction;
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
    let players = "players.actions_per_s = 0.5\nplayers.mix = { walk = 0.5, say = 0.5 }";
    let mut sim = Sim::story(&format!("peers.online = 60\nworld.cells_per_peer = 0.5\n{players}"));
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

fn village(keys: &str) -> Sim {
    let players = "players.actions_per_s = 1\nplayers.mix = { walk = 0.5, say = 0.5 }";
    let mut sim = Sim::story(&format!("{keys}\nworld.cell_kb = 10\n{players}"));
    sim.run_for(secs(25));
    sim
}

#[test]
#[should_panic(expected = "known issue K31")]
fn peers_who_are_all_short_of_processor_time_save_in_time() {
    let mut sim = village("peers.online = 20\nworld.cells_per_peer = 1");
    assert!(share_saved(&mut sim) > 0.95, "the scene is not set");
    sim.peers().for_each(|peer| sim.starve(peer, 100));
    sim.run_for(secs(20));
    let shares = [(); 3].map(|()| share_saved(&mut sim));
    assert!(shares.iter().all(|&share| share > 0.85), "known issue K31: only {shares:?} were saved");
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
