//! What the files of a real peer's folder show, after all that an owner may do to them.
#![cfg(unix)]

use std::fs;
use std::process::Command;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use driftmoor_store::{CounterFile, Disk, Folder, Outside, read_whole};
use peer::{Boot, Counter, Effect, Guard, Input, Origin, Peer};
use tempfile::{TempDir, tempdir};
use wire::{Identity, Time, World};

/// Longer than a tick of the clock by which files are dated.
const A_WHILE: Duration = Duration::from_millis(30);
const SECTOR: usize = 4096;

/// The only voter of a world, in `home/folder`.
struct Run {
    peer: Peer,
    now: Time,
    disk: Disk,
    done: Receiver<Input>,
    guard: Guard,
}

fn founder() -> (Identity, World) {
    (Identity::from_secret([5; 32]), World::new([1; 32], 2, 9))
}

fn counter(home: &TempDir) -> CounterFile {
    let (identity, world) = founder();
    CounterFile::open(&home.path().join("state"), identity.id(), world.id()).unwrap()
}

impl Run {
    fn start(home: &TempDir, has_counter: bool) -> Self {
        let ((identity, world), counter) = (founder(), || counter(home));
        let (outside, (sender, done)) =
            (Outside { counter: has_counter.then(counter), ..Outside::default() }, channel());
        let folder = Folder::lock(&home.path().join("folder")).unwrap();
        let (disk, contents) = Disk::open(&folder, outside, None, move |input| drop(sender.send(input))).unwrap();
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity,
            world,
            addr: "127.0.0.1:1".parse().unwrap(),
            name: "Ada".into(),
            origin: Origin::Found,
            entropy: 1,
            records: contents.records,
            chunks: contents.chunks,
            guard: contents.guard,
            planted: Default::default(),
        };
        Self { peer: Peer::boot(Time(0), boot).unwrap(), now: Time(0), disk, done, guard: contents.guard }
    }

    fn commit(&mut self) {
        let mut effects = Vec::new();
        let batch = loop {
            self.peer.flush(self.now, &mut effects);
            match effects.drain(..).find_map(|it| if let Effect::Write(batch) = it { Some(batch) } else { None }) {
                Some(batch) => break batch,
                None => self.now += Duration::from_millis(100),
            }
        };
        self.disk.write(vec![batch]);
        self.peer.handle(self.now, self.done.recv().unwrap());
    }

    /// Its threads stay idle for the five seconds until they next read the log.
    fn crash(self) {
        std::mem::forget(self.disk);
    }
}

fn running(has_counter: bool) -> (TempDir, Run) {
    let home = tempdir().unwrap();
    let mut run = Run::start(&home, has_counter);
    (0..2).for_each(|_| run.commit());
    (home, run)
}

fn sh(home: &TempDir, script: &str) {
    std::thread::sleep(A_WHILE);
    assert!(Command::new("sh").args(["-ec", script]).current_dir(home).status().unwrap().success(), "{script}");
}

#[test]
fn a_backup_that_lacks_one_commit_is_caught_when_it_is_put_back_after_a_crash() {
    for restore in ["cp -a backup/. folder/", "cp -R backup/. folder/", "cp -p backup/log folder/"] {
        let (home, mut run) = running(false);
        sh(&home, "cp -a folder backup");
        run.commit();
        run.crash();
        sh(&home, restore);
        assert!(Run::start(&home, false).guard.copied, "{restore}");
        assert!(Run::start(&home, false).guard.copied, "a start that has recorded no doubt clears none");
    }
}

#[test]
fn new_permissions_after_a_crash_make_no_copy() {
    let (home, run) = running(false);
    run.crash();
    sh(&home, "chmod -R go-rwx folder; touch neighbour");
    assert_eq!(Run::start(&home, false).guard, Guard::default());
}

#[test]
fn nor_does_a_touch_of_the_folder_alone() {
    let (home, _) = running(true);
    sh(&home, "chmod 755 folder; chmod 700 folder; touch neighbour");
    let guard = Run::start(&home, true).guard;
    assert!(!guard.copied && !guard.suspect);
}

