//! More to repair than the uplinks can carry at once.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

#[test]
fn cells_that_are_short_of_several_voters_are_repaired_ahead_of_the_backlog() {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 25\nworld.cell_kb = 2000");
    let cells: Vec<_> = (0..sim.population().world().cells).map(CellId).collect();
    let at_most = |sim: &Sim, voters| cells.iter().filter(|cell| sim.voters(**cell).len() <= voters).count();
    sim.run_for(secs(25));
    let mut most_at_once = 0;
    for peer in (0..3).map(PeerNo) {
        sim.crash(peer, DiskFate::Kept);
        for _ in 0..6 {
            sim.run_for(secs(1) / 2);
            most_at_once = most_at_once.max(at_most(&sim, 6));
        }
    }
    assert!(most_at_once >= 10);
    sim.within(30, "no cell is three voters short", |sim| at_most(sim, 6) == 0);
    assert!(at_most(&sim, 8) > cells.len() / 2, "there was no backlog to get ahead of");
    sim.assert_promises_kept();
}

#[test]
fn a_peer_whose_fellows_have_all_gone_finds_out_within_70_seconds_that_each_of_its_groups_has_gone_on() {
    let mut sim = Sim::story("peers.online = 2\nworld.cells_per_peer = 10\nworld.cell_kb = 10");
    let (ann, bo) = (PeerNo(0), PeerNo(1));
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    let cy = sim.join(ann);
    sim.within(30, "three vote", |sim| cells.iter().all(|cell| sim.voters(*cell).len() == 3));
    sim.crash(bo, DiskFate::Kept);
    let newcomers = Vec::from_iter((0..10).map(|_| sim.join(ann)));
    sim.run_for(secs(30));
    for fellow in [ann, cy] {
        sim.leave(fellow);
        sim.run_for(secs(15));
    }
    sim.rejoin(bo, newcomers[0]);
    sim.within(70, "it has no replica that is left over", |sim| {
        sim.peer(bo).is_some_and(|it| it.status().hosted.iter().all(|hosted| hosted.voters.len() == 9))
    });
    sim.assert_promises_kept();
}
