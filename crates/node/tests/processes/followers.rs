//! A follower brings no ruling from the old world. The successor's staff are shown what is missing, and renew what they choose.

use std::time::Duration;

use protocol::{LeftKind, LeftRuling};
use rustix::process::Signal;
use wire::{Identity, PeerId};

use crate::command_line::assert_fails;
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

/// Until that peer lists just these as left behind.
pub async fn until_left(world: &World, peer: usize, expected: &[(LeftKind, PeerId)]) {
    let mut expected = Vec::from_iter(expected.iter().map(|(kind, key)| (format!("{key:.16}"), *kind)));
    expected.sort_by(|a, b| a.0.cmp(&b.0));
    let is_listed = async || {
        let mut left = world.client(peer).moderate(None).await.ok()?.left_behind;
        left.sort_by(|a, b| a.key.cmp(&b.key));
        left.into_iter().map(|LeftRuling { kind, key, .. }| (key, kind)).eq(expected.iter().cloned()).then_some(())
    };
    eventually("the list of what was left behind", is_listed).await;
}

#[tokio::test]
async fn a_follower_shows_the_founder_a_ban_that_her_backup_lacked_and_takes_the_successors_orders() {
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
    until_left(&world, 0, &[(LeftKind::Ban, stranger(2))]).await;
    let shown = ok(&world, 0, &["bans"]).await;
    assert!(shown.contains("Banned keys: 0") && shown.contains(&format!("{:.16} was banned", stranger(2))), "{shown}");
    assert_fails(world.cli(1, &["renew", "--all"]).await, 1, "only the founder and its moderators");
    ok(&world, 0, &["renew", "--all"]).await;
    for peer in [0, 1] {
        let list = async || world.client(peer).moderate(None).await.ok().filter(|it| has_all(it, 3));
        eventually("the old ban and the new moderator", list).await;
        until_left(&world, peer, &[]).await;
    }
}

#[tokio::test]
async fn a_moderator_renews_the_bans_and_lifts_that_he_chooses_and_the_rest_stay_behind() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(0).await;
    ok(&world, 0, &["appoint", &world.client(1).player().to_string()]).await;
    ok(&world, 0, &["ban", &stranger(3).to_string()]).await;
    ok(&world, 0, &["backup", &backup]).await;
    eventually("her ban", async || world.client(1).moderate(None).await.ok().filter(|it| it.count == 1)).await;
    ok(&world, 1, &["ban", &stranger(1).to_string(), &stranger(2).to_string()]).await;
    ok(&world, 1, &["unban", &stranger(3).to_string()]).await;
    for peer in [1, 0] {
        world.stop(peer, Signal::TERM).await;
    }
    refound_from(&mut world, &backup).await;
    world.start(1, &["run"]);
    news(&world, 1).await;
    assert!(succeed(&mut world, 1, &["follow"]).await.contains("driftmoor renew"));
    let left = [(LeftKind::Ban, stranger(2)), (LeftKind::Ban, stranger(1)), (LeftKind::Unban, stranger(3))];
    until_left(&world, 1, &left).await;
    ok(&world, 1, &["renew", &format!("{:.8}", stranger(1)), &stranger(3).to_string()]).await;
    until_left(&world, 1, &left[..1]).await;
    for peer in [0, 1] {
        let is_the_chosen = |it: &api::BanList| it.count == 1 && it.latest[0].key == format!("{:.16}", stranger(1));
        eventually("one ban", async || world.client(peer).moderate(None).await.ok().filter(is_the_chosen)).await;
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

/// Ada has followed. The later one is only listed, and so is the earlier if the founding lacked it. She renews that one.
async fn assert_the_later_stays_behind(world: &World, is_earlier_left: bool) {
    let key = |peer| store::read_identity(&world.folder(peer)).unwrap().unwrap().id();
    let left = [LATE, EARLY].map(|it| (LeftKind::Expulsion, key(it)));
    if is_earlier_left {
        until_left(world, ADA, &left).await;
        ok(world, ADA, &["renew", &key(EARLY).to_string()]).await;
    }
    until_left(world, ADA, &left[..1]).await;
    for folder in [ADA, BO].map(|it| world.folder(it)) {
        eventually("the earlier expulsion", async || shuts_out(&folder, world, EARLY).then_some(())).await;
        assert!(!shuts_out(&folder, world, LATE));
    }
}

#[tokio::test]
async fn one_who_gave_her_folder_brings_no_later_expulsion() {
    let (mut world, _) = with_expulsions_around_a_founding(false).await;
    world.start(BO, &["run"]);
    succeed(&mut world, ADA, &["follow"]).await;
    assert_the_later_stays_behind(&world, false).await;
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
    assert_the_later_stays_behind(&world, false).await;
}

#[tokio::test]
async fn nor_does_one_who_was_away() {
    let (mut world, _) = with_expulsions_around_a_founding(true).await;
    world.start(BO, &["run"]);
    succeed(&mut world, ADA, &["follow"]).await;
    assert_the_later_stays_behind(&world, true).await;
}

#[tokio::test]
async fn nor_does_one_who_follows_by_an_invite_without_the_news() {
    let (mut world, invite) = with_expulsions_around_a_founding(true).await;
    world.stop(ADA, Signal::TERM).await;
    world.start(BO, &["run"]);
    world.start(ADA, &["join", &invite]);
    world.reconnect_in_successor(ADA).await;
    assert_the_later_stays_behind(&world, true).await;
}
