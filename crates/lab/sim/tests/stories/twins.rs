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

/// The first machine dies while it votes alone in some cells, and beside Bo in others. The second then plays for a while.
fn stand_in(peers: &mut Loopback) {
    the_first_dies(peers);
    the_second_plays(peers, &[SECOND, CY]);
}

fn the_first_dies(peers: &mut Loopback) {
    let voters = |peers: &Loopback| Vec::from_iter(peers.status(FIRST).hosted.iter().map(|it| it.voters.len()));
    peers.kill(&[CY]);
    while !voters(peers).contains(&1) {
        peers.run_for(Duration::from_millis(5));
    }
    peers.kill(&[FIRST]);
}

fn the_second_plays(peers: &mut Loopback, starters: &[usize]) {
    peers.start(starters);
    peers.run_for(secs(40));
    peers.leave(&[SECOND]);
}

#[track_caller]
fn assert_none_is_frozen(peers: &Loopback, seed: u64) {
    let all_run = peers.status(BO).hosted.iter().all(|it| it.coordinator.is_some());
    assert!(all_run, "known issue 433: the first machine passes for an old copy, with seed {seed}");
}

#[test]
fn nor_does_one_that_stood_in_for_the_first_as_one_of_two_voters() {
    for seed in 1..20 {
        let mut peers = world(seed);
        stand_in(&mut peers);
        peers.start(&[FIRST]);
        peers.run_for(secs(60));
        assert_none_is_frozen(&peers, seed);
        assert_every_cell_answers(&mut peers);
        assert_eq!(peers.status(FIRST).restored, None);
    }
}

#[test]
#[should_panic(expected = "known issue 433: the first machine passes for an old copy")]
fn nor_if_the_first_has_rebooted_and_meets_the_other_voter_only_after_another_restart() {
    for seed in 1..=8 {
        let mut peers = world(seed);
        stand_in(&mut peers);
        peers.leave(&[BO]);
        peers.cut_the_power(&[FIRST]);
        peers.start(&[FIRST]);
        peers.run_for(secs(20));
        peers.cut_the_power(&[FIRST]);
        peers.start(&[FIRST, BO]);
        peers.run_for(secs(60));
        assert_none_is_frozen(&peers, seed);
        assert_every_cell_answers(&mut peers);
        assert_eq!(peers.status(FIRST).restored, None, "with seed {seed}");
    }
}

fn vouch_for_the_first(peers: &mut Loopback) {
    let is_answer = |reply| matches!(reply, api::Reply::Vouched { .. }).then_some(());
    peers.ask(FIRST, |tag| api::Request::Vouch { tag, accept_loss: false }, is_answer).unwrap();
    peers.run_for(secs(40));
}

#[track_caller]
fn assert_the_first_is_not_locked(peers: &mut Loopback) {
    vouch_for_the_first(peers);
    let status = peers.status(FIRST);
    let is_locked = status.restored.is_some() && status.hosted.iter().any(|it| it.coordinator.is_none());
    assert!(!is_locked, "known issue 1561: the first machine stays locked, though its owner vouches");
    assert_every_cell_answers(peers);
}

#[test]
#[should_panic(expected = "known issue 1561: the first machine stays locked")]
fn nor_if_the_first_meets_only_a_friend_who_was_away_during_the_stand_in() {
    let mut peers = world(1);
    the_first_dies(&mut peers);
    the_second_plays(&mut peers, &[SECOND]);
    peers.start(&[CY]);
    peers.run_for(secs(20));
    peers.leave(&[BO]);
    peers.start(&[FIRST]);
    peers.run_for(secs(20));
    peers.start(&[BO]);
    peers.run_for(secs(20));
    assert_the_first_is_not_locked(&mut peers);
}

#[test]
#[should_panic(expected = "known issue 1561: the first machine stays locked")]
fn nor_if_both_folders_are_from_before_there_were_ids() {
    let mut peers = world(1);
    let stamp = peer::Key { slot: 0, ..peer::stored::friends_key() };
    let records = [(stamp, peers.folder(FIRST).records[&stamp].clone())].into();
    peers.roll_back(SECOND, Folder { records, ..peers.folder(SECOND).clone() });
    the_first_dies(&mut peers);
    peers.predate_serials(&[FIRST, BO, CY]);
    the_second_plays(&mut peers, &[BO, SECOND, CY]);
    peers.start(&[FIRST]);
    peers.run_for(secs(20));
    assert_the_first_is_not_locked(&mut peers);
}

