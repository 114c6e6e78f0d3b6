//! Telling a folder from a copy of it, with nothing from outside.
//!
//! At each start the peer makes a new file, the *anchor*, and never touches it again. The log records its name and its
//! [fingerprint](os::fingerprint), and the anchor before it is then removed. A power cut at any moment leaves the log
//! with the anchor that it names. A copy of the folder, or a copy over it, leaves another fingerprint, and an older log
//! alone names an anchor that is gone. The log's own change time would not do: a torn write moves it too.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::files;

const PREFIX: &str = "anchor-";

#[derive(Debug, Serialize, Deserialize)]
pub struct Anchor {
    number: u64,
    fingerprint: [u64; 3],
}

impl Anchor {
    /// It must be [synced](Self::sync) before a log names it.
    pub fn create(folder: &Path) -> io::Result<Self> {
        let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let path = folder.join(name(number));
        drop(files::write(&path, b"This file shows that the folder is no copy.\n")?);
        Ok(Self { number, fingerprint: os::fingerprint(&path)? })
    }

    pub fn sync(&self, folder: &Path) -> io::Result<()> {
        os::open_private(&folder.join(name(self.number)))?.sync_all()?;
        os::sync_dir(folder)
    }

    pub fn holds(&self, folder: &Path) -> io::Result<bool> {
        Ok(files::if_found(os::fingerprint(&folder.join(name(self.number))))? == Some(self.fingerprint))
    }

    /// Removes every anchor but `kept`.
    pub fn clear(folder: &Path, kept: Option<&Self>) -> io::Result<()> {
        let kept = kept.map(|kept| name(kept.number));
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name();
            if name.to_str().is_some_and(|name| name.starts_with(PREFIX) && Some(name) != kept.as_deref()) {
                fs::remove_file(folder.join(name))?;
            }
        }
        Ok(())
    }
}

fn name(number: u64) -> String {
    format!("{PREFIX}{number:016x}")
}
