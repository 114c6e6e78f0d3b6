//! All that the rollback guard needs from the operating system. This is Unix's.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// Memory-backed storage, if this machine has any. `/dev/shm` comes first because it is the same in a terminal and in a
/// service, and a mark that two runs kept in different places would be out of date in one of them.
pub fn memory_dir() -> Option<PathBuf> {
    let shared = Some(PathBuf::from("/dev/shm")).filter(|dir| dir.is_dir());
    shared.or_else(|| std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from))
}

/// This user's place for what should outlive a reboot, and is not worth a backup.
pub fn state_dir() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("driftmoor"))
}

/// What a file keeps through a reboot, and what no copy of it can be given: its inode, and when that last changed. The
/// device's number is left out, since it may differ from boot to boot.
pub fn fingerprint(file: &Metadata) -> [u64; 3] {
    [file.ino(), file.ctime() as u64, file.ctime_nsec() as u64]
}

/// Whether a directory has been renamed, or given another owner or mode, since an entry was last added to it or
/// removed. Those set both of its times, and a rename sets only one.
pub fn has_moved(dir: &Metadata) -> bool {
    (dir.ctime(), dir.ctime_nsec()) != (dir.mtime(), dir.mtime_nsec())
}

pub fn have_one_owner(file: &Metadata, other: &Metadata) -> bool {
    file.uid() == other.uid()
}
