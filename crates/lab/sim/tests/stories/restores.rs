//! The last friend to leave is the only voter of every cell, and comes back with an old copy of its folder.

use api::{Reply, Request, Restored, Role};
use driftmoor_sim::Sim;
use peer::{Guard, Limits};
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};

use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, is_saved, secs};

const FRIENDS: [PeerNo; 2] = [PeerNo(0), PeerNo(1)];
const LAST: PeerNo = PeerNo(2);

/// What the rollback guard finds, given what it held before.
type Finding = fn(Guard) -> Guard;

const REBOOT: Finding = |before| Guard { mark: None, ..before };
const ONLY_THE_MARK: Finding = |before| Guard { counter: None, ..before };
const ONLY_THE_COUNTER: Finding = REBOOT;
const ONLY_THE_FILES: Finding = |_| Guard { copied: true, ..Guard::default() };
const WHOLE_DISK: Finding = |_| Guard::default();

fn leave_in_turn(sim: &mut Sim) {
    FRIENDS.into_iter().chain([LAST]).for_each(|peer| sim.leave(peer));
}

fn played_after_a_backup() -> Sim {
    let mut sim = world_of(3);
    leave_in_turn(&mut sim);
    sim.back_up(LAST);
    sim.peers().for_each(|peer| sim.restart(peer));
    until_every_group_has(&mut sim, 3);
    sim.peers().for_each(|peer| sim.gets_through(10, peer));
    assert!(is_saved(sim.say(LAST, "after the backup")));
    sim
}

fn restore(sim: &mut Sim, peer: PeerNo, finding: Finding) {
    sim.crash_leaving(peer, DiskFate::Old, finding);
    sim.restart(peer);
}

#[track_caller]
fn assert_waits(sim: &mut Sim, peer: PeerNo, why: Restored) {
    sim.run_for(secs(30));
    let status = sim.status(peer);
    assert!(!status.hosted.is_empty() && status.hosted.iter().all(|hosted| hosted.role == Role::Unconfirmed));
    assert_eq!(status.restored, Some(why));
}

fn takes_the_word(sim: &mut Sim, peer: PeerNo) -> bool {
    let reply = sim.ask(peer, |tag| Request::Vouch { tag, accept_loss: false });
    matches!(reply, Reply::Vouched { cells, .. } if !cells.is_empty())
}

#[test]
fn any_one_witness_on_the_machine_keeps_an_old_copy_from_writing() {
    use Restored::{Copied, Outdated};
    for (finding, why) in [(ONLY_THE_MARK, Outdated), (ONLY_THE_COUNTER, Outdated), (ONLY_THE_FILES, Copied)] {
        let mut sim = played_after_a_backup();
        leave_in_turn(&mut sim);
        restore(&mut sim, LAST, finding);
        assert_waits(&mut sim, LAST, why);

        sim.crash(LAST, DiskFate::UnsyncedLost);
        sim.restart(LAST);
        assert_waits(&mut sim, LAST, why);
        assert!(!takes_the_word(&mut sim, LAST));
    }
}

#[test]
fn a_friend_who_knows_better_outweighs_a_clean_disk_and_its_owners_word() {
    let stories = [WHOLE_DISK, ONLY_THE_FILES].into_iter().zip(FRIENDS);
    for ((finding, friend), keeps_copies) in stories.flat_map(|story| [(story, false), (story, true)]) {
        let mut sim = played_after_a_backup();
        // Whoever leaves a world that can fill its groups gives up their replicas.
        let guests: Vec<_> = (0..if keeps_copies { 0 } else { 8 }).map(|_| sim.join(LAST)).collect();
        sim.run_for(secs(20));
        FRIENDS.into_iter().chain(guests).chain([LAST]).for_each(|peer| sim.leave(peer));
        sim.crash(friend, DiskFate::UnsyncedLost);
        sim.restart(friend);
        assert_eq!(sim.status(friend).hosted.is_empty(), !keeps_copies);
        restore(&mut sim, LAST, finding);
        let is_known_copy = finding(Guard::default()).copied;
        assert_eq!(takes_the_word(&mut sim, LAST), !is_known_copy, "it is given before anybody has answered");
        let unproven = if is_known_copy { Restored::Copied } else { Restored::Contested };
        assert_waits(&mut sim, LAST, if keeps_copies { Restored::Outdated } else { unproven });
        assert!(!keeps_copies || !takes_the_word(&mut sim, LAST));
    }
}

