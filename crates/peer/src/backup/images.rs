//! The images that groups keep of the last cuts (`cell/cuts.rs`), as further states to which a successor's cells can go back.
//!
//! Images of one number fit each other, whoever has asked for them. So the folders of a world that has been cut lately have a
//! recent set that fits, though no one folder has all of it.

use std::collections::{BTreeMap, BTreeSet};

use game::Game;
use wire::{Bytes, CellId, Hash, Planted, World};

use super::cut::Choice;
use super::{ImageRecord, Snapshot, Survey, UnreadableCell};
use crate::cell::{Applied, Cut, Image, MAX_IMAGES, State};

impl Snapshot {
    /// Those whose pieces can be `read`. A redacted copy names none.
    pub fn images(&self, rules: &'static dyn Game, world: &World, read: impl Fn(Hash) -> Option<Bytes>) -> Vec<Self> {
        let (committed, out) = (self.entries.iter().take(self.committed), &mut Applied::default());
        if self.openings.is_some() {
            return Vec::new();
        }
        let Some(state) = State::replay(rules, world, Planted::default(), &self.checkpoint, committed, out) else {
            return Vec::new();
        };
        let sealed = BTreeMap::from_iter(out.sealed.drain(..));
        let copy_of = |image: &Image| {
            let pieces = image.pieces.iter().map(|name| sealed.get(name).cloned().or_else(|| read(name.hash)));
            let whole = pieces.collect::<Option<Vec<_>>>()?.concat();
            let mut openings = self.openings();
            openings.retain(|&(index, _)| index <= image.index);
            let epoch_history = self.checkpoint.epoch_history.clone();
            let record = ImageRecord { image: image.clone(), now: image.tick, openings, epoch_history };
            record.snapshot(self.cell, image.upto, &whole)
        };
        state.images().iter().filter_map(copy_of).collect()
    }
}

impl Survey {
    /// As [`of`](Self::of), but at the images of a late cut if the newest copies cannot tell which cells are outdated.
    pub fn of_newest<'a>(
        rules: &'static dyn Game,
        world: World,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Result<Self, UnreadableCell> {
        let snapshots = Snapshot::not_given_up(snapshots);
        Self::of(rules, world, snapshots.iter().copied())?.or_at_images(&snapshots)
    }

    /// Without a vector clock, one misfit puts nearly every cell in doubt. Among images only the cells without one are.
    pub(super) fn or_at_images(self, snapshots: &[&Snapshot]) -> Result<Self, UnreadableCell> {
        if self.ahead().all(|state| state.border.past.departures.is_some()) {
            return Ok(self);
        }
        let images = self.images_among(snapshots);
        let numbers = BTreeSet::from_iter(images.iter().map(|&(_, upto, _)| upto));
        let mut best = self;
        for &number in numbers.iter().rev().take(MAX_IMAGES) {
            let mut survey = Self::of(best.rules, best.world, snapshots.iter().copied())?;
            let of_that_cut = images.iter().filter(|&&(after, upto, _)| after < number && number <= upto);
            let mut chosen = BTreeMap::<CellId, &Snapshot>::new();
            for &(.., image) in of_that_cut {
                let known = chosen.entry(image.cell).or_insert(image);
                if image.is_newer_than(known) {
                    *known = image;
                }
            }
            let copies = chosen.values().map(|it| (it.cell, it.age())).collect();
            chosen.retain(|cell, image| image.end() < survey.cells[cell].log.end());
            let set_back = chosen.into_iter().map(|(cell, image)| (cell, Some(image.clone()))).collect();
            survey.go_back_to(Choice { set_back, copies, under_way: Vec::new() })?;
            if survey.outdated().len() < best.outdated().len() {
                best = survey;
            }
        }
        Ok(best)
    }

    /// Each with the numbers that it serves for: those above the first, up to and with the second.
    fn images_among<'a>(&self, snapshots: &[&'a Snapshot]) -> Vec<(Cut, Cut, &'a Snapshot)> {
        let image = |&copy: &&'a Snapshot| {
            let newest = &self.cells.get(&copy.cell)?.log;
            if !copy.entries.is_empty() || copy.has_forked_from(newest) {
                return None;
            }
            let state = copy.state(self.rules, &self.world)?;
            Some((state.cut(), state.additions.cuts.image_of?, copy))
        };
        snapshots.iter().filter_map(image).collect()
    }
}
