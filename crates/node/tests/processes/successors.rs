//! `refound` and `follow`: going on in a successor, in the same folders.

use std::fs;

use api::Outcome;
use protocol::{AvatarFate, Successor};
use rules::Action;
use rustix::process::Signal;
use wire::Data;

use crate::belongings::{Belongings, gather};
use crate::command_line::assert_fails;
use crate::world::{World, copy_folder, eventually, fresh, save};

/// As on a new computer.
fn move_folder(world: &World, peer: usize) {
    let carried = world.folder(peer).with_extension("carried");
    copy_folder(&world.folder(peer), &carried);
    copy_folder(&carried, &world.folder(peer));
    world.forget_marks();
    world.forget_counters();
}

/// Runs a command that moves a running peer to a successor, and returns its report as one line.
pub async fn succeed(world: &mut World, peer: usize, command: &[&str]) -> String {
    let ran = world.cli(peer, command).await;
    assert_eq!(ran.code, 0, "{ran:?}");
    world.reconnect_in_successor(peer).await;
    one_line(&ran.out)
}

pub fn one_line(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

pub async fn news(world: &World, peer: usize) -> Successor {
    eventually("news of a successor", async || world.client(peer).status().await.ok()?.successors.pop()).await
}

pub async fn chat(world: &World, peer: usize) -> Vec<String> {
    fresh(world.client(peer)).await.view.chat.iter().map(|line| line.text.to_string()).collect()
}

pub async fn say(world: &World, peer: usize, text: &str) {
    save(world.client(peer), Action::Say { text: text.into() }).await;
}

#[tokio::test]
async fn a_moved_folder_goes_on_in_a_successor_with_all_that_it_had_and_comes_back_to_that() {
    let (mut world, mut belongings, mural) = (World::of(1).await, Belongings::default(), Data(vec![7; 3000].into()));
    gather(world.client(0), "driftwood").await;
    save(world.client(0), Action::Paint { data: mural.clone() }).await;
    belongings.say(world.client(0), "packing".into()).await;
    let old = world.client(0).world().id;
    world.stop(0, Signal::TERM).await;
    move_folder(&world, 0);

    world.start(0, &["refound"]);
    world.reconnect_in_successor(0).await;
    belongings.check(world.client(0)).await;
    assert!(world.output(0).contains("nothing that the copies show"), "{}", world.output(0));
    belongings.say(world.client(0), "unpacked".into()).await;
    assert!(world.stop(0, Signal::TERM).await.success());

    world.forget_marks();
    world.start(0, &["run"]);
    belongings.check(world.client(0)).await;
    assert_eq!(fresh(world.client(0)).await.mural, mural);
    let kept = world.folder(0).join(format!("ancestors/{old:.8}"));
    let mut again = World::empty();
    again.add(&["new", "--from", kept.to_str().unwrap()]).await;
    assert_eq!(chat(&again, 0).await, ["packing"]);
}

#[tokio::test]
async fn a_guest_refounds_a_frozen_world_and_the_others_follow_by_choice_with_their_avatars_and_places() {
    let (mut world, mut belongings) = (World::of(5).await, Belongings::default());
    for peer in 0..5 {
        gather(world.client(peer), "driftwood").await;
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    let (old, invite) = (world.client(0).world().id, world.client(0).invite().await.unwrap());
    world.settled(0).await;
    world.kill(&[0, 3, 4]).await;

    succeed(&mut world, 1, &["refound"]).await;
    belongings.check(world.client(1)).await;
    let Successor { world: new, founder, founder_name, loss, .. } = news(&world, 2).await;
    assert_eq!((new, founder, &*founder_name), (world.client(1).world().id, world.client(1).player(), "P1"));
    assert_eq!(loss.map(|it| (it.events, it.avatar)), Some((0, AvatarFate::Kept)));
    assert_eq!(world.client(2).status().await.unwrap().world, old);
    for command in ["status", "doctor"] {
        let said = one_line(&world.cli(2, &[command]).await.out);
        assert!(said.contains("founded a successor") && said.contains(&format!("follow {new:.8}")), "{said}");
    }
    assert_fails(world.cli(2, &["refound"]).await, 1, "--anyway");
    succeed(&mut world, 2, &["follow"]).await;
    belongings.check_player(world.client(2)).await;

    // The first founder was away, and hears of it from a follower.
    world.stop(1, Signal::TERM).await;
    world.start(0, &["follow"]);
    world.reconnect_in_successor(0).await;
    world.start(1, &["join", &invite]);
    belongings.check_player(world.client(0)).await;
    let tree = world.cli(0, &["invites"]).await.out;
    assert!((1..5).all(|peer| tree.contains(&format!("P{peer} ("))) && !tree.contains("open"), "{tree}");
    world.settled(0).await;
    world.kill(&[1]).await;
    belongings.say(world.client(2), "a new day".into()).await;
    belongings.check(world.client(0)).await;
}

#[tokio::test]
async fn an_old_backup_takes_what_a_friend_in_reach_has_and_a_friend_who_was_away_is_told_what_it_lacks() {
    for is_in_reach in [true, false] {
        let (mut world, mural) = (World::of(3).await, Data(vec![7; 3000].into()));
        let backup = world.folder(0).with_extension("last week");
        say(&world, 0, "last week").await;
        world.stop(0, Signal::TERM).await;
        copy_folder(&world.folder(0), &backup);
        world.start(0, &["run"]);
        world.settled(0).await;
        save(world.client(1), Action::Paint { data: mural.clone() }).await;
        say(&world, 1, "today").await;
        let cell = fresh(world.client(1)).await.cell;
        world.kill(if is_in_reach { &[0, 2] } else { &[0, 1, 2] }).await;
        copy_folder(&backup, &world.folder(0));

        world.start(0, &["refound"]);
        world.reconnect_in_successor(0).await;
        assert!(one_line(&world.output(0)).contains("A later copy of this folder has run"), "{}", world.output(0));
        if is_in_reach {
            assert_eq!(chat(&world, 0).await, ["last week", "today"]);
            assert_eq!(fresh(world.client(0)).await.mural, mural);
        } else {
            assert_eq!(chat(&world, 0).await, ["last week"]);
            world.start(1, &["run"]);
        }
        assert_eq!(news(&world, 1).await.loss.unwrap().cells_ahead.contains(&cell), !is_in_reach);
        let in_the_old_world = world.client(1).act(Action::Say { text: "anybody?".into() }).await;
        assert!(!matches!(in_the_old_world, Outcome::Saved { .. }), "the successor has voted in its ancestor");
    }
}

#[tokio::test]
async fn the_expelled_stay_out_of_a_successor_and_can_found_none() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    assert_eq!(world.cli(0, &["expel", "P2", "--yes"]).await.code, 0);
    let is_out = async |world: &World| {
        matches!(world.client(2).status().await.ok()?.admission, api::Admission::Expelled { .. }).then_some(())
    };
    eventually("the expulsion", async || is_out(&world).await).await;
    assert_fails(world.cli(2, &["refound"]).await, 1, "expelled");

    succeed(&mut world, 1, &["refound"]).await;
    say(&world, 1, "who is here?").await;
    let tree = world.cli(1, &["invites", "--all"]).await.out;
    assert!(tree.lines().any(|line| line.contains("P2 (") && line.to_lowercase().contains("expelled")), "{tree}");
}

#[tokio::test]
async fn a_friend_who_missed_a_successor_follows_straight_to_the_next_and_an_invite_does_as_well() {
    let (mut world, mut belongings) = (World::of(3).await, Belongings::default());
    for peer in 0..3 {
        gather(world.client(peer), "driftwood").await;
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    world.settled(0).await;
    world.kill(&[1, 2]).await;
    for _ in 0..2 {
        succeed(&mut world, 0, &["refound"]).await;
    }
    world.start(1, &["follow"]);
    world.start(2, &["join", &world.client(0).invite().await.unwrap()]);
    for peer in 1..3 {
        world.reconnect_in_successor(peer).await;
        assert_eq!(world.client(peer).world().id, world.client(0).world().id);
        belongings.check_player(world.client(peer)).await;
    }
}

#[tokio::test]
async fn a_backup_on_a_fresh_machine_asks_for_the_key_and_with_it_has_the_avatar_and_calls_the_friends() {
    let (mut old, mut belongings, mut new) = (World::of(2).await, Belongings::default(), World::empty());
    gather(old.client(1), "driftwood").await;
    belongings.say(old.client(0), "ours".into()).await;
    belongings.say(old.client(1), "mine".into()).await;
    let [file, key] = ["backup", "key"].map(|name| old.folder(1).with_extension(name).to_str().unwrap().to_owned());
    old.stop(1, Signal::TERM).await;
    assert!(one_line(&old.cli(1, &["backup", &file]).await.out).contains("key export"));
    fs::write(&key, old.cli(1, &["key", "export", "--anyway"]).await.out).unwrap();

    assert_fails(new.cli(0, &["refound", "--from", &file]).await, 1, "key import");
    new.cli(0, &["key", "import", &key]).await;
    new.add(&["refound", "--even-if-running", "--from", &file]).await;
    belongings.check_player(new.client(0)).await;
    assert_eq!(news(&old, 0).await.world, new.client(0).world().id);
    succeed(&mut old, 0, &["follow"]).await;
    belongings.check(old.client(0)).await;

    new.add(&["new", "--from", &file]).await;
    assert!(new.output(1).contains("No avatar"), "{}", new.output(1));
}

#[tokio::test]
async fn a_banned_key_founds_no_successor_and_its_earlier_one_is_hidden_while_the_ban_lasts() {
    let mut world = World::of(4).await;
    world.settled(0).await;
    succeed(&mut world, 3, &["refound"]).await;
    news(&world, 0).await;
    let [two, three] = [2, 3].map(|peer| world.client(peer).player().to_string());
    crate::moderation::ok(&world, 0, &["ban", &two, &three, "--for", "1h"]).await;
    assert_eq!(world.client(0).status().await.unwrap().successors, []);
    eventually("the ban", async || world.client(2).status().await.ok().filter(|it| it.admission.is_turned_away()))
        .await;
    assert_fails(world.cli(2, &["refound"]).await, 1, "banned");
    crate::moderation::ok(&world, 0, &["unban", &three]).await;
    news(&world, 0).await;
}
