//! Reading all that a new world is to be made of, and what of that the world would leave out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use game::Game;
use peer::backup::{MAX_COPIED_CELLS, NewWorld, Snapshot, Survey, Tip};
use peer::succession::order_in;
use store::{Archive, Cradle, Dated, PassedOver, Source};
use wire::{CellId, Hash, Order};

use super::refound::{Leeway, MAX_MERGED_CELLS, find};
use super::some_of;
use crate::words::text::{Sheet, wrap};

pub struct Sources {
    pub all: Vec<Source>,
    /// The game's rules panic on the last entries of these cells, which are left out.
    pub halted: BTreeSet<CellId>,
    /// In a sentence, what is lacking of the cells that rest on the old world's own backup.
    pub dormant: Option<String>,
}

/// Whether it is too large to be compared with other copies, which would hardly move its cut on.
fn stands_alone(Dated { manifest, .. }: &Dated) -> bool {
    let most =
        if manifest.collection.avatars() > super::copies::MAX_AVATARS { MAX_MERGED_CELLS } else { MAX_COPIED_CELLS };
    manifest.collection.tips().len() > most
}

/// The latest backup that stands alone.
pub fn foundation(sources: &[Source]) -> Option<&Dated> {
    let all = sources.iter().filter_map(|it| it.dated.as_ref());
    all.max_by_key(|it| peer::backup::Extent::of(&it.manifest.collection).rank())
}

pub fn check_rules(game: &dyn Game, order: Option<&Order>) -> Result<()> {
    if let Some(Err(cause)) = order.map(|order| game.opens(order.rules())) {
        bail!("that world's last order needs another release: {cause}. Nothing was changed");
    }
    Ok(())
}

impl Sources {
    /// Reads and checks everything, but the chunks of folders. A source is left [`dated`](Source::dated) if it is to stand alone.
    pub fn read(game: &'static dyn Game, paths: &[PathBuf], leeway: Leeway) -> Result<Self> {
        let (mut all, mut halted) = (Vec::<Source>::new(), BTreeSet::new());
        for path in paths {
            let mut source = match Archive::is_at(path) {
                true => Source::open_archive(path, all.first().map(|it| &it.world), game)?,
                false => Source::salvage(path, game)?,
            };
            if !leeway.backup_only && !source.dated.as_ref().is_some_and(stands_alone) {
                source.load_images().with_context(|| format!("{} is damaged", path.display()))?;
            }
            source.add_kept_images(game);
            let (path, first) = (path.display(), paths[0].display());
            let is_alike = all.first().is_none_or(|first| first.world == source.world);
            ensure!(is_alike, "{path} is of another world than {first}, and worlds never mix. Nothing was changed");
            if Survey::of(game, source.world, &source.snapshots).is_err() {
                check_rules(game, order_in(&source.world, &source.own_records).as_ref())?;
                halted.extend(stop_at_panics(game, &mut source).iter().map(|it| it.cell));
                Survey::of(game, source.world, &source.snapshots).with_context(|| format!("{path} is damaged"))?;
            }
            all.push(source);
        }
        let has_one = all.iter().any(|it| it.dated.is_some());
        ensure!(has_one || !leeway.backup_only, "--backup-only needs a folder of dated backups. Nothing was changed");
        Ok(Self { all, halted, dormant: None })
    }

    /// Makes them fit to found a world on, and adds the cells that still rest on the old world's own backup, which may have `moved`.
    pub fn completed(mut self, game: &'static dyn Game, moved: Option<&Path>) -> Result<Self> {
        if foundation(&self.all).is_none() {
            for source in &mut self.all {
                self.halted.extend(stop_at_panics(game, source).iter().map(|it| it.cell));
            }
            let snapshots = Vec::from_iter(self.all.iter().flat_map(|it| &it.snapshots));
            let survey = Survey::of(game, self.all[0].world, snapshots)?;
            let found;
            (found, self.dormant) = dormant_cells(game, &survey, self.all.iter().map(|it| it.path.as_path()), moved);
            self.all.extend(found);
        }
        Ok(self)
    }

