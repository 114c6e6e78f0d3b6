//! The rollback guard: gathering evidence on whether a folder is an old copy. The peer weighs it ([`peer::Guard`]).
//!
//! | witness | is kept | can show that the folder is | fails if |
//! | --- | --- | --- | --- |
//! | [`MarkFile`] | in memory | current, or old | the machine reboots |
//! | [`CounterFile`] | on disk, outside the folder | old | it is lost, or restored with the folder |
//! | [`anchor`] | in the folder | a copy | the whole disk is rolled back |
//! | [`last_commit`] | in the folder | a copy, however recent | the same |
//! | [`Hardware`] | in the log | in another machine | the clone has the same, or none is known |

mod anchor;
mod hardware;
mod last_commit;
mod outside;
#[cfg(all(test, unix))]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anchor::Finding;
pub(crate) use anchor::{Anchor, notice_a_move};
pub use hardware::Hardware;
use last_commit::Sign;
pub use outside::{CounterFile, MarkFile, Marks};
use peer::{Counter, Edit, Guard, Key, Mark, stored};
use wire::{Bytes, encode};

/// How much writing a restore into the old files can undo unseen, if a power cut has also undone [`last_commit`]. Each
/// renewal costs two fsyncs, for which no commit waits.
const RENEW_ANCHOR: Duration = Duration::from_secs(5);

/// The files outside the folder, as far as this machine has a place for them.
#[derive(Clone, Debug, Default)]
pub struct Outside {
    pub mark: Option<MarkFile>,
    pub counter: Option<CounterFile>,
    pub hardware: Hardware,
}

/// Keeps all the witnesses in step with a running peer's log.
pub(crate) struct RollbackGuard {
    folder: PathBuf,
    outside: Outside,
    /// The anchor that the log has named in this run, and since when.
    named: Option<(Anchor, Instant)>,
    /// The next, while it is being made durable.
    spare: Option<JoinHandle<io::Result<Anchor>>>,
    /// The next, until the log names it.
    next: Option<Anchor>,
    /// That of the log's last commit.
    mark: Option<Mark>,
    /// Another copy may be put back, so until this one takes part it leaves the mark, or the lack of one, as it was.
    spares_mark: bool,
    last_commit: last_commit::Writer,
}

impl RollbackGuard {
    /// Takes the anchor's record out of `records`, and says what the witnesses know.
    pub fn open(
        folder: &Path,
        mut outside: Outside,
        records: &mut Vec<(Key, Bytes)>,
        is_sealed: bool,
    ) -> io::Result<(Self, Guard)> {
        let recorded = records.extract_if(.., |(key, _)| *key == stored::anchor_key()).last();
        let recorded = recorded.and_then(|(_, anchor)| Anchor::decode(&anchor));
        let finding = recorded.map_or(Ok(Finding::Original), |anchor| anchor.check(folder))?;
        if recorded.is_none_or(|anchor| !anchor.notes_commits) {
            last_commit::forget(folder)?;
        }
        let has_trace = finding == Finding::Suspect || recorded.is_some() && anchor::may_have_moved(folder);
        let sign = last_commit::check(folder, records, is_sealed);
        let former_hardware = recorded.map(|anchor| anchor.hardware).unwrap_or_default();
        let is_elsewhere = outside.hardware.is_other_than(&former_hardware);
        outside.hardware = outside.hardware.or(former_hardware);
        let mut guard = Guard {
            mark: outside.mark.as_ref().and_then(MarkFile::read),
            counter: outside.counter.as_ref().and_then(CounterFile::read),
            copied: finding == Finding::Copy || sign == Sign::Restore,
            suspect: is_elsewhere || has_trace && !outside.counter.as_ref().is_some_and(CounterFile::is_undisturbed),
        };
        // A counter that is ahead by just the lost write goes back with the log.
        if let Sign::LostLastWrite(lost) = sign
            && let Some((file, (_, own))) = outside.counter.as_mut().zip(stored::last_batch(records))
            && guard == (Guard { counter: Some(Counter { batch: lost.batch(), ..own }), ..Guard::default() })
        {
            file.keep(own)?;
            guard.counter = Some(own);
        }
        // The peer is about to vouch for all that it finds, so a backup with less must not pass from now on.
        let proven = guard.mark.and_then(|mark| stored::mark(records, mark));
        if let Some((file, mark)) = outside.mark.as_ref().zip(proven) {
            file.keep(mark)?;
        }
        let next = Some(Anchor::create(folder, recorded)?.sync()?);
        let mark = stored::last_batch(records).map(|(mark, _)| mark);
        // A log that has had no commit is no copy of anything.
        let spares_mark = mark.is_some()
            && (guard.copied || proven.is_none() && (guard.mark.is_some() || stored::is_known_copy(records)));
        let last_commit = Default::default();
        let folder = folder.to_owned();
        Ok((Self { folder, outside, named: None, spare: None, next, mark, spares_mark, last_commit }, guard))
    }

