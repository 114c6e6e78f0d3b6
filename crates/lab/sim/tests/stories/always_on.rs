//! Votes follow a small population, and of two they go to the one who stays longer.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

const SPARE: PeerNo = PeerNo(0);
const ADA: PeerNo = PeerNo(1);
const BEN: PeerNo = PeerNo(2);

fn world(peers: u32, always_on: u32) -> Sim {
    Sim::story(&format!("peers.online = {peers}\npeers.always_on = {always_on}\nworld.cells_per_peer = 2"))
}

fn cells(sim: &Sim) -> impl Iterator<Item = CellId> + use<> {
    (0..sim.population().world().cells).map(CellId)
}

#[track_caller]
fn until_the_voters_are(sim: &mut Sim, voters: &[PeerNo]) {
    let has_them = |found: Vec<_>| found.len() == voters.len() && voters.iter().all(|voter| found.contains(voter));
    sim.within(10, &format!("the voters are {voters:?}"), |sim| cells(sim).all(|cell| has_them(sim.voters(cell))));
}

/// Whether this peer's disk has all that `other`'s has, of every cell.
fn has_a_full_copy(sim: &Sim, peer: PeerNo, other: PeerNo) -> bool {
    let ledger =
        |peer, cell| stage::judging::audit(sim.population().world(), &sim.shelf(peer, cell)).map(|it| it.1.ledger);
    cells(sim).all(|cell| ledger(peer, cell).is_some() && ledger(peer, cell) == ledger(other, cell))
}

#[test]
fn votes_follow_silent_leavers_down_to_the_always_on_peer_and_up_again() {
    let mut sim = world(7, 1);
    for leaver in sim.players() {
        sim.crash(leaver, DiskFate::UnsyncedLost);
        sim.run_for(secs(5) / 2);
    }
    until_the_voters_are(&mut sim, &[SPARE]);
    sim.restart(ADA);
    sim.gets_through(3, ADA);
    sim.run_for(secs(5));
    until_the_voters_are(&mut sim, &[SPARE]);
    sim.restart(BEN);
    until_the_voters_are(&mut sim, &[SPARE, ADA, BEN]);
    sim.assert_promises_kept();
}

#[test]
fn a_friend_who_has_missed_a_minute_of_play_votes_again_within_seconds() {
    let mut sim = world(3, 1);
    sim.leave(BEN);
    sim.run_for(secs(60));
    sim.restart(BEN);
    sim.run_for(secs(4));
    assert!(cells(&sim).all(|cell| sim.voters(cell).len() == 3));
}

#[test]
fn friends_whom_the_groups_dropped_while_the_world_was_large_soon_vote_again() {
    // On the thin line that the spare has drawn, they are in time only if they copy from each other too.
    come_back_and_vote("", 9500);
    come_back_and_vote("peers.uplink_mbit = [[1.0, 10.0]]", 6500);
}

fn come_back_and_vote(lines: &str, limit_ms: u32) {
    let keys = "peers.online = 14\npeers.always_on = 1\nworld.cells_per_peer = 2\nworld.cell_kb = 100";
    let mut sim = Sim::story(&format!("{keys}\n{lines}"));
    for leaver in sim.players() {
        sim.crash(leaver, DiskFate::UnsyncedLost);
        sim.run_for(secs(5));
    }
    [ADA, BEN].into_iter().for_each(|friend| sim.restart(friend));
    // They need nearly all that time to copy, so the judge must not be a second behind.
    let all_three_vote = sim.run_until(secs(1) * limit_ms / 1000, |sim| {
        sim.judge();
        cells(sim).all(|cell| [SPARE, ADA, BEN].iter().all(|it| sim.voters(cell).contains(it)))
            && cells(sim).all(|cell| sim.voters(cell).len() == 3)
    });
    assert!(all_three_vote, "not within {limit_ms} ms");
    sim.assert_promises_kept();
}

#[test]
fn a_friend_without_a_vote_keeps_a_full_copy_even_after_a_goodbye() {
    let mut sim = world(2, 1);
    until_the_voters_are(&mut sim, &[SPARE]);
    assert!(is_saved(sim.act(ADA, rules::Action::Write { data: wire::Data(vec![7; 16_000].into()) })));
    sim.run_for(secs(10));
    sim.leave(ADA);
    sim.run_for(secs(60));
    assert!(has_a_full_copy(&sim, ADA, SPARE));
    sim.assert_promises_kept();
}

