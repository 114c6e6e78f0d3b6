//! Folders of backups, of a world that is only a list of elections and writings for each cell.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use driftmoor_store::{Archive, Catalog, Choice, Dated, Manifest, PassedOver};
use group::{Checkpoint, Entry, EpochHistory, LogHash};
use peer::backup::{Collection, Shelf, Snapshot};
use wire::{Blob, Bytes, CellId, ChunkRef, Epoch, Index, Rng, World};

const CELLS: usize = 3;
/// As in a checkpoint, so that backups are also compared across more elections than that.
const OPENINGS_KEPT: usize = 32;

/// Each has a number that no other has, in any history.
#[derive(Clone, Copy)]
enum Step {
    Election(u64),
    Writing(u64),
}

#[derive(Clone)]
struct Played {
    world: World,
    cells: [Vec<Step>; CELLS],
    /// Writings whose chunks no host has.
    lost: BTreeSet<u64>,
}

fn chunk(writing: u64) -> (ChunkRef, Bytes) {
    let contents = wire::encode(&writing);
    (Blob::Bytes(contents.clone()).name(), contents)
}

impl Played {
    fn new() -> Self {
        Self { world: World::new([1; 32], 2, 9), cells: [0; CELLS].map(|_| vec![Step::Election(1)]), lost: [].into() }
    }

    fn writings(&self, cell: usize) -> impl Iterator<Item = u64> {
        self.cells[cell].iter().filter_map(|step| if let Step::Writing(it) = step { Some(*it) } else { None })
    }

    fn copy(&self, cell: usize) -> Snapshot {
        let mut openings = Vec::new();
        for (step, index) in self.cells[cell].iter().zip(1..) {
            if let Step::Election(number) = step {
                openings.push((Index(index), wire::decode::<LogHash>(&number.to_le_bytes()).unwrap()));
            }
        }
        let (epoch, mut epoch_history) = (Epoch(openings.len() as u64), EpochHistory::default());
        epoch_history.extend(&Vec::from_iter(openings.drain(..openings.len().saturating_sub(OPENINGS_KEPT))));
        let (index, chunks) = (Index(self.cells[cell].len() as u64), self.writings(cell).map(|it| chunk(it).0));
        let (chain, state, chunks) = (LogHash::default(), Bytes::new(), Vec::from_iter(chunks).into());
        let checkpoint = Checkpoint { index, epoch, chain, openings, epoch_history, state, chunks };
        wire::decode(&wire::encode(&(CellId(cell as u32), checkpoint, Vec::<Entry>::new(), 0usize, None::<()>)))
            .unwrap()
    }

    /// Saves it under the date of that `day`, and prunes. Returns its path, and the writings that it has.
    fn back_up(&self, dir: &Path, day: u64, keep: usize) -> (PathBuf, BTreeSet<u64>) {
        let archive = Archive::lock(dir, &self.world).unwrap();
        let catalog = archive.catalog().unwrap();
        let (mut filling, mut collection) = (archive.begin(&catalog, None).unwrap(), Collection::default());
        let mut saved = BTreeSet::new();
        for cell in 0..CELLS {
            collection.copies.push(self.copy(cell));
            for writing in self.writings(cell) {
                let (name, contents) = chunk(writing);
                if filling.has_chunk(name) {
                    saved.insert(writing);
                } else if self.lost.contains(&writing) {
                    collection.lacking_chunks.entry(CellId(cell as u32)).or_default().insert(name);
                } else {
                    filling.keep_chunk(name, contents).unwrap();
                    saved.insert(writing);
                }
            }
        }
        let manifest = Manifest {
            rules: rules::id(),
            world: self.world,
            date: std::time::Duration::from_secs(day * 24 * 3600),
            is_whole: collection.lacking_chunks.is_empty(),
            bytes: 0,
            fetched: 0,
            own_records: Vec::new(),
            collection,
        };
        let path = filling.finish(&manifest, &format!("day-{day:04}")).unwrap();
        archive.prune(&path, keep).unwrap();
        (path, saved)
    }

    fn write(&mut self, cell: usize, writing: u64) -> &Self {
        self.cells[cell].push(Step::Writing(writing));
        self
    }
}