    /// What the peer's next commit must include. Its first records every doubt that the old anchor cast, so no earlier
    /// one may name the new.
    pub fn edit(&mut self) -> Option<Edit> {
        let is_due = self.is_due();
        self.edit_with_spare_if(|spare| is_due && spare.is_finished())
    }

    /// What to commit at the end, so that no backup from this run passes. [`Self::renew_anchor`] follows.
    pub fn last_edit(&mut self) -> Option<Edit> {
        self.named.and_then(|_| self.edit_with_spare_if(|_| true))
    }

    fn edit_with_spare_if(&mut self, wanted: impl FnOnce(&mut JoinHandle<io::Result<Anchor>>) -> bool) -> Option<Edit> {
        self.next = self.next.or_else(|| self.spare.take_if(wanted)?.join().ok()?.ok());
        let mut anchor = self.next?;
        anchor.hardware = self.outside.hardware;
        Some(Edit::Put(stored::anchor_key(), encode(&anchor)))
    }

    fn is_due(&self) -> bool {
        self.named.is_some_and(|(_, since)| since.elapsed() >= RENEW_ANCHOR)
    }

    /// Follows each commit. After an error, call it again: a witness that was left behind would vouch for an old backup.
    pub fn keep(&mut self, mark: Mark, counter: Option<Counter>) -> io::Result<()> {
        if counter.is_some() || !self.spares_mark {
            self.outside.mark.as_ref().map_or(Ok(()), |file| file.keep(mark))?;
        }
        self.outside.counter.as_mut().zip(counter).map_or(Ok(()), |(file, counter)| file.keep(counter))?;
        let forgotten = if self.named.is_none() { anchor::forget_a_move(&self.folder) } else { Ok(()) };
        let noted = self.last_commit.note(&self.folder, mark, self.mark).and(forgotten);
        // The counter catches all that the note would, and a full disk needs commits to get rid of anything.
        if self.outside.counter.is_none() {
            noted?;
        }
        self.mark = Some(mark);
        if self.next.is_some() || self.spare.is_none() && self.is_due() {
            self.renew_anchor();
        }
        Ok(())
    }

    /// Replaces the anchor that the log no longer names.
    pub fn renew_anchor(&mut self) {
        let Some(named) = self.next.take().or(self.named.map(|(anchor, _)| anchor)) else { return };
        self.named = Some((named, Instant::now()));
        // Somebody may have removed or replaced its file.
        self.last_commit = Default::default();
        let sync = |new: anchor::Unsynced| thread::Builder::new().name("anchor".into()).spawn(|| new.sync());
        let spare = Anchor::create(&self.folder, Some(named)).and_then(sync);
        self.spare = spare.inspect_err(|error| tracing::debug!(%error, "an anchor stays")).ok();
    }
}

/// Anchors a folder that is being written from outside, and returns the record for its log. The anchor in the record
/// `kept` stays beside the new one, until the folder is next opened.
pub(crate) fn seed(folder: &Path, kept: Option<Bytes>) -> io::Result<(Key, Bytes)> {
    Ok((stored::anchor_key(), encode(&Anchor::create(folder, kept.and_then(|it| Anchor::decode(&it)))?.as_it_is()?)))
}
