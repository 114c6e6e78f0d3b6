//! The copies that friends keep of the cells that they do not host.

use game::Game;
use group::{Checkpoint, Entry, Payload};
use peer::backup::Snapshot;
use rules::{Action, Letter};
use wire::{Bytes, CellId, Data, Epoch, Index, Seal};

use crate::world::{World, eventually, fresh, save};

const FRIENDS: usize = 12;

/// Whether a world made of the peer's folder alone would have these bytes, and lose nothing.
fn has(world: &World, peer: usize, wanted: &[u8]) -> bool {
    let source = store::Source::open(&world.folder(peer), &rules::Driftmoor).unwrap();
    let survey = peer::backup::Survey::of(&rules::Driftmoor, source.world, &source.snapshots).unwrap();
    let holds = |copy| wire::encode(copy).windows(wanted.len()).any(|it| it == wanted);
    survey.behind().is_empty() && source.snapshots.iter().any(holds)
}

async fn until_all_have(world: &World, wanted: &str) {
    for peer in 0..FRIENDS {
        let what = format!("the folder of peer {peer} to have `{wanted}`");
        eventually(&what, async || has(world, peer, wanted.as_bytes()).then_some(())).await;
    }
}

#[tokio::test]
async fn a_letter_reaches_every_friends_copies_though_nobody_is_in_the_cell_of_its_mailbox() {
    let world = World::of(FRIENDS).await;
    for line in ["all are here", "all have been copied"] {
        save(world.client(0), Action::Say { text: line.into() }).await;
        until_all_have(&world, line).await;
    }

    let (writer, mut posted) = (store::read_identity(&world.folder(0)).unwrap().unwrap(), Vec::new());
    for peer in 1..4 {
        let (text, reader) = (format!("greetings to {peer}"), world.client(peer).player());
        let letter = Action::Letter {
            name: "P0".into(),
            letter: Letter { sent: 1, text, home: None, festival: None },
            nonce: None,
        };
        posted.push(sealed_words(&letter, &Seal::between(&writer, reader).unwrap()));
        assert_eq!(world.client(0).post(reader, letter).await.unwrap(), None);
    }
    for words in posted {
        until_all_have(&world, &words).await;
    }
}

/// The letter's text as its mailbox keeps it.
fn sealed_words(letter: &Action, seal: &Seal) -> String {
    let sealed = rules::Driftmoor.seal(wire::encode(letter), seal).unwrap();
    let Ok(Action::Letter { letter, .. }) = wire::decode(&sealed) else { panic!("it is no longer a letter") };
    letter.text
}

/// The copy with 1,000 more entries, and all of an earlier epoch than the cell's. They are committed if they were given up.
fn with_a_dead_end(copy: &Snapshot, was_given_up: bool) -> Snapshot {
    type Parts = (CellId, Checkpoint, Vec<Entry>, usize, Option<Vec<(Index, group::LogHash)>>);
    let (cell, mut checkpoint, mut entries, committed, openings): Parts = wire::decode(&wire::encode(copy)).unwrap();
    entries.extend(vec![Entry { epoch: Epoch(0), payload: Payload::Data(Bytes::new()) }; 1000]);
    entries.iter_mut().for_each(|entry| entry.epoch = Epoch(0));
    checkpoint.epoch = Epoch(0);
    let committed = if was_given_up { entries.len() } else { committed };
    wire::decode(&wire::encode(&(cell, checkpoint, entries, committed, openings))).unwrap()
}

#[tokio::test]
async fn a_copy_is_renewed_though_its_log_is_longer_with_entries_that_were_never_saved_or_were_given_up() {
    let mut world = World::of(FRIENDS).await;
    let cell = CellId(7);
    save(world.client(0), Action::Sail { cell }).await;
    eventually("the voyage", async || (fresh(world.client(0)).await.cell == cell).then_some(())).await;
    save(world.client(0), Action::Say { text: "all are here".into() }).await;
    until_all_have(&world, "all are here").await;

    let outsiders = eventually("two friends who do not host the cell", async || {
        let mut outsiders = Vec::new();
        for peer in 1..FRIENDS {
            let status = world.client(peer).status().await.unwrap();
            outsiders.extend(status.hosted.iter().all(|it| it.cell != cell).then_some(peer));
        }
        outsiders.first_chunk::<2>().copied()
    })
    .await;
    world.kill(&outsiders).await;
    for (peer, was_given_up) in outsiders.into_iter().zip([false, true]) {
        let copies = store::Copies::of(&world.folder(peer));
        let copy = copies.snapshots().unwrap().into_iter().rfind(|it| it.cell == cell).unwrap();
        copies.keep(&with_a_dead_end(&copy, was_given_up)).unwrap();
        copies.drop_earlier(|_| false).unwrap();
        world.start(peer, &["run"]);
    }
    save(world.client(0), Action::Say { text: "saved since".into() }).await;
    until_all_have(&world, "saved since").await;
}

#[tokio::test]
async fn a_copy_is_renewed_for_the_price_of_what_has_changed_and_never_in_a_players_class() {
    let world = World::of(FRIENDS).await;
    save(world.client(0), Action::Sail { cell: CellId(7) }).await;
    eventually("the voyage", async || (fresh(world.client(0)).await.cell == CellId(7)).then_some(())).await;
    let mut rng = wire::Rng::with_seed(1);
    for _ in 0..3 {
        let noise = Vec::from_iter((0..16_000).map(|_| rng.u8(..)));
        save(world.client(0), Action::Write { data: Data(noise.into()) }).await;
    }
    // The log is then long enough to be dropped, and the writings are in the checkpoint.
    // By the second line, the islands around have been made and copied too.
    for line in ["the book is open", "all have been copied"] {
        save(world.client(0), Action::Say { text: line.into() }).await;
        until_all_have(&world, line).await;
    }

    let sent = async |class: &str| {
        let statuses = futures_util::future::join_all((0..FRIENDS).map(|peer| world.client(peer).status())).await;
        statuses.into_iter().map(|status| status.unwrap().uplink.sent[class]).sum::<u64>()
    };
    let before = [sent("view").await, sent("repair").await];
    save(world.client(0), Action::Say { text: "one more line".into() }).await;
    until_all_have(&world, "one more line").await;
    let (views, copies) = (sent("view").await - before[0], sent("repair").await - before[1]);
    // Three friends do not host the cell, and it has 48 KB.
    assert!(views < 48_000 && copies < 3 * 48_000, "{views} bytes as views, and {copies} as copies");
}
