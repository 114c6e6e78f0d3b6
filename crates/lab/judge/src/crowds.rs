//! The crowds of a run, and what befalls their coordinators.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::at::At;

/// How long a crowd may take to recover from the loss of its coordinator. As long again is timed by itself.
const GRACE: Duration = Duration::from_secs(5);
/// A crowd is still gathering for so long after its last player was called.
const STRAGGLING: Duration = Duration::from_secs(5);

/// How long ago a crowd last lost its coordinator without a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Phase {
    Grace,
    JustAfterGrace,
    Steady,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Crowds {
    stays: Vec<(CellId, Range<At>)>,
    gatherings: Vec<(CellId, Range<At>)>,
    /// When a crowd's coordinator vanished silently.
    pub deaths: Vec<(CellId, At)>,
    degradations: Vec<(CellId, At)>,
}

impl Crowds {
    pub fn stay(&mut self, cell: CellId, lasts: Range<At>) {
        self.stays.push((cell, lasts));
    }

    pub fn gather(&mut self, cell: CellId, at: At, over: Duration) {
        self.gatherings.push((cell, at..at + over + STRAGGLING));
    }

    /// Notes that a cell's coordinator has vanished, and says whether it had a crowd.
    pub fn orphan(&mut self, cell: CellId, at: At) -> bool {
        let crowded = self.phase(cell, at).is_some();
        self.deaths.extend(crowded.then_some((cell, at)));
        crowded
    }

    /// The same for one that has been degraded.
    pub fn degrade(&mut self, cell: CellId, at: At) -> bool {
        let crowded = self.phase(cell, at).is_some();
        self.degradations.extend(crowded.then_some((cell, at)));
        crowded
    }

    pub fn is_gathering(&self, cell: CellId, at: At) -> bool {
        includes(&self.gatherings, cell, at)
    }

    pub fn is_shaken(&self, cell: CellId, at: At) -> bool {
        until(&self.degradations, cell, at).any(|began| at < began + GRACE)
    }

    pub fn deaths_until(&self, cell: CellId, at: At) -> impl Iterator<Item = At> {
        until(&self.deaths, cell, at)
    }

    /// `None` outside a crowd.
    pub fn phase(&self, cell: CellId, at: At) -> Option<Phase> {
        includes(&self.stays, cell, at).then(|| match self.deaths_until(cell, at).max() {
            Some(death) if at < death + GRACE => Phase::Grace,
            Some(death) if at < death + GRACE * 2 => Phase::JustAfterGrace,
            _ => Phase::Steady,
        })
    }
}

fn includes(spans: &[(CellId, Range<At>)], cell: CellId, at: At) -> bool {
    spans.iter().any(|(of, span)| *of == cell && span.contains(&at))
}

fn until(moments: &[(CellId, At)], cell: CellId, end: At) -> impl Iterator<Item = At> {
    moments.iter().filter(move |&&(of, at)| of == cell && at <= end).map(|&(_, at)| at)
}
