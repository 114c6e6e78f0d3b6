//! Votes go only to those who are there to use them, and goodbyes leave them with those who stay.

use std::time::Duration;

use driftmoor_sim::Sim;
use peer::stored;
use stage::scenario::{DiskFate, Nat};
use stage::{Order, PeerNo};
use wire::CellId;

use crate::telling::{Telling, secs};

const SPARE: PeerNo = PeerNo(0);
const ADA: PeerNo = PeerNo(1);
const BEN: PeerNo = PeerNo(2);

fn world(seed: u32, peers: u32, always_on: u32) -> Sim {
    let keys = format!("seed = {seed}\npeers.online = {peers}\npeers.always_on = {always_on}");
    let mut sim = Sim::story(&(keys + "\nworld.cells_per_peer = 3\nworld.cell_kb = 10"));
    sim.run_for(secs(25));
    sim
}

fn cells(sim: &Sim) -> impl Iterator<Item = CellId> + use<> {
    (0..sim.population().world().cells).map(CellId)
}

#[track_caller]
fn assert_no_cell_is_frozen(sim: &mut Sim) {
    sim.run_for(secs(5));
    let frozen: Vec<_> = cells(sim).filter(|cell| sim.judge().is_frozen(*cell)).collect();
    let voters: Vec<_> = frozen.iter().map(|cell| sim.voters(*cell)).collect();
    assert_eq!(frozen, [], "these cells are frozen, with the voters {voters:?}");
}

/// Returns how long the last of them took to go.
fn say_goodbye(sim: &mut Sim, leavers: &[PeerNo], apart: Duration) -> Duration {
    for &leaver in leavers {
        sim.obey(Order::Terminate(leaver));
        sim.run_for(apart);
    }
    let began = sim.now();
    sim.within(20, "all have gone", |sim| leavers.iter().all(|leaver| !sim.is_running(*leaver)));
    leavers.iter().for_each(|leaver| sim.obey(Order::Vanish(*leaver)));
    sim.now() - began
}

