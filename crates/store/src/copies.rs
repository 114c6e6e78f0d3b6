//! A small world's every cell, kept beside the replicas so that a new world can be made from this folder alone.
//!
//! The peer never reads the snapshots, and a file that does not check is as good as none: it is made again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use peer::Limits;
use peer::backup::Snapshot;
use wire::{CellId, ChunkRef, DISK_VERSION, Hash};

use crate::quota::{Quota, taken_by};
use crate::{COPIES_DIR, Chunks, files};

#[derive(Clone)]
pub struct Copies {
    folder: PathBuf,
    quota: Quota,
}

impl Copies {
    /// For reading. Those that a running peer may write come from [`Disk::copies`](crate::Disk::copies).
    pub fn of(folder: &Path) -> Self {
        Self::under(folder, Quota::default())
    }

    pub(crate) fn under(folder: &Path, quota: Quota) -> Self {
        Self { folder: folder.to_owned(), quota }
    }

    fn dir(&self) -> PathBuf {
        self.folder.join(COPIES_DIR)
    }

    pub(crate) fn chunks(&self) -> Chunks {
        Chunks::of(&self.dir())
    }

    /// All that are sound.
    pub fn snapshots(&self) -> io::Result<Vec<Snapshot>> {
        let mut snapshots = Vec::new();
        for entry in files::if_found(fs::read_dir(self.dir()))?.into_iter().flatten() {
            let cell = entry?.file_name().to_str().and_then(|name| name.parse().ok());
            snapshots.extend(cell.and_then(|cell| self.snapshot(CellId(cell))));
        }
        Ok(snapshots)
    }

    fn snapshot(&self, cell: CellId) -> Option<Snapshot> {
        let bytes = fs::read(self.dir().join(cell.to_string())).ok()?;
        let (hash, body) = bytes.split_first_chunk()?;
        wire::decode(body).ok().filter(|_| Hash::of_both(&DISK_VERSION, body) == Hash(*hash))
    }

    /// Replaces the cell's copy. Keep its chunks first.
    pub fn keep(&self, snapshot: &Snapshot) -> io::Result<()> {
        let (path, body) = (self.dir().join(snapshot.cell.to_string()), wire::encode(snapshot));
        let bytes = [&Hash::of_both(&DISK_VERSION, &body).0[..], &body].concat();
        self.add(&path, bytes.len(), |draft| files::write(draft, &bytes)?.sync_data())
    }

    pub fn has_chunk(&self, hash: Hash) -> bool {
        self.chunks().path(hash).exists()
    }

    /// Shares a replica's file, if there is one. Says whether there was.
    pub fn link_chunk(&self, chunk: ChunkRef) -> io::Result<bool> {
        let hosted = Chunks::of(&self.folder).path(chunk.hash);
        let linked = self.add(&self.chunks().path(chunk.hash), chunk.len as usize, |draft| {
            fs::hard_link(&hosted, draft).or_else(|_| fs::copy(&hosted, draft).map(drop))
        });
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
        self.chunks().create_dir()?;
        // One that a crash has left may be a link, which must not be written through.
        self.remove(&draft)?;
        self.quota.resize(0, size)?;
        let replaced = taken_by(path);
        let written = write(&draft).and_then(|()| os::rename(&draft, path));
        if written.is_err() {
            let _ = fs::remove_file(&draft);
        }
        self.quota.resize(if written.is_ok() { replaced } else { size }, 0)?;
        written
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let size = taken_by(path);
        files::if_found(fs::remove_file(path))?;
        self.quota.resize(size, 0)
    }

    /// Removes the chunks that no copy names. Then gives way to the replicas if room is short: chunks first, since what
    /// players own is in the snapshots.
    pub fn tidy(&self) -> io::Result<()> {
        let (snapshots, chunks) = (self.snapshots()?, self.chunks());
        let named: BTreeSet<_> = snapshots.iter().flat_map(Snapshot::chunks).collect();
        let (named, unnamed): (Vec<_>, Vec<_>) = chunks.list()?.into_iter().partition(|it| named.contains(it));
        unnamed.iter().try_for_each(|chunk| self.remove(&chunks.path(chunk.hash)))?;
        let cells = snapshots.iter().map(|it| self.dir().join(it.cell.to_string()));
        let files = named.iter().map(|chunk| chunks.path(chunk.hash)).chain(cells);
        files.take_while(|_| !self.quota.has_slack_for(0)).try_for_each(|file| self.remove(&file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_stop_at_half_of_the_limit_and_give_back_what_they_took() {
        let (dir, quota) = (tempfile::tempdir().unwrap(), Quota::new(1_000_000, 0));
        let copies = Copies::under(dir.path(), quota.clone());
        let keep = |byte| copies.keep_chunk(Hash::of(&[byte; 100_000]), &[byte; 100_000]).is_ok();
        assert_eq!([1, 2, 3, 4, 5].map(keep), [true, true, true, true, false]);
        assert!(quota.resize(0, 600_000).is_err());

        copies.tidy().unwrap();
        assert!(copies.chunks().list().unwrap().is_empty() && quota.resize(0, 1_000_000).is_ok());
    }
}
