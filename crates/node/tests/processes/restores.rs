//! The last friend to leave is the only voter of every cell, so no majority can tell it that its folder is an old copy.

use std::fs;
use std::path::{Path, PathBuf};

use api::{Outcome, Restored, Role};
use rules::Action;
use rustix::process::Signal;

use crate::belongings::{Belongings, gather};
use crate::scribe::Scribe;
use crate::world::{PATIENCE, World, copy_folder, copy_over, eventually, fresh, save};

const LAST: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Restore {
    CopiedAfresh,
    CopiedOver,
    /// The old files are the original ones. It was a copy of them that ran meanwhile.
    RenamedBack,
    /// The same, with nothing done to the folder itself, as when a whole disk goes back to a snapshot.
    WholeDisk,
}

#[derive(Clone, Copy, PartialEq)]
enum Counter {
    Survives,
    Lost,
}

struct Friends {
    world: World,
    belongings: Belongings,
    backup: PathBuf,
    how: Restore,
}

impl Friends {
    /// Three friends play and leave, and the last makes a backup. Then they play again, and an item changes hands.
    async fn after_a_backup(how: Restore) -> Self {
        let mut world = World::of(LAST).await;
        // Its folder is reached through a link, so that the disk under it can be swapped.
        let [folder, disk, backup] = ["", "disk", "backup"].map(|name| world.folder(LAST).with_extension(name));
        if how == Restore::WholeDisk {
            fs::create_dir_all(disk.join("folder")).unwrap();
            std::os::unix::fs::symlink(disk.join("folder"), &folder).unwrap();
        }
        world.join(0).await;
        gather(world.client(0), "driftwood").await;
        leave_in_turn(&mut world, &[0, 1, LAST]).await;
        match how {
            Restore::CopiedAfresh | Restore::CopiedOver => copy_folder(&folder, &backup),
            Restore::RenamedBack => set_aside(&folder, &backup),
            Restore::WholeDisk => set_aside(&disk, &backup),
        }
        if matches!(how, Restore::RenamedBack | Restore::WholeDisk) {
            world.hide_the_copy(LAST);
        }

        (0..=LAST).for_each(|peer| world.start(peer, &["run"]));
        let item = fresh(world.client(0)).await.satchel.items[0].id;
        save(world.client(0), Action::Drop { item }).await;
        save(world.client(1), Action::PickUp { item }).await;
        let mut belongings = Belongings::default();
        for peer in 0..=LAST {
            belongings.say(world.client(peer), format!("{peer} after the backup")).await;
        }
        world.settled(0).await;
        Self { world, belongings, backup, how }
    }

    /// Reboots, puts the backup in place, and starts it.
    fn restore(&mut self, counter: Counter) {
        self.put_in_place();
        reboot(&self.world, counter);
        self.world.start(LAST, &["run"]);
    }

    fn put_in_place(&self) {
        let folder = self.world.folder(LAST);
        match self.how {
            Restore::CopiedAfresh => copy_folder(&self.backup, &folder),
            Restore::CopiedOver => copy_over(&self.backup, &folder),
            Restore::RenamedBack => put_back(&self.backup, &folder),
            Restore::WholeDisk => put_back(&self.backup, &folder.with_extension("disk")),
        }
    }
}

fn set_aside(original: &Path, aside: &Path) {
    fs::rename(original, aside).unwrap();
    copy_folder(aside, original);
}

fn put_back(aside: &Path, original: &Path) {
    fs::remove_dir_all(original).unwrap();
    fs::rename(aside, original).unwrap();
}

fn reboot(world: &World, counter: Counter) {
    world.forget_marks();
    if counter == Counter::Lost {
        world.forget_counters();
    }
}

async fn leave_in_turn(world: &mut World, peers: &[usize]) {
    for &peer in peers {
        world.settled(peer).await;
        assert!(world.stop(peer, Signal::INT).await.success());
    }
}

