//! What a source has is kept in a backup and in a successor, and what is lost is said.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use peer::succession::Inheritance;
use rules::Action;
use rustix::process::{Signal, kill_process};
use wire::Data;

use crate::disks::fill_logbook;
use crate::inheritance::file;
use crate::moderation::ok;
use crate::successors::{chat, news, one_line, say, succeed};
use crate::world::{World, eventually, fresh, save};

/// A stopped peer is left with only a key, a backup and the same address. Returns the report.
pub async fn refound_as(world: &mut World, peer: usize, backup: &str) -> String {
    let key = file(world, "key");
    fs::write(&key, ok(world, peer, &["key", "export", "--anyway"]).await).unwrap();
    let profile = store::read_profile(&world.folder(peer), &rules::Driftmoor).unwrap().unwrap();
    let [listen, http] = [profile.listen, profile.http].map(|it| it.to_string());
    fs::remove_dir_all(world.folder(peer)).unwrap();
    ok(world, peer, &["key", "import", &key]).await;
    world.start(peer, &["refound", "--even-if-running", "--from", backup, "--listen", &listen, "--http", &http]);
    world.reconnect_in_successor(peer).await;
    eventually("the report", async || Some(one_line(&world.output(peer))).filter(|it| it.contains("is hosting"))).await
}

/// A backup from before that names nobody whom a successor's founder could ask or tell.
pub async fn until_contacts_are_stored(world: &World, peer: usize) {
    let stored = || Some(peer::stored::contacts(&Vec::from_iter(store::read_whole(&world.folder(peer)).ok()?.0)));
    eventually("a friend's address on the disk", async || stored().filter(|&it| it > 0)).await;
}

/// [`refound_as`] the founder.
pub async fn refound_from(world: &mut World, backup: &str) -> String {
    refound_as(world, 0, backup).await
}

/// Whether a backup or a folder has a ban or an expulsion of this stopped peer.
pub fn shuts_out(source: &Path, world: &World, peer: usize) -> bool {
    let [source, own] = [source, &world.folder(peer)].map(|it| store::Source::open(it, &rules::Driftmoor).unwrap());
    let key = store::read_identity(&world.folder(peer)).unwrap().unwrap().id();
    Inheritance::of(own.world, key, own.own_records, Default::default()).with(&source.own_records).is_out()
}

fn is_the_peers_own(key: peer::Key) -> bool {
    key.shelf == peer::stored::lineage_key().shelf
}

/// A stopped peer's log loses all other records.
fn keep_only(world: &World, peer: usize, is_kept: fn(peer::Key) -> bool) {
    let folder = world.folder(peer);
    let records = store::read_whole(&folder).unwrap().0.into_iter().filter(|(key, _)| is_kept(*key)).collect();
    let identity = &store::read_identity(&folder).unwrap().unwrap();
    let profile = &store::read_profile(&folder, &rules::Driftmoor).unwrap().unwrap();
    fs::remove_file(folder.join(store::LOG_FILE)).unwrap();
    store::Seed { identity, profile, records, mark: None }.write_log(&folder).unwrap();
}

async fn come_back_and_follow(world: &mut World, peer: usize) -> String {
    world.start(peer, &["run"]);
    news(world, peer).await;
    succeed(world, peer, &["follow"]).await
}

#[tokio::test]
async fn a_backup_keeps_the_bans_of_the_file_that_it_replaces() {
    let mut world = World::of(1).await;
    let backup = file(&world, "backup");
    ok(&world, 0, &["ban", &wire::Identity::from_secret([5; 32]).id().to_string()]).await;
    world.stop(0, Signal::TERM).await;
    ok(&world, 0, &["backup", &backup]).await;

    keep_only(&world, 0, |key| !is_the_peers_own(key));
    let size = async || {
        ok(&world, 0, &["backup", &backup]).await;
        fs::metadata(&backup).unwrap().len()
    };
    assert_eq!(size().await, size().await);
    refound_from(&mut world, &backup).await;
    assert_eq!(world.client(0).moderate(None).await.unwrap().count, 1);
}

