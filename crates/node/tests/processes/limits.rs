//! A peer keeps to the limits that its owner sets.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use api::{Limit, Outcome, Refusal};
use client::Address;
use futures_util::future::join_all;
use rules::Action;
use rules::limits::MAX_DATA;
use rustix::process::Signal;
use tokio::io::AsyncReadExt;
use wire::Data;

use crate::Client;
use crate::client_api::get;
use crate::disks::{fill_logbook, pages, until_it_holds};
use crate::scribe::{Scribe, logbook};
use crate::successors::{news, one_line, say, succeed};
use crate::world::{PATIENCE, World, eventually, fresh, save, within};

async fn bytes_received(world: &World, peer: usize) -> f64 {
    let (address, mut text) = (Address::in_folder(&world.folder(peer)).unwrap(), String::new());
    let mut metrics = get(&address, "/metrics", "Host: localhost\r\nConnection: close").await;
    within("the metrics", metrics.read_to_string(&mut text)).await.unwrap();
    text.lines().find_map(|line| line.strip_prefix("driftmoor_datagram_received_bytes_total ")?.parse().ok()).unwrap()
}

/// It is the guest who counts, and it hears from nobody else.
#[tokio::test]
async fn a_host_copies_a_cell_and_plays_on_within_its_upload_limit() {
    let mut world = World::empty();
    world.add(&["new", "--local", "--max-upload", "1mbit"]).await;
    fill_logbook(world.client(0), 64).await;
    let cell = fresh(world.client(0)).await.cell;
    let pages = pages(world.client(0), cell).await;

    let start = Instant::now();
    let guest = world.join(0).await;
    let mut scribe = Scribe::start(world.client(guest));
    until_it_holds(&world, guest, &pages).await;
    let bits = 8.0 * bytes_received(&world, guest).await;
    assert!(bits > 8e6 && bits < 1e6 * start.elapsed().as_secs_f64(), "{bits} bits in {:?}", start.elapsed());

    scribe.progress().await;
    scribe.check(world.client(guest), cell).await;
}

const MAX_DISK: u64 = 16_000_000;

/// The inode and the size behind each name.
fn files_in(path: &Path) -> Vec<(u64, u64)> {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().flat_map(|entry| files_in(&entry.path()));
    inside.chain(path.metadata().map(|found| (found.ino(), 512 * found.blocks()))).collect()
}

/// As `du -l` counts.
fn taken_by(path: &Path) -> u64 {
    files_in(path).into_iter().map(|(_, size)| size).sum()
}

/// Measures the folder again and again, until it is asked for the most that it saw.
fn watch(folder: PathBuf) -> impl FnOnce() -> u64 {
    let (stop, stopped) = channel::<()>();
    let running = move |_: &u64| stopped.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout);
    let watcher = std::thread::spawn(move || std::iter::repeat_with(|| taken_by(&folder)).take_while(running).max());
    move || {
        drop(stop);
        watcher.join().unwrap().unwrap()
    }
}

fn writing(number: u16) -> Data {
    Data(number.to_le_bytes().repeat(MAX_DATA / 2).into())
}

/// Each once, and in order but for those that were sent `together`.
async fn assert_logbook_has(reader: &Client, writings: u16, together: usize) {
    let mut entries = rules::read_page(&logbook(reader, fresh(reader).await.cell).await).unwrap();
    entries.chunks_mut(together).for_each(|round| round.sort_by_key(|entry| [entry.data.0[1], entry.data.0[0]]));
    assert!(entries.into_iter().map(|entry| entry.data).eq((0..writings).map(writing)));
}

#[tokio::test]
async fn a_host_whose_cell_outgrows_its_disk_limit_hands_it_on_and_plays_on() {
    let mut world = World::empty();
    world.add(&["new", "--local", "--max-disk", "16MB"]).await;
    let most = watch(world.folder(0));
    for _ in 0..8 {
        world.join(0).await;
    }
    let cell = world.settled(0).await.cell;
    world.join(0).await;

    let writings = (MAX_DISK / MAX_DATA as u64) as u16 + 20;
    // One player alone is allowed too little to fill it soon.
    let writers: Vec<_> = (1..10).map(|peer| world.client(peer)).collect();
    for round in (0..writings).collect::<Vec<_>>().chunks(writers.len()) {
        let actions = round.iter().map(|number| Action::Write { data: writing(*number) });
        join_all(writers.iter().zip(actions).map(|(writer, action)| save(writer, action))).await;
    }
    eventually("the cell to be whole without it, and its chunks gone", async || {
        let (voters, status) = (fresh(world.client(1)).await.voters, world.client(0).status().await.ok()?);
        let gone = status.hosted.iter().all(|hosted| hosted.cell != cell) && status.chunk_bytes < MAX_DISK / 4;
        (gone && !status.disk_stalled && voters.len() == 9 && !voters.contains(&status.peer)).then_some(())
    })
    .await;
    assert_logbook_has(world.client(0), writings, writers.len()).await;
    let most = most();
    assert!((MAX_DISK / 3..=MAX_DISK).contains(&most), "{most}");
}

