//! One or two voters, of whom one has lost its disk or has an old one, and a friend who knows better.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use api::{Outcome, Reply, Request, Restored, Role};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Lie};
use peer::{Guard, Limits};
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{CellId, Code, Data, Invite};

use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, is_saved, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

pub fn vouch(sim: &mut Sim, peer: PeerNo) -> Vec<CellId> {
    match sim.ask(peer, |tag| Request::Vouch { tag, accept_loss: false }) {
        Reply::Vouched { cells, .. } => cells,
        other => panic!("{peer} could not vouch: {other:?}"),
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

/// Whether this was said in the log that is on the peer's disk.
pub fn holds(sim: &Sim, peer: PeerNo, cell: CellId, text: &str) -> bool {
    sim.shelf(peer, cell).iter().any(|(_, record)| record.windows(text.len()).any(|it| it == text.as_bytes()))
}

fn has_heard(sim: &mut Sim, player: PeerNo, text: &str) -> bool {
    sim.look(player).view.chat.iter().any(|line| line.text == text)
}

/// Clones a stopped peer's whole disk to another machine, and returns what the guard keeps on the one that it came from.
fn clone_disk(sim: &mut Sim, peer: PeerNo) -> Guard {
    let mut left_behind = Guard::default();
    sim.crash_leaving(peer, DiskFate::Kept, |guard| {
        left_behind = guard;
        Guard::default()
    });
    sim.back_up(peer);
    sim.restart(peer);
    left_behind
}

fn start_the_original(sim: &mut Sim, peer: PeerNo, left_behind: Guard) {
    sim.crash_leaving(peer, DiskFate::Old, |_| left_behind);
    sim.restart(peer);
}

#[test]
fn the_original_of_a_cloned_disk_asks_its_friends_though_its_machine_has_not_rebooted() {
    let mut sim = world_of(2);
    [BO, ANN].into_iter().for_each(|peer| sim.leave(peer));
    let desktop = clone_disk(&mut sim, ANN);
    sim.run_for(secs(1));
    assert!(!vouch(&mut sim, ANN).is_empty());
    sim.gets_through(12, ANN);
    sim.restart(BO);
    until_every_group_has(&mut sim, 2);
    sim.leave(ANN);
    sim.gets_through(10, BO);
    assert!(is_saved(sim.say(BO, "after the move")));

    start_the_original(&mut sim, ANN, desktop);
    sim.run_for(secs(15));
    sim.peers().for_each(|peer| assert_eq!(sim.status(peer).alarms, []));
    sim.peers().for_each(|peer| sim.gets_through(20, peer));
    assert!(has_heard(&mut sim, ANN, "after the move"));
    sim.assert_promises_kept();
}

/// The original has rebooted so often that its life is later than the copy's.
#[test]
fn the_original_of_a_disk_that_was_cloned_before_it_voted_alone_waits_too() {
    for says_goodbye in [true, false] {
        let mut sim = world_of(2);
        if says_goodbye {
            sim.leave(ANN)
        } else {
            sim.crash(ANN, DiskFate::Kept)
        }
        clone_disk(&mut sim, ANN);
        until_every_group_has(&mut sim, 2);
        sim.gets_through(20, ANN);
        sim.leave(BO);
        assert!(is_saved(sim.say(ANN, "alone, after the move")));
        sim.leave(ANN);

        start_the_original(&mut sim, ANN, Guard::default());
        for _ in 0..3 {
            sim.run_for(secs(2));
            sim.crash(ANN, DiskFate::UnsyncedLost);
            sim.restart(ANN);
        }
        sim.restart(BO);
        sim.run_for(secs(30));
        assert!(!coordinates(&mut sim, ANN), "after a goodbye: {says_goodbye}");
        assert_eq!(sim.status(ANN).restored, Some(Restored::Outdated));
    }
}

/// A player whose peer takes no seat.
fn guest_of(sim: &mut Sim, inviter: PeerNo) -> PeerNo {
    let guest = sim.join(inviter);
    sim.limit(guest, Limits { disk: Some(0), upload_kbit: None });
    sim.gets_through(10, guest);
    sim.run_for(secs(5));
    guest
}

#[test]
fn the_originals_of_both_of_two_voters_ask_their_friends_too() {
    let mut sim = founded(1, 1);
    sim.join(ANN);
    until_every_group_has(&mut sim, 2);
    let guest = guest_of(&mut sim, ANN);
    [ANN, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    let desktops = [ANN, BO].map(|peer| (peer, clone_disk(&mut sim, peer)));
    sim.run_for(secs(1));
    [ANN, BO].into_iter().for_each(|peer| _ = vouch(&mut sim, peer));
    sim.gets_through(20, guest);

    [ANN, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    desktops.into_iter().for_each(|(peer, desktop)| start_the_original(&mut sim, peer, desktop));
    sim.run_for(secs(30));
    assert_eq!([ANN, BO].map(|peer| sim.status(peer).restored), [Some(Restored::Contested); 2]);
    assert!(!coordinates(&mut sim, ANN) && !coordinates(&mut sim, BO));
}

#[test]
fn the_originals_of_both_of_two_voters_ask_their_friends_after_a_reboot_too() {
    for seconds_apart in [0, 1, 20] {
        let mut sim = founded(1, 1);
        sim.join(ANN);
        until_every_group_has(&mut sim, 2);
        let guest = guest_of(&mut sim, ANN);
        [ANN, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        [ANN, BO].into_iter().for_each(|peer| _ = clone_disk(&mut sim, peer));
        sim.run_for(secs(1));
        [ANN, BO].into_iter().for_each(|peer| _ = vouch(&mut sim, peer));
        sim.gets_through(20, guest);

        [ANN, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        for peer in [ANN, BO] {
            start_the_original(&mut sim, peer, Guard::default());
            sim.run_for(secs(seconds_apart));
        }
        sim.run_for(secs(30));
        let restored = [ANN, BO].map(|peer| sim.status(peer).restored);
        assert_eq!(restored, [Some(Restored::Contested); 2], "{seconds_apart} s apart");
        assert!(!coordinates(&mut sim, ANN) && !coordinates(&mut sim, BO));
    }
}

/// From now on polls reach no honest peer, and the nonce of the latest is left in the result.
fn overhear_polls(sim: &mut Sim) -> Arc<Mutex<Option<u64>>> {
    let asked = Arc::new(Mutex::new(None));
    let overheard = asked.clone();
    sim.intercept(move |_, _, _, packet| {
        let Some(nonce) = hostile::poll_in(&packet.head) else { return Verdict::Pass };
        *overheard.lock().unwrap() = Some(nonce);
        Verdict::Drop
    });
    asked
}

/// For this long, `liar` tells each of Ann's polls that it hosts a later log.
fn claim_a_later_log(sim: &mut Sim, liar: PeerNo, asked: &Mutex<Option<u64>>, seconds: u64) {
    let ann = sim.contact(ANN);
    for _ in 0..seconds * 10 {
        let nonce = asked.lock().unwrap().take();
        nonce.inspect(|&nonce| sim.tamper(liar, |peer| peer.lie(ann, CellId(0), Lie::Ahead(nonce))));
        sim.run_for(secs(1) / 10);
    }
}

fn coordinates(sim: &mut Sim, peer: PeerNo) -> bool {
    sim.status(peer).hosted.iter().any(|hosted| hosted.role == Role::Coordinator)
}

#[test]
fn a_peer_that_was_never_admitted_cannot_have_the_only_copy_taken_for_an_old_one() {
    let mut sim = founded(1, 1);
    let guest = guest_of(&mut sim, ANN);
    sim.leave(guest);
    let forged = Invite { code: Code([7; _]), permit: None, ..sim.invite(ANN) };
    let stranger = sim.join_with(forged);
    sim.run_for(secs(5));
    let asked = overhear_polls(&mut sim);
    sim.leave(ANN);
    clone_disk(&mut sim, ANN);
    claim_a_later_log(&mut sim, stranger, &asked, 15);
    assert_eq!(sim.status(ANN).restored, None);
    sim.gets_through(2, ANN);
}

#[test]
fn a_guest_who_goes_on_calling_the_only_copy_old_is_overruled_by_its_owner_once_expelled() {
    for has_rebooted in [false, true] {
        let mut sim = founded(1, 1);
        let guest = guest_of(&mut sim, ANN);
        let asked = overhear_polls(&mut sim);
        sim.crash(ANN, if has_rebooted { DiskFate::UnsyncedLost } else { DiskFate::Kept });
        // The first question leaves before anything can be intercepted, and must get no honest answer.
        let cut = sim.partition(&[ANN], Direction::Both);
        sim.restart(ANN);
        sim.run_for(secs(7) / 2);
        sim.mend(cut);
        claim_a_later_log(&mut sim, guest, &asked, 15);
        assert_eq!((sim.status(ANN).restored, coordinates(&mut sim, ANN)), (Some(Restored::Contested), false));

        assert_eq!(vouch(&mut sim, ANN), [], "an honest friend would say just the same");
        assert!(crate::invitations::expel(&mut sim, ANN, guest));
        assert_eq!(vouch(&mut sim, ANN), [CellId(0)]);
        claim_a_later_log(&mut sim, guest, &asked, 10);
        assert_eq!(sim.status(ANN).restored, None);
        sim.gets_through(5, ANN);
        sim.assert_promises_kept();
    }
}

#[test]
fn hearsay_from_before_a_lone_voter_opened_does_not_keep_its_own_player_out() {
    let mut sim = founded(1, 1);
    let forged = Invite { code: Code([7; _]), permit: None, ..sim.invite(ANN) };
    let stranger = sim.join_with(forged);
    // A friend who is away keeps her poll open.
    let guest = guest_of(&mut sim, ANN);
    [guest, ANN].into_iter().for_each(|peer| sim.leave(peer));
    clone_disk(&mut sim, ANN);
    sim.run_for(secs(2));
    assert!(!coordinates(&mut sim, ANN));
    let ann = sim.contact(ANN);
    sim.tamper(stranger, |peer| peer.lie(ann, CellId(0), Lie::Coordinating { with: Vec::new() }));
    sim.run_for(secs(1) / 2);
    sim.pause(stranger);
    sim.run_for(secs(5));
    sim.gets_through(15, ANN);
}

/// Ann has stayed longer before, so she votes alone, and Bo follows her log.
pub fn a_voter_and_a_learner() -> Sim {
    let mut sim = founded(1, 25);
    sim.run_for(secs(200));
    sim.leave(ANN);
    sim.restart(ANN);
    sim.join(ANN);
    sim.gets_through(10, BO);
    sim.run_for(secs(10));
    until_every_group_has(&mut sim, 1);
    sim
}

/// The first packet with these words is the last to arrive.
pub fn drop_all_after(sim: &mut Sim, words: &'static [u8]) {
    let has_passed = AtomicBool::new(false);
    sim.intercept(move |_, _, _, packet| {
        let has_words = packet.head.windows(words.len()).any(|bytes| bytes == words);
        if has_passed.fetch_or(has_words, Ordering::Relaxed) { Verdict::Drop } else { Verdict::Pass }
    });
}

/// No power cut loses that much, and nothing shows that it was the last.
#[test]
fn a_lone_voter_that_has_lost_one_saved_action_takes_it_from_a_friend_without_a_vote_and_waits() {
    let mut sim = a_voter_and_a_learner();
    let elsewhere = (0..25).map(CellId).find(|cell| Some(*cell) != sim.cell_of(ANN)).expect("there are many");
    sim.within(20, "Bo has sailed", |sim| is_saved(sim.act(BO, Action::Sail { cell: elsewhere })));
    sim.run_for(secs(10));
    // Bo gets the entry, and never hears that it is committed.
    drop_all_after(&mut sim, b"last words");
    sim.back_up(ANN);
    assert!(is_saved(sim.say(ANN, "the last words")));
    sim.crash_leaving(ANN, DiskFate::Old, |_| Guard::default());
    sim.run_for(secs(1) / 5);
    sim.crash(BO, DiskFate::UnsyncedLost);

    sim.intercept(|_, _, _, _| Verdict::Pass);
    [BO, ANN].into_iter().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(20));
    assert_eq!((sim.status(ANN).restored, coordinates(&mut sim, ANN)), (Some(Restored::Contested), false));

    sim.crash(BO, DiskFate::Kept);
    sim.run_for(secs(20));
    assert_eq!(vouch(&mut sim, ANN), [], "Bo's word stands though he has left");
    sim.run_for(secs(20));
    assert!(!coordinates(&mut sim, ANN));

    assert!(crate::invitations::expel(&mut sim, ANN, BO));
    sim.within(20, "her word is taken", |sim| !vouch(sim, ANN).is_empty());
    sim.gets_through(20, ANN);
    assert!(has_heard(&mut sim, ANN, "the last words"));
    sim.assert_promises_kept();
}

/// Bo has a cell born, and leaves chunks and a line in it.
fn play_in_a_new_cell(sim: &mut Sim) -> CellId {
    let unborn = (0..25).map(CellId).find(|cell| sim.voters(*cell).is_empty()).expect("a cell is unborn");
    sim.within(20, "Bo has sailed", |sim| is_saved(sim.act(BO, Action::Sail { cell: unborn })));
    sim.within(5, "the other side is in view", |sim| sim.cell_of(BO) == Some(unborn));
    (0..8).for_each(|page| sim.saves(BO, Action::Write { data: Data(vec![page; 16_000].into()) }));
    assert!(is_saved(sim.say(BO, "in a new cell")));
    sim.run_for(secs(10));
    unborn
}

#[test]
fn a_lone_voter_with_an_old_or_empty_disk_takes_every_cell_back_from_a_friend_without_a_vote() {
    for fate in [DiskFate::Old, DiskFate::Empty] {
        let mut sim = a_voter_and_a_learner();
        sim.back_up(ANN);
        let cell = play_in_a_new_cell(&mut sim);
        assert_eq!(sim.voters(cell), [ANN]);
        let cells = sim.status(ANN).hosted.len();
        sim.crash(ANN, fate);
        sim.restart(ANN);
        sim.run_for(secs(30));
        // Nothing shows that Bo has the very last of what Ann confirmed.
        let status = sim.status(ANN);
        assert!(status.hosted.iter().all(|hosted| hosted.role == Role::Unconfirmed));
        assert_eq!((status.restored, status.hosted.len()), (Some(Restored::Outdated), cells), "{fate:?}");

        assert_eq!(vouch(&mut sim, ANN), []);
        assert!(holds(&sim, ANN, cell, "in a new cell"));
    }
}

#[test]
fn a_lone_voter_goes_on_after_an_old_or_empty_folder_has_been_started_under_its_key() {
    for is_empty in [false, true] {
        let mut sim = a_voter_and_a_learner();
        sim.back_up(ANN);
        play_in_a_new_cell(&mut sim);
        sim.crash(ANN, DiskFate::Kept);
        let desktop = sim.swap_disks(ANN, Guard::default());
        sim.crash(ANN, if is_empty { DiskFate::Empty } else { DiskFate::Kept });
        sim.restart(ANN);
        sim.run_for(secs(20));
        assert_eq!(sim.status(ANN).restored, Some(Restored::Outdated), "empty: {is_empty}");

        sim.crash(ANN, DiskFate::Kept);
        sim.swap_disks(ANN, desktop);
        sim.restart(ANN);
        sim.run_for(secs(15));
        assert_eq!(sim.status(ANN).restored, None, "empty: {is_empty}");
        sim.peers().for_each(|peer| sim.gets_through(20, peer));
        sim.assert_promises_kept();
    }
}

#[test]
fn either_of_two_voters_gets_every_cell_back_from_the_other_with_an_old_or_empty_disk() {
    for (fate, loser) in [DiskFate::Empty, DiskFate::Old].into_iter().flat_map(|fate| [(fate, ANN), (fate, BO)]) {
        for both_restart in [false, true] {
            eprintln!("{loser} has {fate:?}; both restart: {both_restart}");
            let mut sim = founded(1, 25);
            sim.join(ANN);
            sim.gets_through(10, BO);
            until_every_group_has(&mut sim, 2);
            sim.back_up(loser);
            play_in_a_new_cell(&mut sim);
            sim.crash(loser, fate);
            if both_restart {
                let other = sim.all_but(&[loser])[0];
                sim.crash(other, DiskFate::UnsyncedLost);
                sim.restart(other);
            }
            sim.restart(loser);
            sim.peers().for_each(|peer| sim.gets_through(40, peer));
            assert!(has_heard(&mut sim, BO, "in a new cell"));
            until_every_group_has(&mut sim, 2);
            sim.assert_promises_kept();
        }
    }
}

#[test]
fn one_of_one_or_two_voters_gets_its_seats_back_with_a_folder_from_before_it_was_given_them() {
    for (votes_alone, is_known_copy) in [(false, true), (false, false), (true, true), (true, false)] {
        eprintln!("votes alone: {votes_alone}; known to be a copy: {is_known_copy}");
        let mut sim = world_of(2);
        sim.leave(BO);
        sim.back_up(BO);
        sim.crash(BO, DiskFate::Empty);
        sim.rejoin(BO, ANN);
        sim.gets_through(20, BO);
        until_every_group_has(&mut sim, 2);
        assert!(is_saved(sim.say(BO, "from a new seat")));
        let cell = sim.cell_of(BO).unwrap();
        if votes_alone {
            sim.leave(ANN);
        }
        sim.crash_leaving(BO, DiskFate::Old, |_| Guard { copied: is_known_copy, ..Guard::default() });
        sim.restart(BO);
        if votes_alone {
            sim.restart(ANN);
            sim.run_for(secs(30));
            // Nobody can confirm a lone voter, but a successor that it founds will lack nothing.
            assert_eq!((vouch(&mut sim, BO), sim.status(BO).hosted.len()), (vec![], sim.status(ANN).hosted.len()));
            assert!(holds(&sim, BO, cell, "from a new seat"));
            continue;
        }
        sim.peers().for_each(|peer| sim.gets_through(40, peer));
        assert!(has_heard(&mut sim, BO, "from a new seat"));
        until_every_group_has(&mut sim, 2);
        sim.assert_promises_kept();
    }
}

#[test]
fn one_of_two_voters_gets_its_seats_back_from_a_stranger_to_its_original_folder() {
    for (had_a_vote, has_rebooted) in [(false, false), (false, true), (true, false), (true, true)] {
        eprintln!("had a vote: {had_a_vote}; has rebooted: {has_rebooted}");
        let mut sim = world_of(2);
        if had_a_vote {
            sim.crash(BO, DiskFate::Kept)
        } else {
            sim.leave(BO);
            sim.restart(BO);
            sim.run_for(secs(10));
            sim.leave(BO);
        }
        let desktop = clone_disk(&mut sim, BO);
        sim.run_for(secs(20));
        sim.leave(BO);
        sim.crash(BO, DiskFate::Empty);
        sim.rejoin(BO, ANN);
        sim.gets_through(20, BO);
        let cy = sim.join(ANN);
        until_every_group_has(&mut sim, 3);
        sim.leave(ANN);
        until_every_group_has(&mut sim, 2);
        sim.gets_through(20, cy);
        assert!(is_saved(sim.say(cy, "beside a new seat")));

        sim.pause(cy);
        start_the_original(&mut sim, BO, if has_rebooted { Guard::default() } else { desktop });
        sim.run_for(secs(10));
        sim.resume(cy);
        [cy, BO].into_iter().for_each(|peer| sim.gets_through(60, peer));
        assert!(has_heard(&mut sim, BO, "beside a new seat"));
        sim.assert_promises_kept();
    }
}

/// Bo's original remembers so many that it does not believe everybody, and so has to look for witnesses against Cy.
#[test]
fn so_it_does_in_a_world_that_has_shrunk() {
    let mut sim = world_of(2);
    let guests = Vec::from_iter((0..36).map(|_| sim.join(ANN)));
    sim.run_for(secs(90));
    for guest in guests {
        sim.leave(guest);
        sim.run_for(secs(6));
    }
    until_every_group_has(&mut sim, 2);
    sim.crash(BO, DiskFate::Kept);
    let desktop = clone_disk(&mut sim, BO);
    sim.run_for(secs(20));
    sim.leave(BO);
    sim.crash(BO, DiskFate::Empty);
    sim.rejoin(BO, ANN);
    sim.gets_through(20, BO);
    let cy = sim.join(ANN);
    until_every_group_has(&mut sim, 3);
    sim.leave(ANN);
    until_every_group_has(&mut sim, 2);
    sim.gets_through(20, cy);
    assert!(is_saved(sim.say(cy, "beside a new seat")));

    start_the_original(&mut sim, BO, desktop);
    [cy, BO].into_iter().for_each(|peer| sim.gets_through(90, peer));
    assert!(has_heard(&mut sim, BO, "beside a new seat"));
    sim.assert_promises_kept();
}

fn recorded_invite(sim: &mut Sim) -> Invite {
    match sim.ask(ANN, |tag| Request::Invite { tag, options: Default::default() }) {
        Reply::Invite { invite, .. } => invite.parse().unwrap(),
        other => panic!("Ann gave no invite: {other:?}"),
    }
}

#[test]
fn the_empty_one_of_two_voters_is_given_the_chunks_of_the_cell_that_would_admit_it() {
    let mut sim = founded(1, 1);
    let short = Invite { permit: None, ..recorded_invite(&mut sim) };
    sim.join_with(short.clone());
    until_every_group_has(&mut sim, 2);
    (0..8).for_each(|page| sim.saves(ANN, Action::Write { data: Data(vec![page; 16_000].into()) }));
    sim.run_for(secs(60));
    sim.crash(BO, DiskFate::Empty);
    sim.crash(ANN, DiskFate::Kept);
    sim.restart(ANN);
    sim.restart_with(BO, short);
    sim.peers().for_each(|peer| sim.gets_through(40, peer));
    sim.assert_promises_kept();
}

#[test]
fn a_lone_voter_that_is_known_to_be_a_copy_waits_while_nobody_is_in_reach() {
    let mut sim = world_of(2);
    [BO, ANN].into_iter().for_each(|peer| sim.leave(peer));
    sim.crash_leaving(ANN, DiskFate::Kept, |_| Guard { copied: true, ..Guard::default() });
    sim.restart(ANN);
    sim.run_for(secs(120));
    assert!(matches!(sim.say(ANN, "alone"), Outcome::Refused { .. }));
    assert_eq!(sim.status(ANN).restored, Some(Restored::Copied));
}

/// It sees just what it would after a crash. See `journal/unavoidable.md`.
#[test]
#[should_panic(expected = "known issue L6: the original saves a second history")]
fn the_original_of_a_cloned_disk_saves_nothing_while_nobody_who_knows_better_is_in_reach() {
    let mut sim = world_of(2);
    [BO, ANN].into_iter().for_each(|peer| sim.leave(peer));
    let desktop = clone_disk(&mut sim, ANN);
    sim.run_for(secs(1));
    vouch(&mut sim, ANN);
    sim.gets_through(12, ANN);
    sim.leave(ANN);

    start_the_original(&mut sim, ANN, desktop);
    sim.run_for(secs(15));
    assert!(!coordinates(&mut sim, ANN), "known issue L6: the original saves a second history");
}

/// It sees just what a disk that was rolled back whole would. See `journal/unavoidable.md`.
#[test]
#[should_panic(expected = "known issue L2: a majority is back, and waits")]
fn a_bare_majority_resumes_though_one_of_it_has_rebooted() {
    let mut sim = world_of(3);
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.crash(BO, DiskFate::UnsyncedLost);
    [ANN, BO].into_iter().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(60));
    assert!(is_saved(sim.say(ANN, "two of three")), "known issue L2: a majority is back, and waits");
}