#[tokio::test]
async fn a_backup_of_a_log_whose_end_is_gone_says_so_and_so_does_its_successor() {
    let mut world = World::of(1).await;
    let (backup, log) = (file(&world, "backup"), world.folder(0).join(store::LOG_FILE));
    say(&world, 0, "the last words").await;
    world.stop(0, Signal::TERM).await;
    let mut bytes = fs::read(&log).unwrap();
    // A header of 26 bytes, then frames. Each has a head of 16, which begins with the length of its body.
    let length = |at: usize| Some(u32::from_le_bytes(*bytes[at..].first_chunk()?)).filter(|&it| it > 0);
    let frames = Vec::from_iter(std::iter::successors(Some(26), |&at| Some(at + 16 + length(at)? as usize)));
    let &[.., last, end] = &frames[..] else { panic!("the log is empty") };
    bytes[last..end].fill(0);
    fs::write(&log, bytes).unwrap();
    world.start(0, &["run"]);
    eventually("a start", async || world.client(0).status().await.ok()).await;
    world.stop(0, Signal::TERM).await;

    let said = ok(&world, 0, &["backup", &backup]).await;
    assert!(said.contains("Damaged"), "{said}");
    let report = refound_from(&mut world, &backup).await;
    assert!(report.contains("Damaged") && !report.contains("nothing that the copies show"), "{report}");
}

/// The peer saves ten lines. Returns a place in its log that is in the sixth.
async fn say_ten_lines(world: &World, peer: usize) -> usize {
    let (log, mut at) = (world.folder(peer).join(store::LOG_FILE), 0);
    for line in 0..10 {
        if line == 5 {
            // The next commit is written over the mark that ends the log.
            at = fs::read(&log).unwrap().windows(8).rposition(|it| it == b"driftlog").unwrap() + 10;
        }
        say(world, peer, &format!("line {line}")).await;
    }
    at
}

fn flip_a_bit(world: &World, peer: usize, at: usize) {
    let log = world.folder(peer).join(store::LOG_FILE);
    let flipped = fs::read(&log).unwrap()[at] ^ 1;
    fs::File::options().write(true).open(log).unwrap().write_all_at(&[flipped], at as u64).unwrap();
}

/// The peer saves ten lines and stops. Then a bit flips in the sixth.
async fn damage_the_log(world: &mut World, peer: usize) {
    let at = say_ten_lines(world, peer).await;
    world.stop(peer, Signal::TERM).await;
    flip_a_bit(world, peer, at);
}

#[tokio::test]
async fn a_friend_whose_log_is_damaged_while_he_runs_gives_all_that_he_has_saved() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(0).await;
    until_contacts_are_stored(&world, 0).await;
    world.stop(0, Signal::TERM).await;
    ok(&world, 0, &["backup", &backup]).await;
    flip_a_bit(&world, 1, say_ten_lines(&world, 1).await);
    let report = refound_from(&mut world, &backup).await;
    assert!(chat(&world, 0).await.contains(&"line 9".into()), "{report}");
}

#[tokio::test]
async fn a_damaged_log_that_no_start_has_set_aside_is_backed_up_as_far_as_it_can_be_read() {
    let mut world = World::of(1).await;
    let backup = file(&world, "backup");
    damage_the_log(&mut world, 0).await;
    let said = ok(&world, 0, &["backup", &backup]).await;
    assert!(said.contains("Damaged"), "{said}");
    assert!(refound_from(&mut world, &backup).await.contains("Damaged"));
    assert!(chat(&world, 0).await.contains(&"line 4".into()));
}

#[tokio::test]
async fn a_friends_damaged_log_is_told_to_the_founder_and_to_that_friend() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    let friend = world.client(1).player();
    world.stop(0, Signal::TERM).await;
    damage_the_log(&mut world, 1).await;
    (0..2).for_each(|peer| world.start(peer, &["run"]));
    for peer in 0..2 {
        eventually("a meeting", async || world.client(peer).status().await.ok().filter(|it| it.partners_up > 0)).await;
    }
    let report = succeed(&mut world, 0, &["refound"]).await;
    assert!(report.contains(&format!("of peer {friend:.8}'s log")), "{report}");
    assert!(!report.contains("nothing that the copies show"), "{report}");
    let told = succeed(&mut world, 1, &["follow"]).await;
    assert!(told.contains("cannot tell"), "{told}");
}

