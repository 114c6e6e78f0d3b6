//! What a follower brings from the old world undoes nothing that was decided in the successor.

use std::time::Duration;

use rustix::process::Signal;
use wire::{Identity, PeerId};

use crate::inheritance::file;
use crate::losses::{refound_from, shuts_out};
use crate::moderation::ok;
use crate::successors::{news, say, succeed};
use crate::world::{World, eventually};

fn stranger(number: u8) -> PeerId {
    Identity::from_secret([number; 32]).id()
}

/// Dates are in whole seconds.
async fn let_the_date_change() {
    tokio::time::sleep(Duration::from_secs(2)).await;
}

#[tokio::test]
async fn a_follower_brings_the_bans_that_a_backup_lacked_and_takes_the_successors_orders() {
    let mut world = World::of(2).await;
    let file = |name| world.folder(0).with_file_name(name).to_str().unwrap().to_owned();
    let [backup, key, old_recovery, new_recovery] = ["backup", "key", "old.txt", "new.txt"].map(file);
    world.settled(0).await;
    std::fs::write(&key, ok(&world, 0, &["key", "export", "--anyway"]).await).unwrap();
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 0, &["recovery", "new", &old_recovery]).await;
    ok(&world, 0, &["appoint", &stranger(1).to_string()]).await;
    ok(&world, 0, &["ban", &stranger(2).to_string()]).await;
    let has_all = |it: &api::BanList, moderator| it.count == 1 && it.moderators == [stranger(moderator)];
    eventually("the news", async || world.client(1).moderate(None).await.ok().filter(|it| has_all(it, 1))).await;
    world.stop(1, Signal::TERM).await;
    world.kill(&[0]).await;

    let profile = store::read_profile(&world.folder(0), &rules::Driftmoor).unwrap().unwrap();
    let (listen, http) = (profile.listen.to_string(), profile.http.to_string());
    std::fs::remove_dir_all(world.folder(0)).unwrap();
    ok(&world, 0, &["key", "import", &key]).await;
    world.start(0, &["refound", "--from", &backup, "--listen", &listen, "--http", &http]);
    world.reconnect_in_successor(0).await;
    say(&world, 0, "back").await;
    ok(&world, 0, &["recovery", "new", &new_recovery]).await;
    ok(&world, 0, &["appoint", &stranger(3).to_string()]).await;
    world.start(1, &["follow"]);
    world.reconnect_in_successor(1).await;
    for peer in [0, 1] {
        let list = async || world.client(peer).moderate(None).await.ok().filter(|it| has_all(it, 3));
        eventually("the old ban and the new moderator", list).await;
    }
}

#[tokio::test]
async fn a_moderator_who_has_ruled_again_since_the_founding_brings_only_his_earlier_ban() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(0).await;
    ok(&world, 0, &["appoint", &world.client(1).player().to_string()]).await;
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 1, &["ban", &stranger(1).to_string()]).await;
    for peer in [1, 0] {
        world.stop(peer, Signal::TERM).await;
    }
    refound_from(&mut world, &backup).await;
    let_the_date_change().await;
    world.start(1, &["run"]);
    news(&world, 1).await;
    let earlier = world.client(1).moderate(None).await.unwrap();
    ok(&world, 1, &["ban", &stranger(2).to_string()]).await;
    succeed(&mut world, 1, &["follow"]).await;
    for peer in [0, 1] {
        let list = async || world.client(peer).moderate(None).await.ok().filter(|it| it.count > 0);
        assert_eq!(eventually("a ban", list).await.latest, earlier.latest);
    }
}

async fn only_expulsions_from_before_the_founding_are_brought(has_the_news: bool) {
    let (mut world, [ada, bo, early, late]) = (World::of(1).await, [0, 1, 2, 3]);
    for _ in [bo, early, late] {
        world.join(ada).await;
    }
    world.settled(ada).await;
    let keys = [early, late].map(|it| world.client(it).player().to_string());
    for peer in [late, early, bo] {
        world.stop(peer, Signal::TERM).await;
    }
    ok(&world, ada, &["expel", &keys[0], "--yes"]).await;
    world.stop(ada, Signal::TERM).await;
    world.start(bo, &["refound"]);
    world.reconnect_in_successor(bo).await;
    say(&world, bo, "back").await;
    let invite = world.client(bo).invite().await.unwrap();
    world.stop(bo, Signal::TERM).await;
    let_the_date_change().await;

    world.start(ada, &["run"]);
    say(&world, ada, "still here").await;
    ok(&world, ada, &["expel", &keys[1], "--yes"]).await;
    if !has_the_news {
        world.stop(ada, Signal::TERM).await;
    }
    world.start(bo, &["run"]);
    if has_the_news {
        succeed(&mut world, ada, &["follow"]).await;
    } else {
        world.start(ada, &["join", &invite]);
        world.reconnect_in_successor(ada).await;
    }
    for folder in [ada, bo].map(|it| world.folder(it)) {
        eventually("the earlier expulsion", async || shuts_out(&folder, &world, early).then_some(())).await;
        assert!(!shuts_out(&folder, &world, late));
    }
}

#[tokio::test]
async fn a_follower_brings_only_the_expulsions_from_before_the_founding() {
    only_expulsions_from_before_the_founding_are_brought(true).await;
}

#[tokio::test]
async fn one_who_follows_by_an_invite_without_the_news_brings_the_same() {
    only_expulsions_from_before_the_founding_are_brought(false).await;
}
