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

#[test]
fn a_write_that_spoils_its_first_sector_takes_no_earlier_commit_whatever_the_records_are() {
    let [dir, torn] = [(); 2].map(|()| tempdir().unwrap());
    let (mut log, _) = Log::open(dir.path()).unwrap();
    for (slot, len) in (0..).zip([1, 300, SECTOR - HEAD - 6, SECTOR, 10, 3 * SECTOR + 1, 10]) {
        log.commit(&[put(slot, len)]).unwrap();
        if slot == 4 {
            log.rewrite().unwrap();
        }
        let mut bytes = fs::read(dir.path().join(LOG_FILE)).unwrap();
        bytes.truncate(log.segment.end as usize / SECTOR * SECTOR);
        fs::write(torn.path().join(LOG_FILE), [bytes, vec![0x5a; SECTOR]].concat()).unwrap();
        assert_eq!(slots(&Log::open(torn.path()).unwrap().1), Vec::from_iter(0..=slot));
    }
}

#[test]
fn an_unsealed_log_opens_even_if_no_new_file_can_take_its_place() {
    let dir = tempdir().unwrap();
    let (mut log, _) = Log::open(dir.path()).unwrap();
    (0..3).for_each(|slot| log.commit(&[put(slot, 10)]).unwrap());
    log.segment.file.write_all_at(&[0; SEAL as usize], log.segment.end).unwrap();
    drop(log);
    files::FAIL_NEXT_RENAME.set(Some(false));
    Log::open(dir.path()).unwrap().0.commit(&[put(3, 10)]).unwrap();
    assert_eq!(slots(&read_whole(dir.path()).unwrap()), [0, 1, 2, 3]);
}

#[test]
fn damage_to_a_padded_frame_is_found_and_costs_only_its_own_commit() {
    for (lost, place) in (0..3).flat_map(|it| [0..1, 20..21, SECTOR - 1..SECTOR, 0..SECTOR].map(|place| (it, place))) {
        let dir = tempdir().unwrap();
        let (path, (mut log, _)) = (dir.path().join(LOG_FILE), Log::open(dir.path()).unwrap());
        (0..3).for_each(|slot| log.commit(&[put(slot, 10)]).unwrap());
        drop(log);
        let mut bytes = fs::read(&path).unwrap();
        bytes[(1 + lost as usize) * SECTOR..][place].iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(&path, bytes).unwrap();
        let kept = slots(&salvage::Remains::of(&path).unwrap().records());
        assert_eq!(kept, Vec::from_iter((0..3).filter(|&slot| slot != lost)));
        assert_eq!(Log::open(dir.path()).unwrap().1, Records::default());
    }
}