fn writings_in(backup: &Path) -> BTreeSet<u64> {
    let (dated, mut writings) = (Dated::open(backup, &rules::Driftmoor).unwrap(), BTreeSet::new());
    let read = |name: ChunkRef| wire::decode::<u64>(&dated.chunk(name.hash).expect("a chunk that it names")).unwrap();
    dated.for_each_chunk(|_, name| _ = writings.insert(read(name))).unwrap();
    writings
}

#[test]
fn the_latest_backup_is_the_one_that_has_most_whatever_its_name_and_date() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (fast, _) = played.back_up(dir.path(), 999, 3);
    for day in 1..=5 {
        let (last, _) = played.write(0, day).back_up(dir.path(), day, 3);
        let choice = Choice::of(dir.path(), None).unwrap();
        assert_eq!((choice.path, choice.passed_over), (last, Vec::new()));
    }
    assert!(!fast.exists() && Archive::list(dir.path()).len() == 3);
}

#[test]
fn a_backup_takes_no_name_that_another_has() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (first, _) = played.write(0, 1).back_up(dir.path(), 1, 2);
    played.write(0, 2).back_up(dir.path(), 1, 2);
    assert_eq!(writings_in(&first), [1].into());
}

#[test]
fn a_second_history_prunes_none_of_the_first_however_far_it_goes() {
    for (elections, writings) in [(1, 0), (1, 20), (100, 20)] {
        let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
        let mut restored = played.clone();
        let (good, _) = played.write(0, 1).back_up(dir.path(), 1, 1);
        restored.cells[0].extend((0..elections).map(|it| Step::Election(100 + it)));
        restored.cells[0].extend((0..writings).map(|it| Step::Writing(100 + it)));
        restored.back_up(dir.path(), 2, 1);
        assert_eq!(writings_in(&good), [1].into());
        assert_eq!(Choice::of(dir.path(), None).unwrap().passed_over, [PassedOver::HasMore(good)]);
    }
}

#[test]
fn a_restore_is_told_of_a_later_partial_backup() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (whole, _) = played.back_up(dir.path(), 1, 1);
    played.lost.insert(1);
    played.write(0, 1);
    let (partial, _) = played.write(1, 2).back_up(dir.path(), 2, 1);
    for named in [dir.path(), &whole] {
        let choice = Choice::of(named, None).unwrap();
        assert_eq!((&choice.path, choice.passed_over), (&whole, vec![PassedOver::HasMore(partial.clone())]));
    }
}

#[test]
fn a_damaged_backup_is_not_passed_over_in_silence_and_counts_for_nothing() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (first, _) = played.back_up(dir.path(), 1, 2);
    let (second, _) = played.write(0, 1).back_up(dir.path(), 2, 2);
    fs::write(&second, "damaged").unwrap();
    assert_eq!(Choice::of(dir.path(), None).unwrap().passed_over, [PassedOver::Damaged(second)]);
    played.write(0, 2).back_up(dir.path(), 3, 2);
    assert!(first.exists());
}

#[test]
fn a_damaged_backup_is_named_until_a_whole_one_has_followed_it() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    played.back_up(dir.path(), 1, 3);
    let (second, _) = played.write(0, 1).back_up(dir.path(), 2, 3);
    fs::write(&second, "damaged").unwrap();
    let archive = Archive::lock(dir.path(), &played.world).unwrap();
    drop(archive.begin(&archive.catalog().unwrap(), None).unwrap());
    drop(archive);
    assert_eq!(Choice::of(dir.path(), None).unwrap().passed_over, [PassedOver::Damaged(second.clone())]);

    played.back_up(dir.path(), 3, 3);
    assert!(
        Choice::of(dir.path(), None).unwrap().passed_over.is_empty() && second.with_added_extension("damaged").exists()
    );
}

