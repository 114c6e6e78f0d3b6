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
async fn a_moderator_who_has_ruled_again_since_the_founding_brings_his_earlier_ban() {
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
        assert!(eventually("a ban", list).await.latest.contains(&earlier.latest[0]));
    }
}

const ADA: usize = 0;
const BO: usize = 1;
const EARLY: usize = 2;
const LATE: usize = 3;

/// Ada expels one before Bo founds a successor, and another after it. She runs at the end, and he does not.
async fn with_expulsions_around_a_founding(is_ada_away: bool) -> (World, String) {
    let mut world = World::of(1).await;
    for _ in [BO, EARLY, LATE] {
        world.join(ADA).await;
    }
    world.settled(ADA).await;
    let keys = [EARLY, LATE].map(|it| world.client(it).player().to_string());
    for peer in [LATE, EARLY, BO] {
        world.stop(peer, Signal::TERM).await;
    }
    ok(&world, ADA, &["expel", &keys[0], "--yes"]).await;
    if is_ada_away {
        world.stop(ADA, Signal::TERM).await;
    }
    world.start(BO, &["refound"]);
    world.reconnect_in_successor(BO).await;
    say(&world, BO, "back").await;
    let invite = world.client(BO).invite().await.unwrap();
    world.stop(BO, Signal::TERM).await;
    let_the_date_change().await;

    if is_ada_away {
        world.start(ADA, &["run"]);
    }
    say(&world, ADA, "still here").await;
    ok(&world, ADA, &["expel", &keys[1], "--yes"]).await;
    (world, invite)
}

/// Both come to have the earlier one. Returns whether either has the later.
async fn is_the_later_brought(world: &World) -> bool {
    let folders = [ADA, BO].map(|it| world.folder(it));
    for folder in &folders {
        eventually("the earlier expulsion", async || shuts_out(folder, world, EARLY).then_some(())).await;
    }
    folders.iter().any(|it| shuts_out(it, world, LATE))
}

#[tokio::test]
async fn one_who_gave_her_folder_brings_only_the_expulsions_from_before_the_founding() {
    let (mut world, _) = with_expulsions_around_a_founding(false).await;
    world.start(BO, &["run"]);
    succeed(&mut world, ADA, &["follow"]).await;
    assert!(!is_the_later_brought(&world).await);
}

#[tokio::test]
async fn she_brings_no_more_to_the_successors_successor() {
    let (mut world, _) = with_expulsions_around_a_founding(false).await;
    world.stop(ADA, Signal::TERM).await;
    let_the_date_change().await;
    world.start(BO, &["run"]);
    say(&world, BO, "once more").await;
    succeed(&mut world, BO, &["refound"]).await;
    let second = world.client(BO).world().id.to_string();
    world.start(ADA, &["follow", &second[..8]]);
    world.reconnect_in_successor(ADA).await;
    assert!(!is_the_later_brought(&world).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 469: it is brought")]
async fn one_who_was_away_brings_only_the_expulsions_from_before_the_founding() {
    let (mut world, _) = with_expulsions_around_a_founding(true).await;
    world.start(BO, &["run"]);
    succeed(&mut world, ADA, &["follow"]).await;
    assert!(!is_the_later_brought(&world).await, "known issue 469: it is brought");
}

#[tokio::test]
#[should_panic(expected = "known issue 469: it is brought")]
async fn one_who_follows_by_an_invite_without_the_news_brings_the_same() {
    let (mut world, invite) = with_expulsions_around_a_founding(true).await;
    world.stop(ADA, Signal::TERM).await;
    world.start(BO, &["run"]);
    world.start(ADA, &["join", &invite]);
    world.reconnect_in_successor(ADA).await;
    assert!(!is_the_later_brought(&world).await, "known issue 469: it is brought");
}