/// A refusal takes longer than the peer spends asking others, so the second action is sent well after that.
/// Returns why.
async fn assert_saves_nothing(world: &World) -> Restored {
    // An action sent on the connection to the last process would be a retry, which cannot be refused.
    eventually("the client to reconnect", async || world.client(LAST).status().await.ok()).await;
    for _ in 0..2 {
        let outcome = world.client(LAST).act_within(PATIENCE, Action::Say { text: "a second history".into() }).await;
        assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}");
    }
    let status = world.client(LAST).status().await.unwrap();
    let why = status.restored.unwrap();
    let says = match why {
        Restored::Copied => "has been copied, moved or restored",
        Restored::Contested => "its files suggest so",
        Restored::Outdated => "is an old copy, or has lost its log",
    };
    assert!(!status.hosted.is_empty() && status.hosted.iter().all(|hosted| hosted.role == Role::Unconfirmed));
    let [status, doctor] = [world.cli(LAST, &["status"]).await, world.cli(LAST, &["doctor"]).await];
    assert_eq!(doctor.code, 1);
    for ran in [status, doctor] {
        let words = ran.out.split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(words.contains(says) && words.contains("refound"), "{ran:?}");
    }
    why
}

async fn waits_with_nobody_to_ask(how: Restore, counter: Counter) -> World {
    let mut friends = Friends::after_a_backup(how).await;
    leave_in_turn(&mut friends.world, &[0, 1, LAST]).await;
    friends.restore(counter);
    let by_its_files = if matches!(how, Restore::RenamedBack) { Restored::Contested } else { Restored::Copied };
    let why = if counter == Counter::Survives { Restored::Outdated } else { by_its_files };
    assert_eq!(assert_saves_nothing(&friends.world).await, why);
    friends.world
}

#[tokio::test]
async fn a_backup_copied_afresh_is_caught_by_the_counter_and_no_word_opens_it() {
    let world = waits_with_nobody_to_ask(Restore::CopiedAfresh, Counter::Survives).await;
    let said = world.cli(LAST, &["vouch"]).await.out;
    assert!(said.contains("No cell took your word") && said.contains("refound"), "{said}");
    assert_eq!(assert_saves_nothing(&world).await, Restored::Outdated);
}

#[tokio::test]
async fn a_backup_copied_over_the_old_files_is_caught_by_the_counter() {
    waits_with_nobody_to_ask(Restore::CopiedOver, Counter::Survives).await;
}

#[tokio::test]
async fn a_folder_renamed_back_is_caught_by_the_counter() {
    waits_with_nobody_to_ask(Restore::RenamedBack, Counter::Survives).await;
}

#[tokio::test]
async fn a_backup_copied_afresh_is_caught_without_the_counter_and_stays_so_when_it_restarts() {
    let mut world = waits_with_nobody_to_ask(Restore::CopiedAfresh, Counter::Lost).await;
    world.kill(&[LAST]).await;
    world.start(LAST, &["run"]);
    assert_eq!(assert_saves_nothing(&world).await, Restored::Copied);
}

#[tokio::test]
async fn a_backup_copied_over_the_old_files_is_caught_without_the_counter() {
    waits_with_nobody_to_ask(Restore::CopiedOver, Counter::Lost).await;
}

#[tokio::test]
async fn a_folder_renamed_back_is_caught_without_the_counter() {
    let mut world = waits_with_nobody_to_ask(Restore::RenamedBack, Counter::Lost).await;
    assert_eq!(world.running(), [LAST], "no friend can have contested it");
    world.kill(&[LAST]).await;
    world.start(LAST, &["run"]);
    assert_eq!(assert_saves_nothing(&world).await, Restored::Contested);
}

#[tokio::test]
async fn a_folder_renamed_back_is_caught_by_the_trace_of_the_move_alone() {
    let mut friends = Friends::after_a_backup(Restore::RenamedBack).await;
    leave_in_turn(&mut friends.world, &[0, 1, LAST]).await;
    friends.put_in_place();
    let folder = store::Folder::lock(&friends.world.folder(LAST)).unwrap();
    let (_disk, found) = store::Disk::open(&folder, store::Outside::default(), None, drop).unwrap();
    assert_eq!(found.guard, peer::Guard { suspect: true, ..Default::default() });
    assert!(folder.path().join("suspect").exists());
}

#[tokio::test]
async fn a_whole_disk_that_is_rolled_back_is_caught_by_friends_who_no_longer_vote() {
    let mut friends = Friends::after_a_backup(Restore::WholeDisk).await;
    leave_in_turn(&mut friends.world, &[0, 1, LAST]).await;
    friends.world.start(0, &["run"]);
    eventually("a friend to start", async || friends.world.client(0).status().await.ok()).await;
    friends.restore(Counter::Lost);
    // It is proven only if the friend happens to hold one of this disk's later signatures.
    assert!(matches!(assert_saves_nothing(&friends.world).await, Restored::Outdated | Restored::Contested));
}

