//! A frozen home cell stops no player whose avatar is elsewhere.

use driftmoor_sim::Sim;
use peer::genesis::home_of;
use rules::Action;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

#[test]
fn a_player_who_was_killed_at_sea_finds_her_avatar_though_her_home_is_frozen() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10");
    let ada = stage::PeerNo(7);
    let home = home_of(sim.population().world(), sim.id(ada));
    let victims = sim.majority_of(home, &[ada]);
    let is_safe = |cell: &CellId| sim.voters(*cell).iter().filter(|voter| victims.contains(voter)).count() <= 2;
    let islands = Vec::from_iter((0..20).map(CellId).filter(is_safe).filter(|&cell| sim.cell_of(ada) != Some(cell)));
    sim.travel(ada, islands[0]);
    sim.run_for(secs(20));
    sim.saves(ada, Action::Sail { cell: islands[1] });
    sim.crash(ada, DiskFate::Kept);
    sim.run_for(secs(15));
    assert_eq!(sim.last_played_in(ada), Some(islands[0]));

    victims.iter().for_each(|&victim| sim.crash(victim, DiskFate::Kept));
    sim.run_for(secs(6));
    sim.restart(ada);
    sim.gets_through(15, ada);
    assert!(sim.judge().is_frozen(home));
    victims.iter().for_each(|&victim| sim.restart(victim));
    sim.assert_promises_kept();
}
