//! A lone voter has given up a history with `vouch --accept-loss`, and a friend still has it.

use api::{Cause, Hosted, Request, Role, Status};
use driftmoor_sim::Sim;
use peer::Guard;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Epoch};

use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, is_saved, secs};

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
    let before = sim.status(ANN).hosted;
    sim.crash(ANN, DiskFate::Kept);
    sim.restart(ANN);
    // Bo has been recruited into the history that went on, so either may be elected.
    sim.run_for(secs(20));
    let status = sim.status(ANN);
    assert_eq!(status.restored, None);
    let goes_on = |it: &Hosted| it.role != Role::Unconfirmed && it.coordinator.is_some() && first < it.epoch;
    assert!(!status.hosted.is_empty() && status.hosted.iter().all(goes_on));
    for was in before {
        let now = status.hosted.iter().find(|it| it.cell == was.cell).expect("she still hosts it");
        let led = sim.status(sim.number(now.coordinator.unwrap())).hosted;
        assert!(now.epoch >= was.epoch);
        assert!(led.iter().any(|it| (it.cell, it.role, it.epoch) == (now.cell, Role::Coordinator, now.epoch)));
    }
}

/// Ann is the only voter in her backup. Since then `sailors` have gone to a cell that nobody had entered, and Bo has left.
fn born_in_the_lost_end(cells: u32, sailors: &[PeerNo]) -> (Sim, CellId) {
    let mut sim = founded(1, cells);
    sim.join(ANN);
    sim.gets_through(5, BO);
    until_every_group_has(&mut sim, 2);
    [BO, ANN].into_iter().for_each(|peer| sim.leave(peer));
    sim.back_up(ANN);
    sim.restart(ANN);
    let far = (0..cells).map(CellId).rfind(|&cell| sim.voters(cell).is_empty()).unwrap();
    lose_an_evening_in(&mut sim, far, sailors);
    (sim, far)
}

fn lose_an_evening_in(sim: &mut Sim, far: CellId, sailors: &[PeerNo]) {
    sim.restart(BO);
    sim.gets_through(20, BO);
    for &player in sailors {
        sim.gets_through(20, player);
        sim.travel(player, far);
    }
    (0..60).for_each(|_| assert!(is_saved(sim.say(ANN, "given up"))));
    sim.run_for(secs(3));
    sim.leave(BO);
}

/// The players start afresh, as they do once they have been told `set_back`.
fn give_up_the_evening(sim: &mut Sim) {
    [ANN, BO].into_iter().for_each(|player| sim.forget_what_was_seen(player));
    go_back_to_the_backup(sim);
}

#[track_caller]
fn assert_goes_to_the_new(sim: &mut Sim, player: PeerNo, far: CellId) {
    sim.gets_through(30, player);
    // A lookup may first have to wait for a friend who is away.
    sim.within(20, "it has sailed", |sim| {
        sim.cell_of(player) == Some(far) || is_saved(sim.act(player, Action::Sail { cell: far }))
    });
    sim.within(5, "the other side is in view", |sim| sim.cell_of(player) == Some(far));
    assert!(sim.look(player).view.chat.iter().all(|line| line.text != "given up"));
}

#[track_caller]
fn assert_both_meet_in_one_history(sim: &mut Sim, far: CellId) {
    sim.run_for(secs(20));
    assert_eq!(sim.status(ANN).restored, None);
    [ANN, BO].into_iter().for_each(|player| assert_goes_to_the_new(sim, player, far));
    assert_eq!(sim.audit_of(BO, far).ledger.avatars.len(), 2);
    sim.within(60, "Bo hosts the history that went on", |sim| {
        let [anns, bos] = [ANN, BO].map(|peer| sim.status(peer));
        let epochs = |status: &Status| Vec::from_iter(status.hosted.iter().map(|it| (it.cell, it.epoch)));
        bos.waiting.is_empty() && epochs(&anns) == epochs(&bos)
    });
    sim.leave(ANN);
    sim.gets_through(10, BO);
}

#[test]
fn a_cell_that_was_born_in_the_lost_end_is_not_taken_back_from_a_friend() {
    // In the larger world it is a grandchild of the root.
    for (cells, sailors) in [(100, &[ANN][..]), (2000, &[ANN]), (100, &[ANN, BO]), (2000, &[ANN, BO])] {
        let (mut sim, far) = born_in_the_lost_end(cells, sailors);
        give_up_the_evening(&mut sim);
        sim.restart(BO);
        assert_both_meet_in_one_history(&mut sim, far);
    }
}

