use std::ops::Range;

use proptest::prelude::*;
use tempfile::{TempDir, tempdir};

use super::*;

pub(super) fn put(slot: u64, len: usize) -> Edit {
    Edit::Put(Key { shelf: 1, slot }, vec![slot as u8 + 1; len].into())
}

pub(super) fn slots(records: &Records) -> Vec<u64> {
    records.0.keys().map(|key| key.slot).collect()
}

#[derive(Clone, Copy)]
enum Layout {
    Padded,
    /// As disk format 17 has it: frames share their sectors.
    Unpadded,
}

const LAYOUTS: [Layout; 2] = [Layout::Padded, Layout::Unpadded];

impl Layout {
    fn log(self, dir: &TempDir) -> Log {
        match self {
            Self::Padded => Log::open(dir.path()).unwrap().0,
            Self::Unpadded => reopen_with(dir, &image(Vec::new()).unwrap()).0,
        }
    }

    fn commit(self, log: &mut Log, edits: &[Edit]) {
        match self {
            Self::Padded => log.commit(edits).unwrap(),
            Self::Unpadded => log.segment.append(&wire::encode(edits)).unwrap(),
        }
    }
}

/// A log of three commits, its bytes up to the end of the seal, and where the last commit begins and ends.
fn three_commits(layout: Layout) -> (TempDir, Vec<u8>, Range<usize>) {
    let dir = tempdir().unwrap();
    let mut log = layout.log(&dir);
    layout.commit(&mut log, &[put(0, 10)]);
    layout.commit(&mut log, &[put(1, 10)]);
    let start = log.segment.end as usize;
    layout.commit(&mut log, &[put(2, 10), put(3, 10)]);
    let end = log.segment.end as usize;
    let bytes = fs::read(dir.path().join(LOG_FILE)).unwrap()[..end + HEAD].to_vec();
    (dir, bytes, start..end)
}

/// Each of those in [`three_commits`], but of its padding only the ends and a sample.
fn offsets(range: Range<usize>) -> impl Iterator<Item = usize> {
    let is_padded = range.end > SECTOR;
    range.filter(move |at| !is_padded || !(48..SECTOR - 2).contains(&(at % SECTOR)) || at % 509 == 0)
}

fn reopen_with(dir: &TempDir, bytes: &[u8]) -> (Log, Records) {
    fs::write(dir.path().join(LOG_FILE), bytes).unwrap();
    Log::open(dir.path()).unwrap()
}

