//! Folders of dated backups, and successors whose cells are born from them.

use std::fs;
use std::path::{Path, PathBuf};

use rules::Action;
use store::Archive;
use wire::{CellId, ChunkRef, Data};

use crate::backups::{move_key, sail};
use crate::belongings::{Belongings, gather};
use crate::command_line::assert_fails;
use crate::disks::{fill_logbook, pages};
use crate::successors::one_line;
use crate::world::{World, eventually, fresh, save};

pub const ABROAD: CellId = CellId(7);
/// A founder who is alone bears so many cells that nobody has asked for, the lowest first, and then waits for friends.
const UNASKED_BIRTHS: usize = 16;

/// The founder has filled some pages abroad, and gone on to another cell.
pub async fn played(size: usize) -> (World, Belongings, Vec<ChunkRef>) {
    let (world, mut belongings) = (World::founded_with(&["--cells", "2000"], size).await, Belongings::default());
    gather(world.client(0), "driftwood").await;
    sail(world.client(0), ABROAD.0).await;
    fill_logbook(world.client(0), 20).await;
    belongings.say(world.client(0), "abroad".into()).await;
    sail(world.client(0), 1500).await;
    for peer in 0..size {
        belongings.say(world.client(peer), format!("{peer} has landed")).await;
    }
    let pages = pages(world.client(0), ABROAD).await;
    assert!(pages.len() >= 2);
    (world, belongings, pages)
}

pub fn archive_of(world: &World) -> (PathBuf, String) {
    let dir = world.folder(0).with_extension("backups");
    let name = format!("{}/", dir.display());
    (dir, name)
}

pub fn chunk_in(archive: &Path, chunk: ChunkRef) -> PathBuf {
    archive.join("chunks").join(format!("{:.2}", chunk.hash)).join(chunk.hash.to_string())
}