#[test]
fn a_cell_that_is_born_again_is_not_outdated_by_its_first_birth() {
    for (cells, losses, restarts) in [(100, 1, true), (100, 1, false), (2000, 1, true), (100, 2, true)] {
        let (mut sim, far) = born_in_the_lost_end(cells, &[ANN, BO]);
        for _ in 1..losses {
            give_up_the_evening(&mut sim);
            lose_an_evening_in(&mut sim, far, &[ANN, BO]);
        }
        give_up_the_evening(&mut sim);
        assert_goes_to_the_new(&mut sim, ANN, far);
        if restarts {
            sim.crash(ANN, DiskFate::Kept);
        }
        sim.restart(BO);
        sim.run_for(secs(2));
        if restarts {
            sim.restart(ANN);
        }
        assert_both_meet_in_one_history(&mut sim, far);
    }
}

#[test]
fn a_friend_who_stayed_up_is_told_of_two_histories_and_plays_after_a_restart() {
    let (mut sim, far) = born_in_the_lost_end(100, &[ANN, BO]);
    sim.restart(BO);
    sim.gets_through(20, BO);
    sim.run_for(secs(30));
    sim.pause(BO);
    give_up_the_evening(&mut sim);
    sim.resume(BO);
    sim.run_for(secs(30));
    let waiting = sim.status(BO).waiting;
    assert!(waiting.iter().any(|it| it.stops_play && it.cause == Cause::TwoHistories), "{waiting:?}");
    sim.leave(BO);
    sim.forget_what_was_seen(BO);
    sim.restart(BO);
    assert_both_meet_in_one_history(&mut sim, far);
}

#[test]
fn a_friend_who_runs_the_lost_end_alone_keeps_it_and_leads_nobody_into_a_cell_that_was_born_there() {
    let (mut sim, far) = born_in_the_lost_end(100, &[ANN]);
    sim.restart(BO);
    sim.run_for(secs(30));
    for peer in [ANN, BO] {
        sim.leave(peer);
        sim.run_for(secs(5));
    }
    sim.restart(ANN);
    give_up_the_evening(&mut sim);
    // He has passed his poll by the time that they meet.
    sim.pause(ANN);
    sim.restart(BO);
    sim.gets_through(20, BO);
    sim.resume(ANN);
    sim.run_for(secs(30));
    assert_goes_to_the_new(&mut sim, ANN, far);
    let kept = sim.status(BO).hosted.into_iter().find(|it| it.cell == far).unwrap();
    assert!(kept.epoch < epochs(&mut sim)[0]);
}

#[test]
fn a_friend_who_may_yet_go_on_with_a_third_keeps_the_lost_end_and_is_told_why_it_waits() {
    let mut sim = backed_up_by_a_lone_voter();
    sim.restart(BO);
    sim.gets_through(20, ANN);
    let cy = sim.join(ANN);
    sim.gets_through(20, cy);
    until_every_group_has(&mut sim, 3);
    [BO, cy].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    give_up_the_evening(&mut sim);
    sim.restart(BO);
    sim.run_for(secs(40));
    let status = sim.status(BO);
    assert!(status.hosted.iter().any(|it| it.voters.len() == 3));
    assert!(status.waiting.iter().any(|it| it.cause == Cause::TwoHistories), "{:?}", status.waiting);
    assert!(status.waiting.iter().all(|it| it.cause != Cause::Unknown), "{:?}", status.waiting);
    sim.gets_through(20, BO);
}

#[test]
fn two_voters_who_give_up_an_end_together_give_up_its_births() {
    let mut sim = founded(1, 100);
    sim.join(ANN);
    sim.gets_through(5, BO);
    until_every_group_has(&mut sim, 2);
    sim.run_for(secs(10));
    [ANN, BO].into_iter().for_each(|peer| sim.back_up(peer));
    let (cy, far) = (sim.join(ANN), CellId(99));
    sim.gets_through(20, cy);
    sim.travel(ANN, far);
    assert!(is_saved(sim.say(ANN, "given up")));
    until_every_group_has(&mut sim, 3);
    sim.leave(cy);
    for peer in [ANN, BO] {
        sim.crash_leaving(peer, DiskFate::Old, |_| Guard { copied: true, ..Guard::default() });
    }
    [ANN, BO, cy].into_iter().for_each(|player| sim.forget_what_was_seen(player));
    sim.restart(BO);
    accept_the_loss(&mut sim);
    sim.ask(BO, |tag| Request::Vouch { tag, accept_loss: true });
    sim.gets_through(30, ANN);
    sim.restart(cy);
    sim.run_for(secs(30));
    [ANN, BO, cy].into_iter().for_each(|player| assert_goes_to_the_new(&mut sim, player, far));
    assert_eq!(sim.status(ANN).restored, None);
}

