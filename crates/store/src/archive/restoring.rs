//! The backup from which a successor's dormant cells are born, as its founder's folder knows it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use game::Game;
use peer::Key;
use peer::backup::{Restoration, Snapshot, Terms};
use peer::succession::{clocks_record, ticks_in};
use wire::{Bytes, CellId, ChunkRef, Hash};

use super::{Archive, Dated, hash_of};
use crate::error::{At, Error};
use crate::{Chunks, Copies, RESTORING_FILE, SPARES_DIR, files};

pub struct Restoring {
    pub path: PathBuf,
    pub hash: Hash,
    pub terms: Terms,
    /// The backup lacked these chunks at the founding, and the founder has agreed to do without them.
    pub given_up: BTreeSet<Hash>,
}

/// Where a dormant cell's chunks are: in the backup, or else among the founder's spares, or in its folder of the old world.
pub struct Cradle {
    pub backup: Dated,
    pub restoring: Restoring,
    spares: Vec<Chunks>,
}

/// The cells of a [`Cradle`] as they are before their births.
pub struct Unborn<'a> {
    cradle: &'a Cradle,
    restoration: Restoration<'a, Dated>,
    cells: BTreeSet<CellId>,
}

impl Restoring {
    /// The chunks that the backup lacked at the founding, and another source had.
    pub fn spares(folder: &Path) -> Chunks {
        Chunks::in_dir(folder.join(SPARES_DIR))
    }

    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        let file = &folder.join(RESTORING_FILE);
        // Until format 20 it ended with the terms.
        let found = files::read_triplicate(file)
            .or_else(|_| Ok::<_, Error>(files::read_triplicate(file)?.map(|known| (known, BTreeSet::new()))))?;
        Ok(found.map(|((path, hash, terms), given_up)| Self { path, hash, terms, given_up }))
    }

    pub fn encode(&self) -> Vec<u8> {
        files::redundant(&((&self.path, self.hash, &self.terms), &self.given_up))
    }

    /// Does not wait for the disk.
    pub fn write(&self, folder: &Path) -> Result<(), Error> {
        files::write(&folder.join(RESTORING_FILE), &self.encode()).map(drop).at(folder)
    }

    /// It is known by its contents, under any name in the place to which it has `moved`, or else where it was.
    fn find(&self, moved: Option<&Path>) -> Option<PathBuf> {
        let is_it = |path: &PathBuf| hash_of(path) == Some(self.hash);
        let within = |dir: &Path| Vec::from_iter(Archive::generations(dir).flat_map(|it| Archive::list(&it)));
        let named = moved.into_iter().flat_map(|it| if it.is_dir() { within(it) } else { vec![it.to_owned()] });
        named.chain([self.path.clone()]).chain(self.path.parent().into_iter().flat_map(within)).find(is_it)
    }
}

impl Cradle {
    /// That of the world in a data `folder`. `None` if this was not founded on one backup alone, or not there.
    pub fn open(folder: &Path, moved: Option<&Path>, game: &dyn Game) -> Result<Option<Self>, Error> {
        let Some(restoring) = Restoring::read(folder)? else { return Ok(None) };
        let path = restoring.find(moved).ok_or_else(|| Error::BackupIsAway(restoring.path.clone()))?;
        let backup = Dated::open(&path, game)?;
        let old = crate::kept_world(folder, backup.manifest.world.id());
        let old = old.iter().flat_map(|it| [Chunks::of(it), Copies::of(it).chunks()]);
        let spares = old.chain([Restoring::spares(folder)]).collect();
        Ok(Some(Self { backup, restoring, spares }))
    }

    /// Its data folder's files of that world are there now.
    pub fn has_moved_to(&mut self, folder: &Path) {
        self.spares.push(Restoring::spares(folder));
    }

    pub fn unborn(&self, game: &'static dyn Game) -> Unborn<'_> {
        let backup = &self.backup;
        let restoration = Restoration::of(game, backup.manifest.world, &backup.manifest.collection, backup);
        Unborn { cradle: self, cells: restoration.leaves(), restoration }
    }

    /// The record by which the clocks of the `wanted` cells run on from the backup. No copy of a cell shows its time.
    pub fn clocks(&self, wanted: impl Fn(CellId) -> bool) -> (Key, Bytes) {
        let manifest = &self.backup.manifest;
        let mut ticks = ticks_in(&manifest.own_records, manifest.date);
        ticks.extend(manifest.collection.ticks());
        clocks_record(manifest.date, ticks.into_iter().filter(|&(cell, _)| wanted(cell)))
    }

    pub fn ensure_it_is_there(&self) -> Result<(), Error> {
        if self.backup.path.is_file() { Ok(()) } else { Err(Error::BackupIsAway(self.backup.path.clone())) }
    }

    pub fn sound_chunk(&self, hash: Hash) -> Option<Bytes> {
        self.backup.chunk(hash).or_else(|| self.spares.iter().find_map(|it| it.read(hash).ok()?))
    }

    /// `None` if it is lost: given up, or all there and yet not what it was. One that is missing, short or unreadable may only be
    /// on its way to another disk, which is an error.
    pub fn chunk(&self, ChunkRef { hash, len }: ChunkRef) -> Result<Option<Bytes>, Error> {
        let (sound, path) = (self.sound_chunk(hash), self.backup.bulk.path(hash));
        let is_damaged = || fs::read(&path).is_ok_and(|it| it.len() >= len as usize && Hash::of(&it) != hash);
        if sound.is_some() || self.restoring.given_up.contains(&hash) || is_damaged() {
            return Ok(sound);
        }
        Err(Error::BackupIsAway(path))
    }
}

impl Unborn<'_> {
    /// See [`Restoration::first_copy`]. `None` if the backup has no such cell for a birth, or it cannot be read.
    pub fn first_copy(&self, cell: CellId) -> Option<(Snapshot, Vec<(ChunkRef, Bytes)>)> {
        self.cells.get(&cell)?;
        game::guard::contain(Some(cell), || self.restoration.first_copy(cell, &self.cradle.restoring.terms))?.ok()
    }

    pub(super) fn chunk(&self, cell: CellId, name: ChunkRef) -> Option<Bytes> {
        let in_entries = || self.first_copy(cell)?.1.into_iter().find(|it| it.0 == name).map(|it| it.1);
        self.cradle.sound_chunk(name.hash).or_else(in_entries)
    }
}
