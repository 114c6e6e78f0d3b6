//! The latest consistent cut that some copies have: one state of each cell, such that
//!
//! 1. every arrival has its departure, and
//! 2. every avatar is in a cell, or on its way to one with all that it carried.
//!
//! If two cuts are consistent, so is the later state of each cell. So there is one latest, and it is no earlier than any set
//! of copies that fits. It is found from the newest copies down: a cell that breaks a rule goes back to its last state that
//! does not, which may make another cell break one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use game::Game;
use group::Era;
use wire::{CellId, Index, PlayerId, Tick, World};

use super::survey::Beyond;
use super::timeline::{Stop, Timeline, Transfer};
use super::{Age, Snapshot, Survey, UnreadableCell};
use crate::cell::{Departure, TransferNumber, Traveller, tree};

/// Of each cell's copies. That is a minute of rounds.
const KEPT_BEYOND_THE_CUT: usize = 6;

struct Search<'a> {
    newest: &'a Survey,
    cells: BTreeMap<CellId, Timeline<'a>>,
}

/// Where an avatar is seen, at or before the cut.
#[derive(Clone, Copy)]
enum Sighting<'a> {
    In(CellId),
    Leaving(&'a Transfer<'a>),
}

/// What a search has found.
#[derive(Default)]
pub(super) struct Choice {
    /// The cells that go back, each with its log up to there. `None` stands for the time before its birth.
    pub set_back: BTreeMap<CellId, Option<Snapshot>>,
    /// By their sources, which may have forgotten them.
    pub under_way: Vec<(CellId, TransferNumber, CellId, Traveller)>,
    /// The copies that it is made of.
    pub copies: BTreeSet<(CellId, Age)>,
}

impl Survey {
    /// As [`of`](Self::of), but at the latest consistent cut. If the copies have none, as [`of_newest`](Self::of_newest).
    pub fn of_fitting<'a>(
        rules: &'static dyn Game,
        world: World,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Result<Self, UnreadableCell> {
        let snapshots = Snapshot::not_given_up(snapshots);
        let mut survey = Self::of(rules, world, snapshots.iter().copied())?;
        if survey.behind().is_empty() {
            return Ok(survey);
        }
        // Where an avatar cannot be had with its things, the rest may still fit.
        for keeps_avatars in [true, false] {
            if let Some(cut) = Search::of(&survey, &snapshots)?.run(keeps_avatars) {
                survey.go_back_to(cut)?;
                return Ok(survey);
            }
        }
        survey.or_at_images(&snapshots)
    }

    pub(super) fn go_back_to(&mut self, Choice { set_back, under_way, copies }: Choice) -> Result<(), UnreadableCell> {
        let overtaken = self.states().flat_map(|state| self.overtaken_by(state));
        let mut beyond = Beyond {
            behind: overtaken.filter(|cell| self.cells.contains_key(cell)).collect(),
            missing: self.missing(),
            lacks_a_used_cell: self.lacks_a_used_cell(),
            leads: self.leads(),
            copies,
            ..Beyond::default()
        };
        for (cell, log) in set_back {
            let newest = self.cells.remove(&cell).ok_or(UnreadableCell(cell))?.into_state();
            if let Some(log) = log {
                self.add(&[&log]).ok_or(UnreadableCell(cell))?;
            }
            let kept = self.cells.get(&cell).map_or(0, |it| it.state().game.tick().0);
            let seconds = newest.game.tick().0.saturating_sub(kept).div_ceil(Tick::PER_SECOND);
            beyond.time = beyond.time.max(Duration::from_secs(seconds));
            beyond.states.insert(cell, newest);
        }
        for (from, number, to, traveller) in under_way {
            let source = self.cells.get_mut(&from).ok_or(UnreadableCell(from))?.state_mut();
            // A source forgets only what has arrived, so the destination's copies are behind, or it has gone back.
            if source.border.outbound.insert(number, (to, traveller)).is_none()
                && self.cells.contains_key(&to)
                && !beyond.states.contains_key(&to)
            {
                beyond.behind.insert(to);
            }
        }
        self.beyond = beyond;
        Ok(())
    }

