//! What a successor and a backup keep beside the cells, and what they must not.

use std::fs;
use std::time::{Duration, Instant};

use api::Admission;
use rustix::process::Signal;

use crate::command_line::assert_fails;
use crate::losses::{refound_as, until_contacts_are_stored};
use crate::moderation::ok;
use crate::successors::{news, say, succeed};
use crate::world::{World, eventually, fresh, save};

pub fn file(world: &World, name: &str) -> String {
    world.folder(0).with_file_name(name).to_str().unwrap().to_owned()
}

async fn until_admission(world: &World, peer: usize, is_it: fn(&Admission) -> bool) {
    let admission = async || Some(world.client(peer).status().await.ok()?.admission).filter(is_it);
    eventually("a change of standing", admission).await;
}

/// Peer 1 has deposed the founder's stolen key while the others were away, and has stopped. Returns its id too.
async fn after_an_unheard_takeover() -> (World, wire::PlayerId) {
    let mut world = World::of(3).await;
    let (key, heir) = (file(&world, "recovery.txt"), world.client(1).player());
    ok(&world, 0, &["recovery", "new", &key]).await;
    eventually("the news", async || world.client(1).moderate(None).await.ok()?.recovery_key).await;
    world.settled(0).await;
    world.kill(&[0, 2]).await;
    ok(&world, 1, &["recovery", "use", "--stolen", &key]).await;
    world.stop(1, Signal::TERM).await;
    (world, heir)
}

#[tokio::test]
#[should_panic(expected = "known issue U5: the stolen key is the founder again")]
async fn a_takeover_holds_in_a_successor_that_its_signer_follows() {
    let (mut world, heir) = after_an_unheard_takeover().await;
    let stolen = world.client(0).player();
    world.start(2, &["refound"]);
    world.reconnect_in_successor(2).await;
    world.start(1, &["follow"]);
    world.reconnect_in_successor(1).await;
    say(&world, 1, "in the successor").await;
    world.settled(1).await;
    let founder = eventually("the staff", async || world.client(1).moderate(None).await.ok()?.founder).await;
    assert!(founder != stolen, "known issue U5: the stolen key is the founder again");
    assert_eq!(founder, heir);
}

#[tokio::test]
async fn a_takeover_that_no_cell_has_taken_up_holds_in_a_successor_that_its_signer_founds_or_renews_it_in() {
    for founder in [1, 2] {
        let (mut world, heir) = after_an_unheard_takeover().await;
        world.start(founder, &["refound"]);
        world.reconnect_in_successor(founder).await;
        if founder != 1 {
            world.start(1, &["follow"]);
            world.reconnect_in_successor(1).await;
            say(&world, 1, "in the successor").await;
            ok(&world, 1, &["renew", &heir.to_string()]).await;
        }
        let staff = async || world.client(founder).moderate(None).await.ok();
        eventually("the takeover", async || staff().await.filter(|it| (it.founder, it.count) == (Some(heir), 1))).await;
    }
}

#[tokio::test]
async fn orders_that_were_given_while_nobody_played_hold_in_a_successor() {
    let (world, moderator) = (World::empty(), wire::Identity::from_secret([5; 32]).id());
    let addr = format!("{}:0", world.ip(0));
    let _peer = world.spawn(0, &["new", "--local", "--always-on", "--listen", &addr, "--http", &addr]);
    // Until the root sleeps.
    tokio::time::sleep(Duration::from_secs(8)).await;
    let appoint = async || (world.cli(0, &["appoint", &moderator.to_string()]).await.code == 0).then_some(());
    eventually("an appointment", appoint).await;
    ok(&world, 0, &["recovery", "new", &file(&world, "recovery.txt")]).await;
    ok(&world, 0, &["refound"]).await;
    let staff = crate::Client::in_folder(world.folder(0)).await.unwrap().moderate(None).await.unwrap();
    assert!(staff.recovery_key.is_some() && staff.moderators == [moderator], "{staff:?}");
}

