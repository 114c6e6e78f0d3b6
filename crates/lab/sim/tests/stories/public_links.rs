//! One invite without a limit, by which everybody comes.

use api::{Admission, Invitation, InviteOptions, Rejection, Reply, Request};
use driftmoor_sim::Sim;
use rules::Action;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Invite};

use crate::invitations::{admit, assert_rejects, expel, invitations, invite, uses};
use crate::telling::{Telling, secs};

/// The founder's link, by which so many have come that it is public.
fn launched() -> (Sim, Invite) {
    let mut sim = Sim::story("peers.online = 12\nworld.cells_per_peer = 3\nplayers.actions_per_s = 0.2");
    sim.run_for(secs(3));
    let link = invite(&mut sim, FOUNDER, InviteOptions::default());
    come(&mut sim, &link, 40);
    (sim, link)
}

fn come(sim: &mut Sim, link: &Invite, count: usize) -> Vec<PeerNo> {
    let guests = Vec::from_iter((0..count).map(|_| sim.join_with(link.clone())));
    sim.within(30, "all play", |sim| guests.iter().all(|guest| sim.is_in_play(*guest)));
    guests
}

fn listed(sim: &mut Sim) -> Invitation {
    invitations(sim, FOUNDER, FOUNDER).into_iter().find(|it| it.is_public).expect("the link is public")
}

#[test]
fn a_public_link_admits_until_it_is_withdrawn() {
    let (mut sim, link) = launched();
    come(&mut sim, &link, 5);
    let Invitation { maker, id: invite, closed, .. } = listed(&mut sim);
    assert_eq!(closed, None);
    sim.ask(FOUNDER, |tag| Request::Withdraw { tag, maker, invite });
    assert_rejects(&mut sim, &link, Rejection::Withdrawn);
    sim.assert_promises_kept();
}

#[test]
fn a_guest_whom_the_link_does_not_list_is_expelled_and_its_fellow_stays() {
    let (mut sim, link) = launched();
    let [guest, fellow] = [(); 2].map(|()| admit(&mut sim, &link));
    assert!(expel(&mut sim, FOUNDER, guest));
    sim.within(60, "it is out", |sim| matches!(sim.admission(guest), Admission::Expelled { .. }));
    sim.gets_through(10, fellow);
}

#[test]
fn a_limit_that_is_too_large_to_count_is_refused_at_once() {
    let mut sim = Sim::story("peers.online = 3");
    let reply = sim.ask(FOUNDER, |tag| Request::Invite { tag, options: uses(5001) });
    assert!(matches!(reply, Reply::Error { message, .. } if message.contains("at most 5000")));
}

#[test]
fn the_few_who_did_not_come_by_the_link_host_no_more_than_their_share() {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 160\npeers.invites = 'shared'");
    sim.run_for(secs(15));
    let seats = |sim: &mut Sim| Vec::from_iter(sim.peers().map(|peer| sim.status(peer).hosted.len()));
    let before = seats(&mut sim);
    for (peer, cell) in sim.peers().chain(sim.peers()).zip(1..) {
        sim.send(peer, Action::Sail { cell: CellId(cell) });
        sim.run_for(secs(1) / 20);
    }
    sim.run_for(secs(25));
    let gained = Vec::from_iter(seats(&mut sim).into_iter().zip(before).map(|(now, then)| now.saturating_sub(then)));
    let mean = gained.iter().sum::<usize>() / gained.len();
    assert!(mean > 10 && gained[..2].iter().all(|seats| *seats < 2 * mean), "{gained:?}");
}
