//! Letters from the command line, and those that a page has left to its peer.

use std::fs;
use std::time::Duration;

use rules::{Action, Letter};
use rustix::process::{Signal, kill_process};
use serde_json::json;
use tokio::time::{sleep, timeout};
use wire::{CellId, PlayerId};

use crate::Client;
use crate::command_line::assert_fails;
use crate::proxy::cli_through;
use crate::world::{World, eventually, fresh, save};

#[tokio::test]
async fn a_friend_fits_by_the_name_on_the_island_and_by_that_in_the_mailbox_and_a_name_that_fits_two_is_refused() {
    let world = World::of(3).await;
    let write = async |to| world.cli(0, &["act", "letter", to, "hello"]).await;
    for (friend, old, new) in [(1, "P1", "Rob"), (2, "P2", "P1")] {
        assert_eq!(write(old).await.code, 0);
        save(world.client(friend), Action::Rename { name: new.into() }).await;
    }
    assert_fails(write("P1").await, 2, &format!("Rob ({:.8})", world.client(1).player()));
    assert_eq!([write("Rob").await.code, write("P2").await.code], [0, 0]);
}

#[tokio::test]
async fn a_ninth_letter_is_refused_until_the_reader_has_printed_the_others() {
    let world = World::of(2).await;
    let write = async || world.cli(0, &["act", "letter", "P1", "hello"]).await.code;
    for _ in 0..rules::limits::MAX_LETTERS {
        assert_eq!(write().await, 0);
    }
    assert_eq!(world.cli(1, &["act", "letter", "P0", "I have read nothing"]).await.code, 0);
    assert_eq!(write().await, 1);
    assert_eq!(world.cli(1, &["letters"]).await.out.matches("< hello").count(), rules::limits::MAX_LETTERS);
    eventually("room in the mailbox", async || (write().await == 0).then_some(())).await;
}

/// Preferences in which a page has left a letter.
fn with_a_letter(writer: PlayerId, friend: PlayerId) -> String {
    let (letter, nonce) = (Letter { sent: 1, text: "hello".into(), home: None, festival: None }, Some(1));
    let posts = json!([
        { "to": friend, "action": Action::Letter { name: "P0".into(), letter: letter.clone(), nonce } },
        { "to": writer, "action": Action::KeepCopy { friend, name: "P1".into(), letter, nonce } },
    ]);
    json!({ "post 1": json!({ "posts": posts }).to_string() }).to_string()
}

#[tokio::test]
async fn a_letter_that_a_page_has_left_is_delivered_and_its_copy_kept_with_no_page_open() {
    let mut world = World::of(2).await;
    let [writer, friend] = [0, 1].map(|peer| world.client(peer).player());
    let file = world.folder(0).join("preferences.json");
    world.kill(&[0]).await;
    std::fs::write(&file, with_a_letter(writer, friend)).unwrap();
    world.start(0, &["run"]);
    for peer in [0, 1] {
        eventually("the letter", async || world.client(peer).peek(None).await.ok()?.friends.pop()).await;
    }
    eventually("an empty outbox", async || std::fs::read_to_string(&file).ok().filter(|it| it == "{}")).await;
}

#[tokio::test]
async fn a_peek_whose_client_has_left_shows_no_letter() {
    let mut world = World::founded_with(&["--always-on"], 2).await;
    for _ in 0..rules::limits::MAX_LETTERS {
        assert_eq!(world.cli(0, &["act", "letter", "P1", "hello"]).await.code, 0);
    }
    // Only the founder has the mailbox from here on.
    world.stop(1, Signal::TERM).await;
    kill_process(world.pid(0), Signal::STOP).unwrap();
    world.start(1, &["run"]);
    let reader = eventually("the peer to start", async || Client::in_folder(world.folder(1)).await.ok()).await;
    assert!(timeout(Duration::from_millis(200), reader.peek(None)).await.is_err());
    drop(reader);
    sleep(Duration::from_secs(1)).await;
    world.client(1).status().await.unwrap();
    kill_process(world.pid(0), Signal::CONT).unwrap();
    eventually("the mailbox", async || world.client(1).mailbox(Vec::new()).await.ok()).await;
    save(world.client(1), Action::Say { text: "back".into() }).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(world.cli(0, &["act", "letter", "P1", "the ninth"]).await.code, 1);
}

/// A peer with a post that it cannot finish. Returns the bytes of its preferences too.
async fn with_a_waiting_post() -> (World, Vec<u8>) {
    let mut world = World::of(1).await;
    let json = json!({ "post 1": "meet at noon" }).to_string().into_bytes();
    world.stop(0, Signal::TERM).await;
    fs::write(world.folder(0).join("preferences.json"), &json).unwrap();
    world.start(0, &["run"]);
    save(world.client(0), Action::Say { text: "hello".into() }).await;
    (world, json)
}

#[tokio::test]
async fn waiting_letters_outlast_a_flipped_bit() {
    let (mut world, json) = with_a_waiting_post().await;
    let [file, spare] = ["preferences.json", "preferences.spare"].map(|name| world.folder(0).join(name));
    let sound = eventually("a second copy", async || fs::read(&spare).ok()).await;
    // The second leaves good JSON.
    for (file, sound, bit) in [(&file, &json, 128), (&file, &json, 1), (&spare, &sound, 1)] {
        world.stop(0, Signal::TERM).await;
        let mut damaged = sound.clone();
        damaged[sound.len() - 5] ^= bit;
        fs::write(file, damaged).unwrap();
        world.start(0, &["run"]);
        save(world.client(0), Action::Say { text: "back".into() }).await;
        eventually("the repair", async || fs::read(file).ok().filter(|it| it == sound)).await;
    }
}

