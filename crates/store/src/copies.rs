//! A small world's every cell, kept beside the replicas so that a new world can be made from this folder alone.
//!
//! The peer never reads the snapshots, and a file that does not check is as good as none: it is made again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use peer::backup::Snapshot;
use peer::{Key, Limits};
use wire::{Bytes, ChunkRef, DISK_VERSION, DISK_VERSIONS, Hash};

use crate::place::Place;
use crate::quota::{Quota, taken_by};
use crate::{COPIES_DIR, Chunks, files};

/// Ends the name of a copy that has been replaced.
const EARLIER: &str = "earlier";
/// The most that a cell has of those.
const MAX_EARLIER: usize = 12;
const CLOCKS_FILE: &str = "clocks";

#[derive(Clone)]
pub struct Copies {
    folder: PathBuf,
    quota: Quota,
    place: Option<Place>,
}

impl Copies {
    /// For reading. Those that a running peer may write come from [`Disk::copies`](crate::Disk::copies).
    pub fn of(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), quota: Quota::default(), place: None }
    }

    pub(crate) fn under(folder: &Path, quota: Quota, place: Place) -> Self {
        Self { folder: folder.to_owned(), quota, place: Some(place) }
    }

    fn dir(&self) -> PathBuf {
        self.folder.join(COPIES_DIR)
    }

    pub fn chunks(&self) -> Chunks {
        Chunks::of(&self.dir())
    }

    /// All that are sound, the [earlier](Self::keep) ones too.
    pub fn snapshots(&self) -> io::Result<Vec<Snapshot>> {
        Ok(self.files()?.iter().filter_map(|path| snapshot_in(path)).collect())
    }

    /// The earlier copies first.
    fn files(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in files::if_found(fs::read_dir(self.dir()))?.into_iter().flatten() {
            let path = entry?.path();
            let is_of_a_cell = cell_in(&path).is_some();
            paths.extend((is_of_a_cell && path.extension().is_none_or(|it| it == EARLIER)).then_some(path));
        }
        paths.sort_by_key(|path| path.extension().is_none());
        Ok(paths)
    }

    /// Removes each earlier copy that has a sound successor, unless it `is_needed`.
    pub fn drop_earlier(&self, is_needed: impl Fn(&Snapshot) -> bool) -> io::Result<()> {
        let is_replaced = |path: &PathBuf| {
            path.extension().is_some()
                && cell_in(path).is_some_and(|cell| snapshot_in(&self.dir().join(cell.to_string())).is_some())
                && !snapshot_in(path).is_some_and(|it| is_needed(&it))
        };
        let replaced = Vec::from_iter(self.files()?.into_iter().filter(is_replaced));
        if !replaced.is_empty() {
            self.sync()?;
        }
        replaced.iter().try_for_each(|path| self.remove(path))
    }

    /// Makes the names durable of all that has been kept. The contents are already.
    pub fn sync(&self) -> io::Result<()> {
        let dirs = [self.dir().join(crate::CHUNKS_DIR), self.dir(), self.folder.clone()];
        dirs.iter().try_for_each(|dir| files::if_found(files::sync_dir(dir)).map(drop))
    }

    /// Replaces the cell's copy, which becomes an earlier copy.
    pub fn keep(&self, snapshot: &Snapshot) -> io::Result<()> {
        let (path, body) = (self.dir().join(snapshot.cell.to_string()), wire::encode(snapshot));
        if let Some(earlier) = name_for_an_earlier(&path)
            && self.quota.has_slack_for(2 * Limits::on_disk(body.len() as u64))
        {
            // The cell has its copy all the while. Without room it only loses the earlier.
            let link = |draft: &Path| link_or_copy(&path, draft);
            if let Some(file) = files::if_found(path.metadata())? {
                let _ = self.add(&earlier, file.len() as usize, link);
            }
        }
        self.write(&path, &body)
    }

    /// Adds an earlier copy, unless the cell has as many as it may.
    pub fn keep_as_earlier(&self, snapshot: &Snapshot) -> io::Result<()> {
        let name = name_for_an_earlier(&self.dir().join(snapshot.cell.to_string()));
        name.map_or(Ok(()), |name| self.write(&name, &wire::encode(snapshot)))
    }

    fn write(&self, path: &Path, body: &Bytes) -> io::Result<()> {
        let bytes = [&Hash::of_both(&DISK_VERSION, body).0[..], body].concat();
        self.add(path, bytes.len(), |draft| files::write(draft, &bytes)?.sync_data())
    }

    /// The record of the clocks of cells that the peer does not host.
    pub fn clocks(&self) -> Option<(Key, Bytes)> {
        files::read_triplicate(&self.dir().join(CLOCKS_FILE)).ok()?
    }

    pub fn keep_clocks(&self, record: &(Key, Bytes)) -> io::Result<()> {
        let bytes = files::triplicate(record);
        self.add(&self.dir().join(CLOCKS_FILE), bytes.len(), |draft| files::write(draft, &bytes)?.sync_data())
    }

    pub fn has_chunk(&self, hash: Hash) -> bool {
        self.chunks().path(hash).exists()
    }

    /// A sound chunk. A damaged one is removed, so that it is copied again.
    pub(crate) fn check_chunk(&self, hash: Hash) -> io::Result<Option<Bytes>> {
        let contents = self.chunks().read(hash)?;
        if contents.is_none() {
            self.remove(&self.chunks().path(hash))?;
        }
        Ok(contents)
    }

    /// Reads back the chunk whose turn it is, since nobody else reads those of cells that the peer does not host.
    pub fn scrub(&self, turn: usize) -> io::Result<()> {
        let chunks = self.chunks().list()?;
        turn.checked_rem(chunks.len()).map_or(Ok(()), |at| self.check_chunk(chunks[at].hash).map(drop))
    }

    /// Shares a replica's file, if there is a sound one. Says whether there was.
    pub fn link_chunk(&self, chunk: ChunkRef) -> io::Result<bool> {
        let hosted = Chunks::of(&self.folder);
        if !matches!(hosted.read(chunk.hash), Ok(Some(_))) {
            return Ok(false);
        }
        let hosted = hosted.path(chunk.hash);
        let linked =
            self.add(&self.chunks().path(chunk.hash), chunk.len as usize, |draft| link_or_copy(&hosted, draft));
        files::if_found(linked).map(|linked| linked.is_some())
    }

    /// Gives the replicas every chunk that they lack, so that a friend who is asked to host the whole world need fetch only
    /// what is new. It comes before [`Chunks::recover`], which makes the names durable.
    pub(crate) fn share_chunks(&self) -> io::Result<()> {
        let (copied, hosted) = (self.chunks(), Chunks::of(&self.folder));
        for ChunkRef { hash, .. } in copied.list()? {
            // It is there already, or this file system has no links.
            let _ = fs::hard_link(copied.path(hash), hosted.path(hash));
        }
        Ok(())
    }

    pub fn keep_chunk(&self, hash: Hash, contents: &[u8]) -> io::Result<()> {
        self.add(&self.chunks().path(hash), contents.len(), |draft| files::write(draft, contents)?.sync_data())
    }

    fn add(&self, path: &Path, len: usize, write: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let (size, draft) = (Limits::on_disk(len as u64), path.with_extension(files::DRAFT));
        if !self.quota.has_slack_for(size) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.place.iter().try_for_each(Place::check)?;
        let is_first = !self.dir().exists();
        self.chunks().create_dir()?;
        if is_first {
            files::sync_dir(&self.dir()).and_then(|()| files::sync_dir(&self.folder))?;
        }
        // One that a crash has left may be a link, which must not be written through.
        self.remove(&draft)?;
        self.quota.resize(0, size)?;
        let replaced = taken_by(path);
        let written = write(&draft).and_then(|()| os::rename(&draft, path));
        if written.is_err() {
            let _ = fs::remove_file(&draft);
        }
        self.quota.resize(if written.is_ok() { replaced } else { size }, 0)?;
        written?;
        // A name that stayed would be taken for durable.
        files::sync_dir(path.parent().unwrap_or(path)).inspect_err(|_| _ = (replaced == 0).then(|| self.remove(path)))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.place.iter().try_for_each(Place::check)?;
        let size = taken_by(path);
        // Another thread may have been first, and have given its room back.
        files::if_found(fs::remove_file(path))?.map_or(Ok(()), |()| self.quota.resize(size, 0))
    }

    /// Removes the chunks that no copy names. Then gives way to the replicas if room is short: chunks first, since what
    /// players own is in the snapshots.
    pub fn tidy(&self) -> io::Result<()> {
        let (snapshots, chunks) = (self.snapshots()?, self.chunks());
        let named: BTreeSet<_> = snapshots.iter().flat_map(Snapshot::chunks).collect();
        let (named, unnamed): (Vec<_>, Vec<_>) = chunks.list()?.into_iter().partition(|it| named.contains(it));
        unnamed.iter().try_for_each(|chunk| self.remove(&chunks.path(chunk.hash)))?;
        let files = named.iter().map(|chunk| chunks.path(chunk.hash)).chain(self.files()?);
        files.take_while(|_| !self.quota.has_slack_for(0)).try_for_each(|file| self.remove(&file))
    }
}

