//! A lone voter has given up a history with `vouch --accept-loss`, and a friend still has it.

use api::{Request, Role};
use driftmoor_sim::Sim;
use peer::Guard;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::Epoch;

use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

fn backed_up_by_a_lone_voter() -> Sim {
    let mut sim = world_of(2);
    [BO, ANN].into_iter().for_each(|peer| sim.leave(peer));
    sim.back_up(ANN);
    sim.restart(ANN);
    sim
}

/// Bo sees a history grow long, and leaves.
fn play_together(sim: &mut Sim) {
    sim.restart(BO);
    sim.gets_through(20, BO);
    (0..60).for_each(|_| sim.gets_through(10, ANN));
    sim.run_for(secs(3));
    sim.leave(BO);
}

fn go_back_to_the_backup(sim: &mut Sim) {
    sim.crash_leaving(ANN, DiskFate::Old, |_| Guard { copied: true, ..Guard::default() });
    accept_the_loss(sim);
    assert_ann_goes_on(sim);
}

fn accept_the_loss(sim: &mut Sim) {
    sim.restart(ANN);
    sim.run_for(secs(10));
    sim.ask(ANN, |tag| Request::Vouch { tag, accept_loss: true });
}

fn epochs(sim: &mut Sim) -> Vec<Epoch> {
    sim.status(ANN).hosted.iter().map(|hosted| hosted.epoch).collect()
}

/// Her player has seen what was lost, and plays no more.
#[track_caller]
fn assert_ann_goes_on(sim: &mut Sim) {
    sim.run_for(secs(20));
    let status = sim.status(ANN);
    assert_eq!(status.restored, None);
    assert!(!status.hosted.is_empty() && status.hosted.iter().all(|hosted| hosted.role == Role::Coordinator));
}

#[test]
fn a_history_that_was_given_up_does_not_outdate_the_folder_that_went_on() {
    for (fate, friend_stays_up) in [(DiskFate::Kept, false), (DiskFate::UnsyncedLost, false), (DiskFate::Kept, true)] {
        let mut sim = backed_up_by_a_lone_voter();
        play_together(&mut sim);
        if friend_stays_up {
            // As a guest, so that its player remembers what it has seen.
            sim.restart(BO);
            sim.limit(BO, peer::Limits { disk: Some(0), upload_kbit: None });
            sim.gets_through(20, BO);
            sim.run_for(secs(30));
            sim.pause(BO);
        }
        go_back_to_the_backup(&mut sim);
        sim.crash(ANN, fate);
        if friend_stays_up {
            sim.resume(BO)
        } else {
            sim.restart(BO)
        }
        sim.run_for(secs(2));
        sim.restart(ANN);
        assert_ann_goes_on(&mut sim);
    }
}

#[test]
fn each_loss_from_one_backup_begins_a_later_era_than_the_last() {
    let mut sim = backed_up_by_a_lone_voter();
    let mut before = Vec::new();
    for _ in 0..6 {
        go_back_to_the_backup(&mut sim);
        let epochs = epochs(&mut sim);
        assert!(before.iter().zip(&epochs).all(|(old, new)| old < new), "{before:?}, and then {epochs:?}");
        before = epochs;
    }
}

fn put_the_clock_back(sim: &mut Sim, hours: i64) {
    sim.condition(ANN, |machine| machine.clock_offset.micros = -hours * 3_600_000_000);
}

#[test]
fn a_second_loss_begins_a_later_era_though_the_clock_has_been_put_back() {
    let mut sim = backed_up_by_a_lone_voter();
    let mut before = Vec::new();
    for hours in [0, 1, 100, 2, 100_000] {
        put_the_clock_back(&mut sim, hours);
        // The counter is outside the folder, and stays.
        sim.crash_leaving(ANN, DiskFate::Old, |guard| Guard { mark: None, copied: true, ..guard });
        accept_the_loss(&mut sim);
        assert_ann_goes_on(&mut sim);
        assert!(before.iter().zip(epochs(&mut sim)).all(|(&old, new)| old < new), "{hours} hours back");
        before = epochs(&mut sim);
    }
}

/// Bo has the history of the first loss, and is away at the second.
fn second_loss_on_another_machine_whose_clock_is_behind() -> (Sim, Epoch) {
    let mut sim = backed_up_by_a_lone_voter();
    go_back_to_the_backup(&mut sim);
    sim.restart(BO);
    sim.run_for(secs(60));
    sim.leave(BO);
    let first = epochs(&mut sim).into_iter().max().unwrap();
    put_the_clock_back(&mut sim, 100);
    go_back_to_the_backup(&mut sim);
    (sim, first)
}

#[test]
#[should_panic(expected = "known issue 136: the later loss passes for the earlier")]
fn so_it_does_on_another_machine_with_nobody_in_reach() {
    let (mut sim, first) = second_loss_on_another_machine_whose_clock_is_behind();
    assert!(first < epochs(&mut sim)[0], "known issue 136: the later loss passes for the earlier");
}

#[test]
fn a_loss_that_is_accepted_beside_a_friend_begins_a_later_era_than_the_friend_knows() {
    let (mut sim, first) = second_loss_on_another_machine_whose_clock_is_behind();
    sim.crash(ANN, DiskFate::Kept);
    sim.restart(BO);
    accept_the_loss(&mut sim);
    // Bo's objection voids the first word.
    sim.run_for(secs(30));
    sim.ask(ANN, |tag| Request::Vouch { tag, accept_loss: true });
    assert_ann_goes_on(&mut sim);
    assert!(epochs(&mut sim).into_iter().all(|epoch| first < epoch));
    sim.crash(ANN, DiskFate::Kept);
    sim.restart(ANN);
    assert_ann_goes_on(&mut sim);
}
