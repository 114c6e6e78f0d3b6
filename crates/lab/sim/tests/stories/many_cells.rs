//! A few friends on thin lines, each of whom hosts every cell of a world that they have explored.

use driftmoor_sim::Sim;
use peer::Rare;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::telling::{Telling, secs};

fn explored(friends: u32, cells: u32, mbit: f32) -> Sim {
    let each = cells as f32 / friends as f32;
    let mut sim = Sim::story(&format!(
        "duration = '2h'\npeers.online = {friends}\npeers.uplink_mbit = [[1.0, {mbit}]]\n\
         world.cells_per_peer = {each}\nworld.cell_kb = 1\nworld.view_kb = 0"
    ));
    sim.run_for(secs(25));
    sim
}

/// How many cells lack a coordinator whose voters are just these peers.
fn unsettled(sim: &Sim, peers: &[PeerNo]) -> usize {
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

fn all_reboot(cells: u32, mbit: f32) {
    let mut sim = explored(8, cells, mbit);
    let (friends, began) = (sim.all_but(&[]), sim.now());
    friends.iter().for_each(|&peer| sim.crash(peer, DiskFate::UnsyncedLost));
    friends.iter().for_each(|&peer| sim.restart(peer));
    friends.iter().for_each(|&player| sim.gets_through(30, player));
    println!("everybody has saved after {:.1?}", sim.now() - began);
    assert!(sim.now() - began < secs(30));
    settle(&mut sim, &friends, 20 + (cells as f32 / 5.0 / mbit) as u64);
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
fn the_death_of_the_busiest_coordinator_does_not_stop_play() {
    let mut sim = explored(8, 1000, 1.0);
    let led = |peer: &PeerNo| {
        sim.peer(*peer).unwrap().status().hosted.iter().filter(|it| it.role == api::Role::Coordinator).count()
    };
    let busiest = sim.peers().max_by_key(led).unwrap();
    sim.crash(busiest, DiskFate::Kept);
    let others = sim.all_but(&[busiest]);
    settle(&mut sim, &others, 220);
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