    /// Friends may play on while their copies are collected, and a folder gets a copy before its chunks. Such a copy would cost
    /// the whole of a page that has been sealed since the cell was seen `running`, so it is left out.
    pub fn drop_the_unfinished(&mut self, running: &BTreeMap<CellId, Tip>) -> Result<()> {
        let all = || self.all.iter().flat_map(|it| &it.snapshots);
        let confirmed = all().filter(|it| running.get(&it.cell) == Some(&it.tip()));
        let earlier =
            BTreeSet::from_iter(confirmed.flat_map(|it| it.chunks().into_iter().map(|chunk| (it.cell, chunk))));
        let mut unfinished = BTreeSet::new();
        for copy in all().filter(|it| running.get(&it.cell).is_some_and(|&tip| it.tip() > tip)) {
            for chunk in copy.chunks().into_iter().filter(|&it| !earlier.contains(&(copy.cell, it))) {
                if find(&self.all, chunk.hash)?.is_none() {
                    unfinished.insert((copy.cell, copy.chunks()));
                }
            }
        }
        for source in &mut self.all {
            source.snapshots.retain(|it| !unfinished.contains(&(it.cell, it.chunks())));
        }
        Ok(())
    }

    /// In a sentence, what `new` lacks though a source has it, or has had it.
    pub fn left_out_of(&self, new: &NewWorld) -> Option<String> {
        let passed_over = self.all.iter().filter(|it| it.path.is_dir()).flat_map(|it| describe(&it.passed_over));
        if let Some(all) = passed_over.reduce(|all, next| format!("{all} {next}")) {
            return Some(format!(
                "that folder's latest whole backup may not be the one to take. {all} Name the one that you want."
            ));
        }
        if !self.halted.is_empty() {
            let words = "A mended release would keep their last events.";
            return Some(format!("the game's rules panic in cells {}. {words}", some_of(self.halted.iter())));
        }
        if self.dormant.is_some() {
            return self.dormant.clone();
        }
        for source in &self.all {
            for &(cell, hash) in &new.lacking {
                if let Some(why) = has_more_of(source, cell, hash) {
                    return Some(format!("{} {why} chunk {hash:.16} of cell {cell}.", source.path.display()));
                }
            }
        }
        None
    }
}

/// What a source has to do with a chunk that is in none, unless it lacked that when it was made.
fn has_more_of(source: &Source, cell: CellId, hash: Hash) -> Option<&'static str> {
    let newest = source.snapshots.iter().filter(|it| it.cell == cell).max_by_key(|it| it.age());
    let is_listed = match (&source.dated, newest) {
        (Some(_), _) => true,
        (None, newest) => newest?.chunks().iter().any(|it| it.hash == hash),
    };
    if !is_listed {
        return Some("may have an open page, whose writings the later copies have lost with");
    }
    source.lacking_chunks.as_ref().is_some_and(|it| !it.contains(&hash)).then_some("is damaged, and no other copy has")
}

/// The cells that a `survey` misses, as far as one of these data `folders` has founded their world on a backup that has them.
/// With a sentence, if something of them is lacking.
pub fn dormant_cells<'a>(
    game: &'static dyn Game,
    survey: &Survey,
    folders: impl Iterator<Item = &'a Path>,
    moved: Option<&Path>,
) -> (Option<Source>, Option<String>) {
    let (missing, dormant) = (survey.missing(), survey.dormant());
    if missing.is_empty() {
        return (None, None);
    }
    let (source, why) = match folders.filter(|it| it.is_dir()).find_map(|it| Cradle::open(it, moved, game).transpose())
    {
        Some(Ok(cradle)) => {
            (Some(Source::of_dormant(game, cradle, &missing)), "It has no readable copy of them.".into())
        }
        Some(Err(error)) => (None, format!("{error}. Put it back, or name its new place with --restore-from.")),
        None => (None, "Only its founder's data folder knows that backup, so name that with --from.".into()),
    };
    let found = BTreeSet::from_iter(source.iter().flat_map(|it| &it.snapshots).map(|it| it.cell));
    let (stranded, stale) = (&(&missing & &dormant) - &found, &found - &dormant);
    let lack = if !stranded.is_empty() {
        Some(format!(
            "{} cells are in no copy, and may still rest on the backup that this world was founded on. {why}",
            stranded.len()
        ))
    } else if !stale.is_empty() {
        Some(format!(
            "cells {} have run, and are only in the backup that this world was founded on.",
            some_of(stale.iter())
        ))
    } else {
        None
    };
    (source, lack)
}

