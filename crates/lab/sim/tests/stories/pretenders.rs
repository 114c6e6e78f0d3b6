//! Peers with altered code that pass for a cell, or for a member of its group, and callers that ask too much.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use api::Admission;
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
fn count_sent(sim: &mut Sim, receiver: PeerNo, kind: &'static str) -> Arc<AtomicUsize> {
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
fn seatless_guest(sim: &mut Sim) -> PeerNo {
    let (invite, guest) = (sim.invite(FOUNDER), PeerNo(sim.peers().count() as _));
    sim.intercept(move |_, _, to, packet| {
        let is_offer = || hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0[0] == "Message Seat");
        if to == guest && is_offer() { Verdict::Drop } else { Verdict::Pass }
    });
    assert_eq!(sim.join_with(invite), guest);
    sim.within(20, "it is admitted", |sim| sim.admission(guest) == Admission::Admitted);
    guest
}

fn tell(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, lies: impl IntoIterator<Item = Lie>) {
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
