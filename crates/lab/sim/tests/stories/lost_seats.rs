//! One of two voters loses its disk, and the world grows before it is back.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

/// Ann and Bo are always on, so both keep their votes when they are alone.
fn world_of(peers: u32) -> Sim {
    let cells_per_peer = 8.0 / f64::from(peers);
    Sim::story(&format!(
        "peers.online = {peers}\npeers.always_on = 2\nworld.cells_per_peer = {cells_per_peer}\nworld.cell_kb = 10"
    ))
}

fn cells(sim: &Sim) -> impl Iterator<Item = CellId> + use<> {
    (0..sim.population().world().cells).map(CellId)
}

/// The others vanish one by one, each with the configuration of its time. Then Bo's disk is lost.
fn dwindle(sim: &mut Sim, others: &[PeerNo]) {
    for &peer in others {
        sim.crash(peer, DiskFate::Kept);
        sim.run_for(secs(12));
    }
    assert!(cells(sim).all(|cell| sim.voters(cell).len() == 2));
    sim.crash(BO, DiskFate::Empty);
    sim.run_for(secs(10));
}

/// Bo comes back. Says whether these cells then recruit.
fn recovers(sim: &mut Sim, cells: &[CellId]) -> bool {
    sim.run_for(secs(20));
    let invite = sim.invite(ANN);
    sim.restart_with(BO, invite);
    sim.run_until(secs(60), |sim| cells.iter().all(|cell| sim.voters(*cell).len() >= 5))
}

#[test]
fn one_of_a_pair_takes_its_seats_back_in_a_large_world_though_it_has_no_other_business_with_those_cells() {
    let mut sim = world_of(3);
    dwindle(&mut sim, &[PeerNo(2)]);
    (0..10).for_each(|_| _ = sim.join(ANN));
    let cells = Vec::from_iter(cells(&sim));
    assert!(recovers(&mut sim, &cells));
    sim.assert_promises_kept();
}

#[test]
fn so_it_does_if_the_third_said_goodbye() {
    let mut sim = Sim::story("peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 3\nworld.cell_kb = 10");
    sim.leave(PeerNo(2));
    sim.run_for(secs(15));
    dwindle(&mut sim, &[]);
    (0..10).for_each(|_| _ = sim.join(ANN));
    let cells = Vec::from_iter(cells(&sim));
    assert!(recovers(&mut sim, &cells));
    sim.assert_promises_kept();
}

/// So many voters of a cell that Ann has no seat in vanish first, and are the only ones to come back.
fn recovers_beside_hosts_who_were_left_behind(count: usize, had_bo_a_seat: bool) {
    let mut sim = world_of(24);
    let is_wanted = |voters: &Vec<_>| !voters.contains(&ANN) && voters.contains(&BO) == had_bo_a_seat;
    let cell = cells(&sim).find(|cell| is_wanted(&sim.voters(*cell))).expect("such a cell");
    let first = Vec::from_iter(sim.voters(cell).into_iter().filter(|voter| *voter != BO).take(count));
    let rest = sim.all_but(&[&[ANN, BO], &first[..]].concat());
    dwindle(&mut sim, &[&first[..], &rest].concat());
    first.iter().for_each(|peer| sim.restart(*peer));
    (0..10).for_each(|_| _ = sim.join(ANN));
    assert!(recovers(&mut sim, &[cell]), "it stays frozen beside {count}");
    sim.assert_promises_kept();
}

#[test]
fn so_it_does_though_former_fellows_come_back_who_never_knew_the_other() {
    recovers_beside_hosts_who_were_left_behind(2, true);
}

#[test]
fn so_it_does_though_former_voters_come_back_who_knew_neither() {
    [2, 5].into_iter().for_each(|count| recovers_beside_hosts_who_were_left_behind(count, false));
}