#[test]
fn a_damaged_label_hides_no_backup_and_is_mended_by_its_own_world_alone() {
    let [dir, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (dir, folder, old) = (dir.path(), folder.path(), Played::new());
    old.back_up(dir, 1, 1);
    let (below, mut new) = (dir.join("successor"), Played { world: old.world.succeeded_by([2; 32]), ..Played::new() });
    let (mut latest, _) = new.write(0, 1).back_up(&below, 2, 1);
    let (label, sound) = (below.join("driftmoor-backups"), new.world.id().to_string().into_bytes());
    let flipped = |bit: u8| [&sound[..5], &[sound[5] ^ bit], &sound[6..]].concat();
    for (damaged, day) in [flipped(1), flipped(0x80), Vec::new(), sound.repeat(2)].into_iter().zip(3..) {
        fs::write(&label, damaged).unwrap();
        let choice = Choice::of(dir, None).unwrap();
        assert_eq!((choice.path, choice.passed_over), (latest, Vec::new()));
        assert_eq!([dir, &below].map(Archive::damaged_label), [None, Some(label.clone())]);
        assert!(Archive::lock(&below, &World::new([9; 32], 2, 9)).is_err());
        assert_eq!(Archive::place_of(dir, folder, &new.world), below);
        (latest, _) = new.write(0, day).back_up(&below, day, 1);
        assert_eq!(fs::read(&label).unwrap(), sound);
    }
    fs::remove_file(&label).unwrap();
    assert_eq!((Archive::choose(dir).unwrap(), Archive::damaged_label(&below)), (latest, Some(label)));
}

#[test]
fn a_restore_is_told_of_a_successors_backup_that_was_put_among_the_old_worlds() {
    let ([dir, other], old) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Played::new());
    let (own, _) = old.back_up(dir.path(), 1, 1);
    let (theirs, _) = Played { world: old.world.succeeded_by([2; 32]), ..Played::new() }.back_up(other.path(), 2, 1);
    let stray = dir.path().join("stray.cut");
    fs::rename(theirs, &stray).unwrap();
    let choice = Choice::of(dir.path(), None).unwrap();
    assert_eq!((choice.path, choice.passed_over), (own, vec![PassedOver::OtherWorld(stray)]));
}

#[test]
fn a_pinned_backup_keeps_its_chunks_under_any_name_and_while_it_is_away() {
    for is_away in [false, true] {
        let [dir, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (first, _) = Played::new().write(0, 1).back_up(dir.path(), 1, 1);
        let (pin, moved) =
            (Archive::pin(&first).unwrap(), if is_away { &elsewhere } else { &dir }.path().join("founding"));
        let dated = Dated::open(&first, &rules::Driftmoor).unwrap();
        let has_its_chunk = || dated.chunk(chunk(1).0.hash).is_some();
        fs::rename(&first, moved).unwrap();
        let mut without_it = Played::new();
        without_it.write(0, 2).back_up(dir.path(), 2, 1);
        assert!(has_its_chunk());
        fs::remove_file(pin).unwrap();
        without_it.back_up(dir.path(), 3, 1);
        assert!(!has_its_chunk());
    }
}

#[test]
fn an_archive_is_known_by_its_backups_once_its_label_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    let (backup, _) = Played::new().back_up(dir.path(), 1, 1);
    fs::remove_file(dir.path().join("driftmoor-backups")).unwrap();
    assert!(Archive::is_at(dir.path()) && Archive::is_at(&backup));
    fs::write(&backup, "something else").unwrap();
    assert!(!Archive::is_at(dir.path()) && !Archive::is_at(&backup));
}

#[test]
fn a_pin_holds_a_backup_that_has_been_renamed_and_no_other() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (first, _) = played.write(0, 1).back_up(dir.path(), 1, 1);
    let (pin, renamed) = (Archive::pin(&first).unwrap(), dir.path().join("founding.cut"));
    fs::rename(&first, &renamed).unwrap();
    played.write(0, 2).back_up(dir.path(), 2, 1);
    let (last, _) = played.write(0, 3).back_up(dir.path(), 3, 1);
    assert_eq!(Archive::list(dir.path()), [renamed.clone(), last]);
    fs::remove_file(pin).unwrap();
    played.back_up(dir.path(), 4, 1);
    assert!(!renamed.exists());
}