#[test]
fn a_friend_who_returns_without_a_replica_gets_no_vote_for_it() {
    for (peers, always_on, disk) in [(3, 1, DiskFate::Empty), (2, 2, DiskFate::Empty), (3, 1, DiskFate::Corrupt)] {
        let mut sim = world(1, peers, always_on);
        sim.leave(ADA);
        sim.run_for(secs(10));
        sim.crash(ADA, disk);
        sim.rejoin(ADA, SPARE);
        sim.run_for(secs(20));
        assert_no_cell_is_frozen(&mut sim);
        assert!(cells(&sim).all(|cell| sim.voters(cell).len() == peers as usize));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_goodbye_gives_no_vote_to_a_friend_who_has_just_fallen_asleep() {
    let mut sim = world(1, 2, 1);
    sim.pause(ADA);
    assert!(say_goodbye(&mut sim, &[SPARE], Duration::ZERO) < secs(2));
    sim.crash(ADA, DiskFate::Kept);
    sim.restart(SPARE);
    assert_no_cell_is_frozen(&mut sim);
    sim.assert_promises_kept();
}

#[test]
fn friends_who_quit_together_leave_their_votes_with_whoever_stays() {
    for (peers, apart_ms) in [3, 5, 8].into_iter().flat_map(|peers| [0, 40, 200].map(|ms| (peers, ms))) {
        eprintln!("{peers} peers, {apart_ms} ms apart");
        let mut sim = world(peers + apart_ms, peers, 0);
        let leavers = sim.all_but(&[BEN]);
        say_goodbye(&mut sim, &leavers, Duration::from_millis(apart_ms.into()));
        assert_no_cell_is_frozen(&mut sim);
        sim.gets_through(2, BEN);
        sim.assert_promises_kept();
    }
}

#[test]
fn goodbyes_of_most_of_a_large_world_freeze_no_cell() {
    for (seed, leavers, apart_ms) in [(1, 13, 80), (2, 13, 0), (3, 17, 20), (4, 19, 0)] {
        eprintln!("{leavers} leave, {apart_ms} ms apart");
        let mut sim = world(seed, 20, 0);
        let leavers: Vec<_> = sim.peers().take(leavers).collect();
        say_goodbye(&mut sim, &leavers, Duration::from_millis(apart_ms));
        assert_no_cell_is_frozen(&mut sim);
        sim.assert_promises_kept();
    }
}

#[test]
fn goodbyes_just_after_a_death_shed_the_dead_first() {
    let mut sim = world(1, 5, 0);
    sim.crash(PeerNo(4), DiskFate::Kept);
    say_goodbye(&mut sim, &[SPARE, ADA, PeerNo(3)], Duration::ZERO);
    assert_no_cell_is_frozen(&mut sim);
    sim.assert_promises_kept();
}

#[test]
fn the_last_to_quit_opens_the_world_alone() {
    let mut sim = world(1, 5, 0);
    sim.all_but(&[BEN]).into_iter().for_each(|leaver| sim.obey(Order::Terminate(leaver)));
    sim.run_for(secs(1) / 2);
    say_goodbye(&mut sim, &[BEN], Duration::ZERO);
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(BEN);
    assert_no_cell_is_frozen(&mut sim);
    sim.assert_promises_kept();
}

#[test]
#[should_panic(expected = "known issue 17: one of those who quit at the same moment waits for the others")]
fn so_does_any_of_those_who_quit_at_the_same_moment() {
    let mut sim = world(1, 3, 0);
    let everybody: Vec<_> = sim.peers().collect();
    say_goodbye(&mut sim, &everybody, Duration::ZERO);
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(BEN);
    sim.run_for(secs(30));
    let is_open = cells(&sim).all(|cell| sim.coordinator(cell).is_some());
    assert!(is_open, "known issue 17: one of those who quit at the same moment waits for the others");
}

#[test]
fn absent_learners_keep_no_friend_from_a_seat_just_after_a_start() {
    let mut sim = world(1, 12, 0);
    sim.leave(ADA);
    sim.run_for(secs(30));
    let leavers = sim.all_but(&[ADA, BEN]);
    say_goodbye(&mut sim, &leavers, Duration::ZERO);
    sim.run_for(secs(2));
    sim.leave(BEN);
    sim.restart(BEN);
    sim.gets_through(10, BEN);
    sim.restart(ADA);
    sim.run_for(secs(8));
    say_goodbye(&mut sim, &[BEN], Duration::ZERO);
    assert_no_cell_is_frozen(&mut sim);
    sim.assert_promises_kept();
}

#[test]
fn goodbyes_that_leave_nobody_behind_are_soon_over() {
    for (peers, seconds) in [(3, 2), (20, 2), (60, 5)] {
        let mut sim = world(1, peers, 0);
        let everybody: Vec<_> = sim.peers().collect();
        let took = say_goodbye(&mut sim, &everybody, Duration::ZERO);
        assert!(took < secs(seconds), "{peers} took {took:?}");
    }
}

#[test]
fn the_only_voter_stays_until_a_far_friend_has_its_votes() {
    for delay_ms in [100, 200, 400] {
        let mut sim = world(1, 2, 1);
        sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(delay_ms)));
        sim.run_for(secs(10));
        assert!(cells(&sim).all(|cell| sim.voters(cell) == [SPARE]));
        say_goodbye(&mut sim, &[SPARE], Duration::ZERO);
        assert_no_cell_is_frozen(&mut sim);
        sim.gets_through(10, ADA);
    }
}

#[test]
#[should_panic(expected = "known issue 103: a goodbye that overlaps none takes over two seconds")]
fn that_takes_two_seconds_at_most() {
    let mut sim = world(1, 2, 1);
    sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(400)));
    sim.run_for(secs(10));
    let took = say_goodbye(&mut sim, &[SPARE], Duration::ZERO);
    assert!(took <= secs(2), "known issue 103: a goodbye that overlaps none takes over two seconds");
}

