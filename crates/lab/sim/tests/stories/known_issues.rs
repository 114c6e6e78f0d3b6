//! Expected failures, for docs/KNOWN-ISSUES.md. Each turns red once its issue is mended.

use api::{Admission, InviteOptions, Moderation, Outcome, Refusal, Reply, Request};
use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, Order, PeerNo};
use wire::{CellId, Screening};

use crate::bans::moderate;
use crate::invitations::{admit, expel, invitations, invite, seats, uses};
use crate::small_worlds::{founded, world_of};
use crate::telling::{Telling, is_saved, secs};

const SILENT_DESTINATION: Outcome = Outcome::Refused { why: Refusal::DestinationUnavailable };

fn quit(sim: &mut Sim, peer: PeerNo) {
    sim.obey(Order::Terminate(peer));
    sim.within(30, "its goodbye ends", |sim| sim.peer(peer).is_none());
}

fn gets_to_play(sim: &mut Sim, peer: PeerNo) -> bool {
    sim.run_for(secs(20));
    sim.admission(peer) == Admission::Admitted && is_saved(sim.say(peer, "here I am"))
}

/// The founder lets a guest in, makes a spare invite, and then has the guest expelled. It tries the spare.
fn returns_by_an_older_invite(sim: &mut Sim, expel: impl FnOnce(&mut Sim, PeerNo)) -> bool {
    let [own, spare] = [(); 2].map(|()| invite(sim, FOUNDER, uses(1)));
    let guest = admit(sim, &own);
    expel(sim, guest);
    sim.within(60, "it is told", |sim| matches!(sim.admission(guest), Admission::Expelled { .. }));
    quit(sim, guest);
    sim.restart_with(guest, spare);
    let returns = gets_to_play(sim, guest);
    sim.crash(guest, DiskFate::Kept);
    returns
}

#[test]
#[should_panic(expected = "known issue 354: an expelled key plays again")]
fn no_expelled_key_returns_by_an_older_invite_however_many_were_expelled_before() {
    let mut sim = world_of(3);
    let mut returns = || returns_by_an_older_invite(&mut sim, |sim, guest| assert!(expel(sim, FOUNDER, guest)));
    assert!(!returns());
    assert!(!(0..60).any(|_| returns()), "known issue 354: an expelled key plays again");
}

/// `aef3d4e` signed the expulsion of an invite's only guest in this way.
#[test]
#[should_panic(expected = "known issue 365: an expelled key plays again")]
fn nor_does_one_whose_expulsion_names_only_its_invite() {
    let returns = returns_by_an_older_invite(&mut world_of(3), |sim, guest| {
        let (maker, invite) = (sim.id(FOUNDER), sim.lineage(guest).unwrap().branch().unwrap());
        sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: None });
    });
    assert!(!returns, "known issue 365: an expelled key plays again");
}

#[test]
#[should_panic(expected = "known issue 355: an invite that was called withdrawn admits")]
fn a_long_invite_that_is_withdrawn_after_its_makers_restart_admits_nobody() {
    let (mut sim, majority) = (world_of(5), [2, 3, 4].map(PeerNo));
    majority.iter().for_each(|friend| sim.crash(*friend, DiskFate::Kept));
    sim.run_for(secs(3));
    let long = invite(&mut sim, FOUNDER, InviteOptions::default());
    sim.crash(FOUNDER, DiskFate::Kept);
    sim.restart(FOUNDER);
    let first = sim.join_with(long.clone());
    sim.within(60, "it admits", |sim| sim.lineage(first).is_some());
    let (maker, invite) = (sim.id(FOUNDER), sim.lineage(first).unwrap().branch().unwrap());
    sim.run_for(secs(3));
    quit(&mut sim, first);
    majority.iter().for_each(|friend| sim.restart(*friend));
    sim.gets_through(30, FOUNDER);
    sim.run_for(secs(5));

    assert!(invitations(&mut sim, FOUNDER, FOUNDER).iter().any(|it| it.id == invite));
    let reply = sim.ask(FOUNDER, |tag| Request::Withdraw { tag, maker, invite });
    sim.run_for(secs(3));
    let second = sim.join_with(long);
    let is_false = matches!(reply, Reply::Invitations { .. }) && gets_to_play(&mut sim, second);
    assert!(!is_false, "known issue 355: an invite that was called withdrawn admits");
}

