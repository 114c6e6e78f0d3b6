//! Worlds of Windows and Linux peers together. Run them with `cargo xtask test-windows`, which builds the Windows program
//! and prepares Wine.

#[allow(dead_code)]
#[path = "../processes/belongings.rs"]
mod belongings;
mod launcher;
#[allow(dead_code)]
#[path = "../processes/scribe.rs"]
mod scribe;
#[allow(dead_code)]
#[path = "../processes/world.rs"]
mod world;

use std::net::UdpSocket;
use std::process::Stdio;

use api::{Outcome, Role};
use belongings::{Belongings, gather};
use rules::Action;
use rustix::process::Signal;
use scribe::Scribe;
use tokio::process::Command;
use tokio::sync::{Mutex, MutexGuard};
use wire::CellId;
use world::{World, eventually, fresh, save, within};

type Client = client::Client<api::Driftmoor>;

/// There is one Windows machine, and a log-off or a reboot ends all that runs on it. So the tests take turns.
async fn windows_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::const_new(());
    let turn = MACHINE.lock().await;
    reboot().await;
    turn
}

async fn reboot() {
    for step in ["--kill", "--wait"] {
        within("Wine to stop", Command::new("wineserver").arg(step).status()).await.unwrap();
    }
    // It stays up with no program running, as a machine does.
    assert!(Command::new("wineserver").arg("--persistent").status().await.unwrap().success());
    on_windows(&["wineboot"]).await;
}

async fn on_windows(command: &[&str]) {
    let ran = Command::new("wine").args(command).stdin(Stdio::null()).status();
    assert!(within(command[0], ran).await.unwrap().success(), "{command:?} failed");
}

/// The first peer founds it, and each invites the next.
async fn mixed_world(size: usize, windows: &[usize]) -> World {
    let mut world = World::empty();
    world.windows = windows.iter().copied().collect();
    world.add(&["new", "--local"]).await;
    // Each system invites the other. A chain of invites would be one branch, most of which could not vote.
    for peer in 1..size {
        world.join(if peer == 4 { 1 } else { 0 }).await;
    }
    world
}

