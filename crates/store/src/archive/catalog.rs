//! The backups in an archive, in the order of what they hold: which to restore, and which can go.

use std::cmp::Reverse;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use peer::backup::Extent;
use wire::{ChunkRef, Hash, World};

use super::{Archive, Bulk, Dated, Label, PRUNED, holds, pins_left_behind};
use crate::Chunks;
use crate::error::{At, Error};

pub struct Listed {
    pub path: PathBuf,
    pub extent: Extent,
    pub is_whole: bool,
    world: World,
    date: Duration,
}

#[derive(Default)]
pub struct Catalog {
    /// Each comes before all that it continues.
    pub backups: Vec<Listed>,
    /// Their manifests cannot be read.
    pub damaged: Vec<PathBuf>,
    /// Those of other worlds, which somebody has put there.
    strays: Vec<PathBuf>,
}

/// A backup beside the chosen one that may have play which that lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PassedOver {
    HasMore(PathBuf),
    Damaged(PathBuf),
    /// Its world is no ancestor of the chosen one's, or has gone on since.
    OtherWorld(PathBuf),
}

pub struct Choice {
    pub path: PathBuf,
    pub passed_over: Vec<PassedOver>,
}

impl Catalog {
    /// Reads every manifest. It fails if a later release has written one, which could not be compared.
    pub fn of(dir: &Path) -> Result<Self, Error> {
        Self::of_world(dir, |all| Label::read(dir).owner_among(all.iter().map(|it| it.world)))
    }

