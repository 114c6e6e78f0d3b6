//! Backups of running and stopped peers, and the new worlds that are made of them.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use api::Outcome;
use rules::{Action, ItemId};
use rustix::process::Signal;
use wire::{CellId, Data};

use crate::Client;
use crate::belongings::{Belongings, gather, kind};
use crate::command_line::assert_fails;
use crate::disks::pages;
use crate::world::{World, copy_folder, eventually, fresh, save, within};

fn path(path: PathBuf) -> String {
    path.to_str().unwrap().to_owned()
}

/// Returns the file's name.
async fn back_up(world: &World, peer: usize, name: &str) -> String {
    let file = path(world.folder(peer).with_extension(name));
    let ran = world.cli(peer, &["backup", &file]).await;
    assert_eq!(ran.code, 0, "{ran:?}");
    file
}

/// Puts the key of a peer of `old` into a folder of `new`.
pub async fn move_key(old: &World, from: usize, new: &World, to: usize) {
    let file = path(old.folder(from).with_extension("key"));
    fs::write(&file, old.cli(from, &["key", "export", "--anyway"]).await.out).unwrap();
    assert_eq!(new.cli(to, &["key", "import", &file]).await.code, 0);
}

/// A new world, founded with the key of the old one's first peer.
async fn refound(old: &World, sources: &[&str]) -> World {
    let mut new = World::empty();
    move_key(old, 0, &new, 0).await;
    new.add(&[&["new", "--from"], sources].concat()).await;
    new
}

pub async fn sail(client: &Client, cell: u32) {
    save(client, Action::Sail { cell: CellId(cell) }).await;
    within("the voyage", client.until(|scene| scene.cell == CellId(cell))).await;
}

async fn carried(client: &Client) -> Vec<ItemId> {
    fresh(client).await.satchel.all().map(|item| item.id).collect()
}

#[tokio::test]
async fn a_running_peer_that_cannot_be_reached_is_not_taken_for_stopped() {
    let mut world = World::of(1).await;
    save(world.client(0), Action::Paint { data: Data(vec![7; 30].into()) }).await;
    fs::remove_file(world.folder(0).join("api.url")).unwrap();
    let file = world.folder(0).with_extension("backup");
    let ran = world.cli(0, &["backup", &path(file.clone())]).await;
    assert!(ran.code == 1 && ran.out.contains("PARTIAL") && file.exists(), "{ran:?}");
    world.kill(&[0]).await;
    back_up(&world, 0, "backup").await;
}

#[tokio::test]
async fn friends_whose_last_voter_is_gone_for_good_go_on_in_a_new_world_with_all_that_was_saved() {
    let (mut old, mut belongings) = (World::of(3).await, Belongings::default());
    let mural = Data(vec![7; 3000].into());
    for peer in 0..3 {
        belongings.say(old.client(peer), format!("{peer} sets out")).await;
        gather(old.client(peer), "driftwood").await;
        sail(old.client(peer), 7 + peer as u32 % 2).await;
    }
    save(old.client(0), Action::Paint { data: mural.clone() }).await;
    old.settled(0).await;
    for peer in 0..3 {
        belongings.say(old.client(peer), format!("{peer} has landed")).await;
    }
    // Whoever did not coordinate may not know yet that the last line is committed.
    let (invite, id) = (old.client(0).invite().await.unwrap(), old.client(0).world().id);
    old.kill(&[0, 1, 2]).await;
    let file = back_up(&old, 0, "backup").await;

    let mut new = refound(&old, &[&file, &path(old.folder(1))]).await;
    assert!(new.output(0).contains("nothing that the copies show"), "{}", new.output(0));
    assert_ne!(new.client(0).world().id, id);
    belongings.check(new.client(0)).await;
    assert_eq!(fresh(new.client(0)).await.mural, mural);
    for peer in 1..3 {
        move_key(&old, peer, &new, peer).await;
        new.join(0).await;
        belongings.check_player(new.client(peer)).await;
    }

    // It is a world like any other, and outlives its founder.
    new.settled(0).await;
    new.kill(&[0]).await;
    gather(new.client(1), "floatstone").await;
    belongings.say(new.client(1), "a new day".into()).await;
    belongings.check(new.client(2)).await;

    let new_invite = new.client(1).invite().await.unwrap();
    old.start(0, &["join", &new_invite]);
    old.reconnect_in_successor(0).await;
    belongings.check_player(old.client(0)).await;
    assert_fails(new.cli(0, &["join", &invite]).await, 1, "another world");
    assert_fails(new.cli(5, &["new", "--from", &file, &path(new.folder(0))]).await, 1, "worlds never mix");
}

