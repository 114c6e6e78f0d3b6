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
//! A chunk counts only if it reads back with its hash. So a backup that was killed, or ran out of room, leaves nothing to clear
//! up, and the next one has that much less to fetch.

mod dated;
mod filling;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use game::Game;
use wire::{Bytes, ChunkRef, Hash, World};

pub use self::dated::{Dated, Manifest, Restoring};
pub use self::filling::Filling;
use crate::error::{At, Error};
use crate::{CHUNKS_DIR, Chunks, files};

const LABEL_FILE: &str = "driftmoor-backups";
const SUCCESSOR_DIR: &str = "successor";
const KEPT: &str = "kept";
const WHOLE: &str = "cut";
const PARTIAL: &str = "partial";

/// Only one backup writes to it at a time.
pub struct Archive {
    dir: PathBuf,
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

    /// `None` unless it has a sound one.
    pub fn read(&self, hash: Hash) -> Option<Bytes> {
        self.with(hash).read(hash).ok()?
    }
}

impl Archive {
    /// Whether that is an archive, or one of the backups in one.
    pub fn is_at(path: &Path) -> bool {
        let is_dated = path.extension().is_some_and(|it| it == WHOLE || it == PARTIAL);
        path.join(LABEL_FILE).is_file() || is_dated && path.with_file_name(LABEL_FILE).is_file()
    }

    /// The archive in `dir`, and then that of each successor.
    fn generations(dir: &Path) -> impl Iterator<Item = PathBuf> {
        let all = std::iter::successors(Some(dir.to_owned()), |it| Some(it.join(SUCCESSOR_DIR)));
        all.take_while(|it| it.join(LABEL_FILE).is_file())
    }

    /// Where the backups of `world` go, given `dir`. A successor's go below its ancestor's, on which it may still rest.
    pub fn place_of(dir: &Path, world: &World) -> PathBuf {
        let all = Vec::from_iter(Self::generations(dir));
        let place = |id: Hash| {
            let id = id.to_string();
            all.iter().find(|it| fs::read_to_string(it.join(LABEL_FILE)).is_ok_and(|label| label.trim_end() == id))
        };
        let below = || world.ancestor.and_then(|it| place(it.id)).and(all.last()).map(|it| it.join(SUCCESSOR_DIR));
        place(world.id()).cloned().or_else(below).unwrap_or_else(|| dir.to_owned())
    }

    /// That of the latest world of which `dir` has a whole backup, or else `dir`.
    pub fn latest_in(dir: &Path) -> PathBuf {
        let has_one = |it: &PathBuf| Self::list(it).iter().any(|backup| Self::is_whole(backup));
        Self::generations(dir).filter(has_one).last().unwrap_or_else(|| dir.to_owned())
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
        let (mut found, id) = (String::new(), world.id().to_string());
        lock.read_to_string(&mut found).at(&label)?;
        // A crash may have cut it short.
        let rest = id.strip_prefix(found.trim_end()).ok_or_else(|| Error::OthersArchive(dir.to_owned()))?;
        lock.write_all(rest.as_bytes()).and_then(|()| lock.sync_data()).at(&label)?;
        let bulk = Bulk::of(dir);
        os::create_private_dir(&bulk.0).at(dir)?;
        (0..=u8::MAX).try_for_each(|first| Chunks::in_dir(bulk.dir(first)).recover()).at(dir)?;
        Ok(Self { dir: dir.to_owned(), _lock: lock })
    }

    /// The backups in an archive, the latest first.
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
        files::replace(&marker, words.as_bytes()).at(&marker)?;
        marker.parent().map_or(Ok(()), os::sync_dir).at(&marker)?;
        Ok(marker)
    }

    pub fn is_pinned(backup: &Path) -> bool {
        backup.with_added_extension(KEPT).exists()
    }

    /// The backup that `path` means: itself, or the latest whole one of an archive's latest world, or else its latest.
    pub fn choose(path: &Path) -> Result<PathBuf, Error> {
        if !path.is_dir() {
            return Ok(path.to_owned());
        }
        Self::choose_in(&Self::latest_in(path))
    }

    fn choose_in(path: &Path) -> Result<PathBuf, Error> {
        let all = Self::list(path);
        all.iter()
            .find(|it| Self::is_whole(it))
            .or(all.first())
            .cloned()
            .ok_or_else(|| Error::Unfinished(path.to_owned()))
    }

    /// The one that the next backup follows. Those that are damaged are set aside, and returned under their new names.
    pub fn predecessor(&self, game: &dyn Game) -> Result<(Option<Dated>, Vec<PathBuf>), Error> {
        let mut damaged = Vec::new();
        while let Ok(path) = Self::choose_in(&self.dir) {
            match Dated::open(&path, game) {
                Err(Error::DamagedSource(_)) => {
                    os::rename(&path, damaged.push_mut(path.with_added_extension(files::DAMAGED))).at(&path)?
                }
                opened => return Ok((Some(opened?), damaged)),
            }
        }
        Ok((None, damaged))
    }

    /// Deletes all but so many whole backups, of which the one just `saved` is one if it is whole. Then deletes the chunks
    /// that none of the rest names. Those that are [pinned](Self::pin) stay besides.
    pub fn prune(&self, game: &dyn Game, saved: &Path, keep: usize) -> Result<(), Error> {
        let (mut kept, mut room) = (vec![saved.to_owned()], keep.saturating_sub(usize::from(Self::is_whole(saved))));
        let (pinned, others): (Vec<_>, Vec<_>) =
            Self::list(&self.dir).into_iter().filter(|it| it != saved).partition(|it| Self::is_pinned(it));
        for path in others {
            // Of partial backups, each may be the last to have some cell. Only a whole one makes them needless.
            let stays = if Self::is_whole(&path) { room > 0 } else { !Self::is_whole(saved) && kept.len() <= keep };
            room -= usize::from(stays && Self::is_whole(&path));
            if stays { kept.push(path) } else { fs::remove_file(&path).at(&path)? }
        }
        os::sync_dir(&self.dir).at(&self.dir)?;
        let mut named = Vec::new();
        for path in kept.into_iter().chain(pinned) {
            Dated::open(&path, game)?.for_each_chunk(|_, chunk| named.push(chunk.hash.short()))?;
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
