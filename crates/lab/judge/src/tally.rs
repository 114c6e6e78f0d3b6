//! Everything that the judge has found so far. Each shard keeps its own, and they add up in any order.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{CellId, Map};

use crate::at::{At, Who};
use crate::breakdown::{Breakdown, Sighted};
use crate::crowds::{Crowds, Phase};
use crate::exposure::Exposure;
use crate::histogram::{Histogram, WHOLE};
use crate::violation::{Violation, Violations, name_of};

/// One step of the timeline.
pub(crate) const STEP: Duration = Duration::from_secs(10);
/// The span of `final_seen_ms`.
const FINAL: Duration = Duration::from_secs(60);
/// How many of the slowest are listed: enough to see whether they share a cell or a moment.
const SLOWEST: usize = 20;

/// A distribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Measure {
    Seen(Setting),
    SeenByAll,
    SeenByBystander,
    SeenByAnother,
    SeenAtHome,
    Ack,
    /// Until an action in a crowd was refused as overloaded.
    Overloaded(Setting),
    Cross,
    Join,
    Failover,
    Shed,
    Repair,
    Fragile,
    Ticks,
    Uplink,
    OwnQueue,
    Upload,
    Packets,
    Cpu,
    Memory,
    Replicas,
    Disk,
    Log,
    Contacts,
    CrowdHostSessions,
    SeenNatively,
    SeenWithVisitor,
    SeenWithBlocked,
    DoorSwitch,
}

impl Measure {
    pub fn is_of_sightings(self) -> bool {
        matches!(self, Self::Seen(_) | Self::SeenByAll | Self::SeenByBystander | Self::SeenByAnother | Self::SeenAtHome)
            || matches!(self, Self::SeenNatively | Self::SeenWithVisitor | Self::SeenWithBlocked)
    }

    pub fn seen_by(way: crate::fact::Way) -> Self {
        match way {
            crate::fact::Way::Native => Self::SeenNatively,
            crate::fact::Way::Visitor => Self::SeenWithVisitor,
            crate::fact::Way::Blocked => Self::SeenWithBlocked,
        }
    }
}

/// Where and when an action fell due. Every kind of `seen_ms` is a sum over some of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Setting {
    /// `None` outside a crowd.
    pub crowd: Option<Phase>,
    /// A crowd's coordinator has just been degraded.
    pub is_shaken: bool,
    pub last_minute: bool,
    pub company: Company,
}

/// How many watchers an action had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Company {
    /// It had no event.
    None,
    One,
    Few,
    Many,
    Throng,
}

impl Company {
    pub const NAMED: [(Self, &str); 4] =
        [(Self::One, "1"), (Self::Few, "2-9"), (Self::Many, "10-49"), (Self::Throng, "50+")];

