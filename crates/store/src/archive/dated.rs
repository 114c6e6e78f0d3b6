//! One backup in an archive. It is framed as a [backup file](crate::backup) is, with the pieces of images in place of chunks.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use game::Game;
use peer::Key;
use peer::backup::{Collection, Pieces};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, DISK_VERSIONS, Hash, Map, RulesId, World};

use super::Bulk;
use crate::backup::{HEADER, manifest_in, read_at, version_in};
use crate::error::{At, Error};

pub(super) const MAGIC: [u8; 8] = *b"driftcut";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub rules: RulesId,
    pub world: World,
    /// When the backup ended, since 1970.
    pub date: Duration,
    pub is_whole: bool,
    /// Of its images and chunks, and of those that its last run had to fetch.
    pub bytes: u64,
    pub fetched: u64,
    /// Those that a successor would inherit.
    pub own_records: Vec<(Key, Bytes)>,
    pub collection: Collection,
}

pub struct Dated {
    pub manifest: Manifest,
    pub path: PathBuf,
    /// Of all that it holds.
    pub hash: Hash,
    file: File,
    /// In the order in which they lie in the file.
    pieces: Vec<ChunkRef>,
    offsets: Map<Hash, u64>,
    pub(crate) bulk: Bulk,
}

impl Dated {
    /// Checks the manifest, and nothing else.
    pub fn open(path: &Path, game: &dyn Game) -> Result<Self, Error> {
        let dated = Self::read(path)?;
        game.opens(dated.manifest.rules).map_err(|cause| Error::OtherRules { path: path.to_owned(), cause })?;
        Ok(dated)
    }

    /// The same, for one who runs none of its cells.
    pub(super) fn read(path: &Path) -> Result<Self, Error> {
        let path = &std::path::absolute(path).at(path)?;
        let (file, damaged) = (File::open(path).at(path)?, || Error::DamagedSource(path.to_owned()));
        let (start, manifest, hash) = manifest_in(&file).at(path)?.ok_or_else(damaged)?;
        let header = read_at(&file, 0, HEADER as u64).at(path)?;
        if Hash::of_both(&header, &manifest) != hash || !header.starts_with(&MAGIC) {
            return Err(damaged());
        }
        let version = version_in(&header);
        if !DISK_VERSIONS.contains(&version) {
            return Err(Error::OtherVersion { path: path.to_owned(), version });
        }
        let (manifest, pieces): (Manifest, Vec<ChunkRef>) = wire::decode(&manifest).map_err(|_| damaged())?;
        let (mut offsets, mut end) = (Map::default(), HEADER as u64);
        for piece in &pieces {
            offsets.insert(piece.hash, end);
            end += u64::from(piece.len);
        }
        if end != start || manifest.world.width == 0 || manifest.world.cells == 0 {
            return Err(damaged());
        }
        let bulk = Bulk::of(path.parent().unwrap_or(path));
        Ok(Self { manifest, path: path.to_owned(), hash, file, pieces, offsets, bulk })
    }

    /// Reads the rest of its file, from front to back.
    pub fn check_images(&self) -> Result<(), Error> {
        let is_sound = self.pieces.iter().all(|&name| self.piece(name).is_some());
        is_sound.then_some(()).ok_or_else(|| Error::DamagedSource(self.path.clone()))
    }

    /// Each that it should have, with its cell.
    pub fn for_each_chunk(&self, mut visit: impl FnMut(CellId, ChunkRef)) -> Result<(), Error> {
        let collection = &self.manifest.collection;
        for snapshot in collection.snapshots(self) {
            let snapshot = snapshot?;
            let lacking = collection.lacking_chunks.get(&snapshot.cell);
            for chunk in snapshot.chunks().into_iter().filter(|it| lacking.is_none_or(|all| !all.contains(it))) {
                visit(snapshot.cell, chunk);
            }
        }
        Ok(())
    }

    /// Those of them that are missing or damaged. Unless it `reads` them, it looks only at their lengths.
    pub fn bad_chunks(&self, reads: bool) -> Result<BTreeSet<(CellId, Hash)>, Error> {
        let mut bad = BTreeSet::new();
        self.for_each_chunk(|cell, ChunkRef { hash, len }| {
            let is_there = self.bulk.path(hash).metadata().is_ok_and(|it| it.len() == u64::from(len));
            if !is_there || reads && self.chunk(hash).is_none() {
                bad.insert((cell, hash));
            }
        })?;
        Ok(bad)
    }

    /// `None` unless the archive has a sound one.
    pub fn chunk(&self, hash: Hash) -> Option<Bytes> {
        self.bulk.read(hash)
    }
}

impl Pieces for Dated {
    fn piece(&self, name: ChunkRef) -> Option<Bytes> {
        read_piece(&self.file, &self.offsets, name)
    }
}

pub(super) fn read_piece(file: &File, offsets: &Map<Hash, u64>, name: ChunkRef) -> Option<Bytes> {
    let contents = read_at(file, *offsets.get(&name.hash)?, name.len.into()).ok()?;
    (Hash::of(&contents) == name.hash).then(|| contents.into())
}
