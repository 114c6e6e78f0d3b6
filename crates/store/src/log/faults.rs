//! Faults after which the log must know what it still has.

use tempfile::tempdir;

use super::tests::{await_compaction, put, slots};
use super::*;

#[test]
fn a_rename_that_fails_loses_no_later_commit_whether_or_not_it_took_effect() {
    for takes_effect in [false, true] {
        let dir = tempdir().unwrap();
        let (mut log, _) = Log::open(dir.path()).unwrap();
        log.compact_at = 0;
        log.commit(&[put(0, 10)]).unwrap();
        await_compaction(&log);
        files::FAIL_NEXT_RENAME.set(Some(takes_effect));
        for slot in 1..4 {
            log.commit(&[put(slot, 10)]).unwrap();
            assert_eq!(slots(&read_whole(dir.path()).unwrap()), Vec::from_iter(0..=slot));
        }
    }
}
