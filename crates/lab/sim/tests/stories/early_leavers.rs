//! A loss is accepted, and friends return who left the lost end while it still had three voters or more.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{Epoch, Rng};

use crate::given_up::{ANN, accept_together, circle_of, leave_in_turn, put_back};
use crate::telling::{Telling, is_saved, secs};

/// Every epoch after a loss is later, and no other is.
const NEW_ERA: Epoch = Epoch(1_000_000);

/// Ann votes alone in her backup. Then all play together, and the friends go as `part` has it. She gives that up.
fn lose_an_evening(peers: usize, part: impl FnOnce(&mut Sim)) -> Sim {
    let mut sim = circle_of(peers, 1);
    let friends = sim.all_but(&[ANN]);
    leave_in_turn(&mut sim, &friends);
    sim.leave(ANN);
    sim.back_up(ANN);
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(30));
    assert!(is_saved(sim.say(ANN, "given up")));
    part(&mut sim);
    friends.iter().for_each(|&player| sim.forget_what_was_seen(player));
    put_back(&mut sim, &[ANN]);
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(40, ANN);
    assert!(is_saved(sim.say(ANN, "we go on")));
    sim
}

fn in_the_lost_end(sim: &mut Sim, peers: &[PeerNo]) -> Vec<PeerNo> {
    peers.iter().copied().filter(|&peer| sim.status(peer).hosted.iter().any(|it| it.epoch < NEW_ERA)).collect()
}

/// They return, and all but `last` say goodbye.
#[track_caller]
fn assert_all_come_over(sim: &mut Sim, returning: &[PeerNo], last: PeerNo) {
    for &peer in returning {
        sim.restart(peer);
        sim.run_for(secs(1));
    }
    sim.run_for(secs(60));
    // A full group asks for nobody.
    if returning.len() < 9 {
        assert_eq!(in_the_lost_end(sim, returning), []);
    }
    for &peer in returning.iter().chain(&[ANN]).filter(|&&peer| peer != last) {
        leave_in_turn(sim, &[peer]);
    }
    sim.gets_through(20, last);
    let chat = sim.look(last).view.chat;
    assert!(chat.iter().any(|line| line.text == "we go on") && chat.iter().all(|line| line.text != "given up"));
}

#[test]
fn those_who_said_goodbye_first_come_over_whoever_stays_away() {
    for (peers, away) in [(4, 0), (4, 2), (5, 0), (5, 1), (6, 2), (7, 5), (8, 0), (9, 3), (12, 0), (12, 4)] {
        eprintln!("{peers} peers, {away} away");
        let (mut rng, mut friends) = (Rng::with_seed((peers + away) as u64), Vec::from_iter((1..peers).map(PeerNo)));
        rng.shuffle(&mut friends);
        let mut sim = lose_an_evening(peers as usize, |sim| leave_in_turn(sim, &friends));
        let first = friends[0];
        friends.truncate((peers - 1 - away) as usize);
        rng.shuffle(&mut friends);
        assert_all_come_over(&mut sim, &friends, first);
    }
}

#[test]
fn so_does_a_voter_that_lost_power_once_too_few_of_its_fellows_are_left() {
    for peers in [4, 5, 7, 9] {
        eprintln!("{peers} peers");
        let friends = Vec::from_iter((1..peers).map(PeerNo));
        let mut sim = lose_an_evening(peers as usize, |sim| {
            sim.crash(friends[0], DiskFate::Kept);
            sim.run_for(secs(10));
            leave_in_turn(sim, &friends[1..]);
        });
        assert_all_come_over(&mut sim, &friends, friends[0]);
    }
}

#[test]
fn a_voter_keeps_the_lost_end_while_those_who_have_not_gone_on_are_a_majority() {
    let friends = Vec::from_iter((1..5).map(PeerNo));
    let mut sim = lose_an_evening(5, |sim| {
        leave_in_turn(sim, &friends[..1]);
        friends[1..].iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    });
    friends[..3].iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(90));
    assert_eq!(in_the_lost_end(&mut sim, &friends[1..3]), friends[1..3]);
}
