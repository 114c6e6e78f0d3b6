//! The rollback guard: gathering evidence on whether a folder is an old copy. The peer weighs it ([`peer::Guard`]).
//!
//! | witness | is kept | can show that the folder is | fails if |
//! | --- | --- | --- | --- |
//! | [`MarkFile`] | in memory | current, or old | the machine reboots |
//! | [`CounterFile`] | on disk, outside the folder | old | it is lost, or restored with the folder |
//! | [`anchor`] | in the folder | a copy | the whole disk is rolled back |

mod anchor;
mod outside;

use std::io;
use std::path::{Path, PathBuf};

pub(crate) use anchor::Anchor;
pub use outside::{CounterFile, MarkFile, Marks};
use peer::{Counter, Edit, Guard, Key, Mark, stored};
use wire::{Bytes, decode, encode};

/// The files outside the folder, as far as this machine has a place for them.
#[derive(Clone, Debug, Default)]
pub struct Outside {
    pub mark: Option<MarkFile>,
    pub counter: Option<CounterFile>,
}

/// Keeps all the witnesses in step with a running peer's log.
pub(crate) struct Witnesses {
    folder: PathBuf,
    outside: Outside,
    /// Until the log names it.
    anchor: Option<Anchor>,
}

impl Witnesses {
    /// Takes the anchor's record out of `records`, and says what the witnesses know.
    pub fn open(folder: &Path, outside: Outside, records: &mut Vec<(Key, Bytes)>) -> io::Result<(Self, Guard)> {
        let recorded = records.extract_if(.., |(key, _)| *key == stored::anchor_key()).last();
        let recorded = recorded.and_then(|(_, anchor)| decode::<Anchor>(&anchor).ok());
        let guard = Guard {
            mark: outside.mark.as_ref().and_then(MarkFile::read),
            counter: outside.counter.as_ref().and_then(CounterFile::read),
            copied: !recorded.as_ref().map_or(Ok(false), |anchor| anchor.holds(folder))?,
        };
        // The peer is about to vouch for all that it finds, so a backup with less must not pass from now on.
        if let Some((file, mark)) = outside.mark.as_ref().zip(guard.mark.and_then(|mark| stored::mark(records, mark))) {
            file.keep(mark)?;
        }
        Anchor::clear(folder, recorded.as_ref())?;
        let anchor = Anchor::create(folder)?;
        anchor.sync(folder)?;
        Ok((Self { folder: folder.to_owned(), outside, anchor: Some(anchor) }, guard))
    }

    /// What the next commit must include. The first records every doubt that the old anchor cast, so only that one may
    /// name the new.
    pub fn edit(&self) -> Option<Edit> {
        self.anchor.as_ref().map(|anchor| Edit::Put(stored::anchor_key(), encode(anchor)))
    }

    /// Follows each commit. It fails only for the mark, which would vouch for an old backup if it were left behind.
    pub fn keep(&mut self, mark: Mark, counter: Option<Counter>) -> io::Result<()> {
        self.outside.mark.as_ref().map_or(Ok(()), |file| file.keep(mark))?;
        if let Some((file, counter)) = self.outside.counter.as_mut().zip(counter) {
            file.keep(counter).unwrap_or_else(|error| tracing::debug!(%error, "the rollback counter lags"));
        }
        if let Some(anchor) = self.anchor.take() {
            Anchor::clear(&self.folder, Some(&anchor))
                .unwrap_or_else(|error| tracing::debug!(%error, "an anchor stays"));
        }
        Ok(())
    }
}

/// A folder that was set aside and renamed back has its anchor intact. The only trace is one that the next new file in
/// it wipes out, so this must come first, and removes the anchor.
pub(crate) fn notice_a_move(folder: &Path) -> io::Result<()> {
    if os::has_moved(folder)? {
        Anchor::clear(folder, None)?;
        os::sync_dir(folder)?;
    }
    Ok(())
}

/// Anchors a folder that is being written from outside, and returns the record for its log.
pub(crate) fn seed(folder: &Path) -> io::Result<(Key, Bytes)> {
    Ok((stored::anchor_key(), encode(&Anchor::create(folder)?)))
}
