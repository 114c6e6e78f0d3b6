//! What a thaw must not lose: a founder's old replica, promises to a stale answer, or a short visit to a long queue.

use driftmoor_sim::{Sim, Verdict};
use peer::{Rare, stored};
use stage::PeerNo;
use wire::{CellId, Time};

use crate::custodians::{group_at, kill, restart, runs, world};
use crate::telling::{Telling, secs};
use crate::thaws::{ROOT, wards_of_root};

/// The slot in which a voter keeps its promise.
const BOND: u64 = 10;

#[test]
fn a_founders_old_log_sleeps_and_is_still_bound_if_it_wakes() {
    let (mut sim, cell) = world();
    let voters = sim.voters(cell);
    let seats = Vec::from_iter(voters.iter().map(|&voter| (voter, group_at(&sim, voter, cell).unwrap().0)));
    kill(&mut sim, &voters[..5]);
    sim.run_for(secs(30));
    kill(&mut sim, &voters[5..7]);
    restart(&mut sim, &voters[..2]);
    sim.within(60, "the cell is thawed", |sim| runs(sim, cell));
    sim.run_for(secs(10));
    let has_new_seat = |&&(voter, old): &&_| group_at(&sim, voter, cell).is_some_and(|(seat, _)| seat != old);
    let &(founder, old) = seats.iter().find(has_new_seat).expect("the scene is not set");
    assert_eq!(stored::sleeping(&sim.shelf(founder, cell)), [old]);

    kill(&mut sim, &[founder]);
    sim.run_for(secs(20));
    sim.restart(founder);
    sim.within(20, "its new seat goes", |sim| group_at(sim, founder, cell).is_none());
    let successors = sim.voters(cell);
    kill(&mut sim, &[&successors[..], &[founder]].concat());
    sim.restart(founder);
    sim.within(20, "it takes it up", |sim| group_at(sim, founder, cell).is_some_and(|(seat, _)| seat == old));
    assert!(sim.shelf(founder, cell).iter().any(|(key, _)| key.slot == BOND));
    restart(&mut sim, &successors);
    sim.within(120, "it goes", |sim| group_at(sim, founder, cell).is_none_or(|(seat, _)| seat != old));
    sim.assert_promises_kept();
}

