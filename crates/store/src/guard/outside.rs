//! The two small files outside the folder: the [`Mark`] in memory, and the [`Counter`] on disk.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use os::{Positioned, Volatile};
use peer::{Counter, Mark};
use wire::{Hash, PeerId, World};
use xxhash_rust::xxh3::xxh3_64;

/// Where a machine's marks are kept. A reboot must empty it, and no backup may hold it.
#[derive(Clone, Debug)]
pub enum Marks {
    Dir(PathBuf),
    /// For systems that have no directory in memory.
    Volatile,
}

impl Default for Marks {
    fn default() -> Self {
        os::memory_dir().map_or(Self::Volatile, Self::Dir)
    }
}

impl Marks {
    /// The mark of this peer's `folder`, which must hold its key.
    pub fn open(&self, peer: PeerId, world: &World, folder: &Path) -> io::Result<MarkFile> {
        // A successor takes its ancestor's place in a folder, where that one's mark would make a copy of it.
        let peer = world.ancestor.map_or(peer, |_| PeerId(Hash::of_both(&peer.0, &world.id().0).0));
        match self {
            Self::Dir(marks) => MarkFile::open(marks, peer, folder),
            Self::Volatile => Ok(MarkFile(Arc::new(Place::Volatile(Volatile::open(&mark_name(peer, folder)?)?)))),
        }
    }
}

fn mark_name(peer: PeerId, folder: &Path) -> io::Result<String> {
    let name = Hash::of(&[&peer.0, folder.canonicalize()?.as_os_str().as_encoded_bytes()].concat());
    Ok(format!("driftmoor-{name:.32}.mark"))
}

/// One folder's mark.
#[derive(Clone, Debug)]
pub struct MarkFile(Arc<Place>);

#[derive(Debug)]
enum Place {
    File(File),
    Volatile(Volatile),
}

impl MarkFile {
    /// Where the mark of this peer's `folder`, which must exist, is kept inside `marks`. Removing it is a reboot.
    pub fn path(marks: &Path, peer: PeerId, folder: &Path) -> io::Result<PathBuf> {
        Ok(marks.join(mark_name(peer, folder)?))
    }

    pub fn open(marks: &Path, peer: PeerId, folder: &Path) -> io::Result<Self> {
        os::create_private_dir(marks)?;
        let path = Self::path(marks, peer, folder)?;
        let file = os::open_private(&path)?;
        // Anyone can create names in `/dev/shm`.
        if !os::has_owner_of(&path, &folder.join(crate::KEY_FILE))? {
            return Err(io::Error::other(format!("{} belongs to somebody else", path.display())));
        }
        Ok(Self(Arc::new(Place::File(file))))
    }

    pub fn read(&self) -> Option<Mark> {
        match &*self.0 {
            Place::File(file) => read(file),
            Place::Volatile(memory) => checked(memory.read().ok()?),
        }
        .map(Mark)
    }

    pub fn keep(&self, mark: Mark) -> io::Result<()> {
        match &*self.0 {
            Place::File(file) => write(file, mark.0),
            Place::Volatile(memory) => memory.write(checksummed(mark.0)),
        }
    }
}

/// The counter of one key in one world, which all copies of its folder share.
#[derive(Clone, Debug)]
pub struct CounterFile {
    file: Arc<File>,
    synced_run: Option<u64>,
    was_touched: bool,
}

impl CounterFile {
    pub fn default_dir() -> Option<PathBuf> {
        os::state_dir("driftmoor")
    }

    pub fn open(state: &Path, peer: PeerId, world: Hash) -> io::Result<Self> {
        os::create_private_dir(state)?;
        let path = state.join(format!("{world:.16}-{peer:.16}.counter"));
        Ok(Self { file: os::open_private(&path)?.into(), synced_run: None, was_touched: os::is_touched(&path)? })
    }

    /// Whether it is as a peer last wrote it, and so was not lost or restored with the folder.
    pub(super) fn is_undisturbed(&self) -> bool {
        !self.was_touched && self.read().is_some()
    }

    pub fn read(&self) -> Option<Counter> {
        read(&self.file).map(u128::from_le_bytes).map(|both| Counter { run: (both >> 64) as u64, batch: both as u64 })
    }

    /// Waits for the disk only once in a run. A second fsync would slow every action, and the system writes the rest
    /// back within half a minute.
    pub fn keep(&mut self, counter: Counter) -> io::Result<()> {
        write(&self.file, (u128::from(counter.run) << 64 | u128::from(counter.batch)).to_le_bytes())?;
        if self.synced_run != Some(counter.run) {
            self.file.sync_all()?;
            self.synced_run = Some(counter.run);
        }
        Ok(())
    }
}

fn read(file: &File) -> Option<[u8; 16]> {
    let mut bytes = [0; 24];
    file.read_exact_at(&mut bytes, 0).ok()?;
    checked(bytes)
}

fn write(file: &File, value: [u8; 16]) -> io::Result<()> {
    file.write_all_at(&checksummed(value), 0)
}

fn checksummed(value: [u8; 16]) -> [u8; 24] {
    let checksum = xxh3_64(&value).to_le_bytes();
    std::array::from_fn(|at| if at < value.len() { value[at] } else { checksum[at - value.len()] })
}

fn checked(bytes: [u8; 24]) -> Option<[u8; 16]> {
    bytes.first_chunk().copied().filter(|value| bytes == checksummed(*value))
}
