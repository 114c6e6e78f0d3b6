//! Many cells that lose their majority at once.

use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

#[test]
fn cells_that_lost_their_majority_together_resume_though_their_other_members_churned() {
    black_out(Sim::story("peers.online = 40\nworld.cell_kb = 10\nplayers.actions_per_s = 0.3"), 40);
}

/// Each peer hosts about 700, and so runs into the bounds on its lookups and copies.
#[test]
fn so_do_thousands_of_them() {
    black_out(Sim::story("peers.online = 40\nworld.cells_per_peer = 75\nworld.cell_kb = 1\nworld.view_kb = 0"), 120);
}

/// Three peers in five lose power, and others come and go before it returns.
fn black_out(mut sim: Sim, mended_within_s: u64) {
    let cells: Vec<_> = (0..sim.population().world().cells).map(CellId).collect();
    let (dark, lit): (Vec<_>, Vec<_>) = sim.peers().partition(|peer| peer.0 % 5 < 3);
    sim.run_for(secs(5));
    dark.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    sim.run_for(secs(5));
    assert!(cells.iter().filter(|cell| sim.judge().is_frozen(**cell)).count() > cells.len() * 2 / 3);

    for leaver in &lit[..3] {
        sim.leave(*leaver);
        sim.join(lit[3]);
        sim.run_for(secs(15));
    }
    dark.iter().for_each(|peer| sim.restart(*peer));
    sim.within(mended_within_s, "every group is whole", |sim| {
        let whole = |voters: Vec<_>| voters.len() == 9 && voters.iter().all(|voter| sim.is_running(*voter));
        cells.iter().all(|cell| whole(sim.voters(*cell)))
    });
    for player in sim.all_but(&lit[..3]) {
        sim.gets_through(5, player);
    }
    sim.assert_promises_kept();
}
