//! A folder of dated backups of one world, which share their chunks.
//!
//! ```text
//! driftmoor-backups            the world's id, and the lock
//! chunks/3f/3f07...            one file for each chunk
//! 2027-01-10T05-00-00Z.cut     the images of one cut, and then its manifest. It gets its name last.
//! 2027-01-11T05-00-00Z.partial the same, of a backup that lacks something
//! 2027-01-10T05-00-00Z.cut.kept says that a successor rests on that one, so it is not deleted
//! successor/                   an archive of its own, once the world has been succeeded
//! ```
//!
//! The dates in the names are for people. Backups are ordered by what they hold (`catalog`).
//!
//! A chunk counts only if it reads back with its hash. So a backup that was killed, or ran out of room, leaves nothing to clear
//! up, and the next one has that much less to fetch.

mod catalog;
mod dated;
mod filling;
mod label;
mod restoring;

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};

use wire::{Bytes, Hash, World};

pub use self::catalog::{Catalog, Choice, PassedOver};
pub use self::dated::{Dated, Manifest};
pub use self::filling::Filling;
use self::label::Label;
pub use self::restoring::{Cradle, Restoring, Unborn};
use crate::backup::manifest_in;
use crate::error::{At, Error};
use crate::{CHUNKS_DIR, Chunks, files};

const LABEL_FILE: &str = "driftmoor-backups";
const SUCCESSOR_DIR: &str = "successor";
const KEPT: &str = "kept";
/// Ends the name of a backup for the moment before it is deleted.
const PRUNED: &str = "pruned";
const WHOLE: &str = "cut";
const PARTIAL: &str = "partial";

/// Only one backup writes to it at a time.
pub struct Archive {
    dir: PathBuf,
    world: Hash,
    _lock: File,
}

/// An archive's chunks, by their first byte, since some file systems cannot have millions in one directory.
#[derive(Clone)]
pub(crate) struct Bulk(PathBuf);

impl Bulk {
    fn of(archive: &Path) -> Self {
        Self(archive.join(CHUNKS_DIR))
    }

    fn dir(&self, first: u8) -> PathBuf {
        self.0.join(format!("{first:02x}"))
    }

    fn with(&self, hash: Hash) -> Chunks {
        Chunks::in_dir(self.dir(hash.0[0]))
    }

    fn path(&self, hash: Hash) -> PathBuf {
        self.with(hash).path(hash)
    }

    /// `None` unless it has a sound one.
    pub fn read(&self, hash: Hash) -> Option<Bytes> {
        self.with(hash).read(hash).ok()?
    }
}

impl Archive {
    /// Whether that is an archive, or one of the backups in one.
    pub fn is_at(path: &Path) -> bool {
        let is_dated = path.extension().is_some_and(|it| it == WHOLE || it == PARTIAL);
        let has_backups =
            |dir: &Path| dir.join(LABEL_FILE).is_file() || Self::list(dir).iter().any(|it| Dated::read(it).is_ok());
        has_backups(path) || is_dated && (path.with_file_name(LABEL_FILE).is_file() || Dated::read(path).is_ok())
    }

    /// The archive in `dir`, and then that of each successor.
    pub fn generations(dir: &Path) -> impl Iterator<Item = PathBuf> {
        let all = std::iter::successors(Some(dir.to_owned()), |it| Some(it.join(SUCCESSOR_DIR)));
        all.take_while(|it| it.join(LABEL_FILE).is_file() || !Self::list(it).is_empty())
    }

    /// Where the backups of the `world` in a data `folder` go, given `dir`. A successor's go below its ancestors', on which it
    /// may still rest. A world that only has another's islands is no successor of it.
    pub fn place_of(dir: &Path, folder: &Path, world: &World) -> PathBuf {
        let all = Vec::from_iter(Self::generations(dir));
        let place = |id: Hash| all.iter().find(|it| Label::read(it).admits(it, id));
        let mut ancestors = crate::ancestors::left_worlds(folder);
        ancestors.extend(world.ancestor.filter(|it| it.root.is_some()).map(|it| it.id));
        let below = || ancestors.into_iter().find_map(place).and(all.last()).map(|it| it.join(SUCCESSOR_DIR));
        place(world.id()).cloned().or_else(below).unwrap_or_else(|| dir.to_owned())
    }