#[tokio::test]
async fn a_whole_disk_that_is_rolled_back_is_caught_by_a_friend_who_no_longer_hosts_anything() {
    let mut friends = Friends::after_a_backup(Restore::WholeDisk).await;
    let world = &mut friends.world;
    let hosts_nothing = async |world: &World| world.client(0).status().await.ok().filter(|it| it.hosted.is_empty());
    // Whoever leaves a world that can fill its groups is dropped from them, and hears so at the latest on coming back.
    for _ in 0..8 {
        world.join(0).await;
    }
    leave_in_turn(world, &[0]).await;
    world.settled(LAST).await;
    world.start(0, &["run"]);
    eventually("the friend to give up its replicas", async || hosts_nothing(world).await).await;
    let everybody: Vec<_> = world.running().into_iter().filter(|peer| *peer != LAST).chain([LAST]).collect();
    leave_in_turn(world, &everybody).await;

    world.start(0, &["run"]);
    eventually("the friend to start", async || hosts_nothing(world).await).await;
    friends.restore(Counter::Lost);
    assert_eq!(assert_saves_nothing(&friends.world).await, Restored::Contested);
}

async fn catches_up(how: Restore, counter: Counter, with_a_goodbye: bool) {
    let mut friends = Friends::after_a_backup(how).await;
    match with_a_goodbye {
        true => leave_in_turn(&mut friends.world, &[LAST]).await,
        false => friends.world.kill(&[LAST]).await,
    }
    let cell = fresh(friends.world.client(0)).await.cell;
    let mut scribe = Scribe::start(friends.world.client(0));
    friends.restore(counter);

    let Friends { world, belongings, .. } = &mut friends;
    belongings.say(world.client(LAST), "caught up".into()).await;
    world.settled(LAST).await;
    scribe.progress().await;
    scribe.check(world.client(LAST), cell).await;
    for peer in 0..=LAST {
        belongings.check(world.client(peer)).await;
    }
    assert_eq!(world.cli(LAST, &["doctor"]).await.code, 0);
}

#[tokio::test]
async fn a_backup_catches_up_with_friends_who_have_played_on_without_it() {
    catches_up(Restore::CopiedAfresh, Counter::Survives, true).await;
}

#[tokio::test]
async fn a_whole_disk_that_is_rolled_back_catches_up_with_friends_who_still_count_it() {
    catches_up(Restore::WholeDisk, Counter::Lost, false).await;
}

#[tokio::test]
async fn the_newest_folder_is_not_taken_for_an_old_one_because_a_backup_was_tried_first() {
    let mut friends = Friends::after_a_backup(Restore::CopiedAfresh).await;
    leave_in_turn(&mut friends.world, &[0, 1, LAST]).await;
    let (folder, newest) = (friends.world.folder(LAST), friends.backup.with_extension("newest"));
    fs::rename(&folder, &newest).unwrap();
    friends.restore(Counter::Survives);
    assert_eq!(assert_saves_nothing(&friends.world).await, Restored::Outdated);

    let world = &mut friends.world;
    world.kill(&[LAST]).await;
    put_back(&newest, &folder);
    world.start(LAST, &["run"]);
    Scribe::start(world.client(LAST)).progress().await;
    assert_eq!(world.client(LAST).status().await.unwrap().restored, None);
}

#[tokio::test]
async fn the_last_one_out_opens_by_itself_after_a_reboot_and_after_a_power_cut_in_mid_write() {
    let Friends { mut world, belongings, .. } = Friends::after_a_backup(Restore::CopiedAfresh).await;
    let cell = fresh(world.client(LAST)).await.cell;
    leave_in_turn(&mut world, &[0, 1, LAST]).await;
    // What an owner does to a folder in the ordinary way casts no doubt on it.
    world.cli(LAST, &["doctor"]).await;
    fs::write(world.folder(LAST).join("config.toml"), "max-disk = '1GB'").unwrap();
    reboot(&world, Counter::Survives);
    world.start(LAST, &["run"]);

    let mut scribe = Scribe::start(world.client(LAST));
    for counter in [Counter::Survives, Counter::Lost] {
        scribe.progress().await;
        world.kill(&[LAST]).await;
        crate::disks::tear_the_log(&world.folder(LAST));
        reboot(&world, counter);
        world.start(LAST, &["run"]);
    }
    scribe.progress().await;
    scribe.check(world.client(LAST), cell).await;
    world.start(0, &["run"]);
    belongings.check(world.client(0)).await;
}
