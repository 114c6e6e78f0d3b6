//! A few friends on thin lines, each of whom hosts every cell of a world that they have explored.

use std::time::Duration;

use driftmoor_sim::{Sim, Verdict};
use peer::Rare;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::telling::{Telling, secs};

pub fn explored(friends: u32, cells: u32, mbit: f32) -> Sim {
    let each = cells as f32 / friends as f32;
    let mut sim = Sim::story(&format!(
        "duration = '2h'\npeers.online = {friends}\npeers.uplink_mbit = [[1.0, {mbit}]]\n\
         world.cells_per_peer = {each}\nworld.cell_kb = 1\nworld.view_kb = 0"
    ));
    sim.run_for(secs(25));
    sim
}

/// How many cells lack a coordinator whose voters are just these peers.
pub fn unsettled(sim: &Sim, peers: &[PeerNo]) -> usize {
    let hosted = peers.iter().flat_map(|&peer| sim.peer(peer).expect("it runs").status().hosted);
    let settled = hosted.filter(|it| it.role == api::Role::Coordinator && it.voters.len() == peers.len());
    (sim.population().world().cells as usize).saturating_sub(settled.count())
}

/// Everybody plays on meanwhile.
#[track_caller]
fn settle(sim: &mut Sim, peers: &[PeerNo], seconds: u64) {
    let began = sim.now();
    while let left @ 1.. = unsettled(sim, peers) {
        println!("after {:.0?}, {left} cells are left", sim.now() - began);
        assert!(sim.now() - began < secs(seconds), "after {seconds} s, {left} cells have not settled");
        peers.iter().for_each(|&player| sim.gets_through(5, player));
        sim.run_for(secs(5));
    }
    println!("all have settled after {:.0?}", sim.now() - began);
}

/// An audit is answered only once the cell has committed an entry.
#[track_caller]
fn commits_within(sim: &mut Sim, seconds: u64, asker: PeerNo, cell: CellId) {
    let asked = sim.now();
    sim.audit_of(asker, cell);
    assert!(sim.now() - asked <= secs(seconds), "cell {cell} took {:.1?}", sim.now() - asked);
}

fn all_reboot(cells: u32, mbit: f32) {
    let mut sim = explored(8, cells, mbit);
    let (friends, began) = (sim.all_but(&[]), sim.now());
    friends.iter().for_each(|&peer| sim.crash(peer, DiskFate::UnsyncedLost));
    friends.iter().for_each(|&peer| sim.restart(peer));
    friends.iter().for_each(|&player| sim.gets_through(30, player));
    println!("everybody has saved after {:.1?}", sim.now() - began);
    assert!(sim.now() - began < secs(30));
    while friends
        .iter()
        .any(|&it| sim.peer(it).unwrap().status().hosted.iter().any(|it| it.role == api::Role::Unconfirmed))
    {
        assert!(sim.now() - began < secs(15 + (cells as f32 / 100.0 / mbit) as u64), "replicas are unconfirmed");
        let cell = CellId(cells - 1 - (sim.now() - began).as_secs() as u32);
        commits_within(&mut sim, 3, friends[1], cell);
        sim.run_for(secs(1));
    }
    settle(&mut sim, &friends, 20 + (cells as f32 / 30.0 / mbit) as u64);
    sim.assert_promises_kept();
}

#[test]
fn after_all_have_rebooted_play_resumes_first_and_then_each_of_a_thousand_cells() {
    all_reboot(1000, 1.0);
}

#[test]
fn so_it_does_with_fewer_cells_on_other_lines() {
    [(60, 1.0), (100, 1.0), (200, 0.5), (400, 10.0)].into_iter().for_each(|(cells, mbit)| all_reboot(cells, mbit));
}

#[test]
fn a_lone_voter_that_has_rebooted_opens_all_its_cells_after_one_poll() {
    let mut sim = explored(2, 600, 10.0);
    let (ann, bo) = (PeerNo(0), PeerNo(1));
    sim.leave(bo);
    settle(&mut sim, &[ann], 20);
    sim.crash(ann, DiskFate::UnsyncedLost);
    sim.restart(ann);
    sim.run_for(secs(7));
    let hosted = sim.peer(ann).unwrap().status().hosted;
    assert_eq!(hosted.iter().filter(|it| it.role == api::Role::Unconfirmed).count(), 0);
}

#[test]
fn the_death_of_the_busiest_coordinator_does_not_stop_play() {
    let mut sim = explored(8, 1000, 1.0);
    let led = |peer: &PeerNo| {
        sim.peer(*peer).unwrap().status().hosted.iter().filter(|it| it.role == api::Role::Coordinator).count()
    };
    let busiest = sim.peers().max_by_key(led).unwrap();
    sim.crash(busiest, DiskFate::Kept);
    let others = sim.all_but(&[busiest]);
    settle(&mut sim, &others, 90);
    sim.assert_promises_kept();
}

