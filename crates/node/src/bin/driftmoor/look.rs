//! `driftmoor look`.

use std::collections::BTreeMap;

use api::Scene;
use driftmoor::cli::text::{Sheet, list};
use rules::{Item, Kind, Spot};
use serde_json::{Value, json};
use wire::{PlayerId, Tick};

/// Rows of chat, of people and of offers. `--json` has them all.
const MAX_ROWS: usize = 12;

pub fn json(scene: &Scene, player: PlayerId) -> Value {
    json!({
        "player": player,
        "cell": scene.cell,
        "epoch": scene.epoch,
        "version": scene.version,
        "tick": scene.tick,
        "stale": scene.stale.is_some(),
        "why_stale": scene.stale,
        "coordinator": scene.coordinator,
        "voters": scene.voters,
        "inventory": scene.satchel.items,
        "crafting": scene.satchel.crafts,
        "chat": scene.view.chat,
        "view": scene.view,
    })
}

pub fn describe(scene: &Scene, player: PlayerId) -> String {
    let Scene { cell, epoch, version, tick, view, satchel, .. } = scene;
    let mut sheet = Sheet::default();
    sheet.line(&format!("{}, cell {cell}", view.biome.info().name));
    if let Some(why) = scene.stale {
        sheet.line(&format!("STALE: {why}."));
    }
    sheet.line("");

    let mut figures: Vec<_> = view.figures().collect();
    figures.sort_by_key(|(_, figure)| figure.player != player);
    let people = figures.iter().take(MAX_ROWS).map(|(_, figure)| {
        let you = if figure.player == player { "  (you)" } else { "" };
        format!("{:<20} {:.8}  at {}{you}", figure.name, figure.player, spot(figure.walk.at(*tick)))
    });
    let more = (figures.len() > MAX_ROWS).then(|| format!("and {} more", figures.len() - MAX_ROWS));
    sheet.section("Here", people.chain(more));

    let nodes = view.nodes.iter().enumerate().map(|(id, node)| format!("{id} {}", node.kind)).collect::<Vec<_>>();
    sheet.section("Nodes", [list(nodes)]);
    let buildings = view.buildings.iter().filter(|building| !building.design.is_chest());
    sheet.section("Built", tally(buildings.map(|building| building.design)));
    sheet.section("Chests", view.chests().map(|chest| format!("{}: {}", chest.id.0, kinds(&chest.items))));
    sheet.section("Ground", tally(view.ground.iter().map(|litter| litter.item.kind)));
    let me = view.slot_of(player);
    let offers = figures.iter().filter_map(|(slot, figure)| {
        let offer = view.offer(*slot, *tick).filter(|offer| me.is_some_and(|me| me == *slot || offer.is_for(me)))?;
        Some(format!("{}: {} gives {} for {}", offer.id.0, figure.name, kinds(&offer.give), list(&offer.want)))
    });
    sheet.section("Offers", offers.take(MAX_ROWS));

    let mut carried = BTreeMap::<Kind, Vec<_>>::new();
    satchel.items.iter().for_each(|item| carried.entry(item.kind).or_default().push(item.id));
    let carried = carried.iter().map(|(kind, ids)| format!("{:>2} {kind:<11} {}", ids.len(), list(ids)));
    sheet.section("Carrying", carried.chain(satchel.items.is_empty().then(|| "nothing".into())));
    let seconds = |ready: Tick| ready.0.saturating_sub(tick.0).div_ceil(Tick::PER_SECOND);
    let crafts = satchel.crafts.iter().map(|craft| format!("{}, ready in {} s", craft.item.kind, seconds(craft.ready)));
    sheet.section("Crafting", crafts);

    let chat = view.chat.iter().skip(view.chat.len().saturating_sub(MAX_ROWS));
    sheet.section("Chat", chat.map(|line| format!("{}: {}", line.name, line.text)));

    sheet.line("");
    let coordinator = scene.coordinator.map_or("nobody".into(), |peer| format!("{peer:.8}"));
    let voters = scene.voters.len();
    sheet.line(&format!("Version {version}, epoch {epoch}. Voters: {voters}, coordinated by {coordinator}."));
    sheet.0
}

fn spot(Spot { x, y }: Spot) -> String {
    format!("{x} {y}")
}

fn kinds(items: &[Item]) -> String {
    list(tally(items.iter().map(|item| item.kind)))
}

/// Such as "2 plank, rope", unless there is nothing.
fn tally<T: Ord + ToString>(things: impl Iterator<Item = T>) -> Option<String> {
    let mut counts = BTreeMap::new();
    things.for_each(|thing| *counts.entry(thing).or_insert(0) += 1);
    let counted = counts.iter().map(|(thing, count)| match count {
        1 => thing.to_string(),
        _ => format!("{count} {}", thing.to_string()),
    });
    (!counts.is_empty()).then(|| list(counted))
}
