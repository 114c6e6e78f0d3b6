use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use tempfile::{TempDir, tempdir};

use super::*;
use crate::Log;

/// Longer than a tick of the clock by which files are dated.
const A_WHILE: Duration = Duration::from_millis(30);

struct Run {
    log: Log,
    witnesses: RollbackGuard,
    copied: bool,
    suspect: bool,
}

impl Run {
    fn start(folder: &Path) -> Self {
        Self::start_beside(folder, Outside::default())
    }

    fn start_beside(folder: &Path, outside: Outside) -> Self {
        notice_a_move(folder).unwrap();
        let (log, records) = Log::open(folder).unwrap();
        let (witnesses, guard) =
            RollbackGuard::open(folder, outside, &mut Vec::from_iter(records.0), log.was_sealed()).unwrap();
        Self { log, witnesses, copied: guard.copied, suspect: guard.suspect }
    }

    /// One that is made when a new anchor is due. The power may fail before [`RollbackGuard::keep`].
    fn commit(&mut self, is_finished: bool) {
        self.log.commit(&[self.witnesses.last_edit().unwrap()]).unwrap();
        if is_finished {
            self.witnesses.keep(Mark([0; 16]), None).unwrap();
        }
        thread::sleep(A_WHILE);
    }
}

/// A folder whose peer is running, and a name for its backup.
fn running() -> (TempDir, [PathBuf; 2], Run) {
    let root = tempdir().unwrap();
    let paths = ["folder", "backup"].map(|name| root.path().join(name));
    os::create_private_dir(&paths[0]).unwrap();
    let mut run = Run::start(&paths[0]);
    run.log.commit(&[run.witnesses.edit().unwrap()]).unwrap();
    run.witnesses.keep(Mark([0; 16]), None).unwrap();
    run.commit(true);
    (root, paths, run)
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// As `cp -a` does: into the files that are there, with the times of the originals.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    let keep_time = |from: &Path, to: &Path| File::open(to)?.set_modified(from.metadata()?.modified()?);
    for file in files_in(from) {
        let copy = to.join(file.file_name().unwrap());
        fs::copy(&file, &copy).and_then(|_| keep_time(&file, &copy)).unwrap();
    }
    keep_time(from, to).unwrap();
}

#[test]
fn other_permissions_owners_or_links_make_no_copy() {
    let same_mode: fn(&Path) = |path| fs::set_permissions(path, path.metadata().unwrap().permissions()).unwrap();
    let open_mode: fn(&Path) = |path| fs::set_permissions(path, Permissions::from_mode(0o750)).unwrap();
    let owner: fn(&Path) = |path| chown(path, Some(path.metadata().unwrap().uid()), None).unwrap();
    let link: fn(&Path) = |path| _ = fs::hard_link(path, path.with_file_name("..").join(path.file_name().unwrap()));
    for (change, is_recursive) in
        [(same_mode, true), (open_mode, true), (open_mode, false), (owner, true), (link, true)]
    {
        let (_root, [folder, neighbour], run) = running();
        drop(run);
        files_in(&folder).iter().filter(|_| is_recursive).chain([&folder]).for_each(|path| change(path));
        fs::create_dir(neighbour).unwrap();
        assert!(matches!(Run::start(&folder), Run { copied: false, suspect: false, .. }));
    }
}

#[test]
fn a_copy_is_caught_even_in_the_place_of_its_original() {
    let (_root, [folder, backup], run) = running();
    drop(run);
    copy(&folder, &backup);
    fs::remove_dir_all(&folder).unwrap();
    copy(&backup, &folder);
    assert!(Run::start(&folder).copied && Run::start(&backup).copied);
}

