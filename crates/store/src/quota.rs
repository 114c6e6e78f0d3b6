//! `--max-disk`, as a wall: room is taken before it is written to, and a write that finds none fails as on a full disk.
//!
//! The peer is told how much it has, and keeps well away from the wall (`peer/src/host/storage/limits.rs`). The wall is here so
//! that the limit holds whatever the peer, or those who write to its cells, may do.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::{fs, io};

use peer::Limits;

use crate::{ANCESTORS_DIR, CHUNKS_DIR};

/// A folder that is over its limit at the start may grow by this much, since giving up a seat takes some writing too.
const GRACE: u64 = 2 << 20;

/// The default has no limit.
#[derive(Clone, Default)]
pub struct Quota(Option<Arc<Mutex<Ledger>>>);

struct Ledger {
    limit: u64,
    used: u64,
    /// The limit, unless the folder has yet to come down to it.
    wall: u64,
}

impl Quota {
    pub fn new(limit: u64, used: u64) -> Self {
        let wall = if used > limit { used + GRACE } else { limit };
        Self(Some(Arc::new(Mutex::new(Ledger { limit, used, wall }))))
    }

    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    /// Whether something that the peer can do without may take this much: it leaves half of the limit for the rest.
    pub fn has_slack_for(&self, more: u64) -> bool {
        self.0.as_ref().is_none_or(|ledger| {
            let ledger = ledger.lock().unwrap_or_else(PoisonError::into_inner);
            ledger.used + more <= ledger.limit / 2
        })
    }

    /// Something that took `before` is to take `after`. Shrinking always works.
    pub fn resize(&self, before: u64, after: u64) -> io::Result<()> {
        let Some(ledger) = &self.0 else { return Ok(()) };
        let ledger = &mut *ledger.lock().unwrap_or_else(PoisonError::into_inner);
        let used = (ledger.used + after).saturating_sub(before);
        if used > ledger.wall {
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, "the folder has reached --max-disk"));
        }
        (ledger.used, ledger.wall) = (used, ledger.wall.min(used + GRACE).max(ledger.limit));
        Ok(())
    }
}

/// What a file takes, or a directory with all that is in it. What is not there takes nothing.
pub fn taken_by(path: &Path) -> u64 {
    taken_by_those(path, &mut |_| true)
}

/// What a data folder takes. A chunk that an old world shares with a later one counts once.
pub fn taken_by_folder(folder: &Path) -> u64 {
    let (ancestors, mut seen) = (folder.join(ANCESTORS_DIR), BTreeSet::new());
    if !ancestors.exists() {
        return taken_by(folder);
    }
    let mut is_new = |file: &Path| {
        os::fingerprint(file).ok().is_none_or(|[id, ..]| seen.insert((id, file.file_name().map(ToOwned::to_owned))))
    };
    let chunks = folder.join(CHUNKS_DIR);
    taken_by_those(folder, &mut |file| !file.starts_with(&ancestors) && !file.starts_with(&chunks) || is_new(file))
}

/// The least limit under which a folder keeps its world, and takes as many seats again in a successor.
pub fn limit_to_follow(folder: &Path) -> u64 {
    let records = crate::read_whole(folder).map_or(0, |all| all.0.values().map(|value| value.len() as u64).sum());
    taken_by_folder(folder) + crate::log::OVERHEAD + Limits::room_to_take(records, taken_by(&folder.join(CHUNKS_DIR)))
}

fn taken_by_those(path: &Path, counts: &mut dyn FnMut(&Path) -> bool) -> u64 {
    let Ok(found) = path.symlink_metadata() else { return 0 };
    if !found.is_dir() {
        return if counts(path) { Limits::on_disk(found.len()) } else { 0 };
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    Limits::on_disk(1) + entries.map(|entry| taken_by_those(&entry.path(), counts)).sum::<u64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_starts_over_its_limit_can_still_write_a_little_and_never_gets_back_what_it_gives_up() {
        let quota = Quota::new(10 * GRACE, 20 * GRACE);
        assert!(quota.resize(0, GRACE).is_ok() && quota.resize(0, 1).is_err());
        assert!(quota.resize(6 * GRACE, 0).is_ok() && quota.resize(0, GRACE + 1).is_err());
        assert!(quota.resize(15 * GRACE, 0).is_ok() && quota.resize(0, 10 * GRACE).is_ok());
        assert!(quota.resize(0, 1).is_err());
    }
}
