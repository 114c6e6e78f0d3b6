//! A player without a seat has watched one history of a cell. Then the whole disks of all its hosts go back.

use api::{Reply, Wait};
use driftmoor_sim::{Sim, Verdict};
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{CellId, Time};

use crate::telling::{Telling, secs};

const CELL: CellId = CellId(0);

/// The player is cut off while the second history gets so many lines. Returns it, and the time at which it is back.
fn fork(lines: usize, meanwhile: impl FnOnce(&mut Sim, PeerNo)) -> (Sim, PeerNo, Time) {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1");
    sim.run_for(secs(10));
    sim.judge();
    let hosts = sim.voters(CELL);
    let player = sim.all_but(&hosts)[0];
    hosts.iter().for_each(|host| sim.back_up(*host));
    (0..5).for_each(|_| sim.gets_through(5, hosts[0]));
    sim.run_for(secs(1));
    let cut = sim.partition(&[player], Direction::Both);
    hosts.iter().for_each(|host| sim.crash_leaving(*host, DiskFate::Old, |_| peer::Guard::default()));
    hosts.iter().for_each(|host| sim.restart(*host));
    (0..lines).for_each(|_| sim.gets_through(30, hosts[0]));
    meanwhile(&mut sim, player);
    sim.mend(cut);
    let back = sim.now();
    sim.run_for(secs(30));
    (sim, player, back)
}

fn is_stopped((sim, player, since): &(Sim, PeerNo, Time)) -> bool {
    sim.was_told(*player, *since, |reply| *reply == Reply::Waiting { why: Wait::TwoHistories })
}

fn start_again(sim: &mut Sim, player: PeerNo) {
    sim.leave(player);
    sim.restart(player);
}

#[test]
fn a_player_knows_a_longer_history_that_branched_off_since_its_session_reply() {
    assert!(is_stopped(&fork(20, |_, _| {})));
}

#[test]
fn so_it_does_after_a_restart_and_plays_on_only_after_another() {
    for lines in [1, 20] {
        let forked = fork(lines, start_again);
        assert!(is_stopped(&forked), "after {lines} lines");
        let (mut sim, player, _) = forked;
        start_again(&mut sim, player);
        sim.gets_through(30, player);
    }
}

#[test]
fn it_is_shown_nothing_of_the_other_history_while_its_session_requests_are_lost() {
    let (sim, player, back) = fork(20, |sim, player| {
        sim.intercept(move |_, from, _, packet| {
            if from == player && peer::hostile::is_a_request_to(&packet.head, CELL) {
                Verdict::Drop
            } else {
                Verdict::Pass
            }
        })
    });
    let has_events = |reply: &Reply| matches!(reply, Reply::Events { events, .. } if !events.is_empty());
    assert!(!sim.was_told(player, back, has_events), "events of the other history are shown");
}

/// The crowd has had an election since the player's last session reply, and a relay feeds the player.
fn fork_of_a_crowd(lines: usize) -> (Sim, PeerNo, Time) {
    let mut sim = Sim::story("peers.online = 44\nworld.cells_per_peer = 0.02\npeers.uplink_mbit = [[1.0, 1]]");
    sim.run_for(secs(15));
    let first = sim.coordinator(CELL).unwrap();
    sim.crash(first, DiskFate::Kept);
    sim.run_for(secs(30));
    sim.judge();
    let (hosts, coordinator) = (sim.voters(CELL), sim.coordinator(CELL).map(|it| sim.id(it)));
    let is_relayed = |it: &PeerNo| sim.peer(*it).is_some_and(|peer| peer.source_of(CELL) != coordinator);
    let player = sim.all_but(&hosts).into_iter().find(is_relayed).expect("the crowd has relays");
    hosts.iter().for_each(|host| sim.back_up(*host));
    (0..5).for_each(|_| sim.gets_through(5, hosts[0]));
    sim.run_for(secs(1));
    let cut = sim.partition(&sim.all_but(&hosts), Direction::Both);
    hosts.iter().for_each(|host| sim.crash_leaving(*host, DiskFate::Old, |_| peer::Guard::default()));
    hosts.iter().for_each(|host| sim.restart(*host));
    (0..lines).for_each(|_| sim.gets_through(30, hosts[0]));
    sim.mend(cut);
    let back = sim.now();
    sim.run_for(secs(20));
    (sim, player, back)
}

#[test]
fn a_player_in_a_crowd_knows_another_history_too_and_is_shown_none_of_it() {
    for lines in [1, 60] {
        let forked = fork_of_a_crowd(lines);
        assert!(is_stopped(&forked), "after {lines} lines");
        let (sim, player, back) = forked;
        let has_events = |reply: &Reply| matches!(reply, Reply::Events { events, .. } if !events.is_empty());
        assert!(!sim.was_told(player, back, has_events), "after {lines} lines");
    }
}

/// It would take 100,000 elections for a voter to say so by itself.
#[test]
fn a_host_whose_log_is_too_old_to_compare_tells_its_owner() {
    let (mut sim, [teller, host]) = (crate::small_worlds::world_of(3), [0, 1].map(PeerNo));
    let seat = sim.seat(CELL, host).unwrap();
    crate::pretenders::tell(&mut sim, teller, host, CELL, [peer::hostile::Lie::TooOld(seat)]);
    sim.run_for(secs(1));
    assert!(sim.status(host).alarms.iter().any(|it| it.to_string().contains("too old to compare")));
}
