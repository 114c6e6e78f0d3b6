//! The two small files outside the folder: the [`Mark`] in memory, and the [`Counter`] on disk.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use peer::{Counter, Mark};
use wire::{Hash, PeerId};
use xxhash_rust::xxh3::xxh3_64;

use super::os;
use crate::files;

/// One folder's mark.
#[derive(Clone, Debug)]
pub struct MarkFile(Arc<File>);

impl MarkFile {
    pub fn default_dir() -> Option<PathBuf> {
        os::memory_dir()
    }

    /// Where the mark of this peer's `folder`, which must exist, is kept inside `marks`. Removing it is a reboot.
    pub fn path(marks: &Path, peer: PeerId, folder: &Path) -> io::Result<PathBuf> {
        let name = Hash::of(&[&peer.0, folder.canonicalize()?.as_os_str().as_encoded_bytes()].concat());
        Ok(marks.join(format!("driftmoor-{name:.32}.mark")))
    }

    pub fn open(marks: &Path, peer: PeerId, folder: &Path) -> io::Result<Self> {
        files::create_dir(marks)?;
        let path = Self::path(marks, peer, folder)?;
        let file = files::private().open(&path)?;
        // Anyone can create names in `/dev/shm`.
        let found = path.symlink_metadata()?;
        if !found.is_file() || !os::have_one_owner(&found, &folder.join(crate::KEY_FILE).metadata()?) {
            return Err(io::Error::other(format!("{} belongs to somebody else", path.display())));
        }
        Ok(Self(file.into()))
    }

    pub fn read(&self) -> Option<Mark> {
        read(&self.0).map(Mark)
    }

    pub fn keep(&self, mark: Mark) -> io::Result<()> {
        write(&self.0, mark.0)
    }
}

/// The counter of one key in one world, which all copies of its folder share.
#[derive(Clone, Debug)]
pub struct CounterFile {
    file: Arc<File>,
    synced_run: Option<u64>,
}

impl CounterFile {
    pub fn default_dir() -> Option<PathBuf> {
        os::state_dir()
    }

    pub fn open(state: &Path, peer: PeerId, world: Hash) -> io::Result<Self> {
        files::create_dir(state)?;
        let file = files::private().open(state.join(format!("{world:.16}-{peer:.16}.counter")))?;
        Ok(Self { file: file.into(), synced_run: None })
    }

    pub fn read(&self) -> Option<Counter> {
        read(&self.file).map(u128::from_le_bytes).map(|both| Counter { run: (both >> 64) as u64, batch: both as u64 })
    }

    /// Waits for the disk only once in a run. A second fsync would slow every action, and the system writes the rest
    /// back within half a minute.
    pub fn keep(&mut self, counter: Counter) -> io::Result<()> {
        write(&self.file, (u128::from(counter.run) << 64 | u128::from(counter.batch)).to_le_bytes())?;
        if self.synced_run.replace(counter.run) != Some(counter.run) {
            self.file.sync_all()?;
        }
        Ok(())
    }
}

fn read(mut file: &File) -> Option<[u8; 16]> {
    let mut bytes = [0; 24];
    file.rewind().and_then(|()| file.read_exact(&mut bytes)).ok()?;
    let value = *bytes.first_chunk()?;
    (bytes[..] == checksummed(value)).then_some(value)
}

fn write(mut file: &File, value: [u8; 16]) -> io::Result<()> {
    file.rewind().and_then(|()| file.write_all(&checksummed(value)))
}

fn checksummed(value: [u8; 16]) -> Vec<u8> {
    [&value[..], &xxh3_64(&value).to_le_bytes()].concat()
}
