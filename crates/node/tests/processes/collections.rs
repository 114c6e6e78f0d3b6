//! What `refound` gets from friends, and when it refuses to go on.

use std::fs;

use rules::Action;
use rustix::process::{Signal, kill_process};
use wire::{CellId, Data};

use crate::command_line::assert_fails;
use crate::moderation::ok;
use crate::scribe::logbook;
use crate::successors::{news, one_line, say, succeed};
use crate::world::{World, copy_folder, eventually, fresh, save};

pub async fn sail(world: &World, peer: usize, cell: CellId) {
    save(world.client(peer), Action::Sail { cell }).await;
    eventually("the voyage", async || (fresh(world.client(peer)).await.cell == cell).then_some(())).await;
}

/// Peer 0 has left, and peer 1 has then filled logbooks, which are returned. It is back with this uplink.
async fn played_on_alone(islands: u32, uplink: &str) -> (World, Vec<(CellId, Vec<u8>)>) {
    let (mut world, mut rng, mut logbooks) = (World::of(2).await, wire::Rng::with_seed(1), Vec::new());
    world.settled(0).await;
    world.stop(0, Signal::TERM).await;
    for cell in (1000..1000 + islands).map(CellId) {
        sail(&world, 1, cell).await;
        for _ in 0..24 {
            save(world.client(1), Action::Write { data: Data((0..15_000).map(|_| rng.u8(..)).collect()) }).await;
        }
        logbooks.push((cell, logbook(world.client(1), cell).await));
    }
    world.stop(1, Signal::TERM).await;
    world.start(1, &["run", "--max-upload", uplink]);
    fresh(world.client(1)).await;
    (world, logbooks)
}

/// Moves a stopped peer's key to a new machine, and returns that, with the name of the peer's backup.
async fn with_only_the_key(world: &World, peer: usize) -> (World, String) {
    let [file, key] = ["backup", "key"].map(|it| world.folder(peer).with_extension(it).to_str().unwrap().to_owned());
    ok(world, peer, &["backup", &file]).await;
    fs::write(&key, ok(world, peer, &["key", "export", "--anyway"]).await).unwrap();
    let new = World::empty();
    ok(&new, 0, &["key", "import", &key]).await;
    (new, file)
}

#[tokio::test]
async fn a_key_and_a_backup_take_all_that_a_friend_on_a_home_line_has_played_since() {
    let (old, logbooks) = played_on_alone(8, "10Mbit").await;
    let (mut new, file) = with_only_the_key(&old, 0).await;
    new.add(&["refound", "--even-if-running", "--from", &file]).await;
    assert!(one_line(&new.output(0)).contains("every friend in reach: 1"), "{}", new.output(0));
    for (cell, written) in logbooks {
        assert!(logbook(new.client(0), cell).await == written, "the logbook of cell {cell} differs");
    }
    say(&old, 1, "the visitor has left with no vote").await;
}

#[tokio::test]
async fn a_friend_who_stops_half_way_is_named_and_nothing_is_founded() {
    let (world, _) = played_on_alone(2, "500kbit").await;
    let (new, file) = with_only_the_key(&world, 0).await;
    let refound = ["refound", "--even-if-running", "--from", &file, "--listen", "127.0.0.1:0"];
    let sent = async || Some(world.client(1).status().await.ok()?.uplink.sent.values().sum::<u64>());
    let interrupt = async {
        eventually("the collecting to begin", async || sent().await.filter(|&bytes| bytes > 100_000)).await;
        kill_process(world.pid(1), Signal::STOP).unwrap();
    };
    let (ran, ()) = tokio::join!(new.cli(0, &refound), interrupt);
    assert_fails(ran, 1, &format!("Peer {:.8} stopped answering", world.client(1).player()));
    assert_eq!(store::read_profile(&new.folder(0), &rules::Driftmoor).unwrap(), None);
}

