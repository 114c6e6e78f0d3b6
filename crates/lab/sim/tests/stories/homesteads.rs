//! A homestead goes on while its owner is away, whatever becomes of its hosts.

use api::Outcome;
use driftmoor_sim::Sim;
use rules::{Action, Breach, BuildingId, Kind, NodeId};
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::{CellId, Data};

use crate::telling::{Telling, is_saved, secs};

const OWNER: PeerNo = PeerNo(0);

fn kind(id: &str) -> Kind {
    id.parse().unwrap()
}

/// Gathers or crafts each, and gives the player's newest item.
fn make(sim: &mut Sim, player: PeerNo, kinds: &[Kind]) -> rules::ItemId {
    for &kind in kinds {
        if let Some(recipe) = kind.recipe() {
            make(sim, player, &recipe.cost.kinds);
            sim.saves(player, Action::Craft { kind });
            sim.run_for(secs(2));
        } else {
            let node = sim.look(player).view.nodes.iter().position(|node| node.kind == kind).unwrap();
            sim.saves(player, Action::Gather { node: Some(NodeId(node as u8)) });
        }
    }
    sim.look(player).satchel.items.last().unwrap().id
}

fn build(sim: &mut Sim, design: &str) -> BuildingId {
    let design: rules::Design = design.parse().unwrap();
    make(sim, OWNER, &design.info().cost.kinds);
    sim.saves(OWNER, Action::Build { design, at: None, inscription: Data::default() });
    sim.look(OWNER).view.buildings.last().unwrap().id
}

/// The owner stands on a meadow of their own.
fn settled() -> (Sim, CellId) {
    let mut sim = Sim::story("world.cells_per_peer = 10\nduration = '10h'");
    let world = *sim.population().world();
    let is_meadow = |cell: &CellId| rules::biome_of(world.seed, world.width, *cell).info().id == "meadow";
    let is_empty = |cell: &CellId| sim.peers().all(|peer| sim.cell_of(peer) != Some(*cell));
    let home = (0..world.cells).map(CellId).filter(is_meadow).find(is_empty).unwrap();
    sim.travel(OWNER, home);
    sim.saves(OWNER, Action::Claim { title: "Haven".into() });
    (sim, home)
}

#[test]
fn a_garden_keeps_time_while_its_island_sleeps_and_each_of_its_hosts_restarts() {
    let (mut sim, home) = settled();
    let gardens = [build(&mut sim, "garden"), build(&mut sim, "garden")];
    for garden in gardens {
        let item = make(&mut sim, OWNER, &[kind("sunberry")]);
        sim.saves(OWNER, Action::Plant { garden, item });
    }
    let (tick, left) = (sim.look(OWNER).tick, sim.now());
    sim.travel(OWNER, sim.cell_of(PeerNo(1)).unwrap());
    for host in sim.voters(home) {
        sim.run_for(secs(20));
        sim.crash(host, DiskFate::UnsyncedLost);
        sim.restart(host);
    }
    sim.gets_through(30, OWNER);
    sim.travel(OWNER, home);

    let (passed, counted) = ((sim.now() - left).as_secs_f64(), (sim.look(OWNER).tick.0 - tick.0) as f64 / 10.0);
    assert!((passed - counted).abs() < 1.0, "{passed} s passed, and the island counted {counted}");
    sim.saves(OWNER, Action::Harvest { building: gardens[0] });
    assert_eq!(
        sim.act(OWNER, Action::Harvest { building: gardens[1] }),
        Outcome::AgainstRules { why: Breach::NotRipe }
    );
    sim.assert_promises_kept();
}

#[test]
fn a_garden_grows_through_a_night_in_which_no_peer_runs() {
    let (mut sim, _) = settled();
    let (garden, item) = (build(&mut sim, "garden"), make(&mut sim, OWNER, &[kind("sunberry")]));
    sim.saves(OWNER, Action::Plant { garden, item });
    sim.peers().for_each(|peer| sim.obey(Order::Terminate(peer)));
    sim.run_for(secs(9 * 3600));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.gets_through(60, OWNER);
    let scene = sim.look(OWNER);
    assert_eq!(scene.view.ripe(garden, scene.tick), 3, "the first fruit, and one for each four hours");
    sim.assert_promises_kept();
}

#[test]
fn of_two_who_buy_a_stalls_last_item_as_its_coordinator_dies_exactly_one_gets_it_and_pays() {
    for head_start_ms in [0, 30, 60, 90] {
        let (mut sim, home) = settled();
        let (stall, price) = (build(&mut sim, "stall"), kind("floatstone"));
        let item = make(&mut sim, OWNER, &[kind("skyflax")]);
        sim.saves(OWNER, Action::Put { chest: stall, item });
        sim.saves(OWNER, Action::Price { stall, price: Some(price) });
        sim.leave(OWNER);
        sim.run_for(secs(10));

        let coordinator = sim.coordinator(home).unwrap();
        let buyers = sim.all_but(&[OWNER, coordinator])[..2].to_vec();
        for &buyer in &buyers {
            sim.travel(buyer, home);
            make(&mut sim, buyer, &[price]);
        }
        let bids: Vec<_> =
            buyers.iter().map(|&buyer| (buyer, sim.send(buyer, Action::Buy { stall, item, price }))).collect();
        sim.run_for(std::time::Duration::from_millis(head_start_ms));
        sim.crash(coordinator, DiskFate::UnsyncedLost);
        sim.run_for(secs(15));

        let won = bids.iter().map(|&(buyer, id)| is_saved(sim.outcome(buyer, id).unwrap())).collect::<Vec<_>>();
        assert!(won[0] != won[1]);
        for (&buyer, won) in buyers.iter().zip(won) {
            let kinds: Vec<_> = sim.look(buyer).satchel.items.iter().map(|item| item.kind).collect();
            assert_eq!(kinds, [if won { kind("skyflax") } else { price }]);
        }
        let takings = sim.audit_of(buyers[0], home).view.building(stall).unwrap().items.clone();
        assert!(matches!(takings[..], [paid] if paid.kind == price));
        sim.assert_promises_kept();
    }
}
