//! Two successors of one world: the players of only one can follow the other.

use std::time::UNIX_EPOCH;

use peer::succession::Inheritance;
use protocol::Obstacle;
use rustix::process::Signal;
use store::{Folder, Profile, Seed, Source};
use wire::Invite;

use crate::command_line::assert_fails;
use crate::successors::{chat, news, one_line, say, succeed};
use crate::world::{World, eventually};

const ADA: usize = 0;
const BO: usize = 1;

/// Ada founds hers first. All are offline, and anybody else is in the old world.
async fn rivals_who_have_not_met(size: usize) -> World {
    rivals_founded_by(size, [ADA, BO]).await
}

async fn rivals_founded_by(size: usize, founders: [usize; 2]) -> World {
    let mut world = World::of(size).await;
    world.settled(ADA).await;
    for peer in (0..size).rev() {
        world.stop(peer, Signal::TERM).await;
    }
    for peer in founders {
        world.start(peer, &["refound"]);
        world.reconnect_in_successor(peer).await;
        say(&world, peer, &format!("founded by {peer}")).await;
        world.stop(peer, Signal::TERM).await;
    }
    world
}

/// Both are online and have heard of the other's.
async fn rivals(size: usize) -> World {
    let mut world = rivals_who_have_not_met(size).await;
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

/// Both have quit, and each has the other's invite.
async fn rivals_with_invites() -> (World, Vec<String>) {
    let (mut world, mut invites) = (rivals(2).await, Vec::new());
    for peer in [BO, ADA] {
        invites.push(eventually("an invite", async || world.client(peer).invite().await.ok()).await);
        world.stop(peer, Signal::TERM).await;
    }
    (world, invites)
}

/// `join` refuses Ada's move, so her folder is moved as an earlier release did it.
async fn rivals_who_have_swapped() -> World {
    let (mut world, invites) = rivals_with_invites().await;
    let (dir, game, theirs) = (world.folder(ADA), &rules::Driftmoor, invites[ADA].parse::<Invite>().unwrap().world);
    let (old, identity) =
        (store::read_profile(&dir, game).unwrap().unwrap(), store::read_identity(&dir).unwrap().unwrap());
    let (own, date) = (Source::salvage(&dir, game).unwrap().own_records, UNIX_EPOCH.elapsed().unwrap());
    let records = Inheritance::of(old.world, identity.id(), own, date).follow(&theirs);
    let profile = &Profile { world: theirs, ..old };
    let seed = Seed { identity: &identity, profile, records, mark: None };
    Folder::lock(&dir).unwrap().replace_world(profile, |_| seed.write_log(&dir)).unwrap();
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
async fn rivals_who_join_by_each_others_invites_can_still_play() {
    let (mut world, invites) = rivals_with_invites().await;
    world.start(BO, &["join", &invites[BO]]);
    assert_fails(world.cli(ADA, &["join", &invites[ADA]]).await, 1, "refound --anyway");
    world.start(ADA, &["run"]);
    world.reconnect_in_successor(BO).await;
    say(&world, BO, "together").await;
    say(&world, ADA, "at last").await;
    assert_eq!(chat(&world, ADA).await, ["founded by 0", "together", "at last"]);
}

#[tokio::test]
async fn the_later_of_two_rivals_goes_on_once_it_is_refounded() {
    let (mut world, _) = rivals_with_invites().await;
    world.start(BO, &["refound", "--anyway"]);
    world.reconnect_in_successor(BO).await;
    let invite = eventually("an invite", async || world.client(BO).invite().await.ok()).await;
    world.start(ADA, &["join", &invite]);
    world.reconnect_in_successor(ADA).await;
    say(&world, ADA, "together").await;
    assert_eq!(chat(&world, ADA).await, ["founded by 1", "together"]);
}

#[tokio::test]
async fn rivals_who_swap_invites_without_the_news_can_still_play() {
    let (mut world, mut invites) = (rivals_who_have_not_met(2).await, Vec::new());
    for peer in [BO, ADA] {
        world.start(peer, &["run"]);
        invites.push(eventually("an invite", async || world.client(peer).invite().await.ok()).await);
        world.stop(peer, Signal::TERM).await;
    }
    world.start(BO, &["join", &invites[BO]]);
    assert_fails(world.cli(ADA, &["join", &invites[ADA]]).await, 1, "Yours was founded first");
    world.start(ADA, &["run"]);
    world.reconnect_in_successor(BO).await;
    say(&world, BO, "together").await;
    say(&world, ADA, "at last").await;
    assert_eq!(chat(&world, ADA).await, ["founded by 0", "together", "at last"]);
}

#[tokio::test]
async fn of_two_successors_the_one_that_goes_on_is_offered_first() {
    // Ada is nearer to the root of the tree of invites, by which the news is kept.
    let (mut world, cy) = (rivals_founded_by(3, [BO, ADA]).await, 2);
    for peer in [ADA, BO, cy] {
        world.start(peer, &["run"]);
    }
    let both = async || world.client(cy).status().await.ok().filter(|it| it.successors.len() == 2);
    let first = eventually("news of both", both).await.successors.remove(0);
    assert_eq!(first.founder, world.client(BO).player());
    assert_fails(world.cli(cy, &["follow"]).await, 1, &format!("`driftmoor follow {:.8}`", first.world));
}
