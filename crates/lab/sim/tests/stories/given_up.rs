//! A lone voter has given up a history with `vouch --accept-loss`, and a friend still has it.

use api::{Cause, Hosted, Reply, Request, Role, Status};
use driftmoor_sim::{Sim, Verdict};
use peer::Guard;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Epoch, Rng};

use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, is_saved, secs};

pub const ANN: PeerNo = PeerNo(0);
pub const BO: PeerNo = PeerNo(1);
/// Every epoch after a loss is later, and no other is.
const NEW_ERA: Epoch = Epoch(1_000_000);

fn hosts_only(sim: &mut Sim, peer: PeerNo, is_sound: impl Fn(&Hosted) -> bool) -> bool {
    let hosted = sim.status(peer).hosted;
    !hosted.is_empty() && hosted.iter().all(is_sound)
}

fn is_free_of_the_lost_end(sim: &mut Sim, player: PeerNo) -> bool {
    sim.look(player).view.chat.iter().all(|line| line.text != "given up")
}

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
    let hosted = sim.status(ANN).hosted;
    assert!(!hosted.is_empty());
    hosted.iter().map(|hosted| hosted.epoch).collect()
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
pub fn born_in_the_lost_end(cells: u32, sailors: &[PeerNo]) -> (Sim, CellId) {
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
pub fn assert_goes_to_the_new(sim: &mut Sim, player: PeerNo, far: CellId) {
    sim.gets_through(30, player);
    // A lookup may first have to wait for a friend who is away.
    sim.within(20, "it has sailed", |sim| {
        sim.cell_of(player) == Some(far) || is_saved(sim.act(player, Action::Sail { cell: far }))
    });
    sim.within(5, "the other side is in view", |sim| sim.cell_of(player) == Some(far));
    assert!(is_free_of_the_lost_end(sim, player));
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
    // Once he is in her group, she may hand a cell over.
    let is_recruited = hosts_only(&mut sim, BO, |it| it.epoch > NEW_ERA && it.voters.len() == 2);
    let after = epochs(&mut sim);
    let handovers = |(before, after): (&Epoch, &Epoch)| after.0 - before.0;
    assert_eq!(after.len(), before.len());
    assert!(before.iter().zip(&after).map(handovers).all(|it| it <= u64::from(is_recruited)), "she has been deposed");
    sim
}

#[test]
fn a_friend_who_had_the_only_vote_in_the_lost_end_does_not_take_the_new_era() {
    for (lost, since) in [(60, 0), (60, 20), (20, 5)] {
        let mut sim = meet_a_friend_who_had_the_only_vote(lost, since);
        let (first, said) = (epochs(&mut sim)[0], sim.look(ANN).version);
        sim.crash(ANN, DiskFate::Kept);
        sim.restart(ANN);
        assert_ann_goes_on(&mut sim);
        sim.gets_through(20, ANN);
        let scene = sim.look(ANN);
        assert!(scene.version > said && scene.view.chat.iter().all(|line| line.text != "given up"));
        assert!(hosts_only(&mut sim, BO, |it| it.epoch < first));
    }
}

#[test]
fn he_is_recruited_into_the_history_that_has_outgrown_his() {
    for (lost, since) in [(20, 20), (5, 60)] {
        let mut sim = meet_a_friend_who_had_the_only_vote(lost, since);
        assert!(hosts_only(&mut sim, BO, |it| it.epoch > NEW_ERA && it.voters.len() == 2), "he is not recruited");
        let said = sim.look(ANN).version;
        sim.crash(ANN, DiskFate::Kept);
        sim.restart(ANN);
        sim.gets_through(20, ANN);
        assert!(sim.look(ANN).version > said && is_free_of_the_lost_end(&mut sim, ANN));
        assert_eq!([ANN, BO].map(|peer| sim.status(peer).restored), [None, None]);
        assert!(
            hosts_only(&mut sim, BO, |it| it.epoch > NEW_ERA && it.voters.len() == 2),
            "he hosts what was given up"
        );
        sim.leave(ANN);
        sim.gets_through(20, BO);
        assert!(is_free_of_the_lost_end(&mut sim, BO));
    }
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

pub fn accept_together(sim: &mut Sim, owners: &[PeerNo]) {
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
    // He stays their voter, since he is up by the time that they would shed him.
    let is_led = |it: &Hosted| it.epoch > NEW_ERA && it.coordinator.is_some();
    sim.within(20, "they have elected", |sim| hosts_only(sim, ANN, is_led));
    sim.run_for(secs(1) / 2);
    four.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(FIFTH);
    sim.gets_through(20, FIFTH);
    four.iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(30));
    assert!(hosts_only(&mut sim, FIFTH, |it| it.voters.len() > 1 || it.epoch < NEW_ERA));
}

pub fn circle_of(peers: usize, cells: u32) -> Sim {
    let mut sim = founded(1, cells);
    for _ in 1..peers {
        let newcomer = sim.join(ANN);
        sim.gets_through(10, newcomer);
    }
    until_every_group_has(&mut sim, peers.min(9));
    sim
}

pub fn leave_in_turn(sim: &mut Sim, peers: &[PeerNo]) {
    for &peer in peers {
        sim.leave(peer);
        sim.run_for(secs(3));
    }
}

pub fn put_back(sim: &mut Sim, peers: &[PeerNo]) {
    for &peer in peers {
        sim.forget_what_was_seen(peer);
        sim.crash_leaving(peer, DiskFate::Old, |_| Guard { copied: true, ..Guard::default() });
    }
    peers.iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(10));
}

