//! `key export` is refused whenever the world would wait for the folder.

use rustix::process::Signal;

use crate::command_line::assert_fails;
use crate::world::{World, eventually};

#[tokio::test]
async fn a_friend_who_has_said_goodbye_or_has_not_been_heard_since_the_start_is_no_company() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    assert_fails(world.cli(0, &["key", "export"]).await, 1, "hands the vote on");
    world.stop(0, Signal::TERM).await;
    world.start(0, &["run"]);
    eventually("the peer to answer", async || world.client(0).status().await.ok()).await;
    assert_fails(world.cli(0, &["key", "export"]).await, 1, "hands the vote on");
}
