//! A week among friends: each plays on some evenings, at a time of their own, and is otherwise away.
//!
//! All are online for the warm-up, then leave, and come back when the run settles so that every cell can be audited.

use wire::Time;

use super::roster::Process;
use super::{Arrival, Director, Order, Task};
use crate::scenario::DiskFate;
use crate::{PeerNo, dice};

#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    Come { rebooted: bool, moved: bool },
    Go { goodbye: bool },
}

impl Director {
    pub(super) fn plan_week(&mut self) {
        let population = self.population.clone();
        let scenario = population.scenario();
        let Some(week) = &scenario.week else { return };
        let evening = scenario.duration.0 / week.evenings;
        let mut steps = Vec::new();
        for friend in population.first().filter(|peer| !population.is_always_on(*peer)) {
            let rng = &mut population.rng("week", friend);
            steps.push((scenario.timed_from(), friend, Step::Go { goodbye: !dice::chance(rng, week.killed) }));
            for day in 0..week.evenings {
                // All is drawn on every day, so that other habits leave the times as they were.
                let [plays, rebooted, moved, killed] =
                    [week.plays, week.rebooted, week.moved, week.killed].map(|share| rng.f64() < share);
                let length = week.visit.0 + rng.f64() * (week.visit.1 - week.visit.0);
                let comes = scenario.timed_from() + evening * day + evening.mul_f64(rng.f64() * (1.0 - length));
                if plays {
                    steps.push((comes, friend, Step::Come { rebooted, moved }));
                    steps.push((comes + evening.mul_f64(length), friend, Step::Go { goodbye: !killed }));
                }
            }
            steps.push((scenario.settles_at(), friend, Step::Come { rebooted: false, moved: false }));
        }
        steps.sort_by_key(|(at, ..)| *at);
        let mut free_at = Time(0);
        for (at, friend, step) in steps {
            self.plan(at.max(free_at), Task::Visit(friend, step));
            free_at = at.max(free_at) + week.apart.0;
        }
    }

    pub(super) fn visit(&mut self, friend: PeerNo, step: Step) {
        match step {
            Step::Go { goodbye } => {
                self.roster.remove(friend, None);
                self.depart(friend, self.roster[friend].session, goodbye);
                self.leave_crowd(friend);
            }
            Step::Come { rebooted, moved } => {
                self.vanish(friend);
                if self.roster[friend].process == Process::Absent {
                    self.orders.extend(rebooted.then_some(Order::Crash { peer: friend, disk: DiskFate::UnsyncedLost }));
                    self.orders.extend(moved.then_some(Order::Move(friend)));
                }
                self.admit(friend, Arrival::Returning);
            }
        }
    }
}
