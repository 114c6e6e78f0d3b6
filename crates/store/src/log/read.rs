//! Reading a log: at a start, or from outside while its peer writes.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use peer::Edit;

use super::format::{HEAD, Header, START, Salt, read_array};
use crate::error::{At, Error};
use crate::{LOG_FILE, Records, files};

/// A place between two frames.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub salt: Salt,
    /// Where the frame before it begins.
    pub last: u64,
    pub next: u64,
    /// How many lie before it.
    pub frames: u64,
}

impl Cursor {
    pub fn start(salt: Salt) -> Self {
        Self { salt, last: START, next: START, frames: 0 }
    }

    /// Reads frames until one is missing, unsound or a seal, or until `limit`.
    pub fn read(&mut self, file: &File, limit: u64, into: &mut impl Extend<Edit>) -> io::Result<()> {
        while self.next < limit
            && let Some(body) = self.salt.body_at(file, self.next)?.filter(|body| !body.is_empty())
        {
            let edits = super::format::edits(&body);
            into.extend(edits.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?);
            (self.last, self.next) = (self.next, self.next + (HEAD + body.len()) as u64);
            self.frames += 1;
        }
        Ok(())
    }
}

/// All records of a peer that may be running. Unlike a [`Tail`], it takes damage for an error.
pub fn read_whole(folder: &Path) -> Result<Records, Error> {
    read_frames(folder).map_err(|error| match error {
        Error::Io { path, cause } if super::has_lost_sectors(&path, &cause) => Error::DamagedSource(path),
        other => other,
    })
}

fn read_frames(folder: &Path) -> Result<Records, Error> {
    let (path, mut records) = (folder.join(LOG_FILE), Records::default());
    let Some(file) = files::if_found(File::open(&path)).at(&path)? else { return Ok(records) };
    let mut cursor = match Header::read(&file).at(&path)? {
        Header::Sound(salt) => Cursor::start(salt),
        Header::OtherVersion(version) => return Err(Error::OtherVersion { path, version }),
        Header::Damaged => return Err(Error::DamagedSource(path)),
    };
    cursor.read(&file, u64::MAX, &mut records).at(&path)?;
    let end = cursor.next;
    if end == START || cursor.salt.is_vouched_for(&file, end).at(&path)? {
        // Unless those frames have been written meanwhile, and so has the one in between.
        cursor.read(&file, u64::MAX, &mut records).at(&path)?;
        if cursor.next == end {
            return Err(Error::DamagedSource(path));
        }
    }
    Ok(records)
}

/// Follows the log of a peer that may be running. It never writes, and holds no file open between polls.
///
/// It may show one commit whose fsync has not returned yet, and it stops short at any damage.
#[derive(Debug)]
pub struct Tail {
    path: PathBuf,
    /// With the head of the last frame read, by which an old copy of the same file is told from the file.
    place: Option<(Cursor, Option<[u8; HEAD]>)>,
}

/// What has happened to a log since the last poll.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct News {
    /// Forget all earlier edits first: the log is new to this reader, or was compacted, replaced or removed.
    pub afresh: bool,
    pub edits: Vec<Edit>,
}

impl Tail {
    pub fn of(folder: &Path) -> Self {
        Self { path: folder.join(LOG_FILE), place: None }
    }

    /// Costs five system calls when nothing has changed.
    pub fn poll(&mut self) -> io::Result<News> {
        let known = self.place.take();
        let nothing = News { afresh: true, edits: Vec::new() };
        let Some(file) = files::if_found(File::open(&self.path))? else { return Ok(nothing) };
        let Header::Sound(salt) = Header::read(&file)? else { return Ok(nothing) };
        let (mut cursor, afresh) = match known {
            Some((cursor, head)) if cursor.salt == salt && read_array(&file, cursor.last)? == head => (cursor, false),
            _ => (Cursor::start(salt), true),
        };
        let mut edits = Vec::new();
        cursor.read(&file, u64::MAX, &mut edits)?;
        self.place = match known {
            Some(_) if !afresh && edits.is_empty() => known,
            _ => Some((cursor, read_array(&file, cursor.last)?)),
        };
        Ok(News { afresh, edits })
    }
}