#[test]
fn a_pinned_backup_keeps_its_chunks_even_if_a_kill_came_as_it_was_being_pruned() {
    let (dir, mut played) = (tempfile::tempdir().unwrap(), Played::new());
    let (first, _) = played.write(0, 1).back_up(dir.path(), 1, 1);
    Archive::pin(&first).unwrap();
    fs::rename(&first, first.with_added_extension("pruned")).unwrap();
    // As when it has been erased.
    played.cells[0][1] = Step::Writing(2);
    played.write(0, 3).back_up(dir.path(), 2, 1);
    assert_eq!(writings_in(&first), [1].into());
}

#[test]
fn only_a_successor_saves_below_its_ancestor_and_a_restore_asks_if_that_has_gone_on() {
    let [dir, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (dir, folder, old) = (dir.path(), folder.path(), Played::new());
    old.back_up(dir, 1, 1);
    let mut new = Played { world: old.world.succeeded_by([2; 32]).succeeded_by([3; 32]), ..Played::new() };
    assert_eq!(Archive::place_of(dir, folder, &old.world.succeeded_by([2; 32])), dir, "it has only the islands");

    // It has been refounded twice since the last backup.
    fs::write(folder.join("ancestors.list"), format!("{}\n", old.world.id())).unwrap();
    let below = Archive::place_of(dir, folder, &new.world);
    let (latest, _) = new.write(0, 1).back_up(&below, 2, 1);
    let choice = Choice::of(dir, None).unwrap();
    assert_eq!((choice.path, choice.passed_over), (latest, Vec::new()));

    let (later, _) = old.back_up(dir, 3, 1);
    assert_eq!(Choice::of(dir, None).unwrap().passed_over, [PassedOver::OtherWorld(later.clone())]);
    assert_eq!(Choice::of(dir, Some(&old.world)).unwrap().path, later);
}

#[test]
fn whatever_was_saved_can_be_restored_after_any_rollbacks_moves_losses_and_clocks() {
    let (mut asked, mut pruned) = (0, 0);
    for seed in 0..12 {
        let (home, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let (mut dir, mut played, mut disks) = (home.path().join("backups"), Played::new(), vec![Played::new()]);
        let (mut saved, mut made, is_calm) = (BTreeSet::new(), 0, seed % 3 == 0);
        for step in (1..60).map(|it| it * 100) {
            let cell = rng.usize(..CELLS);
            match rng.u8(..16) {
                0..=4 => _ = played.write(cell, step),
                5 => played.cells[cell].extend((0..rng.u64(1..50)).map(|it| Step::Election(step + it))),
                6 => disks.push(played.clone()),
                7 if !is_calm => {
                    played = disks[rng.usize(..disks.len())].clone();
                    played.cells.iter_mut().for_each(|it| it.push(Step::Election(step)));
                }
                8 if !is_calm => {
                    played.lost.insert(step);
                    played.write(cell, step);
                }
                9 if made > 0 => {
                    let (all, moved) = (Archive::list(&dir), home.path().join(step.to_string()));
                    let any = &all[rng.usize(..all.len())];
                    fs::rename(any, any.with_file_name(format!("z{step}.{}", any.extension().unwrap().display())))
                        .unwrap();
                    fs::rename(&dir, &moved).unwrap();
                    dir = moved;
                }
                10..=13 => {
                    let keep = rng.usize(1..4);
                    saved.extend(played.back_up(&dir, rng.u64(..20), keep).1);
                    made += 1;
                    assert!(!is_calm || Archive::list(&dir).len() <= keep, "seed {seed}, step {step}");
                }
                _ => {}
            }
            if made > 0 {
                let Choice { path, passed_over } = Choice::of(&dir, None).unwrap();
                let mut offered = writings_in(&path);
                for other in &passed_over {
                    let PassedOver::HasMore(other) = other else { panic!("seed {seed}: {other:?}") };
                    offered.extend(writings_in(other));
                }
                assert_eq!(offered, saved, "seed {seed}, step {step}");
                assert!(!is_calm || passed_over.is_empty(), "seed {seed}, step {step}");
                asked += passed_over.len();
            }
        }
        pruned += made - Catalog::of(&dir).unwrap().backups.len();
    }
    assert!(asked > 20 && pruned > 20, "{asked} backups were passed over, and {pruned} pruned");
}
