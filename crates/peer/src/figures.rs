//! What some peers say of themselves, in a form that adds up. `overview` gathers it.
//!
//! Any of it may come from a liar, so every sum saturates and every list is bounded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::{CellList, Overview, PlayerCount, Refusal, RefusalCount, ReleaseCount, Timings};
use serde::{Deserialize, Serialize};
use wire::{CellId, World};

use crate::cell::tree::{self, ROOT};

/// Events are counted for this long.
pub(crate) const WINDOW: Duration = Duration::from_secs(60);
/// The most actions of one peer that count in that time: ten a second.
pub(crate) const MAX_ACTIONS: u32 = 600;
/// The map is never coarser than this many areas a side, and is finer while no more areas than those have players.
const AREAS_A_SIDE: u32 = 16;
const BUSIEST: usize = 8;
/// Cells are named so that two voters' word counts once. Any neighbourhood has fewer than this, so the rest can be added blindly.
const MAX_NAMED: usize = 4096;
/// Times are kept to this many significant bits.
const TIME_BITS: u32 = 5;
/// More than a world ever has at once.
const MAX_RELEASES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    /// How many of the overlay's keys lie in ranges that gave no answer.
    pub missed: u64,
    /// For the whole world: a cell that can have children has no voter online, so some of those may be known to nobody.
    #[serde(skip)]
    pub lacks_a_parent: bool,
    /// Every peer is in it once.
    pub releases: Tally<u16>,
    pub playing: u32,
    pub stalled: u32,
    /// An area is `2^area_bits` cells a side.
    pub area_bits: u8,
    pub areas: Tally<CellId>,
    pub busiest: Tally<CellId>,
    pub working: u32,
    pub frozen: Cells,
    pub endangered: Cells,
    /// These three are by [`rounded_ms`].
    pub actions: Tally<u32>,
    pub crossings: Tally<u32>,
    pub joins: Tally<u32>,
    /// `None` for an outcome that is unknown.
    pub failures: Tally<Option<Refusal>>,
    pub attendance: Attendance,
}