    fn of(watchers: usize) -> Self {
        match watchers {
            0 => Self::None,
            1 => Self::One,
            2..10 => Self::Few,
            10..50 => Self::Many,
            _ => Self::Throng,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Count {
    Saved,
    /// As `Saved`, but in the step in which the answer came.
    Acknowledged,
    AgainstRules,
    Refused,
    Unanswered,
    Excused,
    Prompt,
    Players,
    StalledPlayers,
    NeedlessElections,
    Elections,
    CopiedBytes,
    LostBytes,
    Visits,
    VisitsPlayed,
    VisitsPrompt,
    VisitsKeptWaiting,
    CellsWithoutOpenPeer,
    AfterOrder,
    UnderOldRules,
    Crossings,
    /// Refused, or never answered.
    FailedCrossings,
    /// These two are counted while a crowd gathers.
    CrowdArrivals,
    CrowdHandshakes,
}

/// A level, of which the timeline keeps the highest in each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Gauge {
    Population,
    Backlog,
    Frozen,
}

/// Which part of the timed window a number belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Span {
    Step(u32),
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Slow {
    Actions,
    Crossings,
    Joins,
    Failovers,
    Sheds,
    Repairs,
}

/// One of the slowest, for whoever tunes the system to look into.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Laggard {
    pub ms: f64,
    pub began: At,
    pub cell: Option<CellId>,
    pub peer: Who,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub timed: Range<At>,
    pub crowds: Crowds,
    /// For each death of a crowd's coordinator, when half of the crowd had seen an action that fell due after it.
    pub crowds_back: BTreeMap<(CellId, At), At>,
    pub ordered: crate::player::Ordered,
    pub measures: Map<(Span, Measure), Histogram>,
    pub counts: Map<(Span, Count), u64>,
    pub gauges: Map<(Span, Gauge), u64>,
    /// Open-ended counts over the whole run, by heading and name.
    pub reasons: BTreeMap<(String, String), u64>,
    pub slowest: BTreeMap<Slow, Vec<Laggard>>,
    /// One sighting of each action that was timed in the last round.
    #[serde(skip)]
    pub sighted: Vec<Sighted<Who>>,
    /// Only the sum has one.
    pub breakdown: Breakdown,
    pub exposure: Exposure,
    pub violations: Violations,
    /// In the order in which they ended.
    pub backups: Vec<crate::backups::BackupFigures>,
    /// Only the judge's own tally has any, so they are never absorbed.
    pub excused_cells: crate::hosts::ExcusedCells,
    /// The sum of a hash of every fact, which therefore depends on no order but that of their times.
    pub digest: u64,
}

impl Tally {
    pub fn new(timed: Range<At>) -> Self {
        let (crowds, measures, counts, gauges, reasons, slowest, exposure, violations) = Default::default();
        let (sighted, breakdown) = Default::default();
        Self {
            timed,
            crowds,
            crowds_back: BTreeMap::new(),
            ordered: None,
            backups: Vec::new(),
            measures,
            counts,
            gauges,
            reasons,
            slowest,
            sighted,
            breakdown,
            exposure,
            violations,
            excused_cells: Default::default(),
            digest: 0,
        }
    }

    /// The step of the timeline in which `at` lies, if it is timed at all.
    pub fn step(&self, at: At) -> Option<u32> {
        self.timed.contains(&at).then(|| ((at.0 - self.timed.start.0) / STEP.as_micros() as u64) as u32)
    }

    pub fn histogram(&mut self, span: Span, measure: Measure) -> &mut Histogram {
        self.measures.entry((span, measure)).or_default()
    }

    /// The part of `seen_ms` for an action that fell due at `due`.
    pub fn seen(&self, due: At, cell: Option<CellId>, watchers: usize) -> Measure {
        let crowd = cell.and_then(|cell| self.crowds.phase(cell, due));
        let is_shaken = cell.is_some_and(|cell| self.crowds.is_shaken(cell, due));
        Measure::Seen(Setting {
            crowd,
            is_shaken,
            last_minute: due + FINAL >= self.timed.end,
            company: Company::of(watchers),
        })
    }

    pub fn measure(&mut self, began: At, measure: Measure, value: f64) {
        self.measure_weighted(began, measure, value, WHOLE);
    }

    pub fn measure_weighted(&mut self, began: At, measure: Measure, value: f64, weight: u64) {
        if let Some(step) = self.step(began).filter(|_| weight > 0) {
            self.histogram(Span::Step(step), measure).add_weighted(value, weight);
        }
    }

    /// The watchers of one action, who saw it at these `times`, share its weight.
    pub fn measure_sightings(&mut self, due: At, measure: Measure, times: impl Iterator<Item = At> + Clone) {
        self.measure_some_sightings(due, measure, times.clone(), times.count());
    }

    /// The same for a part of an action's `all` sightings, which weighs as that part does.
    pub fn measure_some_sightings(&mut self, due: At, measure: Measure, times: impl Iterator<Item = At>, all: usize) {
        if let Some((step, weight)) = self.step(due).zip(WHOLE.checked_div(all as u64)) {
            let histogram = self.histogram(Span::Step(step), measure);
            times.for_each(|at| histogram.add_weighted(at.ms_since(due), weight));
        }
    }

