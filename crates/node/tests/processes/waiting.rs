//! Whoever cannot play is told for whom they wait, and is shown what they last saw.

use rules::Action;
use rustix::process::Signal;

use crate::belongings::gather;
use crate::world::{World, eventually, fresh, save};

fn words(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// The names of those whom the player's cell lacks, and how many of them it needs.
async fn awaited(world: &World, peer: usize) -> Option<(u32, Vec<String>)> {
    let waiting = world.client(peer).status().await.ok()?.waiting.into_iter().find(|it| it.stops_play)?;
    let names: Option<Vec<_>> = waiting.absent.iter().map(|it| it.last_seen.and(it.name.clone())).collect();
    names.map(|mut names| {
        (waiting.needed, {
            names.sort();
            names
        })
    })
}

/// `look`, `status` and `doctor` all say it, and `look` shows the driftwood that was gathered.
async fn assert_told(world: &World, peer: usize, names: &[&str]) {
    for (command, code) in [("look", 0), ("status", 0), ("doctor", 1)] {
        let ran = world.cli(peer, &[command]).await;
        let said = words(&ran.out);
        let is_named = |name: &&str| said.contains(&format!("{name} (last seen "));
        assert!(ran.code == code && said.contains("Play starts by itself") && names.iter().all(is_named), "{ran:?}");
        assert!(!said.contains("firewall"), "{ran:?}");
        assert!(command != "look" || said.contains("STALE") && said.contains("1 driftwood"), "{ran:?}");
    }
}

/// Names are swapped and saved in the background. This waits until the peer would know them after a power cut.
async fn remembered(world: &World, peer: usize, names: &[&str]) {
    let has = |log: &[u8], name: &str| log.windows(name.len()).any(|bytes| bytes == name.as_bytes());
    eventually("names to be saved", async || {
        let mut records = store::Records::default();
        records.extend(store::Tail::of(&world.folder(peer)).poll().unwrap().edits);
        let friends = records.0.get(&peer::stored::friends_key())?;
        names.iter().all(|name| has(friends, name)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_player_whose_friends_vanish_is_told_their_names_even_after_a_reboot_and_plays_when_they_return() {
    let mut world = World::of(3).await;
    gather(world.client(0), "driftwood").await;
    save(world.client(1), Action::Rename { name: "Bo the Bold".into() }).await;
    world.settled(0).await;
    remembered(&world, 0, &["Bo the Bold", "P2"]).await;
    assert_eq!(world.client(0).status().await.unwrap().waiting, []);

    world.kill(&[1, 2]).await;
    let both = vec!["Bo the Bold".to_owned(), "P2".into()];
    // It looks just like a lost network, during which either of them may have left last.
    eventually("both to be awaited", async || (awaited(&world, 0).await? == (2, both.clone())).then_some(())).await;
    assert_told(&world, 0, &["Bo the Bold", "P2"]).await;

    world.kill(&[0]).await;
    world.forget_marks();
    world.start(0, &["run"]);
    assert_eq!(eventually("anybody to be awaited", async || awaited(&world, 0).await).await, (2, both));
    assert_told(&world, 0, &["Bo the Bold", "P2"]).await;

    world.start(1, &["run"]);
    eventually("the last to be awaited", async || (awaited(&world, 0).await? == (1, vec!["P2".into()])).then_some(()))
        .await;
    world.start(2, &["run"]);
    assert_eq!(fresh(world.client(0)).await.satchel.items.len(), 1);
    eventually("nothing to wait", async || world.client(0).status().await.ok()?.waiting.is_empty().then_some(())).await;
}

#[tokio::test]
async fn one_who_said_goodbye_first_and_comes_back_alone_is_told_who_left_last() {
    let mut world = World::of(2).await;
    gather(world.client(0), "driftwood").await;
    world.settled(0).await;
    remembered(&world, 0, &["P1"]).await;
    world.stop(0, Signal::TERM).await;
    world.stop(1, Signal::TERM).await;

    world.start(0, &["run"]);
    assert_eq!(eventually("anybody to be awaited", async || awaited(&world, 0).await).await, (1, vec!["P1".into()]));
    assert_told(&world, 0, &["P1"]).await;
    assert_eq!(world.look(0).await.unwrap()["waiting"][0]["absent"][0]["name"], "P1");
    world.start(1, &["run"]);
    save(world.client(0), Action::Say { text: "there you are".into() }).await;
}

#[tokio::test]
async fn a_newcomer_is_told_the_name_of_a_voter_whom_it_has_never_met() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    remembered(&world, 0, &["P1", "P2"]).await;
    world.kill(&[1, 2]).await;
    let invite = world.client(0).invite().await.unwrap();
    let _newcomer = world.spawn(3, &["join", &invite, "--listen", "127.0.0.1:0"]);
    eventually("look to say who is needed", async || {
        let ran = world.cli(3, &["look"]).await;
        let said = words(&ran.err);
        (ran.code == 1 && said.contains("P1 (last seen ") && said.contains("P2 (last seen ")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_doctor_finds_nothing_when_the_only_guest_has_said_goodbye() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    eventually("the guest to be missed", async || {
        let status = world.client(0).status().await.ok()?;
        (status.partners == status.partners_down && status.waiting.is_empty()).then_some(())
    })
    .await;
    save(world.client(0), Action::Say { text: "alone again".into() }).await;
    let ran = world.cli(0, &["doctor"]).await;
    assert!(ran.code == 0 && !ran.out.contains("firewall"), "{ran:?}");
}
