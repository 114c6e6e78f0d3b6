//! Every peer of a small world keeps a copy of all of it, whichever groups it has a seat in.
//!
//! Its own replicas are copied from its own log. If there are other cells, it asks its friends how far those have got, and
//! fetches what it lacks. So where everybody hosts everything, this sends no packet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use client::Address;
use futures_util::FutureExt;
use game::Game;
use peer::backup::{MAX_COPIED_CELLS, Snapshot, Survey, Tip, still_needed};
use peer::succession::{Collect, Holdings, clocks_record, ticks_in};
use peer::{Key, stored};
use store::{Copies, Folder, Source};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use wire::{Bytes, CellId, Tick, World};

use super::collect::ask_own;
use super::fresh_set::Lag;
use super::{Gathering, from_anywhere, newest};
use crate::Client;
use crate::mail::{self, Mail};

/// Between rounds, and so about the most by which a copy is behind.
const ROUND: Duration = Duration::from_secs(10);
/// A world that has had more avatars than this is not small, however few are online.
pub(super) const MAX_AVATARS: usize = 200;
/// Chunks are fetched no faster than this, which is a fifth of a slow uplink.
const BYTES_A_SECOND: u32 = 25_000;
/// If friends take longer, the next round begins with another.
const ASK_FOR_CLOCKS: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Where nothing is written, a round can only find a damaged copy. It is then put off by half a `ROUND` for so many cells.
const CELLS_AN_IDLE_ROUND: usize = 8;

enum Size {
    Small,
    /// The peer has so many cells in its own log, and they are all that there are.
    SmallAndHosted(usize),
    /// For now.
    Crowded,
    /// For good, since no avatar or cell is ever deleted.
    Large,
}

fn is_small(survey: &Survey) -> bool {
    survey.avatars() <= MAX_AVATARS && survey.born() <= MAX_COPIED_CELLS
}

/// The replicas among a starting peer's records, if it keeps copies. Their groups may have removed it meanwhile, and a peer
/// that is banned then has nowhere to copy them from.
pub fn replicas_at_start(records: &[(Key, Bytes)]) -> Vec<Snapshot> {
    if stored::contacts(records) < peer::SMALL_WORLD { stored::copies(records).collect() } else { Vec::new() }
}

fn keep_the_uncopied(
    game: &'static dyn Game,
    world: World,
    copies: &Copies,
    mut replicas: Vec<Snapshot>,
) -> Result<()> {
    let kept = newest(copies.snapshots()?);
    if replicas.iter().all(|it| kept.contains_key(&it.cell)) || !is_small(&Survey::of(game, world, &replicas)?) {
        return Ok(());
    }
    replicas.retain(|it| !kept.contains_key(&it.cell));
    replicas.iter().try_for_each(|it| copies.keep(it))?;
    Ok(replicas.iter().flat_map(Snapshot::chunks).try_for_each(|it| copies.link_chunk(it).map(drop))?)
}

pub struct Keeping {
    pub game: &'static dyn Game,
    pub world: World,
    pub folder: Arc<Folder>,
    pub address: Address,
    pub copies: Copies,
    pub mail: mpsc::Sender<Mail>,
}

