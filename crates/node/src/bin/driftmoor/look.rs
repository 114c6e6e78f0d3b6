//! `driftmoor look`.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow};
use api::{Scene, Staleness, Status};
use driftmoor::cli::reader::Reader;
use driftmoor::cli::silence::Silence;
use driftmoor::cli::text::{Sheet, list};
use driftmoor::cli::{print, report_lost_output};
use driftmoor::cli::{updates, waiting};
use rules::{Building, Item, Kind, Spot, View};
use serde_json::{Value, json};
use wire::{PlayerId, Tick};

use crate::Client;

/// The peer goes on marking letters as shown when the command has ended.
const MARK_WITHIN: std::time::Duration = std::time::Duration::from_secs(1);

/// Longer than the peer takes to settle for a stale view, if it has one.
const NOTHING_TO_SHOW: Duration = Duration::from_secs(5);
/// Rows of chat, of people and of offers. `--json` has them all.
const MAX_ROWS: usize = 12;

/// Returns what to print.
pub async fn look(dir: &Path, as_json: bool) -> Result<String> {
    let client = Client::in_folder(dir).await?;
    let why = |status: &_| {
        let waits = waiting::sentences(status, Silence::of(status, dir, &rules::Driftmoor), &Reader::of(dir));
        [waits, updates::sentences(status)].concat().join(" ")
    };
    let awaited = async || {
        let mut status = client.status().await.ok()?;
        status.waiting.retain(|waiting| waiting.stops_play);
        Some(status).filter(|status| !status.waiting.is_empty())
    };
    let waiting = async {
        tokio::time::sleep(NOTHING_TO_SHOW).await;
        awaited().await
    };
    let mut scene = tokio::select! {
        scene = client.look() => scene?,
        Some(status) = waiting => return Err(anyhow!(why(&status))),
    };
    let muted = client.moderate(None).await?.muted;
    scene.view.chat.retain(|line| line.player.is_none_or(|it| !muted.contains(&it)));
    let (player, status) = (client.player(), if scene.stale.is_some() { awaited().await } else { None });
    Ok(if as_json {
        json(&scene, player, status).to_string()
    } else {
        describe(&scene, player, status.as_ref().map(why))
    })
}

/// Prints them, and only then tells the peer that they have been shown.
pub async fn letters(client: &Client) -> Result<ExitCode> {
    let (mut sheet, mut shown) = (Sheet::default(), Vec::new());
    let Scene { friends, stale, .. } = client.mailbox(Vec::new()).await?;
    let muted = client.moderate(None).await?.muted;
    for friend in friends.into_iter().filter(|it| !muted.contains(&it.player)) {
        let home = friend.received.last().and_then(|letter| letter.home).map(|home| format!(", of cell {home}"));
        sheet.line(&format!("{} {:.8}{}", friend.name, friend.player, home.unwrap_or_default()));
        let mut letters: Vec<_> =
            friend.received.iter().map(|it| (it, '<')).chain(friend.sent.iter().map(|it| (it, '>'))).collect();
        letters.sort();
        // A peer of an earlier release gives no ids.
        let ids = friend.received.iter().enumerate().map(|(at, letter)| *friend.ids.get(at).unwrap_or(&letter.sent));
        shown.extend(ids.map(|id| (friend.player, id)));
        for (letter, way) in letters.into_iter().filter(|(letter, _)| !letter.text.is_empty()) {
            let festival = letter.festival.map(|cell| format!(" (at cell {cell})"));
            sheet.line(&format!("  {way} {}{}", letter.text, festival.unwrap_or_default()));
        }
    }
    if sheet.0.is_empty() {
        sheet.line("No letters yet. Write one with `driftmoor act letter`.");
    }
    sheet.line(&match stale {
        Some(why @ Staleness::NoMajority) => format!("STALE: letters may be missing, since {why}."),
        _ => "This is your mailbox as one of its hosts last knew it. It may be stale, and lack the latest letters."
            .into(),
    });
    print(&sheet.0);
    if report_lost_output() {
        return Ok(ExitCode::FAILURE);
    }
    // If this fails, they only keep their place for longer.
    _ = tokio::time::timeout(MARK_WITHIN, client.mailbox(shown)).await;
    Ok(ExitCode::SUCCESS)
}

/// On the island, in its logbook's open page and in the mailbox.
pub async fn names(client: &Client, names: &mut Vec<(PlayerId, String)>) -> Result<()> {
    let View { cell, avatars, chat, homestead, festival, .. } = client.look().await?.view;
    names.extend(avatars.into_iter().flatten().map(|it| (it.player, it.name)));
    names.extend(chat.into_iter().filter_map(|it| Some((it.player?, it.name))));
    names.extend(festival.and_then(|it| Some((it.player?, it.host))));
    let keepers = homestead.into_iter().flat_map(|home| home.friends.into_iter().chain([home.owner]));
    names.extend(keepers.map(|it| (it.player, it.name)));

    let entries = rules::read_page(&client.audit(cell).await?.ledger.open_page.0).unwrap_or_default();
    names.extend(entries.into_iter().filter_map(|it| Some((it.player?, it.by))));
    let writers = client.mailbox(Vec::new()).await?.friends.into_iter().filter(|it| !it.received.is_empty());
    names.extend(writers.map(|it| (it.player, it.name)));
    Ok(())
}

fn json(scene: &Scene, player: PlayerId, status: Option<Status>) -> Value {
    json!({
        "player": player,
        "cell": scene.cell,
        "epoch": scene.epoch,
        "version": scene.version,
        "tick": scene.tick,
        "stale": scene.stale.is_some(),
        "why_stale": scene.stale,
        "waiting": status.map(|status| status.waiting).unwrap_or_default(),
        "coordinator": scene.coordinator,
        "voters": scene.voters,
        "inventory": scene.satchel.items,
        "crafting": scene.satchel.crafts,
        "home": scene.satchel.home,
        "wind": scene.satchel.wind,
        "chat": scene.view.chat,
        "view": scene.view,
    })
}