    /// Whether some copy is from before this cell's birth. Otherwise it may have come whole from an earlier world.
    pub(super) fn shows_unborn(&self, cell: CellId) -> bool {
        tree::parent(cell).is_some_and(|parent| self.unborn.contains(&cell) || self.shows_unborn(parent))
    }

    /// The cells that are set back, each with its end in the cut, and those that have taken what no copy has sent.
    pub fn held_back(&self) -> BTreeSet<(CellId, Option<Index>)> {
        let set_back = self.beyond.states.keys().map(|&cell| (cell, self.cells.get(&cell).map(|it| it.log.end())));
        set_back.chain(self.ahead().map(|state| (state.id(), None))).collect()
    }

    /// Whether a copy that ends there has more of its cell than the cut does. Any may help, if there is no cut.
    pub fn is_beyond_the_cut(&self) -> impl Fn(CellId, Index) -> bool {
        let is_a_cut = self.ahead().next().is_none();
        move |cell, end| !is_a_cut || self.cells.get(&cell).is_none_or(|it| it.log.end() < end)
    }
}

impl<'a> Search<'a> {
    fn of(newest: &'a Survey, snapshots: &[&'a Snapshot]) -> Result<Self, UnreadableCell> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for &copy in snapshots {
            copies.entry(copy.cell).or_default().push(copy);
        }
        let mut cells = BTreeMap::new();
        for (&cell, it) in &newest.cells {
            cells.insert(cell, Timeline::of(newest, &it.log, &copies[&cell]).ok_or(UnreadableCell(cell))?);
        }
        Ok(Self { newest, cells })
    }

    /// `None` if some cell would have to go back beyond its earliest state.
    fn run(mut self, keeps_avatars: bool) -> Option<Choice> {
        loop {
            let mut steps = self.steps_for_arrivals()?;
            if steps.is_empty() && keeps_avatars {
                steps = self.steps_for_avatars();
            }
            if steps.is_empty() {
                return Some(self.finish());
            }
            for (cell, stop) in steps {
                self.cells.get_mut(&cell)?.stops.truncate(stop + 1);
            }
        }
    }

    /// The cells that break the first rule, each with its last stop that does not.
    fn steps_for_arrivals(&self) -> Option<Vec<(CellId, usize)>> {
        let fits = |stop: &Stop| stop.border.last_taken().all(|(from, departure)| self.has(from, departure));
        let ahead = self.cells.iter().filter(|(_, it)| !fits(it.last()));
        ahead.map(|(&cell, it)| Some((cell, it.stops.iter().rposition(fits)?))).collect()
    }

    fn has(&self, cell: CellId, departure: Departure) -> bool {
        self.cells.get(&cell).map(Timeline::last).is_some_and(|stop| {
            // What a later era lacks was given up.
            Era::of(departure.epoch) < stop.era
                || departure.number <= stop.border.last_sent() && self.newest.has(cell, departure)
        })
    }

    /// For each avatar that has left in a gap between copies, the cell that had it last, and the stop at which it still did.
    fn steps_for_avatars(&self) -> Vec<(CellId, usize)> {
        let step = |(player, sighting)| match sighting {
            Sighting::In(cell) => {
                Some((cell, self.cells[&cell].stops.iter().rposition(|it| it.residents.contains_key(&player))?))
            }
            Sighting::Leaving(transfer) => {
                let stops = &self.cells.get(&transfer.to)?.stops;
                let last = stops.iter().rposition(|it| !transfer.has_arrived(it))?;
                (last + 1 < stops.len()).then_some((transfer.to, last))
            }
        };
        self.absent().into_iter().filter_map(step).collect()
    }

    /// The last sighting of each avatar that is in no cell at the cut.
    fn absent(&self) -> BTreeMap<PlayerId, Sighting<'_>> {
        let mut sightings = Vec::new();
        for (&cell, timeline) in &self.cells {
            for (&player, &crossings) in timeline.stops.iter().flat_map(|it| &it.residents) {
                sightings.push((crossings, player, Sighting::In(cell)));
            }
            for it in timeline.transfers() {
                sightings.push((it.traveller.session.crossings, it.traveller.player, Sighting::Leaving(it)));
            }
        }
        let present = BTreeSet::from_iter(self.cells.values().flat_map(|it| it.last().residents.keys()));
        sightings.retain(|(_, player, _)| !present.contains(player));
        // A crossing counts from its departure.
        sightings.sort_by_key(|&(crossings, _, sighting)| (crossings, matches!(sighting, Sighting::In(_))));
        sightings.into_iter().map(|(_, player, sighting)| (player, sighting)).collect()
    }

    fn finish(&self) -> Choice {
        let mut cut = Choice::default();
        for sighting in self.absent().into_values() {
            if let Sighting::Leaving(it) = sighting
                && self.cells.get(&it.to).is_none_or(|to| !it.has_arrived(to.last()))
            {
                cut.under_way.push((it.copy.cell, it.number, it.to, it.traveller.clone()));
                cut.copies.insert((it.copy.cell, it.copy.age()));
            }
        }
        for (&cell, timeline) in &self.cells {
            let (newest, place) = (&self.newest.cells[&cell].log, timeline.last().place);
            cut.copies.extend(place.map(|(copy, _)| (cell, copy.age())));
            if place.is_none_or(|(copy, entries)| copy.index(entries) < newest.end()) {
                let sure = newest.index(newest.committed);
                cut.set_back.insert(cell, place.map(|(copy, entries)| copy.shortened(entries, sure)));
            }
        }
        cut
    }
}

