//! A week among friends: each plays on some evenings, at a time of their own, and is otherwise away.
//!
//! All are online for the warm-up, then leave, and come back when the run settles so that every cell can be audited.

use wire::{CellId, Time};

use super::roster::Process;
use super::{Arrival, Director, Groups, Order, Task};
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

    pub(super) fn visit(&mut self, friend: PeerNo, step: Step, groups: &dyn Groups) {
        match step {
            Step::Go { goodbye } => {
                self.roster.remove(friend, None);
                self.depart(friend, self.roster[friend].session, goodbye);
                self.leave_crowd(friend);
            }
            Step::Come { rebooted, moved } => {
                self.vanish(friend);
                if self.roster[friend].process == Process::Absent {
                    let disk = self.mishap(friend, groups).or(rebooted.then_some(DiskFate::UnsyncedLost));
                    self.orders.extend(disk.map(|disk| Order::Crash { peer: friend, disk }));
                    self.orders.extend(moved.then_some(Order::Move(friend)));
                }
                self.admit(friend, Arrival::Returning);
            }
        }
    }

    /// What has befallen the disk of a friend while it was away and had no vote.
    fn mishap(&mut self, friend: PeerNo, groups: &dyn Groups) -> Option<DiskFate> {
        let scenario = self.population.scenario();
        let week = scenario.week.as_ref().filter(|_| self.now < scenario.settles_at())?;
        let rng = &mut dice::rng(self.seed(), "mishap", &[friend.0.into(), self.roster[friend].session.into()]);
        let disk = match [week.emptied, week.restored].map(|share| rng.f64() < share) {
            [_, true] if !self.has_restored => DiskFate::Old,
            [true, _] => DiskFate::Empty,
            _ => return None,
        };
        let votes = (0..scenario.cells()).any(|cell| groups.group(CellId(cell)).voters.contains(&friend));
        self.has_restored |= !votes && disk == DiskFate::Old;
        (!votes).then_some(disk)
    }
}
