//! Reading copies of cells from a backup file, a folder of backups or a data folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use game::Game;
use peer::Key;
use peer::backup::{Salvage, Snapshot};
use peer::succession::{Sharing, Witnessed};
use wire::{Bytes, CellId, ChunkRef, DISK_VERSIONS, Hash, World};

use super::{Damage, HEADER, Manifest, is_backup, manifest_in, read_at, version_in};
use crate::archive::{Archive, Bulk, Choice, Cradle, Dated, PassedOver};
use crate::error::{At, Error};
use crate::log::salvage::{self, Remains};
use crate::{Chunks, Copies, Records, log, read_profile};

/// Copies of one world's cells: a backup file, or a data folder whose peer may be running. It is only read.
pub struct Source {
    pub world: World,
    pub snapshots: Vec<Snapshot>,
    /// How many of those, from the first on, are not from a damaged log.
    pub sound_snapshots: usize,
    /// Those of its peer's own records that a successor would [inherit](Sharing).
    pub own_records: Vec<(Key, Bytes)>,
    /// Only a source that was [salvaged](Self::salvage) has any, or a backup of one.
    pub damage: Vec<Damage>,
    /// A backup has none of that.
    pub witnessed: Witnessed,
    /// One of an archive's backups, until its images have been [loaded](Self::load_images) into `snapshots`.
    pub dated: Option<Dated>,
    /// It is a backup that says so of itself.
    pub is_partial: bool,
    /// If it is one of an archive's backups: the chunks that the world itself could not give for that.
    pub lacking_chunks: Option<BTreeSet<Hash>>,
    /// And the others there that may have more.
    pub passed_over: Vec<PassedOver>,
    /// As it was named.
    pub path: PathBuf,
    chunks: Shelf,
}

enum Shelf {
    /// Where each chunk begins, and its length.
    File(File, BTreeMap<Hash, (u64, u32)>),
    Folder([Chunks; 2]),
    Archive(Bulk),
    /// With those that the backup has only in its entries.
    Cradle(Box<Cradle>, BTreeMap<Hash, Bytes>),
}

impl Shelf {
    fn of(folder: &Path) -> Self {
        Self::Folder([Chunks::of(folder), Copies::of(folder).chunks()])
    }
}

impl Source {
    /// All of a file is checked at once. A folder's or an archive's damaged or unreadable chunks count as missing.
    pub fn open(path: &Path, game: &dyn Game) -> Result<Self, Error> {
        if Archive::is_at(path) {
            return Self::open_archive(path, None, game);
        }
        if !path.metadata().at(path)?.is_dir() {
            return Self::open_file(path, game);
        }
        Self::open_folder(path, world_in(path, game)?, log::read_whole(path)?)
    }

    /// The same, but it takes whatever can be read of a folder's damaged log, and of those that were set aside.
    pub fn salvage(path: &Path, game: &dyn Game) -> Result<Self, Error> {
        if Archive::is_at(path) {
            return Self::open(path, game);
        }
        let (source, own) = match Self::open(path, game) {
            Err(Error::DamagedSource(log)) if path.is_dir() => {
                (Self::open_folder(path, world_in(path, game)?, Records::default())?, Some(log))
            }
            opened => (opened?, None),
        };
        source.with_remains_of(salvage::set_aside_in(path).chain(own))
    }

    fn with_remains_of(mut self, logs: impl IntoIterator<Item = PathBuf>) -> Result<Self, Error> {
        for log in logs {
            let remains = Remains::of(&log).at(&log)?;
            let Salvage { snapshots, reached } = remains.salvage();
            self.snapshots.extend(snapshots);
            self.own_records.extend(remains.own_records());
            self.witnessed.add_damaged_log(&Vec::from_iter(remains.records().0));
            self.damage.push(Damage { log, unreadable_bytes: remains.unreadable, reached });
        }
        Ok(self)
    }

    fn open_folder(path: &Path, world: World, records: Records) -> Result<Self, Error> {
        let (records, copies) = (Vec::from_iter(records.0), Copies::of(path));
        let snapshots = Vec::from_iter(peer::stored::copies(&records).chain(copies.snapshots().at(path)?));
        let own_records = Sharing::Private.select(records.iter().chain(&copies.clocks()));
        Ok(Self {
            own_records,
            witnessed: Witnessed::of(&records),
            ..Self::of(path, world, snapshots, Shelf::of(path))
        })
    }

    fn of(path: &Path, world: World, snapshots: Vec<Snapshot>, chunks: Shelf) -> Self {
        Self {
            world,
            sound_snapshots: snapshots.len(),
            snapshots,
            own_records: Vec::new(),
            damage: Vec::new(),
            witnessed: Witnessed::default(),
            dated: None,
            is_partial: false,
            lacking_chunks: None,
            passed_over: Vec::new(),
            path: path.to_owned(),
            chunks,
        }
    }

    /// The backup of an archive's [choice](Choice::of).
    pub fn open_archive(path: &Path, world: Option<&World>, game: &dyn Game) -> Result<Self, Error> {
        let Choice { path: chosen, passed_over } = Choice::of(path, world)?;
        let dated = Dated::open(&chosen, game)?;
        dated.check_images()?;
        let manifest = &dated.manifest;
        let source = Self {
            own_records: manifest.own_records.clone(),
            is_partial: !manifest.is_whole,
            lacking_chunks: Some(manifest.collection.lacking_chunks.values().flatten().map(|it| it.hash).collect()),
            passed_over,
            ..Self::of(path, manifest.world, Vec::new(), Shelf::Archive(dated.bulk.clone()))
        };
        Ok(Self { dated: Some(dated), ..source })
    }

