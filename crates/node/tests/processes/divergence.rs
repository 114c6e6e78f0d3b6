//! Replicas that are not the same: what their peers do, and what their owners are told.

use api::Trouble;
use peer::{Edit, Key};
use rules::Action;
use rustix::process::Signal;
use wire::CellId;

use crate::world::{World, copy_folder, eventually, fresh, save};

/// The slot of a replica's checkpoint.
const CHECKPOINT: u64 = 2;

fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

async fn chat(world: &World, peer: usize) -> Vec<String> {
    fresh(world.client(peer)).await.view.chat.into_iter().map(|line| line.text).collect()
}

/// Waits until the peer has raised this alarm, and checks that its owner can find that out.
async fn assert_says(world: &World, peer: usize, trouble: Trouble) {
    eventually(&format!("peer {peer} to say {trouble:?}"), async || {
        world.client(peer).status().await.ok()?.alarms.into_iter().find(|alarm| alarm.trouble == trouble)
    })
    .await;
    for (command, code) in [("status", 0), ("doctor", 1)] {
        let ran = world.cli(peer, &[command]).await;
        let words = ran.out.split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(ran.code == code && words.contains(&trouble.to_string()), "{ran:?}");
    }
}

/// Changes some bytes in a stopped peer's records of a cell, with sound checksums, as bad memory would have.
fn alter(world: &World, peer: usize, cell: CellId, from: &[u8], to: &[u8]) {
    let (mut log, records) = store::Log::open(&world.folder(peer)).unwrap();
    let altered = |(key, value): (Key, wire::Bytes)| {
        let at = value.windows(from.len()).position(|window| window == from)?;
        Some(Edit::Put(key, [&value[..at], to, &value[at + from.len()..]].concat().into()))
    };
    let edits: Vec<_> = records.shelf(cell.0).into_iter().filter_map(altered).collect();
    assert!(!edits.is_empty());
    log.commit(&edits).unwrap();
}

async fn sail_all(world: &World, cell: CellId) {
    for peer in world.running() {
        save(world.client(peer), Action::Sail { cell }).await;
        eventually("a landing", async || (fresh(world.client(peer)).await.cell == cell).then_some(())).await;
    }
}

/// One of three hosts has other bytes in its checkpoint of a sleeping cell, which the players then visit.
async fn one_checkpoint_is_altered(to: &[u8], trouble: Trouble) {
    let mut world = World::of(3).await;
    let cell = world.settled(0).await.cell;
    save(world.client(0), say("the true words")).await;
    let (away, faulty) = (CellId(cell.0 + 1), 2);
    sail_all(&world, away).await;
    world.settled(0).await;
    eventually("its checkpoint to be on disk", async || {
        let shelf = records(&world, faulty).shelf(cell.0);
        let (_, checkpoint) = shelf.iter().find(|(key, _)| key.slot == CHECKPOINT)?;
        checkpoint.windows(14).position(|window| window == b"the true words")
    })
    .await;
    world.kill(&[faulty]).await;
    alter(&world, faulty, cell, b"the true words", to);
    world.start(faulty, &["run"]);
    fresh(world.client(faulty)).await;

    sail_all(&world, cell).await;
    sail_all(&world, away).await;
    assert_says(&world, faulty, trouble).await;

    eventually("a new replica", async || chat_on_disk(&world, faulty, cell).filter(|it| it == &["the true words"]))
        .await;
    world.settled(0).await;
    for sound in [0, 1] {
        assert_eq!(world.client(sound).status().await.unwrap().alarms, []);
    }
}

fn records(world: &World, peer: usize) -> store::Records {
    let mut records = store::Records::default();
    records.extend(store::Tail::of(&world.folder(peer)).poll().unwrap().edits);
    records
}

fn chat_on_disk(world: &World, peer: usize, cell: CellId) -> Option<Vec<String>> {
    let profile = store::read_profile(&world.folder(peer), &rules::Driftmoor).unwrap()?;
    let (_, audit) = peer::stored::audit(&rules::Driftmoor, &profile.world, &records(world, peer).shelf(cell.0))?;
    Some(wire::decode::<rules::View>(&audit.view).unwrap().chat.into_iter().map(|line| line.text).collect())
}

#[tokio::test]
async fn a_replica_that_differs_from_its_majority_stops_says_so_and_is_replaced() {
    one_checkpoint_is_altered(b"the fake words", Trouble::Diverged).await;
}

#[tokio::test]
async fn a_replica_whose_checkpoint_cannot_be_read_stops_says_so_and_is_replaced() {
    one_checkpoint_is_altered(&[0xff; 14], Trouble::Unreadable).await;
}

#[tokio::test]
async fn an_entry_that_cannot_be_read_is_not_skipped_and_nothing_is_lost_for_it() {
    let mut world = World::of(1).await;
    let cell = fresh(world.client(0)).await.cell;
    for text in ["the true words", "and the next"] {
        save(world.client(0), say(text)).await;
    }
    world.kill(&[0]).await;
    alter(&world, 0, cell, b"the true words", &[0xff; 14]);
    world.start(0, &["run"]);
    assert_says(&world, 0, Trouble::Unreadable).await;
    assert_ne!(world.cli(0, &["act", "say", "on top of a hole"]).await.code, 0);

    world.stop(0, Signal::TERM).await;
    alter(&world, 0, cell, &[0xff; 14], b"the true words");
    world.start(0, &["run"]);
    assert_eq!(chat(&world, 0).await, ["the true words", "and the next"]);
}

#[tokio::test]
async fn the_two_histories_of_a_rolled_back_disk_stay_apart_and_everybody_is_told() {
    let mut world = World::of(1).await;
    let backup = world.folder(0).with_extension("backup");
    world.stop(0, Signal::TERM).await;
    copy_folder(&world.folder(0), &backup);
    world.start(0, &["run"]);
    for _ in 0..2 {
        world.join(0).await;
    }
    let cell = world.settled(0).await.cell;
    save(world.client(1), say("first")).await;
    for friend in [1, 2] {
        eventually("all to know it saved", async || chat_on_disk(&world, friend, cell).filter(|it| it == &["first"]))
            .await;
    }
    world.kill(&[0, 1, 2]).await;

    copy_folder(&backup, &world.folder(0));
    world.hide_the_copy(0);
    world.start(0, &["run"]);
    let founder = eventually("the founder", async || client::Client::in_folder(world.folder(0)).await.ok()).await;
    save(&founder, say("second")).await;
    for friend in [1, 2] {
        world.start(friend, &["run"]);
    }

    for (peer, history) in [(0, "second"), (1, "first"), (2, "first")] {
        assert_says(&world, peer, Trouble::Forked).await;
        // That an entry is committed reaches the disk only with the next.
        let chat = eventually("a history", async || chat_on_disk(&world, peer, cell).filter(|it| !it.is_empty()));
        assert_eq!(chat.await, [history]);
    }
}