/// Four members are replaced during a pause, and the news does not reach them. Their coordinator stays online.
#[test]
fn members_that_only_believe_their_cell_to_run_do_not_call_off_its_thaw() {
    let (mut sim, cell) = world();
    let coordinator = sim.coordinator(cell).unwrap();
    let mut paused = sim.voters(cell);
    paused.sort_by_key(|voter| (*voter == coordinator, sim.voters(ROOT).contains(voter)));
    paused.truncate(4);
    paused.iter().for_each(|&voter| sim.pause(voter));
    sim.run_for(secs(20));
    let deaf = paused.clone();
    sim.intercept(move |_, _, to, packet| {
        let kinds = peer::hostile::kinds_of(&packet.head[1..]).map(|it| it.0).unwrap_or_default();
        if deaf.contains(&to) && kinds.iter().any(|kind| kind == "Message Group") {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    paused.iter().for_each(|&voter| sim.resume(voter));
    sim.run_for(secs(8));
    sim.judge();
    let mut voters = sim.voters(cell);
    assert!(voters.len() == 9 && voters.iter().all(|it| !paused.contains(it)), "the scene is not set");
    voters.sort_by_key(|voter| (*voter != coordinator, !sim.voters(ROOT).contains(voter)));

    kill(&mut sim, &voters[4..]);
    sim.run_for(secs(35));
    kill(&mut sim, &voters[1..4]);
    sim.run_for(secs(100));
    assert!(wards_of_root(&mut sim).contains(&(cell, 4)));
    restart(&mut sim, &voters[4..6]);
    sim.within(45, "the cell is thawed", |sim| sim.has_taken(Rare::Thawed, Time(0)));
    sim.assert_promises_kept();
}

#[test]
fn a_majority_that_is_together_again_does_not_wait_for_a_deposit() {
    let (mut sim, cell) = world();
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|voter| sim.voters(ROOT).contains(voter));
    let (gone, stay) = voters.split_at(5);
    // No holder is heard to have the log, as if the copies were slow.
    sim.intercept(|_, _, _, packet| {
        let kinds = peer::hostile::kinds_of(&packet.head[1..]).map(|it| it.0).unwrap_or_default();
        if kinds.iter().any(|kind| kind == "ThawTalk Held") { Verdict::Drop } else { Verdict::Pass }
    });
    kill(&mut sim, gone);
    let is_bound = |sim: &Sim, voter| sim.shelf(voter, cell).iter().any(|(key, _)| key.slot == BOND);
    sim.within(60, "four have promised", |sim| stay.iter().all(|&voter| is_bound(sim, voter)));
    sim.run_for(secs(2));
    assert!(wards_of_root(&mut sim).contains(&(cell, 0)), "the scene is not set");
    sim.restart(gone[0]);
    sim.within(3, "all are released", |sim| stay.iter().all(|&voter| !is_bound(sim, voter)));
    sim.within(5, "the cell runs", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

/// Six of the root's voters stay. Four other peers stay for half a minute more than the rest, and then four others come.
/// Returns the cells that six voters have been online for, and that are still frozen.
fn thaw_hundreds(lines: &str, between: u64, least_staying: usize) -> Vec<CellId> {
    let shape = "peers.online = 20\nworld.cell_kb = 1\nworld.cells_per_peer = 15\nworld.thaws = true";
    let mut sim = Sim::story(&format!("{shape}\n{lines}\nplayers.actions_per_s = 0.1"));
    sim.run_for(secs(20));
    let (mut stay, coordinator) = (sim.voters(ROOT), sim.coordinator(ROOT).unwrap());
    stay.sort_by_key(|voter| *voter != coordinator);
    stay.truncate(6);
    let due_among = |others: &[PeerNo]| {
        let is_due = |&cell: &CellId| {
            let among = |peers: &[PeerNo]| sim.voters(cell).iter().filter(|it| peers.contains(it)).count();
            let (stay, first, second) = (among(&stay), among(&others[..4]), among(&others[4..8]));
            stay >= least_staying && stay + first.max(second) < 5 && stay + first + second >= 6
        };
        Vec::from_iter((1..300).map(CellId).filter(is_due))
    };
    // Who stays depends on who coordinates the root, so not every eight of the others share enough cells.
    let mut others = sim.all_but(&stay);
    for _ in 0..others.len() {
        if due_among(&others).len() < 20 {
            others.rotate_left(1);
        }
    }
    let (first, second, mut due) = (&others[..4], &others[4..8], due_among(&others));
    assert!(due.len() >= 20, "the scene is not set: {}", due.len());

    kill(&mut sim, &others[4..]);
    sim.run_for(secs(30));
    kill(&mut sim, first);
    sim.run_for(secs(between));
    restart(&mut sim, second);
    sim.run_for(secs(70));
    due.retain(|&cell| !runs(&mut sim, cell));
    sim.assert_promises_kept();
    due
}

#[test]
fn half_a_minute_will_do_for_the_voters_of_hundreds_of_wards() {
    assert_eq!(thaw_hundreds("peers.uplink_mbit = [[1, 20]]", 0, 0), []);
}

#[test]
#[should_panic(expected = "known issue 175: half a minute does not do")]
fn so_it_will_on_thin_lines() {
    let frozen = thaw_hundreds("peers.uplink_mbit = [[1, 1]]", 0, 0);
    assert!(frozen.is_empty(), "known issue 175: half a minute does not do for {}", frozen.len());
}

/// Some home lines are too slow for all logs to be deposited in time, but each cell has a voter that stays.
#[test]
fn a_promise_counts_though_its_voter_has_gone_before_a_log_as_good_is_deposited() {
    assert_eq!(thaw_hundreds("", 30, 1), []);
}