#[tokio::test]
async fn nothing_saved_is_lost_when_each_peer_in_turn_is_killed_restarts_and_says_goodbye() {
    let _machine = windows_machine().await;
    let (mut world, mut belongings) = (mixed_world(6, &[0, 2, 4]).await, Belongings::default());
    let cell = world.settled(0).await.cell;
    for (peer, what) in [(0, "driftwood"), (1, "floatstone")] {
        gather(world.client(peer), what).await;
        save(world.client(peer), Action::Sail { cell: CellId(7) }).await;
        within("the voyage", world.client(peer).until(|scene| scene.cell == CellId(7))).await;
    }
    for peer in 0..6 {
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    let mut scribes = [4, 5].map(|peer| Scribe::start(world.client(peer)));
    let mut progress = async || {
        for scribe in &mut scribes {
            scribe.progress().await;
        }
    };

    for peer in 0..6 {
        world.settled(peer).await;
        world.kill(&[peer]).await;
        save(world.client((peer + 1) % 6), Action::Write { data: wire::Data("meanwhile".into()) }).await;
        world.start(peer, &["run"]);
        belongings.check_player(world.client(peer)).await;
        progress().await;
    }
    for peer in 0..4 {
        world.settled(5).await;
        assert!(world.stop(peer, Signal::INT).await.success());
        progress().await;
    }
    for (scribe, reader) in scribes.into_iter().zip([5, 4]) {
        scribe.check(world.client(reader), cell).await;
        belongings.check(world.client(reader)).await;
    }
}

#[tokio::test]
async fn ctrl_c_closing_the_console_and_logging_off_each_say_goodbye_so_that_a_world_of_two_goes_on() {
    let _machine = windows_machine().await;
    let mut world = mixed_world(2, &[0]).await;
    // The one that is always on has the vote, so without a goodbye the other would wait for it.
    assert!(world.stop(0, Signal::INT).await.success());
    for way in [&[][..], &["close-console"], &["wineboot", "--end-session", "--shutdown"]] {
        world.start(0, &["run", "--always-on"]);
        let windows = world.client(0).player();
        let has_the_vote = async || (fresh(world.client(1)).await.voters == [windows]).then_some(());
        eventually("the Windows peer to be the only voter", has_the_vote).await;
        let status = if way.is_empty() {
            world.stop(0, Signal::INT).await
        } else {
            on_windows(way).await;
            world.ended(0).await
        };
        assert!(status.success(), "after {way:?}: {status}");
        save(world.client(1), Action::Say { text: "alone".into() }).await;
    }
}

#[tokio::test]
async fn a_windows_peer_proves_its_disk_current_after_a_crash_and_not_after_a_reboot() {
    let _machine = windows_machine().await;
    let (mut world, mut belongings) = (mixed_world(3, &[1]).await, Belongings::default());
    for peer in 0..3 {
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    world.settled(0).await;
    world.kill(&[0, 1, 2]).await;
    [0, 1].into_iter().for_each(|peer| world.start(peer, &["run"]));
    belongings.say(world.client(1), "a bare majority is enough".into()).await;

    world.start(2, &["run"]);
    world.settled(0).await;
    world.kill(&[0, 1, 2]).await;
    reboot().await;
    [0, 1].into_iter().for_each(|peer| world.start(peer, &["run"]));
    let status = eventually("a status", async || world.client(1).status().await.ok()).await;
    assert!(!status.hosted.is_empty() && status.hosted.iter().all(|cell| cell.role == Role::Unconfirmed), "{status:?}");
    assert_eq!(status.restored, None, "a reboot makes no copy of a folder");
    let outcome = world.client(0).act(Action::Say { text: "too soon".into() }).await;
    assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}");

    world.start(2, &["run"]);
    belongings.say(world.client(1), "now there are three".into()).await;
    belongings.check(world.client(1)).await;
}

#[tokio::test]
async fn a_lone_windows_peer_opens_after_a_reboot_unless_its_folder_is_a_copy() {
    let _machine = windows_machine().await;
    let (mut world, mut belongings) = (mixed_world(1, &[0]).await, Belongings::default());
    belongings.say(world.client(0), "before".into()).await;
    world.kill(&[0]).await;
    reboot().await;
    world.start(0, &["run"]);
    belongings.say(world.client(0), "after a power cut".into()).await;

    world.kill(&[0]).await;
    let (folder, copy) = (world.folder(0), world.folder(1));
    world::copy_folder(&folder, &copy);
    world::copy_over(&copy, &folder);
    reboot().await;
    world.start(0, &["run"]);
    eventually("the copy to be noticed", async || world.client(0).status().await.ok()?.restored).await;
    assert!(world.cli(0, &["vouch"]).await.out.contains("No cell took your word"));
}

#[tokio::test]
async fn a_backup_from_either_system_founds_a_world_on_the_other() {
    let _machine = windows_machine().await;
    for windows in [0, 1] {
        let (mut world, mut belongings) = (mixed_world(1, &[windows]).await, Belongings::default());
        gather(world.client(0), "driftwood").await;
        belongings.say(world.client(0), "remember me".into()).await;
        let [backup, key] = ["backup", "key"].map(|name| world.folder(0).with_extension(name).display().to_string());
        assert_eq!(world.cli(0, &["backup", &backup]).await.code, 0);
        std::fs::write(&key, world.cli(0, &["key", "export"]).await.out).unwrap();
        assert_eq!(world.cli(1, &["key", "import", &key]).await.code, 0);
        world.add(&["new", "--from", &backup]).await;
        belongings.check_player(world.client(1)).await;
        belongings.check(world.client(1)).await;
    }
}

#[tokio::test]
async fn a_windows_peer_plays_on_through_overlong_datagrams_and_doctor_finds_its_key_private() {
    let _machine = windows_machine().await;
    let world = mixed_world(2, &[0]).await;
    let (addr, stranger) = (world.client(0).status().await.unwrap().addr, UdpSocket::bind("127.0.0.1:0").unwrap());
    for turn in 0..20 {
        (0..50).for_each(|_| _ = stranger.send_to(&[7; 65_000], addr).unwrap());
        save(world.client(1), Action::Write { data: wire::Data(format!("{turn}").into()) }).await;
    }
    let exposed = async || world.cli(0, &["doctor"]).await.out.contains("icacls");
    assert!(!exposed().await);
    let for_all = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(world.folder(0).join(store::KEY_FILE), for_all).unwrap();
    assert!(exposed().await);
}