#[test]
fn a_backup_from_just_after_a_goodbye_may_be_replaced_by_a_later_one() {
    let mut sim = world(1, 3, 0);
    let back_up = |sim: &mut Sim, asker| {
        let copy = |cell| match sim.ask(asker, |tag| api::Request::Snapshot { tag, cell }) {
            api::Reply::Read { data, .. } => wire::decode::<peer::backup::Snapshot>(&data.0).unwrap(),
            other => panic!("no snapshot: {other:?}"),
        };
        (0..9).map(CellId).map(copy).collect::<Vec<_>>()
    };
    // Its vote goes, and then the second goodbye brings an election in the same stretch of the log.
    let cell = sim.cell_of(ADA).unwrap();
    sim.leave(BEN);
    sim.restart(BEN);
    sim.run_for(secs(3));
    let coordinator = sim.coordinator(cell).unwrap();
    let asker = sim.all_but(&[coordinator])[0];
    sim.leave(coordinator);
    let old = back_up(&mut sim, asker);
    sim.run_for(secs(120));
    (0..300).for_each(|_| _ = sim.say(asker, "enough for a checkpoint, sooner or later"));
    let new = back_up(&mut sim, asker);
    let back = peer::backup::going_back(&rules::Driftmoor, *sim.population().world(), &old, &new).unwrap();
    assert_eq!(back, [].into());
}

#[test]
fn a_cell_resumes_with_a_bare_majority_whenever_the_rest_went() {
    for (peers, gap_ms) in [3, 5].into_iter().flat_map(|peers| (0..12).map(move |step| (peers, step * 150))) {
        eprintln!("{peers} peers, {gap_ms} ms apart");
        let mut sim = world(1, peers, 0);
        let dead: Vec<_> = sim.peers().take(peers as usize / 2 + 1).collect();
        sim.crash(dead[0], DiskFate::Kept);
        sim.run_for(Duration::from_millis(gap_ms));
        dead[1..].iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
        sim.run_for(secs(6));
        sim.judge();
        let unchanged: Vec<_> = cells(&sim).filter(|cell| sim.voters(*cell).len() == peers as usize).collect();
        sim.restart(dead[0]);
        sim.run_for(secs(10));
        assert!(unchanged.into_iter().all(|cell| !sim.judge().is_frozen(cell)), "a restored majority is frozen");
        dead[1..].iter().for_each(|peer| sim.restart(*peer));
        sim.assert_promises_kept();
    }
}

#[test]
fn the_last_open_peers_forward_until_the_hidden_who_quit_with_them_have_handed_on() {
    let mut ruined = Vec::new();
    for seed in 1..=6 {
        let keys = "peers.online = 12\npeers.nat = [[0.35, 'open'], [0.65, 'symmetric']]\nworld.cell_kb = 10";
        let mut sim = Sim::story(&format!("seed = {seed}\n{keys}\nworld.cells_per_peer = 1"));
        sim.run_for(secs(25));
        sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(40)));
        sim.run_for(secs(10));
        let is_hidden = |peer: &PeerNo| sim.population().traits(*peer).nat != Nat::Open;
        let stayers: Vec<_> = sim.peers().filter(is_hidden).take(3).collect();
        let leavers = sim.all_but(&stayers);
        say_goodbye(&mut sim, &leavers, Duration::ZERO);
        sim.judge();
        let kept = cells(&sim).any(|cell| sim.voters(cell).iter().any(|voter| leavers.contains(voter)));
        ruined.extend(kept.then_some(seed));
    }
    assert_eq!(ruined, [0; 0], "leavers have kept votes");
}

