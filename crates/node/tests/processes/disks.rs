//! Disks that are full, damaged, old or copied.

use std::fs;
use std::path::Path;

use api::{Outcome, Refusal, Role};
use futures_util::future::join_all;
use rules::Action;
use rules::limits::MAX_DATA;
use rustix::process::Signal;
use store::Chunks;
use wire::{CellId, ChunkRef, Data, Rng};

use crate::Client;
use crate::belongings::{Belongings, gather};
use crate::scribe::Scribe;
use crate::world::{PATIENCE, World, copy_folder, eventually, fresh, save};

/// A settled world in which every player carries something and has said something, and the cell that they are in.
async fn small_world(size: usize) -> (World, Belongings, CellId) {
    let (world, mut belongings) = (World::of(size).await, Belongings::default());
    for peer in 0..size {
        gather(world.client(peer), "driftwood").await;
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    let cell = world.settled(0).await.cell;
    (world, belongings, cell)
}

/// Writes this many of the longest writings, each different, and returns them.
pub async fn fill_logbook(client: &Client, writings: u64) -> Vec<Data> {
    let noise = |seed| std::iter::repeat_n((), MAX_DATA).scan(Rng::with_seed(seed), |rng, ()| Some(rng.u8(..)));
    let written: Vec<_> = (0..writings).map(|seed| Data(noise(seed).collect())).collect();
    for data in &written {
        save(client, Action::Write { data: data.clone() }).await;
    }
    written
}

pub async fn pages(client: &Client, cell: CellId) -> Vec<ChunkRef> {
    eventually("an audit", async || client.audit(cell).await.ok()).await.ledger.pages
}

async fn read_logbook(client: &Client, cell: CellId) -> Vec<Data> {
    let entries = rules::read_page(&crate::scribe::logbook(client, cell).await).unwrap();
    entries.into_iter().map(|entry| entry.data).collect()
}

pub async fn until_it_holds(world: &World, peer: usize, pages: &[ChunkRef]) {
    let chunks = Chunks::of(&world.folder(peer));
    let whole = |page: &ChunkRef| chunks.read(page.hash).unwrap().is_some();
    eventually("every page to be whole on a disk", async || pages.iter().all(whole).then_some(())).await;
}

/// The next commit begins over the seal, whose checksum is the last thing before the log's room of zeros.
pub fn tear_the_log(folder: &Path) {
    let path = folder.join(store::LOG_FILE);
    let mut bytes = fs::read(&path).unwrap();
    bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() - 4);
    bytes.extend([0x5a; 700]);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_cell_of_over_two_megabytes_is_copied_to_recruits_and_outlives_its_first_hosts() {
    let (mut world, _, cell) = small_world(2).await;
    let written = fill_logbook(world.client(1), 160).await;
    let pages = pages(world.client(1), cell).await;
    assert!(pages.iter().map(|page| page.len).sum::<u32>() > 2 << 20);

    for _ in 0..5 {
        world.join(0).await;
    }
    world.settled(2).await;
    world.kill(&[0, 1]).await;
    join_all((2..7).map(|recruit| until_it_holds(&world, recruit, &pages))).await;
    let newcomer = world.join(2).await;
    assert!(read_logbook(world.client(newcomer), cell).await == written);
}

#[tokio::test]
async fn flipped_bits_in_chunks_are_never_served_and_are_mended_from_the_one_good_copy() {
    let (mut world, belongings, cell) = small_world(3).await;
    let written = fill_logbook(world.client(0), 24).await;
    let pages = pages(world.client(0), cell).await;
    join_all((0..3).map(|peer| until_it_holds(&world, peer, &pages))).await;

    for (number, page) in pages.iter().enumerate() {
        for peer in (0..3).filter(|peer| *peer != number % 3) {
            let path = Chunks::of(&world.folder(peer)).path(page.hash);
            let mut bytes = fs::read(&path).unwrap();
            bytes[1000] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    // One peer finds its damage by being read, one by a restart, and the third is left to look for itself.
    assert!(read_logbook(world.client(0), cell).await == written);
    world.kill(&[1]).await;
    world.start(1, &["run"]);
    join_all((0..3).map(|peer| until_it_holds(&world, peer, &pages))).await;
    belongings.check(world.client(1)).await;
}

#[tokio::test]
async fn a_power_cut_that_tears_the_tail_of_every_log_loses_nothing_saved() {
    let (mut world, belongings, cell) = small_world(3).await;
    let mut scribe = Scribe::start(world.client(0));
    scribe.progress().await;

    world.kill(&[0, 1, 2]).await;
    world.forget_marks();
    for peer in 0..3 {
        tear_the_log(&world.folder(peer));
        world.start(peer, &["run"]);
    }
    scribe.progress().await;
    scribe.check(world.client(1), cell).await;
    belongings.check(world.client(2)).await;
}

/// The story under Restarts in the design. The old backup and the four who missed everything are five of nine.
#[tokio::test]
async fn the_owner_of_a_damaged_log_that_may_be_the_only_copy_is_told_to_keep_it() {
    let mut world = World::of(1).await;
    world.settled(0).await;
    world.stop(0, Signal::TERM).await;
    let log = world.folder(0).join(store::LOG_FILE);
    let mut bytes = fs::read(&log).unwrap();
    bytes[100] ^= 1;
    fs::write(&log, bytes).unwrap();
    world.start(0, &["run"]);
    eventually("the peer to start", async || world.client(0).status().await.ok()).await;
    let doctor = world.cli(0, &["doctor"]).await;
    let words = doctor.out.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(doctor.code == 1 && words.contains("the only copy") && !words.contains("delete"), "{doctor:?}");
}

#[tokio::test]
async fn an_old_backup_does_not_help_a_minority_to_a_second_history() {
    let (mut world, mut belongings, cell) = small_world(9).await;
    let (restored, backup) = (4, world.folder(4).with_extension("backup"));
    let (informed, ignorant) = ([0, 1, 2, 3], [5, 6, 7, 8]);
    world.kill(&[restored, 5, 6, 7, 8]).await;
    copy_folder(&world.folder(restored), &backup);
    world.start(restored, &["run"]);
    belongings.say(world.client(0), "said after the backup".into()).await;

    world.kill(&[0, 1, 2, 3, restored]).await;
    copy_folder(&backup, &world.folder(restored));
    ignorant.into_iter().chain([restored]).for_each(|peer| world.start(peer, &["run"]));
    let hosted =
        async |peer| world.client(peer).status().await.ok()?.hosted.into_iter().find(|hosted| hosted.cell == cell);
    eventually("the five to meet", async || hosted(restored).await.filter(|hosted| hosted.voters_up == 5)).await;
    let outcome = world.client(5).act_within(PATIENCE, Action::Say { text: "a second history".into() }).await;
    assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}");
    assert!(eventually("a look", async || world.client(5).look().await.ok()).await.stale.is_some());
    assert_eq!(hosted(restored).await.unwrap().role, Role::Unconfirmed);

    informed.into_iter().for_each(|peer| world.start(peer, &["run"]));
    belongings.say(world.client(restored), "caught up".into()).await;
    world.settled(5).await;
    belongings.check(world.client(5)).await;
}

#[tokio::test]
async fn two_of_three_come_back_from_a_power_cut_on_their_owners_word() {
    let (mut world, mut belongings, cell) = small_world(3).await;
    world.kill(&[0, 1, 2]).await;
    world.forget_marks();
    (0..2).for_each(|peer| world.start(peer, &["run"]));
    for peer in 0..2 {
        let waits = |hosted: &api::Hosted| (hosted.cell, hosted.role, hosted.voters_up) == (cell, Role::Unconfirmed, 2);
        eventually("the two to meet", async || world.client(peer).status().await.ok()?.hosted.into_iter().find(waits))
            .await;
        assert!(world.cli(peer, &["status"]).await.out.contains("driftmoor vouch"));
        for option in ["--not-a-copy", "--accept-loss"] {
            crate::command_line::assert_fails(world.cli(peer, &["vouch", option]).await, 1, "driftmoor refound");
        }
        assert!(world.cli(peer, &["vouch"]).await.out.contains("cells took your word"));
    }
    belongings.say(world.client(0), "without the third".into()).await;
    belongings.check(world.client(1)).await;
}

#[tokio::test]
async fn a_copied_folder_that_runs_beside_its_original_duplicates_nothing() {
    let (mut world, belongings, cell) = small_world(6).await;
    let original = world.number_of(fresh(world.client(0)).await.coordinator.unwrap());
    let bystander = world.client((original + 1) % 6).clone();
    let item = fresh(world.client(original)).await.satchel.items[0].id;
    let mut scribe = Scribe::start(&bystander);

    world.kill(&[original]).await;
    copy_folder(&world.folder(original), &world.folder(6));
    fs::remove_file(world.folder(6).join(client::URL_FILE)).unwrap();
    world.start(original, &["run"]);
    fresh(world.client(original)).await;
    let twin = world.add(&["run"]).await;

    let both = [original, twin].map(|peer| world.client(peer));
    let (_, ()) = tokio::join!(both[0].act(Action::Drop { item }), save(both[1], Action::Drop { item }));
    let elsewhere = Outcome::Refused { why: Refusal::PlayingElsewhere };
    eventually("the original to be told", async || {
        (both[0].act(Action::PickUp { item }).await == elsewhere).then_some(())
    })
    .await;
    save(both[1], Action::PickUp { item }).await;
    scribe.progress().await;
    belongings.check(&bystander).await;

    // The original takes over again when it is restarted.
    assert!(world.stop(twin, Signal::TERM).await.success());
    world.kill(&[original]).await;
    world.start(original, &["run"]);
    belongings.check_player(world.client(original)).await;
    world.settled(original).await;
    scribe.progress().await;
    scribe.check(&bystander, cell).await;
}

#[tokio::test]
async fn writes_go_on_without_a_coordinator_whose_disk_is_full_and_it_rejoins_when_there_is_room() {
    let (world, belongings, cell) = small_world(3).await;
    let full = world.number_of(fresh(world.client(0)).await.coordinator.unwrap());
    let player = (full + 1) % 3;
    let mut scribe = Scribe::start(world.client(player));
    let stalled = async || Some(world.client(full).status().await.ok()?.disk_stalled);

    world.set_disk_full(full, true);
    eventually("the stall to show", async || stalled().await.filter(|stalled| *stalled)).await;
    scribe.progress().await;
    world.set_disk_full(full, false);
    eventually("the stall to end", async || stalled().await.filter(|stalled| !stalled)).await;

    // Now nothing can be saved without it.
    world.set_disk_full((full + 2) % 3, true);
    scribe.progress().await;
    scribe.check(world.client(player), cell).await;
    belongings.check(world.client(full)).await;
}

#[tokio::test]
async fn a_player_whose_disk_is_full_acts_from_the_terminal_but_is_shown_nothing_new() {
    let (world, ..) = small_world(3).await;
    world.set_disk_full(1, true);
    save(world.client(0), Action::Say { text: "news".into() }).await;
    eventually("the stall to show", async || world.client(1).status().await.ok().filter(|it| it.disk_stalled)).await;
    eventually("a gathering", async || (world.cli(1, &["act", "gather", "driftwood"]).await.code == 0).then_some(()))
        .await;
    crate::command_line::assert_fails(world.cli(1, &["look"]).await, 1, "disk is full");
}

#[tokio::test]
async fn nothing_is_called_saved_while_most_disks_are_full() {
    let (mut world, belongings, cell) = small_world(3).await;
    let mut scribe = Scribe::start(world.client(0));
    scribe.progress().await;

    [1, 2].into_iter().for_each(|peer| world.set_disk_full(peer, true));
    let ran = world.cli(0, &["act", "write", "in", "doubt"]).await;
    assert!(matches!(ran.code, 3 | 4), "{ran:?}");

    world.kill(&[1, 2]).await;
    [1, 2].into_iter().for_each(|peer| world.start(peer, &["run"]));
    scribe.progress().await;
    scribe.check(world.client(1), cell).await;
    belongings.check(world.client(2)).await;
}

#[tokio::test]
async fn a_log_that_was_set_aside_keeps_its_chunks_though_its_group_has_three_voters() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    fill_logbook(world.client(0), 64).await;
    let folder = world.folder(0);
    let named = || {
        let records = Vec::from_iter(store::read_whole(&folder).ok()?.0);
        Some(Vec::from_iter(peer::stored::copies(&records).flat_map(|it| it.chunks()))).filter(|it| !it.is_empty())
    };
    eventually("a checkpoint to name a page", async || named()).await;
    world.kill(&[0, 1, 2]).await;
    let named = named().unwrap();
    fs::rename(folder.join(store::LOG_FILE), folder.join(store::DAMAGED_LOG_FILE)).unwrap();
    let (_, contents) =
        store::Disk::open(&store::Folder::lock(&folder).unwrap(), Default::default(), None, drop).unwrap();
    assert!(named.iter().all(|chunk| contents.kept.contains(chunk)));
}
