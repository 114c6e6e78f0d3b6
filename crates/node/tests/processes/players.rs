//! Where a player starts, and how one key keeps one avatar.

use std::fs;

use api::{Outcome, Refusal};
use rules::Action;
use rustix::process::Signal;
use wire::CellId;

use crate::belongings::{Belongings, gather};
use crate::command_line::assert_fails;
use crate::world::{World, eventually, fresh, save, within};

#[tokio::test]
async fn a_newcomer_starts_beside_the_inviter_or_else_where_the_invite_was_made() {
    let mut world = World::of(5).await;
    let inviter = world.client(1).clone();
    let sail = async |cell| {
        save(&inviter, Action::Sail { cell }).await;
        within("the voyage", inviter.until(|scene| scene.cell == cell)).await;
    };
    sail(CellId(7)).await;
    let invite = inviter.invite().await.unwrap();
    sail(CellId(8)).await;

    let newcomer = world.add(&["join", &invite]).await;
    let scene = fresh(world.client(newcomer)).await;
    assert_eq!(scene.cell, CellId(8));
    assert!(scene.view.slot_of(inviter.player()).is_some());

    world.settled(0).await;
    world.kill(&[1]).await;
    let latecomer = world.add(&["join", &invite]).await;
    assert_eq!(fresh(world.client(latecomer)).await.cell, CellId(7));
}

#[tokio::test]
async fn a_key_is_not_exported_from_a_folder_that_the_world_waits_for() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    world.stop(0, Signal::TERM).await;
    assert_fails(world.cli(0, &["key", "export"]).await, 1, "hands the vote on");
    assert_eq!(world.cli(0, &["key", "export", "--anyway"]).await.code, 0);
    assert_eq!(world.cli(1, &["key", "export"]).await.code, 0);
}

#[tokio::test]
async fn an_exported_key_carries_on_with_the_same_avatar_on_another_machine() {
    let (mut world, mut belongings) = (World::of(5).await, Belongings::default());
    gather(world.client(1), "driftwood").await;
    save(world.client(1), Action::Sail { cell: CellId(7) }).await;
    for peer in 0..5 {
        belongings.say(world.client(peer), format!("{peer} was here")).await;
    }
    world.settled(0).await;

    let file = world.folder(1).with_extension("key");
    let import = ["key", "import", file.to_str().unwrap()];
    fs::write(&file, world.cli(1, &["key", "export"]).await.out).unwrap();
    assert_eq!(world.cli(5, &import).await.code, 0);
    assert_fails(world.cli(5, &import).await, 1, "already belongs to a player");
    assert_fails(world.cli(6, &["key", "import"]).await, 1, "not a key");
    assert_fails(world.cli(6, &["key", "export"]).await, 1, "holds no world");

    let moved = world.join(0).await;
    assert_eq!(world.client(moved).player(), world.client(1).player());
    belongings.check_player(world.client(moved)).await;
    let elsewhere = Outcome::Refused { why: Refusal::PlayingElsewhere };
    let told = async || (world.client(1).act(Action::Gather { node: None }).await == elsewhere).then_some(());
    eventually("the old machine to be told", told).await;

    world.kill(&[1]).await;
    belongings.say(world.client(moved), "from the new machine".into()).await;
    assert_eq!(fresh(world.client(moved)).await.satchel.items.len(), 1);
    belongings.check(world.client(0)).await;
}
