//! Telling a folder from a copy that is too recent for the [anchor](super::anchor) to show.
//!
//! After each commit a small file is made anew, with the commit's mark and its own time of birth. A restore cannot bring
//! that time back, and a log that is put back alone falls short of the mark. The file is never synced, so a power cut may
//! leave an earlier one, an empty one or none. Those show nothing.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use peer::{Key, Mark, stored};
use wire::{Bytes, Hash};

use crate::files;

pub const FILE: &str = "anchor-last";

/// The mark, and the file's number and time of birth if its file system has them.
type Contents = ([u8; 16], Option<[u64; 2]>);

pub fn note(folder: &Path, mark: Mark) -> io::Result<()> {
    forget(folder)?;
    let path = folder.join(FILE);
    let mut file = os::create_private(&path)?;
    let contents: Contents = (mark.0, os::origin(&path)?.map(|[number, made, _]| [number, made]));
    file.write_all(&wire::encode(&(contents, checksum(contents))))
}

pub fn forget(folder: &Path) -> io::Result<()> {
    files::if_found(fs::remove_file(folder.join(FILE))).map(drop)
}

pub fn shows_a_restore(folder: &Path, records: &[(Key, Bytes)]) -> bool {
    let path = folder.join(FILE);
    let read = fs::read(&path).ok().and_then(|bytes| wire::decode::<(Contents, Hash)>(&bytes).ok());
    let (mark, birth) = read.filter(|&(contents, sum)| checksum(contents) == sum).map(|(contents, _)| contents).unzip();
    // Either sign alone has another cause: blocks that a power cut left unwritten, or a file system that rounds one of the times.
    let is_of_an_earlier_file =
        |[number, made, written]: [u64; 3]| birth.flatten() != Some([number, made]) && written < made;
    os::origin(&path).ok().flatten().is_some_and(is_of_an_earlier_file)
        || mark.is_some_and(|mark| stored::falls_short_of(records, Mark(mark)))
}

fn checksum(contents: Contents) -> Hash {
    Hash::of(&wire::encode(&contents))
}