#[tokio::test]
async fn a_backup_just_after_a_start_has_the_bans_and_expulsions_that_the_peer_had_missed() {
    let mut world = World::of(3).await;
    let (backup, troll) = (file(&world, "backup"), world.client(2).player());
    world.settled(0).await;
    world.stop(2, Signal::TERM).await;
    let key = troll.to_string();
    for (command, is_out) in [(&["ban", &key][..], true), (&["unban", &key], false), (&["expel", &key, "--yes"], true)]
    {
        world.stop(1, Signal::TERM).await;
        ok(&world, 0, command).await;
        // So the command has read the folder before the peer can hear anything.
        kill_process(world.pid(0), Signal::STOP).unwrap();
        world.start(1, &["run"]);
        eventually("a start", async || world.client(1).status().await.ok()).await;
        let wake = async {
            let is_draft = |it: fs::DirEntry| it.path().extension().is_some_and(|it| it == "draft");
            let files = || fs::read_dir(Path::new(&backup).parent().unwrap()).unwrap().flatten();
            eventually("a draft", async || files().any(is_draft).then_some(())).await;
            kill_process(world.pid(0), Signal::CONT).unwrap();
        };
        let save = ["backup", &backup];
        tokio::join!(ok(&world, 1, &save), wake);
        assert_eq!(shuts_out(backup.as_ref(), &world, 2), is_out, "after {command:?}");
    }
}

#[tokio::test]
async fn a_successor_has_the_inbox_of_a_folder_and_says_that_a_backup_has_none() {
    let mut world = World::of(1).await;
    let (backup, troll) = (file(&world, "backup"), wire::Identity::from_secret([5; 32]).id());
    ok(&world, 0, &["report", &troll.to_string(), "a complaint"]).await;
    world.stop(0, Signal::TERM).await;
    ok(&world, 0, &["backup", &backup]).await;
    world.start(0, &["refound", "--from", &backup]);
    world.reconnect_in_successor(0).await;
    let inbox = eventually("the inbox", async || world.client(0).inbox().await.ok()).await;
    assert_eq!((inbox.reports.len(), world.output(0).contains("moderators' inbox")), (1, false));

    world.stop(0, Signal::TERM).await;
    let report = refound_from(&mut world, &backup).await;
    assert!(report.contains("moderators' inbox"), "{report}");
}

#[tokio::test]
async fn a_follower_is_told_of_the_letters_and_reports_that_a_successor_lacks() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    ok(&world, 0, &["act", "letter", "P1", "kept"]).await;
    world.settled(0).await;
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 0, &["act", "letter", "P1", "to the follower"]).await;
    ok(&world, 1, &["act", "letter", "P0", "from the follower"]).await;
    ok(&world, 1, &["report", &wire::Identity::from_secret([5; 32]).id().to_string(), "a complaint"]).await;
    // The one who leaves last has all.
    for peer in [0, 1] {
        world.stop(peer, Signal::TERM).await;
    }
    refound_from(&mut world, &backup).await;
    let told = come_back_and_follow(&mut world, 1).await;
    assert!(told.contains("It lacks 2 letters") && told.contains("It lacks 1 report "), "{told}");
}

#[tokio::test]
async fn a_follower_is_told_of_a_mural_that_a_successor_lacks() {
    let (mut world, mural) = (World::of(2).await, Data(vec![7; 3000].into()));
    save(world.client(0), Action::Paint { data: mural.clone() }).await;
    // Until a checkpoint, the log has the mural too.
    fill_logbook(world.client(0), 100).await;
    let cell = world.settled(0).await.cell;
    for peer in [1, 0] {
        world.stop(peer, Signal::TERM).await;
    }
    let _ = fs::remove_dir_all(world.folder(0).join(store::COPIES_DIR));
    fs::remove_file(world.folder(0).join(store::CHUNKS_DIR).join(wire::Hash::of(&mural.0).to_string())).unwrap();
    world.start(0, &["refound"]);
    world.reconnect_in_successor(0).await;
    let told = come_back_and_follow(&mut world, 1).await;
    assert!(told.contains(&format!("mural, are gone from cell {cell}.")), "{told}");
}

