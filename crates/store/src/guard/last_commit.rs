//! Telling a folder from a copy that is too recent for the [anchor](super::anchor) to show.
//!
//! After each commit an empty file is made anew, and a *note* beside it gets the commit's mark and that file's time of birth. A
//! restore cannot bring that time back, and a log that is put back alone falls short of the mark. Neither file is synced, so a
//! power cut may leave earlier ones, or none. Those show nothing.
//!
//! The note is a file of its own, and is written in place, since a new file with contents costs twice as much as an empty one.
//!
//! A log also falls short if its last frame is damaged and has lost its seal. But it then ends in no seal, as a backup does.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use os::Positioned;
use peer::{Key, Mark, stored};
use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash};

use crate::files;

pub const FILE: &str = "anchor-last";
/// Before disk format 19 the note was in [`FILE`] itself.
const NOTE: &str = "anchor-last.note";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contents {
    mark: [u8; 16],
    /// That of the commit before.
    previous: Option<[u8; 16]>,
    /// A number that is no longer used, and [`FILE`]'s time of birth, if its file system has one.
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

#[derive(Default)]
pub struct Writer {
    note: Option<File>,
}

impl Writer {
    pub fn note(&mut self, folder: &Path, mark: Mark, previous: Option<Mark>) -> io::Result<()> {
        let note = match self.note.take() {
            Some(note) => note,
            None => create_anew(&folder.join(NOTE))?,
        };
        let birth = os::birth(&create_anew(&folder.join(FILE))?);
        let contents = Contents { mark: mark.0, previous: previous.map(|it| it.0), birth: birth.map(|made| [0, made]) };
        note.write_all_at(&wire::encode(&(contents, checksum(contents))), 0)?;
        self.note = Some(note);
        Ok(())
    }
}

/// The old file may be a hard link that another folder shares, which must not be written through.
fn create_anew(path: &Path) -> io::Result<File> {
    files::if_found(fs::remove_file(path))?;
    os::create_private(path)
}

pub fn forget(folder: &Path) -> io::Result<()> {
    [NOTE, FILE].iter().try_for_each(|name| files::if_found(fs::remove_file(folder.join(name))).map(drop))
}

pub fn check(folder: &Path, records: &[(Key, Bytes)], is_sealed: bool) -> Sign {
    let path = folder.join(FILE);
    let bytes = fs::read(&path).ok().filter(|it| !it.is_empty()).or_else(|| fs::read(folder.join(NOTE)).ok());
    // The end of a longer note may follow it.
    let read = bytes.and_then(|bytes| Some(wire::decode_head::<(Contents, Hash)>(&bytes).ok()?.0));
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
