//! Every peer of a small world keeps a copy of all of it, whichever groups it has a seat in.
//!
//! Its own replicas are copied from its own log. Other cells are fetched once after each start, and then only while an
//! avatar is in them or has come out of them. So where everybody hosts everything, this sends no packet.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use client::Address;
use game::Game;
use peer::backup::{Snapshot, Survey};
use store::{Copies, Source};
use tokio::time::sleep;
use wire::{CellId, World};

use super::{Gathering, newest};
use crate::cli::Client;

/// Between rounds, and so about the most by which a copy is behind.
const ROUND: Duration = Duration::from_secs(10);
/// A world that has had more avatars or cells than this is not small, however few are online.
const MAX_AVATARS: usize = 200;
const MAX_CELLS: usize = 10_000;
/// Chunks are fetched no faster than this, which is a fifth of a slow uplink.
const BYTES_A_SECOND: u32 = 25_000;

enum Size {
    Small,
    /// For now.
    Crowded,
    /// For good, since no avatar or cell is ever deleted.
    Large,
}

fn is_small(survey: &Survey) -> bool {
    survey.avatars() <= MAX_AVATARS && survey.born() <= MAX_CELLS
}

pub struct Keeping {
    pub game: &'static dyn Game,
    pub world: World,
    pub dir: PathBuf,
    pub address: Address,
    pub copies: Copies,
}

impl Keeping {
    /// On a thread of its own, since it reads the disk and replays logs.
    pub fn start(self) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("copies".into()).spawn(move || runtime.block_on(self.run())).map(drop)
    }

    async fn run(self) {
        let mut fetched = BTreeSet::new();
        sleep(ROUND / 2).await;
        loop {
            match self.round(&mut fetched).await {
                Ok(Size::Large) => return,
                Ok(Size::Small | Size::Crowded) => {}
                Err(error) => tracing::debug!(%error, "the copies of the world are behind"),
            }
            sleep(ROUND).await;
        }
    }

    /// `fetched` are the cells that have been brought up to date since the start.
    async fn round(&self, fetched: &mut BTreeSet<CellId>) -> Result<Size> {
        let Self { game, world, ref copies, .. } = *self;
        copies.tidy()?;
        let client = &Client::at(self.address.clone()).await?;
        let status = client.status().await?;
        if status.contacts as usize >= peer::SMALL_WORLD {
            return Ok(Size::Crowded);
        }
        let (kept, newest) = (newest(copies.snapshots()?), newest(Source::open(&self.dir, game.id())?.snapshots));
        let survey = Survey::of(game, world, newest.values())?;
        if !is_small(&survey) {
            return Ok(Size::Large);
        }

        let hosted: BTreeSet<_> = status.hosted.iter().map(|hosted| hosted.cell).collect();
        let mut wanted = &survey.behind() | &survey.inhabited();
        wanted.extend(newest.keys().filter(|cell| !fetched.contains(cell)));
        wanted = &wanted - &hosted;
        let mut gathering = Gathering { game, world, client, newest, passed_over: BTreeSet::new() };
        if !wanted.is_empty() && status.contacts > 0 {
            gathering.refresh(wanted.clone(), is_small).await?;
            if !is_small(&gathering.survey()?) {
                return Ok(Size::Large);
            }
            fetched.extend(&wanted - &gathering.passed_over);
        }
        self.keep(client, &kept, &gathering.newest).await.map(|()| Size::Small)
    }

    async fn keep(
        &self,
        client: &Client,
        kept: &BTreeMap<CellId, Snapshot>,
        newest: &BTreeMap<CellId, Snapshot>,
    ) -> Result<()> {
        // All snapshots first and together, for they must fit each other. What players own is in them.
        for snapshot in newest.values().filter(|it| kept.get(&it.cell) != Some(it)) {
            self.copies.keep(snapshot)?;
        }
        let chunks = newest.values().flat_map(|it| it.chunks().into_iter().map(|chunk| (it.cell, chunk)));
        let mut elsewhere = Vec::new();
        for (cell, chunk) in chunks.filter(|(_, chunk)| !self.copies.has_chunk(chunk.hash)) {
            if !self.copies.link_chunk(chunk)? {
                elsewhere.push((cell, chunk));
            }
        }
        // From a new place each time, so that a chunk which cannot be had holds up no other for long.
        let first = usize::from_le_bytes(crate::random()).checked_rem(elsewhere.len()).unwrap_or(0);
        elsewhere.rotate_left(first);
        let fetching = async {
            for (cell, chunk) in elsewhere {
                self.copies.keep_chunk(chunk.hash, &client.read(cell, chunk.hash).await?)?;
                sleep(Duration::from_secs(1) * chunk.len / BYTES_A_SECOND).await;
            }
            Ok(())
        };
        tokio::time::timeout(ROUND, fetching).await.unwrap_or(Ok(()))
    }
}
