//! Chunks: immutable files, named by their hash.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use wire::{Bytes, ChunkRef, Hash};

use crate::{CHUNKS_DIR, files};

#[derive(Clone, Debug)]
pub struct Chunks(PathBuf);

impl Chunks {
    /// The chunks in a data folder. This touches nothing, so it may be a running peer's.
    pub fn of(folder: &Path) -> Self {
        Self(folder.join(CHUNKS_DIR))
    }

    pub(crate) fn in_dir(dir: PathBuf) -> Self {
        Self(dir)
    }

    pub fn path(&self, hash: Hash) -> PathBuf {
        self.0.join(hash.to_string())
    }

    /// Every chunk's name. Their contents are not checked.
    pub fn list(&self) -> io::Result<Vec<ChunkRef>> {
        let mut chunks = Vec::new();
        for entry in files::if_found(fs::read_dir(&self.0))?.into_iter().flatten() {
            let entry = entry?;
            let hash = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if let (Some(hash), Some(file)) = (hash, files::if_found(entry.metadata())?) {
                chunks.push(ChunkRef { hash, len: u32::try_from(file.len()).unwrap_or(u32::MAX) });
            }
        }
        chunks.sort();
        Ok(chunks)
    }

    /// `None` if the chunk is missing or damaged. An error says nothing about the chunk.
    pub fn read(&self, hash: Hash) -> io::Result<Option<Bytes>> {
        let Some(file) = files::if_found(File::open(self.path(hash)))? else { return Ok(None) };
        let len = file.metadata()?.len().min(u64::from(ChunkRef::MAX_LEN));
        let mut bytes = Vec::with_capacity(len as usize);
        match file.take(len).read_to_end(&mut bytes) {
            Ok(_) => Ok((Hash::of(&bytes) == hash).then(|| bytes.into())),
            Err(error) if os::is_bad_medium(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Writes a chunk into a stopped peer's folder, without waiting for the disk.
    pub fn seed(&self, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        files::write(&self.path(hash), bytes).map(drop)
    }

    pub fn create_dir(&self) -> io::Result<()> {
        os::create_private_dir(&self.0)
    }

    /// Clears away what a crash left half written, and makes durable the names that it left whole.
    pub(crate) fn recover(&self) -> io::Result<()> {
        self.create_dir()?;
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == files::DRAFT) {
                fs::remove_file(path)?;
            }
        }
        files::sync_dir(&self.0)
    }

    pub(crate) fn store(&self, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        let (path, is_new) = (self.path(hash), !self.path(hash).exists());
        files::replace(&path, bytes)?;
        // The next start would take a name that stayed for durable.
        files::sync_dir(&self.0).inspect_err(|_| _ = is_new.then(|| fs::remove_file(&path)))?;
        let _ = fs::remove_file(self.damaged(hash));
        Ok(())
    }

    /// Where a damaged chunk lies until there is a sound one. Most of it may still be good to read, by hand.
    pub(crate) fn damaged(&self, hash: Hash) -> PathBuf {
        self.path(hash).with_extension(files::DAMAGED)
    }

    pub(crate) fn set_aside(&self, hash: Hash) -> io::Result<()> {
        files::if_found(os::rename(&self.path(hash), &self.damaged(hash))).map(drop)
    }

    pub(crate) fn erase(&self, hash: Hash) -> io::Result<()> {
        files::if_found(fs::remove_file(self.path(hash))).map(drop)
    }
}

#[test]
fn a_chunk_whose_name_could_not_be_synced_is_not_found_by_the_next_start() {
    let dir = tempfile::tempdir().unwrap();
    let chunks = Chunks::of(dir.path());
    chunks.create_dir().unwrap();
    files::FAIL_NEXT_SYNC.set(true);
    assert!(chunks.store(Hash::of(b"mural"), b"mural").is_err());
    assert_eq!(chunks.list().unwrap(), []);
}
