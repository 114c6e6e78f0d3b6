//! A member that is far behind catches up, and its player plays meanwhile.

use std::time::Duration;

use driftmoor_sim::Sim;
use peer::stored;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{Order, PeerNo};
use wire::{CellId, Data};

use crate::doubted_entries::drop_where;
use crate::small_worlds::until_every_group_has;
use crate::telling::{Telling, is_saved, secs};

const CELL: CellId = CellId(0);
const QUICK: &str = "peers.fsync_ms = [[1.0, 1]]\npeers.uplink_mbit = [[1.0, 1000]]\n\
    network = { regions = [{ radius_ms = 0 }], last_mile_ms = [1, 1], jitter_ms = 0, loss = 0 }";

fn bulk(number: u32) -> Data {
    Data(number.to_le_bytes().repeat(4000).into())
}

pub fn friends(count: usize) -> Sim {
    let mut sim = Sim::story(&format!("world.start = 'founded'\npeers.online = 1\nworld.cells_per_peer = 1\n{QUICK}"));
    for _ in 1..count {
        let friend = sim.join(PeerNo(0));
        sim.gets_through(5, friend);
    }
    until_every_group_has(&mut sim, count);
    sim
}

/// One of three voters saves 14 MB of murals. Returns that one, the near voter and the far one.
fn after_a_burst(delay: Duration) -> (Sim, [PeerNo; 3]) {
    let mut sim = Sim::story(&format!("peers.online = 3\nworld.cells_per_peer = 2\nworld.cell_kb = 10\n{QUICK}"));
    sim.run_for(secs(15));
    let cell = (0..6).map(CellId).find(|&it| sim.peers().all(|peer| sim.cell_of(peer) != Some(it))).unwrap();
    let painter = sim.coordinator(cell).unwrap();
    let [near, far] = sim.all_but(&[painter])[..] else { unreachable!() };
    sim.condition(far, |it| it.delay = delay);
    sim.travel(painter, cell);
    sim.run_for(secs(10));
    let mut saved = 0;
    for round in 0..110 {
        let ids = Vec::from_iter((0..8).map(|nth| sim.send(painter, Action::Paint { data: bulk(8 * round + nth) })));
        sim.within(15, "the murals are answered", |sim| ids.iter().all(|&id| sim.outcome(painter, id).is_some()));
        saved += ids.iter().filter(|&&id| sim.outcome(painter, id).is_some_and(is_saved)).count();
    }
    assert!(saved > 800, "only {saved} murals were saved");
    (sim, [painter, near, far])
}

#[test]
fn a_far_voter_that_falls_many_megabytes_behind_catches_up() {
    let (mut sim, [painter, _, far]) = after_a_burst(secs(1) / 40);
    let (cell, last) = (sim.cell_of(painter).unwrap(), sim.look(painter).view.mural);
    sim.run_for(secs(14));
    let (_, log) = stage::judging::logged_audit(sim.population().world(), &sim.shelf(far, cell)).unwrap();
    assert_eq!(log.view.mural, last);
}

#[test]
fn so_does_a_farther_one_as_soon_as_the_majority_needs_it() {
    let (mut sim, [painter, near, _]) = after_a_burst(secs(1) / 10);
    sim.run_for(secs(8));
    sim.crash(near, DiskFate::Kept);
    sim.gets_through(30, painter);
    sim.assert_promises_kept();
}

#[test]
fn a_chunk_that_the_faster_of_two_holders_lacks_is_fetched_from_the_slower() {
    let keys = "peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 0.3\nworld.cell_kb = 1000";
    let (mut sim, [fast, slow, player]) = (Sim::story(keys), [0, 1, 2].map(PeerNo));
    sim.leave(player);
    for (peer, mbit) in [(fast, 40.0), (slow, 3.0)] {
        sim.crash(peer, DiskFate::Kept);
        sim.condition(peer, |it| it.uplink_mbit = mbit);
        sim.restart(peer);
    }
    sim.run_for(secs(60));
    let page = stored::chunks(&sim.shelf(fast, CELL)).unwrap()[0].hash;
    // So that the fast one cannot mend it first.
    drop_where(&mut sim, move |_, to, kind| to == fast && kind == "ChunkTalk Have");
    sim.damage(fast, page);
    let friend = sim.join(fast);
    sim.within(10, "the friend votes", |sim| sim.voters(CELL).contains(&friend));
    assert!(sim.is_whole(friend, page));
}

#[test]
fn a_player_plays_through_a_newcomer_while_its_own_replica_catches_up() {
    let (mut sim, absentee) = (friends(4), PeerNo(3));
    sim.crash(absentee, DiskFate::Kept);
    let newcomers = [0, 1].map(|_| sim.join(PeerNo(0)));
    until_every_group_has(&mut sim, 5);
    (0..20).for_each(|number| sim.saves(PeerNo(0), Action::Write { data: bulk(number) }));
    (0..3).for_each(|old| sim.condition(PeerNo(old), |it| (it.delay, it.fsync) = (secs(1) / 20, secs(1) / 20)));
    while let Some(old) = sim.coordinator(CELL).filter(|it| !newcomers.contains(it)) {
        sim.leave(old);
        sim.restart(old);
        until_every_group_has(&mut sim, 5);
    }
    drop_where(&mut sim, move |_, to, kind| to == absentee && kind == "Body Install");
    sim.restart(absentee);
    sim.run_for(secs(3));
    sim.gets_through(5, absentee);
    assert!(newcomers.contains(&sim.coordinator(CELL).unwrap()) && !sim.voters(CELL).contains(&absentee));
}

/// The sleeper's replica still follows a peer that has since put its own log to sleep.
fn wakes_after_a_night_of_churn(is_that_peer_silent: bool) {
    let mut sim = Sim::story("peers.online = 24\nworld.cells_per_peer = 0.04\nworld.cell_kb = 10");
    sim.run_for(secs(30));
    let (former, old) = (sim.coordinator(CELL).unwrap(), sim.voters(CELL));
    let sleeper = sim.majority_of(CELL, &[former])[0];
    sim.pause(sleeper);
    let lid = sim.partition(&[sleeper], Direction::Both);
    sim.run_for(secs(5));
    sim.crash(former, DiskFate::Kept);
    let come_and_go = |sim: &mut Sim, voter| {
        sim.obey(Order::Terminate(voter));
        sim.run_for(secs(3));
        sim.crash(voter, DiskFate::Kept);
        sim.restart(voter);
        sim.run_for(secs(1));
    };
    sim.run_for(secs(10));
    // Each in turn, since one who returns may take its old place again.
    for round in 0..36 {
        let voters = sim.voters(CELL);
        come_and_go(&mut sim, voters[round % voters.len()]);
    }
    sim.restart(former);
    sim.within(120, "its old log sleeps", |sim| !stored::sleeping(&sim.shelf(former, CELL)).is_empty());
    while let Some(known) = sim.coordinator(CELL).filter(|it| old.contains(it)) {
        come_and_go(&mut sim, known);
    }
    drop_where(&mut sim, move |_, to, kind| is_that_peer_silent && to == sleeper && kind == "Body NotCoordinating");
    sim.mend(lid);
    sim.resume(sleeper);
    sim.gets_through(25, sleeper);
}

#[test]
fn a_laptop_that_wakes_after_a_night_of_churn_plays() {
    wakes_after_a_night_of_churn(false);
}

#[test]
fn so_it_does_if_its_former_coordinator_answers_no_probe() {
    wakes_after_a_night_of_churn(true);
}
