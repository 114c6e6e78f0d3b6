//! `key export` is refused whenever the world would wait for the folder.

use std::time::Duration;

use rustix::process::{Signal, kill_process};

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

#[tokio::test]
async fn a_friend_is_no_company_while_the_world_waits_for_a_third() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    for peer in [0, 1] {
        eventually("the votes to be on disk", async || {
            let records = Vec::from_iter(store::read_whole(&world.folder(peer)).ok()?.0);
            let mut groups = records.iter().filter_map(|(key, value)| peer::stored::group(*key, value));
            groups.all(|(_, group)| group.voters.len() == 3).then_some(())
        })
        .await;
    }
    world.kill(&[0, 1, 2]).await;
    world.forget_marks();
    [0, 1].into_iter().for_each(|peer| world.start(peer, &["run"]));
    eventually("the two to meet", async || world.client(1).status().await.ok().filter(|it| it.partners_up > 0)).await;
    assert_fails(world.cli(1, &["key", "export"]).await, 1, "hands the vote on");
}

#[tokio::test]
async fn a_friend_who_was_last_heard_before_a_sleep_is_no_company() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    kill_process(world.pid(0), Signal::STOP).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    world.kill(&[1]).await;
    kill_process(world.pid(0), Signal::CONT).unwrap();
    assert_eq!(world.client(0).status().await.unwrap().partners_up, 0);
    assert_fails(world.cli(0, &["key", "export"]).await, 1, "hands the vote on");
}