impl Keeping {
    /// On a thread of its own, since it reads the disk and replays logs. It ends with the peer.
    pub fn start(self, mut replicas: Vec<Snapshot>) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mail = self.mail.clone();
        let work = async move || {
            let replicas = std::mem::take(&mut replicas);
            tokio::select! { () = self.run(replicas) => {}, () = self.count_events() => {}, () = self.mail.closed() => {} }
        };
        let thread = std::thread::Builder::new().name("copies".into());
        thread.spawn(move || mail::outlast_faults(&runtime, &mail, ROUND, work)).map(drop)
    }

    async fn run(&self, replicas: Vec<Snapshot>) {
        if let Err(error) = keep_the_uncopied(self.game, self.world, &self.copies, replicas) {
            tracing::debug!(%error, "some replicas have no copy");
        }
        sleep(ROUND / 2).await;
        let mut lag = Lag::default();
        loop {
            let (began, log) = (Instant::now(), self.state_of_the_log());
            match self.round(&mut lag).await {
                Ok(Size::Large) => return self.keep_cuts().await,
                Ok(Size::Crowded) => self.wait_for_fewer().await,
                Ok(Size::SmallAndHosted(cells)) => self.wait_for_a_write(log, cells / CELLS_AN_IDLE_ROUND).await,
                Ok(Size::Small) => {}
                Err(error) => tracing::debug!(%error, "the copies of the world are behind"),
            }
            mail::report_fault(&self.mail).await;
            sleep(ROUND.saturating_sub(began.elapsed()).max(ROUND / 2)).await;
        }
    }

    fn state_of_the_log(&self) -> Option<[u64; 3]> {
        os::fingerprint(&self.folder.path().join(store::LOG_FILE)).ok()
    }

    async fn wait_for_a_write(&self, before: Option<[u64; 3]>, rounds: usize) {
        for _ in 0..rounds {
            if before.is_none() || self.state_of_the_log() != before {
                return;
            }
            sleep(ROUND / 2).await;
        }
    }

    /// Once the peer knows of a successor, tells it how far all the folder's copies have got, for what following would lose.
    async fn count_events(&self) {
        mail::until(&self.mail, peer::Peer::knows_of_a_successor).await;
        loop {
            let source = Source::salvage(self.folder.path(), self.game).ok();
            let holdings = source.and_then(|it| {
                let survey = Survey::of(self.game, self.world, &it.snapshots).ok()?;
                Some(Holdings::of(&survey, &it.witnessed, store::read_identity(self.folder.path()).ok()??.id()))
            });
            let _ = self.mail.send(Mail::Input(peer::Input::CopiesRead(holdings.unwrap_or_default().into()))).await;
            sleep(ROUND).await;
        }
    }

    /// Asking as a client in each round would be a hundredth of all that a peer costs.
    async fn wait_for_fewer(&self) {
        let mut fewer = std::pin::pin!(mail::until(&self.mail, |peer| peer.contacts() < peer::SMALL_WORLD));
        let waiting = async {
            while tokio::time::timeout(ROUND, &mut fewer).await.is_err() {
                let _ = self.tend();
            }
        };
        tokio::select! { () = waiting => {}, () = self.keep_cuts().then(|()| std::future::pending()) => {} }
    }

    fn tend(&self) -> std::io::Result<()> {
        self.copies.tidy().map(|()| _ = self.copies.scrub(usize::from_le_bytes(crate::random())))
    }

    async fn round(&self, lag: &mut Lag) -> Result<Size> {
        let Self { game, world, ref copies, .. } = *self;
        self.tend()?;
        let client = &Client::at(self.address.clone()).await?;
        let status = client.status().await?;
        if status.contacts as usize >= peer::SMALL_WORLD {
            return Ok(Size::Crowded);
        }
        let (kept, hosted) = (newest(copies.snapshots()?), BTreeSet::from_iter(status.hosted.iter().map(|it| it.cell)));
        let look = || anyhow::Ok(newest(Source::open(self.folder.path(), game)?.snapshots));
        let (passed_over, ceilings) = Default::default();
        let mut gathering = Gathering { game, world, newest: look()?, passed_over, ceilings };
        let survey = gathering.survey()?;
        let (fits, lacks_any) = (is_small(&survey), !survey.behind().is_empty());
        drop(survey);
        if !fits {
            return Ok(Size::Large);
        }
        let mut fit = !lacks_any;
        if status.contacts > 0 {
            let mut wanted = BTreeSet::new();
            if gathering.newest.keys().any(|cell| !hosted.contains(cell)) || lacks_any {
                let (reached, ceilings): (BTreeMap<CellId, Tip>, _) = wire::decode(&client.changes().await?)?;
                gathering.ceilings = ceilings;
                // By now the peer's own replicas have got as far, unless they have been left behind.
                gathering.newest = look()?;
                let lags = |it: &&Snapshot| reached.get(&it.cell).is_some_and(|&tip| it.tip() < tip);
                wanted.extend(gathering.newest.values().filter(lags).map(|it| it.cell));
            }
            wanted.extend(gathering.survey()?.behind());
            fit = gathering.refresh(client, wanted, is_small).await?.is_empty();
            if !is_small(&gathering.survey()?) {
                return Ok(Size::Large);
            }
        }
        let clocks = self.keep_clocks(client, &BTreeSet::from_iter(gathering.newest.keys().copied()) - &hosted).await;
        let is_whole = self.keep(client, &kept, &gathering.newest).await?;
        clocks?;
        if status.contacts > 0 {
            self.mend_a_lag(client, lag, fit).await?;
        }
        let hosts_all = is_whole && !lacks_any && gathering.newest.keys().all(|cell| hosted.contains(cell));
        Ok(if hosts_all { Size::SmallAndHosted(hosted.len()) } else { Size::Small })
    }

    /// Asks friends for the time in each of these cells, until it is known. It then runs on by the date.
    async fn keep_clocks(&self, client: &Client, mut unknown: BTreeSet<CellId>) -> Result<()> {
        let (record, date) = (self.copies.clocks(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let [mut ticks, lately, before] =
            [0, 1, 2].map(|days| ticks_in(record.as_slice(), date.saturating_sub(DAY * days)));
        let (known, is_a_day_old) = (ticks.len(), lately != before);
        unknown.retain(|cell| !ticks.contains_key(cell));
        let friends = if unknown.is_empty() { Vec::new() } else { ask_own(client, Collect::Friends).await? };
        let asking = async {
            for friend in from_anywhere(friends) {
                let told: Vec<(CellId, Tick)> = ask_own(client, Collect::Clocks(friend)).await.unwrap_or_default();
                ticks.extend(told.into_iter().filter(|(cell, _)| unknown.remove(cell)));
                if unknown.is_empty() {
                    break;
                }
            }
        };
        let _ = tokio::time::timeout(ASK_FOR_CLOCKS, asking).await;
        // A record runs on for only a month.
        if ticks.len() > known || is_a_day_old {
            self.copies.keep_clocks(&clocks_record(date, ticks))?;
        }
        Ok(())
    }

    /// The newest copies may not fit each other while friends travel, so those of the latest consistent cut stay.
    pub(super) fn drop_the_needless(&self) -> Result<()> {
        let all = self.copies.snapshots()?;
        if BTreeSet::from_iter(all.iter().map(|it| it.cell)).len() < all.len() {
            let needed = still_needed(self.game, self.world, &all)?;
            self.copies.drop_earlier(|it| needed.contains(&(it.cell, it.age())))?;
        }
        Ok(())
    }

    /// Returns whether the folder had every chunk.
    async fn keep(
        &self,
        client: &Client,
        kept: &BTreeMap<CellId, Snapshot>,
        newest: &BTreeMap<CellId, Snapshot>,
    ) -> Result<bool> {
        let mut has_written = kept != newest;
        // All snapshots first and together. What players own is in them.
        for snapshot in newest.values().filter(|it| kept.get(&it.cell) != Some(it)) {
            self.copies.keep(snapshot)?;
        }
        self.drop_the_needless()?;
        let chunks = newest.values().flat_map(|it| it.chunks().into_iter().map(|chunk| (it.cell, chunk)));
        let mut elsewhere = Vec::new();
        for (cell, chunk) in chunks.filter(|(_, chunk)| !self.copies.has_chunk(chunk.hash)) {
            has_written = true;
            if !self.copies.link_chunk(chunk)? {
                elsewhere.push((cell, chunk));
            }
        }
        let is_whole = elsewhere.is_empty();
        let fetching = async {
            for (cell, chunk) in from_anywhere(elsewhere) {
                self.copies.keep_chunk(chunk.hash, &client.read(cell, chunk.hash).await?)?;
                sleep(Duration::from_secs(1) * chunk.len / BYTES_A_SECOND).await;
            }
            Ok(())
        };
        let fetched = tokio::time::timeout(ROUND, fetching).await.unwrap_or(Ok(()));
        if has_written {
            self.copies.sync()?;
        }
        fetched.map(|()| is_whole)
    }
}