pub fn flip_a_byte(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Returns what it fetched. Backups are named by the second.
pub async fn back_up(world: &World, more: &[&str]) -> u64 {
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let (dir, name) = archive_of(world);
    let ran = world.cli(0, &[&["backup", &name], more].concat()).await;
    assert_eq!(ran.code, 0, "{ran:?}");
    store::Dated::open(&Archive::list(&dir)[0], &rules::Driftmoor).unwrap().manifest.fetched
}

#[tokio::test]
async fn dated_backups_fetch_only_what_has_changed_and_keep_only_what_they_name() {
    let (world, _, pages) = played(1).await;
    let (dir, _) = archive_of(&world);
    let murals = [1, 2].map(|byte| Data(vec![byte; 3000].into()));
    let first_mural = chunk_in(&dir, wire::Blob::Bytes(murals[0].0.clone()).name());
    let mut fetched = Vec::new();
    for mural in murals {
        save(world.client(0), Action::Paint { data: mural }).await;
        fetched.push(back_up(&world, &["--keep", "2"]).await);
    }
    let logbook: u64 = pages.iter().map(|it| u64::from(it.len)).sum();
    assert!(fetched[0] > logbook && fetched[1] < logbook / 4, "{fetched:?}");
    assert!(Archive::list(&dir).len() == 2 && first_mural.exists());
    back_up(&world, &[]).await;
    assert!(Archive::list(&dir).len() == 2 && !first_mural.exists());
    assert!(pages.iter().all(|&page| chunk_in(&dir, page).exists()));
}

#[tokio::test]
async fn one_that_runs_out_of_room_is_no_backup_and_the_next_goes_on_with_its_chunks() {
    let (world, _, pages) = played(1).await;
    let (dir, name) = archive_of(&world);
    let mut limited = tokio::process::Command::new("sh");
    limited.args([
        "-c",
        r#"trap "" XFSZ; ulimit -f 40; exec "$0" "$@""#,
        env!("CARGO_BIN_EXE_driftmoor"),
        "backup",
        &name,
    ]);
    let failed = limited.arg("--dir").arg(world.folder(0)).output().await.unwrap();
    let said = one_line(&String::from_utf8_lossy(&failed.stderr));
    assert!(!failed.status.success() && said.contains("the backup is unfinished"), "{said}");
    assert_fails(world.cli(0, &["backup", "--check", &name]).await, 1, "no finished backup");

    let whole = back_up(&world, &[]).await;
    // As a kill leaves it, with a chunk that a power cut has torn.
    fs::remove_file(&Archive::list(&dir)[0]).unwrap();
    fs::write(chunk_in(&dir, pages[0]), "torn").unwrap();
    let rest = back_up(&world, &[]).await;
    assert!(rest >= pages[0].len.into() && rest < whole - u64::from(pages[1].len) / 2, "{rest} of {whole}");
    assert_eq!(world.cli(0, &["backup", "--check", &name]).await.code, 0);
}

#[tokio::test]
async fn a_check_names_what_is_damaged_and_a_damaged_or_foreign_backup_changes_nothing() {
    let (world, _, pages) = played(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    flip_a_byte(&chunk_in(&dir, pages[1]), 9);
    let ran = world.cli(0, &["backup", "--check", &name]).await;
    assert!(ran.code == 1 && one_line(&ran.out).contains(&format!("{:.16} of cell 7", pages[1].hash)), "{ran:?}");

    let (dated, other) = (Archive::list(&dir).remove(0), World::of(1).await);
    assert_fails(other.cli(0, &["backup", &name]).await, 1, "another world");
    assert_fails(other.cli(0, &["refound", "--from", &name]).await, 1, "another world");
    let (len, empty) = (dated.metadata().unwrap().len() as usize, World::empty());
    for at in [0, 20, len - 60, len - 1] {
        flip_a_byte(&dated, at);
        assert_fails(empty.cli(0, &["new", "--backup-only", "--from", &name]).await, 1, "is damaged");
        assert_eq!(world.cli(0, &["backup", "--check", &name]).await.code, 1);
        assert!(!empty.folder(0).join("profile").exists());
        flip_a_byte(&dated, at);
    }
}

#[tokio::test]
async fn a_partial_backup_replaces_no_whole_one_and_founds_a_world_only_when_that_is_allowed() {
    let (mut world, ..) = played(3).await;
    let (dir, name) = archive_of(&world);
    world.settled(0).await;
    back_up(&world, &[]).await;
    world.kill(&[1, 2]).await;
    let ran = world.cli(0, &["backup", &name]).await;
    assert!(ran.code == 1 && ran.out.contains("PARTIAL"), "{ran:?}");
    let all = Archive::list(&dir);
    assert_eq!(Vec::from_iter(all.iter().map(|it| Archive::is_whole(it))), [false, true]);
    assert_eq!(Archive::choose(&dir).unwrap(), all[1]);

    let (mut new, partial) = (World::empty(), all[0].to_str().unwrap());
    assert_fails(new.cli(0, &["new", "--from", partial]).await, 1, "--partial");
    new.add(&["new", "--partial", "--backup-only", "--from", partial]).await;
}

#[tokio::test]
async fn a_peer_makes_backups_by_itself_and_a_small_worlds_is_a_source_like_any_other() {
    let (mut old, belongings, _) = played(1).await;
    let (dir, name) = archive_of(&old);
    old.kill(&[0]).await;
    old.start(0, &["run", "--backup-to", &name, "--backup-every", "5s"]);
    eventually("two backups", async || (Archive::list(&dir).len() >= 2).then_some(())).await;
    old.kill(&[0]).await;

    let mut new = World::empty();
    move_key(&old, 0, &new, 0).await;
    new.add(&["new", "--from", &name]).await;
    assert_eq!(new.client(0).status().await.unwrap().on_backup, 0);
    belongings.check(new.client(0)).await;
}

#[tokio::test]
async fn a_successors_cells_are_born_from_its_backup_when_needed_and_outlive_that_once_friends_have_followed() {
    let (mut old, mut belongings, logbook) = played(3).await;
    for cell in (100..1900).step_by(40) {
        sail(old.client(1), cell).await;
        belongings.say(old.client(1), format!("at {cell}")).await;
    }
    let (dir, name) = archive_of(&old);
    back_up(&old, &[]).await;
    old.kill(&[0, 1, 2]).await;

    let mut new = World::empty();
    move_key(&old, 0, &new, 0).await;
    new.add(&["refound", "--backup-only", "--from", &name]).await;
    belongings.check_player(new.client(0)).await;
    let resting = new.client(0).status().await.unwrap().on_backup;
    let unborn = new.client(0).overview().await.unwrap().on_backup;
    assert!(resting > 30 && unborn > 0, "{resting} and {unborn}");
    assert!(one_line(&new.cli(0, &["status"]).await.out).contains("cells rest on this peer and the backup"));

    // No cell is born empty while the backup is away.
    let moved = dir.with_extension("moved");
    new.kill(&[0]).await;
    fs::rename(&dir, &moved).unwrap();
    new.start(0, &["run"]);
    fresh(new.client(0)).await;
    assert!(new.client(0).audit(CellId(1700)).await.is_err());
    assert!(new.log(0).contains("--restore-from"));
    new.kill(&[0]).await;
    new.start(0, &["run", "--restore-from", moved.to_str().unwrap()]);
    fresh(new.client(0)).await;
    assert_eq!(pages(new.client(0), ABROAD).await, logbook);
    assert_eq!(new.client(0).status().await.unwrap().on_backup, resting, "those born before the restart count too");

    for peer in 1..3 {
        move_key(&old, peer, &new, peer).await;
        new.join(0).await;
        belongings.check_player(new.client(peer)).await;
    }
    let is_free = async || (new.client(0).status().await.ok()?.on_backup == 0).then_some(());
    eventually("nothing to rest on the backup", is_free).await;
    new.settled(0).await;
    fs::remove_dir_all(&moved).unwrap();
    new.kill(&[0]).await;
    belongings.check(new.client(1)).await;
    for page in logbook {
        eventually("a page", async || new.client(2).read(ABROAD, page.hash).await.ok()).await;
    }
}

#[tokio::test]
async fn a_damaged_chunk_comes_from_the_old_folder_if_there_is_one_and_is_otherwise_reported_as_lost() {
    let (mut old, _, logbook) = played(1).await;
    let (dir, name) = archive_of(&old);
    back_up(&old, &[]).await;
    flip_a_byte(&chunk_in(&dir, logbook[0]), 9);
    old.kill(&[0]).await;

    let mut new = World::empty();
    move_key(&old, 0, &new, 0).await;
    new.add(&["new", "--backup-only", "--partial", "--from", &name]).await;
    assert_eq!(pages(new.client(0), ABROAD).await, logbook);
    eventually("the sound page", async || new.client(0).read(ABROAD, logbook[1].hash).await.ok()).await;
    let is_reported = async || new.client(0).status().await.ok()?.alarms.into_iter().find(|it| it.cell == ABROAD);
    eventually("an alarm", is_reported).await;

    old.start(0, &["refound", "--backup-only", "--even-if-running", "--from", &name]);
    old.reconnect_in_successor(0).await;
    assert_eq!(pages(old.client(0), ABROAD).await, logbook);
    eventually("the damaged page", async || old.client(0).read(ABROAD, logbook[0].hash).await.ok()).await;
}

/// The bytes of this cell's chunks that a peer's log says it has fetched.
fn fetched(log: &str, cell: CellId) -> u64 {
    let notes = log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    notes.filter(|it| it["note"] == "copied" && it["cell"] == cell.0).map(|it| it["bytes"].as_u64().unwrap()).sum()
}

/// Whom the others ask depends on who has followed by then, so the tests of `peer`'s chunks show that.
#[tokio::test]
async fn followers_take_a_successors_chunks_from_their_folders_of_the_old_world() {
    const FRIENDS: usize = 13;
    let (mut world, mut rng) = (World::founded_with(&["--cells", "100"], FRIENDS).await, wire::Rng::with_seed(1));
    let mut islands = Vec::new();
    for cell in (10..16).map(CellId) {
        sail(world.client(1), cell.0).await;
        for _ in 0..40 {
            save(world.client(1), Action::Write { data: Data((0..15_000).map(|_| rng.u8(..)).collect()) }).await;
        }
        islands.push((cell, pages(world.client(1), cell).await));
    }
    sail(world.client(1), 50).await;
    world.settled(0).await;
    let (_, name) = archive_of(&world);
    back_up(&world, &[]).await;
    world.kill(&Vec::from_iter(0..FRIENDS)).await;
    let mut old_hosts = Vec::new();
    for peer in 0..FRIENDS {
        // As in a large world, each has only the cells that it hosted.
        let _ = fs::remove_dir_all(world.folder(peer).join("copies"));
        fs::remove_file(world.folder(peer).with_extension("log")).unwrap();
        let chunks = store::Chunks::of(&world.folder(peer));
        for (cell, pages) in &islands {
            if peer > 0 && pages.iter().all(|page| chunks.read(page.hash).unwrap().is_some()) {
                old_hosts.push((peer, *cell));
            }
        }
    }

    world.start(0, &["refound", "--backup-only", "--from", &name]);
    world.reconnect_in_successor(0).await;
    (1..FRIENDS).for_each(|peer| world.start(peer, &["follow"]));
    for peer in 1..FRIENDS {
        world.reconnect_in_successor(peer).await;
    }
    for (cell, old) in &islands {
        assert_eq!(&pages(world.client(1), *cell).await, old);
    }
    world.settled(0).await;
    let (mut recruited, mut copied) = (0, 0);
    for (peer, cell) in old_hosts {
        recruited += world.client(peer).status().await.unwrap().hosted.iter().filter(|it| it.cell == cell).count();
        copied += fetched(&world.log(peer), cell);
    }
    let bytes: u64 = islands.iter().flat_map(|(_, pages)| pages).map(|it| u64::from(it.len)).sum();
    let figures = format!("{recruited} old hosts have fetched {copied} bytes, for pages of {bytes}");
    println!("{figures}");
    // Two groups of nine among 13 share at least four followers.
    assert!(recruited > 2 * islands.len() && copied < bytes, "{figures}");
}

#[tokio::test]
async fn scheduled_backups_go_on_in_a_successor_and_the_doctor_tells_when_they_fail() {
    let (mut world, mut belongings, _) = played(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    let old = Archive::choose(&dir).unwrap();
    world.kill(&[0]).await;
    world.start(0, &["refound", "--backup-to", &name, "--backup-every", "5s"]);
    world.reconnect_in_successor(0).await;
    belongings.say(world.client(0), "in the successor".into()).await;
    let made = || Archive::list(&dir.join("successor"));
    let before = made();
    eventually("two more backups", async || made().into_iter().filter(|it| !before.contains(it)).nth(1)).await;
    assert!(old.exists() && !world.cli(0, &["doctor"]).await.out.contains("last backup"));

    let mut new = World::empty();
    move_key(&world, 0, &new, 0).await;
    new.add(&["new", "--from", &name]).await;
    belongings.check(new.client(0)).await;

    new.kill(&[0]).await;
    new.start(0, &["run", "--backup-to", world.folder(0).to_str().unwrap(), "--backup-every", "5s"]);
    let complains = async || Some(new.cli(0, &["doctor"]).await).filter(|it| one_line(&it.out).contains("last backup"));
    assert_eq!(eventually("the doctor to tell of it", complains).await.code, 1);
    assert!(one_line(&new.cli(0, &["status"]).await.out).contains("The last backup to"));
}

#[tokio::test]
async fn the_old_worlds_later_backups_leave_the_one_that_a_successor_rests_on() {
    const LAST: CellId = CellId(1900);
    let (old, _, logbook) = played(1).await;
    for cell in (100..=LAST.0).step_by(60) {
        sail(old.client(0), cell).await;
    }
    fill_logbook(old.client(0), 20).await;
    sail(old.client(0), 1500).await;
    let last_logbook = pages(old.client(0), LAST).await;
    let (dir, name) = archive_of(&old);
    back_up(&old, &[]).await;
    let first = Archive::choose(&dir).unwrap();
    let mut new = World::empty();
    move_key(&old, 0, &new, 0).await;
    new.add(&["new", "--backup-only", "--from", &name]).await;
    let hosted = async || Some(new.client(0).status().await.ok()?.hosted).filter(|it| it.len() >= UNASKED_BIRTHS);
    assert!(eventually("all unasked births", hosted).await.iter().all(|it| it.cell != LAST));
    new.kill(&[0]).await;
    let away = dir.with_extension("away");
    fs::rename(&dir, &away).unwrap();
    assert_fails(new.cli(0, &["refound"]).await, 1, "may still rest on");
    fs::rename(&away, &dir).unwrap();
    for _ in 0..3 {
        back_up(&old, &[]).await;
    }
    assert!(first.exists() && Archive::list(&dir).len() == 2, "{:?}", Archive::list(&dir));
    new.start(0, &["run"]);
    fresh(new.client(0)).await;
    assert_eq!(pages(new.client(0), ABROAD).await, logbook);
    assert_eq!(pages(new.client(0), LAST).await, last_logbook);

    fs::remove_file(first.with_added_extension("kept")).unwrap();
    back_up(&old, &["--keep", "1"]).await;
    assert!(!first.exists());
}
