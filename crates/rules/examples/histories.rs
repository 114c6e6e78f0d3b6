//! Prints random histories, and what the rules make of every step, for clients in other languages to check their
//! mirror of the rules against. Each line is one JSON object.

#[path = "../tests/game/careless.rs"]
mod careless;
#[expect(dead_code, reason = "the rest of it is for the tests")]
#[path = "../tests/game/island.rs"]
mod island;

use driftmoor_rules::*;
use serde_json::json;
use wire::{CellId, Data, Tick, World};

/// Beacons come and go beside a windmill, which random play never affords.
fn beacons() -> island::Island {
    let mut island = island::Island::with(&[island::ADA]);
    island.act(island::ADA, Action::Claim { title: "Haven".into() }).expect("it is wild");
    island::raise(&mut island, "windmill");
    for ticks in [101, 200_001] {
        island.wait(ticks);
        let building = island::raise(&mut island, "beacon");
        island.wait(ticks);
        island.act(island::ADA, Action::Remove { building }).expect("it is empty");
    }
    island.act(island::ADA, Action::Abandon {}).expect("it is hers");
    island::raise(&mut island, "beacon");
    island
}

/// A new item is crafted and used, and a recipe that has changed.
fn patched() -> island::Island {
    let mut island = island::Island::with(&[island::ADA]);
    let glider = "items = [{ id = 'glider', name = 'Glider', from = { driftwood = 1 }, ticks = 7, wind = 2 },";
    let text = include_str!("../data/catalog.toml").replace("ticks = 15", "ticks = 16").replace("items = [", glider);
    let tables = game::Game::read_tables(&Driftmoor, &[], &text).expect("it strands nothing");
    island.change(|cell, out| cell.set_catalog(wire::decode(&tables.encoded).expect("they differ"), out));
    for kind in ["plank", "glider"].map(island::kind) {
        island.bestow(island::ADA, &["driftwood"; 2]);
        island.act(island::ADA, Action::Craft { kind }).expect("she has the wood");
        island.wait(20);
    }
    let item = island.cell.satchel(island::ADA).and_then(|mut it| it.items.pop()).expect("it is finished").id;
    island.act(island::ADA, Action::Use { item }).expect("it gives wind");
    island
}

/// Patches change a windmill's and a kiln's pace, and what a forge wants, and are undone.
fn repaced() -> island::Island {
    let (mut island, ada) = (island::Island::with(&[island::ADA]), island::ADA);
    island.act(ada, Action::Claim { title: "Haven".into() }).expect("it is wild");
    let [windmill, kiln, forge] = ["windmill", "kiln", "forge"].map(|design| island::raise(&mut island, design));
    let text =
        include_str!("../data/catalog.toml").replace("every = ", "every = 1").replace("brick = 60", "brick = 99");
    let tables = game::Game::read_tables(&Driftmoor, &[], &text).expect("it strands nothing").encoded;
    for (ticks, tables) in [(450, &tables[..]), (700, &[]), (90_000, &tables), (5, &[])] {
        island.bestow(ada, &["brick"; 16]);
        _ = island.act(ada, Action::Give { building: forge, kind: island::kind("brick") });
        for stone in island.gather_many(ada, "floatstone", 2) {
            island.act(ada, Action::Put { chest: kiln, item: stone.id }).expect("it has room");
        }
        island.wait(ticks);
        island.change(|cell, out| cell.set_catalog(wire::decode(tables).unwrap_or_default(), out));
        _ = [windmill, kiln].map(|building| island.act(ada, Action::Harvest { building }));
    }
    island
}

fn moderated() -> island::Island {
    let (mut island, player) = (island::Island::with(&[island::ADA]), island::ADA);
    careless::deface(&mut island, player);
    let hash = island.view.mural.expect("it was painted").hash;
    let page =
        Erasure::Entries { page: Some(island.view.pages[0].hash), player: Some(player), tick: Some(wire::Tick(1)) };
    for what in [Erasure::Name { player }, Erasure::Chat { player }, Erasure::Mural { hash }, page] {
        island.erase(what).expect("it is there");
    }
    island
}

fn main() {
    let others = [careless::settle(1, 4000), careless::toil(1, 2000, true), careless::toil(2, 500, false), beacons()];
    for island in
        (1..=2).flat_map(|seed| careless::play(seed, 4000)).chain([patched(), repaced(), moderated()]).chain(others)
    {
        let mut view = Cell::new(&World { sandbox: island.view.sandbox, ..island::world() }, island.cell.id()).view();
        let mut satchels = vec![Satchel::default(); 5];
        println!("{}", json!({ "start": view }));
        for (tick, event) in &island.history {
            if let Event::Settled { patch, chunk, .. } = event {
                let patch = view.patch(*patch).expect("it had dabs");
                let (old, new) =
                    (patch.chunk.map(|old| Data(island.chunks[&old].clone())), Data(island.chunks[chunk].clone()));
                println!("{}", json!({ "ground": { "patch": patch, "old": old, "new": new } }));
            }
            view.apply(*tick, event);
            (0..).zip(&mut satchels).for_each(|(slot, satchel)| satchel.apply(&view.catalog, Slot(slot), *tick, event));
            let stocks: Vec<_> = view.nodes.iter().map(|node| node.stock(Tick(tick.0 + 3), view.present)).collect();
            let costs = Design::all().map(|design| &design.info().cost);
            let picks: Vec<_> = costs.map(|cost| satchels[0].pick(&view.catalog, &cost.kinds, cost.any)).collect();
            let sites = Design::all().map(|design| view.is_clear(design, Spot { x: 116, y: 94 }, None));
            let sites: Vec<_> = sites.collect();
            let ripe: Vec<_> = view.buildings.iter().map(|it| view.ripe(it.id, Tick(tick.0 + 150_000))).collect();
            let work = view
                .nodes
                .iter()
                .map(|node| view.worked_at(Slot(0), node, 1, *tick).map_or_else(|why| json!(why), |at| json!(at)));
            let work: Vec<_> = work.collect();
            let step = json!({
                "tick": tick, "event": event, "view": view, "satchels": satchels, "stocks": stocks, "picks": picks,
                "sites": sites, "ripe": ripe, "work": work
            });
            println!("{}", json!({ "step": step }));
        }
        let page = island.cell.open_page();
        println!("{}", json!({ "page": { "data": page, "entries": read_page(&page.0).expect("the rules wrote it") } }));
    }

    let world = World::new([0; 32], (1 << 52) + 0xfeed_beef, 997);
    let cells = (0..world.cells).map(CellId).map(|cell| {
        let neighbours = Direction::ALL.map(|direction| neighbour(&world, cell, direction));
        let (biome, shape) = (biome_of(world.seed, world.width, cell), Shape::of(world.seed, cell));
        let (landings, fare) = (Direction::ALL.map(|side| shape.landing(side)), leagues(&world, cell, hearth(&world)));
        json!({ "biome": biome, "neighbours": neighbours, "shape": shape, "landings": landings, "fare": fare })
    });
    let shores = (0..=255).step_by(5).flat_map(|x| (0..=255).step_by(5).map(move |y| Spot { x, y }));
    let shores: Vec<_> = shores.map(|spot| [spot, Shape(u16::from(spot.x)).ashore(spot)]).collect();
    let shape = json!({ "id": world.id(), "seed": world.seed, "width": world.width, "cells": world.cells });
    println!("{}", json!({ "map": { "world": shape, "cells": Vec::from_iter(cells), "shores": shores } }));
}
