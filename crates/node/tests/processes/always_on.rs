//! A spare computer keeps a world of friends open.

use rules::Action;
use rustix::process::Signal;

use crate::world::{World, eventually, fresh, save};

const SPARE: usize = 0;

async fn until_the_voters_are(world: &World, voters: &[usize]) {
    let has_them = |cell: &api::Hosted| {
        cell.voters.len() == voters.len() && cell.voters.iter().all(|voter| voters.contains(&world.number_of(*voter)))
    };
    let asked = world.client(voters[0]);
    eventually("the votes to follow", async || asked.status().await.ok()?.hosted.iter().all(has_them).then_some(()))
        .await;
}

async fn say(world: &World, friend: usize, text: &str) {
    save(world.client(friend), Action::Say { text: text.into() }).await;
}

#[tokio::test]
async fn an_always_on_peer_outlasts_silent_leavers_and_a_power_cut_and_can_say_goodbye() {
    let mut world = World::empty();
    // The tests' client asks for a view, and so this peer has a player too.
    world.add(&["new", "--local", "--always-on"]).await;
    let (ada, ben) = (world.join(SPARE).await, world.join(SPARE).await);
    until_the_voters_are(&world, &[SPARE, ada, ben]).await;
    say(&world, ada, "three").await;

    world.kill(&[ada]).await;
    until_the_voters_are(&world, &[SPARE]).await;
    say(&world, ben, "two").await;
    world.kill(&[ben]).await;

    world.kill(&[SPARE]).await;
    world.forget_marks();
    world.start(SPARE, &["run", "--always-on"]);
    world.start(ada, &["run"]);
    say(&world, ada, "after the power cut").await;

    let has_caught_up = |cell: &api::Hosted| cell.role == api::Role::Learner && cell.coordinator.is_some();
    let status = async || world.client(ada).status().await.ok();
    eventually("a full copy", async || status().await?.hosted.iter().all(has_caught_up).then_some(())).await;
    assert!(world.stop(SPARE, Signal::TERM).await.success());
    say(&world, ada, "alone").await;
    let said: Vec<_> = fresh(world.client(ada)).await.view.chat.iter().map(|line| line.text.to_string()).collect();
    assert_eq!(said, ["three", "two", "after the power cut", "alone"]);
}

#[tokio::test]
async fn an_always_on_peer_has_no_avatar_unless_somebody_plays_there() {
    let world = World::of(1).await;
    let invite = world.client(0).invite().await.unwrap();
    let _spare = world.spawn(1, &["join", &invite, "--always-on", "--listen", "127.0.0.1:0"]);
    let has_passed = |cell: &api::Hosted| cell.role == api::Role::Learner;
    let status = async || world.client(0).status().await.ok();
    eventually("the vote to pass", async || status().await?.hosted.iter().all(has_passed).then_some(())).await;
    let avatars = async || fresh(world.client(0)).await.view.figures().count();
    assert_eq!(avatars().await, 1);
    eventually("a look", async || world.look(1).await).await;
    eventually("a second avatar", async || (avatars().await == 2).then_some(())).await;
}
