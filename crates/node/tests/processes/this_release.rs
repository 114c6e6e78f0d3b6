//! The files that release 0.1.0 wrote open whole. Every later release is held to them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use rules::{Action, Driftmoor};

use crate::Client;
use crate::scribe::logbook;
use crate::world::{World, copy_folder, eventually, fresh, save, within};

const SAID: [&str; 2] = ["before the backup", "after the backup"];
/// The founder, a moderator and a plain member.
const FOLDERS: [&str; 3] = ["Ada", "Bob", "Cy"];

fn released(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-0.1.0").join(name)
}

fn text(name: &str) -> String {
    fs::read_to_string(released(name)).unwrap().trim().into()
}

async fn assert_sees_the_island(client: &Client, said: &[&str]) {
    within("a scene", client.scene()).await;
    let scene = fresh(client).await;
    assert_eq!(Vec::from_iter(scene.view.chat.iter().map(|line| &line.text)), said);
    assert!(format!("{:?}", scene.view.catalog).contains("Glider"));
    let entries = rules::read_page(&logbook(client, scene.cell).await).unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| (&*it.by, &it.data.0[..]))), [("Bob", &b"in the logbook"[..])]);
    let mural = eventually("the mural", async || client.read(scene.cell, scene.view.mural?.hash).await.ok()).await;
    assert_eq!(&mural[..], b"a mural");
}

async fn assert_knows_the_ban(world: &World, peer: usize) {
    let banned = &text("banned")[..8];
    eventually("the ban", async || world.cli(peer, &["bans"]).await.out.contains(banned).then_some(())).await;
}

#[tokio::test]
async fn its_folders_play_on_with_their_ban_moderator_and_patch_and_its_invite_admits() {
    // The folders name each other's addresses, so a machine can run only one such world at a time.
    let turn = File::create(std::env::temp_dir().join("driftmoor-release-0.1.0.lock")).unwrap();
    turn.lock().unwrap();
    let mut world = World::empty();
    // The first folder is the guest's.
    let (hosts, mut processes) = (1..=FOLDERS.len(), Vec::new());
    for (peer, name) in hosts.clone().zip(FOLDERS) {
        let folder = world.folder(peer);
        copy_folder(&released(name), &folder);
        // A checkout is a copy, so it gets an anchor of its own. The peer finds no mark, as after a reboot.
        let identity = &store::read_identity(&folder).unwrap().unwrap();
        let profile = &store::read_profile(&folder, &Driftmoor).unwrap().unwrap();
        let records = Vec::from_iter(store::read_whole(&folder).unwrap().0);
        let marks = store::Marks::Dir(folder.with_extension("unused"));
        let mark = Some((&marks, peer::Mark([0; 16])));
        store::Seed { identity, profile, records, mark }.write_log(&folder).unwrap();
        let run = ["run", "--http", "127.0.0.1:0", "--dht", "off", "--lan", "off", "--map-port", "never"];
        processes.push(world.spawn(peer, &run));
    }
    for (peer, name) in hosts.zip(FOLDERS) {
        let client = eventually("a peer to start", async || Client::in_folder(world.folder(peer)).await.ok()).await;
        assert_sees_the_island(&client, &SAID).await;
        assert_eq!(fresh(&client).await.satchel.items.len(), usize::from(name == "Ada"));
        assert_knows_the_ban(&world, peer).await;
        assert_eq!(client.moderate(None).await.unwrap().may_ban, name != "Cy");
    }

    let guest = world.add(&["join", &text("invite"), "--dht", "off", "--lan", "off", "--map-port", "never"]).await;
    assert_sees_the_island(world.client(guest), &SAID).await;
    save(world.client(guest), Action::Say { text: "hello again".into() }).await;
}

#[tokio::test]
async fn its_backup_and_its_key_found_a_world() {
    let (mut world, backup) = (World::empty(), released("backup"));
    assert_eq!(world.cli(0, &["key", "import", released("exported-key").to_str().unwrap()]).await.code, 0);
    let new = ["new", "--local", "--from", backup.to_str().unwrap()];
    world.add(&[&new[..], &["--dht", "off", "--lan", "off", "--map-port", "never"]].concat()).await;
    assert_sees_the_island(world.client(0), &SAID[..1]).await;
    assert_eq!(fresh(world.client(0)).await.satchel.items.len(), 1);
    save(world.client(0), Action::Say { text: "hello again".into() }).await;
}