#[test]
#[should_panic(expected = "known issue 345: guests who must wait outside keep their seats")]
fn guests_whose_approval_is_undone_hand_their_cells_on() {
    let (mut sim, moderator) = (world_of(3), PeerNo(1));
    let player = sim.id(moderator);
    moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap();
    let link = invite(&mut sim, FOUNDER, InviteOptions { screening: Some(Screening::Approval), ..Default::default() });
    let guests = [(); 5].map(|()| sim.join_with(link.clone()));
    sim.run_for(secs(30));
    let players = guests.iter().map(|guest| sim.id(*guest)).collect();
    moderate(&mut sim, moderator, Moderation::Approve { players }).unwrap();
    guests.iter().for_each(|guest| sim.gets_through(30, *guest));
    sim.within(120, "they have seats", |sim| seats(sim, &guests) > 0);
    sim.run_for(secs(30));

    moderate(&mut sim, FOUNDER, Moderation::Dismiss { player, undo: true }).unwrap();
    sim.within(60, "each is told", |sim| guests.iter().all(|guest| sim.admission(*guest) == Admission::Unapproved));
    let hand_on = sim.run_until(secs(300), |sim| seats(sim, &guests) == 0);
    assert!(hand_on, "known issue 345: guests who must wait outside keep their seats");
}

#[test]
#[should_panic(expected = "known issue 353: a first sail is refused")]
fn no_first_sail_is_refused_while_friends_arrive_for_the_evening() {
    let mut sim = founded(1, 200_000);
    let friends = [(); 11].map(|()| {
        let friend = sim.join(FOUNDER);
        sim.gets_through(20, friend);
        friend
    });
    sim.run_for(secs(20));
    friends.iter().for_each(|friend| quit(&mut sim, *friend));
    let mut unborn = (1..).map(|n| CellId(n * 7919 % 200_000));
    for guests in friends.repeat(3).chunks(3) {
        for second in 0..27 {
            guests.get(second / 5).filter(|_| second % 5 == 0).inspect(|guest| sim.restart(**guest));
            let outcome = sim.act(FOUNDER, Action::Sail { cell: unborn.next().unwrap() });
            assert_ne!(outcome, SILENT_DESTINATION, "known issue 353: a first sail is refused");
            sim.run_for(secs(1) / 2);
        }
        guests.iter().for_each(|guest| quit(&mut sim, *guest));
    }
}

#[test]
#[should_panic(expected = "known issue 370: those who were asked for have come, and the cell waits")]
fn the_friends_who_are_asked_for_after_a_lost_network_suffice() {
    let (mut sim, player, first_to_quit) = (world_of(3), PeerNo(1), PeerNo(2));
    sim.gets_through(5, player);
    let cut = sim.partition(&[player], Direction::Both);
    sim.run_for(secs(5));
    for friend in [first_to_quit, FOUNDER] {
        sim.gets_through(20, friend);
        quit(&mut sim, friend);
        sim.run_for(secs(10));
    }
    sim.mend(cut);
    sim.run_for(secs(12));
    let mut told = sim.status(player).waiting.into_iter().find(|it| it.stops_play && it.needed > 0).unwrap();
    told.absent.sort_by_key(|friend| friend.peer != sim.id(first_to_quit));
    told.absent[..told.needed as usize].iter().for_each(|friend| sim.restart(sim.number(friend.peer)));
    assert!(gets_to_play(&mut sim, player), "known issue 370: those who were asked for have come, and the cell waits");
}