    pub fn count(&mut self, at: At, count: Count, more: u64) {
        if let Some(step) = self.step(at) {
            self.count_in(Span::Step(step), count, more);
        }
    }

    pub fn count_in(&mut self, span: Span, count: Count, more: u64) {
        *self.counts.entry((span, count)).or_default() += more;
    }

    pub fn gauge(&mut self, at: At, gauge: Gauge, level: usize) {
        if let Some(step) = self.step(at) {
            let peak = self.gauges.entry((Span::Step(step), gauge)).or_default();
            *peak = (level as u64).max(*peak);
        }
    }

    pub fn reason(&mut self, heading: &str, name: &impl Serialize, more: u64) {
        *self.reasons.entry((heading.to_owned(), name_of(name))).or_default() += more;
    }

    pub fn slow(&mut self, list: Slow, laggard: Laggard) {
        if !self.timed.contains(&laggard.began) {
            return;
        }
        let list = self.slowest.entry(list).or_default();
        let rank = |laggard: &Laggard| (!laggard.ms.to_bits(), laggard.began, laggard.cell, laggard.peer);
        let place = list.partition_point(|slower| rank(slower) < rank(&laggard));
        if place < SLOWEST {
            list.insert(place, laggard);
            list.truncate(SLOWEST);
        }
    }

    pub fn crowd_is_back(&mut self, death: (CellId, At), at: At) {
        let earliest = self.crowds_back.entry(death).or_insert(at);
        *earliest = at.min(*earliest);
    }

    pub fn violated(&mut self, violation: Violation) {
        self.violations.add(violation);
    }

    pub fn digest(&mut self, fact: impl Hash) {
        self.digest = self.digest.wrapping_add(fingerprint(fact));
    }

    /// Adds the steps up to the whole. Figures over peers, players or cells are no such sum, and are kept as they go.
    pub fn sum_up(&mut self) {
        let mut sum = Self::new(self.timed.clone());
        for (&(_, measure), histogram) in &self.measures {
            if !matches!(measure, Measure::Packets | Measure::Cpu | Measure::Memory) {
                sum.histogram(Span::Whole, measure).merge(histogram);
            }
        }
        for (&(_, count), &more) in &self.counts {
            if !matches!(count, Count::Players | Count::StalledPlayers | Count::CellsWithoutOpenPeer) {
                sum.count_in(Span::Whole, count, more);
            }
        }
        self.absorb(&mut sum);
    }

    /// Moves all that `other` has found into this.
    pub fn absorb(&mut self, other: &mut Self) {
        let empty = Self { crowds: other.crowds.clone(), ordered: other.ordered, ..Self::new(other.timed.clone()) };
        let other = std::mem::replace(other, empty);
        for ((span, measure), histogram) in other.measures {
            self.histogram(span, measure).merge(&histogram);
        }
        for ((span, count), more) in other.counts {
            self.count_in(span, count, more);
        }
        for (key, level) in other.gauges {
            *self.gauges.entry(key).or_default() += level;
        }
        for (death, back) in other.crowds_back {
            self.crowd_is_back(death, back);
        }
        for (key, more) in other.reasons {
            *self.reasons.entry(key).or_default() += more;
        }
        for (list, laggards) in other.slowest {
            laggards.into_iter().for_each(|laggard| self.slow(list, laggard));
        }
        self.sighted.extend(other.sighted);
        self.backups.extend(other.backups);
        self.exposure.absorb(other.exposure);
        self.violations.absorb(other.violations);
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

/// A quick hash with well-mixed bits. It guards against accidents, not against an enemy.
pub(crate) fn fingerprint(value: impl Hash) -> u64 {
    let mut x = rustc_hash::FxBuildHasher.hash_one(value);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