#[tokio::test]
async fn a_backup_misses_nothing_that_was_saved_before_it_though_players_keep_crossing() {
    let world = World::of(4).await;
    for peer in 0..4 {
        gather(world.client(peer), "driftwood").await;
    }
    let roam = async |peer: usize| {
        for step in 0.. {
            sail(world.client(peer), 10 + (step + peer as u32) % 3).await;
        }
    };
    let back_up_thrice = async {
        let mut backups = Vec::new();
        for name in ["a", "b", "c"] {
            save(world.client(0), Action::Say { text: name.into() }).await;
            backups.push((name, back_up(&world, 1, name).await));
        }
        backups
    };
    let mut items = BTreeSet::new();
    for peer in 0..4 {
        items.extend(carried(world.client(peer)).await);
    }
    let backups = tokio::select! {
        backups = back_up_thrice => backups,
        _ = futures_util::future::join_all((1..4).map(roam)) => unreachable!(),
    };

    for (said, file) in backups {
        let new = refound(&world, &[&file]).await;
        let scene = fresh(new.client(0)).await;
        assert_eq!(scene.view.chat.last().unwrap().text, said);
        let (mut avatars, mut found) = (0, Vec::new());
        for cell in [scene.cell, CellId(10), CellId(11), CellId(12)] {
            let ledger = eventually("an audit", async || new.client(0).audit(cell).await.ok()).await.ledger;
            avatars += ledger.avatars.len();
            found.extend(ledger.items.iter().map(|(item, _)| item.id));
        }
        found.sort();
        assert_eq!((avatars, found), (4, Vec::from_iter(items.clone())));
    }
}

#[tokio::test]
async fn a_backup_is_whole_though_a_coordinator_dies_as_it_begins() {
    let (mut world, mut belongings) = (World::of(5).await, Belongings::default());
    for peer in 0..5 {
        sail(world.client(peer), 7 + peer as u32 % 2).await;
        gather(world.client(peer), "driftwood").await;
    }
    let victim = world.number_of(world.settled(0).await.coordinator.unwrap());
    for peer in 0..5 {
        belongings.say(world.client(peer), format!("{peer} has landed")).await;
    }
    world.kill(&[victim]).await;
    let file = back_up(&world, (victim + 1) % 5, "backup").await;
    belongings.check(refound(&world, &[&file]).await.client(0)).await;
}

#[tokio::test]
async fn an_old_copy_of_one_cell_beside_a_new_copy_of_another_gives_no_item_beside_what_it_became() {
    let mut world = World::of(1).await;
    let (me, start) = (world.client(0).clone(), fresh(world.client(0)).await.cell);
    gather(&me, "driftwood").await;
    gather(&me, "driftwood").await;
    let (earlier, driftwood) = (back_up(&world, 0, "earlier").await, carried(&me).await);
    sail(&me, 7).await;
    save(&me, Action::Craft { kind: kind("plank") }).await;
    let plank = carried(&me).await;
    let later = back_up(&world, 0, "later").await;
    world.stop(0, Signal::TERM).await;

    // The same, from a peer that had no room for the cell where the driftwood was gathered.
    let (whole, partial) =
        (store::Source::open(later.as_ref(), &rules::Driftmoor).unwrap(), format!("{later}-partial"));
    let others = whole.snapshots.into_iter().filter(|snapshot| snapshot.cell != start).collect();
    store::Draft::create(partial.as_ref()).unwrap().finish(rules::id(), whole.world, others).unwrap();

    let mut refused = World::empty();
    move_key(&world, 0, &refused, 0).await;
    for command in [&["new", "--from", &partial][..], &["refound", "--from", &partial]] {
        let ran = refused.cli(0, command).await;
        assert!(ran.code == 1 && ran.err.contains("not a whole world") && ran.err.contains("--partial"), "{ran:?}");
        assert_eq!(store::read_profile(&refused.folder(0), &rules::Driftmoor).unwrap().map(|it| it.world), None);
    }
    refused.add(&["new", "--partial", "--from", &partial]).await;
    assert!(refused.output(0).contains("Missing"), "{}", refused.output(0));

    let cut = refound(&world, &[&earlier, &partial]).await;
    assert!(cut.output(0).lines().any(|line| line.starts_with("Set back")), "{}", cut.output(0));
    assert_eq!(carried(cut.client(0)).await, driftwood);

    for (sources, report) in
        [(&[&*earlier, &partial, "--newest"][..], "Outdated"), (&[&partial, "--newest"], "Missing")]
    {
        let new = refound(&world, sources).await;
        let output = new.output(0);
        assert!(output.lines().any(|line| line.starts_with(report) && line.contains(&start.to_string())), "{output}");
        assert_eq!(carried(new.client(0)).await, plank);
        let ledger = eventually("an audit", async || new.client(0).audit(start).await.ok()).await.ledger;
        assert_eq!((ledger.avatars, ledger.items), (vec![], vec![]));

        sail(new.client(0), start.0).await;
        gather(new.client(0), "driftwood").await;
        assert!(carried(new.client(0)).await[1].serial > 2, "the name of an item that was used up is given out again");
    }
}

