//! Arrivals and departures. Each ordinary departure brings one arrival, which keeps the population steady.

use std::f64::consts::LN_2;

use wire::{Rng, Time};

use super::roster::{Life, Process};
use super::{Arrival, Director, GRACE, Order, Task};
use crate::scenario::{Invites, Session, Start};
use crate::{PeerNo, dice};

/// A peer that has been online this long has had time to join, and so has an invite to give.
const JOINED_AFTER_S: f64 = 10.0;

impl Director {
    pub(super) fn populate(&mut self) {
        let population = self.population.clone();
        let scenario = population.scenario();
        for _ in population.first() {
            let peer = self.roster.enrol();
            self.roster[peer].always_on = population.is_always_on(peer);
            self.roster[peer].is_visitor = population.is_visitor(peer);
            match scenario.world.start {
                Start::Seeded => self.seat_in_mid_session(peer),
                Start::Founded if peer == PeerNo(0) => {
                    self.seat_in_mid_session(peer);
                    self.plan(Time(0), Task::Found);
                }
                // Before anybody needs one.
                Start::Founded if population.is_door(peer) => {
                    self.plan(Time(0) + scenario.warmup.0 / 4 / scenario.peers.online, Task::Invite(peer));
                }
                Start::Founded => {
                    self.plan(Time(0) + scenario.warmup.0 / 2 * peer.0 / scenario.peers.online, Task::Invite(peer));
                }
            }
        }
        for n in 1..=scenario.peers.turned_away {
            let peer = self.roster.enrol();
            self.plan(Time(0) + scenario.warmup.0 / 2 * n / (scenario.peers.turned_away + 1), Task::Intrude(peer));
        }
        if population.backup_peer().is_some() {
            let peer = self.roster.enrol();
            self.plan(Time(0) + scenario.warmup.0 / 2, Task::Intrude(peer));
        }
    }

    /// The steady state: a moment falls into a session with a chance in proportion to its length, and anywhere in it.
    fn seat_in_mid_session(&mut self, peer: PeerNo) {
        let rng = &mut self.population.rng("first session", peer);
        let length = self.session_s(dice::gamma(rng, 1.0 + 1.0 / self.population.scenario().churn.shape));
        let past = rng.f64();
        self.roster.add(peer, -JOINED_AFTER_S - past * length.unwrap_or(1.0));
        self.roster[peer].process = Process::Running;
        self.plan_end_of_session(peer, length.map(|length| (1.0 - past) * length));
    }

    /// Turns an exponential draw into a Weibull one.
    fn session_s(&self, draw: f64) -> Option<f64> {
        let churn = &self.population.scenario().churn;
        let Session::Median(median) = churn.median_session else { return None };
        Some(median.as_secs_f64() * (draw / LN_2).powf(1.0 / churn.shape))
    }

    fn plan_end_of_session(&mut self, peer: PeerNo, after_s: Option<f64>) {
        let is_churned = !self.population.is_always_on(peer) && self.population.scenario().week.is_none();
        if let Some(after_s) = after_s.filter(|_| is_churned) {
            let session = self.roster[peer].session;
            self.plan_unless_settled(self.now + dice::seconds(after_s), Task::EndSession { peer, session });
        }
    }

    fn session_rng(&self, purpose: &str, peer: PeerNo) -> Rng {
        dice::rng(self.seed(), purpose, &[peer.0.into(), self.roster[peer].session.into()])
    }

    pub(super) fn arrive(&mut self) {
        self.roster.arrivals += 1;
        let rng = &mut dice::rng(self.seed(), "arrival", &[self.roster.arrivals]);
        let returns = dice::chance(rng, self.population.scenario().churn.returning);
        match returns.then(|| self.roster.recall(self.now, rng)).flatten() {
            Some(peer) => self.admit(peer, Arrival::Returning),
            None => {
                let peer = self.roster.enrol();
                self.admit(peer, Arrival::New);
            }
        }
    }

