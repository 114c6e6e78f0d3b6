//! Groups that follow their players across three continents, of which no peer is told.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::CellId;

use crate::telling::{Telling, secs};

const MIDDLE: CellId = CellId(112);

/// Ninety peers and 225 cells. The continents are small, so that no two of their peers are in doubt.
fn world(more: &str) -> Sim {
    let region = |n: usize| {
        let (continent, (x, y)) = (n / 4, [(0, 0), (-70, 0), (-65, 85)][n / 4]);
        format!("{{ name = 'p{n}', continent = 'c{continent}', share = 1, x_ms = {x}, y_ms = {y}, radius_ms = 8 }}")
    };
    let regions = Vec::from_iter((0..12).map(region)).join(", ");
    let players = "players.actions_per_s = 0.1\nplayers.zipf = 0\nplayers.mix = { say = 1.0 }";
    let shape = "peers.online = 90\nworld.cells_per_peer = 2.5\nworld.cell_kb = 30";
    Sim::story(&format!("{shape}\nnetwork.regions = [{regions}]\n{players}\n{more}"))
}

fn is_beside(sim: &Sim, one: PeerNo, other: PeerNo) -> bool {
    sim.population().continent(one) == sim.population().continent(other)
}

fn voters_beside(sim: &Sim, cell: CellId, peer: PeerNo) -> usize {
    sim.voters(cell).into_iter().filter(|voter| is_beside(sim, *voter, peer)).count()
}

fn is_near(sim: &mut Sim, cell: CellId, player: PeerNo) -> bool {
    sim.coordinator(cell).is_some_and(|it| is_beside(sim, it, player))
        && sim.voters(cell).len() == 9
        && (5..=7).contains(&voters_beside(sim, cell, player))
}

/// Empty cells that have at most two voters on the player's continent.
fn overseas(sim: &mut Sim, player: PeerNo) -> Vec<CellId> {
    sim.judge();
    let is_empty = |cell: &CellId| sim.peers().all(|peer| sim.cell_of(peer) != Some(*cell));
    let ordinary = (1..225).map(CellId).filter(|cell| *cell != MIDDLE);
    ordinary.filter(is_empty).filter(|cell| voters_beside(sim, *cell, player) <= 2).collect()
}

#[test]
fn a_group_comes_to_a_player_who_stays_and_goes_on_when_the_cable_is_cut_but_none_comes_to_a_passer_by() {
    let (mut sim, player) = (world(""), PeerNo(7));
    sim.run_for(secs(80));
    let cells = overseas(&mut sim, player);
    let before = Vec::from_iter(cells[1..4].iter().map(|cell| sim.voters(*cell)));
    for &cell in cells[1..4].iter().cycle().take(6) {
        sim.travel(player, cell);
        sim.run_for(secs(6));
    }
    sim.travel(player, cells[0]);
    sim.within(60, "the group is near its player", |sim| is_near(sim, cells[0], player));
    assert_eq!(Vec::from_iter(cells[1..4].iter().map(|cell| sim.voters(*cell))), before);

    let continent = Vec::from_iter(sim.peers().filter(|peer| is_beside(&sim, *peer, player)));
    let cut = sim.partition(&continent, Direction::Both);
    sim.gets_through(2, player);
    sim.mend(cut);
    sim.assert_promises_kept();
}

#[test]
fn a_group_that_moves_never_has_eleven_voters() {
    let (mut sim, player) = (world(""), PeerNo(7));
    sim.run_for(secs(20));
    let cell = overseas(&mut sim, player)[0];
    sim.travel(player, cell);
    sim.within(90, "the group is near its player", |sim| {
        let logged = sim.coordinator(cell).and_then(|it| peer::stored::logged_group(&sim.shelf(it, cell)));
        assert!(logged.is_none_or(|it| it.voters.len() <= 10));
        is_near(sim, cell, player)
    });
}

#[test]
fn an_empty_cell_stays_on_its_continent_while_all_its_voters_are_replaced() {
    let mut sim = world("");
    sim.run_for(secs(80));
    let cell = overseas(&mut sim, PeerNo(7))[0];
    let voters = sim.voters(cell);
    let native = *voters.iter().max_by_key(|voter| voters_beside(&sim, cell, **voter)).unwrap();
    for voter in voters {
        sim.crash(voter, DiskFate::Kept);
        sim.run_for(secs(12));
        sim.restart(voter);
        sim.judge();
        assert!((5..=7).contains(&voters_beside(&sim, cell, native)), "{:?}", sim.voters(cell));
    }
}

#[test]
fn a_world_that_was_placed_blindly_finds_its_players_and_gives_no_continent_the_root_or_the_middle_cell() {
    let mut sim = world("world.placement = 'blind'");
    let share_near = |sim: &mut Sim| {
        let cells = Vec::from_iter(sim.peers().map(|peer| (peer, sim.cell_of(peer).unwrap())));
        let alone = Vec::from_iter(cells.iter().filter(|it| cells.iter().filter(|other| other.1 == it.1).count() == 1));
        100 * alone.iter().filter(|(player, cell)| is_near(sim, *cell, *player)).count() / alone.len()
    };
    sim.run_for(secs(20));
    assert!(share_near(&mut sim) < 30, "the scene is not set");
    sim.run_for(secs(90));
    assert!(share_near(&mut sim) >= 90, "{}", share_near(&mut sim));
    for cell in [CellId(0), MIDDLE] {
        assert!(sim.peers().all(|peer| voters_beside(&sim, cell, peer) <= 4), "{cell:?}");
    }
    sim.assert_promises_kept();
}