#[tokio::test]
async fn a_follower_without_copies_is_told_of_the_events_that_it_saw() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(1).await;
    ok(&world, 0, &["backup", &backup]).await;
    say(&world, 1, "after the backup").await;
    for peer in [1, 0] {
        world.stop(peer, Signal::TERM).await;
    }
    let _ = fs::remove_dir_all(world.folder(1).join(store::COPIES_DIR));
    keep_only(&world, 1, is_the_peers_own);
    refound_from(&mut world, &backup).await;
    let told = come_back_and_follow(&mut world, 1).await;
    assert!(told.contains("It lacks the last") && told.contains("cannot tell"), "{told}");
}

#[tokio::test]
async fn a_backup_whose_first_bytes_are_damaged_is_set_aside() {
    let world = World::of(1).await;
    let backup = file(&world, "backup");
    ok(&world, 0, &["backup", &backup]).await;
    let mut bytes = fs::read(&backup).unwrap();
    bytes[3..10].fill(0);
    fs::write(&backup, &bytes).unwrap();
    ok(&world, 0, &["backup", &backup]).await;
    assert_eq!(fs::read(backup + ".damaged").unwrap(), bytes);
}

#[tokio::test]
async fn a_peer_that_does_not_answer_is_backed_up_from_its_folder() {
    let world = World::of(1).await;
    let backup = file(&world, "backup");
    say(&world, 0, "saved").await;
    kill_process(world.pid(0), Signal::STOP).unwrap();
    let ran = world.cli(0, &["backup", &backup]).await;
    assert!(ran.code == 1 && ran.out.contains("PARTIAL"), "{ran:?}");
    assert!(!store::Source::open(backup.as_ref(), &rules::Driftmoor).unwrap().snapshots.is_empty());
}

#[tokio::test]
async fn a_friend_gives_the_inbox_to_a_founder_who_is_of_the_staff_and_to_no_other() {
    for (founder, friend, reports) in [(0, 1, 1), (1, 0, 0)] {
        let mut world = World::of(2).await;
        let (backup, troll) = (file(&world, "backup"), wire::Identity::from_secret([5; 32]).id());
        ok(&world, 1, &["report", &troll.to_string(), "a complaint"]).await;
        world.settled(0).await;
        until_contacts_are_stored(&world, founder).await;
        ok(&world, founder, &["backup", &backup]).await;
        world.stop(founder, Signal::TERM).await;
        let report = refound_as(&mut world, founder, &backup).await;
        succeed(&mut world, friend, &["follow"]).await;
        let inbox = eventually("the inbox", async || world.client(0).inbox().await.ok()).await;
        assert_eq!((inbox.reports.len(), report.contains("moderators' inbox")), (reports, reports == 0), "{report}");
    }
}

#[tokio::test]
async fn a_backup_has_nothing_that_was_erased_and_all_else() {
    let mut world = World::of(1).await;
    let (backup, mural) = (file(&world, "backup"), Data(vec![7; 3000].into()));
    let is_rude = |bytes: &[u8]| bytes.windows(11).any(|it| it == b"a rude word");
    say(&world, 0, "a rude word").await;
    save(world.client(0), Action::Paint { data: mural.clone() }).await;
    let copies = || wire::encode(&store::Copies::of(&world.folder(0)).snapshots().unwrap());
    eventually("a copy", async || is_rude(&copies()).then_some(())).await;
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 0, &["erase", "chat", &world.client(0).player().to_string()]).await;
    say(&world, 0, "a kind word").await;
    ok(&world, 0, &["backup", &backup]).await;
    assert!(!is_rude(&fs::read(&backup).unwrap()), "of a running peer");
    world.stop(0, Signal::TERM).await;
    ok(&world, 0, &["backup", &backup]).await;
    assert!(!is_rude(&fs::read(&backup).unwrap()), "of a stopped peer");

    refound_from(&mut world, &backup).await;
    assert_eq!(chat(&world, 0).await, ["a kind word"]);
    let cell = fresh(world.client(0)).await.cell;
    assert_eq!(world.client(0).read(cell, wire::Hash::of(&mural.0)).await.unwrap(), mural.0);
}

