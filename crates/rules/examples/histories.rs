//! Prints random histories, and what the rules make of every step, for clients in other languages to check their
//! mirror of the rules against. Each line is one JSON object.

#[path = "../tests/game/careless.rs"]
mod careless;
#[expect(dead_code, reason = "the rest of it is for the tests")]
#[path = "../tests/game/island.rs"]
mod island;

use driftmoor_rules::*;
use serde_json::json;
use wire::{CellId, Tick, World};

fn main() {
    for island in (1..=2).flat_map(|seed| careless::play(seed, 4000)).chain([careless::settle(1, 4000)]) {
        let mut view = Cell::new(&island::world(), island.cell.id()).view();
        let mut satchels = vec![Satchel::default(); 5];
        println!("{}", json!({ "start": view }));
        for (tick, event) in &island.history {
            view.apply(*tick, event);
            (0..).zip(&mut satchels).for_each(|(slot, satchel)| satchel.apply(Slot(slot), *tick, event));
            let stocks: Vec<_> = view.nodes.iter().map(|node| node.stock(Tick(tick.0 + 3), view.present)).collect();
            let costs = Design::all().map(|design| &design.info().cost);
            let picks: Vec<_> = costs.map(|cost| satchels[0].pick(&cost.kinds, cost.any)).collect();
            let sites = Design::all().map(|design| view.is_clear(design, Spot { x: 116, y: 50 }, None));
            let sites: Vec<_> = sites.collect();
            let ripe: Vec<_> = view.buildings.iter().map(|it| view.ripe(it.id, Tick(tick.0 + 150_000))).collect();
            let step = json!({
                "tick": tick, "event": event, "view": view, "satchels": satchels, "stocks": stocks, "picks": picks,
                "sites": sites, "ripe": ripe
            });
            println!("{}", json!({ "step": step }));
        }
        let page = island.cell.open_page();
        println!("{}", json!({ "page": { "data": page, "entries": read_page(&page.0).expect("the rules wrote it") } }));
    }

    let world = World::new([0; 32], (1 << 52) + 0xfeed_beef, 997);
    let cells = (0..world.cells).map(CellId).map(|cell| {
        let neighbours = Direction::ALL.map(|direction| neighbour(&world, cell, direction));
        json!({ "biome": biome_of(world.seed, world.width, cell), "neighbours": neighbours })
    });
    let shores = (0..=255).step_by(5).flat_map(|x| (0..=255).step_by(5).map(move |y| Spot { x, y }));
    let shores: Vec<_> = shores.map(|spot| [spot, spot.ashore()]).collect();
    let shape = json!({ "id": world.id(), "seed": world.seed, "width": world.width, "cells": world.cells });
    println!("{}", json!({ "map": { "world": shape, "cells": Vec::from_iter(cells), "shores": shores } }));
}
