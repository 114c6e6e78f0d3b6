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

#[tokio::test]
async fn one_of_three_voters_who_stopped_together_is_needed_by_the_others_after_a_reboot() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    let has_stored_its_vote = async || {
        let records = Vec::from_iter(store::read_whole(&world.folder(1)).ok()?.0);
        let mut groups = records.iter().filter_map(|(key, value)| peer::stored::group(*key, value));
        groups.find(|(_, group)| group.voters.len() == 3)
    };
    eventually("the vote to be on disk", has_stored_its_vote).await;
    world.kill(&[0, 1, 2]).await;
    assert_fails(world.cli(1, &["key", "export"]).await, 1, "hands the vote on");
}
