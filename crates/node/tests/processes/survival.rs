//! A world outlives its hosts.

use std::fs;
use std::time::Duration;

use api::Scene;
use futures_util::future::join_all;
use rules::{Action, Direction};
use rustix::process::Signal;

use crate::Client;
use crate::belongings::{Belongings, gather, kind};
use crate::scribe::Scribe;
use crate::world::{World, eventually, fresh, save, within};

const PEERS: usize = 14;
const BETWEEN_KILLS: Duration = Duration::from_secs(3);

/// A plank is crafted and traded for floatstone, and its new owner crosses a border with it.
async fn play_as_a_pair(crafter: &Client, trader: &Client, turn: usize) {
    gather(crafter, "driftwood").await;
    gather(crafter, "driftwood").await;
    gather(trader, "floatstone").await;
    save(crafter, Action::Craft { kind: kind("plank") }).await;
    let plank =
        within("a plank", crafter.until(|scene| scene.satchel.count(kind("plank")) == 1)).await.satchel.items[0];
    save(crafter, Action::Offer { to: Some(trader.player()), give: vec![plank.id], want: vec![kind("floatstone")] })
        .await;

    let Scene { view, tick, cell, .. } = fresh(trader).await;
    let from = view.slot_of(crafter.player()).unwrap();
    save(trader, Action::Accept { from, offer: view.offer(from, tick).unwrap().id }).await;

    let shape = wire::World::new([0; 32], 0, trader.world().cells);
    let mut ways = Direction::ALL.into_iter().cycle().skip(turn);
    let (direction, next) = ways.find_map(|way| Some((way, rules::neighbour(&shape, cell, way)?))).unwrap();
    save(trader, Action::Cross { direction }).await;
    assert_eq!(within("the next cell", trader.until(|scene| scene.cell == next)).await.satchel.items, [plank]);
}