    pub(super) fn admit(&mut self, peer: PeerNo, arrival: Arrival) {
        // One whose departure a crash has put off is still here, and simply stays.
        if matches!(self.roster[peer].process, Process::Absent | Process::Leaving) {
            self.vanish(peer);
            self.start(peer, arrival);
        }
        self.roster.add(peer, self.now.0 as f64 / 1e6);
        let length = self.session_s(dice::exponential(&mut self.session_rng("session", peer)));
        self.plan_end_of_session(peer, length);
    }

    pub(super) fn start(&mut self, peer: PeerNo, arrival: Arrival) {
        let rng = &mut self.session_rng("inviter", peer);
        self.roster[peer].is_visitor = self.population.is_visitor(peer);
        let running = |life: &Life| life.process == Process::Running && !life.is_visitor;
        let joined = |life: &Life| running(life) && life.since_s + JOINED_AFTER_S <= self.now.0 as f64 / 1e6;
        let is_chained = arrival == Arrival::New && self.population.scenario().peers.invites == Invites::Chained;
        let previous = || self.roster.members().iter().copied().filter(|it| running(&self.roster[*it])).max();
        let inviter = (is_chained.then(previous).flatten())
            .or_else(|| self.roster.draw(rng, joined))
            .or_else(|| self.roster.draw(rng, running))
            .or_else(|| self.roster.draw(rng, |life| !life.is_visitor));
        self.roster[peer].process = Process::Running;
        self.install_on_arrival(peer, arrival);
        self.orders.push(Order::Start { peer, arrival, inviter: inviter.unwrap_or_default() });
    }

    pub(super) fn end_session(&mut self, peer: PeerNo, session: u32) {
        if self.roster[peer].is_member() && self.roster[peer].session == session {
            self.leave(peer, self.population.scenario().churn.silent);
            self.arrive();
        }
    }

    pub(super) fn log_off(&mut self, chosen: Option<PeerNo>, silent: f64) {
        let rng = &mut dice::rng(self.seed(), "logoff", &[self.now.0, self.roster.members().len() as u64]);
        let chosen = chosen.filter(|peer| self.roster[*peer].is_member());
        if let Some(peer) = chosen.or_else(|| self.roster.draw(rng, |life| !life.always_on)) {
            self.leave(peer, silent);
        }
    }

    fn leave(&mut self, peer: PeerNo, silent: f64) {
        let goodbye = !dice::chance(&mut self.session_rng("silent", peer), silent);
        let churn = &self.population.scenario().churn;
        self.roster.remove(peer, Some(self.now + churn.grace.0 + churn.min_offline.0));
        self.depart(peer, self.roster[peer].session, goodbye);
        self.leave_crowd(peer);
    }

    /// Somebody else takes its place there.
    pub(super) fn leave_crowd(&mut self, peer: PeerNo) {
        if let Some(crowd) = self.roster[peer].crowd.take() {
            self.orders.push(Order::Gather { peer, crowd: None });
            self.gather(crowd);
        }
    }

    pub(super) fn depart(&mut self, peer: PeerNo, session: u32, goodbye: bool) {
        let life = &mut self.roster[peer];
        match life.process {
            _ if life.session != session => {}
            // A crashed peer always starts again, so the time that it is down does not count towards its session.
            Process::Crashed { since, until } => {
                self.plan_unless_settled(
                    until + (self.now - since).max(GRACE),
                    Task::Depart { peer, session, goodbye },
                );
            }
            Process::Running if goodbye => {
                life.process = Process::Leaving;
                self.orders.push(Order::Terminate(peer));
                self.plan(self.now + self.population.scenario().churn.grace.0, Task::Vanish(peer));
            }
            _ => {
                life.process = Process::Leaving;
                self.vanish(peer);
            }
        }
    }

    pub(super) fn vanish(&mut self, peer: PeerNo) {
        if self.roster[peer].process == Process::Leaving {
            self.roster[peer].process = Process::Absent;
            self.orders.push(Order::Vanish(peer));
        }
    }
}
