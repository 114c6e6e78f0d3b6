//! When a player's own peer is to blame, so that its actions and sightings are left out of the figures.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::at::At;

/// A wait this long is a stall. It counts even if the player's peer goes down before it ends.
pub(crate) const STALL: Duration = Duration::from_secs(2);
/// A player is a bystander to an action if its own line has no trouble from the sending until this much later.
pub(crate) const BYSTANDER_SPAN: Duration = Duration::from_secs(1);
/// How long a peer that has just started is excused for not having joined.
const JOINING: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Excuse {
    /// Down, or leaving.
    Away,
    Paused,
    Joining,
    Cut(u64),
    /// Later rules have been ordered than its program has. That lasts only as long as it may take to be told so.
    Untold,
    /// And it has been told.
    TooOld,
    /// It runs altered code.
    Lying,
    /// And has been expelled for that.
    Convicted,
    /// Something has befallen its whole machine.
    Outage,
}

/// Which figures an action or a sighting counts in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scope {
    /// All but `at_home_seen_ms`.
    pub overall: bool,
    pub at_home: bool,
}

impl Scope {
    pub const NONE: Self = Self { overall: false, at_home: false };

    pub fn and(self, other: Self) -> Self {
        Self { overall: self.overall && other.overall, at_home: self.at_home && other.at_home }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Excuses {
    spans: Vec<(Excuse, Range<At>)>,
    /// When its own line was under an `upload` or a `stall`, in order. Only `bystander_seen_ms` excuses these.
    line_trouble: Vec<Range<At>>,
    /// The numbers of the cells in its own continent's band. `at_home_seen_ms` leaves out all others.
    band: Range<u32>,
    /// The cuts in which its whole continent was with it. `at_home_seen_ms` does not excuse these.
    continent_cuts: Vec<u64>,
}

impl Default for Excuses {
    fn default() -> Self {
        let spans = vec![(Excuse::Away, At(0)..At::NEVER)];
        Self { spans, line_trouble: Vec::new(), band: 0..u32::MAX, continent_cuts: Vec::new() }
    }
}

impl Excuses {
    pub fn begin(&mut self, at: At, excuse: Excuse) {
        let is_brief = matches!(excuse, Excuse::Joining | Excuse::Untold);
        self.spans.push((excuse, at..if is_brief { at + JOINING } else { At::NEVER }));
    }

    pub fn begin_once(&mut self, at: At, excuse: Excuse) {
        if self.spans.iter().all(|(cause, _)| *cause != excuse) {
            self.begin(at, excuse);
        }
    }

    pub fn end(&mut self, at: At, excuse: Excuse) {
        for (_, span) in self.spans.iter_mut().filter(|(cause, span)| *cause == excuse && span.end > at) {
            span.end = at;
        }
    }

    pub fn set_band(&mut self, band: Range<u32>) {
        self.band = band;
    }

    pub fn cut_with_continent(&mut self, id: u64) {
        self.continent_cuts.push(id);
    }

    pub fn set_line_trouble(&mut self, at: At, troubled: bool) {
        match self.line_trouble.last_mut().filter(|span| span.end == At::NEVER) {
            Some(span) if !troubled => span.end = at,
            None if troubled => self.line_trouble.push(at..At::NEVER),
            _ => {}
        }
    }

    /// Ask only once [`BYSTANDER_SPAN`] has passed since the action fell `due`.
    pub fn is_bystander(&self, due: At) -> bool {
        let next = self.line_trouble.partition_point(|span| span.end <= due);
        self.line_trouble.get(next).is_none_or(|span| span.start > due + BYSTANDER_SPAN)
    }

    pub fn has_run(&self) -> bool {
        self.spans.iter().any(|(cause, _)| *cause == Excuse::Joining)
    }

    /// Whether a wait that began at `due` and lasted until `ended` is left out.
    pub fn cover(&self, due: At, ended: At) -> bool {
        self.touch(due..ended.min(due + STALL))
    }

    /// Which figures such a wait in this cell counts in.
    pub fn scope(&self, due: At, ended: At, cell: Option<CellId>) -> Scope {
        let mut scope = Scope { overall: true, at_home: cell.is_some_and(|cell| self.band.contains(&cell.0)) };
        for excuse in self.during(due..ended.min(due + STALL)) {
            scope.overall = false;
            scope.at_home &= matches!(excuse, Excuse::Cut(id) if self.continent_cuts.contains(&id));
        }
        scope
    }

    /// Whether any excuse held at some moment from the start of `span` to its end.
    pub fn touch(&self, span: Range<At>) -> bool {
        self.during(span).next().is_some()
    }

    fn during(&self, span: Range<At>) -> impl Iterator<Item = Excuse> {
        let overlaps = move |excused: &Range<At>| excused.start <= span.end && excused.end > span.start;
        self.spans.iter().filter(move |(_, excused)| overlaps(excused)).map(|(excuse, _)| *excuse)
    }

    /// Whether a join that began at `started` was cut short or held up by something other than joining.
    pub fn cover_join(&self, started: At, ended: At) -> bool {
        let mut others = self.spans.iter().filter(|(cause, _)| *cause != Excuse::Joining);
        others.any(|(_, excused)| excused.start <= ended.min(started + JOINING) && excused.end > started)
    }
}