#[tokio::test]
async fn a_friends_old_backup_lifts_no_ban_and_has_neither_her_mutes_nor_the_inbox() {
    let mut world = World::of(3).await;
    let (backup, [_, moderator, troll]) = (file(&world, "old.backup"), [0, 1, 2].map(|it| world.client(it).player()));
    ok(&world, 0, &["recovery", "new", &file(&world, "recovery.txt")]).await;
    ok(&world, 0, &["mute", &wire::PeerId([7; 32]).to_string()]).await;
    ok(&world, 1, &["report", &troll.to_string(), "a secret complaint"]).await;
    world.settled(0).await;
    world.stop(0, Signal::TERM).await;
    ok(&world, 0, &["backup", &backup]).await;
    world.start(0, &["run"]);
    world.settled(0).await;
    ok(&world, 0, &["appoint", &moderator.to_string()]).await;
    eventually("the appointment", async || world.client(1).moderate(None).await.ok()?.may_ban.then_some(())).await;
    ok(&world, 1, &["ban", &troll.to_string()]).await;

    succeed(&mut world, 1, &["refound", "--even-if-running", "--from", &backup]).await;
    let has = |wanted: &[u8]| fs::read(&backup).unwrap().windows(wanted.len()).any(|it| it == wanted);
    let list = world.client(1).moderate(None).await.unwrap();
    assert_eq!((list.count, list.muted.len(), has(&[7; 32]), has(b"a secret complaint")), (1, 0, false, false));
}

#[tokio::test]
async fn a_key_that_a_thief_had_expelled_can_found_a_successor() {
    let mut world = World::of(3).await;
    let key = file(&world, "recovery.txt");
    ok(&world, 0, &["recovery", "new", &key]).await;
    world.settled(0).await;
    ok(&world, 0, &["expel", "P2", "--yes"]).await;
    until_admission(&world, 2, |it| matches!(it, Admission::Expelled { .. })).await;
    ok(&world, 1, &["recovery", "use", "--stolen", &key]).await;
    world.stop(2, Signal::TERM).await;
    world.start(2, &["run"]);
    until_admission(&world, 2, |it| *it == Admission::Admitted).await;
    succeed(&mut world, 2, &["refound"]).await;
    say(&world, 2, "back in").await;
}

#[tokio::test]
async fn a_player_whose_new_invite_a_frozen_world_cannot_confirm_founds_a_successor_with_the_members() {
    let mut world = World::of(2).await;
    let (key, founder) = (file(&world, "key"), world.client(0).player());
    world.settled(0).await;
    world.stop(0, Signal::TERM).await;
    world.kill(&[1]).await;
    fs::write(&key, ok(&world, 1, &["key", "export", "--anyway"]).await).unwrap();
    let profile = store::read_profile(&world.folder(1), &rules::Driftmoor).unwrap().unwrap();
    fs::remove_dir_all(world.folder(1)).unwrap();
    ok(&world, 1, &["key", "import", &key]).await;
    world.start(0, &["run"]);
    let invite = eventually("an invite", async || world.client(0).invite().await.ok()).await;
    world.start(1, &["join", &invite, "--listen", &profile.listen.to_string(), "--http", &profile.http.to_string()]);
    until_admission(&world, 1, |it| *it == Admission::Admitted).await;

    succeed(&mut world, 1, &["refound"]).await;
    assert_eq!(world.client(1).moderate(None).await.unwrap().founder, Some(founder));
    assert_eq!(news(&world, 0).await.world, world.client(1).world().id);
}

#[tokio::test]
async fn a_key_with_only_a_friends_backup_founds_no_world_without_the_members_unless_its_owner_says_so() {
    let (old, mut new) = (World::of(2).await, World::empty());
    let [backup, key] = ["backup", "key"].map(|name| file(&old, name));
    ok(&old, 0, &["backup", &backup]).await;
    fs::write(&key, ok(&old, 1, &["key", "export", "--anyway"]).await).unwrap();
    ok(&new, 0, &["key", "import", &key]).await;
    let ran = new.cli(0, &["refound", "--even-if-running", "--from", &backup, "--listen", "127.0.0.1:0"]).await;
    assert_fails(ran, 1, "Let a friend found it");
    new.add(&["refound", "--even-if-running", "--partial", "--from", &backup]).await;
    say(&old, 1, "the same key plays on in its own folder").await;
}

#[tokio::test]
async fn an_islands_clock_has_run_on_in_a_new_world() {
    let (mut old, mut new) = (World::of(1).await, World::empty());
    let tick = async |world: &World| {
        say(world, 0, "what time is it?").await;
        fresh(world.client(0)).await.tick.0
    };
    let before = tick(&old).await;
    old.stop(0, Signal::TERM).await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    new.add(&["new", "--from", old.folder(0).to_str().unwrap()]).await;
    assert!(tick(&new).await >= before + 5 * wire::Tick::PER_SECOND);
}

#[tokio::test]
async fn a_guest_who_has_founded_a_successor_keeps_the_use_of_his_invite_without_his_log_or_the_old_world() {
    let mut world = World::of(1).await;
    let invite = world.client(0).invite().await.unwrap();
    world.add(&["join", &invite]).await;
    world.join(0).await;
    world.settled(0).await;
    succeed(&mut world, 1, &["refound"]).await;
    for peer in [0, 2] {
        succeed(&mut world, peer, &["follow"]).await;
    }
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    assert!(store::read_profile(&world.folder(1), &rules::Driftmoor).unwrap().unwrap().invite.is_some());
    fs::remove_file(world.folder(1).join(store::LOG_FILE)).unwrap();
    fs::remove_dir_all(world.folder(1).join(store::ANCESTORS_DIR)).unwrap();
    world.start(1, &["join", &invite]);
    say(&world, 1, "back").await;
}