#[tokio::test]
async fn a_friends_copy_of_a_cell_that_he_does_not_host_is_collected_or_else_counted_as_lost() {
    for is_in_reach in [true, false] {
        let (mut world, island) = (World::of(3).await, CellId(7));
        sail(&world, 2, island).await;
        world.settled(0).await;
        for peer in [0, 1] {
            world.stop(peer, Signal::TERM).await;
        }
        for _ in 0..6 {
            save(world.client(2), Action::Write { data: Data(vec![7; 15_000].into()) }).await;
        }
        let written = logbook(world.client(2), island).await;
        world.stop(2, Signal::TERM).await;
        // As among more than nine friends, peer 1 has that only in its copies.
        let source = store::Source::open(&world.folder(2), &rules::Driftmoor).unwrap();
        let copies = store::Copies::of(&world.folder(1));
        let copy = source.snapshots.iter().filter(|it| it.cell == island).max_by_key(|it| it.age()).unwrap();
        copies.keep(copy).unwrap();
        for chunk in copy.chunks() {
            copies.keep_chunk(chunk.hash, &source.chunk(chunk.hash).unwrap().unwrap()).unwrap();
        }

        // Under a limit, the replicas do not get the use of the copies' chunks.
        is_in_reach.then(|| world.start(1, &["run", "--max-disk", "1GB"]));
        world.start(0, &["refound"]);
        world.reconnect_in_successor(0).await;
        assert_eq!(logbook(world.client(0), island).await == written, is_in_reach);
        (!is_in_reach).then(|| world.start(1, &["run"]));
        assert_eq!(news(&world, 1).await.loss.unwrap().cells_ahead.contains(&island), !is_in_reach);
    }
}

#[tokio::test]
async fn a_key_and_a_backup_found_no_rival_to_a_friends_successor() {
    let mut old = World::of(2).await;
    old.settled(0).await;
    old.stop(0, Signal::TERM).await;
    let (new, file) = with_only_the_key(&old, 0).await;
    succeed(&mut old, 1, &["refound"]).await;
    assert_fails(
        new.cli(0, &["refound", "--even-if-running", "--from", &file, "--listen", "127.0.0.1:0"]).await,
        1,
        "--anyway",
    );
    let mut left = Vec::from_iter(fs::read_dir(new.folder(0)).unwrap().map(|it| it.unwrap().file_name()));
    left.retain(|name| name != "lock");
    assert_eq!(left, ["key"]);
}

#[tokio::test]
async fn a_folder_of_many_cells_founds_no_rival_just_after_its_start() {
    let (mut world, mut rng) = (World::of(2).await, wire::Rng::with_seed(1));
    while world.client(1).status().await.unwrap().hosted.len() < 250 {
        sail(&world, 0, CellId(rng.u32(..200_000))).await;
    }
    succeed(&mut world, 0, &["refound"]).await;
    news(&world, 1).await;
    world.stop(1, Signal::TERM).await;
    world.start(1, &["run"]);
    eventually("the start", async || world.client(1).status().await.ok()).await;
    assert_fails(world.cli(1, &["refound"]).await, 1, "--anyway");
}

#[tokio::test]
async fn a_folder_that_is_restored_from_before_the_news_is_told_again() {
    let mut world = World::of(2).await;
    let copy = world.folder(1).with_extension("copy");
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    copy_folder(&world.folder(1), &copy);
    succeed(&mut world, 0, &["refound"]).await;
    world.start(1, &["run"]);
    news(&world, 1).await;
    world.stop(1, Signal::TERM).await;
    // Until the round in which it was told is over.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;

    copy_folder(&copy, &world.folder(1));
    assert_fails(world.cli(1, &["refound"]).await, 1, "--anyway");
}

#[tokio::test]
async fn a_backup_is_whole_though_every_cell_comes_over_a_thin_line() {
    let (mut world, mut rng) = (World::founded_with(&["--sandbox", "--always-on"], 2).await, wire::Rng::with_seed(1));
    for cell in (1000..1040).map(CellId) {
        sail(&world, 1, cell).await;
        for _ in 0..4 {
            save(world.client(1), Action::Write { data: Data((0..15_000).map(|_| rng.u8(..)).collect()) }).await;
        }
    }
    let hosted = async |peer| {
        let status = world.client(peer).status().await.ok()?;
        status.copying.is_empty().then_some(status.hosted.len())
    };
    eventually("both to host every cell", async || (hosted(0).await? == hosted(1).await?).then_some(())).await;
    world.kill(&[0]).await;
    world.start(0, &["run", "--always-on", "--max-upload", "1Mbit"]);
    say(&world, 1, "back").await;
    ok(&world, 1, &["backup", &crate::inheritance::file(&world, "backup")]).await;
}

