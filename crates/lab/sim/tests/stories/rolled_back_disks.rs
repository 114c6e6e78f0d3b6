//! A whole disk goes back to a snapshot, and a friend knows better of only some of its cells.

use api::{Restored, Role};
use driftmoor_sim::{Sim, Verdict};
use peer::{Guard, Limits, hostile};
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::CellId;

use crate::old_folders::{a_voter_and_a_learner, drop_all_after, vouch};
use crate::small_worlds::{founded, until_every_group_has};
use crate::telling::{Telling, is_saved, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

pub fn sail(sim: &mut Sim, player: PeerNo, cell: CellId) {
    sim.within(20, "the player has sailed", |sim| is_saved(sim.act(player, Action::Sail { cell })));
    sim.within(5, "the other side is in view", |sim| sim.cell_of(player) == Some(cell));
}

pub fn unborn(sim: &Sim) -> CellId {
    (0..).map(CellId).find(|cell| sim.voters(*cell).is_empty()).expect("a cell is unborn")
}

fn sail_to_a_new_cell(sim: &mut Sim, player: PeerNo) -> CellId {
    let unborn = unborn(sim);
    sail(sim, player, unborn);
    // Until the checkpoints are signed, which would be proof by themselves.
    sim.run_for(secs(60));
    unborn
}

/// Both vote in the cell that Bo is in. Ann is in her own, for which he has no room. Returns the shared cell and hers.
fn two_groups() -> (Sim, CellId, CellId) {
    let mut sim = founded(1, 25);
    sim.join(ANN);
    sim.gets_through(10, BO);
    until_every_group_has(&mut sim, 2);
    let shared = sim.cell_of(BO).unwrap();
    sim.leave(BO);
    let own = sail_to_a_new_cell(&mut sim, ANN);
    return_with_a_full_disk(&mut sim, BO);
    sim.run_for(secs(60));
    assert_eq!((sim.voters(shared).len(), sim.voters(own)), (2, vec![ANN]));
    (sim, shared, own)
}

fn return_with_a_full_disk(sim: &mut Sim, peer: PeerNo) {
    sim.restart(peer);
    sim.limit(peer, Limits { disk: Some(2_500_000), upload_kbit: None });
}

fn roll_back(sim: &mut Sim) {
    sim.crash_leaving(ANN, DiskFate::Old, |_| Guard::default());
    sim.restart(ANN);
}

fn restart(sim: &mut Sim, fate: DiskFate) {
    sim.crash(ANN, fate);
    sim.restart(ANN);
}

/// Ann's groups hear from Bo for so long before any poll does.
fn roll_back_and_delay_polls(sim: &mut Sim, seconds: u64) {
    let cut = sim.partition(&[ANN], Direction::Both);
    roll_back(sim);
    sim.intercept(|_, _, _, packet| hostile::poll_in(&packet.head).map_or(Verdict::Pass, |_| Verdict::Drop));
    // The first question leaves before anything can be intercepted.
    sim.run_for(secs(7) / 2);
    sim.mend(cut);
    sim.run_for(secs(seconds));
    sim.intercept(|_, _, _, _| Verdict::Pass);
}

fn is_open(sim: &mut Sim, cell: CellId) -> bool {
    sim.status(ANN).hosted.iter().any(|it| it.cell == cell && it.role != Role::Unconfirmed)
}

#[track_caller]
fn assert_stays_closed(sim: &mut Sim, cell: CellId) {
    for _ in 0..200 {
        sim.run_for(secs(1) / 10);
        assert!(!is_open(sim, cell), "cell {cell} has opened");
    }
}

fn both_play(sim: &mut Sim) {
    for player in [ANN, BO, BO, BO] {
        assert!(is_saved(sim.say(player, "after the snapshot")));
    }
}

#[test]
fn a_log_that_is_fetched_stops_the_other_cells_however_late_and_across_restarts() {
    for is_late in [false, true] {
        let (mut sim, _, own) = two_groups();
        sim.back_up(ANN);
        both_play(&mut sim);
        if is_late {
            let cut = sim.partition(&[ANN], Direction::Both);
            roll_back(&mut sim);
            sim.within(10, "nobody is in reach, so it opens", |sim| is_open(sim, own));
            sim.mend(cut);
            sim.within(20, "it closes again", |sim| !is_open(sim, own));
        } else {
            roll_back_and_delay_polls(&mut sim, 10);
        }
        for fate in [DiskFate::Kept, DiskFate::UnsyncedLost, DiskFate::Kept] {
            assert_stays_closed(&mut sim, own);
            restart(&mut sim, fate);
        }
    }
}

#[test]
fn so_does_a_later_incarnation() {
    let (mut sim, _, own) = two_groups();
    sim.back_up(ANN);
    for _ in 0..2 {
        restart(&mut sim, DiskFate::UnsyncedLost);
        sim.peers().for_each(|peer| sim.gets_through(20, peer));
    }
    roll_back(&mut sim);
    assert_stays_closed(&mut sim, own);
}

#[test]
fn so_does_a_single_entry_that_a_friend_without_a_vote_has_logged() {
    let mut sim = a_voter_and_a_learner();
    let his = sail_to_a_new_cell(&mut sim, BO);
    drop_all_after(&mut sim, b"Bo has this");
    sim.back_up(ANN);
    assert!(is_saved(sim.say(ANN, "Bo has this")));
    sim.run_for(secs(1) / 5);
    sim.crash(BO, DiskFate::Kept);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sail(&mut sim, ANN, his);
    sim.crash(ANN, DiskFate::Kept);
    sim.restart(BO);
    roll_back(&mut sim);
    assert_stays_closed(&mut sim, his);
}

#[test]
fn so_does_a_cell_whose_replica_was_in_doubt_already_when_the_snapshot_was_taken() {
    let (mut sim, shared, own) = two_groups();
    let invite = sim.invite(ANN);
    sim.crash(BO, DiskFate::Kept);
    let cy = sim.join_with(invite);
    sim.within(60, "Cy votes", |sim| sim.voters(own).len() == 2);
    sim.run_for(secs(5));
    sim.crash_leaving(ANN, DiskFate::Kept, |_| Guard { copied: true, ..Guard::default() });
    sim.restart(ANN);
    sim.within(30, "Cy confirms the moved folder", |sim| is_open(sim, own));
    sim.run_for(secs(10));
    sim.leave(cy);
    sim.run_for(secs(60));
    assert_eq!((sim.voters(own), is_open(&mut sim, shared)), (vec![ANN], false));

    sim.back_up(ANN);
    return_with_a_full_disk(&mut sim, BO);
    [ANN, BO].into_iter().for_each(|peer| sim.gets_through(20, peer));
    both_play(&mut sim);
    // Only the poll hears from Bo. His logs may have a checkpoint that Ann has signed.
    sim.intercept(
        |_, from, _, packet| {
            if from == BO && hostile::is_of_a_group(&packet.head) { Verdict::Drop } else { Verdict::Pass }
        },
    );
    roll_back(&mut sim);
    assert_stays_closed(&mut sim, own);
    assert_eq!(sim.status(ANN).restored, Some(Restored::Copied), "no signature has shown it");
}

/// Bo has seen more of Ann's own cell than her disk holds. Returns the shared cell, which is sound, and hers.
fn one_cell_contested() -> (Sim, CellId, CellId) {
    let (mut sim, shared, own) = two_groups();
    sail(&mut sim, ANN, shared);
    sail(&mut sim, BO, own);
    // Her longer stay will give her the only vote.
    sim.run_for(secs(200));
    sim.back_up(ANN);
    assert!(is_saved(sim.say(BO, "after the snapshot")));
    roll_back(&mut sim);
    sim.within(60, "Ann votes alone", |sim| sim.voters(shared) == [ANN]);
    sim.gets_through(20, ANN);
    assert_eq!((sim.status(ANN).restored, is_open(&mut sim, own)), (Some(Restored::Contested), false));
    (sim, shared, own)
}

#[test]
fn a_contested_cell_does_not_close_its_sound_neighbours_at_a_restart() {
    let (mut sim, _, own) = one_cell_contested();
    for fate in [DiskFate::Kept, DiskFate::UnsyncedLost] {
        restart(&mut sim, fate);
        sim.gets_through(10, ANN);
        assert_stays_closed(&mut sim, own);
    }
}

#[test]
fn no_word_opens_what_a_friend_has_shown_to_be_old() {
    for is_shown_by_another_cell in [false, true] {
        let (mut sim, _, own) = if is_shown_by_another_cell { two_groups() } else { one_cell_contested() };
        if is_shown_by_another_cell {
            sim.back_up(ANN);
            both_play(&mut sim);
            roll_back(&mut sim);
            assert_stays_closed(&mut sim, own);
        }
        assert_eq!(vouch(&mut sim, ANN), []);

        // Nor while the friend cannot be heard.
        let cut = sim.partition(&[ANN], Direction::Both);
        restart(&mut sim, DiskFate::Kept);
        sim.run_for(secs(5));
        assert!(!vouch(&mut sim, ANN).contains(&own));
        assert_stays_closed(&mut sim, own);
        sim.mend(cut);
        assert_stays_closed(&mut sim, own);
    }
}

#[test]
#[should_panic(expected = "known issue 1562: the newest folder passes for an old one")]
fn the_newest_folder_opens_its_own_cell_after_a_backup_was_confirmed_in_another() {
    let (mut sim, shared, own) = two_groups();
    sim.back_up(ANN);
    assert!(is_saved(sim.say(ANN, "only in the newest folder")));
    let swap = |sim: &mut Sim, copied| {
        sim.crash(ANN, DiskFate::Kept);
        let guard = sim.swap_disks(ANN, Guard::default());
        sim.crash_leaving(ANN, DiskFate::Kept, |_| Guard { copied, ..guard });
        sim.restart(ANN);
        sim.run_for(secs(30));
    };
    swap(&mut sim, true);
    assert!(is_open(&mut sim, shared) && !is_open(&mut sim, own), "the scene is not set");
    swap(&mut sim, false);
    let is_locked = !is_open(&mut sim, own) && sim.status(ANN).restored == Some(Restored::Outdated);
    assert!(!is_locked, "known issue 1562: the newest folder passes for an old one");
    assert!(is_open(&mut sim, own));
}