#[tokio::test]
async fn what_only_a_follower_holds_is_shown_to_him_and_stays_in_his_folder() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(1).await;
    ok(&world, 0, &["backup", &backup]).await;
    world.stop(0, Signal::TERM).await;
    say(&world, 1, "after the backup").await;
    world.stop(1, Signal::TERM).await;
    refound_from(&mut world, &backup).await;
    let told = come_back_and_follow(&mut world, 1).await;
    assert!(told.contains("It lacks the last"), "{told}");
    say(&world, 1, "in the successor").await;

    let kept = fs::read_dir(world.folder(1).join(store::ANCESTORS_DIR)).unwrap().next().unwrap().unwrap().path();
    let mut his_own = World::empty();
    crate::backups::move_key(&world, 1, &his_own, 0).await;
    his_own.add(&["new", "--from", kept.to_str().unwrap()]).await;
    assert!(chat(&his_own, 0).await.contains(&"after the backup".into()));
}

/// Bug 560.
#[tokio::test]
async fn a_founder_is_told_of_the_events_that_he_was_shown_and_that_no_copy_has() {
    let mut world = World::of(2).await;
    let backup = file(&world, "backup");
    world.settled(1).await;
    ok(&world, 0, &["backup", &backup]).await;
    for line in ["one", "two", "three"] {
        ok(&world, 1, &["act", "say", line]).await;
    }
    for peer in [1, 0] {
        world.stop(peer, Signal::TERM).await;
    }
    let _ = fs::remove_dir_all(world.folder(1).join(store::COPIES_DIR));
    keep_only(&world, 1, is_the_peers_own);
    world.start(1, &["refound", "--from", &backup]);
    world.reconnect_in_successor(1).await;
    let report =
        eventually("the report", async || Some(one_line(&world.output(1))).filter(|it| it.contains("Copies"))).await;
    assert!(report.contains("shown to a player") && !report.contains("nothing that the copies show"), "{report}");
}

#[tokio::test]
async fn a_takeover_that_only_a_bystander_holds_is_shown_to_the_successors_founder() {
    let mut world = World::of(3).await;
    let ([backup, key], heir) = (["backup", "recovery.txt"].map(|it| file(&world, it)), world.client(1).player());
    let has_heir = async |world: &World| Some(world.client(2).moderate(None).await.ok()?.founder? == heir);
    ok(&world, 0, &["recovery", "new", &key]).await;
    eventually("the news", async || world.client(1).moderate(None).await.ok()?.recovery_key).await;
    world.settled(0).await;
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 1, &["recovery", "use", &key]).await;
    eventually("the takeover", async || has_heir(&world).await.filter(|&it| it)).await;
    for peer in 0..3 {
        world.stop(peer, Signal::TERM).await;
    }
    refound_from(&mut world, &backup).await;
    come_back_and_follow(&mut world, 2).await;
    say(&world, 2, "in the successor").await;
    crate::followers::until_left(&world, 0, &[(protocol::LeftKind::Takeover, heir)]).await;
    assert_eq!(has_heir(&world).await, Some(false));
}

#[tokio::test]
async fn a_replica_that_had_no_copy_yet_outlasts_its_peers_removal_from_the_group() {
    let mut world = World::of(4).await;
    let (folder, key) = (world.folder(3), world.client(3).player());
    let cell = world.settled(0).await.cell;
    world.stop(3, Signal::TERM).await;
    let _ = fs::remove_dir_all(folder.join(store::COPIES_DIR));
    // It loses its seats, and is given no copies.
    ok(&world, 0, &["ban", &key.to_string()]).await;
    eventually("its removal", async || (!fresh(world.client(0)).await.voters.contains(&key)).then_some(())).await;
    world.start(3, &["run"]);
    let has_replica = || Some(store::read_whole(&folder).ok()?.0.contains_key(&peer::stored::group_key(cell)));
    eventually("the replica to go", async || has_replica().filter(|has| !has)).await;
    let copies = || store::Copies::of(&folder).snapshots().unwrap();
    eventually("a copy", async || copies().into_iter().find(|it| it.cell == cell)).await;
}