/// A cell with no voter online has nobody to report it. It shows by having been born, and not being spoken for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attendance {
    /// By the word of any peer that has a copy of them or of their parents, or a route to them. A sum leaves out those that are present.
    pub born: BTreeSet<CellId>,
    pub present: BTreeSet<CellId>,
    /// How many dormant children each parent has.
    pub dormant: BTreeMap<CellId, u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Tally<K: Ord>(BTreeMap<K, u32>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cells {
    pub named: BTreeSet<CellId>,
    others: u32,
}

/// The middle of the times that begin with the same few bits.
pub(crate) fn rounded_ms(time: Duration) -> u32 {
    let ms = time.as_millis().min(u32::MAX.into()) as u32;
    let dropped = (u32::BITS - ms.leading_zeros()).saturating_sub(TIME_BITS);
    ms >> dropped << dropped | 1 << dropped >> 1
}

impl Figures {
    pub fn peers(&self) -> u32 {
        self.releases.total()
    }

    /// Of the kind that it has most of.
    pub fn most_actions(&self) -> u32 {
        self.actions.total().max(self.crossings.total()).max(self.failures.total())
    }

    pub fn add(&mut self, other: &Self, world: &World) {
        self.missed = self.missed.saturating_add(other.missed);
        self.playing = self.playing.saturating_add(other.playing);
        self.stalled = self.stalled.saturating_add(other.stalled);
        self.working = self.working.saturating_add(other.working).min(world.cells);
        self.releases.extend(other.releases.iter());
        self.releases.keep_largest(MAX_RELEASES);
        self.failures.extend(other.failures.iter());
        let round = |(ms, count): (u32, u32)| (rounded_ms(Duration::from_millis(ms.into())), count);
        self.actions.extend(other.actions.iter().map(round));
        self.crossings.extend(other.crossings.iter().map(round));
        self.joins.extend(other.joins.iter().map(round));
        self.frozen.add(&other.frozen, world);
        self.endangered.add(&other.endangered, world);
        self.attendance.add(&other.attendance, world);

        let exists = |(cell, _): &(CellId, u32)| world.contains(*cell);
        self.busiest.extend(other.busiest.iter().filter(exists));
        self.busiest.keep_largest(BUSIEST);
        self.areas.extend(other.areas.iter().filter(exists));
        self.coarsen(other.area_bits, world);
    }

    fn coarsen(&mut self, at_least: u8, world: &World) {
        let width = world.width.max(1);
        let coarsest = width.max(world.cells.div_ceil(width)).div_ceil(AREAS_A_SIDE).next_power_of_two().ilog2() as u8;
        for bits in self.area_bits.max(at_least).min(coarsest)..=coarsest {
            let corner =
                |CellId(cell)| CellId(((cell / width) >> bits << bits) * width + ((cell % width) >> bits << bits));
            (self.area_bits, self.areas) =
                (bits, self.areas.iter().map(|(cell, count)| (corner(cell), count)).collect());
            if self.areas.0.len() <= AREAS_A_SIDE.pow(2) as usize {
                break;
            }
        }
    }

    /// Scales down whatever is more than so many peers, with so many actions, could have.
    pub fn limit(&mut self, peers: u32, actions: u32) {
        (self.playing, self.stalled) = (self.playing.min(peers), self.stalled.min(peers));
        self.releases.limit(peers);
        self.areas.limit(peers);
        self.joins.limit(peers);
        self.actions.limit(actions);
        self.crossings.limit(actions);
        self.failures.limit(actions);
    }

    /// For the sum of the whole world. If anybody is left out of that, a cell's absence shows nothing.
    pub fn count_absent_cells_as_frozen(&mut self) {
        if self.has_every_cell() {
            let Attendance { born, present, .. } = &self.attendance;
            self.frozen.named.extend(born.iter().chain([&ROOT]).filter(|cell| !present.contains(cell)));
        }
    }

    fn has_every_cell(&self) -> bool {
        self.missed == 0
    }

    /// For the sum of the whole world. Each cell that is known shows that its parent was born.
    pub fn account_for_parents(&mut self, world: &World) {
        let Attendance { born, present, .. } = &mut self.attendance;
        let ancestors = born.iter().chain(&*present).flat_map(|&cell| tree::births(cell)).map(|(parent, _)| parent);
        let absent = Vec::from_iter(ancestors.chain([ROOT]).filter(|cell| !present.contains(cell)));
        born.extend(absent);
        self.lacks_a_parent = born.iter().any(|&cell| !tree::children(world, cell).is_empty());
    }

    /// Makes it fit for a message.
    pub fn shorten(&mut self) {
        let Attendance { born, present, .. } = &mut self.attendance;
        born.retain(|cell| !present.contains(cell));
        self.frozen.shorten();
        self.endangered.shorten();
    }

    pub fn overview(&self, age: Duration) -> Overview {
        let players = |(cell, players)| PlayerCount { cell, players };
        let refusal = |(why, actions): (Option<_>, _)| Some(RefusalCount { why: why?, actions });
        Overview {
            age_ms: age.as_millis() as u32,
            coverage: 1.0 - self.missed as f64 / u64::MAX as f64,
            peers: self.peers(),
            playing: self.playing,
            stalled: self.stalled,
            area_side: 1 << self.area_bits,
            areas: self.areas.iter().map(players).collect(),
            busiest: self.busiest.largest().map(players).collect(),
            working: self.working,
            frozen: self.frozen.list(),
            counts_offline_cells: self.has_every_cell() && !self.lacks_a_parent,
            endangered: self.endangered.list(),
            on_backup: self.attendance.dormant.values().copied().fold(0, u32::saturating_add),
            actions: self.actions.timings(),
            crossings: self.crossings.timings(),
            joins: self.joins.timings(),
            refusals: self.failures.largest().filter_map(refusal).collect(),
            unknown: self.failures.0.get(&None).copied().unwrap_or(0),
            releases: self.releases.iter().rev().map(|(rules, peers)| ReleaseCount { rules, peers }).collect(),
        }
    }
}

impl<K: Ord + Copy> Tally<K> {
    pub fn count(&mut self, key: K) {
        self.extend([(key, 1)]);
    }

    pub fn extend(&mut self, counts: impl IntoIterator<Item = (K, u32)>) {
        for (key, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            let sum = self.0.entry(key).or_default();
            *sum = sum.saturating_add(count);
        }
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = (K, u32)> {
        self.0.iter().map(|(key, count)| (*key, *count))
    }

    fn total(&self) -> u32 {
        self.0.values().copied().fold(0, u32::saturating_add)
    }

    fn largest(&self) -> impl Iterator<Item = (K, u32)> + use<K> {
        let mut all = Vec::from_iter(self.iter());
        all.sort_by_key(|&(_, count)| Reverse(count));
        all.into_iter()
    }

    fn keep_largest(&mut self, most: usize) {
        *self = self.largest().take(most).collect();
    }

    fn limit(&mut self, most: u32) {
        let (total, most) = (self.0.values().map(|&count| u64::from(count)).sum::<u64>(), u64::from(most));
        if total > most {
            *self = self.iter().map(|(key, count)| (key, (u64::from(count) * most / total) as u32)).collect();
        }
    }
}

impl Tally<u32> {
    fn timings(&self) -> Timings {
        let count = self.total();
        let percentile = |percent: u64| {
            let mut below = 0;
            let reaches = |&(_, here): &(u32, u32)| {
                below += u64::from(here);
                100 * below >= percent * u64::from(count)
            };
            self.iter().find(reaches).map_or(0, |(ms, _)| ms)
        };
        Timings { count, p50_ms: percentile(50), p90_ms: percentile(90), p99_ms: percentile(99) }
    }
}

impl<K: Ord> Default for Tally<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> FromIterator<(K, u32)> for Tally<K> {
    fn from_iter<I: IntoIterator<Item = (K, u32)>>(counts: I) -> Self {
        let mut tally = Self::default();
        tally.extend(counts);
        tally
    }
}

impl Attendance {
    fn add(&mut self, other: &Self, world: &World) {
        self.present.extend(other.present.iter().filter(|cell| world.contains(**cell)));
        self.born.extend(other.born.iter().filter(|cell| world.contains(**cell)));
        for (&parent, &count) in other.dormant.iter().filter(|(parent, _)| parent.0 < tree::parents(world)) {
            self.dormant.insert(parent, count.min(tree::children(world, parent).len() as u32));
        }
        self.born.retain(|cell| !self.present.contains(cell));
    }
}

impl Cells {
    fn add(&mut self, other: &Self, world: &World) {
        self.named.extend(other.named.iter().filter(|cell| world.contains(**cell)));
        self.others = self.others.saturating_add(other.others).min(world.cells.saturating_sub(self.named.len() as u32));
    }

    fn shorten(&mut self) {
        if let Some(&first_dropped) = self.named.iter().nth(MAX_NAMED) {
            self.others = self.others.saturating_add(self.named.split_off(&first_dropped).len() as u32);
        }
    }

    fn list(&self) -> CellList {
        CellList { count: self.others + self.named.len() as u32, cells: self.named.iter().copied().collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_kept_to_within_a_twentieth_however_often_it_is_rounded() {
        for ms in (0..20_000).chain([u32::MAX]) {
            let once = rounded_ms(Duration::from_millis(ms.into()));
            assert!(once.abs_diff(ms) <= ms / 20, "{ms} became {once}");
            assert_eq!(rounded_ms(Duration::from_millis(once.into())), once);
        }
    }

    #[test]
    fn the_map_grows_coarser_only_as_players_spread_and_loses_none() {
        let (world, mut sum) = (World { width: 100, ..World::new([0; 32], 10_000, 10_000) }, Figures::default());
        for cell in 0..2000 {
            sum.add(&Figures { areas: Tally::from_iter([(CellId(5 * cell), 1)]), ..Figures::default() }, &world);
            assert_eq!((sum.areas.total(), sum.area_bits == 0), (cell + 1, cell < 256));
        }
        assert_eq!((sum.area_bits, sum.areas.0.len()), (3, 13 * 12));
    }

    #[test]
    fn an_absent_cell_counts_as_frozen_only_if_every_peer_has_named_its_cells() {
        for missed in [0, 1] {
            let (born, present) = ([CellId(1), CellId(2)].into(), [ROOT, CellId(1)].into());
            let attendance = Attendance { born, present, ..Attendance::default() };
            let part = Figures { missed, attendance, ..Figures::default() };
            let mut sum = Figures::default();
            sum.add(&part, &World::new([0; 32], 1, 9));
            sum.count_absent_cells_as_frozen();
            let (seen, is_whole) = (sum.overview(Duration::ZERO), missed == 0);
            assert_eq!(seen.counts_offline_cells, is_whole);
            assert_eq!(seen.frozen.cells, Vec::from_iter(is_whole.then_some(CellId(2))));
        }
    }

    #[test]
    fn cells_that_are_too_many_to_name_are_still_counted() {
        let mut cells = Cells { named: (0..5000).map(CellId).collect(), others: 0 };
        cells.shorten();
        assert_eq!((cells.list().count, cells.named.len()), (5000, MAX_NAMED));
    }
}