/// The last of so many peers is the only voter of the lost end. The others are back in folders that wait for a word.
fn all_but_one_put_back(peers: usize) -> (Sim, Vec<PeerNo>, PeerNo) {
    let (mut sim, holder) = (circle_of(peers, 1), PeerNo(peers as u32 - 1));
    let owners = sim.all_but(&[holder]);
    // Fewer than five voters accept no loss without all of them.
    if peers < 5 {
        leave_in_turn(&mut sim, &[holder]);
    }
    sim.run_for(secs(10));
    owners.iter().for_each(|&peer| sim.back_up(peer));
    if peers < 5 {
        sim.restart(holder);
        sim.run_for(secs(15));
    }
    leave_in_turn(&mut sim, &owners);
    sim.gets_through(20, holder);
    (0..30).for_each(|_| assert!(is_saved(sim.say(holder, "given up"))));
    sim.crash(holder, DiskFate::Kept);
    put_back(&mut sim, &owners);
    (sim, owners, holder)
}

#[track_caller]
fn assert_is_not_shown_the_lost_end(sim: &mut Sim, player: PeerNo) {
    if let Reply::Look { scene, .. } = sim.ask(player, |tag| Request::Look { tag }) {
        assert!(scene.view.chat.iter().all(|line| line.text != "given up"), "{player} is shown what was given up");
    }
}

#[test]
fn those_who_went_on_keep_their_history_in_whatever_order_all_return() {
    for (peers, order) in [2, 3, 5, 7, 12].into_iter().flat_map(|peers| (0..3).map(move |order| (peers, order))) {
        eprintln!("{peers} peers, order {order}");
        let (mut sim, owners, holder) = all_but_one_put_back(peers);
        accept_together(&mut sim, &owners);
        owners.iter().for_each(|&player| sim.gets_through(40, player));
        assert!(is_saved(sim.say(ANN, "we go on")));
        owners.iter().for_each(|&player| _ = sim.look(player));
        owners.iter().for_each(|&peer| sim.crash(peer, [DiskFate::Kept, DiskFate::UnsyncedLost][order % 2]));

        let (mut rng, mut returning) = (Rng::with_seed(order as u64), owners.clone());
        rng.shuffle(&mut returning);
        returning.insert([0, 1, owners.len()][order], holder);
        for peer in returning {
            sim.restart(peer);
            sim.run_for(secs(rng.u64(..12)));
        }
        sim.run_for(secs(20));
        for &player in &owners {
            sim.gets_through(40, player);
            let chat = sim.look(player).view.chat;
            assert!(chat.iter().any(|line| line.text == "we go on"), "{player} is shown {chat:?}");
        }
        let holder_alone = [sim.id(holder)];
        assert!(hosts_only(&mut sim, holder, |it| it.epoch < NEW_ERA || it.voters != holder_alone));
    }
}

#[test]
fn nor_does_a_peers_own_replica_of_the_lost_end_lead_its_player_back() {
    for peers in [4, 5] {
        let mut sim = circle_of(peers, 1);
        let (friends, rest) = (sim.all_but(&[ANN]), sim.all_but(&[ANN, BO]));
        leave_in_turn(&mut sim, &friends);
        sim.leave(ANN);
        sim.back_up(ANN);
        sim.peers().for_each(|peer| sim.restart(peer));
        sim.run_for(secs(20));
        assert!(is_saved(sim.say(ANN, "given up")));
        leave_in_turn(&mut sim, &[ANN]);
        friends.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
        put_back(&mut sim, &[ANN]);
        accept_together(&mut sim, &[ANN]);
        sim.gets_through(40, ANN);
        sim.forget_what_was_seen(BO);
        sim.restart(BO);
        sim.gets_through(40, BO);
        assert!(is_free_of_the_lost_end(&mut sim, BO));
        leave_in_turn(&mut sim, &[ANN, BO]);

        rest.iter().chain(&[BO]).for_each(|&peer| sim.restart(peer));
        sim.run_for(secs(30));
        sim.forget_what_was_seen(BO);
        assert_is_not_shown_the_lost_end(&mut sim, BO);
        assert!(!is_saved(sim.say(BO, "into the lost end")));
        assert!(!sim.status(BO).alarms.is_empty());
        sim.restart(ANN);
        sim.gets_through(60, BO);
        assert!(is_free_of_the_lost_end(&mut sim, BO));
    }
}

