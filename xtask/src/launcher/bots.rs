//! Company for the visitor: bots that potter about, stray to other islands, and drift back.

use std::cmp::Ordering;
use std::time::Duration;

use api::Scene;
use bot::Deed;
use rules::limits::MAX_TRADED;
use rules::{Action, Approach, Design, Direction, Kind, NodeId, Spot};
use tokio::sync::watch;
use tokio::time::sleep;
use wire::{CellId, Data, PlayerId, Rng, Tick};

use crate::Client;

const NAMES: [&str; 15] = [
    "Alder", "Briar", "Cirrus", "Dunlin", "Ember", "Fennel", "Gale", "Heron", "Isla", "Juniper", "Kestrel", "Linnet",
    "Moss", "Nimbus", "Oriel",
];
const SAYINGS: [&str; 10] = [
    "Fair winds!",
    "Two driftwood make a plank. That is how it starts.",
    "They say that nobody runs this place. We all do.",
    "I will trade almost anything for amber.",
    "Mind the edge.",
    "The next island over grows quite different things.",
    "A wild island is anybody's for the claiming.",
    "One day the Skyspire will be finished. Bring it some floatstone!",
    "Give a bare node a minute, and it grows back.",
    "Lovely clouds today.",
];
/// Between a bot's actions: slow enough for a person to follow.
const PAUSE_MS: std::ops::Range<u64> = 1000..4000;
/// Steps that a bot leaves between what it builds and anything else.
const ELBOW_ROOM: i32 = 18;

pub fn name(peer: usize) -> String {
    let (round, name) = ((peer - 1) / NAMES.len(), NAMES[(peer - 1) % NAMES.len()]);
    if round == 0 { name.to_owned() } else { format!("{name} {}", round + 1) }
}

pub async fn play(client: Client, visitor: Client, summoned: watch::Receiver<bool>) {
    let mut rng = Rng::with_seed(wire::Hash(client.player().0).short() ^ u64::from(std::process::id()));
    let sight = visitor.watch().await;
    let mut haunt = None;
    loop {
        sleep(Duration::from_millis(rng.u64(PAUSE_MS))).await;
        let scene = client.until(|scene| scene.stale.is_none()).await;
        // A visitor who is alone on a wild island is left there in peace, or could never claim one.
        let followed = |scene: &&Scene| *summoned.borrow() || !scene.view.is_wild();
        haunt = sight.borrow().scene.as_ref().filter(followed).map(|scene| scene.cell).or(haunt);
        let home = haunt.unwrap_or(scene.cell);
        let action = match oblige(&scene, client.player(), visitor.player()) {
            Some(action) => action,
            None if *summoned.borrow() && scene.cell != home => head_for(home, &scene, client.world().width),
            None => choose(&client, &scene, home, &mut rng),
        };
        while let Approach::Walk(to) = approach(&client, &action).await {
            if !matches!(client.act(Action::Walk { to }).await, api::Outcome::Saved { .. }) {
                break;
            }
        }
        client.act(action).await;
    }
}

/// Waits until the action can be done, unless that takes a walk.
async fn approach(client: &Client, action: &Action) -> Approach {
    let Ok(Scene { view, satchel, tick, .. }) = client.look().await else { return Approach::Wait(0) };
    let next = view.approach(client.player(), &satchel, tick, action);
    if let Approach::Wait(ticks @ 1..) = next {
        sleep(Duration::from_millis((ticks + 1) * 1000 / Tick::PER_SECOND)).await;
    }
    next
}

/// Under sail while the wind lasts, and then island by island.
fn head_for(cell: CellId, scene: &Scene, width: u32) -> Action {
    let [(x, y), (to_x, to_y)] = [scene.cell, cell].map(|cell| (cell.0 % width, cell.0 / width));
    let direction = match (to_x.cmp(&x), to_y > y) {
        _ if scene.view.sandbox || x.abs_diff(to_x) + y.abs_diff(to_y) <= scene.satchel.wind.into() => {
            return Action::Sail { cell };
        }
        (Ordering::Greater, _) => Direction::East,
        (Ordering::Less, _) => Direction::West,
        (_, true) => Direction::South,
        (_, false) => Direction::North,
    };
    Action::Cross { direction }
}

/// A newcomer's first offer should find a taker, so a bot accepts the visitor's, or gathers what that takes.
fn oblige(scene: &Scene, me: PlayerId, visitor: PlayerId) -> Option<Action> {
    let Scene { view, satchel, tick, .. } = scene;
    let (me, from) = (view.slot_of(me)?, view.slot_of(visitor)?);
    let offer = view.offer(from, *tick).filter(|offer| offer.is_for(me) && offer.give.len() < satchel.room())?;
    let wanted = |kind: Kind| offer.want.iter().filter(|wanted| **wanted == kind).count();
    let Some(lacking) = offer.want.iter().find(|kind| satchel.count(**kind) < wanted(**kind)) else {
        return Some(Action::Accept { from, offer: offer.id });
    };
    let node = view.nodes.iter().position(|node| node.kind == *lacking && node.stock(*tick, view.present) > 0)?;
    Some(Action::Gather { node: Some(NodeId(node as u8)) })
}

/// About two bots in three are at `home` at any time.
fn choose(client: &Client, scene: &Scene, home: CellId, rng: &mut Rng) -> Action {
    let (saying, mut recent) =
        (SAYINGS[rng.usize(..SAYINGS.len())], scene.view.chat.iter().rev().take(SAYINGS.len() - 2));
    let deed = match rng.u8(..100) {
        0..3 => return Action::Cross { direction: Direction::ALL[rng.usize(..Direction::ALL.len())] },
        3..5 if !recent.any(|line| line.text == saying) => return Action::Say { text: saying.into() },
        5..11 if scene.cell != home => return head_for(home, scene, client.world().width),
        5..50 => Deed::Walk,
        50..75 => Deed::Gather,
        75..87 => Deed::Craft,
        87..92 => Deed::Build,
        _ => Deed::Trade,
    };
    match bot::choose(deed, client.player(), &scene.view, &scene.satchel, scene.tick, &[], rng) {
        Action::Build { design, .. } => {
            build(scene, design, scene.view.shape.ashore(Spot::CENTRE.near(80, rng.u32(..))))
        }
        action => action,
    }
}

/// The lab's bots build anything anywhere, and inscribe it with noise. These leave an island fit to look at.
fn build(scene: &Scene, design: Design, at: Spot) -> Action {
    let Scene { view, satchel, .. } = scene;
    let mut taken = view.nodes.iter().map(|node| node.at).chain(view.buildings.iter().map(|building| building.at));
    let clear = taken.all(|other| other.distance(at) >= ELBOW_ROOM);
    let novel = view.buildings.iter().all(|building| building.design != design);
    match satchel.items.first() {
        _ if clear && novel => Action::Build { design, at: Some(at), inscription: Data::default() },
        Some(oldest) if satchel.room() < MAX_TRADED => Action::Drop { item: oldest.id },
        _ => Action::Walk { to: at },
    }
}
