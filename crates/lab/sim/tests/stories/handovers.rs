//! A cell changes hands only if its players gain by it.

use driftmoor_sim::Sim;
use peer::{Limits, Note};
use rules::Action;
use stage::PeerNo;
use wire::{CellId, Time};

use crate::telling::{Telling, secs};

/// Those to whom any of the cells has been handed.
fn successors(sim: &Sim, since: Time, cells: &[CellId]) -> Vec<PeerNo> {
    let is_wanted = |note: &Note| matches!(note, Note::Elected { cell, handover: true, .. } if cells.contains(cell));
    sim.notes().iter().filter(|(at, _, note)| *at >= since && is_wanted(note)).map(|&(_, peer, _)| peer).collect()
}

fn empty_cells(sim: &Sim) -> Vec<CellId> {
    let is_empty = |&cell: &CellId| sim.peers().all(|player| sim.cell_of(player) != Some(cell));
    (0..sim.population().world().cells).map(CellId).filter(is_empty).collect()
}

#[test]
fn the_idle_cells_of_a_world_that_starts_at_once_stay_with_their_first_coordinators() {
    let mut sim = Sim::story("peers.online = 60\nworld.cell_kb = 10");
    sim.run_for(secs(40));
    let idle = empty_cells(&sim);
    let handovers = successors(&sim, Time(0), &idle).len();
    assert!(idle.len() > 200 && handovers * 20 < idle.len(), "{handovers} handovers in {} cells", idle.len());
}

/// Sixty sail in four seconds to an island whose hosts have sagged. `prepare` is given the others who have the strongest lines.
/// Returns those, and the island's coordinators in the next ten seconds.
fn rush(seed: u64, prepare: impl Fn(&mut Sim, PeerNo)) -> (Vec<PeerNo>, Vec<PeerNo>) {
    let homes = "peers.online = 90\nworld.cells_per_peer = 1\nworld.cell_kb = 200";
    let mut sim = Sim::story(&format!("seed = {seed}\n{homes}"));
    sim.run_for(secs(20));
    let island = *empty_cells(&sim).last().unwrap();
    let hosts = sim.voters(island);
    let others = sim.all_but(&hosts);
    let strong = Vec::from_iter(others.iter().copied().filter(|&it| sim.status(it).uplink.kbit > Some(14_000)));
    assert!(strong.len() >= 3, "the scene is not set");
    strong.iter().for_each(|&peer| prepare(&mut sim, peer));
    hosts.iter().for_each(|&host| sim.condition(host, |line| line.uplink_mbit = 2.0));
    let since = sim.now();
    // The strongest come last.
    let sailors = Vec::from_iter(others.iter().filter(|it| !strong.contains(it)).take(57).chain(&strong[..3]).copied());
    for &sailor in &sailors {
        sim.send(sailor, Action::Sail { cell: island });
        sim.run_for(secs(4) / 60);
    }
    sim.run_for(secs(6));
    assert_eq!(sim.elections(island, since), 0);
    (strong, successors(&sim, since, &[island]))
}

#[test]
fn a_rush_changes_hands_once_and_to_one_of_the_strongest_though_none_of_those_has_sailed_yet() {
    for seed in 1..=2 {
        let (strong, coordinators) = rush(seed, |_, _| {});
        assert!(matches!(coordinators[..], [only] if strong.contains(&only)), "seed {seed}: {coordinators:?}");
    }
}

#[test]
fn it_goes_to_nobody_who_is_short_of_processor_time() {
    let (starved, coordinators) = rush(1, |sim, peer| sim.starve(peer, 600));
    assert!(matches!(coordinators[..], [only] if !starved.contains(&only)), "{coordinators:?}");
}

#[test]
fn nor_does_it_wait_for_those_who_have_no_room_for_the_cell() {
    let (full, coordinators) = rush(1, |sim, peer| {
        let disk = Some(sim.status(peer).chunk_bytes);
        sim.limit(peer, Limits { disk, upload_kbit: None })
    });
    assert!(matches!(coordinators[..], [only] if !full.contains(&only)), "{coordinators:?}");
}