#[tokio::test]
async fn a_damaged_backup_or_folder_gets_a_clear_error_and_changes_nothing() {
    let mut world = World::of(1).await;
    gather(world.client(0), "driftwood").await;
    let (sound, damaged) = (back_up(&world, 0, "sound").await, back_up(&world, 0, "damaged").await);
    let mut bytes = fs::read(&sound).unwrap();
    bytes[100] ^= 1;
    fs::write(&damaged, &bytes).unwrap();
    assert_fails(world.cli(1, &["new", "--from", &sound, &damaged]).await, 1, "0.damaged is damaged");

    let key = path(world.folder(0).join(store::KEY_FILE));
    assert_fails(world.cli(1, &["new", "--from", &key]).await, 1, "neither a backup nor");
    assert_fails(world.cli(0, &["backup", &key]).await, 1, "is no backup, so it was not replaced");
    assert_fails(world.cli(1, &["backup", &sound]).await, 1, "holds no world");

    world.stop(0, Signal::TERM).await;
    assert_fails(world.cli(0, &["new", "--from", &sound]).await, 1, "already holds a world");
    let log = world.folder(0).join(store::LOG_FILE);
    bytes = fs::read(&log).unwrap();
    bytes[200] ^= 1;
    fs::write(&log, &bytes).unwrap();
    assert_fails(world.cli(0, &["backup", &sound]).await, 1, "log is damaged");
    assert!(!world.folder(1).exists() && fs::read(&log).unwrap() == bytes);
    store::Source::open(sound.as_ref(), &rules::Driftmoor).unwrap();
}

#[tokio::test]
async fn a_backup_is_replaced_only_by_one_that_has_all_of_it() {
    let mut world = World::of(1).await;
    let say = async |world: &World, text: &str| save(world.client(0), Action::Say { text: text.into() }).await;
    let (old, file) = (world.folder(0).with_extension("old"), back_up(&world, 0, "backup").await);
    world.stop(0, Signal::TERM).await;
    copy_folder(&world.folder(0), &old);
    world.start(0, &["run"]);
    say(&world, "irreplaceable").await;
    back_up(&world, 0, "backup").await;
    world.stop(0, Signal::TERM).await;
    let whole = fs::read(&file).unwrap();

    copy_folder(&old, &world.folder(0));
    assert_fails(world.cli(0, &["backup", &file]).await, 1, "was not replaced");

    // Nor once the restored folder has gone further, by another way.
    world.hide_the_copy(0);
    world.start(0, &["run"]);
    eventually("the peer to start", async || world.client(0).status().await.ok()).await;
    let client = Client::in_folder(world.folder(0)).await.unwrap();
    for line in 0..40 {
        save(&client, Action::Say { text: line.to_string() }).await;
    }
    assert_fails(world.cli(0, &["backup", &file]).await, 1, "was not replaced");
    assert_fails(World::of(1).await.cli(0, &["backup", &file]).await, 1, "another world");
    assert!(fs::read(&file).unwrap() == whole);
}

