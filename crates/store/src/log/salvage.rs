//! Reading what is left of a damaged log. No replica may be run from it, since it has holes: see [`peer::backup::Salvage`].

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use peer::backup::{Salvage, Snapshot};
use peer::{Edit, Key, stored};
use wire::{Bytes, ChunkRef};

use super::format::{HEAD, START, Salt};
use crate::medium::{Medium, SECTOR, Sectors};
use crate::{DAMAGED_DIR, DAMAGED_LOG_FILE, LOG_FILE, Records, files};

/// Every sound frame of a log file.
pub struct Remains {
    /// The edits between one hole and the next.
    runs: Vec<Vec<Edit>>,
    /// How many bytes lie in the holes.
    pub unreadable: u64,
}

impl Remains {
    pub fn of(path: &Path) -> io::Result<Self> {
        Self::read(&File::open(path)?)
    }

    pub(super) fn read(file: &impl Medium) -> io::Result<Self> {
        let mut file = Sectors::read(file)?;
        if let Some(passing) = file.failures.iter().position(|(_, error)| !os::is_bad_medium(error)) {
            return Err(file.failures.swap_remove(passing).1);
        }
        let salt = Salt::salvage(&file.bytes);
        let (mut runs, mut run, mut next, mut unreadable) = (Vec::new(), Vec::new(), START, 0);
        loop {
            // A seal with frames behind it is what a lost write has left.
            match salt.body_at(&file, next)?.filter(|body| !body.is_empty()) {
                Some(body) => {
                    next += (HEAD + body.len()) as u64;
                    run.extend(super::format::edits(&body).unwrap_or_default());
                }
                None => {
                    let Some(sound) = salt.frame_after(&file, next)? else { break };
                    runs.push(std::mem::take(&mut run));
                    (unreadable, next) = (unreadable + sound - next, sound);
                }
            }
        }
        // Nothing vouches that a sector at the end held only zeros.
        let failed = SECTOR * file.failures.iter().filter(|&&(at, _)| at + SECTOR as u64 > next).count();
        unreadable += (salt.watermarked(&file, next)? - next).max(failed as u64);
        if next == START {
            unreadable = file.size()?;
        }
        runs.push(run);
        Ok(Self { runs, unreadable })
    }

    pub fn salvage(&self) -> Salvage {
        Salvage::of(&self.runs)
    }

    pub fn records(&self) -> Records {
        let mut records = Records::default();
        records.extend(self.runs.iter().flatten().cloned());
        records
    }

    /// Those of the peer's own records that are of use however old they are.
    pub fn own_records(&self) -> Vec<(Key, Bytes)> {
        self.records().0.into_iter().filter(|(key, _)| stored::outlives_the_log(*key)).collect()
    }

    /// However large a cell's group was, all the others may be gone.
    fn chunks(&self) -> Vec<ChunkRef> {
        self.salvage().snapshots.iter().flat_map(Snapshot::chunks).collect()
    }
}

/// Those of the `stored` chunks that must stay for as long as the logs that were set aside do. Of one that cannot be
/// read just now, that may be any.
pub fn chunks_to_keep(folder: &Path, stored: &[ChunkRef]) -> Vec<ChunkRef> {
    let of_log = |log: PathBuf| Remains::of(&log).map_or_else(|_| stored.to_vec(), |remains| remains.chunks());
    let named: BTreeSet<_> = set_aside_in(folder).flat_map(of_log).collect();
    stored.iter().copied().filter(|chunk| named.contains(chunk)).collect()
}

fn earlier(folder: &Path, number: u32) -> PathBuf {
    folder.join(DAMAGED_DIR).join(format!("{LOG_FILE}.{number}"))
}

/// Every log that has been set aside in this folder.
pub fn set_aside_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let earlier = (1..).map(|number| earlier(folder, number)).take_while(|path| path.exists());
    earlier.chain(Some(folder.join(DAMAGED_LOG_FILE)).filter(|path| path.exists()))
}

/// Takes the log out of use, and destroys nothing: not even one that was set aside before.
pub fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let (path, aside) = (folder.join(LOG_FILE), folder.join(DAMAGED_LOG_FILE));
    if files::if_found(aside.metadata())?.is_some() {
        os::create_private_dir(&folder.join(DAMAGED_DIR))?;
        let number = set_aside_in(folder).count() as u32;
        os::rename(&aside, &earlier(folder, number))?;
        files::sync_dir(&folder.join(DAMAGED_DIR)).and_then(|()| files::sync_dir(folder))?;
    }
    os::rename(&path, &aside).map(|()| aside)
}