fn describe(scene: &Scene, player: PlayerId, awaited: Option<String>) -> String {
    let Scene { cell, epoch, version, tick, view, satchel, .. } = scene;
    let mut sheet = Sheet::default();
    sheet.line(&format!("{}, cell {cell}", view.biome.info().name));
    if let Some(home) = &view.homestead {
        let friends = home.friends.iter().map(|friend| format!(", and {}'s", friend.name));
        sheet.line(&format!("{}, {}'s homestead{}", home.title, home.owner.name, String::from_iter(friends)));
    }
    if let Some(festival) = view.festival_at(*tick) {
        sheet.line(&format!("{} has called a festival", author(festival.player, &festival.host)));
    }
    if let Some(why) = awaited {
        sheet.line("STALE: this is the island as it was last seen.");
        driftmoor::cli::text::wrap(&why).iter().for_each(|row| sheet.line(row));
    } else if let Some(why) = scene.stale {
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
    let keepers = view.homestead.iter().flat_map(|home| [&home.owner].into_iter().chain(&home.friends));
    sheet.section("Keepers", keepers.map(|keeper| author(Some(keeper.player), &keeper.name)));

    let nodes = view.nodes.iter().enumerate().map(|(id, node)| format!("{id} {}", node.kind)).collect::<Vec<_>>();
    sheet.section("Nodes", [list(nodes)]);
    let buildings = view.buildings.iter().filter(|building| !view.catalog.design(building.design).is_chest());
    match view.homestead.is_some() || view.remains.is_some() {
        true => sheet.section("Built", buildings.map(|building| at_home(view, building, *tick))),
        false => sheet.section("Built", tally(buildings.map(|building| building.design))),
    }
    let works = view.buildings.iter().filter_map(|building| {
        let wants = list(view.wants(building.id).map(|(kind, count)| format!("{count} {kind}")));
        Some(format!("{}: {}, {}, wants {wants}", building.id.0, building.design, view.stage(building.id)?.name))
    });
    sheet.section("Growing", works);
    let chests = view.chests().map(|chest| {
        let price = view.price(chest.id).map(|kind| format!(" (for sale, at one {kind} each)"));
        let (takings, goods): (Vec<_>, Vec<_>) = chest.items.iter().partition(|it| view.takings.contains(&it.id));
        let takings = if takings.is_empty() { String::new() } else { format!("; takings: {}", kinds(&takings)) };
        format!("{}: {}{}{takings}", chest.id.0, kinds(&goods), price.unwrap_or_default())
    });
    sheet.section("Chests", chests);
    sheet.section("Ground", tally(view.ground.iter().map(|litter| litter.item.kind)));
    let me = view.slot_of(player);
    let offers = figures.iter().filter_map(|(slot, figure)| {
        let offer = view.offer(*slot, *tick).filter(|offer| me.is_some_and(|me| me == *slot || offer.is_for(me)))?;
        Some(format!(
            "{}: {} gives {} for {}",
            offer.id.0,
            author(Some(figure.player), &figure.name),
            kinds(&offer.give),
            list(&offer.want)
        ))
    });
    sheet.section("Offers", offers.take(MAX_ROWS));

    let mut carried = BTreeMap::<Kind, Vec<_>>::new();
    satchel.items.iter().for_each(|item| carried.entry(item.kind).or_default().push(item.id));
    let carried = carried.iter().map(|(kind, ids)| format!("{:>2} {kind:<11} {}", ids.len(), list(ids)));
    sheet.section("Carrying", carried.chain(satchel.items.is_empty().then(|| "nothing".into())));
    let seconds = |ready: Tick| ready.0.saturating_sub(tick.0).div_ceil(Tick::PER_SECOND);
    let crafts = satchel.crafts.iter().map(|craft| format!("{}, ready in {} s", craft.item.kind, seconds(craft.ready)));
    sheet.section("Crafting", crafts);

    sheet.section("Wind", (!view.sandbox).then(|| format!("{} leagues", satchel.wind)));
    sheet.section("Home", satchel.home.map(|home| format!("cell {home}")));

    sheet.section("Mural", view.painter.map(|painter| format!("by [{painter:.8}]")));
    let chat = view.chat.iter().skip(view.chat.len().saturating_sub(MAX_ROWS));
    sheet.section("Chat", chat.map(|line| format!("{}: {}", author(line.player, &line.name), line.text)));

    sheet.line("");
    let coordinator = scene.coordinator.map_or("nobody".into(), |peer| format!("{peer:.8}"));
    let voters = scene.voters.len();
    sheet.line(&format!("Version {version}, epoch {epoch}. Voters: {voters}, coordinated by {coordinator}."));
    sheet.0
}

/// The key comes first, where no name can pass for it.
pub fn author(key: Option<PlayerId>, name: &str) -> String {
    key.map_or_else(|| format!("[no key] {name}"), |key| format!("[{key:.8}] {name}"))
}

fn at_home(view: &View, Building { id, design, at, .. }: &Building, tick: Tick) -> String {
    let crop = view.crop(*id).map(|crop| match view.ripe(*id, tick) {
        0 if view.remains.is_some() => String::new(),
        0 => format!(", {} in {} min", crop.kind, crop.ripe.0.saturating_sub(tick.0).div_ceil(60 * Tick::PER_SECOND)),
        ripe => format!(", {ripe} {} ready", crop.kind),
    });
    format!("{}: {design} at {}{}", id.0, spot(*at), crop.unwrap_or_default())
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