#[test]
fn seven_who_quit_together_hand_every_cell_to_the_one_who_plays_on() {
    let mut sim = explored(8, 300, 3.0);
    let (stayer, leavers) = (PeerNo(7), sim.all_but(&[PeerNo(7)]));
    leavers.iter().for_each(|&peer| sim.obey(Order::Terminate(peer)));
    let began = sim.now();
    sim.within(180, "the goodbyes end", |sim| leavers.iter().all(|&peer| !sim.is_running(peer)));
    println!("the goodbyes took {:.0?}", sim.now() - began);
    settle(&mut sim, &[stayer], 5);
    sim.assert_promises_kept();
}

#[test]
fn so_do_three_who_quit_two_seconds_apart() {
    for (cells, mbit) in [(130, 1.0), (300, 1.0), (600, 3.0)] {
        let mut sim = explored(4, cells, mbit);
        let (stayer, leavers) = (PeerNo(3), sim.all_but(&[PeerNo(3)]));
        for &leaver in &leavers {
            sim.obey(Order::Terminate(leaver));
            sim.run_for(secs(2));
        }
        sim.within(120, "the goodbyes end", |sim| leavers.iter().all(|&peer| !sim.is_running(peer)));
        settle(&mut sim, &[stayer], 5);
    }
}

#[test]
fn on_an_ordinary_line_a_dead_friend_loses_its_votes_before_the_next_dies() {
    for (cells, mbit) in [(300, 3.0), (600, 10.0)] {
        let mut sim = explored(4, cells, mbit);
        sim.crash(PeerNo(0), DiskFate::Kept);
        sim.run_for(secs(5));
        assert_eq!(unsettled(&sim, &sim.all_but(&[PeerNo(0)])), 0, "of {cells} cells");
    }
}

#[test]
fn no_cell_loses_its_coordinator_while_newcomers_take_their_seats() {
    let mut sim = explored(1, 500, 3.0);
    // These have been asked for a moment ago, and are still awake.
    let home = sim.cell_of(PeerNo(0));
    (0..400).map(CellId).filter(|&cell| Some(cell) != home).for_each(|cell| sim.travel(PeerNo(0), cell));
    let began = sim.now();
    (0..7).for_each(|_| _ = sim.join(PeerNo(0)));
    let friends = sim.all_but(&[]);
    friends.iter().for_each(|&player| sim.gets_through(15, player));
    settle(&mut sim, &friends, 300);
    assert!(!sim.has_taken(Rare::CoordinatorResigned, began));
    sim.assert_promises_kept();
}

/// The first friend's line is the thin one.
fn uneven(friends: u32, cells: u32, mbit: f64) -> Sim {
    let mut sim = explored(friends, cells, 10.0);
    sim.condition(PeerNo(0), |line| line.uplink_mbit = mbit);
    sim.run_for(secs(90));
    sim
}

fn all_but_one_quit(friends: u32, cells: u32, mbit: f64) {
    let mut sim = uneven(friends, cells, mbit);
    let leavers = sim.all_but(&[PeerNo(0)]);
    leavers.iter().for_each(|&peer| sim.obey(Order::Terminate(peer)));
    let began = sim.now();
    sim.within(300, "all have gone", |sim| leavers.iter().all(|&peer| !sim.is_running(peer)));
    println!("they have gone after {:.0?}", sim.now() - began);
    settle(&mut sim, &[PeerNo(0)], 10);
    sim.assert_promises_kept();
}

#[test]
fn friends_who_quit_together_leave_every_cell_to_one_on_a_thin_line() {
    all_but_one_quit(6, 414, 1.0);
}

#[test]
fn so_do_other_numbers_of_friends_with_other_numbers_of_cells() {
    [(4, 212, 1.0), (3, 459, 1.0), (6, 132, 1.0)]
        .into_iter()
        .for_each(|(friends, cells, mbit)| all_but_one_quit(friends, cells, mbit));
}

#[test]
fn so_do_seven_who_quit_together() {
    all_but_one_quit(8, 216, 2.0);
}

/// How many cells wait for five leavers, if the one who stays had time for only so many datagrams. It uses 39 at rest.
fn left_waiting_by_a_busy_stayer(datagrams_per_s: u32, seconds_apart: u64) -> usize {
    let (mut sim, stayer) = (uneven(6, 216, 1.0), PeerNo(0));
    let leavers = sim.all_but(&[stayer]);
    sim.starve(stayer, datagrams_per_s);
    sim.run_for(secs(10));
    sim.gets_through(5, stayer);
    for &leaver in &leavers {
        sim.obey(Order::Terminate(leaver));
        sim.run_for(secs(seconds_apart));
    }
    sim.within(400, "all have gone", |sim| leavers.iter().all(|&peer| !sim.is_running(peer)));
    sim.starve(stayer, u32::MAX);
    sim.run_for(secs(60));
    unsettled(&sim, &[stayer])
}