#[test]
fn a_torn_commit_is_dropped_whole_and_the_log_goes_on() {
    for (dir, bytes, last) in LAYOUTS.map(three_commits) {
        for cut in offsets(last.clone()) {
            let mut only_the_end = bytes[..last.end].to_vec();
            only_the_end[last.start..=cut].iter_mut().for_each(|byte| *byte = !*byte);
            for torn in [&bytes[..cut], &only_the_end] {
                let (mut log, records) = reopen_with(&dir, torn);
                assert_eq!(slots(&records), [0, 1]);
                log.commit(&[put(9, 1)]).unwrap();
                assert_eq!(slots(&Log::open(dir.path()).unwrap().1), [0, 1, 9]);
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_anything_acknowledged_leaves_no_records_and_keeps_the_evidence() {
    for (dir, bytes, last) in LAYOUTS.map(three_commits) {
        for at in offsets(0..bytes.len()) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            let (_, records) = reopen_with(&dir, &flipped);
            if at < last.end {
                assert_eq!(records, Records::default(), "a flip at {at} went unnoticed");
                assert_eq!(fs::read(dir.path().join("log.damaged")).unwrap(), flipped);
            } else {
                assert_eq!(slots(&records), [0, 1, 2, 3], "the seal holds no data");
            }
        }
    }
}

#[test]
fn one_flipped_bit_costs_at_most_its_own_commit_and_no_damaged_log_replaces_another() {
    for (dir, bytes, last) in LAYOUTS.map(three_commits) {
        for (earlier, at) in offsets(0..last.end).enumerate() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            reopen_with(&dir, &flipped);
            let kept = slots(&salvage::Remains::of(&dir.path().join("log.damaged")).unwrap().records());
            assert!([&[0, 1, 2, 3][..], &[1, 2, 3], &[0, 2, 3], &[0, 1]].contains(&&kept[..]), "{kept:?} at {at}");
            assert_eq!(salvage::set_aside_in(dir.path()).count(), earlier + 1);
        }
    }
}

#[test]
fn a_lost_write_or_a_lost_header_costs_no_later_commit() {
    let dir = tempdir().unwrap();
    let (path, (mut log, _)) = (dir.path().join(LOG_FILE), Log::open(dir.path()).unwrap());
    log.commit(&[put(0, 10)]).unwrap();
    let (earlier, start) = (fs::read(&path).unwrap(), log.segment.end as usize);
    log.commit(&[put(1, 100)]).unwrap();
    let lost = start..log.segment.end as usize;
    log.commit(&[put(2, 10)]).unwrap();
    drop(log);
    let sound = fs::read(&path).unwrap();
    for (place, bytes, kept) in [(lost.clone(), &earlier[lost], [0, 2]), (0..start, &vec![0; start], [1, 2])] {
        fs::write(&path, [&sound[..place.start], bytes, &sound[place.end..]].concat()).unwrap();
        let remains = salvage::Remains::of(&path).unwrap();
        assert_eq!(slots(&remains.records()), kept);
        assert!(remains.unreadable > 0);
    }
}

#[cfg(unix)]
#[test]
fn a_sector_that_cannot_be_read_is_damage_and_costs_only_its_own_commits() {
    use crate::medium::{Medium, Scratched};
    // A padded log has no commit in its first sector.
    for (layout, first, middle) in [(Layout::Padded, None, 3), (Layout::Unpadded, Some(0), 4)] {
        let dir = tempdir().unwrap();
        let mut log = layout.log(&dir);
        (0..10).for_each(|slot| layout.commit(&mut log, &[put(slot, 10_000)]));
        let scratched = |place| Scratched(File::open(dir.path().join(LOG_FILE)).unwrap(), place);
        let error = scratched(0..1).read_at(&mut [0], 0).unwrap_err();
        for (at, lost) in [(0, first), (45_500, Some(middle)), (log.segment.end - 5_000, Some(9))] {
            let remains = salvage::Remains::read(&scratched(at..at + 1)).unwrap();
            assert_eq!(slots(&remains.records()), Vec::from_iter((0..10).filter(|&slot| Some(slot) != lost)));
            assert!(remains.unreadable > 0 && medium::is_damage(&error, &scratched(at..at + 1)));
        }
        // A fault that has passed, and a disk that reads nothing at all, say nothing of the file.
        assert!(!medium::is_damage(&error, &scratched(0..0)) && !medium::is_damage(&error, &scratched(0..u64::MAX)));
    }
}

#[test]
fn a_lost_last_sector_does_not_pass_for_a_torn_write() {
    let sizes = [(2, 10), (40, 40), (33, 300), (5, 3000)];
    for (layout, (commits, len)) in LAYOUTS.into_iter().flat_map(|layout| sizes.map(|it| (layout, it))) {
        let dir = tempdir().unwrap();
        let mut log = layout.log(&dir);
        (0..commits).for_each(|slot| layout.commit(&mut log, &[put(slot, len)]));
        let (saved, _) = (log.segment.end as usize, layout.commit(&mut log, &[put(99, 1)]));
        let (end, mut bytes) = (log.segment.end as usize, fs::read(dir.path().join(LOG_FILE)).unwrap());
        // The seal was never synced.
        bytes[end..end + SEAL as usize].fill(0);
        bytes[((saved - 1) / SECTOR * SECTOR).max(100).min(saved - 1)..saved.next_multiple_of(SECTOR)].fill(0);
        drop(log);
        assert_eq!(reopen_with(&dir, &bytes).1, Records::default(), "{commits} of {len} bytes");
        assert!(salvage::Remains::of(&dir.path().join("log.damaged")).unwrap().unreadable > 0);
    }
}

#[cfg(unix)]
#[test]
fn a_log_that_is_removed_or_replaced_while_it_is_open_is_written_again_but_not_into_another_folder() {
    let root = tempdir().unwrap();
    let [dir, path, copy] = ["dir", "dir/log", "copy"].map(|name| root.path().join(name));
    fs::create_dir(&dir).unwrap();
    let (mut log, _) = Log::open(&dir).unwrap();
    for slot in [0, 1] {
        fs::copy(&path, &copy).unwrap();
        if slot == 0 { fs::remove_file(&path) } else { fs::rename(&copy, &path) }.unwrap();
        log.commit(&[put(slot, 10)]).unwrap();
        log.scrub().unwrap();
        assert_eq!(slots(&read_whole(&dir).unwrap()), Vec::from_iter(0..=slot));
    }
    fs::rename(&dir, root.path().join("moved")).unwrap();
    fs::create_dir(&dir).unwrap();
    assert!(log.scrub().is_err() && !path.exists());
}

#[test]
fn nothing_is_committed_to_a_damaged_log_that_cannot_be_written_again() {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    log.commit(&[put(0, 10)]).unwrap();
    log.segment.file.write_all_at(&[0xff; 60], 0).unwrap();
    fs::create_dir(draft_path(dir.path())).unwrap();
    assert!(log.scrub().is_err() && log.commit(&[put(1, 10)]).is_err());
    fs::remove_dir(draft_path(dir.path())).unwrap();
    log.commit(&[put(1, 10)]).unwrap();
    assert_eq!(slots(&read_whole(dir.path()).unwrap()), [0, 1]);
}

#[test]
fn what_a_player_wrote_is_not_in_the_file_as_it_was_written() {
    let (dir, signature) = (tempdir().unwrap(), b"what a scanner looks for");
    let record = (Key { shelf: 1, slot: 0 }, Bytes::from_static(signature));
    Log::open(dir.path()).unwrap().0.commit(&[Edit::Put(record.0, record.1.clone())]).unwrap();
    for file in [fs::read(dir.path().join(LOG_FILE)).unwrap(), image(vec![record]).unwrap()] {
        assert!(!file.windows(signature.len()).any(|bytes| bytes == signature));
    }
}

#[test]
fn a_log_of_another_version_is_refused_and_left_alone() {
    let dir = tempdir().unwrap();
    let bytes = Salt::draw().unwrap().header_for(999);
    fs::write(dir.path().join(LOG_FILE), &bytes).unwrap();
    assert!(matches!(Log::open(dir.path()), Err(Error::OtherVersion { version: 999, .. })));
    assert_eq!(fs::read(dir.path().join(LOG_FILE)).unwrap(), bytes);
}

#[test]
fn a_log_of_an_earlier_format_gets_ours_before_its_first_commit_wherever_the_power_fails() {
    for (dir, mut old, _) in LAYOUTS.map(three_commits) {
        let version = || u16::from_le_bytes(fs::read(dir.path().join(LOG_FILE)).unwrap()[8..10].try_into().unwrap());
        let (earliest, salt) = (*wire::DISK_VERSIONS.start(), Salt::salvage(&old));
        old[..START as usize].copy_from_slice(&salt.header_for(earliest));
        let draft = image(Vec::from_iter(reopen_with(&dir, &old).1.0)).unwrap();
        for cut in 0..=draft.len() {
            fs::write(draft_path(dir.path()), &draft[..cut]).unwrap();
            let (mut log, records) = reopen_with(&dir, &old);
            assert_eq!((slots(&records), version()), (vec![0, 1, 2, 3], earliest));
            log.commit(&[put(4, 10)]).unwrap();
            assert_eq!((slots(&read_whole(dir.path()).unwrap()), version()), (vec![0, 1, 2, 3, 4], wire::DISK_VERSION));
        }
        old[12] ^= 1;
        assert_eq!(Salt::salvage(&old), salt, "a damaged one is salvaged too");
    }
}

#[cfg(target_os = "linux")]
/// Commits while `device` stands in for the log's file, which must fail, and then again with the file back.
fn a_commit_fails_and_is_made_again_on(device: &str) {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    log.commit(&[put(0, 10)]).unwrap();
    let sound = std::mem::replace(&mut log.segment.file, File::options().write(true).open(device).unwrap());
    assert!(log.commit(&[put(1, 10)]).is_err());
    log.segment.file = sound;
    log.commit(&[put(1, 10)]).unwrap();
    log.commit(&[put(2, 10)]).unwrap();
    assert_eq!(slots(&Log::open(dir.path()).unwrap().1), [0, 1, 2]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_commit_to_a_full_disk_fails_and_can_be_made_again() {
    a_commit_fails_and_is_made_again_on("/dev/full");
}

/// Like a failing disk's page cache, the null device takes the write, forgets it, and fails the fsync.
#[cfg(target_os = "linux")]
#[test]
fn a_commit_whose_fsync_failed_is_written_afresh_and_not_merely_synced_again() {
    a_commit_fails_and_is_made_again_on("/dev/null");
}

#[test]
fn a_log_whose_name_could_not_be_synced_is_written_afresh_even_after_a_restart() {
    for restarts in [false, true] {
        let dir = tempdir().unwrap();
        let (mut log, _) = Log::open(dir.path()).unwrap();
        log.compact_at = 0;
        log.commit(&[put(0, 10)]).unwrap();
        await_compaction(&log);
        files::FAIL_NEXT_SYNC.set(true);
        assert!(log.commit(&[put(1, 10)]).is_err());
        let unsynced = log.segment.salt;
        if restarts {
            drop(log);
            (log, _) = Log::open(dir.path()).unwrap();
        }
        log.commit(&[put(1, 10)]).unwrap();
        assert_ne!(log.segment.salt, unsynced);
        assert_eq!(slots(&read_whole(dir.path()).unwrap()), [0, 1]);
    }
}

#[test]
fn a_compaction_that_fails_holds_up_no_commit_and_is_tried_again() {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    let salt = log.segment.salt;
    let mut write_twice_the_slack = || {
        for _ in 0..20 {
            log.commit(&[put(0, SLACK as usize / 10)]).unwrap();
            await_compaction(&log);
        }
        log.segment.salt
    };
    fs::create_dir(draft_path(dir.path())).unwrap();
    assert_eq!(write_twice_the_slack(), salt);
    fs::remove_dir(draft_path(dir.path())).unwrap();
    assert_ne!(write_twice_the_slack(), salt);
}

#[cfg(windows)]
#[test]
fn commits_go_on_in_the_old_log_while_another_program_keeps_it_from_being_replaced() {
    const SHARE_ALL_BUT_DELETING: u32 = 3;
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    let (salt, mut options) = (log.segment.salt, File::options());
    std::os::windows::fs::OpenOptionsExt::share_mode(&mut options, SHARE_ALL_BUT_DELETING);
    let mut reader = Some(options.read(true).open(dir.path().join(LOG_FILE)).unwrap());
    for slot in 0..40 {
        log.commit(&[put(0, SLACK as usize / 10), put(slot, 10)]).unwrap();
        await_compaction(&log);
        assert_eq!(slots(&read_whole(dir.path()).unwrap()), Vec::from_iter(0..=slot));
        if slot == 20 {
            assert!(reader.take().is_some() && log.segment.salt == salt);
        }
    }
    assert_ne!(log.segment.salt, salt);
}

pub(super) fn await_compaction(log: &Log) {
    while log.compaction.as_ref().is_some_and(|compaction| !compaction.is_finished()) {
        thread::yield_now();
    }
}

#[test]
fn compaction_shrinks_the_file_and_keeps_what_was_committed_meanwhile() {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    let salt = log.segment.salt;
    let mut count = 0;
    while log.segment.salt == salt {
        log.commit(&[put(0, 100_000), Edit::Put(Key { shelf: 2, slot: count }, Bytes::new())]).unwrap();
        count += 1;
        await_compaction(&log);
    }
    assert!(dir.path().join(LOG_FILE).metadata().unwrap().len() < SLACK / 2);
    assert_eq!(Log::open(dir.path()).unwrap().1.shelf(2).len() as u64, count);
}

#[test]
fn damage_to_an_open_log_costs_nothing_once_it_is_scrubbed_or_compacted() {
    for (_, bytes, last) in LAYOUTS.map(three_commits) {
        for (at, is_compacted) in offsets(0..last.end).step_by(7).flat_map(|at| [(at, false), (at, at % 5 == 0)]) {
            let dir = tempdir().unwrap();
            let (mut log, _) = reopen_with(&dir, &bytes);
            log.segment.file.write_all_at(&[!bytes[at]], at as u64).unwrap();
            if is_compacted {
                log.compact_at = 0;
            }
            log.commit(&[put(4, 10)]).unwrap();
            await_compaction(&log);
            if !is_compacted {
                log.scrub().unwrap();
            }
            log.commit(&[put(5, 10)]).unwrap();
            let salt = log.segment.salt;
            assert_eq!(slots(&read_whole(dir.path()).unwrap()), [0, 1, 2, 3, 4, 5], "damage at {at}");
            log.scrub().unwrap();
            assert_eq!(log.segment.salt, salt, "a sound log is left alone");
        }
    }
}

#[test]
fn a_log_needs_no_scrub_until_somebody_has_written_it() {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    let path = dir.path().join(LOG_FILE);
    let changes: [&dyn Fn(&mut Log); 3] = [
        &|log| log.commit(&[put(1, 10)]).unwrap(),
        &|log| log.segment.file.write_all_at(b"damage", START).unwrap(),
        &|_| fs::remove_file(&path).unwrap(),
    ];
    // Wine goes on showing a removed file until its last handle is closed.
    for (number, change) in changes.into_iter().enumerate().take(if cfg!(windows) { 2 } else { 3 }) {
        (0..2).for_each(|_| log.scrub().unwrap());
        assert!(log.is_as_last_scrubbed());
        // Longer than a tick of the clock by which files are dated.
        thread::sleep(std::time::Duration::from_millis(30));
        change(&mut log);
        assert!(!log.is_as_last_scrubbed(), "change {number}");
    }
}

#[test]
fn a_scrub_takes_many_frames_in_each_read_and_finds_damage_in_any() {
    struct Counted(File, std::cell::Cell<usize>);
    impl Medium for Counted {
        fn size(&self) -> io::Result<u64> {
            self.0.size()
        }

        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
            self.1.update(|reads| reads + 1);
            self.0.read_at(bytes, offset)
        }
    }

    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    (0..200).for_each(|slot| log.commit(&[put(slot, if slot == 100 { 100_000 } else { 900 })]).unwrap());
    let file = Counted(File::open(dir.path().join(LOG_FILE)).unwrap(), 0.into());
    assert!(log.segment.is_whole_in(&file).unwrap());
    assert!(file.1.get() < 10, "it took {} reads", file.1.get());

    let bytes = fs::read(dir.path().join(LOG_FILE)).unwrap();
    for at in (0..log.segment.end).rev().step_by(4999) {
        log.segment.file.write_all_at(&[!bytes[at as usize]], at).unwrap();
        assert!(!log.segment.is_whole_in(&file).unwrap(), "damage at {at}");
        log.segment.file.write_all_at(&[bytes[at as usize]], at).unwrap();
    }
}

#[test]
fn a_tail_notices_an_old_copy_of_the_same_file() {
    for (dir, bytes, last) in LAYOUTS.map(three_commits) {
        let mut tail = Tail::of(dir.path());
        assert_eq!(tail.poll().unwrap().edits.len(), 4);
        assert_eq!(tail.poll().unwrap(), News::default());
        fs::write(dir.path().join(LOG_FILE), &bytes[..last.start]).unwrap();
        assert_eq!(tail.poll().unwrap(), News { afresh: true, edits: vec![put(0, 10), put(1, 10)] });
    }
}

fn any_edit() -> impl Strategy<Value = Edit> {
    prop_oneof![
        3 => (0..20u64, 0..200_000usize).prop_map(|(slot, len)| put(slot, len)),
        1 => (0..20u64, 0..20u64).prop_map(|(from, to)| Edit::Erase { shelf: 1, slots: from..to }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn restarts_and_a_tail_agree_with_the_edits(
        steps in prop::collection::vec((prop::collection::vec(any_edit(), 0..4), prop::bool::weighted(0.1)), 60),
    ) {
        let dir = tempdir().unwrap();
        let (mut log, _) = Log::open(dir.path()).unwrap();
        let (mut tail, mut expected, mut tailed) = (Tail::of(dir.path()), Records::default(), Records::default());
        for (edits, restart) in steps {
            log.commit(&edits).unwrap();
            expected.extend(edits);
            if restart {
                drop(log);
                let records;
                (log, records) = Log::open(dir.path()).unwrap();
                prop_assert!(records == expected);
            }
            let news = tail.poll().unwrap();
            if news.afresh {
                tailed = Records::default();
            }
            tailed.extend(news.edits);
            prop_assert!(tailed == expected);
        }
    }
}

#[cfg(unix)]
#[test]
fn a_start_writes_an_unsealed_commit_again_but_not_over_its_only_copy() {
    let dir = tempdir().unwrap();
    let (mut old, _) = Log::open(dir.path()).unwrap();
    (0..3).for_each(|slot| old.commit(&[put(slot, 10)]).unwrap());
    let Segment { file, salt, end, .. } = &old.segment;
    file.write_all_at(&[0; SEAL as usize], *end).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_ne!(Log::open(dir.path()).unwrap().0.segment.salt, *salt);
    assert_eq!(file.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    assert_eq!(slots(&read_whole(dir.path()).unwrap()), [0, 1, 2]);
}
