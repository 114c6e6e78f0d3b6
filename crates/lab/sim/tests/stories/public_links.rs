//! One invite without a limit, by which everybody comes.

use std::collections::BTreeMap;

use api::{Admission, Invitation, InviteOptions, Rejection, Reply, Request, Wait};
use driftmoor_sim::Sim;
use peer::genesis::home_of;
use rules::Action;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Invite};

use crate::invitations::{admit, assert_rejects, expel, invitations, invite, uses};
use crate::telling::{Telling, secs};

/// The founder's link, by which so many have come that it is public.
fn launched() -> (Sim, Invite) {
    launched_with("world.cells_per_peer = 3\nplayers.actions_per_s = 0.2")
}

fn launched_with(keys: &str) -> (Sim, Invite) {
    let mut sim = Sim::story(keys);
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

#[test]
fn strangers_start_in_small_company_from_their_own_continent_and_a_friend_beside_the_friend() {
    let regions = "[{ name = 'east', share = 0.5, x_ms = 0, y_ms = 0, radius_ms = 15 }, \
                   { name = 'west', share = 0.5, x_ms = 90, y_ms = 0, radius_ms = 15 }]";
    let (mut sim, link) =
        launched_with(&format!("world.start = 'founded'\nworld.cells_per_peer = 40\nnetwork.regions = {regions}"));
    let mut islands = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..30 {
        let stranger = admit(&mut sim, &link);
        islands.entry(sim.cell_of(stranger)).or_default().push(stranger);
    }
    assert!((4..=15).contains(&islands.len()), "{islands:?}");
    for (island, company) in &islands {
        assert_eq!(*island, Some(home_of(sim.population().world(), sim.id(company[0]))));
        let region = |peer: &PeerNo| sim.population().traits(*peer).region;
        assert!(company.len() <= 6 && company.iter().all(|it| region(it) == region(&company[0])), "{company:?}");
    }

    let (&island, company) = islands.first_key_value().unwrap();
    let personal = invite(&mut sim, company[0], InviteOptions::default());
    let friend = admit(&mut sim, &personal);
    assert_eq!(sim.cell_of(friend), island);
    sim.assert_promises_kept();
}

#[test]
fn a_wave_waits_in_a_queue_of_which_its_clients_are_told_and_which_outlives_its_coordinator() {
    let mut sim = Sim::story("world.cells_per_peer = 3");
    // A long invite, whose holders must not take the wait for silence.
    let link = sim.invite(FOUNDER);
    sim.run_for(secs(3));
    let early = Vec::from_iter((0..110).map(|_| sim.join_with(link.clone())));
    let has_applied = |sim: &Sim, peer| !matches!(sim.admission(peer), Admission::Applying { queued: None, .. });
    sim.within(10, "all have drawn numbers", |sim| early.iter().all(|it| has_applied(sim, *it)));
    let (late, since) = (sim.join_with(link.clone()), sim.now());
    sim.listen_to(late);
    let is_queued = |reply: &Reply| matches!(reply, Reply::Waiting { why: Wait::NotAdmitted { admission } } if admission.is_queued());
    sim.within(5, "its client is told", |sim| sim.was_told(late, since, is_queued));

    let door = home_of(sim.population().world(), sim.id(FOUNDER));
    sim.within(1, "no handover is under way", |sim| sim.coordinator(door).is_some());
    let coordinator = sim.coordinator(door).unwrap();
    sim.leave(coordinator);
    sim.within(30, "its turn", |sim| sim.admission(late) == Admission::Admitted);
    assert!(!sim.peer(late).unwrap().is_applying(), "it went ahead");
    sim.within(30, "all play", |sim| early.iter().chain([&late]).all(|it| *it == coordinator || sim.is_in_play(*it)));
    sim.assert_promises_kept();
}
