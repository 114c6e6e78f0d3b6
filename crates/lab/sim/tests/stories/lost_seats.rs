//! One of two voters loses its disk, and the world grows before it is back.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

#[test]
fn one_of_a_pair_takes_its_seats_back_in_a_large_world_though_it_has_no_other_business_with_those_cells() {
    let mut sim = Sim::story("peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 3\nworld.cell_kb = 10");
    let (ann, bo) = (PeerNo(0), PeerNo(1));
    sim.leave(PeerNo(2));
    sim.run_for(secs(15));
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    assert!(cells.iter().all(|cell| sim.voters(*cell).len() == 2));
    sim.crash(bo, DiskFate::Empty);
    sim.run_for(secs(10));
    (0..10).for_each(|_| _ = sim.join(ann));
    sim.run_for(secs(20));
    let invite = sim.invite(ann);
    sim.restart_with(bo, invite);
    sim.within(60, "every cell recruits", |sim| cells.iter().all(|cell| sim.voters(*cell).len() >= 5));
    sim.assert_promises_kept();
}