/// Each has the other as a learner, so their groups talk. So many actions were lost, and so many have been saved since.
fn meet_a_friend_who_had_the_only_vote(lost: u32, since: u32) -> Sim {
    let mut sim = backed_up_by_a_lone_voter();
    sim.restart(BO);
    [BO, ANN].into_iter().for_each(|player| sim.gets_through(20, player));
    (0..lost).for_each(|_| assert!(is_saved(sim.say(ANN, "given up"))));
    sim.run_for(secs(3));
    [ANN, BO].into_iter().for_each(|peer| sim.leave(peer));
    give_up_the_evening(&mut sim);
    (0..=since).for_each(|_| sim.gets_through(20, ANN));
    let before = epochs(&mut sim);
    sim.restart(BO);
    sim.run_for(secs(30));
    assert_eq!(epochs(&mut sim), before, "she has been deposed");
    sim
}

#[test]
fn a_friend_who_had_the_only_vote_in_the_lost_end_does_not_take_the_new_era() {
    for (lost, since) in [(60, 0), (20, 20), (5, 60)] {
        let mut sim = meet_a_friend_who_had_the_only_vote(lost, since);
        let (first, said) = (epochs(&mut sim)[0], sim.look(ANN).version);
        sim.crash(ANN, DiskFate::Kept);
        sim.restart(ANN);
        assert_ann_goes_on(&mut sim);
        sim.gets_through(20, ANN);
        let scene = sim.look(ANN);
        assert!(scene.version > said && scene.view.chat.iter().all(|line| line.text != "given up"));
        assert!(sim.status(BO).hosted.iter().all(|it| it.epoch < first));
    }
}

#[test]
#[should_panic(expected = "known issue 197: he hosts only what was given up")]
fn he_is_recruited_into_the_history_that_has_outgrown_his() {
    let mut sim = meet_a_friend_who_had_the_only_vote(5, 60);
    sim.run_for(secs(120));
    let (first, bos) = (epochs(&mut sim)[0], sim.status(BO).hosted);
    assert!(bos.iter().any(|it| it.epoch >= first), "known issue 197: he hosts only what was given up");
}

const FIFTH: PeerNo = PeerNo(4);

/// Four of five voters have backups from before the fifth saved sixty actions, with them or, if they have left, alone.
fn four_old_folders(have_left: bool) -> (Sim, Vec<PeerNo>) {
    let mut sim = world_of(5);
    let four = sim.all_but(&[FIFTH]);
    four.iter().for_each(|&peer| sim.back_up(peer));
    for &peer in four.iter().filter(|_| have_left) {
        sim.leave(peer);
        sim.run_for(secs(3));
    }
    (0..60).for_each(|_| sim.gets_through(10, FIFTH));
    sim.crash(FIFTH, DiskFate::Kept);
    for &peer in &four {
        sim.forget_what_was_seen(peer);
        sim.crash_leaving(peer, DiskFate::Old, |_| Guard { copied: true, ..Guard::default() });
    }
    four.iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(10));
    (sim, four)
}

fn accept_together(sim: &mut Sim, owners: &[PeerNo]) {
    owners.iter().for_each(|&peer| _ = sim.ask(peer, |tag| Request::Vouch { tag, accept_loss: true }));
}

#[test]
fn a_loss_that_too_few_have_accepted_does_not_shut_out_the_current_log() {
    let (mut sim, four) = four_old_folders(false);
    accept_together(&mut sim, &four[..2]);
    sim.run_for(secs(15));
    four[2..].iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(FIFTH);
    sim.gets_through(40, FIFTH);
}

#[test]
fn the_only_voter_of_the_lost_end_takes_no_era_from_a_canvass() {
    let (mut sim, four) = four_old_folders(true);
    accept_together(&mut sim, &four);
    let first = Epoch(1_000_000);
    // He stays their voter, since he is up by the time that they would shed him.
    let is_led = |it: &Hosted| it.epoch > first && it.coordinator.is_some();
    sim.within(20, "they have elected", |sim| sim.status(ANN).hosted.iter().all(is_led));
    sim.run_for(secs(1) / 2);
    four.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(FIFTH);
    sim.gets_through(20, FIFTH);
    four.iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(30));
    assert!(sim.status(FIFTH).hosted.iter().all(|it| it.voters.len() > 1 || it.epoch < first));
}