    /// It makes one of an empty folder, or where there is nothing yet.
    pub fn lock(dir: &Path, world: &World) -> Result<Self, Error> {
        let dir = &std::path::absolute(dir).at(dir)?.components().collect::<PathBuf>();
        let label = dir.join(LABEL_FILE);
        // A file system that was made for it has that one.
        let is_used = |names: fs::ReadDir| names.flatten().any(|it| it.file_name() != "lost+found");
        if dir.exists() && !label.is_file() && fs::read_dir(dir).map_or(true, is_used) {
            return Err(Error::WouldReplace(dir.to_owned()));
        }
        if crate::backup::is_for_a_peer(dir).at(dir)? {
            return Err(Error::InDataFolder(dir.to_owned()));
        }
        os::create_private_dir(dir).at(dir)?;
        let mut lock = os::open_private(&label).at(&label)?;
        lock.try_lock().map_err(|_| Error::ArchiveInUse(dir.to_owned()))?;
        let mut found = Label(Vec::new());
        lock.read_to_end(&mut found.0).at(&label)?;
        if !found.admits(dir, world.id()) {
            return Err(Error::OthersArchive(dir.to_owned()));
        }
        if !found.names(world.id()) {
            lock.set_len(0).and_then(|()| lock.rewind()).at(&label)?;
            lock.write_all(world.id().to_string().as_bytes()).at(&label)?;
        }
        os::sync_backup(&lock).at(&label)?;
        let bulk = Bulk::of(dir);
        os::create_private_dir(&bulk.0).at(dir)?;
        (0..=u8::MAX).try_for_each(|first| Chunks::in_dir(bulk.dir(first)).recover()).at(dir)?;
        // A kill may have come before a look at its pin.
        for path in fs::read_dir(dir).at(dir)?.flatten().map(|it| it.path()) {
            if path.extension().is_some_and(|it| it == PRUNED) {
                os::rename(&path, &path.with_extension("")).at(&path)?;
            }
        }
        Ok(Self { dir: dir.to_owned(), world: world.id(), _lock: lock })
    }

    /// The backups in an archive, the last name first. Only a [`Catalog`] knows which is the latest.
    pub fn list(dir: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
        let mut all = Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == WHOLE || it == PARTIAL)));
        all.sort_by(|a, b| (b.file_stem(), Self::is_whole(b)).cmp(&(a.file_stem(), Self::is_whole(a))));
        all
    }

    /// By its name.
    pub fn is_whole(backup: &Path) -> bool {
        backup.extension().is_some_and(|it| it == WHOLE)
    }

    /// Keeps a backup and its chunks from being pruned, until somebody deletes the file whose path this returns.
    pub fn pin(backup: &Path) -> Result<PathBuf, Error> {
        let marker = backup.with_added_extension(KEPT);
        let words = "A successor world's cells are born from this backup. Delete this file once `status` there no longer names it.\n";
        let hash = hash_of(backup).map(|it| format!("{it}\n")).unwrap_or_default();
        files::replace_in_backup(&marker, format!("{words}{hash}").as_bytes()).at(&marker)?;
        marker.parent().map_or(Ok(()), os::sync_dir).at(&marker)?;
        Ok(marker)
    }

    /// A pin has the backup's hash, so it also holds one that has been renamed in its folder.
    pub fn is_pinned(backup: &Path) -> bool {
        backup.with_added_extension(KEPT).exists()
            || backup.parent().into_iter().flat_map(pins_left_behind).any(|pin| holds(&pin, backup))
    }

    /// See [`Choice::of`].
    pub fn choose(path: &Path) -> Result<PathBuf, Error> {
        Choice::of(path, None).map(|it| it.path)
    }

    /// The backups that the next one follows.
    pub fn catalog(&self) -> Result<Catalog, Error> {
        Catalog::of_world(&self.dir, |_| Some(self.world))
    }

    /// The name that a damaged backup gets once a whole one has followed it. Until then a restore must be told of it.
    pub fn set_aside_as(backup: &Path) -> PathBuf {
        backup.with_added_extension(files::DAMAGED)
    }
}

/// Those whose backups have been renamed or moved.
fn pins_left_behind(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.filter(|it| it.extension().is_some_and(|it| it == KEPT) && !it.with_extension("").exists())
}

fn holds(pin: &Path, backup: &Path) -> bool {
    hash_of(backup).is_some_and(|hash| fs::read_to_string(pin).is_ok_and(|it| it.contains(&hash.to_string())))
}

/// The hash of all that a backup holds, which is not checked.
fn hash_of(backup: &Path) -> Option<Hash> {
    File::open(backup).and_then(|file| manifest_in(&file)).ok()?.map(|(.., hash)| hash)
}