#[tokio::test]
async fn a_friend_whose_disk_is_full_gives_all_that_he_has_saved() {
    let (mut world, logbooks) = played_on_alone(1, "100Mbit").await;
    world.set_disk_full(1, true);
    let is_stalled = async || world.client(1).status().await.ok().filter(|it| it.disk_stalled);
    let write = ["mute", &"ab".repeat(32)];
    tokio::join!(world.cli(1, &write), eventually("the stall", is_stalled));
    world.start(0, &["refound"]);
    world.reconnect_in_successor(0).await;
    assert!(one_line(&world.output(0)).contains("every friend in reach: 1"), "{}", world.output(0));
    for (cell, written) in logbooks {
        assert!(logbook(world.client(0), cell).await == written, "the logbook of cell {cell} differs");
    }
}

#[tokio::test]
async fn a_friends_false_copy_of_a_cell_that_runs_is_left_out_and_named() {
    type Parts = (CellId, group::Checkpoint, Vec<group::Entry>, usize, Option<Vec<(wire::Index, group::LogHash)>>);
    let (mut world, island) = (World::of(3).await, CellId(7));
    sail(&world, 1, island).await;
    world.settled(1).await;
    let early = world.client(1).snapshot(island).await.unwrap();
    say(&world, 1, "what he would leave out").await;
    // The cell as it was before that, under an index that it has yet to reach.
    let (cell, mut checkpoint, entries, committed, openings): Parts = wire::decode(&early).unwrap();
    checkpoint.index.0 += 100_000;
    let forged = wire::decode(&wire::encode(&(cell, checkpoint, entries, committed, openings))).unwrap();
    // A round of copying that is under way would write over it.
    world.kill(&[2]).await;
    store::Copies::of(&world.folder(2)).keep(&forged).unwrap();
    world.start(2, &["run"]);
    fresh(world.client(2)).await;
    world.settled(1).await;

    let ran = world.cli(0, &["refound"]).await;
    let named = format!("Peer {:.8}'s copies of cells 7 are left out", world.client(2).player());
    assert!(ran.code == 0 && one_line(&ran.out).contains(&named), "{ran:?}");
    world.reconnect_in_successor(0).await;
    let chat = eventually("an audit", async || world.client(0).audit(island).await.ok()).await.view.chat;
    assert!(chat.iter().any(|line| line.text == "what he would leave out"), "{chat:?}");
}

#[tokio::test]
async fn the_founder_of_a_world_too_large_for_copies_keeps_a_recent_cut_of_it() {
    let mut world = World::of(2).await;
    while world.client(0).status().await.unwrap().contacts < peer::SMALL_WORLD as u32 {
        world.join(0).await;
    }
    let mut visited = Vec::new();
    for peer in 1..9 {
        visited.push(CellId(1000 * peer as u32));
        sail(&world, peer, visited[peer - 1]).await;
        say(&world, peer, "since the world has grown").await;
    }
    let has_all = async || {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let copies = store::Copies::of(&world.folder(0)).snapshots().ok()?;
        let has_the_line = |copy| wire::encode(copy).windows(9).any(|it| it == b"has grown");
        let source = store::Source::open(&world.folder(0), &rules::Driftmoor).ok()?;
        let fits = peer::backup::Survey::of(&rules::Driftmoor, source.world, &copies).ok()?.behind().is_empty();
        (fits && visited.iter().all(|&cell| copies.iter().any(|it| it.cell == cell && has_the_line(it)))).then_some(())
    };
    // The first comes two minutes after the world has outgrown its copies.
    tokio::time::sleep(std::time::Duration::from_secs(100)).await;
    eventually("a cut in the founder's folder", has_all).await;
}
