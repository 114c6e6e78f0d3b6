use std::io;
use std::path::{Path, PathBuf};

use wire::{DISK_VERSION, DISK_VERSIONS, OtherRules};

const USE_ITS_RELEASE: &str =
    "Nothing was changed. Use the release that wrote it, or found a new world in another folder";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is in use by another peer. Stop that one, or choose another folder", .0.display())]
    InUse(PathBuf),
    #[error("{} is damaged beyond repair. Restore it from a copy of the data folder, or start afresh in another folder", .0.display())]
    Damaged(PathBuf),
    #[error(
        "{} has disk format {version}, and this program reads formats {} to {DISK_VERSION}. {USE_ITS_RELEASE}",
        path.display(),
        DISK_VERSIONS.start()
    )]
    OtherVersion { path: PathBuf, version: u16 },
    #[error("{} would tell another history here: {cause}. {USE_ITS_RELEASE}", path.display())]
    OtherRules { path: PathBuf, cause: OtherRules },
    #[error(
        "this update needs {} MB free in {}: {cause}. Nothing was changed, so the earlier release still opens that folder",
        bytes.div_ceil(1_000_000),
        path.display()
    )]
    NoRoomToUpdate { path: PathBuf, bytes: usize, cause: io::Error },
    #[error("{} is damaged or cut short. Nothing was changed. Use another copy of it, or leave it out", .0.display())]
    DamagedSource(PathBuf),
    #[error("{} is neither a backup nor the data folder of a world. Nothing was changed", .0.display())]
    NoBackup(PathBuf),
    #[error("{} exists and is no backup, so it was not replaced. Choose another name", .0.display())]
    WouldReplace(PathBuf),
    #[error("{} is a name that a peer uses in its data folder. Keep backups in another folder", .0.display())]
    InDataFolder(PathBuf),
    #[error("{} is a backup by another release, which this one cannot read, so it was not replaced. Choose another name", .0.display())]
    OthersBackup(PathBuf),
    #[error("another backup was saved in {} meanwhile, so it was not replaced. Try again", .0.display())]
    Overtaken(PathBuf),
    #[error("another backup to {} removed this one's draft, so this one was not saved. Try again", .0.display())]
    DraftRemoved(PathBuf),
    #[error("{} was stopped on its way to a successor. Start its peer once, which settles that", .0.display())]
    ChangingWorlds(PathBuf),
    #[error("another backup is being written to {}. Wait for it, or choose another folder", .0.display())]
    ArchiveInUse(PathBuf),
    #[error("{} has the backups of another world, so nothing was changed. Choose another folder", .0.display())]
    OthersArchive(PathBuf),
    #[error("{} has no finished backup. Nothing was changed. `driftmoor backup` goes on with one that was interrupted", .0.display())]
    Unfinished(PathBuf),
    #[error("{} is missing, or cannot be read just now", .0.display())]
    BackupIsAway(PathBuf),
    #[error(transparent)]
    Unreadable(#[from] peer::backup::UnreadableCell),
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
}

impl Error {
    /// Whether the same thing may well work once the owner has made some room.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } | Self::NoRoomToUpdate { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

pub(crate) trait At<T> {
    /// Names the file that an I/O error is about.
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { path: path.to_owned(), cause })
    }
}