#[test]
fn a_backup_from_the_last_run_is_caught_when_it_is_restored_into_the_old_files() {
    for (commits, only_the_log) in (1..4).flat_map(|commits| [(commits, false), (commits, true)]) {
        let (_root, [folder, backup], mut run) = running();
        copy(&folder, &backup);
        (0..commits).for_each(|_| run.commit(true));
        drop(run);
        if only_the_log {
            fs::copy(backup.join(crate::LOG_FILE), folder.join(crate::LOG_FILE)).unwrap();
        } else {
            copy(&backup, &folder);
        }
        assert!(Run::start(&folder).copied);
        assert!(Run::start(&folder).copied, "a start that has recorded no doubt clears none");
    }
}

#[test]
fn a_folder_that_was_renamed_back_is_caught() {
    let (_root, [folder, aside], run) = running();
    drop(run);
    notice_a_move(&folder).unwrap();
    assert!(!anchor::may_have_moved(&folder));
    fs::rename(&folder, &aside).and_then(|()| fs::rename(&aside, &folder)).unwrap();
    for _ in 0..2 {
        assert!(matches!(Run::start(&folder), Run { copied: false, suspect: true, .. }));
        assert!(anchor::may_have_moved(&folder));
    }
    // The trace of the move is all that speaks against it.
    let records = crate::read_whole(&folder).unwrap().0;
    assert_eq!(Anchor::decode(&records[&stored::anchor_key()]).unwrap().check(&folder).unwrap(), Finding::Original);
    assert_eq!(last_commit::check(&folder, &Vec::from_iter(records), true), Sign::Nothing);
}

#[test]
fn a_crash_between_any_two_steps_makes_no_copy() {
    let (_root, [folder, _], run) = running();
    drop(run);
    for steps in [0, 0, 1, 1, 2, 3, 0, 4, 5, 1, 0] {
        let mut run = Run::start(&folder);
        assert!(!run.copied);
        if steps > 0 {
            run.log.commit(&[run.witnesses.edit().unwrap()]).unwrap();
        }
        if steps > 1 {
            run.witnesses.keep(Mark([0; 16]), None).unwrap();
        }
        (2..steps).for_each(|step| run.commit(step + 1 < steps || steps % 2 == 0));
    }
}

/// A stopped peer's folder with an anchor of disk format 16, and a name for its backup.
fn without_an_origin() -> (TempDir, [PathBuf; 2]) {
    let (root, [folder, backup], mut run) = running();
    let path = folder.join("anchor-00000000000000ff");
    fs::write(&path, "This file shows that the folder is no copy.\n").unwrap();
    let record = encode(&(255u64, os::fingerprint(&path).unwrap()));
    run.log.commit(&[Edit::Put(stored::anchor_key(), record)]).unwrap();
    thread::sleep(A_WHILE);
    (root, [folder, backup])
}

#[test]
fn the_anchor_of_the_last_release_holds() {
    let (_root, [folder, _]) = without_an_origin();
    assert!(!Run::start(&folder).copied && !Run::start(&folder).copied);
}

#[test]
fn an_anchor_without_an_origin_tells_new_permissions_from_a_copy() {
    let (_root, [folder, backup]) = without_an_origin();
    files_in(&folder).iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o700)).unwrap());
    assert!(matches!(Run::start(&folder), Run { copied: false, suspect: true, .. }));
    copy(&folder, &backup);
    fs::remove_dir_all(&folder).unwrap();
    copy(&backup, &folder);
    assert!(Run::start(&folder).copied);
}

/// FAT numbers its files afresh at each mount.
#[cfg(target_os = "linux")]
#[test]
fn an_anchor_that_has_only_another_number_makes_no_copy() {
    let (_root, [folder, _], mut run) = running();
    let path = folder.join("anchor-00000000000000ff");
    fs::write(&path, "This file shows that the folder is no copy.\n").unwrap();
    let renumbered = |[number, rest @ ..]: [u64; 3]| [number + 1, rest[0], rest[1]];
    let (fingerprint, origin) = (os::fingerprint(&path).unwrap(), os::origin(&path).unwrap());
    let record = encode(&(255u64, renumbered(fingerprint), origin.map(renumbered), true));
    run.log.commit(&[Edit::Put(stored::anchor_key(), record)]).unwrap();
    drop(run);
    assert!(matches!(Run::start(&folder), Run { copied: false, suspect: true, .. }));
}

