//! A running peer writes by path, and its owner may move the folder away, or put another in its place.

use std::io;
use std::path::{Path, PathBuf};

use crate::files;

/// A path, and the folder that was there at the start.
#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    folder: u64,
}

impl Place {
    pub fn of(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), folder: os::fingerprint(path)?[0] })
    }

    /// Comes before each write, which would otherwise go into a file that has no name, or over another folder's.
    pub fn check(&self) -> io::Result<()> {
        match files::if_found(os::fingerprint(&self.path))? {
            Some([folder, ..]) if folder == self.folder => Ok(()),
            _ => Err(io::Error::other("the peer's folder has been moved or removed. Put it back, or stop the peer")),
        }
    }
}
