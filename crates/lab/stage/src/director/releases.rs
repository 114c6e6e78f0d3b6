//! The `upgrade`, `order` and `patch` events.

use std::time::Duration;

use super::roster::{Life, Process};
use super::{Arrival, Director, Order, Task};
use crate::scenario::DiskFate;
use crate::{PeerNo, dice};

/// A founder whose order reached no running peer tries again.
const ORDER_AGAIN: Duration = Duration::from_secs(1);

impl Director {
    /// One that is down or paused just now takes up the release at its next start, or is killed for it.
    pub(super) fn upgrade(&mut self, peer: PeerNo, away: Duration) {
        self.install(peer);
        let scenario = self.population.scenario();
        let (grace, back) = (scenario.churn.grace.0, (self.now + away).min(scenario.settles_at()));
        match self.roster[peer].process {
            Process::Running => {
                self.orders.push(Order::Terminate(peer));
                self.roster[peer].process = Process::Crashed { since: self.now, until: back };
                self.plan(back.min(self.now + grace), Task::Kill(peer));
                self.plan(back, Task::Restart(peer));
            }
            Process::Paused { .. } => self.crash(peer, DiskFate::Kept, back),
            _ => {}
        }
    }

    pub(super) fn install_on_arrival(&mut self, peer: PeerNo, arrival: Arrival) {
        // A friend of a week is no arrival, and updates only when the event says so.
        let is_visit = arrival == Arrival::Returning && self.population.scenario().week.is_some();
        if self.is_released && arrival != Arrival::Restarted && !is_visit {
            self.install(peer);
        }
    }

    fn install(&mut self, peer: PeerNo) {
        if !std::mem::replace(&mut self.roster[peer].has_next_release, true) {
            self.orders.push(Order::Install(peer));
        }
    }

    pub(super) fn give_order(&mut self) {
        match self.any_running() {
            Some(peer) => self.orders.push(Order::Switch(peer)),
            None => self.plan_unless_settled(self.now + ORDER_AGAIN, Task::GiveOrder),
        }
    }

    pub(super) fn give_patch(&mut self) {
        let number = (self.now.0 / 1000) as u32;
        self.orders.extend(self.any_running().map(|peer| Order::Patch { peer, number }));
    }

    fn any_running(&self) -> Option<PeerNo> {
        let rng = &mut dice::rng(self.seed(), "order", &[self.now.0]);
        self.roster.draw(rng, |life: &Life| life.process == Process::Running)
    }
}
