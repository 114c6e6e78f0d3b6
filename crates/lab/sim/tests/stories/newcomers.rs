//! Guests bring friends while a small world's regulars are away, and go for good. Nobody is left to bear a newcomer out.

use api::{Request, Role, Trouble};
use driftmoor_sim::Sim;
use peer::Guard;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Epoch};

use crate::given_up::{leave_in_turn, put_back};
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);
const ROOT: CellId = CellId(0);

/// Whether they all vote in every cell of the first.
fn all_vote(sim: &mut Sim, peers: &[PeerNo]) -> bool {
    let hosted = sim.status(peers[0]).hosted;
    !hosted.is_empty() && hosted.iter().all(|it| peers.iter().all(|peer| sim.voters(it.cell).contains(peer)))
}

/// Returns the friend, whom the regulars have come back to.
#[track_caller]
fn hand_on_to_a_friend(sim: &mut Sim, guest: PeerNo, regulars: &[PeerNo]) -> PeerNo {
    regulars.iter().for_each(|&it| sim.leave(it));
    let friend = sim.join(guest);
    sim.gets_through(20, friend);
    sim.run_for(secs(10));
    assert!(is_saved(sim.say(friend, &format!("{friend} was here"))));
    sim.leave(guest);
    regulars.iter().for_each(|&it| sim.restart(it));
    sim.run_for(secs(20));
    let all = [&[friend], regulars].concat();
    sim.within(40, &format!("the regulars have followed {friend}"), |sim| match regulars {
        // Of two, only one may vote.
        &[regular] => {
            let (own, theirs) = (sim.status(regular).hosted, sim.status(friend).hosted);
            theirs.iter().all(|it| own.iter().any(|own| (own.cell, own.epoch) == (it.cell, it.epoch)))
        }
        _ => all_vote(sim, &all),
    });
    friend
}

fn follow_many_newcomers(regulars: &[PeerNo]) {
    let (mut sim, mut guest) = (world_of(regulars.len() + 1), PeerNo(regulars.len() as _));
    for _ in 0..7 {
        guest = hand_on_to_a_friend(&mut sim, guest, regulars);
    }
    assert_eq!(peer::stored::all_set_aside(&sim.shelf(ANN, ROOT)).len(), 4);
    sim.leave(guest);
    regulars.iter().for_each(|&it| sim.gets_through(20, it));
    sim.assert_promises_kept();
}

#[test]
fn one_regular_follows_any_number_of_newcomers_in_a_row() {
    follow_many_newcomers(&[ANN]);
}

#[test]
fn two_regulars_follow_any_number_of_newcomers_in_a_row() {
    follow_many_newcomers(&[ANN, BO]);
}

/// Ann's backup has her as the only voter. She accepts the loss of an evening with Bo, who is away by then.
fn loss_after_a_newcomer() -> Sim {
    let mut sim = world_of(3);
    let friend = hand_on_to_a_friend(&mut sim, PeerNo(2), &[ANN, BO]);
    [friend, BO, ANN].into_iter().for_each(|it| sim.leave(it));
    assert!(peer::stored::set_aside(&sim.shelf(ANN, ROOT)).is_some());
    sim.back_up(ANN);
    [ANN, BO].into_iter().for_each(|it| sim.restart(it));
    sim.gets_through(20, BO);
    sim.run_for(secs(10));
    (0..60).for_each(|_| assert!(is_saved(sim.say(ANN, "given up"))));
    sim.run_for(secs(3));
    sim.leave(BO);
    [ANN, BO].into_iter().for_each(|it| sim.forget_what_was_seen(it));
    sim.crash_leaving(ANN, DiskFate::Old, |_| Guard { copied: true, ..Guard::default() });
    sim.restart(ANN);
    sim.run_for(secs(10));
    sim.ask(ANN, |tag| Request::Vouch { tag, accept_loss: true });
    sim.run_for(secs(20));
    assert!(sim.status(ANN).hosted.iter().all(|it| it.role == Role::Coordinator));
    sim
}

#[track_caller]
fn assert_bo_comes_into_the_new_era(mut sim: Sim) {
    sim.restart(BO);
    sim.within(90, "Bo has the history that went on", |sim| {
        let hosted = sim.status(BO).hosted;
        hosted.len() == sim.status(ANN).hosted.len() && hosted.iter().all(|it| it.epoch > Epoch(1_000_000))
    });
    sim.run_for(secs(10));
    sim.leave(ANN);
    sim.gets_through(30, BO);
}

#[test]
fn a_loss_that_is_accepted_after_a_newcomer_reaches_the_other_regular() {
    for restarts in [false, true] {
        let mut sim = loss_after_a_newcomer();
        if restarts {
            sim.leave(ANN);
            sim.restart(ANN);
        }
        assert_bo_comes_into_the_new_era(sim);
    }
}