#[test]
fn a_friend_who_is_out_of_reach_for_the_first_three_seconds_is_still_heard() {
    let mut sim = played_after_a_backup();
    leave_in_turn(&mut sim);
    sim.restart(FRIENDS[0]);
    let cut = sim.partition(&[LAST], Direction::Both);
    restore(&mut sim, LAST, WHOLE_DISK);
    sim.run_for(secs(3));
    sim.mend(cut);
    assert_waits(&mut sim, LAST, Restored::Outdated);
}

#[test]
fn a_player_who_has_never_hosted_knows_better_too() {
    let (mut sim, founder) = (founded(1, 1), PeerNo(0));
    let guest = sim.join(founder);
    sim.limit(guest, Limits { disk: Some(0), upload_kbit: None });
    sim.gets_through(10, guest);
    sim.run_for(secs(5));
    sim.back_up(founder);
    assert!(is_saved(sim.say(guest, "after the backup")));
    assert!(sim.status(guest).hosted.is_empty());
    restore(&mut sim, founder, WHOLE_DISK);
    assert_waits(&mut sim, founder, Restored::Contested);
}

#[test]
fn an_old_copy_catches_up_with_friends_however_they_parted() {
    for finding in [WHOLE_DISK, ONLY_THE_COUNTER, ONLY_THE_FILES] {
        for (goodbye, friends_reboot) in [(false, false), (false, true), (true, false), (true, true)] {
            eprintln!("with a goodbye: {goodbye}; the friends reboot too: {friends_reboot}");
            let mut sim = played_after_a_backup();
            if goodbye {
                sim.leave(LAST);
            }
            if friends_reboot {
                sim.peers().for_each(|peer| sim.crash_leaving(peer, DiskFate::UnsyncedLost, REBOOT));
                FRIENDS.into_iter().for_each(|friend| sim.restart(friend));
            }
            restore(&mut sim, LAST, finding);
            sim.peers().for_each(|peer| sim.gets_through(20, peer));
            until_every_group_has(&mut sim, 3);
            assert!(sim.look(LAST).view.chat.iter().any(|line| line.text == "after the backup"));
            assert_eq!(sim.status(LAST).restored, None);
            sim.assert_promises_kept();
        }
    }
}

#[test]
fn an_old_copy_that_has_been_waiting_catches_up_when_friends_come_online() {
    let mut sim = played_after_a_backup();
    [LAST, FRIENDS[0], FRIENDS[1]].into_iter().for_each(|peer| sim.leave(peer));
    restore(&mut sim, LAST, ONLY_THE_FILES);
    assert_waits(&mut sim, LAST, Restored::Copied);
    FRIENDS.into_iter().for_each(|friend| sim.restart(friend));
    sim.peers().for_each(|peer| sim.gets_through(20, peer));
    until_every_group_has(&mut sim, 3);
    sim.assert_promises_kept();
}

#[test]
fn the_last_one_out_opens_by_itself_after_a_reboot_whoever_else_is_there() {
    for (finding, company) in [(REBOOT, 0), (REBOOT, 2), (WHOLE_DISK, 0), (WHOLE_DISK, 1)] {
        let mut sim = played_after_a_backup();
        leave_in_turn(&mut sim);
        FRIENDS.into_iter().take(company).for_each(|friend| sim.restart(friend));
        sim.crash_leaving(LAST, DiskFate::UnsyncedLost, finding);
        sim.restart(LAST);
        sim.gets_through(if company == FRIENDS.len() { 4 } else { 10 }, LAST);
        sim.assert_promises_kept();
    }
}

#[test]
fn no_word_opens_a_folder_that_was_moved() {
    let mut sim = played_after_a_backup();
    leave_in_turn(&mut sim);
    sim.crash_leaving(LAST, DiskFate::UnsyncedLost, ONLY_THE_FILES);
    sim.restart(LAST);
    assert_waits(&mut sim, LAST, Restored::Copied);
    assert!(!takes_the_word(&mut sim, LAST));
    let refusal = sim.ask(LAST, |tag| Request::Vouch { tag, accept_loss: true });
    assert!(matches!(refusal, Reply::Error { message, .. } if message.contains("refound")));
    sim.crash_leaving(LAST, DiskFate::UnsyncedLost, REBOOT);
    sim.restart(LAST);
    assert_waits(&mut sim, LAST, Restored::Copied);
}

/// The folder itself has been moved away, and has gone on there.
#[test]
fn a_mark_that_was_left_behind_does_not_pass_a_restored_backup() {
    let mut sim = played_after_a_backup();
    leave_in_turn(&mut sim);
    sim.crash_leaving(LAST, DiskFate::UnsyncedLost, |guard| Guard { copied: true, ..guard });
    sim.restart(LAST);
    assert_waits(&mut sim, LAST, Restored::Copied);
}
