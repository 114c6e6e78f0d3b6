//! Telling a folder from a copy of it, with nothing from outside.
//!
//! The log records the [origin](os::origin) of a file, the *anchor*, which is never written again. No copy of that file
//! has the same origin, and no change of its permissions, owner or links gives it another.
//!
//! A restore *into* the old files keeps their origin. So the anchor is renewed at each start, every few seconds of
//! writing, and at the end, and an older log names a file that is gone. Two names take turns, since a backup tool
//! fails on a name that vanishes. The next anchor is durable before the log names it, and the last is replaced only
//! afterwards, so a power cut at any moment leaves the log with the anchor that it names.
//!
//! Hard links give one file to two folders. So an anchor is emptied before it is replaced, which leaves the other without one.
//!
//! Some traces are left both by a restore and by a change of permissions. Those only make a folder [`Finding::Suspect`].

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::{Hardware, last_commit};
use crate::files;

const PREFIX: &str = "anchor-";
/// An empty file that keeps the trace of a move until the log has what follows from it.
const MOVE_FILE: &str = "suspect";
const FIRST_LINE: &str = "This file shows that the folder is no copy.\n";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Anchor {
    number: u64,
    /// For a file system that knows no origins.
    fingerprint: [u64; 3],
    origin: Option<[u64; 3]>,
    /// Whether whoever wrote the log keeps [`last_commit`] too. If not, that file is of some other log.
    pub notes_commits: bool,
    /// Of the machine that wrote the log.
    pub hardware: Hardware,
}

/// What a folder's files show.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    Original,
    Suspect,
    Copy,
}

/// A new file that is to be the anchor, and is not durable yet.
pub struct Unsynced {
    folder: PathBuf,
    number: u64,
}

impl Anchor {
    /// Disk formats 18, 17 and 16 each had one field fewer.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let of_18 = |(number, fingerprint, origin, notes_commits)| Self {
            number,
            fingerprint,
            origin,
            notes_commits,
            hardware: Hardware::default(),
        };
        let of_17 = |(number, fingerprint, origin)| of_18((number, fingerprint, origin, false));
        let of_16 = |(number, fingerprint)| of_17((number, fingerprint, None));
        wire::decode(record)
            .or_else(|_| wire::decode(record).map(of_18))
            .or_else(|_| wire::decode(record).map(of_17))
            .or_else(|_| wire::decode(record).map(of_16))
            .ok()
    }

    /// Puts a new file in place of every anchor but `kept`.
    pub fn create(folder: &Path, kept: Option<Self>) -> io::Result<Unsynced> {
        let number = u64::from(kept.is_some_and(|kept| kept.number == 0));
        let (path, kept) = (path(folder, number), kept.map(|kept| path(folder, kept.number)));
        for retired in all_in(folder)?.iter().filter(|&it| Some(it) != kept.as_ref()) {
            // One that is not ours to write can still be replaced.
            let _ = files::write(retired, b"");
            if *retired != path {
                fs::remove_file(retired)?;
            }
        }
        let draft = path.with_extension(files::DRAFT);
        drop(files::write(&draft, b"")?);
        os::rename(&draft, &path)?;
        // It is written last, so that its two times agree until somebody else touches it.
        drop(files::write(&path, contents(folder)?.as_bytes())?);
        Ok(Unsynced { folder: folder.to_owned(), number })
    }

    pub fn check(&self, folder: &Path) -> io::Result<Finding> {
        let path = path(folder, self.number);
        let Some(fingerprint) = files::if_found(os::fingerprint(&path))? else { return Ok(Finding::Copy) };
        Ok(match self.origin {
            _ if path.metadata()?.len() == 0 => Finding::Copy,
            _ if fingerprint == self.fingerprint => Finding::Original,
            Some(_) if os::origin(&path)? == self.origin => Finding::Original,
            Some(origin) if os::may_be_renumbered(&path, origin)? => Finding::Suspect,
            None if os::may_have_had(&path, self.fingerprint)? => Finding::Suspect,
            _ => Finding::Copy,
        })
    }
}

impl Unsynced {
    pub fn sync(self) -> io::Result<Anchor> {
        fs::File::options().write(true).open(path(&self.folder, self.number))?.sync_all()?;
        files::sync_dir(&self.folder)?;
        Ok(Anchor { notes_commits: true, ..self.as_it_is()? })
    }

    pub fn as_it_is(&self) -> io::Result<Anchor> {
        let path = path(&self.folder, self.number);
        Ok(Anchor {
            number: self.number,
            fingerprint: os::fingerprint(&path)?,
            origin: os::origin(&path)?,
            notes_commits: false,
            hardware: Hardware::default(),
        })
    }
}

/// A folder that was set aside and renamed back has its anchor intact. The only trace is one that the next new file in
/// it wipes out, so this must come first.
pub fn notice_a_move(folder: &Path) -> io::Result<()> {
    if !os::is_touched(folder)? || !os::may_have_moved(folder)? {
        return Ok(());
    }
    // A change of permissions leaves the same trace. But mostly that reaches the files too, or shows in the folder's own.
    let (anchors, contents) = (all_in(folder)?, contents(folder)?);
    for anchor in anchors.iter().filter(|anchor| anchor.metadata().is_ok_and(|it| it.len() > 0)) {
        if os::is_touched(anchor)?
            || fs::read(anchor)?.get(FIRST_LINE.len()..).is_some_and(|access| !contents.as_bytes().ends_with(access))
        {
            return Ok(());
        }
    }
    files::write(&folder.join(MOVE_FILE), b"")?;
    files::sync_dir(folder)
}

pub fn may_have_moved(folder: &Path) -> bool {
    folder.join(MOVE_FILE).exists()
}

pub fn forget_a_move(folder: &Path) -> io::Result<()> {
    files::if_found(fs::remove_file(folder.join(MOVE_FILE))).map(drop)
}

fn contents(folder: &Path) -> io::Result<String> {
    Ok(format!("{FIRST_LINE}Its access: {}\n", os::access(folder)?))
}

fn all_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    let is_anchor = |name: &&std::ffi::OsString| {
        name.to_str().is_some_and(|name| name.starts_with(PREFIX) && !name.starts_with(last_commit::FILE))
    };
    Ok(names.iter().filter(is_anchor).map(|name| folder.join(name)).collect())
}

fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{PREFIX}{number:016x}"))
}
