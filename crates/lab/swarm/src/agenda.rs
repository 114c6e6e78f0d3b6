//! The events that the director leaves to the swarm.

use stage::scenario::Kind;
use stage::{Scenario, dice};
use wire::{Rng, Time};

/// Those of one kind, the latest first. Each has dice of its own, so that a scenario can be shrunk.
pub(crate) struct Agenda(Vec<(Time, Rng)>);

impl Agenda {
    pub fn of(scenario: &Scenario, kind: Kind) -> Self {
        let times = scenario.events.iter().rev().filter(|it| it.kind == kind).map(|it| it.at.0);
        let dice = |ms| dice::rng(scenario.seed, "swarm deed", &[ms as _]);
        Self(times.map(|at| (scenario.timed_from() + at, dice(at.as_millis()))).collect())
    }

    /// The dice of the next, if it is due.
    pub fn due(&mut self, now: Time) -> Option<Rng> {
        self.0.pop_if(|(at, _)| *at <= now).map(|(_, dice)| dice)
    }
}