#[tokio::test]
async fn a_backup_keeps_the_writings_of_a_page_that_has_since_been_damaged() {
    let mut world = World::of(1).await;
    let (client, cell) = (world.client(0).clone(), fresh(world.client(0)).await.cell);
    save(&client, Action::Write { data: Data("irreplaceable".into()) }).await;
    let while_open = back_up(&world, 0, "open").await;
    while fresh(&client).await.view.pages.is_empty() {
        save(&client, Action::Write { data: Data(vec![7; 16_000].into()) }).await;
    }
    let (once_sealed, page) = (back_up(&world, 0, "sealed").await, pages(&client, cell).await[0]);
    eventually("the page to be in a checkpoint, and no longer in any entry", async || {
        save(&client, Action::Write { data: Data(vec![8; 16_000].into()) }).await;
        let mut copies = store::Source::open(&world.folder(0), &rules::Driftmoor).ok()?.snapshots.into_iter();
        copies.all(|copy| copy.cell != cell || copy.chunks().contains(&page)).then_some(())
    })
    .await;
    world.stop(0, Signal::TERM).await;
    let _ = fs::remove_dir_all(world.folder(0).join(store::COPIES_DIR));
    fs::write(store::Chunks::of(&world.folder(0)).path(page.hash), "damaged").unwrap();

    let whole = fs::read(&while_open).unwrap();
    assert_fails(world.cli(0, &["backup", &while_open]).await, 1, "was not replaced");
    assert!(fs::read(&while_open).unwrap() == whole);
    back_up(&world, 0, "sealed").await;
    assert!(store::Source::open(once_sealed.as_ref(), &rules::Driftmoor).unwrap().chunk(page.hash).unwrap().is_some());
    // A file that lacks the page already has nothing to lose.
    back_up(&world, 0, "lacking").await;
    back_up(&world, 0, "lacking").await;
}

#[tokio::test]
async fn a_backup_goes_where_a_symbolic_link_leads() {
    let world = World::of(1).await;
    let [link, target] = ["link", "elsewhere"].map(|name| world.folder(0).with_extension(name));
    std::os::unix::fs::symlink("0.elsewhere", &link).unwrap();
    for _ in 0..2 {
        back_up(&world, 0, "link").await;
        assert!(link.is_symlink());
        store::Source::open(&target, &rules::Driftmoor).unwrap();
    }
}

#[tokio::test]
async fn a_founding_that_fails_leaves_no_world_and_can_be_repeated() {
    let old = World::of(1).await;
    for cell in 3..30 {
        sail(old.client(0), cell).await;
    }
    let (file, mut new) = (back_up(&old, 0, "backup").await, World::empty());
    let folder = path(new.folder(0));
    let cramped = format!(
        "ulimit -f 12; exec {} new --from {file} --dir {folder} --marks {folder}.marks --listen 127.0.0.1:0",
        env!("CARGO_BIN_EXE_driftmoor")
    );
    let mut shell = tokio::process::Command::new("sh");
    assert!(!within("a full disk", shell.args(["-c", &cramped]).kill_on_drop(true).status()).await.unwrap().success());
    assert!(!new.folder(0).join(store::PROFILE_FILE).exists());
    new.add(&["new", "--from", &file]).await;

    let mut new = World::empty();
    let obstacle = new.folder(0).join(store::CHUNKS_DIR);
    fs::create_dir(new.folder(0)).and_then(|()| fs::write(&obstacle, "")).unwrap();
    assert_eq!(new.cli(0, &["new", "--local"]).await.code, 1);
    assert!(!new.folder(0).join(store::PROFILE_FILE).exists());
    fs::remove_file(obstacle).unwrap();
    new.add(&["new", "--local"]).await;
    new.kill(&[0]).await;
    new.start(0, &["run"]);
    gather(new.client(0), "driftwood").await;
}

#[tokio::test]
async fn a_backup_of_a_world_that_waits_says_that_it_is_partial() {
    let mut world = World::of(3).await;
    gather(world.client(0), "driftwood").await;
    let items = carried(world.client(0)).await;
    world.settled(0).await;
    world.kill(&[1, 2]).await;
    let refused =
        async || matches!(world.client(0).act(Action::Walk { to: rules::Spot::CENTRE }).await, Outcome::Refused { .. });
    eventually("the cell to wait", async || refused().await.then_some(())).await;

    let file = path(world.folder(0).with_extension("backup"));
    let ran = world.cli(0, &["backup", &file]).await;
    assert!(ran.code == 1 && ran.out.contains("PARTIAL"), "{ran:?}");
    assert_eq!(carried(refound(&world, &[&file]).await.client(0)).await, items);
}

