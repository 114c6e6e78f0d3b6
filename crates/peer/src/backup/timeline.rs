//! The states to which one cell can go back, and what each shows of transfers.

use std::collections::BTreeMap;

use group::Era;
use wire::{CellId, Planted, PlayerId};

use super::{Snapshot, Survey};
use crate::cell::{Applied, Border, Fact, State, TransferNumber, Traveller};

/// One cell's history, as far as its copies show it. Checkpoints leave gaps in it.
pub(super) struct Timeline<'a> {
    /// The earliest first. The last one stands for the cell in the cut.
    pub stops: Vec<Stop<'a>>,
    /// All that are seen. The cell may have forgotten them since.
    transfers: BTreeMap<TransferNumber, Transfer<'a>>,
}

pub(super) struct Transfer<'a> {
    /// A copy of the source that shows it.
    pub copy: &'a Snapshot,
    pub number: TransferNumber,
    pub to: CellId,
    pub traveller: Traveller,
}

impl Transfer<'_> {
    pub fn has_arrived(&self, at: &Stop) -> bool {
        at.border.has_taken(self.copy.cell, self.number, &self.traveller)
    }
}

/// The state just before an arrival, or at the end of a copy. Any other fits no better than the next of those.
pub(super) struct Stop<'a> {
    /// A copy, and how many of its entries lead here. `None` before the cell's birth.
    pub place: Option<(&'a Snapshot, usize)>,
    pub era: Era,
    pub border: Border,
    /// Each with its count of crossings.
    pub residents: BTreeMap<PlayerId, u64>,
}

impl<'a> Stop<'a> {
    fn unborn() -> Self {
        Self { place: None, era: Era::default(), border: Border::default(), residents: BTreeMap::new() }
    }

    fn at(copy: &'a Snapshot, entries: usize, state: &State) -> Self {
        let epoch = copy.entries[..entries].last().map_or(copy.checkpoint.epoch, |it| it.epoch);
        Self {
            place: Some((copy, entries)),
            era: Era::of(epoch),
            border: state.border.clone(),
            residents: state.residents().map(|(player, at)| (player, at.crossings)).collect(),
        }
    }
}

impl<'a> Timeline<'a> {
    /// Of those `copies` of a cell that its `newest` continues. `None` if one cannot be read.
    pub fn of(survey: &Survey, newest: &'a Snapshot, copies: &[&'a Snapshot]) -> Option<Self> {
        let mut timeline = Self { stops: Vec::new(), transfers: BTreeMap::new() };
        if survey.shows_unborn(newest.cell) {
            timeline.stops.push(Stop::unborn());
        }
        timeline.add(survey, newest, newest.entries.len())?;
        for &copy in copies.iter().filter(|it| !it.has_forked_from(newest) && **it != newest) {
            let is_all_kept = newest.continues(&Snapshot { committed: copy.entries.len(), ..copy.clone() });
            timeline.add(survey, copy, if is_all_kept { copy.entries.len() } else { copy.committed })?;
        }
        let index = |stop: &Stop| stop.place.map(|(copy, entries)| copy.index(entries));
        timeline.stops.sort_by_key(index);
        timeline.stops.dedup_by_key(|stop| index(stop));
        Some(timeline)
    }

    fn add(&mut self, survey: &Survey, copy: &'a Snapshot, entries: usize) -> Option<()> {
        let (world, planted) = (&survey.world, Planted::default());
        let mut state =
            State::replay(survey.rules, world, planted, &copy.checkpoint, [].iter(), &mut Applied::default())?;
        self.note_transfers(copy, &state);
        let mut before = Stop::at(copy, 0, &state);
        for (done, entry) in copy.entries.get(..entries)?.iter().enumerate() {
            let mut applied = Applied::default();
            state.apply(world, planted, entry, &mut applied).ok()?;
            self.note_transfers(copy, &state);
            let before = std::mem::replace(&mut before, Stop::at(copy, done + 1, &state));
            if applied.facts.iter().any(|fact| matches!(fact, Fact::Arrived(_))) {
                self.stops.push(before);
            }
        }
        self.stops.push(before);
        Some(())
    }

    fn note_transfers(&mut self, copy: &'a Snapshot, state: &State) {
        for (&number, &(to, ref traveller)) in &state.border.outbound {
            self.transfers.entry(number).or_insert_with(|| Transfer { copy, number, to, traveller: traveller.clone() });
        }
    }

    pub fn last(&self) -> &Stop<'a> {
        self.stops.last().expect("the first stop is never dropped")
    }

    /// Those that had begun by the last stop.
    pub fn transfers(&self) -> impl Iterator<Item = &Transfer<'a>> {
        self.transfers.range(..=self.last().border.last_sent()).map(|(_, transfer)| transfer)
    }
}