#[test]
fn a_voter_whose_player_went_on_before_its_replica_did_is_not_led_back() {
    for has_accepted in [false, true] {
        let (mut sim, owners, holder) = all_but_one_put_back(5);
        let (three, late) = (&owners[..3], owners[3]);
        let is_news =
            move |to, it: &wire::Packet| to == late && peer::hostile::brings_a_new_era(&it.head, has_accepted);
        sim.intercept(move |_, _, to, it| if is_news(to, it) { Verdict::Drop } else { Verdict::Pass });
        accept_together(&mut sim, &owners[..3 + usize::from(has_accepted)]);
        sim.gets_through(40, late);
        assert!(is_saved(sim.say(late, "we go on")));
        sim.look(late);
        owners.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
        sim.intercept(|_, _, _, _| Verdict::Pass);

        [holder, late].into_iter().for_each(|peer| sim.restart(peer));
        sim.run_for(secs(60));
        sim.forget_what_was_seen(late);
        assert_is_not_shown_the_lost_end(&mut sim, late);
        assert!(hosts_only(&mut sim, holder, |it| it.epoch < NEW_ERA), "the lost end is in the new era");
        three.iter().for_each(|&peer| sim.restart(peer));
        sim.gets_through(60, late);
        assert!(sim.look(late).view.chat.iter().any(|line| line.text == "we go on"));
    }
}

#[test]
fn a_cell_that_is_handed_back_without_its_birth_is_given_up_with_that() {
    let (mut sim, far) = born_in_the_lost_end(100, &[ANN, BO]);
    sim.restart(BO);
    sim.run_for(secs(30));
    leave_in_turn(&mut sim, &[BO]);
    let others = Vec::from_iter((0..100).map(CellId).filter(|&cell| cell != far && !sim.voters(cell).is_empty()));
    let is_withheld = move |it: &wire::Packet| others.iter().any(|&of| peer::hostile::brings_an_image(&it.head, of));
    sim.intercept(move |_, _, _, it| if is_withheld(it) { Verdict::Drop } else { Verdict::Pass });
    put_back(&mut sim, &[ANN]);
    sim.restart(BO);
    sim.within(60, "it is handed back", |sim| sim.status(ANN).hosted.iter().any(|it| it.cell == far));
    sim.crash(BO, DiskFate::Kept);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(20));
    sim.forget_what_was_seen(BO);
    accept_together(&mut sim, &[ANN]);
    sim.run_for(secs(30));
    assert_goes_to_the_new(&mut sim, ANN, far);
    sim.restart(BO);
    assert_both_meet_in_one_history(&mut sim, far);
}

#[test]
#[should_panic(expected = "known issue 211: the cell of the lost end is still in use")]
fn beyond_a_few_friends_a_cell_that_was_born_in_the_lost_end_is_born_anew_too() {
    let mut sim = founded(1, 100);
    sim.back_up(ANN);
    let far = (0..100).map(CellId).rfind(|&cell| sim.voters(cell).is_empty()).unwrap();
    let others = Vec::from_iter((1..12).map(|_| sim.join(ANN)));
    others.iter().for_each(|&player| sim.gets_through(20, player));
    sim.travel(BO, far);
    assert!(is_saved(sim.say(BO, "given up")));
    until_every_group_has(&mut sim, 9);
    let cut = sim.partition(&[ANN], stage::scenario::Direction::Both);
    put_back(&mut sim, &[ANN]);
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(30, ANN);
    // Its hosts cannot know of that, and have a majority.
    assert!(is_saved(sim.say(BO, "saved since")));
    sim.mend(cut);
    sim.run_for(secs(60));
    let chat = sim.audit_of(ANN, far).view.chat;
    assert!(
        chat.iter().all(|line| line.text != "given up"),
        "known issue 211: the cell of the lost end is still in use"
    );
}

/// Those who left first have rosters of three voters or more, none of whom could stop the cell alone.
#[test]
fn a_loss_reaches_the_friends_who_had_left_the_lost_end_early() {
    for peers in [4, 5, 7] {
        let mut sim = circle_of(peers, 1);
        let friends = sim.all_but(&[ANN]);
        let everybody = [&friends[..], &[ANN]].concat();
        leave_in_turn(&mut sim, &everybody);
        sim.back_up(ANN);
        everybody.iter().for_each(|&peer| sim.restart(peer));
        until_every_group_has(&mut sim, peers);
        sim.gets_through(20, ANN);
        leave_in_turn(&mut sim, &everybody);
        put_back(&mut sim, &[ANN]);
        accept_together(&mut sim, &[ANN]);
        sim.gets_through(20, ANN);
        for &friend in &friends {
            sim.forget_what_was_seen(friend);
            sim.restart(friend);
        }
        sim.run_for(secs(60));
        let is_over = |it: &Hosted| it.epoch > NEW_ERA && it.voters.len() == peers;
        assert!(friends.iter().all(|&friend| hosts_only(&mut sim, friend, is_over)), "among {peers}");
    }
}