    /// Those of the `wanted` cells that a successor's backup has, as they are before their births.
    pub fn of_dormant(game: &'static dyn Game, cradle: Cradle, wanted: &BTreeSet<CellId>) -> Self {
        let (Cradle { backup, restoring, .. }, mut snapshots, mut stored) = (&cradle, Vec::new(), BTreeMap::new());
        let unborn = cradle.unborn(game);
        // One that cannot be read stays missing.
        for (copy, chunks) in wanted.iter().filter_map(|&cell| unborn.first_copy(cell)) {
            snapshots.push(copy);
            stored.extend(chunks.into_iter().map(|(name, contents)| (name.hash, contents)));
        }
        let (path, world, given_up) = (backup.path.clone(), restoring.terms.world, restoring.given_up.clone());
        Self {
            own_records: vec![cradle.clocks(|cell| wanted.contains(&cell))],
            lacking_chunks: Some(given_up),
            ..Self::of(&path, world, snapshots, Shelf::Cradle(cradle.into(), stored))
        }
    }

    pub fn load_images(&mut self) -> Result<(), Error> {
        if let Some(dated) = self.dated.take() {
            self.snapshots = dated.manifest.collection.snapshots(&dated).collect::<Result<_, _>>()?;
            self.sound_snapshots = self.snapshots.len();
        }
        Ok(())
    }

    /// Adds the images of the last cuts that a folder's replicas keep.
    pub fn add_kept_images(&mut self, game: &'static dyn Game) {
        let read = |hash| self.chunk(hash).ok()?;
        let images = self.snapshots.iter().flat_map(|it| it.images(game, &self.world, read));
        let images = BTreeMap::from_iter(images.map(|it| ((it.cell, it.tip()), it)));
        self.snapshots.extend(images.into_values());
    }

    /// For a folder, whose chunks are read only when they are asked for.
    pub fn has_moved_to(&mut self, path: &Path) {
        (self.path, self.chunks) = (path.to_owned(), Shelf::of(path));
    }

    /// For dormant cells, whose founder's folder has moved.
    pub fn spares_have_moved_to(&mut self, path: &Path) {
        if let Shelf::Cradle(cradle, _) = &mut self.chunks {
            cradle.has_moved_to(path);
        }
    }

    pub(super) fn open_file(path: &Path, game: &dyn Game) -> Result<Self, Error> {
        let file = File::open(path).at(path)?;
        let (len, damaged) = (file.metadata().at(path)?.len(), || Error::DamagedSource(path.to_owned()));
        let header = read_at(&file, 0, len.min(HEADER as u64)).at(path)?;
        if !is_backup(&file) {
            return Err(Error::NoBackup(path.to_owned()));
        }
        let (start, manifest, hash) = manifest_in(&file).at(path)?.ok_or_else(damaged)?;
        if Hash::of_both(&header, &manifest) != hash {
            return Err(damaged());
        }
        let version = version_in(&header);
        if !DISK_VERSIONS.contains(&version) {
            return Err(Error::OtherVersion { path: path.to_owned(), version });
        }
        let (Manifest { rules: found, world, snapshots, chunks }, own_records, damage) = wire::decode(&manifest)
            .or_else(|_| wire::decode(&manifest).map(|(it, records)| (it, records, Vec::new())))
            .or_else(|_| wire::decode(&manifest).map(|it| (it, Vec::new(), Vec::new())))
            .map_err(|_| damaged())?;
        game.opens(found).map_err(|cause| Error::OtherRules { path: path.to_owned(), cause })?;
        let (mut places, mut offset) = (BTreeMap::new(), HEADER as u64);
        for ChunkRef { hash, len } in chunks {
            if offset + u64::from(len) > start || Hash::of(&read_at(&file, offset, len.into()).at(path)?) != hash {
                return Err(damaged());
            }
            places.insert(hash, (offset, len));
            offset += u64::from(len);
        }
        if offset != start || world.width == 0 || world.cells == 0 {
            return Err(damaged());
        }
        Ok(Self { own_records, damage, ..Self::of(path, world, snapshots, Shelf::File(file, places)) })
    }

    /// Gives a folder's sound chunk a second name among `others`, so that it takes no more room. Says whether it could.
    pub fn share_chunk(&self, hash: Hash, others: &Chunks) -> bool {
        let Shelf::Folder(all) = &self.chunks else { return false };
        let sound = all.iter().find(|chunks| matches!(chunks.read(hash), Ok(Some(_))));
        sound.is_some_and(|chunks| fs::hard_link(chunks.path(hash), others.path(hash)).is_ok())
    }

    /// `None` unless it has a sound one.
    pub fn chunk(&self, hash: Hash) -> Result<Option<Bytes>, Error> {
        let found = match &self.chunks {
            Shelf::File(file, places) => {
                let contents = places.get(&hash).map(|&(offset, len)| read_at(file, offset, len.into()));
                contents.transpose().map(|contents| contents.filter(|it| Hash::of(it) == hash).map(Bytes::from))
            }
            Shelf::Folder(all) => Ok(all.iter().find_map(|chunks| chunks.read(hash).ok()?)),
            Shelf::Archive(bulk) => Ok(bulk.read(hash)),
            Shelf::Cradle(cradle, stored) => Ok(stored.get(&hash).cloned().or_else(|| cradle.sound_chunk(hash))),
        };
        found.at(&self.path)
    }
}

fn world_in(folder: &Path, game: &dyn Game) -> Result<World, Error> {
    if crate::ancestors::is_changing_worlds(folder) {
        return Err(Error::ChangingWorlds(folder.to_owned()));
    }
    Ok(read_profile(folder, game)?.ok_or_else(|| Error::NoBackup(folder.to_owned()))?.world)
}