#[test]
fn so_it_does_if_another_newcomer_comes_before_that_regular_is_back() {
    let mut sim = loss_after_a_newcomer();
    let guest = sim.join(ANN);
    sim.gets_through(20, guest);
    sim.run_for(secs(10));
    let friend = hand_on_to_a_friend(&mut sim, guest, &[ANN]);
    sim.leave(friend);
    assert_bo_comes_into_the_new_era(sim);
}

/// An alarm lasts, since somebody may not have heard that an evening was given up. It has to say how it ends.
#[test]
fn the_alarm_about_a_loss_that_is_settled_says_to_restart_and_is_gone_after_that() {
    let mut sim = loss_after_a_newcomer();
    sim.restart(BO);
    sim.run_for(secs(120));
    for friend in [ANN, BO] {
        let alarms = sim.status(friend).alarms;
        assert!(!alarms.is_empty() && alarms.iter().all(|it| it.trouble == Trouble::Forked), "{alarms:?}");
        assert!(alarms[0].to_string().contains("a restart then clears this alarm"), "{}", alarms[0]);
        sim.leave(friend);
        sim.forget_what_was_seen(friend);
        sim.restart(friend);
        sim.gets_through(30, friend);
    }
    sim.run_for(secs(120));
    assert_eq!([ANN, BO].map(|friend| sim.status(friend).alarms), [[], []]);
}

/// Three friends are backed up and then replaced by ten newcomers, who save something. Bo has missed all that.
fn replaced_friends() -> (Sim, [PeerNo; 3], Vec<PeerNo>) {
    let (mut sim, friends) = (world_of(3), [ANN, BO, PeerNo(2)]);
    friends.into_iter().for_each(|it| sim.back_up(it));
    sim.crash(BO, DiskFate::Kept);
    let newcomers = Vec::from_iter((0..10).map(|_| {
        let newcomer = sim.join(friends[2]);
        sim.gets_through(20, newcomer);
        newcomer
    }));
    sim.run_for(secs(20));
    leave_in_turn(&mut sim, &[ANN, friends[2]]);
    sim.run_for(secs(60));
    assert!(sim.voters(ROOT).iter().all(|it| newcomers.contains(it)), "the scene is not set");
    (sim, friends, newcomers)
}

fn assert_a_word_begins_no_era(sim: &mut Sim) {
    sim.ask(ANN, |tag| Request::Vouch { tag, accept_loss: true });
    sim.run_for(secs(20));
    let epochs = Vec::from_iter(sim.status(ANN).hosted.iter().map(|it| it.epoch));
    assert!(epochs.iter().all(|it| *it < Epoch(1_000_000)), "{epochs:?}");
}

#[test]
fn a_loss_is_not_accepted_because_a_voter_who_was_removed_has_no_replica() {
    let (mut sim, [_, _, cy], newcomers) = replaced_friends();
    sim.restart(cy);
    sim.run_for(secs(20));
    newcomers.iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
    sim.restart(BO);
    // The counter stays, and shows the disk to be old.
    sim.crash_leaving(ANN, DiskFate::Old, |guard| guard);
    sim.restart(ANN);
    sim.run_for(secs(10));
    assert_a_word_begins_no_era(&mut sim);
}

/// Of the true voters, only so many are online, and they are no majority.
fn three_old_disks_beside(hosts: usize) -> Sim {
    let (mut sim, friends, newcomers) = replaced_friends();
    let voters = sim.voters(ROOT);
    newcomers.iter().filter(|it| !voters[..hosts].contains(it)).for_each(|&it| sim.crash(it, DiskFate::Kept));
    put_back(&mut sim, &friends);
    sim
}

fn does_a_word_begin_an_era(sim: &mut Sim) -> bool {
    sim.ask(ANN, |tag| Request::Vouch { tag, accept_loss: true });
    let [soon, later] = [20, 10].map(|wait| {
        sim.run_for(secs(wait));
        sim.status(ANN).hosted.iter().any(|it| it.cell == ROOT && it.epoch >= Epoch(1_000_000))
    });
    assert!(later || !soon, "an era came and went");
    later
}

#[test]
fn nor_by_three_old_disks_while_a_peer_in_reach_hosts_a_later_log() {
    assert!(!does_a_word_begin_an_era(&mut three_old_disks_beside(2)));
}

#[test]
fn a_second_word_stands_against_all_who_objected_to_the_first() {
    let mut sim = three_old_disks_beside(4);
    assert_eq!([(); 2].map(|()| does_a_word_begin_an_era(&mut sim)), [false, true]);
}
