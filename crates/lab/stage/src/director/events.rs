//! Begins and ends each kind of `[[event]]`. Faults may overlap: a peer is well again when the last one has ended.

use std::time::Duration;

use peer::Falsehoods;
use wire::Time;

use super::roster::{Affliction, Process};
use super::who::share_of;
use super::{Arrival, Crowd, Director, Groups, Occasion, Order, Task};
use crate::scenario::{DiskFate, Event, Kind};
use crate::{Conditions, Cut, CutId, PeerNo, Shape, dice};

impl Director {
    pub(super) fn begin(&mut self, index: usize, round: u64, groups: &dyn Groups) {
        let population = self.population.clone();
        let scenario = population.scenario();
        let event = &scenario.events[index];
        // Not keyed by its index, so that taking one event out of a file leaves the others' victims as they were.
        let twin = |other: &&Event| other.at == event.at && other.kind.name() == event.kind.name();
        let keys = [event.at.0.as_micros() as u64, scenario.events[..index].iter().filter(twin).count() as u64, round];
        let occasion = Occasion(dice::hash(scenario.seed, event.kind.name(), &keys));
        let who = event.kind.who().map(|who| self.choose(who, occasion, groups)).unwrap_or_default();
        let end = self.end_of(event, self.now);
        if !matches!(event.kind, Kind::Crowd { .. }) {
            self.orders.push(Order::Began { event: index, crowd: None });
        }
        match event.kind {
            Kind::Logoff { over, silent, .. } => {
                let silent = silent.unwrap_or(scenario.churn.silent);
                let who: Vec<_> = who.into_iter().filter(|peer| !population.is_always_on(*peer)).collect();
                for (at, peer) in spread(self.now, over.0, who.len()).zip(who) {
                    self.plan_unless_settled(at, Task::Logoff { peer: Some(peer), silent });
                    self.plan_unless_settled(self.end_of(event, at), Task::Arrive);
                }
            }
            Kind::Login { share, over } => {
                let silent = scenario.churn.silent;
                for at in spread(self.now, over.0, share_of(share, scenario.peers.online as usize)) {
                    self.plan_unless_settled(at, Task::Arrive);
                    self.plan_unless_settled(self.end_of(event, at), Task::Logoff { peer: None, silent });
                }
            }
            Kind::Crowd { players, over, actions_per_s, host_uplink_mbit, home_within } => {
                let end = self.end_of(event, self.now + over.0);
                let crowd = self.call_crowd(players, over.0, actions_per_s);
                self.plan(
                    end,
                    Task::Disperse { crowd: self.crowds.len() - 1, home_within: home_within.map(|it| it.0) },
                );
                self.orders.push(Order::Began { event: index, crowd: Some(crowd.cell) });
                if let Some(mbit) = host_uplink_mbit {
                    self.afflict(&groups.group(crowd.cell).voters, Affliction::Uplink(mbit), occasion, end);
                }
            }
            Kind::Scatter { over, .. } => self.scatter(&who, over.0, event, occasion),
            Kind::Upgrade { over, .. } => {
                self.is_released = true;
                let away = event.lasts.map_or(scenario.duration.0, |lasts| lasts.0);
                for (at, peer) in spread(self.now, over.0, who.len()).zip(who) {
                    self.plan_unless_settled(at, Task::Upgrade(peer, away));
                }
            }
            Kind::Backup { .. } => self.orders.extend(population.backup_peer().map(Order::BackUp)),
            Kind::Order => self.give_order(),
            Kind::Patch => self.give_patch(),
            // These take a client that knows who is who, which only the swarm has.
            Kind::Moderate | Kind::Amend | Kind::Refound | Kind::Panic => {}
            Kind::Crash { disk, .. } => who.into_iter().for_each(|peer| self.crash(peer, disk, end)),
            Kind::Pause { .. } => who.into_iter().for_each(|peer| self.pause(peer, end)),
            Kind::Partition { direction, links, .. } => {
                let mut cut = Cut::new(CutId(occasion.0), Shape::Partition(direction), links, &who);
                cut.with_their_continent = self.whole_continents(&who).into();
                self.cut(cut, end);
            }
            Kind::Flaky { links, .. } => self.cut(Cut::new(CutId(occasion.0), Shape::Flaky, links, &who), end),
            Kind::Degrade { to, .. } => {
                self.afflict(&who, Affliction::Degraded(to), occasion, end);
                self.orders.push(Order::Degraded(who));
            }
            Kind::Upload { .. } => self.afflict(&who, Affliction::Upload, occasion, end),
            Kind::Stall { .. } => self.afflict(&who, Affliction::Stall { until: end }, occasion, end),
            Kind::DiskFull { .. } => self.afflict(&who, Affliction::DiskFull, occasion, end),
            Kind::Lie { ref only, .. } => {
                let lies = only.as_deref().map_or(Falsehoods::ALL, Falsehoods::of);
                self.afflict(&who, Affliction::Lying(lies), occasion, end);
            }
            Kind::Clock { offset, rate, .. } => self.afflict(&who, Affliction::Clock(offset, rate), occasion, end),
        }
        if let Some(again) = event.every.map(|every| self.now + every.0)
            && event.until.is_none_or(|until| again <= scenario.timed_from() + until.0)
        {
            self.plan_unless_settled(again, Task::Event { index, round: round + 1 });
        }
    }

