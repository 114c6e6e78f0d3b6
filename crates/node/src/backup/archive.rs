//! `driftmoor backup FOLDER`: one more dated backup in an [`Archive`].

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use game::Game;
use peer::backup::{Losses, Restoration};
use peer::cuts::{Collector, Progress, Scope};
use peer::succession::{clocks_record, merge_backed_up};
use store::{Archive, Manifest};
use tokio::sync::mpsc;
use wire::{Rng, World};

use super::save::{describe_gaps, latest_standings, open_folder, remind_of_the_key, waiting_cells};
use super::some_of;
use crate::Client;
use crate::mail::Mail;
use crate::words::text::{Sheet, bytes, wrap};

const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: NonZeroUsize = NonZeroUsize::new(7).unwrap();
/// For a peer that has just started to find the others.
const FIRST_AFTER: Duration = Duration::from_secs(20);
/// After a backup that failed, or was not whole, unless the next is due sooner.
const TRY_AGAIN: Duration = Duration::from_secs(1800);
/// The date is looked at this often, since a timer stands still while the machine sleeps.
const GLANCE: Duration = Duration::from_secs(5);

/// In a data folder: why the last backup that its peer has made by itself in this run was not whole.
const FAILURE_FILE: &str = "last-backup-failure";

/// In a sentence.
pub fn last_failure(dir: &Path) -> Option<String> {
    std::fs::read_to_string(dir.join(FAILURE_FILE)).ok()
}

pub fn forget_failure(dir: &Path) {
    let _ = std::fs::remove_file(dir.join(FAILURE_FILE));
}

/// Returns the report, and whether the backup is whole.
pub async fn renew(
    game: &'static dyn Game,
    client: &Client,
    dir: &Path,
    to: &Path,
    keep: NonZeroUsize,
    show: impl FnMut(Progress),
) -> Result<(Sheet, bool)> {
    let mut folder = open_folder(game, dir)?;
    let to = &Archive::place_of(to, &folder.world);
    let (world, archive) = (folder.world, Archive::lock(to, &folder.world)?);
    let (earlier, damaged) = archive.predecessor(game)?;
    let rng = Rng::with_seed(u64::from_le_bytes(crate::random()));
    let mut collector = Collector::new(game, world, Scope::Everything, rng, std::mem::take(&mut folder.snapshots));
    collector.pass_over(waiting_cells(client).await?);
    let mut filling = archive.begin(earlier.as_ref())?;
    let unfinished =
        || format!("the backup is unfinished. What it has fetched stays in {}, for the next", to.display());
    let (collection, progress) =
        super::cut::collect(client, collector, &mut filling, show).await.with_context(unfinished)?;

    let (standings, now) = (latest_standings(client).await, SystemTime::now());
    let date = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    folder.own_records.push(clocks_record(date, collection.ticks()));
    folder.own_records.extend(standings.iter().flatten().cloned());
    let before = earlier.as_ref().map(|it| &it.manifest);
    let own_records = merge_backed_up(&world, &folder.own_records, before.map_or(&[], |it| &it.own_records));
    let (tips, earlier_tips) = (collection.tips(), before.map(|it| it.collection.tips()).unwrap_or_default());
    let gone_back = earlier_tips.into_iter().filter(|(cell, tip)| tips.get(cell) < Some(tip));
    let gone_back = BTreeSet::from_iter(gone_back.map(|(cell, _)| cell));
    let losses = Restoration::of(game, world, &collection, &filling).losses();
    let is_whole = standings.is_some()
        && collection.gaps.lacking.is_empty()
        && losses == Losses::default()
        && gone_back.is_empty();
    let (gaps, avatars) = (collection.gaps.clone(), collection.avatars());
    let manifest = Manifest {
        rules: game.id(),
        world,
        date,
        is_whole,
        bytes: progress.bytes,
        fetched: progress.fetched,
        own_records,
        collection,
    };
    let name = humantime::format_rfc3339_seconds(now).to_string().replace(':', "-");
    let saved = filling.finish(&manifest, &name).with_context(unfinished)?;
    drop((manifest, earlier));

    let mut sheet = Sheet::default();
    let (size, fetched) = (bytes(progress.bytes), bytes(progress.fetched));
    let size = format!("{} cells and {avatars} avatars, in {size}, of which {fetched} was fetched", tips.len());
    sheet.section("Saved", [format!("world {:.8} in {}", world.id(), saved.display()), size]);
    remind_of_the_key(dir, &mut sheet);
    describe_gaps(&gaps, standings.is_some(), &mut sheet);
    if !gone_back.is_empty() {
        let words =
            "than this one, as when the world runs on restored disks. If that is to stay so, go on in another folder.";
        sheet.section(
            "PARTIAL",
            wrap(&format!("The last backup has more of cells {} {words}", some_of(gone_back.iter()))),
        );
    }
    super::refound::describe(&losses, Duration::ZERO, &mut sheet);
    for path in damaged {
        sheet.section("Note", wrap(&format!("An earlier backup was damaged, and is now {}", path.display())));
    }
    match archive.prune(game, &saved, keep.get()) {
        Ok(()) => sheet.section("Kept", [format!("backups in that folder: {}", Archive::list(to).len())]),
        Err(error) => {
            sheet.section("Note", wrap(&format!("Chunks that are no longer needed were not deleted: {error}")))
        }
    }
    Ok((sheet, is_whole))
}

