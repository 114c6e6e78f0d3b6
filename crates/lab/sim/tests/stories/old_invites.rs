//! Invites that must no longer admit: older than an expulsion, or withdrawn.

use api::{Admission, InviteOptions, Rejection, Reply, Request};
use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use stage::{FOUNDER, Order, PeerNo};

use crate::invitations::{admit, assert_rejects, expel, invitations, invite, uses};
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

pub fn quit(sim: &mut Sim, peer: PeerNo) {
    sim.obey(Order::Terminate(peer));
    sim.within(30, "its goodbye ends", |sim| sim.peer(peer).is_none());
}

pub fn gets_to_play(sim: &mut Sim, peer: PeerNo) -> bool {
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
fn no_expelled_key_returns_by_an_older_invite_however_many_were_expelled_before() {
    let mut sim = world_of(3);
    let mut returns = || returns_by_an_older_invite(&mut sim, |sim, guest| assert!(expel(sim, FOUNDER, guest)));
    assert!(!returns());
    assert!(!(0..60).any(|_| returns()), "an expelled key plays again");
}

/// `aef3d4e` signed the expulsion of an invite's only guest in this way.
#[test]
fn nor_does_one_whose_expulsion_names_only_its_invite() {
    let returns = returns_by_an_older_invite(&mut world_of(3), |sim, guest| {
        let (maker, invite) = (sim.id(FOUNDER), sim.lineage(guest).unwrap().branch().unwrap());
        sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: None });
    });
    assert!(!returns, "an expelled key plays again");
}

#[test]
fn nor_does_one_from_a_new_folder_whose_invite_another_cell_keeps() {
    let mut sim = world_of(3);
    let (own, spare) = (invite(&mut sim, MAKER, uses(1)), invite(&mut sim, FOUNDER, uses(1)));
    let guest = admit(&mut sim, &own);
    let (maker, invite) = (sim.id(MAKER), sim.lineage(guest).unwrap().branch().unwrap());
    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: None });
    sim.within(60, "it is told", |sim| matches!(sim.admission(guest), Admission::Expelled { .. }));
    sim.crash(guest, DiskFate::Empty);
    sim.restart_with(guest, spare);
    assert!(!gets_to_play(&mut sim, guest), "an expelled key plays again");
}

#[test]
fn a_later_invite_pardons_however_many_are_expelled_before_it_is_used() {
    let mut sim = world_of(3);
    let pardons = [(); 30].map(|()| {
        let own = invite(&mut sim, FOUNDER, uses(1));
        let guest = admit(&mut sim, &own);
        assert!(expel(&mut sim, FOUNDER, guest));
        sim.run_for(secs(5));
        quit(&mut sim, guest);
        (guest, invite(&mut sim, PeerNo(1), uses(1)))
    });
    for (guest, pardon) in pardons.into_iter().step_by(7) {
        sim.restart_with(guest, pardon);
        assert!(gets_to_play(&mut sim, guest));
    }
}

const MAKER: PeerNo = PeerNo(1);

/// It was made, and used once, while its cell was silent. That answers again, and its maker has crashed.
fn unrecorded_invite(before_its_use: fn(&mut Sim)) -> (Sim, wire::Invite, wire::Branch) {
    let (mut sim, majority) = (world_of(5), [2, 3, 4].map(PeerNo));
    majority.iter().for_each(|friend| sim.crash(*friend, DiskFate::Kept));
    sim.run_for(secs(3));
    let long = invite(&mut sim, MAKER, InviteOptions::default());
    before_its_use(&mut sim);
    let first = sim.join_with(long.clone());
    sim.within(60, "it admits", |sim| sim.lineage(first).is_some());
    let invite = sim.lineage(first).unwrap().branch().unwrap();
    sim.run_for(secs(3));
    quit(&mut sim, first);
    sim.crash(MAKER, DiskFate::Kept);
    majority.iter().for_each(|friend| sim.restart(*friend));
    sim.gets_through(30, FOUNDER);
    (sim, long, invite)
}

fn assert_its_maker_withdraws(sim: &mut Sim, long: &wire::Invite, invite: wire::Branch) {
    sim.restart(MAKER);
    sim.gets_through(30, MAKER);
    sim.run_for(secs(5));
    assert!(invitations(sim, MAKER, MAKER).iter().any(|it| it.code == Some(long.code.id())));
    let maker = sim.id(MAKER);
    assert!(matches!(sim.ask(MAKER, |tag| Request::Withdraw { tag, maker, invite }), Reply::Invitations { .. }));
    assert_rejects(sim, long, Rejection::Withdrawn);
}

#[test]
fn a_long_invite_that_is_withdrawn_after_its_makers_restart_admits_nobody() {
    let (mut sim, long, invite) = unrecorded_invite(|_| ());
    assert_its_maker_withdraws(&mut sim, &long, invite);
}

#[test]
fn nor_does_one_whose_maker_restarted_before_its_first_guest_came() {
    let (mut sim, long, invite) = unrecorded_invite(|sim| {
        sim.crash(MAKER, DiskFate::Kept);
        sim.restart(MAKER);
    });
    assert_its_maker_withdraws(&mut sim, &long, invite);
}

#[test]
fn one_that_its_cell_has_not_recorded_is_withdrawn_only_by_its_text() {
    let (mut sim, long, invite) = unrecorded_invite(|_| ());
    assert!(invitations(&mut sim, FOUNDER, MAKER).iter().any(|it| it.id == invite && it.code.is_none()));
    let maker = sim.id(MAKER);
    assert!(matches!(sim.ask(FOUNDER, |tag| Request::Withdraw { tag, maker, invite }), Reply::Error { .. }));
    let reply = sim.ask(FOUNDER, |tag| Request::WithdrawLong { tag, invite: long.to_string() });
    assert!(matches!(reply, Reply::Invitations { .. }));
    assert_rejects(&mut sim, &long, Rejection::Withdrawn);
}