    fn end_of(&self, event: &Event, from: Time) -> Time {
        event.lasts.map_or(Time::NEVER, |lasts| from + lasts.0).min(self.population.scenario().settles_at())
    }

    fn scatter(&mut self, who: &[PeerNo], over: Duration, event: &Event, occasion: Occasion) {
        for &peer in who {
            self.roster.remove(peer, None);
            self.roster[peer].process = Process::Absent;
            self.orders.extend([Order::Crash { peer, disk: DiskFate::UnsyncedLost }, Order::Vanish(peer)]);
            let away = over.mul_f64(dice::rng(occasion.0, "away", &[peer.0.into()]).f64());
            let back = (self.now + away).min(self.population.scenario().settles_at());
            self.plan(back, Task::Reappear(peer));
            let session = self.roster[peer].session;
            self.plan_unless_settled(self.end_of(event, back), Task::Depart { peer, session, goodbye: false });
        }
        who.iter().for_each(|peer| self.leave_crowd(*peer));
    }

    pub(super) fn crash(&mut self, peer: PeerNo, disk: DiskFate, end: Time) {
        self.roster[peer].process = match self.roster[peer].process {
            Process::Crashed { since, until } => Process::Crashed { since, until: until.max(end) },
            _ => Process::Crashed { since: self.now, until: end },
        };
        self.orders.push(Order::Crash { peer, disk });
        self.plan(end, Task::Restart(peer));
    }

    pub(super) fn restart(&mut self, peer: PeerNo) {
        if matches!(self.roster[peer].process, Process::Crashed { until, .. } if until <= self.now) {
            self.start(peer, Arrival::Restarted);
        }
    }

    fn pause(&mut self, peer: PeerNo, end: Time) {
        match self.roster[peer].process {
            Process::Running => self.orders.push(Order::Pause(peer)),
            Process::Paused { until } if until < end => {}
            _ => return,
        }
        self.roster[peer].process = Process::Paused { until: end };
        self.plan(end, Task::Resume(peer));
    }

    pub(super) fn resume(&mut self, peer: PeerNo) {
        if matches!(self.roster[peer].process, Process::Paused { until } if until <= self.now) {
            self.roster[peer].process = Process::Running;
            self.orders.push(Order::Resume(peer));
        }
    }

    fn cut(&mut self, cut: Cut, end: Time) {
        self.plan(end, Task::Mend(cut.id));
        self.orders.push(Order::Cut(cut));
    }

