//! Telling a folder from a copy that is too recent for the [anchor](super::anchor) to show.
//!
//! After each commit a small file is made anew, with the commit's mark and its own time of birth. A restore cannot bring
//! that time back, and a log that is put back alone falls short of the mark. The file is never synced, so a power cut may
//! leave an earlier one, an empty one or none. Those show nothing.
//!
//! A log also falls short if its last frame is damaged and has lost its seal. But it then ends in no seal, as a backup does.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use peer::{Key, Mark, stored};
use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash};

use crate::files;

pub const FILE: &str = "anchor-last";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contents {
    mark: [u8; 16],
    /// That of the commit before.
    previous: Option<[u8; 16]>,
    /// The file's number and time of birth, if its file system has them.
    birth: Option<[u64; 2]>,
}

/// What the file shows of a log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    Nothing,
    /// It lacks only the commit with this mark, on which no saved action rests.
    LostLastWrite(Mark),
    Restore,
}

pub fn note(folder: &Path, mark: Mark, previous: Option<Mark>) -> io::Result<()> {
    forget(folder)?;
    let path = folder.join(FILE);
    let mut file = os::create_private(&path)?;
    let birth = os::origin(&path)?.map(|[number, made, _]| [number, made]);
    let contents = Contents { mark: mark.0, previous: previous.map(|it| it.0), birth };
    file.write_all(&wire::encode(&(contents, checksum(contents))))
}

pub fn forget(folder: &Path) -> io::Result<()> {
    files::if_found(fs::remove_file(folder.join(FILE))).map(drop)
}

pub fn check(folder: &Path, records: &[(Key, Bytes)], is_sealed: bool) -> Sign {
    let path = folder.join(FILE);
    let read = fs::read(&path).ok().and_then(|bytes| wire::decode::<(Contents, Hash)>(&bytes).ok());
    let noted = read.filter(|&(contents, sum)| checksum(contents) == sum).map(|(contents, _)| contents);
    // Either sign alone has another cause: blocks that a power cut left unwritten, or a file system that rounds one of the times.
    let born = noted.and_then(|it| it.birth).map(|[_, made]| made);
    let is_of_an_earlier_file = |[_, made, written]: [u64; 3]| born != Some(made) && written < made;
    if os::origin(&path).ok().flatten().is_some_and(is_of_an_earlier_file) {
        return Sign::Restore;
    }
    let Some(noted) = noted.filter(|it| stored::falls_short_of(records, Mark(it.mark))) else { return Sign::Nothing };
    let lacks_one = noted.previous == stored::last_batch(records).map(|(mark, _)| mark.0);
    match lacks_one && !is_sealed && stored::has_only_lone_voters(records) {
        true => Sign::LostLastWrite(Mark(noted.mark)),
        false => Sign::Restore,
    }
}

fn checksum(contents: Contents) -> Hash {
    Hash::of(&wire::encode(&contents))
}
