//! Making a successor's dormant cells from the backup that it was founded on, as its founder's peer asks for them.
//!
//! A cell that cannot be read whole just now is not made at all. The peer asks again, and its `status` says why it waits.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use game::{Game, guard};
use peer::backup::Restoration;
use peer::succession::ticks_in;
use peer::{Input, RestoredCell};
use store::{Archive, Cradle, Dated, Folder};
use tokio::sync::mpsc;
use wire::{CellId, ChunkRef};

use crate::mail::Mail;

const MAX_QUESTIONS: usize = 256;
/// While no cell is asked for, it looks this often whether the backup is there.
const GLANCE: Duration = Duration::from_secs(5);
/// A peer repeats its questions well within this.
const FORGET_AFTER: Duration = Duration::from_secs(60);

pub struct Births {
    pub game: &'static dyn Game,
    pub folder: Arc<Folder>,
    /// Where the backup is said to have moved.
    pub moved: Option<PathBuf>,
    /// The folder has founded its world on a backup, and is not known to be done with it.
    pub is_resting: bool,
    /// That must leave no pin.
    pub is_rehearsal: bool,
    pub mail: mpsc::Sender<Mail>,
}

impl Births {
    /// Answers on a thread of its own, which ends when the sender is dropped.
    pub fn start(self) -> std::io::Result<SyncSender<CellId>> {
        let (ask, questions) = sync_channel(MAX_QUESTIONS);
        std::thread::Builder::new().name("restoring".into()).spawn(move || self.run(&questions))?;
        Ok(ask)
    }

    fn run(&self, questions: &Receiver<CellId>) {
        let (mut told, mut asked) = (None, None);
        loop {
            if self.is_resting || asked.is_some() {
                let Err(error) = self.serve(asked, questions, &mut told) else { return };
                let advice = "Put the backup back, or name its new place with --restore-from";
                let words = match error.downcast_ref::<store::Error>() {
                    Some(_) => format!("Cells that rest on this world's backup cannot be born: {error}. {advice}."),
                    None => error.to_string(),
                };
                self.tell(Some(words), &mut told);
            }
            asked = match questions.recv_timeout(if self.is_resting { GLANCE } else { FORGET_AFTER }) {
                Ok(cell) => Some(cell),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if asked.is_none() && !self.is_resting {
                self.tell(None, &mut told);
            }
        }
    }

    /// Until the peer has ended, or the backup is away.
    fn serve(&self, mut asked: Option<CellId>, questions: &Receiver<CellId>, told: &mut Option<String>) -> Result<()> {
        let cradle = self.open()?;
        let Cradle { backup, .. } = &cradle;
        let restoration = Restoration::of(self.game, backup.manifest.world, &backup.manifest.collection, backup);
        self.send(Input::BackupOpened(restoration.leaves()));
        let mut waits = BTreeMap::new();
        loop {
            cradle.ensure_it_is_there()?;
            if let Some(cell) = asked {
                match self.restore(&cradle, &restoration, cell) {
                    Ok(restored) => {
                        waits.remove(&cell);
                        self.send(Input::CellRestored(restored.into()));
                    }
                    Err(why) => _ = waits.insert(cell, why),
                }
            }
            let advice = "If the backup has moved, name its new place with --restore-from. If that is gone for good, only \
                          `refound --partial` goes on without it";
            let words = |(cell, why)| format!("Cell {cell} cannot be born from this world's backup: {why}. {advice}.");
            self.tell(waits.first_key_value().map(words), told);
            asked = match questions.recv_timeout(GLANCE) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                question => question.ok(),
            };
        }
    }

    /// It is pinned again, since an earlier release made no pins, and a pin may have been left behind in a move.
    fn open(&self) -> Result<Cradle> {
        let elsewhere = "Cells wait to be born from this world's backup, which only the data folder that founded the world can \
                         do. Run the peer in that folder.";
        let mut cradle = Cradle::open(self.folder.path(), self.moved.as_deref(), self.game)?.context(elsewhere)?;
        let path = &cradle.backup.path;
        if !self.is_rehearsal
            && !Archive::is_pinned(path)
            && let Err(error) = Archive::pin(path)
        {
            tracing::warn!("other backups in its folder may delete the one that this world rests on: {error}");
        }
        if cradle.restoring.path != *path {
            cradle.restoring.path = path.clone();
            if let Err(error) = self.folder.save(store::RESTORING_FILE, &cradle.restoring.encode()) {
                tracing::warn!("the next start will not know where the backup has moved: {error}");
            }
        }
        Ok(cradle)
    }

    fn restore(&self, cradle: &Cradle, restoration: &Restoration<Dated>, cell: CellId) -> Result<RestoredCell> {
        let mut away = None;
        let read = |name: ChunkRef| match cradle.chunk(name) {
            Ok(None) => {
                tracing::warn!("chunk {} of cell {cell} is damaged in the backup, and is lost", name.hash);
                None
            }
            found => found.map_err(|error| away = Some(error)).ok()?,
        };
        let (manifest, date) = (&cradle.backup.manifest, UNIX_EPOCH.elapsed().unwrap_or_default());
        let since = date.saturating_sub(manifest.date);
        let restored = guard::contain(Some(cell), || restoration.restore(cell, &cradle.restoring.terms, since, read));
        if let Some(fault) = guard::take_fault() {
            self.send(Input::GamePanicked(guard::Fault { cell: Some(cell), ..fault }));
        }
        let mut restored = restored.context("the game's rules panic on it, so it waits for a mended release")??;
        // Only an image says what its cell's clock read.
        if !manifest.collection.has_image_of(cell)
            && let Some(&tick) = ticks_in(&manifest.own_records, date).get(&cell)
        {
            restored.tick = restored.tick.max(tick);
        }
        away.map_or(Ok(restored), |error| Err(error.into()))
    }

    fn tell(&self, wait: Option<String>, told: &mut Option<String>) {
        if *told != wait {
            if let Some(words) = &wait {
                tracing::warn!("{words}");
            }
            told.clone_from(&wait);
            self.send(Input::BirthsWait(wait));
        }
    }

    fn send(&self, input: Input) {
        let _ = self.mail.blocking_send(Mail::Input(input));
    }
}

/// Whether a folder has founded its world on a backup, and its `records` do not show that all of that has been born.
pub fn is_resting(dir: &Path, records: &[(peer::Key, wire::Bytes)]) -> bool {
    dir.join(store::RESTORING_FILE).exists() && peer::stored::dormant_cells(records) != Some(0)
}

/// Otherwise a damaged log would make it look for the backup again, long after that was deleted.
pub fn forget_the_backup_if_done(dir: &Path, records: &[(peer::Key, wire::Bytes)]) {
    if peer::stored::is_done_with_its_backup(records) {
        let _ = std::fs::remove_file(dir.join(store::RESTORING_FILE));
        let _ = std::fs::remove_dir_all(dir.join(store::SPARES_DIR));
    }
}

/// A goodbye cannot hand dormant cells on.
pub fn after_a_goodbye(dir: &Path) {
    let Ok(records) = store::read_whole(dir).map(|it| Vec::from_iter(it.0)) else { return };
    forget_the_backup_if_done(dir, &records);
    if is_resting(dir, &records) {
        tracing::warn!(
            "some cells have yet to be born from this world's backup. They wait until this data folder runs again"
        );
    }
}