#[test]
fn after_a_reboot_its_owners_word_opens_it() {
    for seed in 1..=8 {
        let mut peers = world(seed);
        stand_in(&mut peers);
        peers.cut_the_power(&[FIRST]);
        peers.start(&[FIRST]);
        peers.run_for(secs(20));
        vouch_for_the_first(&mut peers);
        assert_every_cell_answers(&mut peers);
        assert_eq!(peers.status(FIRST).restored, None, "with seed {seed}");
    }
}

#[test]
fn but_a_disk_that_goes_back_to_before_that_is_still_found_to_be_old() {
    for seed in 1..=4 {
        let mut peers = world(seed);
        stand_in(&mut peers);
        let addr = ([192, 0, 2, 2], 7470).into();
        let old = Folder { addr, guard: Default::default(), ..peers.folder(FIRST).clone() };
        peers.start(&[FIRST]);
        peers.run_for(secs(30));
        peers.leave(&[CY]);
        peers.leave(&[BO]);
        peers.kill(&[FIRST]);
        peers.add(old);
        peers.start(&[BO, CY, SECOND + 1]);
        peers.run_for(secs(60));
        let status = peers.status(SECOND + 1);
        assert!(status.restored.is_some() && status.hosted.iter().all(|it| it.coordinator.is_none()), "{status:?}");
    }
}

/// No friend sees what the first machine saves once it is back. What the second has left in the logs must not excuse the old disk.
#[test]
fn nor_does_such_a_disk_open_a_cell_in_which_the_first_went_on_unseen() {
    let coordinated = |peers: &Loopback, peer| {
        let is_own = |coordinator| coordinator == Some(peers.id(peer));
        Vec::from_iter(peers.status(peer).hosted.iter().filter(|it| is_own(it.coordinator)).map(|it| it.cell))
    };
    let mut saves = 0;
    for seed in 1..=4 {
        let mut peers = world(seed);
        stand_in(&mut peers);
        let addr = ([192, 0, 2, 2], 7470).into();
        let old = Folder { addr, guard: Default::default(), ..peers.folder(FIRST).clone() };
        peers.kill(&[BO, CY]);
        peers.start(&[FIRST]);
        peers.run_for(secs(60));
        let went_on = coordinated(&peers, FIRST);
        assert!(!went_on.is_empty(), "the scene is not set");
        // The player may be in a cell that waits for Bo.
        saves += usize::from(peers.save(FIRST, Action::Say { text: "unseen".into() }).is_ok());
        peers.kill(&[FIRST]);
        peers.add(old);
        peers.start(&[BO, CY, SECOND + 1]);
        peers.run_for(secs(60));
        let hosted = peers.status(SECOND + 1).hosted;
        let opened = Vec::from_iter(hosted.iter().filter(|it| it.coordinator.is_some()).map(|it| it.cell));
        assert!(!opened.iter().any(|it| went_on.contains(it)), "with seed {seed}, {opened:?} run from an old disk");
    }
    assert!(saves > 0, "the scene is not set");
}

/// All four come and go, often within the moment in which votes change hands. Then each of Ada's machines runs by itself.
fn after_comings_and_goings(seed: u64) -> Loopback {
    let (mut peers, mut dice) = (world(seed), wire::Rng::with_seed(seed));
    let mut runs = [true, true, true, false];
    for _ in 0..14 {
        let peer = dice.usize(..runs.len());
        match (runs[peer], dice.u8(..3)) {
            (false, _) => peers.start(&[peer]),
            (true, 0) => peers.leave(&[peer]),
            (true, _) => peers.kill(&[peer]),
        }
        runs[peer] = !runs[peer];
        let most_ms = [300, 3_000, 30_000][dice.usize(..3)];
        peers.run_for(Duration::from_millis(dice.u64(..most_ms)));
    }
    peers.kill(&Vec::from_iter([FIRST, SECOND].into_iter().filter(|&it| runs[it])));
    peers.start(&Vec::from_iter([BO, CY].into_iter().filter(|&it| !runs[it])));
    for machine in [FIRST, SECOND] {
        peers.start(&[machine]);
        peers.run_for(secs(60));
        peers.leave(&[machine]);
    }
    peers.start(&[FIRST]);
    peers.run_for(secs(60));
    peers
}

#[test]
fn no_cell_stays_frozen_however_two_machines_come_and_go() {
    let is_frozen = |&seed: &u64| {
        let hosted = after_comings_and_goings(seed).status(BO).hosted;
        hosted.iter().any(|it| it.coordinator.is_none())
    };
    assert_eq!((1..=40).chain([173, 190]).find(is_frozen), None);
}
