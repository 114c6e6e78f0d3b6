//! A backup that is being written into an archive.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use peer::backup::{Pieces, Shelf, Snapshot};
use wire::{Bytes, CellId, ChunkRef, DISK_VERSION, Hash, Index, Map};

use super::dated::{MAGIC, read_piece};
use super::{Archive, Bulk, Catalog, Dated, Manifest, PARTIAL, Unborn, WHOLE};
use crate::backup::{HEADER, trailer_of};
use crate::error::{At, Error};
use crate::files;

const DRAFT_FILE: &str = "next.draft";
/// Each chunk takes a sync, and a disk does several at once.
const WRITERS: usize = 8;
/// For each writer. With that many waiting, the backup waits for the disk.
const QUEUED: usize = 16;

pub struct Filling<'a> {
    archive: &'a Archive,
    catalog: &'a Catalog,
    earlier: Option<&'a Dated>,
    /// Stands in for the cells that no earlier backup has.
    pub unborn: Option<&'a Unborn<'a>>,
    bulk: Bulk,
    file: File,
    pieces: Vec<ChunkRef>,
    offsets: Map<Hash, u64>,
    end: u64,
    writers: Vec<Writer>,
}

/// It ends with its first failure.
struct Writer {
    queue: SyncSender<(Hash, Bytes)>,
    thread: JoinHandle<io::Result<()>>,
}

fn header() -> Vec<u8> {
    [&MAGIC[..], &DISK_VERSION.to_le_bytes()].concat()
}

impl Archive {
    /// Images that the `earlier` backup has are not fetched again.
    pub fn begin<'a>(&'a self, catalog: &'a Catalog, earlier: Option<&'a Dated>) -> Result<Filling<'a>, Error> {
        let (bulk, draft) = (Bulk::of(&self.dir), self.dir.join(DRAFT_FILE));
        files::write(&draft, &header()).at(&draft)?;
        let file = File::options().read(true).append(true).open(&draft).at(&draft)?;
        let start = |_| {
            let ((queue, queued), bulk) = (sync_channel::<(Hash, Bytes)>(QUEUED), bulk.clone());
            let write =
                move || queued.iter().try_for_each(|(hash, it)| files::replace_in_backup(&bulk.path(hash), &it));
            Ok(Writer { queue, thread: thread::Builder::new().name("backup".into()).spawn(write)? })
        };
        let writers = (0..WRITERS).map(start).collect::<io::Result<_>>().at(&self.dir)?;
        let (pieces, offsets, end) = (Vec::new(), Map::default(), HEADER as u64);
        Ok(Filling { archive: self, catalog, earlier, unborn: None, bulk, file, pieces, offsets, end, writers })
    }
}

impl Filling<'_> {
    fn wait_for_writers(&mut self) -> Result<(), Error> {
        let end = |Writer { queue, thread }| {
            drop(queue);
            thread.join().unwrap_or_else(|_| Err(io::ErrorKind::Other.into()))
        };
        let ended = Vec::from_iter(self.writers.drain(..).map(end));
        ended.into_iter().collect::<io::Result<()>>().at(&self.archive.dir)
    }

    /// Gives it a name that begins with `date`, once all that it names is durable. Returns its path.
    pub fn finish(mut self, manifest: &Manifest, date: &str) -> Result<PathBuf, Error> {
        self.wait_for_writers()?;
        let dir = &self.archive.dir;
        // A clock may show the same date twice.
        let names = [date.to_owned()].into_iter().chain((2..).map(|nth| format!("{date}_{nth}")));
        let mut paths =
            names.map(|it| dir.join(it).with_added_extension(if manifest.is_whole { WHOLE } else { PARTIAL }));
        let path = paths.find(|it| !it.exists()).expect("names do not run out");
        let (is_whole, manifest) = (manifest.is_whole, wire::encode(&(manifest, &self.pieces)));
        let mut finish = || {
            (0..=u8::MAX).try_for_each(|first| os::sync_dir(&self.bulk.dir(first)))?;
            os::sync_dir(&self.bulk.0)?;
            self.file.write_all(&manifest)?;
            self.file.write_all(&trailer_of(&header(), &manifest))?;
            os::sync_backup(&self.file)?;
            os::rename(&dir.join(DRAFT_FILE), &path)?;
            os::sync_dir(dir)?;
            dir.parent().map_or(Ok(()), os::sync_dir)
        };
        finish().at(dir)?;
        for damaged in self.catalog.damaged.iter().filter(|it| is_whole && !Archive::is_pinned(it)) {
            // Otherwise it only goes on being named.
            let _ = os::rename(damaged, &Archive::set_aside_as(damaged));
        }
        Ok(path)
    }
}

impl Drop for Filling<'_> {
    fn drop(&mut self) {
        // The archive is unlocked next.
        let _ = self.wait_for_writers();
        let _ = fs::remove_file(self.archive.dir.join(DRAFT_FILE));
    }
}

impl Pieces for Filling<'_> {
    fn piece(&self, name: ChunkRef) -> Option<Bytes> {
        read_piece(&self.file, &self.offsets, name).or_else(|| self.earlier?.piece(name))
    }
}

impl Shelf for Filling<'_> {
    type Error = Error;

    fn keep_piece(&mut self, name: ChunkRef, contents: Bytes) -> Result<(), Error> {
        if !self.offsets.contains_key(&name.hash) {
            self.file.write_all(&contents).at(&self.archive.dir)?;
            self.offsets.insert(name.hash, self.end);
            self.pieces.push(name);
            self.end += contents.len() as u64;
        }
        Ok(())
    }

    fn earlier_copies(&self, cell: CellId) -> Vec<Snapshot> {
        let copies = self.earlier.map(|it| it.manifest.collection.copies_of(cell, it)).unwrap_or_default();
        if !copies.is_empty() {
            return copies;
        }
        Vec::from_iter(self.unborn.and_then(|it| it.first_copy(cell)).map(|(copy, _)| copy))
    }

    fn spare_chunk(&self, cell: CellId, name: ChunkRef) -> Option<Bytes> {
        self.unborn?.chunk(cell, name)
    }

    fn earlier_ends(&self, cell: CellId) -> Vec<Index> {
        self.catalog.backups.iter().filter_map(|it| it.extent.end_of(cell)).collect()
    }

    fn has_chunk(&self, name: ChunkRef) -> bool {
        self.bulk.read(name.hash).is_some()
    }

    fn keep_chunk(&mut self, name: ChunkRef, contents: Bytes) -> Result<(), Error> {
        // Two cells may have one chunk, whose draft only one thread may write.
        let writer = self.writers.get(usize::from(name.hash.0[0]) % WRITERS);
        if writer.is_some_and(|it| it.queue.send((name.hash, contents)).is_ok()) {
            return Ok(());
        }
        self.wait_for_writers().and(Err(io::ErrorKind::BrokenPipe.into()).at(&self.archive.dir))
    }
}
