//! Keeping a recent set that fits in `copies/`, by collecting the images of a [cut](peer::cuts), where rounds of copying do not.
//!
//! A successor can be no newer than the last set that fits. Among a few friends that is mostly the last round's. In a larger
//! world nobody copies in rounds, so two peers do this instead. Their cuts also leave an image with every host.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use peer::backup::{Snapshot, Survey};
use peer::cuts::{Collector, MemoryShelf, Scope};
use peer::genesis::ROOT;
use tokio::time::{Instant, sleep};
use wire::{CellId, Index, Rng};

use super::command::count_cells;
use super::copies::Keeping;
use super::newest;
use super::refound::MAX_MERGED_CELLS;
use super::save::waiting_cells;
use crate::Client;

/// After a start, and for a small world's cut to move on by itself.
const PATIENCE: Duration = Duration::from_secs(120);
/// Four cuts push out a backup's images. So they are this far apart, and no nearer than a second for each cell.
const BETWEEN_CUTS: Duration = Duration::from_secs(300);

fn between_cuts(cells: u64) -> Duration {
    BETWEEN_CUTS.max(Duration::from_secs(cells))
}

/// Since when each cell of a small world has been held back at the same place, and when a cut was last collected for that.
#[derive(Default)]
pub(super) struct Lag {
    since: BTreeMap<(CellId, Option<Index>), Instant>,
    cut_at: Option<Instant>,
}

impl Lag {
    /// Returns whether a cut is due, in a world of so many `cells`.
    fn note(&mut self, held_back: BTreeSet<(CellId, Option<Index>)>, cells: u64) -> bool {
        let since = |place| (place, self.since.get(&place).copied().unwrap_or_else(Instant::now));
        self.since = held_back.into_iter().map(since).collect();
        let is_due = self.since.values().any(|since| since.elapsed() >= PATIENCE)
            && self.cut_at.is_none_or(|at| at.elapsed() >= between_cuts(cells));
        if is_due {
            self.cut_at = Some(Instant::now());
        }
        is_due
    }
}

impl Keeping {
    /// After a round that has left copies which do not fit.
    pub(super) async fn mend_a_lag(&self, client: &Client, lag: &mut Lag, fit: bool) -> Result<()> {
        if fit {
            lag.since.clear();
            return Ok(());
        }
        let survey = Survey::of_fitting(self.game, self.world, &self.copies.snapshots()?)?;
        let (held_back, cells) = (survey.held_back(), survey.born() as u64);
        drop(survey);
        if lag.note(held_back, cells) { self.keep_a_cut(client, cells).await } else { Ok(()) }
    }

    /// For as long as the world is not small. It ends if that has outgrown what a successor can be pieced together from.
    pub(super) async fn keep_cuts(&self) {
        let mut pause = PATIENCE;
        loop {
            sleep(pause).await;
            pause = match self.keep_a_cut_if_chosen().await {
                Ok(cells) if cells > MAX_MERGED_CELLS as u64 => return,
                Ok(cells) => between_cuts(cells),
                Err(error) => {
                    tracing::debug!(%error, "the world's last cut is not among the copies");
                    BETWEEN_CUTS
                }
            };
        }
    }

    /// The founder is the likeliest to found a successor, and the root has a coordinator for as long as the world runs.
    /// Returns how many cells the world has, if this peer is one of the two.
    async fn keep_a_cut_if_chosen(&self) -> Result<u64> {
        let client = &Client::at(self.address.clone()).await?;
        let status = client.status().await?;
        let leads_the_root = status.hosted.iter().any(|it| it.cell == ROOT && it.coordinator == Some(status.peer));
        if !leads_the_root && !self.world.is_founder(status.peer) {
            return Ok(0);
        }
        let cells = count_cells(client, &status).await?;
        if cells <= MAX_MERGED_CELLS as u64 {
            self.keep_a_cut(client, cells).await?;
        }
        Ok(cells)
    }

    async fn keep_a_cut(&self, client: &Client, cells: u64) -> Result<()> {
        let (kept, rng) = (self.copies.snapshots()?, Rng::with_seed(u64::from_le_bytes(crate::random())));
        let mut collector = Collector::new(self.game, self.world, Scope::Images, rng, Vec::new())
            .in_the_background(between_cuts(cells) / 2);
        collector.pass_over(waiting_cells(client).await?);
        let mut shelf = MemoryShelf::with(&kept);
        let (collection, _) = super::cut::collect(client, collector, &mut shelf, |_| {}).await?;
        let known = BTreeSet::from_iter(kept.iter().map(|it| (it.cell, it.age())));
        let newest = newest(kept);
        // The logs of the cells that have missed the cut rest on one host's word.
        let is_news = |it: &Snapshot| collection.has_image_of(it.cell) && !known.contains(&(it.cell, it.age()));
        for image in collection.snapshots(&shelf).flatten().filter(is_news) {
            match newest.get(&image.cell) {
                Some(later) if later.is_newer_than(&image) => self.copies.keep_as_earlier(&image)?,
                _ => self.copies.keep(&image)?,
            }
        }
        self.copies.sync()?;
        self.drop_the_needless()
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_cut_is_due_once_a_cell_has_been_held_back_at_one_place_for_two_minutes() {
    let (mut lag, mut due) = (Lag::default(), Vec::new());
    for round in 0..60 {
        let moving = (CellId(1), Some(Index(round)));
        let stuck = Some((CellId(2), Some(Index(7)))).filter(|_| round >= 15);
        if lag.note(stuck.into_iter().chain([moving]).collect(), 10) {
            due.push(round);
        }
        sleep(Duration::from_secs(10)).await;
    }
    assert_eq!(due, [27, 57]);
}
