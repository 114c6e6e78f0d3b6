//! Making a successor's dormant cells from the backup that it was founded on, as its founder's peer asks for them.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use game::Game;
use peer::Input;
use peer::backup::Restoration;
use store::{Archive, Chunks, Copies, Dated, Restoring};
use tokio::sync::mpsc;
use wire::{CellId, ChunkRef};

use crate::mail::Mail;

const MAX_QUESTIONS: usize = 256;
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

/// Answers on a thread of its own, which ends when the sender is dropped. The backup may have been `moved`.
pub fn start(
    game: &'static dyn Game,
    dir: PathBuf,
    moved: Option<PathBuf>,
    mail: mpsc::Sender<Mail>,
) -> std::io::Result<SyncSender<CellId>> {
    let (ask, questions) = sync_channel(MAX_QUESTIONS);
    let work = move || {
        let mut complained_at = None::<Instant>;
        while let Ok(cell) = questions.recv() {
            if let Err(error) = serve(game, &dir, moved.as_deref(), cell, &questions, &mail)
                && complained_at.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY)
            {
                complained_at = Some(Instant::now());
                let advice = "Put the backup back, or name its new place with --restore-from";
                tracing::error!("cells that rest on this world's backup cannot be born. {advice}. {error:#}");
            }
        }
    };
    std::thread::Builder::new().name("restoring".into()).spawn(work)?;
    Ok(ask)
}

fn serve(
    game: &'static dyn Game,
    dir: &Path,
    moved: Option<&Path>,
    first: CellId,
    questions: &Receiver<CellId>,
    mail: &mpsc::Sender<Mail>,
) -> Result<()> {
    let Restoring { path, hash, terms } =
        Restoring::read(dir)?.context("this folder does not say which backup that is")?;
    let path = match moved {
        Some(moved) if moved.is_dir() => moved.join(path.file_name().unwrap_or_default()),
        moved => moved.map_or(path, Path::to_owned),
    };
    ensure!(Archive::is_at(&path), "{} is not there", path.display());
    let dated = Dated::open(&path, game)?;
    ensure!(dated.hash == hash, "{} is another backup", path.display());
    let manifest = &dated.manifest;
    let restoration = Restoration::of(game, manifest.world, &manifest.collection, &dated);
    let old_folder = store::kept_world(dir, manifest.world.id());
    let spares = Vec::from_iter(old_folder.iter().flat_map(|it| [Chunks::of(it), Copies::of(it).chunks()]));
    for cell in [first].into_iter().chain(questions) {
        let read = |ChunkRef { hash, .. }| {
            let contents = dated.chunk(hash).or_else(|| spares.iter().find_map(|it| it.read(hash).ok()?));
            if contents.is_none() {
                tracing::warn!("chunk {hash} of cell {cell} is damaged in the backup, and is lost");
            }
            contents
        };
        let since = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(manifest.date);
        let restored = restoration.restore(cell, &terms, since, read)?;
        // Chunks that went with their disk are not lost. They are read again when it is back.
        ensure!(Archive::is_at(&path), "{} is no longer there", path.display());
        if mail.blocking_send(Mail::Input(Input::CellRestored(restored.into()))).is_err() {
            break;
        }
    }
    Ok(())
}
