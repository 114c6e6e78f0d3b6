//! Networks that are neither whole nor cleanly split. The first three are the cases in which the Omni-Paxos paper
//! (Ng, Haridi and Carbone, EuroSys 2023) shows Raft to stop or to thrash.

use api::{Outcome, Reply};
use rules::Action;
use stage::PeerNo;
use stage::scenario::Direction;

use crate::telling::{Telling, busy_world, is_saved, secs};

#[test]
fn a_coordinator_that_reaches_only_one_voter_does_not_stop_the_cell() {
    let mut sim = busy_world("peers.online = 9");
    let (player, _, coordinator) = sim.guest();
    let hub = sim.all_but(&[player, coordinator])[0];
    sim.estrange(&sim.all_but(&[hub]));
    for player in sim.peers() {
        sim.gets_through(10, player);
    }
    sim.assert_promises_kept();
}

#[test]
fn there_is_an_election_though_the_only_well_connected_voter_is_behind() {
    let mut sim = busy_world("peers.online = 5");
    let (player, _, coordinator) = sim.guest();
    let hub = sim.all_but(&[player, coordinator])[0];
    let behind = sim.partition(&[hub], Direction::Both);
    sim.gets_through(2, player);

    sim.partition(&[coordinator], Direction::Both);
    sim.estrange(&sim.all_but(&[hub]));
    sim.mend(behind);
    sim.gets_through(10, player);
    sim.assert_promises_kept();
}

#[test]
fn the_two_ends_of_a_chain_do_not_depose_each_other() {
    let mut sim = busy_world("peers.online = 3");
    let (player, cell, coordinator) = sim.guest();
    let cut_at = sim.now();
    sim.estrange(&[player, coordinator]);
    sim.gets_through(5, player);
    sim.run_for(secs(60));
    sim.gets_through(1, player);
    assert_eq!(sim.elections(cell, cut_at), 0);
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_that_can_only_send_or_only_hear_is_replaced() {
    for lost in [Direction::In, Direction::Out] {
        let mut sim = busy_world("");
        let (player, cell, coordinator) = sim.guest();
        let cut = sim.partition(&[coordinator], lost);
        sim.gets_through(8, player);
        assert_ne!(sim.coordinator(cell), Some(coordinator));

        sim.run_for(secs(10));
        sim.mend(cut);
        sim.gets_through(15, coordinator);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_that_wakes_from_a_pause_shows_nothing_old_as_current_and_deposes_nobody() {
    let mut sim = busy_world("");
    let (player, cell, sleeper) = sim.guest();
    if sim.cell_of(sleeper) != Some(cell) {
        sim.travel(sleeper, cell);
    }
    sim.pause(sleeper);
    sim.gets_through(6, player);
    let Outcome::Saved { version, .. } = sim.say(player, "while you slept") else { panic!("the cell works") };

    let woke = sim.now();
    sim.resume(sleeper);
    let scene = sim.look(sleeper);
    assert!(scene.stale.is_some() || scene.version >= version);
    sim.gets_through(6, sleeper);
    assert_eq!(sim.elections(cell, woke), 0);
    sim.assert_promises_kept();
}

#[test]
fn a_member_that_its_coordinator_cannot_reach_is_not_dead() {
    let mut sim = busy_world("");
    let (_, cell, coordinator) = sim.guest();
    let voters = sim.voters(cell);
    for member in voters.iter().filter(|voter| **voter != coordinator).take(3) {
        sim.estrange(&[coordinator, *member]);
    }
    let (cut_at, mut kept) = (sim.now(), voters.clone());
    assert!(!sim.run_until(secs(40), |sim| {
        kept.retain(|voter| sim.voters(cell).contains(voter));
        kept != voters
    }));
    assert_eq!(sim.elections(cell, cut_at), 0);
    sim.assert_promises_kept();
}

#[test]
fn a_player_crosses_though_no_two_parties_can_talk_but_through_a_third() {
    let mut sim = driftmoor_sim::Sim::story("");
    let journey = sim.journey();
    let [source, destination] = [journey.from, journey.to].map(|cell| sim.coordinator(cell).unwrap());
    sim.estrange(&[journey.traveller, source, destination]);
    sim.gets_through(6, journey.traveller);
    sim.travel(journey.traveller, journey.to);
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}

#[test]
fn a_world_that_was_split_for_minutes_becomes_one_again() {
    let mut sim = driftmoor_sim::Sim::story("peers.online = 40\nworld.cells_per_peer = 0.5\nworld.cell_kb = 20");
    let (west, east): (Vec<_>, Vec<_>) = sim.peers().partition(|peer| peer.0 % 2 == 0);
    let cut = sim.partition(&west, Direction::Both);
    sim.run_for(secs(150));

    // Each cell has moved wholly to the side that had its majority, and is stale on the other.
    let lives_in = |side: &[PeerNo], voters: Vec<PeerNo>| voters.iter().all(|voter| side.contains(voter));
    let stranded = |player: &&PeerNo| lives_in(&east, sim.voters(sim.cell_of(**player).unwrap()));
    let exile = *west.iter().find(stranded).expect("somebody's cell is on the other side");
    assert!(sim.was_told(exile, wire::Time(0), |reply| matches!(reply, Reply::Stale { why: Some(_), .. })));
    assert!(!is_saved(sim.act(exile, Action::Gather { node: None })));

    sim.mend(cut);
    sim.run_for(secs(30));
    for player in sim.peers() {
        sim.gets_through(2, player);
    }
    let newcomer = sim.join(exile);
    sim.gets_through(10, newcomer);
    sim.assert_promises_kept();
}