/// Shortens the copies on which the game's rules panic, and returns them as they were.
pub fn stop_at_panics(game: &'static dyn Game, source: &mut Source) -> Vec<Snapshot> {
    let mut whole = Vec::new();
    for copy in &mut source.snapshots {
        if let Some(readable) = copy.up_to_a_panic(game, &source.world) {
            whole.push(std::mem::replace(copy, readable));
        }
    }
    whole
}

pub fn describe_halted(cells: &BTreeSet<CellId>, sheet: &mut Sheet) {
    if !cells.is_empty() {
        let words = "Only a mended release can read what came after that.";
        sheet.section("PARTIAL", wrap(&format!("The game's rules panic in cells {}. {words}", some_of(cells.iter()))));
    }
}

/// In sentences.
pub fn describe(passed_over: &[PassedOver]) -> Vec<String> {
    let sentence = |it: &PassedOver| match it {
        PassedOver::HasMore(path) if Archive::is_whole(path) => {
            format!("{} has play that it may lack.", path.display())
        }
        PassedOver::HasMore(path) => format!("{} is partial, but has play that it may lack.", path.display()),
        PassedOver::Damaged(path) => format!("{} is damaged, and may be later.", path.display()),
        PassedOver::OtherWorld(path) => format!("{} is of another world, and may be later.", path.display()),
    };
    passed_over.iter().map(sentence).collect()
}

#[cfg(test)]
mod tests {
    use wire::{Blob, Bytes, ChunkRef, Index, World};

    use super::*;

    fn copy(cell: u32, index: u64, chunks: &[ChunkRef]) -> Snapshot {
        let first =
            group::LogSnapshot::first(group::Configuration::of_voters(&[]), Bytes::new(), chunks.to_vec().into());
        let checkpoint = group::Checkpoint { index: Index(index), ..first.checkpoint };
        wire::decode(&wire::encode(&(CellId(cell), checkpoint, Vec::<group::Entry>::new(), 0usize, None::<()>)))
            .unwrap()
    }

    #[test]
    fn a_copy_from_after_the_collection_is_left_out_if_it_lacks_a_new_page() {
        let dir = tempfile::tempdir().unwrap();
        let [had, lacking] = ["had", "lacking"].map(|it| Blob::Bytes(it.into()).name());
        let (path, unfinished) = (dir.path().join("backup"), copy(1, 20, &[lacking]));
        let confirmed = [copy(1, 10, &[]), copy(2, 10, &[]), copy(3, 10, &[lacking])];
        let later = [copy(2, 20, &[had]), copy(3, 20, &[lacking]), copy(4, 20, &[lacking])];
        let mut draft = store::Draft::create(&path).unwrap();
        draft.add(had, b"had").unwrap();
        draft.finish(rules::id(), World::new([1; 32], 2, 9), [&confirmed[..], &later, &[unfinished]].concat()).unwrap();

        let all = vec![Source::open(&path, &rules::Driftmoor).unwrap()];
        let mut sources = Sources { all, halted: BTreeSet::new(), dormant: None };
        sources.drop_the_unfinished(&confirmed.iter().map(|it| (it.cell, it.tip())).collect()).unwrap();
        assert_eq!(sources.all[0].snapshots, [confirmed, later].concat());
    }
}
