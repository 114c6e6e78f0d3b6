//! One key on two machines that both run.

use std::time::Duration;

use driftmoor_sim::{Folder, Loopback, Sim};
use rules::Action;
use stage::PeerNo;

use crate::telling::secs;

const FIRST: usize = 0;
const BO: usize = 1;
const CY: usize = 2;
const SECOND: usize = 3;

/// Ada's first machine is always on. Her second has only her key and an invite, and has yet to start.
fn world(seed: u64) -> Loopback {
    let keys = "peers.online = 3\npeers.always_on = 1\nworld.cells_per_peer = 2\nworld.cell_kb = 10";
    let mut sim = Sim::story(&format!("seed = {seed}\n{keys}"));
    sim.run_for(secs(10));
    let invite = Some(sim.invite(PeerNo(1)));
    let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
    let (records, chunks, guard) = Default::default();
    let addr = ([192, 0, 2, 1], 7470).into();
    peers.add(Folder { addr, invite, records, chunks, guard, ..peers.folder(FIRST).clone() });
    peers.set_always_on(FIRST);
    peers.start(&[FIRST, BO, CY]);
    peers.run_for(secs(25));
    peers
}

fn cy_comes_and_goes(peers: &mut Loopback) {
    for round in 0..6 {
        peers.leave(&[CY]);
        peers.run_for(Duration::from_millis(3000 + 370 * round));
        peers.start(&[CY]);
        peers.run_for(Duration::from_millis(5000 - 290 * round));
    }
}

#[track_caller]
fn assert_every_cell_answers(peers: &mut Loopback) {
    for cell in (0..peers.folder(BO).world.cells).map(wire::CellId) {
        let is_audit = |reply| matches!(reply, api::Reply::Audit { .. }).then_some(());
        peers.ask(BO, |tag| api::Request::Audit { tag, cell }, is_audit).unwrap();
    }
    peers.save(BO, Action::Say { text: "still here".into() }).unwrap();
}

#[test]
fn a_second_machine_takes_no_seat_from_the_first_while_friends_come_and_go() {
    for seed in 1..=4 {
        let mut peers = world(seed);
        peers.start(&[SECOND]);
        peers.run_for(secs(seed));
        cy_comes_and_goes(&mut peers);
        assert_every_cell_answers(&mut peers);
        peers.kill(&[SECOND]);
        peers.leave(&[CY]);
        assert_every_cell_answers(&mut peers);
        assert_eq!(peers.status(FIRST).restored, None);
    }
}

#[test]
fn nor_does_one_that_was_given_the_logs_while_the_first_was_down() {
    for seed in 1..=4 {
        let mut peers = world(seed);
        peers.leave(&[CY]);
        peers.run_for(secs(5));
        peers.kill(&[FIRST]);
        peers.start(&[SECOND]);
        peers.run_for(secs(20));
        assert!(!peers.status(SECOND).hosted.is_empty());
        peers.start(&[FIRST]);
        peers.run_for(secs(10 + seed));
        peers.start(&[CY]);
        peers.run_for(secs(4));
        cy_comes_and_goes(&mut peers);
        assert_every_cell_answers(&mut peers);
    }
}

#[test]
fn a_second_machine_gets_into_a_cell_that_the_first_coordinates() {
    for (online, seed) in [3, 4, 5, 9].into_iter().flat_map(|online| (1..=3).map(move |seed| (online, seed))) {
        let mut sim = Sim::story(&format!(
            "seed = {seed}\npeers.online = {online}\nworld.cells_per_peer = 2\nworld.cell_kb = 10"
        ));
        sim.run_for(secs(10));
        let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
        peers.start(&peers.everybody());
        peers.run_for(secs(25));
        let api::Scene { cell, coordinator, .. } = peers.look(0).unwrap();
        let first = peers.everybody().into_iter().find(|&it| Some(peers.id(it)) == coordinator).unwrap();
        if peers.look(first).unwrap().cell != cell {
            peers.save(first, Action::Sail { cell }).unwrap();
        }
        let (records, chunks, guard) = Default::default();
        let (addr, invite) = (([192, 0, 2, 1], 7470).into(), Some(sim.invite(PeerNo(u32::from(first == 0)))));
        peers.add(Folder { addr, invite, records, chunks, guard, ..peers.folder(first).clone() });
        peers.start(&[online]);
        let began = peers.date();
        for _ in 0..10 {
            peers.save(online, Action::Say { text: "from the second".into() }).unwrap();
            peers.run_for(secs(3));
        }
        let waited = peers.date() - began - secs(30);
        assert!(waited < secs(20), "among {online}, with seed {seed}, it waited {waited:?} in all");
    }
}

#[test]
#[should_panic(
    expected = "known issue 433: a seat that the second machine has used puts the first's whole disk in doubt"
)]
fn nor_does_one_that_stood_in_for_the_first_as_one_of_two_voters() {
    let voters = |peers: &Loopback, peer| Vec::from_iter(peers.status(peer).hosted.iter().map(|it| it.voters.len()));
    // The first dies while it votes alone in some cells, and beside Bo in others.
    let freezes = |seed| {
        let mut peers = world(seed);
        peers.kill(&[CY]);
        while !voters(&peers, FIRST).contains(&1) {
            peers.run_for(Duration::from_millis(5));
        }
        peers.kill(&[FIRST]);
        peers.start(&[SECOND, CY]);
        peers.run_for(secs(40));
        peers.leave(&[SECOND]);
        peers.start(&[FIRST]);
        peers.run_for(secs(60));
        peers.status(BO).hosted.iter().any(|it| it.coordinator.is_none())
    };
    assert!(
        !(1..20).any(freezes),
        "known issue 433: a seat that the second machine has used puts the first's whole disk in doubt"
    );
}
