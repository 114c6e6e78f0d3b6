//! A successor whose last cell still rests on its backup, since its founder is alone and nobody has asked for that.

use std::fs;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use peer::backup::Survey;
use peer::succession::ticks_in;
use protocol::Status;
use store::{Archive, Source};
use wire::{CellId, ChunkRef, Tick};

use crate::archives::{archive_of, back_up, chunk_in, flip_a_byte};
use crate::backups::{move_key, sail};
use crate::command_line::assert_fails;
use crate::disks::{fill_logbook, pages};
use crate::inheritance::file;
use crate::successors::{chat, one_line, say};
use crate::world::{World, copy_folder, eventually, fresh};

const LAST: CellId = CellId(1999);

struct Resting {
    /// It keeps the folder of backups.
    _old: World,
    new: World,
    backups: PathBuf,
    logbook: Vec<ChunkRef>,
}

/// Its founder has stopped.
async fn resting() -> Resting {
    let mut old = World::founded_with(&["--cells", "2000"], 1).await;
    for cell in (100..1900).step_by(60).chain([LAST.0]) {
        sail(old.client(0), cell).await;
    }
    fill_logbook(old.client(0), 20).await;
    let logbook = pages(old.client(0), LAST).await;
    sail(old.client(0), 100).await;
    back_up(&old, &[]).await;
    old.kill(&[0]).await;
    let ((backups, name), mut new) = (archive_of(&old), World::empty());
    move_key(&old, 0, &new, 0).await;
    new.add(&["refound", "--backup-only", "--from", &name]).await;
    say(&new, 0, "in the successor").await;
    new.kill(&[0]).await;
    assert!(is_dormant(&new));
    Resting { _old: old, new, backups, logbook }
}

/// No founder has been committed for it.
fn is_dormant(world: &World) -> bool {
    let folder = Source::open(&world.folder(0), &rules::Driftmoor).unwrap();
    Survey::of(&rules::Driftmoor, folder.world, &folder.snapshots).unwrap().dormant().contains(&LAST)
}

async fn status_with(world: &World, is_it: impl Fn(&Status) -> bool) -> Status {
    eventually("the status", async || world.client(0).status().await.ok().filter(&is_it)).await
}

async fn assert_is_whole(world: &World, logbook: &[ChunkRef]) {
    assert_eq!(pages(world.client(0), LAST).await, logbook);
    for page in logbook {
        eventually("a page", async || world.client(0).read(LAST, page.hash).await.ok()).await;
    }
}

#[tokio::test]
async fn a_second_successor_has_the_firsts_play_and_its_dormant_cells() {
    let Resting { _old, mut new, logbook, .. } = resting().await;
    let (folder, backup) = (new.folder(0).to_str().unwrap().to_owned(), file(&new, "backup"));
    assert_eq!(new.cli(0, &["backup", &backup]).await.code, 0);
    for source in [folder, backup] {
        let mut elsewhere = World::empty();
        move_key(&new, 0, &elsewhere, 0).await;
        elsewhere.add(&["refound", "--from", &source]).await;
        assert_is_whole(&elsewhere, &logbook).await;
    }

    let moved = new.folder(0).with_extension("moved");
    copy_folder(&new.folder(0), &moved);
    copy_folder(&moved, &new.folder(0));
    new.start(0, &["refound"]);
    new.reconnect_in_successor(0).await;
    assert_eq!(chat(&new, 0).await, ["in the successor"]);
    assert_is_whole(&new, &logbook).await;
}

#[tokio::test]
async fn their_clocks_run_on_in_a_backup_file_and_in_a_second_successor() {
    let Resting { _old, mut new, backups, .. } = resting().await;
    let (backup, date) = (file(&new, "backup"), UNIX_EPOCH.elapsed().unwrap());
    let clock_in = |path: &std::path::Path, date| {
        ticks_in(&Source::open(path, &rules::Driftmoor).unwrap().own_records, date).get(&LAST).copied()
    };
    assert_eq!(new.cli(0, &["backup", &backup]).await.code, 0);
    let (first, copied) = (clock_in(&backups, date).unwrap(), clock_in(backup.as_ref(), date));
    assert!(copied.is_some_and(|it| it.0.abs_diff(first.0) <= Tick::PER_SECOND), "{copied:?} for {first:?}");

    new.start(0, &["refound"]);
    new.reconnect_in_successor(0).await;
    let due = clock_in(&backups, UNIX_EPOCH.elapsed().unwrap()).unwrap();
    sail(new.client(0), LAST.0).await;
    let tick = fresh(new.client(0)).await.tick;
    assert!(tick.0 + Tick::PER_SECOND >= due.0, "{tick:?} for {due:?}");
}

/// The backup is away meanwhile, so that the friends who come to vote in the parents bring about no birth.
async fn with_friends(Resting { new, backups, .. }: &mut Resting, count: usize) {
    fs::rename(&*backups, backups.with_extension("away")).unwrap();
    new.start(0, &["run"]);
    status_with(new, |it| it.births_wait.is_some()).await;
    for _ in 0..count {
        new.join(0).await;
    }
    new.settled(0).await;
}