#[test]
fn so_do_friends_who_quit_together_while_its_machine_is_busy() {
    assert_eq!(left_waiting_by_a_busy_stayer(150, 5), 0, "the scene is not set");
    assert_eq!(left_waiting_by_a_busy_stayer(150, 0), 0, "cells wait for the leavers");
}

#[test]
#[should_panic(expected = "known issue 483")]
fn so_they_do_while_its_machine_is_busier_still() {
    for datagrams_per_s in [70, 80, 90, 100] {
        let left = left_waiting_by_a_busy_stayer(datagrams_per_s, 0);
        assert_eq!(left, 0, "known issue 483: at {datagrams_per_s} datagrams a second, cells wait for the leavers");
    }
}

fn friends_back_after_a_reboot() -> Sim {
    let mut sim = uneven(8, 448, 1.0);
    let friends = sim.all_but(&[PeerNo(0)]);
    for &friend in &friends {
        sim.obey(Order::Terminate(friend));
        sim.within(300, "it has gone", |sim| !sim.is_running(friend));
        sim.crash(friend, DiskFate::UnsyncedLost);
        sim.run_for(secs(20));
    }
    settle(&mut sim, &[PeerNo(0)], 10);
    for &friend in &friends {
        sim.restart(friend);
        sim.run_for(secs(1));
    }
    sim
}

#[test]
fn friends_who_come_back_to_a_host_on_a_thin_line_are_soon_in_play() {
    let mut sim = friends_back_after_a_reboot();
    sim.gets_through(15, PeerNo(0));
    let are_in_play = sim.run_until(secs(15), |sim| sim.peers().all(|player| sim.is_in_play(player)));
    assert!(are_in_play, "friends wait");
}

#[test]
fn meanwhile_any_cell_that_is_asked_for_saves() {
    let mut sim = friends_back_after_a_reboot();
    for nth in 1..=25 {
        commits_within(&mut sim, 5, PeerNo(0), CellId(nth * 173 % 448));
        sim.run_for(secs(3));
    }
    sim.assert_promises_kept();
}

fn eleven_back_at_a_lone_voter() -> Sim {
    let (mut sim, host) = (uneven(12, 260, 1.5), PeerNo(0));
    let friends = sim.all_but(&[host]);
    for &friend in &friends {
        sim.obey(Order::Terminate(friend));
        sim.within(300, "it has gone", |sim| !sim.is_running(friend));
        sim.run_for(secs(10));
    }
    settle(&mut sim, &[host], 30);
    for &friend in &friends {
        sim.restart(friend);
        sim.run_for(Duration::from_millis(300));
    }
    sim
}

fn all_are_in_play(sim: &Sim) -> bool {
    sim.peers().all(|player| sim.is_in_play(player))
}

#[test]
fn eleven_who_come_back_to_a_lone_voter_play_within_five_seconds() {
    assert!(eleven_back_at_a_lone_voter().run_until(secs(5), |sim| all_are_in_play(sim)), "friends wait");
}

#[test]
fn when_eleven_come_back_to_a_lone_voter_every_cell_soon_has_three() {
    let (mut sim, host) = (eleven_back_at_a_lone_voter(), PeerNo(0));
    let began = sim.now();
    sim.within(5, "all are in play", |sim| all_are_in_play(sim));
    while let Some(short) = sim.peer(host).unwrap().status().hosted.iter().rfind(|it| it.voters.len() < 3) {
        assert!(sim.now() - began < secs(90), "cell {} is short of voters", short.cell);
        commits_within(&mut sim, 5, host, short.cell);
        sim.run_for(secs(5));
    }
    sim.assert_promises_kept();
}

#[test]
fn one_of_two_hands_on_hundreds_of_votes_in_two_seconds_and_thousands_in_ten() {
    for (cells, seconds) in [(300, 2), (3000, 10)] {
        let (mut sim, stayer) = (explored(2, cells, 1.0), PeerNo(1));
        settle(&mut sim, &[PeerNo(0), stayer], 60);
        sim.run_for(secs(10));
        sim.obey(Order::Terminate(PeerNo(0)));
        sim.within(seconds, "the goodbye ends", |sim| !sim.is_running(PeerNo(0)));
        assert_eq!(unsettled(&sim, &[stayer]), 0);
    }
}

