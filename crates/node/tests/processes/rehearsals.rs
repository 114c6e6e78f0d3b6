//! Trying a backup out, and founding from one while its world still runs.

use rustix::process::Signal;

use crate::command_line::assert_fails;
use crate::inheritance::file;
use crate::losses::until_contacts_are_stored;
use crate::moderation::ok;
use crate::successors::{chat, news, say};
use crate::world::{World, eventually};

#[tokio::test]
async fn a_rehearsal_has_the_backups_play_and_its_owners_avatar_and_leaves_nothing_behind() {
    let world = World::of(2).await;
    let (backup, scratch) = (file(&world, "backup"), tempfile::tempdir().unwrap());
    say(&world, 0, "before").await;
    ok(&world, 0, &["backup", &backup]).await;

    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_driftmoor"));
    command.args(["rehearse", &backup, "--leave-with-input", "--dir"]).arg(world.folder(0));
    command.env("TMPDIR", scratch.path()).stdin(std::process::Stdio::piped()).kill_on_drop(true);
    let mut rehearsal = command.spawn().unwrap();
    let connect = async || {
        let folder = std::fs::read_dir(scratch.path()).ok()?.next()?.ok()?.path().join("world");
        crate::Client::in_folder(folder).await.ok()
    };
    let client = eventually("the rehearsal", connect).await;
    crate::world::save(&client, rules::Action::Say { text: "only a test".into() }).await;
    assert_eq!(client.player(), world.client(0).player());
    assert_eq!(crate::world::fresh(&client).await.view.chat.len(), 2);
    assert!(rehearsal.wait().await.unwrap().success());
    assert_eq!(std::fs::read_dir(scratch.path()).unwrap().count(), 0);

    say(&world, 1, "after").await;
    assert_eq!(chat(&world, 1).await, ["before", "after"]);
    assert!(world.client(1).status().await.unwrap().successors.is_empty());
}

#[tokio::test]
async fn a_backup_founds_a_successor_of_a_running_world_only_with_consent() {
    let mut world = World::of(3).await;
    let [backup, key] = ["backup", "key"].map(|it| file(&world, it));
    world.settled(0).await;
    until_contacts_are_stored(&world, 0).await;
    ok(&world, 0, &["backup", &backup]).await;
    assert_fails(world.cli(0, &["refound", "--from", &backup]).await, 1, "still running");

    std::fs::write(&key, ok(&world, 0, &["key", "export", "--anyway"]).await).unwrap();
    world.stop(0, Signal::TERM).await;
    std::fs::remove_dir_all(world.folder(0)).unwrap();
    ok(&world, 0, &["key", "import", &key]).await;
    let refound = ["refound", "--from", &backup, "--listen", "127.0.0.1:0", "--dht", "off", "--lan", "off"];
    assert_fails(world.cli(0, &refound).await, 1, "driftmoor rehearse");
    say(&world, 1, "undisturbed").await;
    assert!(world.client(1).status().await.unwrap().successors.is_empty());

    world.start(0, &["refound", "--from", &backup, "--even-if-running"]);
    news(&world, 1).await;
}

#[tokio::test]
async fn a_world_whose_only_voter_runs_with_the_same_key_is_running_too() {
    let mut world = World::empty();
    world.add(&["new", "--local", "--cells", "4", "--always-on"]).await;
    world.join(0).await;
    let is_alone = |it: &protocol::Hosted| it.voters == [world.client(0).player()];
    eventually("one voter", async || {
        let hosted = world.client(1).status().await.ok()?.hosted;
        (hosted.iter().any(|it| it.cell.0 == 0) && hosted.iter().all(is_alone)).then_some(())
    })
    .await;
    until_contacts_are_stored(&world, 0).await;
    let (backup, laptop) = (file(&world, "backup"), World::empty());
    ok(&world, 0, &["backup", &backup]).await;
    crate::backups::move_key(&world, 0, &laptop, 0).await;
    let refound = ["refound", "--from", &backup, "--listen", "127.0.0.1:0", "--dht", "off", "--lan", "off"];
    assert_fails(laptop.cli(0, &refound).await, 1, "still running");
    say(&world, 1, "undisturbed").await;
    assert!(world.client(1).status().await.unwrap().successors.is_empty());
}

#[tokio::test]
#[should_panic(expected = "known issue U10: a healthy world was succeeded unasked")]
async fn a_backup_founds_no_successor_unasked_of_a_healthy_world_in_which_nobody_is_online() {
    let mut world = World::of(1).await;
    let (backup, folder) = (file(&world, "backup"), world.folder(0));
    ok(&world, 0, &["backup", &backup]).await;
    assert!(world.stop(0, Signal::TERM).await.success());
    let old = store::read_profile(&folder, &rules::Driftmoor).unwrap().unwrap().world;

    let mut refound = world.spawn(0, &["refound", "--from", &backup]);
    let refusal = tokio::select! {
        ended = refound.wait() => Some(ended.unwrap()),
        () = eventually("a successor", async || store::has_left(&folder, &old).then_some(())) => None,
    };
    assert!(!store::has_left(&folder, &old), "known issue U10: a healthy world was succeeded unasked");
    assert_eq!(refusal.and_then(|it| it.code()), Some(1));
}
