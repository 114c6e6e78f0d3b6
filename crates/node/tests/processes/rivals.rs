//! Two successors of one world: the players of only one can follow the other.

use protocol::Obstacle;
use rustix::process::Signal;

use crate::command_line::assert_fails;
use crate::successors::{chat, news, one_line, say, succeed};
use crate::world::{World, eventually};

const ADA: usize = 0;
const BO: usize = 1;

/// Ada founds hers first. Both are online and have heard of the other's. Anybody else is offline in the old world.
async fn rivals(size: usize) -> World {
    let mut world = World::of(size).await;
    world.settled(ADA).await;
    for peer in (0..size).rev() {
        world.stop(peer, Signal::TERM).await;
    }
    for peer in [ADA, BO] {
        world.start(peer, &["refound"]);
        world.reconnect_in_successor(peer).await;
        say(&world, peer, &format!("founded by {peer}")).await;
        world.stop(peer, Signal::TERM).await;
    }
    for peer in [ADA, BO] {
        world.start(peer, &["run"]);
    }
    tokio::join!(news(&world, ADA), news(&world, BO));
    world
}

#[tokio::test]
async fn of_two_rivals_who_follow_each_other_at_once_the_first_founder_stays() {
    let mut world = rivals(2).await;
    let told = one_line(&world.cli(ADA, &["status"]).await.out);
    let (ada, bo) = tokio::join!(world.cli(ADA, &["follow"]), world.cli(BO, &["follow"]));
    assert_eq!([ada.code, bo.code], [1, 0], "{ada:?} {bo:?}");
    assert!(told.contains("they are told to follow you") && !told.contains("To go on there"), "{told}");
    world.reconnect_in_successor(BO).await;
    say(&world, BO, "together").await;
    assert_eq!(chat(&world, ADA).await, ["founded by 0", "together"]);
}

#[tokio::test]
async fn a_successor_that_its_players_have_left_is_not_followed() {
    let (mut world, cy) = (rivals(3).await, 2);
    let deserted = world.client(BO).world().id.to_string();
    let known = async |world: &World| Some(world.client(cy).status().await.ok()?.successors);
    world.start(cy, &["run"]);
    eventually("news of both", async || known(&world).await.filter(|it| it.len() == 2)).await;
    succeed(&mut world, BO, &["follow"]).await;
    let obstacle = eventually("word from Bo", async || known(&world).await?.iter().find_map(|it| it.obstacle)).await;
    assert_eq!(obstacle, Obstacle::Deserted);
    assert_fails(world.cli(cy, &["follow", &deserted]).await, 1, "have left it");
    succeed(&mut world, cy, &["follow"]).await;
    assert_eq!(chat(&world, cy).await, ["founded by 0"]);
}

/// Each joins by the other's invite while the other is offline.
async fn rivals_who_have_swapped() -> World {
    let (mut world, mut invites) = (rivals(2).await, Vec::new());
    for peer in [BO, ADA] {
        invites.push(eventually("an invite", async || world.client(peer).invite().await.ok()).await);
        world.stop(peer, Signal::TERM).await;
    }
    for peer in [ADA, BO] {
        world.start(peer, &["join", &invites[peer]]);
        world.reconnect_in_successor(peer).await;
    }
    world
}

#[tokio::test]
async fn a_founder_who_would_follow_herself_is_shown_the_way_back_to_her_play() {
    let mut world = rivals_who_have_swapped().await;
    let kept = store::kept_world(&world.folder(ADA), news(&world, ADA).await.world).unwrap();
    assert_fails(world.cli(ADA, &["follow"]).await, 1, kept.to_str().unwrap());
    world.stop(ADA, Signal::TERM).await;
    std::os::unix::fs::symlink(kept, world.folder(2)).unwrap();
    let _again = world.spawn(2, &["refound", "--anyway"]);
    let successor = async || world.client(BO).status().await.ok()?.successors.into_iter().find(|it| !it.is_rival);
    eventually("the news", successor).await;
    succeed(&mut world, BO, &["follow"]).await;
    assert_eq!(chat(&world, BO).await, ["founded by 0"]);
}

#[tokio::test]
#[should_panic(expected = "neither successor saves")]
async fn rivals_who_join_by_each_others_invites_can_still_play() {
    let world = rivals_who_have_swapped().await;
    let (ada, bo) = tokio::join!(world.cli(ADA, &["act", "say", "hello"]), world.cli(BO, &["act", "say", "hello"]));
    drop(world);
    assert!(ada.code == 0 || bo.code == 0, "neither successor saves");
}