/// Even peers are left in the first cell, and odd ones in its neighbours.
async fn lived_in_world() -> (World, Belongings) {
    let world = World::of(PEERS).await;
    join_all((0..PEERS / 2).map(|pair| play_as_a_pair(world.client(2 * pair), world.client(2 * pair + 1), pair))).await;
    let mut belongings = Belongings::default();
    for peer in 0..PEERS {
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    assert!(belongings.avatars.values().all(|(_, items)| items.len() == 1));
    (world, belongings)
}

/// Some voters of the first cell, and a player in it who is none of them.
async fn victims(world: &World, count: usize, with_coordinator: bool) -> (Vec<usize>, usize) {
    let scene = world.settled(0).await;
    let coordinator = world.number_of(scene.coordinator.unwrap());
    let voters = scene.voters.iter().map(|id| world.number_of(*id));
    let mut victims: Vec<_> = voters.filter(|voter| *voter != coordinator).take(count).collect();
    if with_coordinator {
        victims[0] = coordinator;
    }
    let player = (0..PEERS).step_by(2).find(|peer| !victims.contains(peer)).unwrap();
    (victims, player)
}

#[tokio::test]
async fn every_item_and_word_outlives_all_of_the_original_peers() {
    let (mut world, mut belongings) = lived_in_world().await;
    let cell = world.settled(0).await.cell;
    let first_newcomer = world.join(0).await;
    belongings.say(world.client(first_newcomer), "the first newcomer".into()).await;
    let mut scribe = Scribe::start(world.client(first_newcomer));

    for original in 0..PEERS {
        let next_kill = tokio::time::Instant::now() + BETWEEN_KILLS;
        world.kill(&[original]).await;
        let newcomer = world.join(original + 1).await;
        gather(world.client(newcomer), "floatstone").await;
        belongings.say(world.client(newcomer), format!("{newcomer} came later")).await;
        tokio::time::sleep_until(next_kill).await;
    }

    let newest = world.client(2 * PEERS).clone();
    scribe.progress().await;
    scribe.check(&newest, cell).await;
    belongings.check(&newest).await;

    // Everybody whom the founder knew is gone, so it needs an invite to find its own world.
    world.start(0, &["join", &newest.invite().await.unwrap()]);
    belongings.check_player(world.client(0)).await;
}

#[tokio::test]
async fn writes_go_on_when_four_of_nine_voters_die_at_once_with_the_coordinator() {
    let (mut world, belongings) = lived_in_world().await;
    let (victims, player) = victims(&world, 4, true).await;
    let before = fresh(world.client(player)).await;
    let mut scribe = Scribe::start(world.client(player));
    scribe.progress().await;

    world.kill(&victims).await;
    scribe.progress().await;
    assert!(world.settled(player).await.epoch > before.epoch);
    scribe.check(world.client(player), before.cell).await;
    belongings.check(world.client(player)).await;
}

#[tokio::test]
async fn a_cell_refuses_writes_without_five_of_nine_voters_and_resumes_when_they_return() {
    let (mut world, mut belongings) = lived_in_world().await;
    for with_coordinator in [true, false] {
        let (victims, player) = victims(&world, 5, with_coordinator).await;
        let cell = fresh(world.client(player)).await.cell;
        let mut scribe = Scribe::start(world.client(player));
        scribe.progress().await;

        world.kill(&victims).await;
        let look = eventually("any answer to a look", async || world.look(player).await).await;
        assert_eq!(look["stale"], true);
        assert_eq!(look["chat"].as_array().unwrap().len(), belongings.chat[&cell].len());
        within("the subscription to be marked", world.client(player).until(|scene| scene.stale.is_some())).await;
        let refused = world.cli(player, &["act", "say", "never saved"]).await;
        assert_eq!(refused.code, 3, "{refused:?}");

        victims.iter().for_each(|victim| world.start(*victim, &["run"]));
        scribe.progress().await;
        within("the mark to go", world.client(player).until(|scene| scene.stale.is_none())).await;
        belongings.say(world.client(player), "it is back".into()).await;
        scribe.check(world.client(player), cell).await;
        belongings.check(world.client(player)).await;
    }
}

#[tokio::test]
async fn the_world_is_intact_after_every_peer_crashes_and_after_every_machine_reboots() {
    let (mut world, belongings) = lived_in_world().await;
    let cell = fresh(world.client(0)).await.cell;
    let mut scribe = Scribe::start(world.client(0));
    let everybody = world.running();
    for reboot in [false, true] {
        scribe.progress().await;
        world.kill(&everybody).await;
        if reboot {
            world.forget_marks();
        }
        everybody.iter().for_each(|peer| world.start(*peer, &["run"]));
        join_all(everybody.iter().map(|peer| belongings.check_player(world.client(*peer)))).await;
        belongings.check(world.client(1)).await;
    }
    scribe.progress().await;
    scribe.check(world.client(1), cell).await;
}

#[tokio::test]
async fn a_player_whose_log_is_damaged_or_gone_comes_back_to_their_things() {
    let (mut world, belongings) = lived_in_world().await;
    world.settled(0).await;
    world.kill(&[1, 2]).await;
    let [damaged, gone] = [1, 2].map(|peer| world.folder(peer).join(store::LOG_FILE));
    let mut bytes = fs::read(&damaged).unwrap();
    bytes[100] ^= 1;
    fs::write(&damaged, bytes).unwrap();
    fs::remove_file(gone).unwrap();

    for peer in [1, 2] {
        world.start(peer, &["run"]);
        belongings.check_player(world.client(peer)).await;
    }
    assert!(world.log(1).contains("the log is damaged"));
    world.settled(0).await;
    belongings.check(world.client(1)).await;
}

#[tokio::test]
async fn a_coordinator_that_is_asked_to_stop_hands_over() {
    let (mut world, belongings) = lived_in_world().await;
    for signal in [Signal::TERM, Signal::INT] {
        let player = (0..PEERS).step_by(2).find(|peer| world.running().contains(peer)).unwrap();
        let before = world.settled(player).await;
        let coordinator = world.number_of(before.coordinator.unwrap());
        assert!(world.stop(coordinator, signal).await.success());

        let successor = peer::Note::Elected { cell: before.cell, epoch: before.epoch.next(), handover: true };
        let line = serde_json::to_string(&successor).unwrap();
        eventually("a handover", async || (0..PEERS).find(|peer| world.log(*peer).contains(&line))).await;
    }
    belongings.check(world.client(world.running()[0])).await;
}

#[tokio::test]
async fn closing_the_terminal_says_goodbye_so_that_a_world_of_two_goes_on() {
    // A peer leaves the signal alone if it was started with it ignored, as it would be if these tests were.
    let _heeded = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()).unwrap();
    let mut world = World::of(2).await;
    world.kill(&[0]).await;
    world.start_unheard(0);
    world.settled(1).await;
    assert!(world.stop(0, Signal::HUP).await.success());
    save(world.client(1), Action::Say { text: "alone".into() }).await;
}
