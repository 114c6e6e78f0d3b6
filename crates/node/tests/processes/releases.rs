//! A folder or an invite that this program cannot serve exactly is refused, untouched, with what to do next.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rules::Action;
use rustix::process::Signal;
use store::{Folder, Profile};
use wire::{Invite, RulesId};

use crate::command_line::assert_fails;
use crate::world::{World, copy_folder, fresh, save};

/// Those of a program whose catalog was changed, and whose version nobody thought to raise.
fn dearer_planks() -> RulesId {
    RulesId { fingerprint: [3; 6], ..rules::id() }
}

fn first_release(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/first-release").join(name)
}

fn files(folder: &Path) -> BTreeMap<PathBuf, (SystemTime, Option<Vec<u8>>)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), (path.metadata().unwrap().modified().unwrap(), fs::read(path).ok()))).collect()
}

async fn assert_refused_untouched(world: &World, saying: &str) {
    let before = files(&world.folder(0));
    for saying in [saying, "Use the release that wrote it"] {
        assert_fails(world.cli(0, &["run"]).await, 1, saying);
        let doctor = world.cli(0, &["doctor"]).await;
        let words = doctor.out.split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(doctor.code == 1 && words.contains(saying), "{doctor:?}");
    }
    assert!(files(&world.folder(0)) == before);
}

#[tokio::test]
async fn a_folder_of_other_rules_is_refused_and_is_whole_for_its_own() {
    let mut world = World::of(1).await;
    save(world.client(0), Action::Say { text: "by the old rules".into() }).await;
    world.stop(0, Signal::TERM).await;
    let (folder, profile) =
        (world.folder(0), store::read_profile(&world.folder(0), &rules::Driftmoor).unwrap().unwrap());
    let written_by =
        |rules| Folder::lock(&folder).unwrap().save_profile(&Profile { rules, ..profile.clone() }).unwrap();

    written_by(dearer_planks());
    assert_refused_untouched(&world, &format!("played by rules {}", dearer_planks())).await;

    written_by(rules::id());
    world.start(0, &["run"]);
    assert_eq!(fresh(world.client(0)).await.view.chat[0].text, "by the old rules");
}

#[tokio::test]
async fn a_folder_of_an_earlier_format_is_refused() {
    let world = World::empty();
    copy_folder(&first_release("folder"), &world.folder(0));
    assert_refused_untouched(&world, "has disk format 1").await;
}

#[tokio::test]
async fn an_invite_of_other_rules_or_an_earlier_protocol_is_refused_and_leaves_no_folder() {
    let world = World::of(1).await;
    let invite: Invite = world.client(0).invite().await.unwrap().parse().unwrap();
    let of_other_rules = Invite { rules: dearer_planks(), ..invite }.to_string();
    assert_fails(world.cli(1, &["join", &of_other_rules]).await, 1, "Get the release that your friend runs");
    let earlier = fs::read_to_string(first_release("invite")).unwrap();
    assert_fails(world.cli(1, &["join", &earlier]).await, 1, "protocol version 1,");
    assert!(!world.folder(1).exists());
}

#[tokio::test]
async fn an_exported_key_outlives_every_format() {
    let (world, file) = (World::empty(), first_release("exported-key"));
    assert_eq!(world.cli(0, &["key", "import", file.to_str().unwrap()]).await.code, 0);
    assert_eq!(world.cli(0, &["key", "export"]).await.out, fs::read_to_string(file).unwrap());
}