    fn afflict(&mut self, who: &[PeerNo], affliction: Affliction, occasion: Occasion, end: Time) {
        for &peer in who {
            self.roster[peer].afflictions.push((occasion, affliction));
            self.order_conditions(peer);
            self.plan(end, Task::Heal(peer, occasion));
        }
    }

    pub(super) fn heal(&mut self, peer: PeerNo, occasion: Occasion) {
        self.roster[peer].afflictions.retain(|(cause, _)| *cause != occasion);
        self.order_conditions(peer);
    }

    fn order_conditions(&mut self, peer: PeerNo) {
        let mut conditions = Conditions::sound(&self.population.traits(peer));
        let afflictions = &mut self.roster[peer].afflictions;
        // A degraded link must stay degraded when a crowd sets its rate.
        afflictions.sort_by_key(|(_, affliction)| !matches!(affliction, Affliction::Uplink(_)));
        for (_, affliction) in afflictions {
            match *affliction {
                Affliction::Uplink(mbit) => conditions.uplink_mbit = mbit,
                Affliction::Degraded(to) => conditions.degrade(&to),
                Affliction::Upload => conditions.upload = true,
                Affliction::Stall { until } => conditions.stalled_until = conditions.stalled_until.max(Some(until)),
                Affliction::DiskFull => conditions.disk_full = true,
                Affliction::Lying(lies) => conditions.lies = conditions.lies.union(lies),
                Affliction::Clock(offset, rate) => {
                    conditions.clock_offset.micros = conditions.clock_offset.micros.saturating_add(offset.micros);
                    conditions.clock_rate = rate;
                }
            }
        }
        self.orders.push(Order::Condition { peer, conditions });
    }

    /// Each crowd gets the least popular cell that no earlier one had.
    fn call_crowd(&mut self, players: u32, over: Duration, actions_per_s: Option<f64>) -> Crowd {
        let (index, ranked) = (self.crowds.len(), self.population.popularity().ranked());
        let crowd = Crowd {
            cell: ranked[ranked.len() - 1 - index % ranked.len()],
            actions_per_s: actions_per_s.unwrap_or(self.population.scenario().players.actions_per_s),
        };
        self.crowds.push(Some(crowd));
        self.latest_crowd = Some(crowd.cell);
        for at in spread(self.now, over, (players as usize).min(self.roster.members().len())) {
            self.plan_unless_settled(at, Task::Gather { crowd: index });
        }
        crowd
    }

    /// Sends one more player to a crowd.
    pub(super) fn gather(&mut self, index: usize) {
        let rng = &mut dice::rng(self.seed(), "crowd", &[index as u64, self.now.0]);
        if let Some(crowd) = self.crowds[index]
            && let Some(peer) = self.roster.draw(rng, |life| life.crowd.is_none() && !life.always_on)
        {
            self.roster[peer].crowd = Some(index);
            self.orders.push(Order::Gather { peer, crowd: Some(crowd) });
        }
    }

    pub(super) fn disperse(&mut self, index: usize, home_within: Option<Duration>) {
        let mut players = self.roster.members().to_vec();
        players.retain(|&peer| self.roster[peer].crowd.take_if(|crowd| *crowd == index).is_some());
        for (at, peer) in spread(self.now, home_within.unwrap_or_default(), players.len()).zip(players) {
            match home_within {
                Some(_) => self.plan_unless_settled(at, Task::GoHome(peer)),
                None => self.orders.push(Order::Gather { peer, crowd: None }),
            }
        }
        self.orders.extend(self.crowds[index].take().map(|crowd| Order::Dispersed(crowd.cell)));
    }

    /// Unless a later crowd has called the player meanwhile.
    pub(super) fn go_home(&mut self, peer: PeerNo) {
        if self.roster[peer].crowd.is_none() {
            self.orders.push(Order::GoHome(peer));
        }
    }
}

/// `count` moments, evenly over a span.
fn spread(from: Time, over: Duration, count: usize) -> impl Iterator<Item = Time> {
    (0..count).map(move |n| from + over.mul_f64(n as f64 / count as f64))
}