#[test]
fn a_folder_that_may_have_been_renamed_back_is_suspect_until_its_log_says_so() {
    for to_the_counter in ["rm -r state", "cp -a state old; sleep 0.05; cp -a old/. state/"] {
        let (home, _) = running(true);
        sh(&home, &format!("{to_the_counter}; mv folder aside; mv aside folder"));
        assert!(Run::start(&home, true).guard.suspect, "{to_the_counter}");
        let mut run = Run::start(&home, true);
        assert!(run.guard.suspect && !run.guard.copied);
        run.commit();
        drop(run);
        assert!(peer::stored::is_no_witness(&read_whole(&home.path().join("folder")).unwrap().shelf(0)));
        assert!(!Run::start(&home, true).guard.suspect);
    }
}

#[test]
fn a_write_that_spoils_its_sectors_takes_none_of_a_lone_voters_earlier_commits() {
    let (home, mut run) = running(false);
    let (folder, torn) = (home.path().join("folder"), tempdir().unwrap());
    for _ in 0..5 {
        let (before, saved) = (fs::read(folder.join("log")).unwrap(), read_whole(&folder).unwrap());
        run.commit();
        let mut after = fs::read(folder.join("log")).unwrap();
        let written = after.chunks_mut(SECTOR).zip(before.chunks(SECTOR)).filter(|(after, before)| after != before);
        written.for_each(|(sector, _)| sector.fill(0x5a));
        fs::write(torn.path().join("log"), after).unwrap();
        assert!(read_whole(torn.path()).is_ok_and(|records| records == saved));
    }
}

/// Makes commits, and crashes. All that they wrote to the log is then noise, and so is the seal.
fn lose_commits(home: &TempDir, mut run: Run, commits: usize) {
    let path = home.path().join("folder/log");
    let before = fs::read(&path).unwrap();
    (0..commits).for_each(|_| run.commit());
    run.crash();
    let mut after = fs::read(&path).unwrap();
    let kept = before.chunks(SECTOR).zip(after.chunks(SECTOR)).take_while(|(before, after)| before == after).count();
    after[kept * SECTOR..].fill(0x5a);
    fs::write(path, after).unwrap();
}

/// Whether a start records that the folder is an old one, or may be.
fn is_doubted(home: &TempDir, has_counter: bool) -> bool {
    Run::start(home, has_counter).commit();
    peer::stored::is_no_witness(&read_whole(&home.path().join("folder")).unwrap().shelf(0))
}

#[test]
fn a_lone_voter_that_loses_only_its_last_frame_is_no_copy_however_often_it_starts() {
    for (has_counter, idle_starts) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let (home, run) = running(has_counter);
        lose_commits(&home, run, 1);
        (0..idle_starts).for_each(|_| Run::start(&home, has_counter).crash());
        assert!(!is_doubted(&home, has_counter), "counter: {has_counter}, after {idle_starts} starts");
    }
}

#[test]
fn one_that_loses_the_frame_before_it_too_never_opens() {
    for has_counter in [false, true] {
        let (home, run) = running(has_counter);
        lose_commits(&home, run, 2);
        assert!(Run::start(&home, has_counter).guard.copied);
        assert!(is_doubted(&home, has_counter));
    }
}

#[test]
fn a_lost_last_frame_does_not_excuse_a_counter_that_has_gone_further() {
    for (runs, batches) in [(0, 1), (1, 0)] {
        let (home, run) = running(true);
        lose_commits(&home, run, 1);
        let Counter { run, batch } = counter(&home).read().unwrap();
        counter(&home).keep(Counter { run: run + runs, batch: batch + batches }).unwrap();
        assert!(is_doubted(&home, true));
    }
}

#[test]
fn a_twin_of_hard_links_that_was_left_behind_is_a_copy_however_it_is_renamed_back() {
    for restore in [
        "mv folder aside; mv old/folder folder; touch folder/note",
        "mv folder aside; mv old/folder folder; chmod -R go-rwx folder",
        "mv folder aside; mv old parent; ln -s parent/folder folder",
    ] {
        let (home, _) = running(false);
        sh(&home, "mkdir old; cp -al folder old/; rm old/folder/log; cp -p folder/log old/folder/");
        Run::start(&home, false).commit();
        sh(&home, restore);
        assert!(Run::start(&home, false).guard.copied, "{restore}");
    }
}