/// The backups that a peer makes by itself.
pub struct Schedule {
    game: &'static dyn Game,
    dir: PathBuf,
    address: client::Address,
    to: PathBuf,
    every: Duration,
    keep: NonZeroUsize,
}

impl Schedule {
    /// Daily, and for a week.
    pub fn new(game: &'static dyn Game, dir: &Path, world: &World, address: client::Address, to: &Path) -> Self {
        let to = Archive::place_of(to, world);
        Self { game, dir: dir.to_owned(), address, to, every: DAY, keep: WEEK }
    }

    pub fn with(self, every: Option<Duration>, keep: Option<NonZeroUsize>) -> Self {
        Self { every: every.unwrap_or(self.every).max(GLANCE), keep: keep.unwrap_or(self.keep), ..self }
    }

    /// On a thread of its own, since it reads and writes the disk. It ends with the peer.
    pub fn start(self, mail: mpsc::Sender<Mail>) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let work = async move || tokio::select! { () = self.run() => {}, () = mail.closed() => {} };
        std::thread::Builder::new().name("backups".into()).spawn(move || runtime.block_on(work())).map(drop)
    }

    async fn run(&self) {
        tokio::time::sleep(FIRST_AFTER.min(self.every)).await;
        let last_whole = Archive::list(&self.to).into_iter().find(|it| Archive::is_whole(it));
        let written = last_whole.and_then(|it| it.metadata().ok()?.modified().ok());
        let (mut last, mut pause) = (written.unwrap_or(UNIX_EPOCH), self.every);
        loop {
            // A date that lies ahead says nothing.
            while last.elapsed().is_ok_and(|passed| passed < pause) {
                tokio::time::sleep(GLANCE).await;
            }
            last = SystemTime::now();
            pause = match self.back_up().await {
                Ok((_, true)) => {
                    tracing::info!("the world is backed up in {}", self.to.display());
                    forget_failure(&self.dir);
                    self.every
                }
                Ok((sheet, false)) => {
                    tracing::warn!("a backup is not whole, and will be tried again:\n{}", sheet.0);
                    self.note_failure("it is not whole. The peer's log says what it lacks");
                    TRY_AGAIN.min(self.every)
                }
                Err(error) => {
                    tracing::error!("a backup has failed, and will be tried again: {error:#}");
                    self.note_failure(&format!("{error:#}"));
                    TRY_AGAIN.min(self.every)
                }
            };
        }
    }

    /// The log has it too, in case this disk is the one that is full.
    fn note_failure(&self, why: &str) {
        let words = format!("The last backup to {} has failed, and will be tried again: {why}.", self.to.display());
        let _ = std::fs::write(self.dir.join(FAILURE_FILE), words);
    }

    async fn back_up(&self) -> Result<(Sheet, bool)> {
        renew(self.game, &Client::at(self.address.clone()).await?, &self.dir, &self.to, self.keep, |_| {}).await
    }
}