#[cfg(target_os = "linux")]
#[test]
fn a_commit_is_not_finished_while_its_counter_cannot_be_written() {
    let (root, _, mut run) = running();
    let state = root.path().join("state");
    let open = || CounterFile::open(&state, wire::PeerId([1; 32]), wire::Hash::of(b"world")).unwrap();
    let (sound, counter) = (open(), Some(Counter { run: 1, batch: 1 }));
    let path = files_in(&state).remove(0);
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("/dev/full", &path)).unwrap();
    run.witnesses.outside.counter = Some(open());
    assert!(run.witnesses.keep(Mark([1; 16]), counter).is_err());
    run.witnesses.outside.counter = Some(sound.clone());
    run.witnesses.keep(Mark([1; 16]), counter).unwrap();
    assert_eq!(sound.read(), counter);
}

#[test]
fn a_folder_whose_files_are_all_as_they_were_notices_that_it_is_in_another_machine() {
    let (_root, [folder, _], run) = running();
    drop(run);
    let is_suspect_among = |parts: &[&str], commits: bool| {
        let hardware = Hardware::of(parts.iter().map(|&it| it.into()).collect());
        let mut run = Run::start_beside(&folder, Outside { hardware, ..Outside::default() });
        if commits {
            run.log.commit(&[run.witnesses.edit().unwrap()]).unwrap();
            run.witnesses.keep(Mark([0; 16]), None).unwrap();
            run.commit(true);
        }
        assert!(!run.copied);
        run.suspect
    };
    assert!(!is_suspect_among(&["wired", "wireless"], true));
    assert!(!is_suspect_among(&["wired", "a dock"], true));
    assert!(!is_suspect_among(&[], true));
    // Until the peer has written its doubt down.
    assert!(is_suspect_among(&["another"], false) && is_suspect_among(&["another"], true));
    assert!(!is_suspect_among(&["another"], true));
}

/// A folder with a key's file, and the mark of a world in it.
fn mark_in(root: &Path, folder: &Path, world: u8) -> MarkFile {
    fs::write(folder.join(crate::KEY_FILE), "").unwrap();
    Marks::Dir(root.join("marks")).open(wire::PeerId([1; 32]), &wire::World::new([world; 32], 1, 1), folder).unwrap()
}

#[test]
fn a_copy_that_is_the_first_to_run_after_a_reboot_leaves_no_mark_until_it_takes_part() {
    let (root, [folder, backup], mut run) = running();
    let stamp = Edit::Put(Key { slot: 0, ..stored::anchor_key() }, encode(&([0u8; 8], Counter::default())));
    run.log.commit(&[stamp]).unwrap();
    drop(run);
    copy(&folder, &backup);
    let file = mark_in(root.path(), &backup, 1);
    let mut run = Run::start_beside(&backup, Outside { mark: Some(file.clone()), ..Outside::default() });
    assert!(run.copied);
    run.witnesses.keep(Mark([1; 16]), None).unwrap();
    assert_eq!(file.read(), None);
    run.witnesses.keep(Mark([2; 16]), Some(Counter::default())).unwrap();
    assert_eq!(file.read(), Some(Mark([2; 16])));
}

#[test]
#[should_panic(expected = "known issue 1564: one world's mark counts against another's folder")]
fn two_worlds_of_one_key_at_one_path_have_a_mark_each() {
    let (root, [folder, _], _run) = running();
    mark_in(root.path(), &folder, 1).keep(Mark([1; 16])).unwrap();
    let found = mark_in(root.path(), &folder, 2).read();
    assert_eq!(found, None, "known issue 1564: one world's mark counts against another's folder");
}