#[test]
fn a_friend_who_reads_no_bundle_holds_up_the_others_only_for_seconds() {
    let mut sim = explored(5, 200, 1.0);
    let (friends, deaf) = (sim.all_but(&[]), PeerNo(4));
    friends.iter().for_each(|&peer| sim.crash(peer, DiskFate::UnsyncedLost));
    friends.iter().for_each(|&peer| sim.restart(peer));
    sim.intercept(move |_, _, to, packet| match to == deaf && peer::hostile::is_a_bundle(&packet.head) {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    sim.run_for(secs(30));
    let hosted = sim.peer(PeerNo(0)).unwrap().status().hosted;
    assert_eq!(hosted.iter().filter(|it| it.coordinator.is_none()).count(), 0);
}

#[test]
fn a_lone_voter_who_quits_as_a_friend_joins_stays_until_he_has_every_cell() {
    let mut sim = explored(1, 340, 10.0);
    let friend = sim.join(PeerNo(0));
    sim.gets_through(10, friend);
    sim.obey(Order::Terminate(PeerNo(0)));
    sim.within(300, "she has gone", |sim| !sim.is_running(PeerNo(0)));
    settle(&mut sim, &[friend], 10);
    sim.assert_promises_kept();
}

/// `order` quits, `gap` apart, and its last comes back alone.
fn the_last_to_quit_opens_every_cell(order: &[u32], cells: u32, mbit: f32, gap: Duration) {
    let mut sim = explored(order.len() as u32, cells, mbit);
    let friends = Vec::from_iter(order.iter().copied().map(PeerNo));
    for &friend in &friends {
        sim.obey(Order::Terminate(friend));
        sim.run_for(gap);
    }
    sim.within(300, "all have gone", |sim| friends.iter().all(|&peer| !sim.is_running(peer)));
    let last = *friends.last().unwrap();
    sim.restart(last);
    sim.run_for(secs(10));
    settle(&mut sim, &[last], 30);
    sim.assert_promises_kept();
}

#[test]
fn the_later_of_two_who_quit_gets_the_votes_though_their_goodbyes_overlap() {
    for (order, cells, mbit, gap) in [([0, 1], 300, 1.0, 2), ([1, 0], 300, 1.0, 1), ([0, 1], 600, 10.0, 1)] {
        the_last_to_quit_opens_every_cell(&order, cells, mbit, secs(gap));
    }
}

#[test]
fn so_does_the_last_of_several() {
    the_last_to_quit_opens_every_cell(&[2, 0, 1], 250, 1.0, secs(1));
    the_last_to_quit_opens_every_cell(&[0, 1, 2, 3], 300, 1.0, secs(5));
    the_last_to_quit_opens_every_cell(&[4, 1, 5, 0, 3, 2], 180, 1.5, Duration::from_millis(1300));
}

#[test]
fn so_does_one_who_had_no_vote_when_the_other_began_to_leave() {
    let mut sim = explored(1, 300, 1.0);
    sim.run_for(secs(180));
    let (founder, friend) = (PeerNo(0), PeerNo(1));
    // A peer whose runs have been longer votes alone.
    sim.crash(founder, DiskFate::Kept);
    sim.restart(founder);
    assert_eq!(sim.join(founder), friend);
    sim.within(600, "he has every cell", |sim| sim.peer(friend).unwrap().status().hosted.len() == 300);
    sim.run_for(secs(30));
    assert_eq!(unsettled(&sim, &[founder]), 0, "the scene is not set");
    for leaver in [founder, friend] {
        sim.obey(Order::Terminate(leaver));
        sim.run_for(secs(2));
    }
    sim.within(300, "both have gone", |sim| !sim.is_running(founder) && !sim.is_running(friend));
    sim.restart(friend);
    sim.run_for(secs(10));
    settle(&mut sim, &[friend], 30);
    sim.assert_promises_kept();
}

#[test]
fn a_founder_who_quits_hands_every_cell_to_a_friend_who_has_only_just_joined() {
    for (cells, mbit, seconds) in [(250, 10.0, 0), (250, 10.0, 3), (120, 1.0, 1), (700, 3.0, 0)] {
        let mut sim = explored(1, cells, mbit);
        let (founder, friend) = (PeerNo(0), sim.join(PeerNo(0)));
        sim.gets_through(15, friend);
        sim.run_for(secs(seconds));
        assert!(sim.peer(friend).unwrap().status().hosted.len() < cells as usize, "the friend has them all already");
        sim.obey(Order::Terminate(founder));
        let began = sim.now();
        sim.within(10 + u64::from(cells) / 6, "the goodbye ends", |sim| !sim.is_running(founder));
        println!("{cells} cells were handed on in {:.0?}", sim.now() - began);
        settle(&mut sim, &[friend], 5);
        sim.assert_promises_kept();
    }
}
