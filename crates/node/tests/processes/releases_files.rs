//! The files that releases from 0.1.0 on have written open whole. Every later release is held to them.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use rules::{Action, Driftmoor};
use wire::CellId;

use crate::Client;
use crate::scribe::logbook;
use crate::world::{World, copy_folder, eventually, fresh, save, within};

const SAID: [&str; 2] = ["before the backup", "after the backup"];
/// The founder, a moderator and a plain member.
const FOLDERS: [&str; 3] = ["Ada", "Bob", "Cy"];
const OFFLINE: [&str; 6] = ["--dht", "off", "--lan", "off", "--map-port", "never"];

/// The files of one world. The README beside them says what is in it.
#[derive(Clone, Copy, PartialEq)]
struct Stored(&'static str);

const FIRST: Stored = Stored("release-0.1.0");
const UNDER_18: Stored = Stored("release-24302c33/rules-18");
const UNDER_19: Stored = Stored("release-24302c33/rules-19");
const UNDER_20: Stored = Stored("release-f4146539/world");
const HALF_BORN: Stored = Stored("release-f4146539/successor");

impl Stored {
    fn path(self, name: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(self.0).join(name)
    }

    fn text(self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap().trim().into()
    }

    fn check_out(self, name: &str, folder: &Path) {
        copy_folder(&self.path(name), folder);
        // A checkout is a copy, so it gets an anchor of its own. The peer finds no mark, as after a reboot.
        let identity = &store::read_identity(folder).unwrap().unwrap();
        let profile = &store::read_profile(folder, &Driftmoor).unwrap().unwrap();
        let records = Vec::from_iter(store::read_whole(folder).unwrap().0);
        let marks = store::Marks::Dir(folder.with_extension("unused"));
        let mark = Some((&marks, peer::Mark([0; 16])));
        store::Seed { identity, profile, records, mark }.write_log(folder).unwrap();
    }

    /// The folders name each other's addresses, so a machine can run only one such world at a time.
    async fn take_turn(self) -> TcpListener {
        let addr = store::read_profile(&self.path("Ada"), &Driftmoor).unwrap().unwrap().listen;
        eventually("the world's addresses", async || TcpListener::bind(addr).ok()).await
    }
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

async fn assert_knows_the_ban(stored: Stored, world: &World, peer: usize) {
    let banned = &stored.text("banned")[..8];
    eventually("the ban", async || world.cli(peer, &["bans"]).await.out.contains(banned).then_some(())).await;
}

async fn assert_shows(world: &World, peer: usize, command: &[&str], lines: &[&str]) {
    eventually(&format!("{lines:?}"), async || {
        let out = world.cli(peer, command).await.out;
        lines.iter().all(|line| out.matches(line).count() == 1).then_some(())
    })
    .await;
}

/// Cy's, where he was or was going when he was killed.
async fn assert_has_a_homestead(client: &Client) {
    within("a scene", client.scene()).await;
    let cell = eventually("the homestead", async || client.status().await.ok()?.homestead).await;
    if fresh(client).await.cell != cell {
        save(client, Action::Sail { cell }).await;
    }
    assert!(format!("{:?}", fresh(client).await.view).contains("Far Haven"));
}

async fn folders_play_on_and_invite_admits(stored: Stored) {
    let _turn = stored.take_turn().await;
    let mut world = World::empty();
    // The first folder is the guest's.
    let (hosts, mut processes) = (1..=FOLDERS.len(), Vec::new());
    for (peer, name) in hosts.clone().zip(FOLDERS) {
        stored.check_out(name, &world.folder(peer));
        processes.push(world.spawn(peer, &[&["run", "--http", "127.0.0.1:0"][..], &OFFLINE].concat()));
    }
    for (peer, name) in hosts.zip(FOLDERS) {
        let client = eventually("a peer to start", async || Client::in_folder(world.folder(peer)).await.ok()).await;
        match (name, stored) {
            ("Cy", UNDER_18 | UNDER_19 | UNDER_20) => assert_has_a_homestead(&client).await,
            _ => assert_sees_the_island(&client, &SAID).await,
        }
        assert_eq!(fresh(&client).await.satchel.items.len(), usize::from(name == "Ada"));
        assert_knows_the_ban(stored, &world, peer).await;
        assert_eq!(client.moderate(None).await.unwrap().may_ban, name != "Cy");
    }
    if stored != FIRST {
        assert_shows(&world, 2, &["letters"], &["a letter that was read", "a letter that waits"]).await;
        assert_shows(&world, 1, &["letters"], &["a letter that was read"]).await;
    }
    if stored == UNDER_20 {
        assert_shows(&world, 1, &["letters"], &["a letter in the log"]).await;
    }

    let guest = world.add(&[&["join", &stored.text("invite")][..], &OFFLINE].concat()).await;
    assert_sees_the_island(world.client(guest), &SAID).await;
    save(world.client(guest), Action::Say { text: "hello again".into() }).await;
}

/// Founds a world with Ada's key, in the first folder.
async fn found_from(stored: Stored, world: &mut World, source: &Path, said: &[&str]) {
    assert_eq!(world.cli(0, &["key", "import", stored.path("exported-key").to_str().unwrap()]).await.code, 0);
    world.add(&[&["new", "--local", "--from", source.to_str().unwrap()][..], &OFFLINE].concat()).await;
    assert_sees_the_island(world.client(0), said).await;
    assert_eq!(fresh(world.client(0)).await.satchel.items.len(), 1);
    if stored != FIRST {
        assert_shows(world, 0, &["letters"], &["a letter that was read"]).await;
    }
    save(world.client(0), Action::Say { text: "hello again".into() }).await;
}

#[tokio::test]
async fn the_folders_of_the_first_release_play_on_and_its_invite_admits() {
    folders_play_on_and_invite_admits(FIRST).await;
}

#[tokio::test]
async fn so_do_those_of_disk_format_18_under_rules_18() {
    folders_play_on_and_invite_admits(UNDER_18).await;
}

#[tokio::test]
async fn so_do_those_of_disk_format_18_under_rules_19() {
    folders_play_on_and_invite_admits(UNDER_19).await;
}

#[tokio::test]
async fn so_do_those_of_disk_format_19() {
    folders_play_on_and_invite_admits(UNDER_20).await;
}

#[test]
fn the_memory_that_its_page_kept_has_the_visitors_lineage_whereabouts_and_mute() {
    let storage: serde_json::Value = serde_json::from_str(&Stored("release-f4146539").text("visitor.json")).unwrap();
    let ticket: serde_json::Value = serde_json::from_str(storage["visit ticket"].as_str().unwrap()).unwrap();
    let invite: wire::Invite = ticket["invite"].as_str().unwrap().parse().unwrap();
    let memory: wire::Data = serde_json::from_value(ticket["memory"].clone()).unwrap();

    let records = Vec::from_iter(peer::visitors_records(&memory.0).into_iter().map(|(_, value)| value));
    assert_eq!(records.len(), 3);
    let chain = records.iter().find_map(|it| wire::decode::<wire::Chain>(it).ok()).unwrap();
    assert!(chain.links.len() == 1 && chain.verify(&invite.world).is_some());
    assert!(records.contains(&wire::encode(&vec![chain.founder])), "the founder is muted");
    assert!(records.iter().any(|it| it.starts_with(&wire::encode(&CellId(100_128)))), "the avatar's cell is known");
}

#[tokio::test]
async fn its_folder_of_backups_is_sound_and_founds_a_world() {
    let mut world = World::empty();
    let backups = PathBuf::from(crate::inheritance::file(&world, "backups"));
    copy_folder(&UNDER_20.path("backups"), &backups);
    assert_eq!(world.cli(0, &["backup", "--check", backups.to_str().unwrap()]).await.code, 0);
    found_from(UNDER_20, &mut world, &backups, &SAID[..1]).await;
}

#[tokio::test]
async fn the_dormant_cells_of_its_successor_are_born_whole() {
    let mut world = World::empty();
    let backups = crate::inheritance::file(&world, "backups");
    copy_folder(&HALF_BORN.path("backups"), Path::new(&backups));
    HALF_BORN.check_out("Ada", &world.folder(0));
    world.add(&[&["run", "--restore-from", &backups][..], &OFFLINE].concat()).await;
    let client = world.client(0);
    assert_eq!(fresh(client).await.view.chat[0].text, "in the successor");
    for cell in (100..140).map(CellId) {
        let mural = async || client.read(cell, client.audit(cell).await.ok()?.view.mural?.hash).await.ok();
        assert_eq!(eventually("a mural", mural).await, format!("mural {}", cell.0));
    }
}

#[tokio::test]
async fn each_backup_and_its_key_found_a_world() {
    for stored in [FIRST, UNDER_18, UNDER_19, UNDER_20] {
        found_from(stored, &mut World::empty(), &stored.path("backup"), &SAID[..1]).await;
    }
}

#[test]
fn their_copies_of_the_world_are_read_and_fit_each_other() {
    for folder in [UNDER_18, UNDER_19, UNDER_20].into_iter().flat_map(|stored| FOLDERS.map(|name| stored.path(name))) {
        let world = store::read_profile(&folder, &Driftmoor).unwrap().unwrap().world;
        let mut copies = store::Copies::of(&folder).snapshots().unwrap();
        copies.sort_by_key(|it| (it.cell, std::cmp::Reverse(it.tip())));
        copies.dedup_by_key(|it| it.cell);
        assert_eq!(peer::backup::Survey::of(&Driftmoor, world, &copies).unwrap().avatars(), 4);
    }
}

/// The first start replaces these files, one after the other. The peer is killed as soon as each has changed, and started again.
#[tokio::test]
async fn a_folder_that_is_stopped_again_and_again_in_its_first_start_loses_nothing() {
    for stored in [UNDER_18, UNDER_19, UNDER_20] {
        let mut world = World::empty();
        let folder = world.folder(1);
        copy_folder(&stored.path("Ada"), &folder);
        let run = [&["run", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"][..], &OFFLINE].concat();
        let _turn = stored.take_turn().await;
        for file in [store::KEY_FILE, store::PROFILE_FILE, store::LOG_FILE, "api.url"] {
            let (before, mut process) = (fs::read(stored.path("Ada").join(file)).ok(), world.spawn(1, &run));
            within("the file to change", async {
                while fs::read(folder.join(file)).ok() == before {
                    tokio::task::yield_now().await;
                }
            })
            .await;
            process.kill().await.unwrap();
        }
        found_from(stored, &mut world, &folder, &SAID).await;
    }
}