    pub(super) fn of_world(dir: &Path, owner: impl FnOnce(&[Listed]) -> Option<Hash>) -> Result<Self, Error> {
        let mut catalog = Self::default();
        for path in Archive::list(dir) {
            match Dated::read(&path).map(|it| it.manifest) {
                Ok(it) => {
                    let extent = Extent::of(&it.collection);
                    catalog.backups.push(Listed { path, extent, is_whole: it.is_whole, world: it.world, date: it.date })
                }
                Err(Error::DamagedSource(_)) => catalog.damaged.push(path),
                // Another backup has just pruned it.
                Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        let owner = owner(&catalog.backups);
        catalog.strays = catalog.backups.extract_if(.., |it| Some(it.world.id()) != owner).map(|it| it.path).collect();
        catalog.backups.sort_by_cached_key(|it| Reverse((it.extent.rank(), it.is_whole, it.date)));
        Ok(catalog)
    }

    /// The latest whole one, or else the latest.
    fn best(&self) -> Option<&Listed> {
        self.backups.iter().find(|it| it.is_whole).or(self.backups.first())
    }

    fn passed_over_by(&self, chosen: &Listed) -> Vec<PassedOver> {
        let better = self.backups.iter().filter(|it| !chosen.extent.covers(&it.extent));
        let damaged = self.damaged.iter().cloned().map(PassedOver::Damaged);
        better.map(|it| PassedOver::HasMore(it.path.clone())).chain(damaged).collect()
    }

    fn last_date(&self) -> Option<Duration> {
        self.backups.iter().map(|it| it.date).max()
    }
}

impl Choice {
    /// The backup that `path` means: itself, or the best of that `world` in an archive, or else of its latest world.
    pub fn of(path: &Path, world: Option<&World>) -> Result<Self, Error> {
        if !path.is_dir() {
            let absolute = std::path::absolute(path).at(path)?;
            let catalog = absolute.parent().and_then(|dir| Catalog::of(dir).ok()).unwrap_or_default();
            let own = catalog.backups.iter().find(|it| it.path == absolute);
            let passed_over = own.map(|it| catalog.passed_over_by(it)).unwrap_or_default();
            return Ok(Self { path: path.to_owned(), passed_over });
        }
        let catalogs = Archive::generations(path).map(|dir| Catalog::of(&dir)).collect::<Result<Vec<_>, _>>()?;
        let best = catalogs.iter().enumerate().filter_map(|(place, it)| Some((place, it.best()?)));
        let Some((place, chosen)) = best.max_by_key(|(_, it)| (Some(&it.world) == world, it.world.generation)) else {
            let damaged = catalogs.iter().flat_map(|it| it.damaged.clone()).next();
            return Err(damaged.map_or(Error::Unfinished(path.to_owned()), Error::DamagedSource));
        };
        let mut passed_over = catalogs[place].passed_over_by(chosen);
        for (other, catalog) in catalogs.iter().enumerate().filter(|&(other, _)| other != place) {
            // Two worlds' histories cannot be compared. The dates only decide whether to ask.
            let has_gone_on = catalog.last_date() > catalogs[place].last_date();
            let rival = catalog.best().filter(|it| has_gone_on || it.world.generation >= chosen.world.generation);
            passed_over.extend(rival.map(|it| PassedOver::OtherWorld(it.path.clone())));
            if other > place {
                passed_over.extend(catalog.damaged.iter().cloned().map(PassedOver::Damaged));
            }
        }
        passed_over.extend(catalogs.iter().flat_map(|it| &it.strays).cloned().map(PassedOver::OtherWorld));
        Ok(Self { path: chosen.path.clone(), passed_over })
    }
}

impl Archive {
    /// Deletes the backups beyond so many whole ones, as far as one that stays has all of theirs. The one just `saved` stays, and
    /// so do those that are [pinned](Self::pin). Then deletes the chunks that none of the rest names.
    ///
    /// Returns those that stay only since no other has all of theirs.
    pub fn prune(&self, saved: &Path, keep: usize) -> Result<Vec<PathBuf>, Error> {
        let Catalog { mut backups, damaged, strays } = self.catalog()?;
        backups.sort_by_key(|it| it.path != saved);
        let (mut left, mut irreplaceable) = ([damaged, strays].concat(), Vec::new());
        let (mut sound, mut room) = (Vec::<&Listed>::new(), keep);
        for backup in &backups {
            let is_sound = || Dated::read(&backup.path).and_then(|it| it.check_images()).is_ok();
            let is_pinned = Self::is_pinned(&backup.path);
            // Partial ones are kept for their own sake only until the next whole one.
            let has_room = if backup.is_whole { room > 0 } else { room == keep && sound.len() < keep };
            if backup.path == saved || has_room && !is_pinned && is_sound() {
                room = room.saturating_sub(usize::from(backup.is_whole));
                sound.push(backup);
            } else if is_pinned {
                // Its pin may go at any time, so no other is deleted on its account.
            } else if sound.iter().all(|it| !it.extent.covers(&backup.extent)) {
                irreplaceable.push(backup.path.clone());
                sound.extend(Some(backup).filter(|_| is_sound()));
            } else if self.delete_unless_pinned(&backup.path)? {
                continue;
            }
            left.push(backup.path.clone());
        }
        os::sync_dir(&self.dir).at(&self.dir)?;
        self.keep_only_the_chunks_of(&left).map(|()| irreplaceable)
    }

    /// A founder pins a backup and then looks whether it is there. This takes it away and then looks for a pin, so one sees the other.
    fn delete_unless_pinned(&self, backup: &Path) -> Result<bool, Error> {
        let aside = backup.with_added_extension(PRUNED);
        os::rename(backup, &aside).at(backup)?;
        if Self::is_pinned(backup) {
            return os::rename(&aside, backup).at(backup).map(|()| false);
        }
        fs::remove_file(&aside).at(backup).map(|()| true)
    }

    /// It deletes none unless it can read all these backups, and every pinned one is among them.
    fn keep_only_the_chunks_of(&self, backups: &[PathBuf]) -> Result<(), Error> {
        if pins_left_behind(&self.dir).any(|pin| !backups.iter().any(|it| holds(&pin, it))) {
            return Ok(());
        }
        let mut named = Vec::new();
        for path in backups {
            Dated::read(path)?.for_each_chunk(|_, chunk| named.push(chunk.hash.short()))?;
            named.sort_unstable();
            named.dedup();
        }
        let bulk = Bulk::of(&self.dir);
        for chunks in (0..=u8::MAX).map(|first| Chunks::in_dir(bulk.dir(first))) {
            let is_needless = |chunk: &ChunkRef| named.binary_search(&chunk.hash.short()).is_err();
            for chunk in chunks.list().at(&self.dir)?.into_iter().filter(is_needless) {
                chunks.erase(chunk.hash).at(&self.dir)?;
            }
        }
        Ok(())
    }
}
