//! Peers with altered code that pass for a cell, or for a member of its group, and callers that ask too much.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use api::{Admission, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Demand, Lie};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::CellId;

use crate::outsiders::{expel, replica, turned_away};
use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

const FRIENDS: [PeerNo; 3] = [PeerNo(0), PeerNo(1), PeerNo(2)];

/// Counts the messages of this kind that `receiver` is sent from now on.
pub fn count_sent(sim: &mut Sim, receiver: PeerNo, kind: &'static str) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let counting = count.clone();
    sim.intercept(move |_, _, to, packet| {
        let is_it = || hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0.iter().any(|it| it == kind));
        counting.fetch_add(usize::from(to == receiver && is_it()), Relaxed);
        Verdict::Pass
    });
    count
}

/// It declines every seat.
pub fn seatless_guest(sim: &mut Sim) -> PeerNo {
    let (invite, guest) = (sim.invite(FOUNDER), PeerNo(sim.peers().count() as _));
    sim.intercept(move |_, _, to, packet| {
        let is_offer = || hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0[0] == "Message Seat");
        if to == guest && is_offer() { Verdict::Drop } else { Verdict::Pass }
    });
    assert_eq!(sim.join_with(invite), guest);
    sim.within(20, "it is admitted", |sim| sim.admission(guest) == Admission::Admitted);
    guest
}

pub fn tell(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, lies: impl IntoIterator<Item = Lie>) {
    let (victim, lineage) = (sim.contact(victim), sim.lineage(liar).map(|it| Lie::Lineage(it.chain())));
    sim.tamper(liar, |peer| lineage.into_iter().chain(lies).for_each(|lie| peer.lie(victim, cell, lie)));
}

#[test]
fn a_guest_who_passes_for_a_cell_does_not_lock_out_a_player_whose_own_replica_has_a_coordinator() {
    for victim in FRIENDS {
        let mut sim = world_of(3);
        let (guest, cell) = (seatless_guest(&mut sim), sim.cell_of(victim).unwrap());
        sim.run_for(secs(5));
        tell(&mut sim, guest, victim, cell, [Lie::Coordinating { with: Vec::new() }]);
        sim.run_for(secs(2));
        sim.crash(guest, DiskFate::Kept);
        sim.gets_through(15, victim);
    }
}

#[test]
fn nor_by_one_more_word_in_that_cells_name() {
    let lies = |cell| {
        [Lie::Forked, Lie::Fenced, Lie::Gone, Lie::Elsewhere(cell), Lie::Feed(wire::Version(1), wire::Epoch(1 << 40))]
    };
    for (victim, word) in FRIENDS.into_iter().flat_map(|it| (0..5).map(move |word| (it, word))) {
        let mut sim = world_of(3);
        let (guest, cell) = (seatless_guest(&mut sim), sim.cell_of(victim).unwrap());
        sim.run_for(secs(5));
        let lie = lies(CellId(0))[word].clone();
        tell(&mut sim, guest, victim, cell, [Lie::Coordinating { with: Vec::new() }, lie.clone()]);
        sim.run_for(secs(2));
        sim.crash(guest, DiskFate::Kept);
        println!("{victim} is told {lie:?}");
        sim.gets_through(15, victim);
    }
}

#[test]
fn nor_by_saying_so_while_the_cell_elects() {
    for lie in [Lie::Forked, Lie::Fenced, Lie::Gone, Lie::Elsewhere(CellId(0))] {
        let mut sim = world_of(3);
        let (guest, cell) = (seatless_guest(&mut sim), sim.cell_of(FOUNDER).unwrap());
        sim.run_for(secs(5));
        let coordinator = sim.coordinator(cell).unwrap();
        let victim = FRIENDS.into_iter().find(|&it| it != coordinator && sim.cell_of(it) == Some(cell)).unwrap();
        sim.crash(coordinator, DiskFate::Kept);
        for _ in 0..150 {
            tell(&mut sim, guest, victim, cell, [Lie::Coordinating { with: Vec::new() }, lie.clone()]);
            sim.run_for(secs(1) / 30);
        }
        sim.crash(guest, DiskFate::Kept);
        sim.gets_through(15, victim);
    }
}

#[test]
fn an_expelled_peer_raises_no_alarm_by_the_member_ids_that_it_knows() {
    let (mut sim, rogue, cell) = (world_of(4), PeerNo(3), CellId(0));
    expel(&mut sim, rogue);
    let (to, _) = replica(&sim, FOUNDER, cell).unwrap();
    tell(&mut sim, rogue, FOUNDER, cell, [Lie::Fork(to)]);
    sim.run_for(secs(2));
    assert_eq!(sim.status(FOUNDER).alarms, []);
}

#[test]
fn a_callers_poll_is_not_answered_if_it_names_more_cells_than_anybody_hosts() {
    let mut sim = world_of(3);
    let (caller, victim) = (turned_away(&mut sim), sim.contact(FOUNDER));
    let answers = count_sent(&mut sim, caller, "PollTalk Answer");
    for cells in [100_000, 400_000, 1_000] {
        sim.tamper(caller, |peer| peer.demand(victim, CellId(0), Demand::Poll(cells)));
        sim.run_for(secs(20));
        assert_eq!(answers.load(Relaxed), usize::from(cells == 1_000), "{cells} cells");
    }
}

