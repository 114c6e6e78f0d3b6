//! What a replica puts aside while its cell is quiet or asleep is not missed.

use driftmoor_sim::Sim;
use rules::Action;
use rules::limits::{MAX_DATA, PAGE_BYTES};
use wire::{CellId, Data, Tick};

use crate::telling::{Telling, secs};

#[test]
fn a_chunk_that_a_short_entry_seals_is_soon_on_every_voters_disk() {
    let mut sim = Sim::story("");
    let (player, cell, _) = sim.guest();
    let data = |len| Data(vec![7; len].into());
    for len in [MAX_DATA, MAX_DATA, MAX_DATA, PAGE_BYTES - 3 * MAX_DATA - 200] {
        sim.saves(player, Action::Write { data: data(len) });
    }
    sim.run_for(secs(3));
    for (action, least) in [(Action::Write { data: data(200) }, PAGE_BYTES), (Action::Paint { data: data(50) }, 50)] {
        let stored = |sim: &mut Sim| sim.voters(cell).into_iter().map(|voter| sim.status(voter).chunk_bytes).collect();
        let before: Vec<_> = stored(&mut sim);
        sim.saves(player, action);
        sim.run_for(secs(3));
        let after: Vec<_> = stored(&mut sim);
        assert!(
            after.iter().zip(&before).all(|(after, before)| after - before >= least as u64),
            "{before:?} {after:?}"
        );
        sim.run_for(secs(3));
    }
}

#[test]
fn a_cell_that_sleeps_and_wakes_gains_no_time() {
    let mut sim = Sim::story("");
    let (player, home, _) = sim.guest();
    let empty = |cell: &CellId| sim.peers().all(|peer| sim.cell_of(peer) != Some(*cell));
    let abroad = (0..sim.population().world().cells).map(CellId).find(empty).unwrap();
    for _ in 0..4 {
        sim.travel(player, abroad);
        sim.run_for(secs(2));
        let tick = sim.look(player).tick;
        assert!(tick.0 <= sim.now().0 * Tick::PER_SECOND / 1_000_000, "tick {tick} at {:?}", sim.now());
        sim.travel(player, home);
        sim.run_for(secs(20));
    }
}