#[tokio::test]
async fn copies_of_an_ordinary_world_are_not_passed_off_as_a_sandbox() {
    let mut world = World::of(1).await;
    world.stop(0, Signal::TERM).await;
    let mut profile = store::read_profile(&world.folder(0), &rules::Driftmoor).unwrap().unwrap();
    profile.world.sandbox = false;
    store::Folder::lock(&world.folder(0)).unwrap().save_profile(&profile).unwrap();
    let ran =
        world.cli(1, &["new", "--sandbox", "--listen=127.0.0.1:0", "--from", world.folder(0).to_str().unwrap()]).await;
    assert_fails(ran, 1, "Leave out --sandbox");
}

#[tokio::test]
async fn a_guest_who_has_founded_a_successor_with_only_a_key_and_a_backup_is_let_in_after_losing_his_log() {
    let mut world = World::of(3).await;
    let backup = file(&world, "backup");
    world.settled(0).await;
    until_contacts_are_stored(&world, 1).await;
    ok(&world, 1, &["backup", &backup]).await;
    world.stop(1, Signal::TERM).await;
    refound_as(&mut world, 1, &backup).await;
    for peer in [0, 2] {
        succeed(&mut world, peer, &["follow"]).await;
    }
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    let log = world.folder(1).join(store::LOG_FILE);
    let mut bytes = fs::read(&log).unwrap();
    bytes[100] ^= 1;
    fs::write(log, bytes).unwrap();
    world.start(1, &["run"]);
    say(&world, 1, "back").await;
}

/// Bug 529. His invite is one that has no record of him, as a public link has none of its later guests.
#[tokio::test]
async fn an_unlisted_guest_who_has_founded_a_successor_is_let_in_after_losing_his_log() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    let link: wire::Invite = ok(&world, 0, &["invite", "--for", "everybody"]).await.trim().parse().unwrap();
    until_contacts_are_stored(&world, 1).await;
    world.stop(1, Signal::TERM).await;
    let profile = store::read_profile(&world.folder(1), &rules::Driftmoor).unwrap().unwrap();
    let profile = store::Profile { invite: Some(link), ..profile };
    store::Folder::lock(&world.folder(1)).unwrap().save_profile(&profile).unwrap();
    world.start(1, &["refound"]);
    world.reconnect_in_successor(1).await;
    for peer in [0, 2] {
        succeed(&mut world, peer, &["follow"]).await;
    }
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    let log = world.folder(1).join(store::LOG_FILE);
    let mut bytes = fs::read(&log).unwrap();
    bytes[100] ^= 1;
    fs::write(log, bytes).unwrap();
    world.start(1, &["run"]);
    say(&world, 1, "back").await;
}

#[tokio::test]
async fn the_clock_of_an_island_that_a_folder_only_has_a_copy_of_has_run_on_in_a_new_world() {
    let (mut old, cell) = (World::of(12).await, wire::CellId(7));
    let sail = async |world: &World, cell| {
        save(world.client(0), rules::Action::Sail { cell }).await;
        eventually("the voyage", async || Some(fresh(world.client(0)).await).filter(|it| it.cell == cell)).await.tick.0
    };
    let start = fresh(old.client(0)).await.cell;
    let (before, visited) = (sail(&old, cell).await, Instant::now());
    sail(&old, start).await;
    let outsider = eventually("a copy at a friend who does not host the cell", async || {
        for peer in 1..12 {
            let has_copy = store::Copies::of(&old.folder(peer)).snapshots().ok()?.iter().any(|it| it.cell == cell);
            if has_copy && old.client(peer).status().await.ok()?.hosted.iter().all(|it| it.cell != cell) {
                return Some(peer);
            }
        }
        None
    })
    .await;
    let backup = file(&old, "backup");
    ok(&old, outsider, &["backup", &backup]).await;
    old.kill(&old.running()).await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    for source in [&backup, old.folder(outsider).to_str().unwrap()] {
        let (mut new, passed) = (World::empty(), visited.elapsed().as_secs());
        new.add(&["new", "--from", source]).await;
        let gone_on = sail(&new, cell).await.saturating_sub(before) / wire::Tick::PER_SECOND;
        assert!(gone_on + 3 >= passed, "{gone_on} s of {passed}, from {source}");
    }
}
