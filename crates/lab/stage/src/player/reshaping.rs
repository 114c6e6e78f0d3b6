//! A player who shapes the ground: strokes around one place for a while, and then around another.
//!
//! Like the page, it settles the patches that are due, for which it first reads their chunks.

use api::{Request, Tag};
use rules::limits::{MAX_BRUSH, SETTLE_AT};
use rules::{Action, Brush, PatchId, Spot, View};
use wire::{Bytes, CellId, Data, Hash, Rng};

use crate::{Page, Population, dice};

/// About a second's drag of the hand.
const DABS: usize = 8;
/// Strokes around one place, on average.
const STAY: f64 = 12.0;

pub(super) struct Reshaping {
    seed: u64,
    share: f64,
    place: Spot,
    reading: Option<(Tag, CellId, PatchId, Hash)>,
}

impl Reshaping {
    pub fn new(population: &Population) -> Self {
        let scenario = population.scenario();
        Self { seed: scenario.seed, share: scenario.players.reshape, place: Spot::CENTRE, reading: None }
    }

    /// The next action, if it is to be a stroke.
    pub fn stroke(&mut self, view: &View, rng: &mut Rng) -> Option<Action> {
        if self.share == 0.0 || !dice::chance(rng, self.share) {
            return None;
        }
        if self.place == Spot::CENTRE || dice::chance(rng, 1.0 / STAY) {
            self.place = Spot::CENTRE.near(90, rng.u32(..));
        }
        let spots = (0..DABS).map(|_| view.shape.ashore(self.place.near(8, rng.u32(..)))).collect();
        Some(Action::Sculpt { brush: rng.choice(Brush::ALL)?, size: rng.u8(4..=MAX_BRUSH), spots })
    }

    /// What settling a patch takes, if one is due: the action, or first a read. Each sees to the nearest that is due, so
    /// that two players seldom settle the same.
    pub fn settle(&mut self, view: &View, tag: Tag) -> Option<Result<Action, Request>> {
        let due = view.terrain.iter().filter(|patch| patch.dabs.len() >= SETTLE_AT);
        let patch = due.min_by_key(|patch| patch.id.middle().distance(self.place)).or(view.unsettled())?;
        let Some(chunk) = patch.chunk else {
            return Some(Ok(Action::Settle { patch: patch.id, old: Data::default() }));
        };
        self.reading = Some((tag, view.cell, patch.id, chunk.hash));
        Some(Err(Request::Read { tag, cell: view.cell, hash: chunk.hash }))
    }

    /// A simulated disk keeps only the names of the chunks that the world began with, so those are made again here.
    pub fn on_read(&mut self, view: &View, answered: Tag, data: &Bytes) -> Option<Action> {
        let (_, cell, patch, hash) = self.reading.take_if(|(tag, ..)| *tag == answered)?;
        let is_current = view.cell == cell && view.patch(patch)?.chunk?.hash == hash;
        let old = || if data.is_empty() { Page::of_ground(self.seed, cell, patch).bytes() } else { data.clone() };
        is_current.then(|| Action::Settle { patch, old: Data(old()) })
    }
}
