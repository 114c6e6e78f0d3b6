//! A folder of backups beside a world that has lost something, and what a restore asks before it loses more.

use std::fs;

use rules::Action;
use store::Archive;
use wire::{CellId, Data};

use crate::archives::{ABROAD, archive_of, back_up, chunk_in, flip_a_byte, played};
use crate::backups::{move_key, sail};
use crate::command_line::assert_fails;
use crate::disks::{fill_logbook, pages};
use crate::inheritance::file;
use crate::successors::one_line;
use crate::world::{World, copy_folder, eventually, fresh, save};

#[tokio::test]
async fn a_world_whose_disk_has_gone_back_leaves_the_backup_that_has_the_later_play() {
    let (mut world, mut belongings, _) = played(1).await;
    let ((dir, name), snapshot) = (archive_of(&world), world.folder(0).with_extension("snapshot"));
    world.kill(&[0]).await;
    copy_folder(&world.folder(0), &snapshot);
    world.start(0, &["run"]);
    belongings.say(world.client(0), "after the snapshot".into()).await;
    back_up(&world, &[]).await;
    let good = Archive::list(&dir);

    world.kill(&[0]).await;
    copy_folder(&snapshot, &world.folder(0));
    world.hide_the_copy(0);
    world.start(0, &["run"]);
    // The old client has seen the other history, and cannot learn what became of an action that it sends as this starts.
    let says = async || (world.cli(0, &["act", "say", "on the restored disk"]).await.code == 0).then_some(());
    eventually("the restored disk to save", says).await;
    assert_fails(world.cli(0, &["backup", &name]).await, 1, "the world no longer has");
    assert_eq!(Archive::list(&dir), good);

    let mut new = World::empty();
    move_key(&world, 0, &new, 0).await;
    new.add(&["new", "--from", &name]).await;
    belongings.check(new.client(0)).await;
}

#[tokio::test]
async fn a_page_that_the_world_has_lost_spoils_one_backup_and_no_restore_passes_the_later_ones_over() {
    let mut world = World::founded_with(&["--cells", "100"], 1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    sail(world.client(0), 50).await;
    fill_logbook(world.client(0), 20).await;
    let page = pages(world.client(0), CellId(50)).await[0];
    world.stop(0, rustix::process::Signal::TERM).await;
    flip_a_byte(&store::Chunks::of(&world.folder(0)).path(page.hash), 9);
    let _ = fs::remove_dir_all(world.folder(0).join("copies"));
    world.start(0, &["run"]);
    fresh(world.client(0)).await;

    let ran = world.cli(0, &["backup", &name]).await;
    assert!(ran.code == 1 && ran.out.contains("Missing"), "{ran:?}");
    let empty = World::empty();
    assert_fails(empty.cli(0, &["new", "--from", &name]).await, 1, ".partial is partial, but has play");

    let ran = world.cli(0, &["backup", &name]).await;
    assert!(ran.code == 0 && ran.out.contains("Missing"), "{ran:?}");
    assert!(one_line(&ran.out).contains(Archive::choose(&dir).unwrap().to_str().unwrap()));
}

#[tokio::test]
async fn a_damaged_chunk_in_a_folder_of_backups_founds_no_world_unasked() {
    let (world, _, pages) = played(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    flip_a_byte(&chunk_in(&dir, pages[0]), 9);
    let empty = World::empty();
    for how in [&["new"][..], &["new", "--backup-only"], &["new", "--newest"]] {
        assert_fails(empty.cli(0, &[how, &["--from", &name]].concat()).await, 1, "is damaged");
        assert!(!empty.folder(0).join("profile").exists());
    }
}

#[tokio::test]
async fn a_backups_open_page_is_not_given_up_unasked_for_a_later_copy_that_has_lost_it() {
    let mut world = World::founded_with(&["--cells", "100"], 1).await;
    let backup = file(&world, "backup");
    sail(world.client(0), ABROAD.0).await;
    save(world.client(0), Action::Write { data: Data("on the open page".into()) }).await;
    assert_eq!(world.cli(0, &["backup", &backup]).await.code, 0);
    fill_logbook(world.client(0), 40).await;
    let page = pages(world.client(0), ABROAD).await[0];
    world.stop(0, rustix::process::Signal::TERM).await;
    flip_a_byte(&store::Chunks::of(&world.folder(0)).path(page.hash), 9);
    let _ = fs::remove_dir_all(world.folder(0).join("copies"));
    assert_fails(world.cli(0, &["refound", "--from", &backup]).await, 1, "an open page");
}

#[tokio::test]
async fn a_check_reads_the_backups_of_every_world_in_the_folder() {
    let (mut world, _, pages) = played(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    world.kill(&[0]).await;
    world.start(0, &["refound"]);
    world.reconnect_in_successor(0).await;
    for arguments in [&["backup", &name][..], &["backup", "--check", &name]] {
        assert_eq!(world.cli(0, arguments).await.code, 0);
    }
    flip_a_byte(&chunk_in(&dir, pages[0]), 9);
    assert_eq!(world.cli(0, &["backup", "--check", &name]).await.code, 1);
}

#[tokio::test]
async fn a_check_names_a_damaged_label_and_the_next_backup_mends_it() {
    let world = World::of(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    flip_a_byte(&dir.join("driftmoor-backups"), 5);
    let ran = world.cli(0, &["backup", "--check", &name]).await;
    assert!(ran.code == 1 && one_line(&ran.out).contains("does not name the world"), "{ran:?}");
    back_up(&world, &[]).await;
    assert_eq!(world.cli(0, &["backup", "--check", &name]).await.code, 0);
}

#[tokio::test]
async fn a_dormant_cell_is_born_with_a_chunk_that_only_a_second_backup_had_at_the_founding() {
    is_born_with_its_spares(false).await;
}

#[tokio::test]
async fn so_it_is_in_a_second_successor() {
    is_born_with_its_spares(true).await;
}

async fn is_born_with_its_spares(is_refounded: bool) {
    let (mut world, _, pages) = played(1).await;
    let (dir, name) = archive_of(&world);
    back_up(&world, &[]).await;
    let far = dir.with_extension("far");
    copy_folder(&dir, &far);
    sail(world.client(0), 1501).await;
    back_up(&world, &[]).await;
    world.kill(&[0]).await;
    flip_a_byte(&chunk_in(&dir, pages[0]), 9);
    fs::remove_file(chunk_in(&dir, pages[1])).unwrap();

    let mut new = World::empty();
    move_key(&world, 0, &new, 0).await;
    new.add(&["new", "--backup-only", "--from", &name, "--from", far.to_str().unwrap()]).await;
    fs::remove_dir_all(&far).unwrap();
    if is_refounded {
        new.kill(&[0]).await;
        new.start(0, &["refound"]);
        new.reconnect_in_successor(0).await;
    }
    for page in pages {
        eventually("a page", async || new.client(0).read(ABROAD, page.hash).await.ok()).await;
    }
}
