//! Turns a scenario's churn and events into orders.
//!
//! The director keeps an agenda of what is still to happen, and a [`Roster`] of who belongs to the population. Who
//! arrives and leaves is settled by the seed alone: a crash does not change the roster, it only puts off a departure.
//! Victims are ranked by a hash, so runs that see slightly different groups still choose nearly the same ones.

mod churn;
mod events;
mod order;
mod releases;
mod roster;
#[cfg(test)]
mod tests;
mod week;
mod who;

use std::collections::BTreeMap;

pub use order::{Arrival, Crowd, GRACE, Group, Groups, NoGroups, Order};
use roster::Roster;
use wire::{CellId, Time};

use crate::{CutId, PeerNo, Population};

pub struct Director {
    population: Population,
    roster: Roster,
    /// By time, and then in the order in which they were planned.
    agenda: BTreeMap<(Time, u64), Task>,
    planned: u64,
    now: Time,
    /// Every crowd so far, and whether it still holds its players.
    crowds: Vec<Option<Crowd>>,
    latest_crowd: Option<CellId>,
    /// Whether a friend has come back with an old disk.
    has_restored: bool,
    /// Whether arrivals run the next release.
    is_released: bool,
    orders: Vec<Order>,
}

/// One time that one event happens. It also keys that occasion's draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Occasion(u64);

#[derive(Clone, Copy, Debug)]
enum Task {
    Found,
    /// One of a founded world's first peers.
    Invite(PeerNo),
    /// One who is turned away, or makes the backups. It never joins the roster, so churn and events leave it alone.
    Intrude(PeerNo),
    Arrive,
    /// Ordinary churn: somebody else arrives instead.
    EndSession {
        peer: PeerNo,
        session: u32,
    },
    /// Nobody arrives instead. If the chosen peer has left meanwhile, another goes.
    Logoff {
        peer: Option<PeerNo>,
        silent: f64,
    },
    /// Ends the process of a peer that has left the roster.
    Depart {
        peer: PeerNo,
        session: u32,
        goodbye: bool,
    },
    Vanish(PeerNo),
    /// A friend comes or goes.
    Visit(PeerNo, week::Step),
    Event {
        index: usize,
        round: u64,
    },
    /// A scattered peer comes back, but not into the roster: churn and other events leave it alone.
    Reappear(PeerNo),
    Restart(PeerNo),
    /// With how long the peer is away.
    Upgrade(PeerNo, std::time::Duration),
    /// Ends a goodbye after which the peer starts again.
    Kill(PeerNo),
    GiveOrder,
    Resume(PeerNo),
    Heal(PeerNo, Occasion),
    Mend(CutId),
    Gather {
        crowd: usize,
    },
    Disperse {
        crowd: usize,
        home_within: Option<std::time::Duration>,
    },
    GoHome(PeerNo),
    Settle,
}

impl Director {
    /// In a seeded world the first peers are taken to be running already, and no order starts them.
    pub fn new(population: &Population) -> Self {
        let mut director = Self {
            population: population.clone(),
            roster: Roster::default(),
            agenda: BTreeMap::new(),
            planned: 0,
            now: Time(0),
            crowds: Vec::new(),
            latest_crowd: None,
            has_restored: false,
            is_released: false,
            orders: Vec::new(),
        };
        director.populate();
        director.plan_week();
        let scenario = population.scenario();
        for (index, event) in scenario.events.iter().enumerate() {
            director.plan_unless_settled(scenario.timed_from() + event.at.0, Task::Event { index, round: 0 });
        }
        director.agenda.insert((scenario.settles_at(), u64::MAX), Task::Settle);
        director
    }

    /// When there may next be orders. [`Time::NEVER`] once all have been given.
    pub fn next_at(&self) -> Time {
        self.agenda.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at)
    }

    /// All orders that are due by `now`, to be carried out in this order. Calling late changes none of them.
    pub fn advance(&mut self, now: Time, groups: &dyn Groups) -> Vec<Order> {
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now) {
            self.now = entry.key().0;
            let task = entry.remove();
            self.perform(task, groups);
        }
        std::mem::take(&mut self.orders)
    }

    /// A number for a peer that the caller starts by itself, and that takes no part in churn or events.
    pub fn enrol(&mut self) -> PeerNo {
        self.roster.enrol()
    }

    fn perform(&mut self, task: Task, groups: &dyn Groups) {
        match task {
            Task::Found => self.start(PeerNo(0), Arrival::Founder),
            Task::Invite(peer) => self.admit(peer, Arrival::New),
            Task::Intrude(peer) => self.start(peer, Arrival::New),
            Task::Arrive => self.arrive(),
            Task::EndSession { peer, session } => self.end_session(peer, session),
            Task::Logoff { peer, silent } => self.log_off(peer, silent),
            Task::Depart { peer, session, goodbye } => self.depart(peer, session, goodbye),
            Task::Vanish(peer) => self.vanish(peer),
            Task::Visit(peer, step) => self.visit(peer, step, groups),
            Task::Event { index, round } => self.begin(index, round, groups),
            Task::Reappear(peer) => self.start(peer, Arrival::Returning),
            Task::Restart(peer) => self.restart(peer),
            Task::Upgrade(peer, away) => self.upgrade(peer, away),
            Task::Kill(peer) => self.orders.push(Order::Crash { peer, disk: crate::scenario::DiskFate::Kept }),
            Task::GiveOrder => self.give_order(),
            Task::Resume(peer) => self.resume(peer),
            Task::Heal(peer, occasion) => self.heal(peer, occasion),
            Task::Mend(cut) => self.orders.push(Order::Mend(cut)),
            Task::Gather { crowd } => self.gather(crowd),
            Task::Disperse { crowd, home_within } => self.disperse(crowd, home_within),
            Task::GoHome(peer) => self.go_home(peer),
            Task::Settle => self.orders.push(Order::Settle),
        }
    }

    fn plan(&mut self, at: Time, task: Task) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), task);
    }

    fn plan_unless_settled(&mut self, at: Time, task: Task) {
        if at < self.population.scenario().settles_at() {
            self.plan(at, task);
        }
    }

    fn seed(&self) -> u64 {
        self.population.scenario().seed
    }
}