#[tokio::test]
async fn waiting_letters_that_are_beyond_repair_are_set_aside_and_told_of() {
    let mut world = World::of(1).await;
    world.stop(0, Signal::TERM).await;
    fs::write(world.folder(0).join("preferences.json"), "meet at no").unwrap();
    world.start(0, &["run"]);
    save(world.client(0), Action::Say { text: "back".into() }).await;
    assert!(world.cli(0, &["doctor"]).await.out.contains("preferences were damaged"));
    assert_eq!(fs::read(world.folder(0).join("preferences.damaged")).unwrap(), b"meet at no");
}

async fn at_sea(request: serde_json::Value) -> Option<String> {
    let error = json!({ "type": "error", "tag": request["tag"], "message": "your avatar is on its way" });
    (request["type"] == "look").then(|| error.to_string())
}

#[tokio::test]
async fn a_friend_is_written_to_though_there_is_no_island_to_see() {
    let world = World::of(2).await;
    assert_eq!(world.cli(0, &["act", "letter", "P1", "hello"]).await.code, 0);
    let ran = cli_through(&world, &["act", "letter", "P1", "at sea"], at_sea).await;
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_fails(cli_through(&world, &["act", "letter", "P2", "at sea"], at_sea).await, 3, "on its way");
}

#[tokio::test]
async fn such_a_letter_names_its_writers_homestead() {
    let world = World::of(2).await;
    assert_eq!(world.cli(0, &["act", "letter", "P1", "hello"]).await.code, 0);
    save(world.client(0), Action::Sail { cell: CellId(1) }).await;
    save(world.client(0), Action::Claim { title: "Haven".into() }).await;
    let home = fresh(world.client(0)).await.satchel.home;
    assert_eq!(cli_through(&world, &["act", "letter", "P1", "at sea"], at_sea).await.code, 0);
    let latest = async || world.client(1).peek(None).await.ok()?.friends.pop()?.received.pop();
    let letter = eventually("the letter", async || latest().await.filter(|it| it.text == "at sea")).await;
    assert_eq!([letter.home, home], [Some(CellId(1)); 2]);
}

#[tokio::test]
async fn a_waiting_letter_moves_with_its_writers_key() {
    let mut world = World::founded_with(&["--always-on"], 2).await;
    let [friend, writer] = [0, 1].map(|peer| world.client(peer).player());
    for peer in [0, 1] {
        save(world.client(peer), Action::Say { text: "here".into() }).await;
    }
    world.stop(1, Signal::TERM).await;
    fs::write(world.folder(1).join("preferences.json"), with_a_letter(writer, friend)).unwrap();
    let file = world.folder(1).join("exported");
    let export = world.cli(1, &["key", "export", "--anyway"]).await;
    let note = "still sending 1 of your letters or cards. They go with the key, so copy the whole line";
    assert!(export.err.contains(note), "{}", export.err);
    fs::write(&file, export.out).unwrap();
    assert_eq!(world.cli(2, &["key", "import", file.to_str().unwrap()]).await.code, 0);
    assert_eq!(world.join(0).await, 2);
    for peer in [0, 2] {
        let kept = eventually("the letter", async || world.client(peer).peek(None).await.ok()?.friends.pop()).await;
        assert_eq!([kept.received, kept.sent].concat()[0].text, "hello");
    }
}

#[tokio::test]
async fn the_peer_keeps_the_copy_of_a_letter_that_the_command_could_not() {
    let world = World::of(2).await;
    let own_mailbox_is_frozen = async |request: serde_json::Value| {
        let error = json!({ "type": "error", "tag": request["tag"], "message": "its hosts did not answer" });
        request["action"].get("keep_copy").map(|_| error.to_string())
    };
    assert_eq!(cli_through(&world, &["act", "letter", "P1", "hello"], own_mailbox_is_frozen).await.code, 0);
    let kept = eventually("the copy", async || world.client(0).peek(None).await.ok()?.friends.pop()).await;
    assert_eq!(kept.sent[0].text, "hello");
}

#[tokio::test]
async fn letters_that_came_with_a_key_go_on_with_it_before_they_have_reached_their_world() {
    let mut world = World::of(1).await;
    world.kill(&[0]).await;
    std::fs::write(world.folder(0).join("preferences.json"), r#"{"post 1":"meet at noon","sound":"off"}"#).unwrap();
    let export = async |world: &World| world.cli(0, &["key", "export", "--anyway"]).await.out;
    let (first, file) = (export(&world).await, world.folder(0).with_extension("key"));
    assert!(first.contains("DRIFTMOOR-LETTERS-"));
    std::fs::write(&file, &first).unwrap();

    let mut other = World::empty();
    assert_eq!(other.cli(0, &["key", "import", file.to_str().unwrap()]).await.code, 0);
    assert_eq!(export(&other).await, first, "from a folder with no world");
    other.add(&["new", "--local"]).await;
    assert_eq!(export(&other).await, first, "from a folder of another world");
}