#[test]
fn so_does_a_forwarder_for_open_leavers_who_cannot_reach_the_one_who_stays() {
    let mut ruined = Vec::new();
    for seed in 1..=8 {
        let mut sim = world(seed, 6, 0);
        sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(25)));
        sim.all_but(&[ADA, BEN]).into_iter().for_each(|leaver| _ = sim.estrange(&[leaver, BEN]));
        sim.run_for(secs(20));
        let leavers = sim.all_but(&[BEN]);
        say_goodbye(&mut sim, &leavers, Duration::ZERO);
        sim.judge();
        ruined.extend(cells(&sim).any(|cell| sim.voters(cell) != [BEN]).then_some(seed));
    }
    assert_eq!(ruined, [0; 0], "leavers have kept votes");
}

#[test]
fn one_of_two_who_has_committed_its_own_demotion_stays_until_the_other_knows() {
    let cell = CellId(0);
    let voters = |sim: &Sim, peer| {
        let record = sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value));
        record.map(|(_, group)| group.voters.len())
    };
    let has_logged =
        |sim: &Sim, peer| stored::logged_group(&sim.shelf(peer, cell)).is_some_and(|it| it.voters.len() == 1);
    // The spare logs Ada's demotion and restarts, and she is elected with that in her log.
    let inherits_it = |seed| {
        let keys = "peers.online = 3\npeers.always_on = 1\nworld.cells_per_peer = 0.3\nworld.cell_kb = 10";
        let mut sim = Sim::story(&format!("seed = {seed}\n{keys}"));
        sim.run_for(secs(10));
        sim.obey(Order::Terminate(BEN));
        sim.run_until(secs(5), |sim| has_logged(sim, ADA)).then_some(())?;
        sim.crash(SPARE, DiskFate::Kept);
        sim.restart(SPARE);
        _ = sim.run_until(secs(5), |sim| voters(sim, ADA) == Some(1));
        sim.crash(SPARE, DiskFate::Kept);
        ((voters(&sim, SPARE), voters(&sim, ADA)) == (Some(2), Some(1))).then_some(sim)
    };
    let mut sim = (1..40).find_map(inherits_it).expect("she wins some elections");
    sim.obey(Order::Terminate(ADA));
    sim.run_for(secs(8));
    sim.restart(SPARE);
    sim.within(3, "she has gone", |sim| !sim.is_running(ADA));
    sim.obey(Order::Vanish(ADA));
    assert_no_cell_is_frozen(&mut sim);
    assert_eq!(voters(&sim, SPARE), Some(1));
    sim.assert_promises_kept();
}

#[test]
fn two_who_quit_together_just_after_a_death_leave_the_cell_to_any_two() {
    for returner in [ADA, BEN] {
        let mut sim = world(1, 3, 0);
        sim.crash(SPARE, DiskFate::Kept);
        say_goodbye(&mut sim, &[ADA, BEN], Duration::ZERO);
        sim.restart(SPARE);
        sim.restart(returner);
        assert_no_cell_is_frozen(&mut sim);
        sim.assert_promises_kept();
    }
}

/// Swarm seed 2000910286. A goodbye does not last as long as the absent are waited for after a start.
#[test]
fn a_goodbye_just_after_a_start_does_not_wait_for_voters_who_have_yet_to_come() {
    for (peers, present) in [(3, 2), (5, 3), (7, 4)] {
        let mut sim = world(1, peers, 0);
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        let present = Vec::from_iter(sim.peers().take(present));
        present.iter().for_each(|peer| sim.restart(*peer));
        sim.within(8, "every cell runs", |sim| cells(sim).all(|cell| sim.coordinator(cell).is_some()));
        let took = say_goodbye(&mut sim, &present[..present.len() / 2], Duration::ZERO);
        assert!(took < secs(10), "among {peers} it took {took:?}");
        assert_no_cell_is_frozen(&mut sim);
        sim.assert_promises_kept();
    }
}
