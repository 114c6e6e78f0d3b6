//! Keeping the [`Mark`] where it outlives the process, but neither a reboot nor a restored backup.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use peer::Mark;
use wire::{Hash, PeerId};
use xxhash_rust::xxh3::xxh3_64;

use crate::files;

/// One folder's mark.
#[derive(Debug)]
pub struct MarkFile(File);

impl MarkFile {
    /// Memory-backed storage, if this machine has any. `/dev/shm` comes first because it is the same in a terminal and
    /// in a service, and a mark that two runs kept in different places would be out of date in one of them.
    pub fn default_dir() -> Option<PathBuf> {
        let shared = Some(PathBuf::from("/dev/shm")).filter(|dir| dir.is_dir());
        shared.or_else(|| std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from))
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
        if !found.is_file() || found.uid() != folder.join(crate::KEY_FILE).metadata()?.uid() {
            return Err(io::Error::other(format!("{} belongs to somebody else", path.display())));
        }
        Ok(Self(file))
    }

    pub fn read(&self) -> Option<Mark> {
        let mut bytes = [0; 24];
        self.0.read_exact_at(&mut bytes, 0).ok()?;
        let mark = Mark(*bytes.first_chunk()?);
        (bytes[..] == checksummed(mark)).then_some(mark)
    }

    pub fn keep(&self, mark: Mark) -> io::Result<()> {
        self.0.write_all_at(&checksummed(mark), 0)
    }
}

fn checksummed(mark: Mark) -> Vec<u8> {
    [&mark.0[..], &xxh3_64(&mark.0).to_le_bytes()].concat()
}
