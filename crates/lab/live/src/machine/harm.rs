//! What can happen to a data folder while its peer is down.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use store::{CHUNKS_DIR, KEY_FILE, LOG_FILE, PROFILE_FILE};
use wire::Rng;

use super::dials::Unsynced;

/// A corrupt disk has one flipped bit in this many of its chunks, beside one in its log half of the time.
const CORRUPT_CHUNKS: usize = 3;

/// Loses what was not synced. Half of the time a file keeps a torn first part of it.
///
/// What was appended is cut off, and what was written in place becomes zeros, which is what the store writes over.
/// Names are not undone: a file that was created or renamed stays so.
pub fn lose_unsynced(folder: &Path, unsynced: &[Unsynced], rng: &mut Rng) -> io::Result<()> {
    for path in files(folder)? {
        let found = path.metadata()?;
        let Some(Unsynced { size, bytes, .. }) = unsynced.iter().find(|run| run.inode == found.ino()) else { continue };
        let kept = if rng.bool() { bytes.start } else { rng.u64(bytes.start..bytes.end.max(bytes.start + 1)) };
        let len = kept.max(*size).min(found.len());
        let file = File::options().write(true).open(path)?;
        file.set_len(len)?;
        file.write_all_at(&vec![0; bytes.end.min(len).saturating_sub(kept) as usize], kept)?;
    }
    Ok(())
}

/// Leaves only who the peer is, and which world it is in.
pub fn empty(folder: &Path) -> io::Result<()> {
    let kept = [KEY_FILE, PROFILE_FILE].map(|name| folder.join(name));
    files(folder)?.into_iter().filter(|path| !kept.contains(path)).try_for_each(fs::remove_file)
}

/// Makes `to` what `from` is. Chunks never change, so the two folders share them.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    fs::create_dir_all(to.join(CHUNKS_DIR))?;
    for path in files(from)? {
        let name = path.strip_prefix(from).map_err(io::Error::other)?;
        if name.starts_with(CHUNKS_DIR) {
            fs::hard_link(&path, to.join(name))?;
        } else {
            fs::copy(&path, to.join(name))?;
        }
    }
    Ok(())
}

pub fn corrupt(folder: &Path, rng: &mut Rng) -> io::Result<()> {
    let mut chunks = files(&folder.join(CHUNKS_DIR))?;
    rng.shuffle(&mut chunks);
    chunks.truncate(CORRUPT_CHUNKS);
    let log = Some(folder.join(LOG_FILE)).filter(|log| log.exists() && (rng.bool() || chunks.is_empty()));
    for path in chunks.iter().chain(&log) {
        let mut bytes = fs::read(path)?;
        // A flip in the zeros that a log keeps ahead of itself would test nothing.
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
        bytes[rng.usize(..=last)] ^= 1 << rng.u8(..8);
        // A copy of the folder may share this file.
        fs::remove_file(path)?;
        fs::write(path, bytes)?;
    }
    Ok(())
}

pub fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Every file under `folder`, in order.
pub fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.extend(files(&entry.path())?);
        } else {
            found.push(entry.path());
        }
    }
    found.sort();
    Ok(found)
}
