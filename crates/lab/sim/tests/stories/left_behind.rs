//! What `status` says of a replica whose group has gone on without it.

use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

#[test]
fn one_who_returns_after_all_its_fellows_have_had_new_seats_is_not_told_that_the_cells_are_lost() {
    let mut sim = Sim::story("peers.online = 12\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10");
    sim.run_for(secs(15));
    let away = sim.voters(CellId(0))[1];
    sim.crash(away, DiskFate::UnsyncedLost);
    sim.run_for(secs(40));
    for peer in sim.all_but(&[away]) {
        sim.leave(peer);
        sim.run_for(secs(10));
        sim.restart(peer);
        sim.gets_through(20, peer);
    }
    sim.run_for(secs(20));
    sim.restart(away);
    sim.run_for(secs(10));
    for _ in 0..30 {
        let status = sim.status(away);
        assert_eq!((status.waiting, status.unsettled), (Vec::new(), false));
        sim.run_for(secs(1));
    }
}
