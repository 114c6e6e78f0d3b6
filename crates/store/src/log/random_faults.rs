//! Calls that take effect and report an error, crashes and spoiled sectors, in any order. The simulator's disk has no files, so the
//! swarm cannot draw these.

use tempfile::tempdir;
use wire::Rng;

use super::tests::{await_compaction, put, slots};
use super::*;

#[test]
fn no_mix_of_failed_calls_crashes_and_spoiled_sectors_loses_a_commit() {
    for seed in 0..40 {
        let (dir, mut rng) = (tempdir().unwrap(), Rng::with_seed(seed));
        let mut log = Log::open(dir.path()).unwrap().0;
        for slot in 0..25 {
            let edits = [put(slot, rng.choice([1, 300, SECTOR - HEAD - 6, SECTOR, 3 * SECTOR]).unwrap())];
            loop {
                prepare_faults(&mut log, &mut rng);
                let is_saved = log.commit(&edits).is_ok();
                set_faults(None, false, false);
                if rng.u8(..4) == 0 {
                    let kept;
                    (log, kept) = crash(log, &mut rng);
                    let is_whole = kept == Vec::from_iter(0..=slot) || !is_saved && kept == Vec::from_iter(0..slot);
                    assert!(is_whole, "seed {seed}: at commit {slot}, a start finds {kept:?}");
                }
                if is_saved {
                    break;
                }
            }
        }
        assert_eq!(crash(log, &mut rng).1, Vec::from_iter(0..25), "seed {seed}");
    }
}

/// A compaction is waited for, so that a seed always takes the same course.
fn prepare_faults(log: &mut Log, rng: &mut Rng) {
    if log.compaction.is_some() {
        await_compaction(log);
    } else if rng.u8(..3) == 0 {
        log.compact_at = 0;
    }
    set_faults(rng.bool().then(|| rng.bool()), rng.u8(..4) == 0, rng.u8(..6) == 0);
}

fn set_faults(rename_takes_effect: Option<bool>, folder_sync: bool, data_sync: bool) {
    files::FAIL_NEXT_RENAME.set(rename_takes_effect);
    files::FAIL_NEXT_SYNC.set(folder_sync);
    files::FAIL_NEXT_DATA_SYNC.set(data_sync);
}

/// Half of the time the power fails as the next commit is being written, which spoils its first sector.
fn crash(log: Log, rng: &mut Rng) -> (Log, Vec<u64>) {
    if rng.bool() {
        let noise = Vec::from_iter((0..SECTOR).map(|_| rng.u8(..)));
        log.segment.file.write_all_at(&noise, log.segment.end / SECTOR as u64 * SECTOR as u64).unwrap();
    }
    let folder = log.folder.clone();
    drop(log);
    Log::open(&folder).map(|(log, records)| (log, slots(&records))).unwrap()
}
