//! A frozen home cell stops no player whose avatar is elsewhere.

use driftmoor_sim::Sim;
use peer::genesis::home_of;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::doubted_entries::has_logged;
use crate::telling::{Telling, is_saved, secs};

#[test]
fn a_player_who_was_killed_at_sea_finds_her_avatar_though_her_home_is_frozen() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10");
    let ada = PeerNo(7);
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

/// Seed 2027183115.
#[test]
fn so_does_one_whose_last_island_froze_before_it_had_told_her_home() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10");
    let ada = PeerNo(7);
    let home = home_of(sim.population().world(), sim.id(ada));
    let is_apart = |cell: &CellId| sim.voters(*cell).iter().filter(|it| sim.voters(home).contains(it)).count() <= 2;
    let source = (0..20).map(CellId).filter(is_apart).find(|&cell| sim.cell_of(ada) != Some(cell)).unwrap();
    sim.travel(ada, source);
    sim.run_for(secs(20));
    let (victims, near) = (sim.majority_of(source, &[ada]), sim.voters(source));
    let is_safe = |cell: &CellId| *cell != home && sim.voters(*cell).iter().filter(|it| near.contains(it)).count() <= 2;
    let destination = (0..20).map(CellId).find(is_safe).unwrap();
    let host = sim.coordinator(destination).unwrap();
    sim.saves(ada, Action::Sail { cell: destination });
    sim.crash(ada, DiskFate::Kept);
    sim.within(3, "her arrival is logged", |sim| has_logged(sim, host, destination, ada));
    victims.iter().for_each(|&victim| sim.crash(victim, DiskFate::Kept));
    sim.run_for(secs(6));
    assert_eq!(sim.last_played_in(ada), Some(source));

    sim.restart(ada);
    sim.gets_through(15, ada);
    assert!(sim.judge().is_frozen(source));
    victims.iter().for_each(|&victim| sim.restart(victim));
    sim.assert_promises_kept();
}

#[test]
fn so_does_one_of_whose_home_no_host_runs() {
    let (mut sim, ada) = (Sim::story("peers.online = 40\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10"), PeerNo(7));
    let hosts = sim.voters(home_of(sim.population().world(), sim.id(ada)));
    let is_safe = |cell: &CellId| sim.voters(*cell).iter().filter(|voter| hosts.contains(voter)).count() <= 3;
    let islands = Vec::from_iter((0..20).map(CellId).filter(is_safe).filter(|&cell| sim.cell_of(ada) != Some(cell)));
    sim.travel(ada, islands[0]);
    sim.run_for(secs(20));
    sim.saves(ada, Action::Sail { cell: islands[1] });
    sim.crash(ada, DiskFate::Kept);
    sim.run_for(secs(15));
    let hosts = sim.voters(home_of(sim.population().world(), sim.id(ada)));
    hosts.iter().for_each(|&host| sim.crash(host, DiskFate::Kept));
    sim.restart(ada);
    sim.run_for(secs(20));
    assert!(islands[..2].iter().all(|&it| !sim.judge().is_frozen(it)), "the scene is not set");
    assert!(is_saved(sim.say(ada, "ashore")), "only her home knows where her avatar is");
}
