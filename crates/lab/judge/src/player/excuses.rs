//! When a player's own peer is to blame, so that its actions and sightings are left out of the figures.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::at::At;

/// A wait this long is a stall. It counts even if the player's peer goes down before it ends.
pub(crate) const STALL: Duration = Duration::from_secs(2);
/// How long a peer that has just started is excused for not having joined.
const JOINING: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Excuse {
    /// Down, or leaving.
    Away,
    Paused,
    Joining,
    Cut(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Excuses(Vec<(Excuse, Range<At>)>);

impl Default for Excuses {
    fn default() -> Self {
        Self(vec![(Excuse::Away, At(0)..At::NEVER)])
    }
}

impl Excuses {
    pub fn begin(&mut self, at: At, excuse: Excuse) {
        self.0.push((excuse, at..if excuse == Excuse::Joining { at + JOINING } else { At::NEVER }));
    }

    pub fn end(&mut self, at: At, excuse: Excuse) {
        for (_, span) in self.0.iter_mut().filter(|(cause, span)| *cause == excuse && span.end > at) {
            span.end = at;
        }
    }

    pub fn has_run(&self) -> bool {
        self.0.iter().any(|(cause, _)| *cause == Excuse::Joining)
    }

    /// Whether a wait that began at `due` and lasted until `ended` is left out.
    pub fn cover(&self, due: At, ended: At) -> bool {
        self.touch(due..ended.min(due + STALL))
    }

    /// Whether any excuse held at some moment from the start of `span` to its end.
    pub fn touch(&self, span: Range<At>) -> bool {
        self.0.iter().any(|(_, excused)| excused.start <= span.end && excused.end > span.start)
    }

    /// Whether a join that began at `started` was cut short or held up by something other than joining.
    pub fn cover_join(&self, started: At, ended: At) -> bool {
        let mut others = self.0.iter().filter(|(cause, _)| *cause != Excuse::Joining);
        others.any(|(_, excused)| excused.start <= ended.min(started + JOINING) && excused.end > started)
    }
}
