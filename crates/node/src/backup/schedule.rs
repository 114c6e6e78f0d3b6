//! `--backup-to`: the backups that a peer makes by itself.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use game::Game;
use peer::Input;
use store::Archive;
use tokio::sync::mpsc;
use wire::World;

use super::archive::renew;
use crate::Client;
use crate::mail::Mail;
use crate::words::text::Sheet;

const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: NonZeroUsize = NonZeroUsize::new(7).unwrap();
/// For a peer that has just started to find the others.
const FIRST_AFTER: Duration = Duration::from_secs(20);
/// After a backup that failed, or was not whole, unless the next is due sooner.
const TRY_AGAIN: Duration = Duration::from_secs(1800);
/// The date is looked at this often, since a timer stands still while the machine sleeps.
const GLANCE: Duration = Duration::from_secs(5);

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
        let to = Archive::place_of(to, dir, world);
        Self { game, dir: dir.to_owned(), address, to, every: DAY, keep: WEEK }
    }

    pub fn with(self, every: Option<Duration>, keep: Option<NonZeroUsize>) -> Self {
        Self { every: every.unwrap_or(self.every).max(GLANCE), keep: keep.unwrap_or(self.keep), ..self }
    }

    /// On a thread of its own, since it reads and writes the disk. It ends with the peer.
    pub fn start(self, mail: mpsc::Sender<Mail>) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let work = async move || tokio::select! { () = self.run(&mail) => {}, () = mail.closed() => {} };
        std::thread::Builder::new().name("backups".into()).spawn(move || runtime.block_on(work())).map(drop)
    }

    async fn run(&self, mail: &mpsc::Sender<Mail>) {
        tokio::time::sleep(FIRST_AFTER.min(self.every)).await;
        let whole = Archive::list(&self.to).into_iter().filter(|it| Archive::is_whole(it));
        let written = whole.filter_map(|it| it.metadata().ok()?.modified().ok()).filter(|it| it.elapsed().is_ok());
        let (mut last, mut pause) = (written.max().unwrap_or(UNIX_EPOCH), self.every);
        loop {
            // A date that lies ahead says nothing.
            while last.elapsed().is_ok_and(|passed| passed < pause) {
                tokio::time::sleep(GLANCE).await;
            }
            last = SystemTime::now();
            let failure = match self.back_up().await {
                Ok((_, true)) => {
                    tracing::info!("the world is backed up in {}", self.to.display());
                    None
                }
                Ok((sheet, false)) => {
                    tracing::warn!("a backup is not whole, and will be tried again:\n{}", sheet.0);
                    Some("it is not whole. The peer's log says what it lacks".into())
                }
                Err(error) => {
                    tracing::error!("a backup has failed, and will be tried again: {error:#}");
                    Some(format!("{error:#}"))
                }
            };
            pause = if failure.is_some() { TRY_AGAIN.min(self.every) } else { self.every };
            let words =
                |why| format!("The last backup to {} has failed, and will be tried again: {why}.", self.to.display());
            let _ = mail.send(Mail::Input(Input::BackupFailed(failure.map(words)))).await;
        }
    }

    async fn back_up(&self) -> Result<(Sheet, bool)> {
        renew(self.game, &Client::at(self.address.clone()).await?, &self.dir, &self.to, self.keep, |_| {}).await
    }
}