/// Which of these copies to keep beside the newest: those that their latest cut is made of, and a few from after it, through
/// which it may move on.
pub fn still_needed(
    rules: &'static dyn Game,
    world: World,
    copies: &[Snapshot],
) -> Result<BTreeSet<(CellId, Age)>, UnreadableCell> {
    let survey = Survey::of_fitting(rules, world, copies)?;
    let (is_beyond_the_cut, mut needed) = (survey.is_beyond_the_cut(), survey.beyond.copies.clone());
    let mut later = Snapshot::not_given_up(copies);
    later.retain(|it| is_beyond_the_cut(it.cell, it.end()));
    later.sort_by_key(|it| Reverse((it.cell, it.age())));
    // The newer of two with one checkpoint has all that the older has.
    later.dedup_by_key(|it| (it.cell, it.checkpoint.index));
    for of_one_cell in later.chunk_by(|a, b| a.cell == b.cell) {
        needed.extend(of_one_cell.iter().take(KEPT_BEYOND_THE_CUT).map(|it| (it.cell, it.age())));
    }
    Ok(needed)
}

/// The cells of which a world made of `new` would lack something that one made of `old` has.
pub fn going_back(
    rules: &'static dyn Game,
    world: World,
    old: &[Snapshot],
    new: &[Snapshot],
) -> Result<BTreeSet<CellId>, UnreadableCell> {
    let (before, after) = (Survey::of_fitting(rules, world, old)?, Survey::of_fitting(rules, world, new)?);
    let mut back = &after.outdated() - &before.outdated();
    let [old_cut, new_cut] = [&before, &after].map(|it| Vec::from_iter(it.cells.values().map(|it| &it.log)));
    // Even what was set back is worth keeping, since it may fit a friend's copies.
    for (old, new) in [(old_cut, new_cut), (Snapshot::not_given_up(old), new.iter().collect())] {
        let (old, new) = (newest_of_each(old), newest_of_each(new));
        let is_kept = |old: &Snapshot| new.get(&old.cell).is_some_and(|new| new.continues(old));
        back.extend(old.into_values().filter(|it| !is_kept(it)).map(|it| it.cell));
    }
    Ok(back)
}

fn newest_of_each(mut copies: Vec<&Snapshot>) -> BTreeMap<CellId, &Snapshot> {
    copies.sort_by_key(|it| it.age());
    copies.into_iter().map(|it| (it.cell, it)).collect()
}