#[tokio::test]
async fn among_thirty_friends_each_folder_alone_has_the_whole_world() {
    const FRIENDS: usize = 30;
    let (mut world, mut belongings) = (World::of(FRIENDS).await, Belongings::default());
    let mural = Data(vec![7; 3000].into());
    for peer in 0..FRIENDS {
        sail(world.client(peer), 7 + peer as u32 % 10).await;
        gather(world.client(peer), "driftwood").await;
    }
    save(world.client(0), Action::Paint { data: mural.clone() }).await;
    for peer in 0..FRIENDS {
        belongings.say(world.client(peer), format!("{peer} has landed")).await;
    }

    let has_it_all = |peer| {
        let source = store::Source::open(&world.folder(peer), &rules::Driftmoor).unwrap();
        let survey = peer::backup::Survey::of(&rules::Driftmoor, source.world, &source.snapshots).unwrap();
        let new = survey.refound(source.world, |hash| source.chunk(hash).unwrap().is_some());
        let says = |cell| wire::decode::<rules::View>(&new.audit(cell)?.view).ok().map(|view| view.chat.len());
        new.losses == Default::default() && belongings.chat.iter().all(|(&cell, said)| says(cell) == Some(said.len()))
    };
    for peer in 0..FRIENDS {
        eventually("a copy of everything", async || has_it_all(peer).then_some(())).await;
    }
    let hosts_it = async |peer| world.client(peer).status().await.unwrap().hosted.iter().any(|it| it.cell == CellId(7));
    let mut outsider = 0;
    while hosts_it(outsider).await {
        outsider += 1;
    }
    let running = back_up(&world, outsider, "running").await;
    world.kill(&world.running()).await;

    for file in [running, back_up(&world, outsider, "stopped").await] {
        let new = refound(&world, &[&file]).await;
        belongings.check(new.client(0)).await;
        assert_eq!(fresh(new.client(0)).await.mural, mural);
    }
}

#[tokio::test]
async fn a_running_peer_whose_folder_has_no_cell_backs_up_the_whole_world() {
    let (old, mut belongings) = (World::of(1).await, Belongings::default());
    gather(old.client(0), "driftwood").await;
    belongings.say(old.client(0), "hosted elsewhere".into()).await;
    fs::create_dir_all(old.folder(1)).unwrap();
    for name in [store::KEY_FILE, store::PROFILE_FILE, client::URL_FILE] {
        fs::copy(old.folder(0).join(name), old.folder(1).join(name)).unwrap();
    }
    let new = refound(&old, &[&back_up(&old, 1, "whole").await]).await;
    belongings.check(new.client(0)).await;
}

#[tokio::test]
async fn a_lone_voters_world_is_founded_anew_from_its_damaged_log_before_or_after_that_is_set_aside() {
    let (mut old, mut belongings) = (World::of(1).await, Belongings::default());
    gather(old.client(0), "driftwood").await;
    belongings.say(old.client(0), "before the damage".into()).await;
    old.stop(0, Signal::TERM).await;
    let (folder, log) = (old.folder(0), old.folder(0).join(store::LOG_FILE));
    let mut bytes = fs::read(&log).unwrap();
    bytes[30] ^= 1;
    fs::write(&log, &bytes).unwrap();
    let _ = fs::remove_dir_all(folder.join(store::COPIES_DIR));

    for is_set_aside in [false, true] {
        if is_set_aside {
            old.start(0, &["run"]);
            eventually("the peer to start", async || old.client(0).status().await.ok()).await;
            assert!(old.cli(0, &["doctor"]).await.out.contains("refound --dir"));
        }
        let new = refound(&old, &[&path(folder.clone())]).await;
        belongings.check(new.client(0)).await;
        assert!(new.output(0).contains("Damaged"), "{}", new.output(0));
    }

    old.stop(0, Signal::TERM).await;
    let new = refound(&old, &[&back_up(&old, 0, "after the damage").await]).await;
    belongings.check(new.client(0)).await;
}