#[tokio::test]
async fn one_of_two_voters_that_uses_half_of_its_disk_limit_gets_its_seat_back_after_its_log_is_damaged() {
    let (mut world, limit) = (World::empty(), ["run", "--always-on", "--max-disk", "16MB"]);
    world.add(&["new", "--local", "--always-on"]).await;
    let writings = (MAX_DISK / 2 / MAX_DATA as u64) as u16;
    for number in 0..writings {
        save(world.client(0), Action::Write { data: writing(number) }).await;
    }
    let invite = world.client(0).invite().await.unwrap();
    world.add(&["join", &invite, "--always-on"]).await;
    world.settled(0).await;
    world.kill(&[0, 1]).await;
    let log = world.folder(0).join(store::LOG_FILE);
    let mut bytes = fs::read(&log).unwrap();
    bytes[40] ^= 1;
    fs::write(&log, &bytes).unwrap();
    let _ = fs::remove_dir_all(world.folder(0).join(store::COPIES_DIR));

    world.start(1, &limit[..2]);
    world.start(0, &limit);
    save(world.client(1), Action::Say { text: "both are back".into() }).await;
    assert_logbook_has(world.client(0), writings, 1).await;
    assert!(taken_by(&world.folder(0)) <= MAX_DISK);
}

#[tokio::test]
async fn a_lone_host_at_its_disk_limit_refuses_to_write_more_says_why_and_goes_on_when_it_is_raised() {
    let mut world = World::empty();
    fs::create_dir(world.folder(0)).unwrap();
    fs::write(world.folder(0).join("config.toml"), "max-disk = '16MB'").unwrap();
    world.add(&["new", "--local"]).await;
    let (most, client, mut saved) = (watch(world.folder(0)), world.client(0).clone(), 0);
    loop {
        match client.act_within(PATIENCE, Action::Write { data: writing(saved) }).await {
            Outcome::Saved { .. } => saved += 1,
            Outcome::Refused { why: Refusal::Overloaded } if taken_by(&world.folder(0)) > MAX_DISK / 2 => break,
            outcome => assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}"),
        }
    }
    save(&client, Action::Say { text: "words still fit".into() }).await;
    assert_eq!(client.status().await.unwrap().at_limit, Some(Limit::Disk));
    assert!(world.cli(0, &["doctor"]).await.out.contains("--max-disk"));
    assert!(most() <= MAX_DISK);

    world.kill(&[0]).await;
    world.start(0, &["run", "--max-disk", "1GB"]);
    save(&client, Action::Write { data: writing(saved) }).await;
    assert_logbook_has(&client, saved + 1, 1).await;
}

#[tokio::test]
async fn a_successor_and_its_ancestor_keep_to_the_disk_limit_together() {
    let mut world = World::founded_with(&["--max-disk", "16MB"], 1).await;
    let mut numbers = 0..;
    let mut fill = async |client: &Client| {
        let mut write = || client.act(Action::Write { data: writing(numbers.next().unwrap()) });
        while matches!(write().await, Outcome::Saved { .. }) {}
    };
    fill(world.client(0)).await;
    fs::write(world.folder(0).join("ballast"), vec![1; MAX_DISK as usize]).unwrap();
    let refused = world.cli(0, &["refound", "--max-disk", "16MB"]).await;
    crate::command_line::assert_fails(refused, 1, "--max-disk");
    fs::remove_file(world.folder(0).join("ballast")).unwrap();
    say(&world, 0, "the old world goes on").await;

    succeed(&mut world, 0, &["refound", "--max-disk", "16MB"]).await;
    say(&world, 0, "chat goes on").await;
    fill(world.client(0)).await;
    let status = world.cli(0, &["status"]).await.out;
    world.kill(&[0]).await;
    let taken: u64 = BTreeMap::from_iter(files_in(&world.folder(0))).values().sum();
    assert!(taken <= MAX_DISK && status.contains(store::ANCESTORS_DIR), "{taken} bytes. {status}");
}

#[tokio::test]
async fn a_follower_is_not_left_without_room_for_the_cells_that_he_has_hosted() {
    let (mut world, bo) = (World::of(2).await, 1);
    for number in 0..200 {
        save(world.client(0), Action::Write { data: writing(number) }).await;
    }
    world.settled(0).await;
    succeed(&mut world, 0, &["refound"]).await;
    news(&world, bo).await;
    let settings = world.folder(bo).join("config.toml");
    fs::write(&settings, "max-disk = '16MB'").unwrap();
    let refused = world.cli(bo, &["follow"]).await;
    let advice = one_line(&refused.err);
    let (_, enough) = advice.split_once("Raise --max-disk to ").expect("he has followed without room");
    say(&world, bo, "the old world goes on").await;

    fs::write(&settings, format!("max-disk = '{}'", enough.split_once('.').unwrap().0)).unwrap();
    succeed(&mut world, bo, &["follow"]).await;
    world.settled(0).await;
    world.stop(0, Signal::TERM).await;
    say(&world, bo, "so does the successor").await;
}

#[tokio::test]
async fn a_writing_for_which_an_old_world_leaves_no_room_is_not_put_down_to_haste_alone() {
    let mut world = World::of(1).await;
    world.stop(0, Signal::TERM).await;
    let ancestors = world.folder(0).join(store::ANCESTORS_DIR);
    fs::create_dir(&ancestors).unwrap();
    fs::write(ancestors.join("ballast"), vec![1; MAX_DISK as usize]).unwrap();
    world.start(0, &["run", "--max-disk", "16MB"]);
    say(&world, 0, "words still fit").await;
    let refused = world.cli(0, &["act", "write", &"x".repeat(MAX_DATA)]).await;
    assert!(refused.code == 3 && format!("{refused:?}").contains("no room"), "{refused:?}");
}