#[tokio::test]
async fn a_last_backup_into_the_folder_has_those_whose_parents_are_frozen() {
    let mut resting = resting().await;
    with_friends(&mut resting, 2).await;
    let Resting { _old, mut new, backups, logbook } = resting;
    new.kill(&[1, 2]).await;
    status_with(&new, |it| it.hosted.iter().all(|it| it.lacks_majority())).await;
    fs::rename(backups.with_extension("away"), &backups).unwrap();
    let ran = new.cli(0, &["backup", backups.to_str().unwrap()]).await;
    assert!(ran.code == 1 && ran.out.contains("PARTIAL") && !ran.out.contains("Missing"), "{ran:?}");
    new.kill(&[0]).await;
    assert!(is_dormant(&new));

    let last = Archive::list(&backups.join("successor")).remove(0);
    new.start(0, &["refound", "--partial", "--backup-only", "--from", last.to_str().unwrap()]);
    new.reconnect_in_successor(0).await;
    assert_is_whole(&new, &logbook).await;
}

#[tokio::test]
async fn a_friend_is_told_that_they_wait_for_the_founder_though_their_parents_sleep() {
    let mut resting = resting().await;
    with_friends(&mut resting, 1).await;
    let new = &mut resting.new;
    new.stop(0, rustix::process::Signal::TERM).await;
    let parents_sleep = |status: &Status| status.hosted.iter().filter(|it| it.awake).count() <= 1;
    let status = async || new.client(1).status().await.ok().filter(parents_sleep);
    let wait = eventually("the parents to sleep", status).await.births_wait;
    assert!(wait.is_some_and(|it| it.contains("wait for its founder")));
}

#[tokio::test]
async fn a_folder_that_does_not_know_the_backup_founds_no_successor_unasked() {
    let Resting { _old, new, .. } = resting().await;
    fs::remove_file(new.folder(0).join(store::RESTORING_FILE)).unwrap();
    assert_fails(new.cli(0, &["refound"]).await, 1, "may still rest on");
}

#[tokio::test]
async fn a_cell_whose_chunk_is_on_its_way_to_another_disk_stays_dormant_and_the_wait_is_named() {
    let Resting { _old, mut new, backups, logbook } = resting().await;
    let moved = backups.with_extension("moved");
    copy_folder(&backups, &moved.join("successor"));
    fs::copy(backups.join("driftmoor-backups"), moved.join("driftmoor-backups")).unwrap();
    fs::remove_file(chunk_in(&backups, logbook[0])).unwrap();
    new.start(0, &["run"]);
    fresh(new.client(0)).await;
    assert!(new.client(0).audit(LAST).await.is_err());
    status_with(&new, |it| it.births_wait.is_some()).await;
    for (command, code) in [("status", 0), ("doctor", 1)] {
        let ran = new.cli(0, &[command]).await;
        assert!(ran.code == code && one_line(&ran.out).contains("Cell 1999 cannot be born"), "{ran:?}");
    }
    new.kill(&[0]).await;
    assert!(is_dormant(&new), "its only seat would be in this folder");

    fs::remove_dir_all(&backups).unwrap();
    new.start(0, &["run", "--restore-from", moved.to_str().unwrap()]);
    status_with(&new, |it| it.hosted.len() > 1).await;
    assert_is_whole(&new, &logbook).await;
    assert_eq!(new.client(0).status().await.unwrap().births_wait, None);
}

#[tokio::test]
async fn a_founder_whose_log_is_damaged_still_counts_them_and_pins_a_backup_that_has_no_pin() {
    let Resting { _old, mut new, backups, .. } = resting().await;
    let backup = Archive::choose(&backups).unwrap();
    fs::remove_file(backup.with_added_extension("kept")).unwrap();
    flip_a_byte(&new.folder(0).join(store::LOG_FILE), 5000);
    new.start(0, &["run"]);
    status_with(&new, |it| it.on_backup > 30).await;
    assert!(new.folder(0).join(store::DAMAGED_LOG_FILE).exists() && Archive::is_pinned(&backup));
}

#[tokio::test]
async fn a_founder_is_told_not_to_leave_them_behind() {
    let Resting { _old, mut new, backups, .. } = resting().await;
    fs::remove_dir_all(&backups).unwrap();
    new.start(0, &["run"]);
    status_with(&new, |it| it.births_wait.is_some()).await;
    new.join(0).await;
    new.settled(0).await;
    new.stop(0, rustix::process::Signal::TERM).await;
    assert!(new.log(0).contains("have yet to be born"));
    let is_told = async || {
        // That wakes its parent.
        let _ = new.client(1).audit(LAST).await;
        new.client(1).status().await.ok()?.births_wait
    };
    assert!(eventually("the guest to be told", is_told).await.contains("wait for its founder"));
    assert_fails(new.cli(0, &["key", "export"]).await, 1, "have yet to be born");
}

#[tokio::test]
async fn a_successor_of_a_backup_alone_has_the_inbox_that_its_founder_hosts() {
    let mut world = World::founded_with(&["--cells", "2000"], 2).await;
    let reported = world.client(0).player().to_string();
    let report = async || (world.cli(1, &["report", &reported, "has been rude"]).await.code == 0).then_some(());
    eventually("a report", report).await;
    world.settled(0).await;
    back_up(&world, &[]).await;
    world.kill(&[0, 1]).await;
    world.start(0, &["refound", "--backup-only", "--from", &archive_of(&world).1]);
    world.reconnect_in_successor(0).await;
    let inbox = eventually("the inbox", async || Some(world.cli(0, &["inbox"]).await).filter(|it| it.code == 0)).await;
    assert!(inbox.out.contains("has been rude"), "{inbox:?}");
}
