//! The files that an earlier release wrote open whole. Harder cases are in the simulator's `tests/released`.

use std::fs;
use std::path::{Path, PathBuf};

use rules::{Action, Driftmoor};
use store::{Copies, Folder, Marks, Seed};
use wire::{Contact, Invite};

use crate::Client;
use crate::scribe::logbook;
use crate::world::{World, copy_folder, eventually, fresh, save, within};

const SAID: [&str; 2] = ["by the last release", "after the backup"];

fn released(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-aef3d4e").join(name)
}

async fn assert_is_ada(client: &Client, said: &[&str]) {
    let scene = fresh(client).await;
    assert_eq!(Vec::from_iter(scene.view.chat.iter().map(|line| &line.text)), said);
    assert_eq!(scene.satchel.items.len(), 1);
    let entries = rules::read_page(&logbook(client, scene.cell).await).unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| (&*it.by, &it.data.0[..]))), [("Ada", &b"in the logbook"[..])]);
    let mural = eventually("the mural", async || client.read(scene.cell, scene.view.mural?.hash).await.ok()).await;
    assert_eq!(&mural[..], b"a mural");
    save(client, Action::Say { text: "hello again".into() }).await;
}

/// In the next folder, which must be the first.
async fn refound(world: &mut World, source: &Path) {
    assert_eq!(world.cli(0, &["key", "import", released("exported-key").to_str().unwrap()]).await.code, 0);
    world.add(&["new", "--local", "--from", source.to_str().unwrap()]).await;
}

#[tokio::test]
async fn its_folder_plays_on_and_its_invite_admits() {
    let mut world = World::empty();
    let folder = world.folder(0);
    copy_folder(&released("folder"), &folder);
    // A checkout is a copy, so it gets an anchor of its own. The peer finds no mark, as after a reboot.
    let (identity, profile) = (store::read_identity(&folder), store::read_profile(&folder, &Driftmoor));
    let (identity, profile) = (&identity.unwrap().unwrap(), &profile.unwrap().unwrap());
    let (records, marks) =
        (Vec::from_iter(store::read_whole(&folder).unwrap().0), Marks::Dir(folder.with_extension("unused")));
    Seed { identity, profile, records, mark: Some((&marks, peer::Mark([0; 16]))) }.write_log(&folder).unwrap();
    world.add(&["run"]).await;
    assert_is_ada(world.client(0), &SAID).await;

    let invite: Invite = fs::read_to_string(released("invite")).unwrap().parse().unwrap();
    let profile = store::read_profile(&folder, &Driftmoor).unwrap().unwrap();
    assert_eq!((invite.rules.version, profile.rules), (17, rules::id()));
    let invite = Invite { contacts: vec![Contact::new(identity.id(), profile.listen)], ..invite };
    let guest = world.add(&["join", &invite.to_string()]).await;
    assert_eq!(fresh(world.client(guest)).await.view.chat[0].text, SAID[0]);
}

#[tokio::test]
async fn its_folder_is_left_as_it_was_while_the_disk_has_no_room_for_the_update() {
    let world = World::empty();
    let folder = world.folder(0);
    copy_folder(&released("folder"), &folder);
    let run = world.command(0, &["run"]);
    let run = run.as_std();
    // The key and the profile would fit.
    let mut cramped = tokio::process::Command::new("sh");
    cramped.args(["-c", "ulimit -f 40; exec \"$@\"", "sh"]).arg(run.get_program()).args(run.get_args());
    cramped.envs(run.get_envs().filter_map(|(name, value)| Some((name, value?)))).kill_on_drop(true);
    let ended = within("the refusal", cramped.output()).await.unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && said.contains("this update needs 1 MB free"), "{said}");
    for file in fs::read_dir(&folder).unwrap().map(|it| it.unwrap()).filter(|it| it.file_name() != store::LOCK_FILE) {
        let before = fs::read(released("folder").join(file.file_name())).ok();
        assert!(fs::read(file.path()).ok() == before, "{file:?} has changed");
    }
}

#[tokio::test]
async fn its_backup_and_its_key_found_a_world() {
    let mut world = World::empty();
    refound(&mut world, &released("backup")).await;
    assert_is_ada(world.client(0), &SAID[..1]).await;
}

#[tokio::test]
async fn its_backup_stays_under_another_name_when_one_that_it_could_not_read_replaces_it() {
    let world = World::empty();
    let backup = crate::inheritance::file(&world, "backup");
    copy_folder(&released("folder"), &world.folder(0));
    fs::copy(released("backup"), &backup).unwrap();
    for _ in 0..2 {
        let ran = world.cli(0, &["backup", &backup]).await;
        assert_eq!(ran.code, 0, "{ran:?}");
    }
    let old = fs::read(released("backup")).unwrap();
    assert_eq!(fs::read(format!("{backup}.format-{}", old[8])).unwrap(), old);
    assert_eq!(fs::read(backup).unwrap()[8..10], wire::DISK_VERSION.to_le_bytes());
}

#[test]
fn its_copies_of_the_world_are_read() {
    assert_eq!(Copies::of(&released("folder")).snapshots().unwrap().len(), 3);
}

/// The first start replaces the key, the profile and the log, in that order.
#[tokio::test]
async fn a_power_cut_in_the_first_start_costs_nothing() {
    for (done, next) in [store::KEY_FILE, store::PROFILE_FILE, store::LOG_FILE].into_iter().enumerate() {
        let mut world = World::empty();
        let path = world.folder(1);
        copy_folder(&released("folder"), &path);
        let folder = Folder::lock(&path).unwrap();
        if done > 0 {
            folder.save_identity(&store::read_identity(&path).unwrap().unwrap()).unwrap();
        }
        if done > 1 {
            let profile = store::read_profile(&path, &Driftmoor).unwrap().unwrap();
            folder.save_profile(&store::Profile { rules: rules::id(), ..profile }).unwrap();
        }
        drop(folder);
        fs::write(path.join(next).with_extension("draft"), "half wri").unwrap();

        let mut process = world.spawn(1, &["run", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]);
        let is_migrated = || fs::read(path.join(store::LOG_FILE)).unwrap()[8..10] == wire::DISK_VERSION.to_le_bytes();
        eventually("the log to be replaced", async || is_migrated().then_some(())).await;
        process.kill().await.unwrap();
        refound(&mut world, &path).await;
        assert_is_ada(world.client(0), &SAID).await;
    }
}
