//! A cell whose voters are never online together again.

use api::Thaw;
use rules::Action;
use wire::CellId;

use crate::belongings::{Belongings, gather};
use crate::world::{World, eventually, fresh, save};

/// Waits until the player's peer tells of this many promises, and returns those whom it says are missing.
async fn promised(world: &World, player: usize, count: u32) -> Vec<usize> {
    let mut absent = eventually(&format!("{count} promises"), async || {
        let waiting = world.client(player).status().await.ok()?.waiting.into_iter().find(|it| it.stops_play)?;
        matches!(waiting.thaw?, Thaw { promised, .. } if promised == count && waiting.needed == 6 - count)
            .then(|| Vec::from_iter(waiting.absent.iter().map(|friend| world.number_of(friend.peer))))
    })
    .await;
    absent.sort();
    absent
}

#[tokio::test]
async fn a_frozen_cell_resumes_with_everything_once_six_voters_have_each_been_online() {
    let mut world = World::founded_with(&["--thaws"], 20).await;
    // The first cells have the root's voters, and the players' keys decide which those are. This one is born among twenty.
    let mut born = Vec::new();
    for peer in world.running() {
        born.extend(world.client(peer).status().await.unwrap().hosted.iter().map(|it| it.cell));
    }
    let (cell, travellers) = ((7..).map(CellId).find(|cell| !born.contains(cell)).unwrap(), 10..20);
    for peer in travellers.clone() {
        save(world.client(peer), Action::Sail { cell }).await;
        eventually("a landing", async || (fresh(world.client(peer)).await.cell == cell).then_some(())).await;
    }
    let scene = world.settled(travellers.start).await;
    let mut voters: Vec<_> = scene.voters.iter().map(|voter| world.number_of(*voter)).collect();
    let player = travellers.clone().find(|peer| !voters.contains(peer)).unwrap();
    let mut belongings = Belongings::default();
    gather(world.client(player), "driftwood").await;
    for peer in travellers {
        belongings.say(world.client(peer), format!("P{peer} was here")).await;
    }

    // Those go first whom the root can best spare, since it is the custodian.
    let mut of_root = Vec::new();
    for &voter in &voters {
        let hosted = world.client(voter).status().await.unwrap().hosted;
        of_root.extend(hosted.iter().any(|it| it.cell == CellId(0)).then_some(voter));
    }
    voters.sort_by_key(|voter| of_root.contains(voter));
    let (gone, survivors) = voters.split_at_mut(5);
    gone.sort();
    world.kill(gone).await;
    assert_eq!(promised(&world, player, 4).await, gone);
    let status = world.cli(player, &["status"]).await.out;
    assert!(status.split_whitespace().collect::<Vec<_>>().join(" ").contains("together or not"), "{status}");
    for &survivor in &*survivors {
        world.stop(survivor, rustix::process::Signal::TERM).await;
    }

    world.forget_marks();
    world.start(gone[0], &["run"]);
    assert_eq!(promised(&world, player, 5).await, gone[1..]);
    world.kill(&gone[..1]).await;
    world.start(gone[1], &["run"]);
    let after = fresh(world.client(player)).await;
    assert!(after.epoch > scene.epoch);
    world.kill(&gone[1..2]).await;
    belongings.say(world.client(player), "and we are back".into()).await;
    belongings.check(world.client(player)).await;
}