fn name_for_an_earlier(path: &Path) -> Option<PathBuf> {
    (0..MAX_EARLIER).map(|number| path.with_extension(format!("{number}.{EARLIER}"))).find(|it| !it.exists())
}

fn cell_in(name: &Path) -> Option<u32> {
    name.file_name()?.to_str()?.split('.').next()?.parse().ok()
}

fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to).or_else(|_| files::write(to, &fs::read(from)?)?.sync_data())
}

fn snapshot_in(path: &Path) -> Option<Snapshot> {
    let bytes = fs::read(path).ok()?;
    let (hash, body) = bytes.split_first_chunk()?;
    wire::decode(body).ok().filter(|_| DISK_VERSIONS.rev().any(|version| Hash::of_both(&version, body) == Hash(*hash)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_counts_as_kept_only_once_its_name_is_durable() {
        let dir = tempfile::tempdir().unwrap();
        let (copies, hash) = (Copies::of(dir.path()), Hash::of(b"mural"));
        copies.keep_chunk(Hash::of(b"pages"), b"pages").unwrap();
        files::FAIL_NEXT_SYNC.set(true);
        assert!(copies.keep_chunk(hash, b"mural").is_err() && !copies.has_chunk(hash));
    }

    #[test]
    fn copies_stop_at_half_of_the_limit_and_give_back_what_they_took() {
        let (dir, quota) = (tempfile::tempdir().unwrap(), Quota::new(1_000_000, 0));
        let copies = Copies::under(dir.path(), quota.clone(), Place::of(dir.path()).unwrap());
        let keep = |byte| copies.keep_chunk(Hash::of(&[byte; 100_000]), &[byte; 100_000]).is_ok();
        assert_eq!([1, 2, 3, 4, 5].map(keep), [true, true, true, true, false]);
        assert!(quota.resize(0, 600_000).is_err());

        copies.tidy().unwrap();
        assert!(copies.chunks().list().unwrap().is_empty() && quota.resize(0, 1_000_000).is_ok());
    }
}