#[test]
fn a_callers_heartbeats_are_bounced_only_while_the_uplink_has_room() {
    const FLOOD: usize = 100_000;
    let mut sim = world_of(3);
    let caller = turned_away(&mut sim);
    // Nobody hosts it.
    let cell = CellId(u32::MAX);
    let tape = sim.record(|sim| tell(sim, caller, FOUNDER, cell, [Lie::Usurp(wire::MemberId(7))]));
    let (.., heartbeat) = tape.iter().find(|it| it.0 == caller && hostile::is_of_a_group(&it.2.head)).unwrap();
    let bounces = count_sent(&mut sim, caller, "Body Vacant");
    (0..FLOOD).for_each(|_| sim.inject(caller, FOUNDER, heartbeat.clone()));
    sim.run_for(secs(30));
    let bounces = bounces.load(Relaxed);
    assert!((1..FLOOD / 4).contains(&bounces), "{bounces} bounces");
}

/// Each friend comes online alone, and is given a later configuration that names the liar.
fn misled_friends(cell: CellId, is_dismissed: bool) -> Sim {
    let mut sim = world_of(3);
    let liar = seatless_guest(&mut sim);
    FRIENDS.into_iter().for_each(|friend| sim.crash(friend, DiskFate::Kept));
    for friend in FRIENDS {
        sim.restart(friend);
        sim.run_for(secs(3));
        let (member, shelf) = (replica(&sim, friend, cell).unwrap().0, sim.shelf(friend, cell));
        for lie in [Lie::Sequel(shelf)].into_iter().chain(is_dismissed.then_some(Lie::Dismiss(member))) {
            tell(&mut sim, liar, friend, cell, [lie]);
            sim.run_for(secs(3));
        }
        sim.crash(friend, DiskFate::Kept);
    }
    sim.crash(liar, DiskFate::Kept);
    FRIENDS.into_iter().for_each(|friend| sim.restart(friend));
    sim.run_for(secs(30));
    sim
}

#[test]
fn a_former_member_erases_nothing_by_a_snapshot_that_names_it_and_a_dismissal() {
    let cell = world_of(3).cell_of(FOUNDER).unwrap();
    let mut sim = misled_friends(cell, true);
    assert!(FRIENDS.iter().all(|&friend| replica(&sim, friend, cell).is_some_and(|it| it.1.voters.len() == 3)));
    sim.gets_through(30, FOUNDER);
    assert_eq!(sim.look(FOUNDER).view.chat[0].text, "in the beginning");
}

#[test]
fn nor_does_any_of_them_take_that_snapshot() {
    let (sim, cell) = (misled_friends(CellId(0), false), CellId(0));
    assert!(FRIENDS.iter().all(|&friend| replica(&sim, friend, cell).is_some_and(|it| it.1.voters.len() == 3)));
}

#[test]
fn a_member_that_catches_up_from_a_true_newcomer_needs_no_fellow_to_bear_that_out() {
    let (mut sim, cell, away) = (world_of(3), CellId(0), PeerNo(2));
    sim.crash(away, DiskFate::Kept);
    let newcomers = [(); 2].map(|()| sim.join(FOUNDER));
    sim.within(60, "they vote", |sim| newcomers.iter().all(|it| sim.voters(cell).contains(it)));
    sim.leave(FOUNDER);
    sim.run_for(secs(10));
    sim.leave(PeerNo(1));
    sim.run_for(secs(10));
    let seat = replica(&sim, away, cell).unwrap().0;
    sim.restart(away);
    sim.within(60, "it votes again", |sim| sim.voters(cell).contains(&away));
    assert_eq!((replica(&sim, away, cell).unwrap().0, peer::stored::sleeping(&sim.shelf(away, cell))), (seat, vec![]));
    sim.assert_promises_kept();
}

#[test]
fn a_permit_is_not_sent_to_a_caller_whom_a_believed_route_names() {
    let mut sim = world_of(3);
    let (caller, guest) = (turned_away(&mut sim), seatless_guest(&mut sim));
    let permits = count_sent(&mut sim, caller, "InviteRequest Record");
    let (home, accomplice) = (peer::genesis::home_of(sim.population().world(), sim.id(FOUNDER)), sim.contact(caller));
    let options = api::InviteOptions { uses: Some(1), ..Default::default() };
    sim.ask(FOUNDER, |tag| Request::Invite { tag, options: options.clone() });
    tell(&mut sim, guest, FOUNDER, home, [Lie::Hosts(vec![accomplice], 1 << 40)]);
    sim.run_for(secs(1));
    sim.ask(FOUNDER, |tag| Request::Invite { tag, options });
    assert_eq!(permits.load(Relaxed), 0);
}

#[test]
fn an_expelled_peer_has_no_cell_born_and_seats_nobody_in_one_that_is_unborn() {
    let (mut sim, rogue) = (crate::impositions::wide_world_of(4), PeerNo(3));
    expel(&mut sim, rogue);
    sim.run_for(secs(10));
    let (before, cell) = (sim.status(FOUNDER).hosted.len(), crate::impositions::unborn(&sim, 1)[0]);
    for _ in 0..30 {
        tell(&mut sim, rogue, FOUNDER, cell, [Lie::Invite, Lie::Coordinating { with: Vec::new() }]);
        sim.run_for(secs(1));
        let status = sim.status(FOUNDER);
        assert_eq!((status.hosted.len(), status.copying), (before, Vec::new()));
    }
}