#[test]
fn the_world_goes_on_when_its_only_voter_says_goodbye_and_it_gets_the_vote_back() {
    let mut sim = world(2, 1);
    until_the_voters_are(&mut sim, &[SPARE]);
    sim.leave(SPARE);
    sim.gets_through(2, ADA);
    until_the_voters_are(&mut sim, &[ADA]);
    sim.restart(SPARE);
    until_the_voters_are(&mut sim, &[SPARE]);
    sim.crash(ADA, DiskFate::Kept);
    sim.restart(ADA);
    sim.gets_through(3, ADA);
    sim.assert_promises_kept();
}

#[test]
fn an_always_on_peer_that_is_alone_resumes_by_itself_after_a_power_cut() {
    let mut sim = world(2, 1);
    sim.leave(ADA);
    sim.crash(SPARE, DiskFate::UnsyncedLost);
    sim.restart(SPARE);
    sim.within(10, "it coordinates", |sim| cells(sim).all(|cell| sim.coordinator(cell) == Some(SPARE)));
    sim.restart(ADA);
    sim.gets_through(3, ADA);
    sim.assert_promises_kept();
}

#[test]
fn two_always_on_peers_both_vote_and_either_can_say_goodbye() {
    let (mut sim, other) = (world(3, 2), PeerNo(1));
    sim.crash(BEN, DiskFate::Kept);
    until_the_voters_are(&mut sim, &[SPARE, other]);
    sim.leave(SPARE);
    sim.restart(BEN);
    sim.gets_through(3, BEN);
    until_the_voters_are(&mut sim, &[other]);
    sim.assert_promises_kept();
}

#[test]
fn of_two_friends_the_one_whose_runs_have_been_longer_votes_alone() {
    for (steady, hasty) in [(ADA, BEN), (BEN, ADA)] {
        let mut sim = world(3, 0);
        sim.leave(hasty);
        sim.run_for(secs(180));
        sim.leave(steady);
        [hasty, steady].into_iter().for_each(|friend| sim.restart(friend));
        until_the_voters_are(&mut sim, &[SPARE, ADA, BEN]);
        sim.crash(SPARE, DiskFate::Kept);
        until_the_voters_are(&mut sim, &[steady]);
        sim.crash(hasty, DiskFate::Kept);
        sim.gets_through(2, steady);
        sim.assert_promises_kept();
    }
}

#[test]
fn an_always_on_peer_that_is_cut_off_from_two_friends_has_no_say() {
    let mut sim = world(3, 1);
    let cut = sim.partition(&[SPARE], Direction::Both);
    sim.gets_through(5, ADA);
    until_the_voters_are(&mut sim, &[ADA, BEN]);
    sim.mend(cut);
    sim.run_for(secs(10));
    until_the_voters_are(&mut sim, &[SPARE, ADA, BEN]);
    sim.assert_promises_kept();
}

#[test]
fn a_pair_does_not_pass_a_cell_to_and_fro_because_the_one_who_stays_has_a_full_line() {
    let mut sim = world(3, 1);
    sim.condition(SPARE, |line| line.upload = true);
    sim.run_for(secs(10));
    sim.leave(BEN);
    until_the_voters_are(&mut sim, &[SPARE]);
    sim.assert_promises_kept();
}

#[test]
fn half_of_the_voters_save_nothing_when_the_other_half_dies_at_once() {
    for (peers, seed) in [4, 6, 8].into_iter().flat_map(|peers| (1..=4).map(move |seed| (peers, seed))) {
        let mut sim = Sim::story(&format!("seed = {seed}\npeers.online = {peers}\nworld.cells_per_peer = 2"));
        sim.run_for(secs(25));
        let (dead, left): (Vec<_>, Vec<_>) = sim.peers().partition(|peer| peer.0 % 2 == 0);
        dead.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
        sim.run_for(secs(10));
        assert!(cells(&sim).all(|cell| sim.voters(cell).len() == peers), "{peers} voters, seed {seed}");
        assert!(left.iter().all(|peer| !is_saved(sim.say(*peer, "by half"))));
        sim.restart(dead[0]);
        left.iter().for_each(|peer| sim.gets_through(10, *peer));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_large_world_keeps_five_voters_whoever_is_suspected() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 0.025");
    let cell = CellId(0);
    let voters = sim.voters(cell);
    for outsider in sim.peers().filter(|peer| !voters.contains(peer)) {
        sim.limit(outsider, peer::Limits { disk: Some(0), ..Default::default() });
    }
    for &voter in &voters[..6] {
        sim.crash(voter, DiskFate::Kept);
        sim.run_for(secs(5));
    }
    assert_eq!(sim.voters(cell).len(), 5);
    sim.assert_promises_kept();
}
