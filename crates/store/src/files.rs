//! Private files, replaced atomically, and small ones that mend themselves.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Serialize, de::DeserializeOwned};
use wire::{DISK_VERSION, DISK_VERSIONS};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{At, Error};
use crate::medium::{SECTOR, Sectors};

/// Ends the name of a file that is still being written.
pub const DRAFT: &str = "draft";
/// Ends the name of one that does not check, and is kept since it may be the last there is.
pub const DAMAGED: &str = "damaged";

/// Far more than a profile takes, even with a long invite.
const LONGEST_COPY: usize = 16 << 10;

/// Writes a file without waiting for the disk.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let mut file = os::create_private(path)?;
    file.write_all(bytes)?;
    Ok(file)
}

/// Gives `path` all of these contents or leaves it alone. The new name is durable after [`sync_dir`].
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_by(File::sync_data, path, bytes)
}

/// The same, on a disk that may be a network share.
pub fn replace_in_backup(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_by(os::sync_backup, path, bytes)
}

fn replace_by(sync: fn(&File) -> io::Result<()>, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension(DRAFT);
    let replaced = write(&draft, bytes).and_then(|file| sync(&file)).and_then(|()| os::rename(&draft, path));
    if replaced.is_err() {
        let _ = fs::remove_file(&draft);
    }
    replaced
}

/// After an error the names must be made anew. A failed fsync forgets what it was asked to write, so a second may
/// succeed without writing.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    #[cfg(test)]
    if FAIL_NEXT_SYNC.take() {
        return Err(io::ErrorKind::StorageFull.into());
    }
    os::sync_dir(dir)
}

/// After an error what was written may be durable or not.
pub fn sync_data(file: &File) -> io::Result<()> {
    #[cfg(test)]
    if FAIL_NEXT_DATA_SYNC.take() {
        return Err(io::ErrorKind::Other.into());
    }
    file.sync_data()
}

/// After an error either file may have the name.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    #[cfg(test)]
    if let Some(takes_effect) = FAIL_NEXT_RENAME.take() {
        takes_effect.then(|| os::rename(from, to));
        return Err(io::ErrorKind::Other.into());
    }
    os::rename(from, to)
}

#[cfg(test)]
thread_local! {
    /// With whether it takes effect all the same.
    pub static FAIL_NEXT_RENAME: std::cell::Cell<Option<bool>> = const { std::cell::Cell::new(None) };
    pub static FAIL_NEXT_DATA_SYNC: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
    pub static FAIL_NEXT_SYNC: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// A file for a value that no other peer could give back: its [`triplicate`] twice, too far apart to share a sector.
pub fn redundant<T: Serialize>(value: &T) -> Vec<u8> {
    let copies = triplicate(value);
    [&copies[..], &[0; SECTOR], &copies].concat()
}

/// Three checksummed copies of a value.
pub fn triplicate<T: Serialize>(value: &T) -> Vec<u8> {
    let mut copy = [&DISK_VERSION.to_le_bytes(), &wire::encode(value)[..]].concat();
    copy.extend(xxh3_64(&copy).to_le_bytes());
    copy.repeat(3)
}

/// Any sound copy in a [`triplicate`], or else what most copies say of each bit. It comes without its checksum.
fn sound_copy(bytes: &[u8]) -> Option<Vec<u8>> {
    let (a, rest) = bytes.split_at(bytes.len() / 3);
    let (b, c) = rest.split_at(a.len());
    let vote: Vec<u8> = a.iter().zip(b).zip(c).map(|((a, b), c)| a & b | a & c | b & c).collect();
    // In a file that has been cut short or added to, the copies are no longer its thirds.
    let of_length = |len: usize| bytes.chunks_exact(len).take(3).chain(bytes.rchunks_exact(len).take(3));
    let of_any_length = (1..=bytes.len().min(LONGEST_COPY)).flat_map(of_length);
    [a, b, c, &vote].into_iter().chain(of_any_length).find_map(|copy| {
        let (copy, checksum) = copy.split_last_chunk()?;
        (xxh3_64(copy) == u64::from_le_bytes(*checksum)).then(|| copy.to_vec())
    })
}

/// Reads what [`redundant`] wrote, or a bare [`triplicate`].
pub fn read_triplicate<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    let Some(file) = if_found(File::open(path)).at(path)? else { return Ok(None) };
    let Sectors { bytes, mut failures } = Sectors::read(&file).at(path)?;
    let half = bytes.len().saturating_sub(SECTOR) / 2;
    let sound = [&bytes[..half], &bytes[bytes.len() - half..], &bytes].into_iter().find_map(sound_copy);
    if let (None, Some((_, failure))) = (&sound, failures.pop()) {
        return Err(failure).at(path);
    }
    let damaged = || Error::Damaged(path.to_owned());
    let (version, body) = sound.as_deref().and_then(<[u8]>::split_first_chunk).ok_or_else(damaged)?;
    match u16::from_le_bytes(*version) {
        version if DISK_VERSIONS.contains(&version) => wire::decode(body).map(Some).map_err(|_| damaged()),
        version => Err(Error::OtherVersion { path: path.to_owned(), version }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_file_of_the_wrong_length_is_read_while_one_copy_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let (path, files) = (dir.path().join("key"), [triplicate(&[7u8; 32]), redundant(&[7u8; 32])]);
        let one_copy = files[0].len() / 3;
        for (sound, at) in files.iter().flat_map(|sound| (one_copy..sound.len()).map(move |at| (sound, at))) {
            let (before, after) = sound.split_at(at);
            let (cut_at_the_front, gapped) = (sound[sound.len() - at..].to_vec(), [before, &after[1..]].concat());
            for bytes in [before.to_vec(), cut_at_the_front, gapped, [sound, after].concat()] {
                std::fs::write(&path, &bytes).unwrap();
                assert_eq!(read_triplicate::<[u8; 32]>(&path).unwrap(), Some([7; 32]));
            }
        }
    }

    #[test]
    fn a_small_file_survives_a_flipped_bit_in_every_copy_but_not_the_same_one() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        let sound = triplicate(&[7u8; 32]);
        let third = sound.len() / 3;
        let read_with_flips = |flips: [usize; 3], is_twice: bool| {
            let mut bytes = sound.clone();
            (0..3).for_each(|copy| bytes[copy * third + flips[copy] % third] ^= 4);
            write(&path, &if is_twice { [&bytes[..], &[0; SECTOR], &bytes].concat() } else { bytes }).unwrap();
            read_triplicate::<[u8; 32]>(&path)
        };
        for (at, is_twice) in (0..third).flat_map(|at| [(at, false), (at, true)]) {
            assert_eq!(read_with_flips([at, at + 1, at + 2], is_twice).unwrap(), Some([7; 32]));
            assert!(matches!(read_with_flips([at; 3], is_twice), Err(Error::Damaged(_))));
        }
    }
}
