//! Company for the visitor: bots that potter about, stray to other islands, and drift back.

use std::time::Duration;

use bot::Deed;
use client::{Action, Client, Scene};
use rules::Direction;
use tokio::time::sleep;
use wire::{CellId, Rng};

const NAMES: [&str; 15] = [
    "Alder", "Briar", "Cirrus", "Dunlin", "Ember", "Fennel", "Gale", "Heron", "Isla", "Juniper", "Kestrel", "Linnet",
    "Moss", "Nimbus", "Oriel",
];
const SAYINGS: [&str; 10] = [
    "Fair winds!",
    "Two driftwood make a plank. That is how it starts.",
    "Has anybody seen the frost islands?",
    "I will trade almost anything for amber.",
    "Mind the edge.",
    "The next island over grows quite different things.",
    "What is in a chest is anybody's.",
    "One day I will build the Great Beacon.",
    "Give a bare node a minute, and it grows back.",
    "Lovely clouds today.",
];
/// Between a bot's actions: slow enough for a person to follow.
const PAUSE_MS: std::ops::Range<u64> = 1000..4000;

pub fn name(peer: usize) -> String {
    let (round, name) = ((peer - 1) / NAMES.len(), NAMES[(peer - 1) % NAMES.len()]);
    if round == 0 { name.to_owned() } else { format!("{name} {}", round + 1) }
}

pub async fn play(client: Client, visitor: Client) {
    let mut rng = Rng::with_seed(wire::Hash(client.player().0).short() ^ u64::from(std::process::id()));
    let visitor = visitor.watch().await;
    loop {
        sleep(Duration::from_millis(rng.u64(PAUSE_MS))).await;
        let scene = client.until(|scene| scene.stale.is_none()).await;
        let home = visitor.borrow().scene.as_ref().map_or(scene.cell, |scene| scene.cell);
        client.act(choose(&client, &scene, home, &mut rng)).await;
    }
}

/// About two bots in three are at `home` at any time.
fn choose(client: &Client, scene: &Scene, home: CellId, rng: &mut Rng) -> Action {
    let deed = match rng.u8(..100) {
        0..3 => return Action::Cross { direction: Direction::ALL[rng.usize(..Direction::ALL.len())] },
        3..5 => return Action::Say { text: SAYINGS[rng.usize(..SAYINGS.len())].into() },
        5..11 if scene.cell != home => return Action::Sail { cell: home },
        5..45 => Deed::Walk,
        45..73 => Deed::Gather,
        73..83 => Deed::Craft,
        83..87 => Deed::Build,
        _ => Deed::Trade,
    };
    bot::choose(deed, client.player(), &scene.view, &scene.satchel, scene.tick, &[], rng)
}
