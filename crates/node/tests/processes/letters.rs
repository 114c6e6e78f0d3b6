//! Letters from the command line, and those that a page has left to its peer.

use rules::{Action, Letter};
use serde_json::json;

use crate::command_line::assert_fails;
use crate::world::{World, eventually, save};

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

#[tokio::test]
async fn a_letter_that_a_page_has_left_is_delivered_and_its_copy_kept_with_no_page_open() {
    let mut world = World::of(2).await;
    let [writer, friend] = [0, 1].map(|peer| world.client(peer).player());
    let (letter, nonce) = (Letter { sent: 1, text: "hello".into(), home: None, festival: None }, Some(1));
    let posts = json!([
        { "to": friend, "action": Action::Letter { name: "P0".into(), letter: letter.clone(), nonce } },
        { "to": writer, "action": Action::KeepCopy { friend, name: "P1".into(), letter, nonce } },
    ]);
    let file = world.folder(0).join("preferences.json");
    world.kill(&[0]).await;
    std::fs::write(&file, json!({ "post 1": json!({ "posts": posts }).to_string() }).to_string()).unwrap();
    world.start(0, &["run"]);
    for peer in [0, 1] {
        eventually("the letter", async || world.client(peer).peek(None).await.ok()?.friends.pop()).await;
    }
    eventually("an empty outbox", async || std::fs::read_to_string(&file).ok().filter(|it| it == "{}")).await;
}
