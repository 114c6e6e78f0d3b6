//! `driftmoor backup`, what `refound` and `new --from` make a world of, and the copies that every peer of a small world keeps.
//!
//! [`peer::backup`] says which copies fit together. This gets them from a running peer, and moves the bytes.

pub mod archive;
pub mod collect;
pub mod command;
pub mod copies;
mod cut;
mod fresh_set;
mod friend;
pub mod offer;
mod progress;
pub mod refound;
pub mod rehearsal_mark;
pub mod restoring;
mod running;
mod save;
pub mod schedule;
pub mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use game::Game;
use peer::backup::{Outline, Patch, Snapshot, Survey};
use peer::succession::Collect;
use tokio::time::Instant;
use wire::{CellId, World};

use crate::Client;
use crate::words::text::some_of;

/// Well within what a peer lets its clients ask at once.
const ASKED_AT_ONCE: usize = 16;
/// A round fails to be the last only if somebody crosses during it.
const MAX_ROUNDS: usize = 200;
/// Copies are written after so long whether or not they fit each other, which they may never do while friends travel.
const COPYING: Duration = Duration::from_secs(5);

/// Copies that are being brought up to date through a running peer. Each is as two of its hosts have it.
struct Gathering {
    game: &'static dyn Game,
    world: World,
    newest: BTreeMap<CellId, Snapshot>,
    /// These are not asked for again.
    passed_over: BTreeSet<CellId>,
    ceilings: peer::Ceilings,
}

impl Gathering {
    fn survey(&self) -> Result<Survey> {
        Ok(Survey::of(self.game, self.world, self.newest.values())?)
    }

    /// Gets these cells afresh, and then any that have fallen behind them. Returns the cells that are still behind.
    /// It gives up once the survey shows that the world no longer `fits`.
    async fn refresh(
        &mut self,
        client: &Client,
        wanted: BTreeSet<CellId>,
        fits: fn(&Survey) -> bool,
    ) -> Result<BTreeSet<CellId>> {
        self.refresh_by(async |this, cell| this.fetch(client, cell).await, wanted, fits).await
    }

    async fn refresh_by(
        &mut self,
        fetch: impl AsyncFn(&Self, CellId) -> Option<Snapshot>,
        mut wanted: BTreeSet<CellId>,
        fits: fn(&Survey) -> bool,
    ) -> Result<BTreeSet<CellId>> {
        let began = Instant::now();
        for round in 0..MAX_ROUNDS {
            // Even with nothing to ask at first, the survey knows of the root.
            let (this, mut has_moved) = (&*self, round == 0 && wanted.is_subset(&self.passed_over));
            let cells = from_anywhere(Vec::from_iter(&wanted - &self.passed_over)).into_iter();
            let asked = stream::iter(cells.take_while(|_| began.elapsed() < COPYING))
                .map(async |cell| (cell, fetch(this, cell).await));
            for (cell, snapshot) in asked.buffer_unordered(ASKED_AT_ONCE).collect::<Vec<_>>().await {
                match snapshot {
                    Some(snapshot) if self.is_news(&snapshot) => _ = self.newest.insert(cell, snapshot),
                    Some(_) => continue,
                    None => _ = self.passed_over.insert(cell),
                }
                has_moved = true;
            }
            let survey = self.survey()?;
            wanted = survey.behind();
            if !has_moved || wanted.is_subset(&self.passed_over) || !fits(&survey) || began.elapsed() >= COPYING {
                break;
            }
        }
        Ok(wanted)
    }

    async fn fetch(&self, client: &Client, cell: CellId) -> Option<Snapshot> {
        let old = self.newest.get(&cell).map(wire::encode).unwrap_or_default();
        let patch = client.copy(cell, wire::encode(&Outline::of(&old))).await.ok()?;
        let snapshot: Snapshot = wire::decode(&wire::decode::<Patch>(&patch).ok()?.apply(&old)?).ok()?;
        if snapshot.cell != cell {
            return None;
        }
        snapshot.confirmed_by(&collect::ask_own(client, Collect::Digests(cell, snapshot.stretch())).await.ok()?)
    }

    fn is_news(&self, snapshot: &Snapshot) -> bool {
        self.ceilings.admit(snapshot.cell, snapshot.tip())
            && self.newest.get(&snapshot.cell).is_none_or(|known| snapshot.is_newer_than(known))
    }
}

/// The newest of each cell.
fn newest(snapshots: impl IntoIterator<Item = Snapshot>) -> BTreeMap<CellId, Snapshot> {
    let mut newest = BTreeMap::new();
    for snapshot in snapshots {
        if newest.get(&snapshot.cell).is_none_or(|known| snapshot.is_newer_than(known)) {
            newest.insert(snapshot.cell, snapshot);
        }
    }
    newest
}

/// The same from a new place each time, so that one which cannot be had holds up no other for long.
fn from_anywhere<T>(mut all: Vec<T>) -> Vec<T> {
    let first = usize::from_le_bytes(crate::random()).checked_rem(all.len()).unwrap_or(0);
    all.rotate_left(first);
    all
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_round_of_copying_ends_in_time_though_fetches_are_slow() {
    let (world, began) = (World::new([1; 32], 2, 1000), Instant::now());
    let (newest, passed_over, ceilings) = Default::default();
    let mut gathering = Gathering { game: &rules::Driftmoor, world, newest, passed_over, ceilings };
    let slowly = async |_: &Gathering, _| {
        tokio::time::sleep(Duration::from_secs(3)).await;
        None
    };
    gathering.refresh_by(slowly, (0..1000).map(CellId).collect(), |_| true).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(10));
}
