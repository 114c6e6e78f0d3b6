//! Keeps the table true: checks the quiet, fills the gaps and retries the absent.
//!
//! All of it runs at a slow, steady pace, and speeds up only on evidence. A check that fails earns more checks, and an
//! absent contact that returns earns more retries. Either chain dies out at once under ordinary churn, and sweeps the
//! whole table in seconds when much of it has changed.

use std::time::Duration;

use serde::Serialize;
use wire::{Contact, PeerId, Rng, Time};

use crate::address_book::Bookmark;
use crate::queries::{Purpose, Query};
use crate::table::{Entry, NEIGHBOURS};
use crate::{Distance, Key, Overlay};

/// One check and one retry in each round. With their handshakes they are most of the cost of upkeep.
const ROUND: Duration = Duration::from_secs(7);
/// The checks that a failed check earns. They multiply when over a third of the table is dead.
const CHECKS_EARNED: usize = 3;
/// The retries that a return earns. They multiply when over half of the absent are back.
const RETRIES_EARNED: usize = 2;
/// Neighbours are checked this many times as often as the rest: every lookup nearby ends among them.
const NEIGHBOUR_URGENCY: u32 = 3;
/// So many returns within a round or two mean that the network has healed, and the neighbours may have changed.
const RETURNS_TO_REJOIN: u32 = 2;
/// Upkeep's queries in flight, which bounds its bursts.
const MAX_IN_FLIGHT: usize = 16;
/// Retries in flight, with those of addresses that were found by other means.
const MAX_RETRIES: usize = 4 * MAX_IN_FLIGHT;
/// The peers to meet from one answer. Each of their answers names more.
const MAX_MET: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Joining,
    /// The last attempt to join reached nobody.
    Alone,
    Joined,
}

pub(crate) struct Upkeep {
    standing: Standing,
    pub has_ever_joined: bool,
    next_round: Time,
    /// Absent contacts that came back. It is halved in each round.
    returns: u32,
    /// Those of this round. One that is saying goodbye answers and is lost again at once, and must not earn retries every time.
    returned: Vec<PeerId>,
    pub bookmark: Bookmark,
}

impl Upkeep {
    pub fn new(now: Time, rng: &mut Rng) -> Self {
        // Peers that start together must not stay in step.
        let next_round = now + ROUND * rng.u32(1..=1000) / 1000;
        Self {
            standing: Standing::Joining,
            has_ever_joined: false,
            next_round,
            returns: 0,
            returned: Vec::new(),
            bookmark: Bookmark::default(),
        }
    }

    pub fn next_due(&self) -> Time {
        self.next_round
    }

    pub fn has_joined(&self) -> bool {
        self.standing == Standing::Joined
    }
}

impl<V: Serialize> Overlay<V> {
    pub(crate) fn keep_up(&mut self, now: Time) {
        if now < self.upkeep.next_round {
            return;
        }
        self.upkeep.next_round = now + ROUND;
        if self.upkeep.returns >= RETURNS_TO_REJOIN {
            self.upkeep.returns = 0;
            self.join(now);
        }
        self.upkeep.returns /= 2;
        self.upkeep.returned = Vec::new();
        self.check(now, 1);
        // A peer that knows nobody has nothing else to spend its packets on.
        self.retry(now, if self.is_empty() { MAX_IN_FLIGHT / 2 } else { 1 });
        self.turn_page(now);
    }

    /// A lookup of this peer's own key has ended.
    pub(crate) fn settle_in(&mut self, now: Time, answers: usize) {
        let had_joined = self.upkeep.has_joined();
        self.upkeep.standing = if answers == 0 { Standing::Alone } else { Standing::Joined };
        self.upkeep.has_ever_joined |= self.upkeep.has_joined();
        if self.upkeep.has_joined() && !had_joined && self.radius().is_none() && !self.address_book().is_empty() {
            self.open_book(now);
        }
        self.check(now, self.table.gaps().count().div_ceil(8));
        self.ask_for_addresses(now);
    }

    /// A peer has spoken.
    pub(crate) fn welcome(&mut self, now: Time, peer: PeerId) {
        if self.table.take_absent(peer) && !self.upkeep.returned.contains(&peer) {
            self.upkeep.returned.push(peer);
            self.upkeep.returns = self.upkeep.returns.saturating_add(1);
            self.retry(now, RETRIES_EARNED);
        }
        if self.upkeep.standing == Standing::Alone {
            self.upkeep.standing = Standing::Joining;
            self.join(now);
        }
    }

    /// Asks a contact that was found by other means, and says whether it did. Nothing is remembered unless it answers.
    pub fn introduce(&mut self, now: Time, contact: Contact) -> bool {
        // Upkeep may have used up its own queries on the dead addresses that this one replaces.
        let open = self.queries.open();
        let has_room = open.iter().filter(|query| query.purpose == Purpose::Retry).count() < MAX_RETRIES;
        let is_new = contact.id != self.table.me && !self.is_in_touch(contact.id);
        let asks = is_new && has_room && open.iter().all(|query| query.to != contact);
        if asks {
            self.ask(now, contact, self.table.key, None, Purpose::Retry);
        }
        asks
    }

    /// Whether the peer is believed to be alive, on more than the word of the last run.
    pub fn is_in_touch(&self, peer: PeerId) -> bool {
        self.upkeep.has_joined() && self.table.get(peer).is_some()
    }

    /// A query has failed.
    pub(crate) fn mourn(&mut self, now: Time, query: Query) {
        match self.table.get(query.to.id) {
            // It has spoken since, or the address was hearsay.
            Some(entry) if entry.checked > query.sent || entry.contact != query.to => {}
            Some(_) => {
                self.table.evict(query.to.id, &mut self.rng);
                self.check(now, if query.purpose == Purpose::Check { CHECKS_EARNED } else { 0 });
            }
            // Others will go on naming a peer that only this one cannot reach.
            None if query.purpose == Purpose::Meet => self.table.add_absent(query.to, &mut self.rng),
            None => {}
        }
        self.try_book(now);
    }

    /// Asks those of `named` that the table wants to speak for themselves.
    pub(crate) fn meet(&mut self, now: Time, named: &[Contact]) {
        let mut met = 0;
        for &contact in named {
            let distance = self.table.distance_to(contact.id);
            if met < MAX_MET
                && !self.is_holding_back()
                && (self.table.wants(distance)
                    || contact.via.is_none() && self.table.hidden_in_slot_of(distance).is_some())
                && !self.table.absent().contains(&contact)
                && !self.is_meeting_a_rival(distance)
                && self.may_ask(contact)
                && self.table.admission.has_room(contact, self.table.entries().iter().map(|entry| entry.contact))
            {
                self.ask(now, contact, self.question_for(distance), None, Purpose::Meet);
                met += 1;
            }
        }
    }

    fn is_meeting_a_rival(&self, distance: Distance) -> bool {
        let mut meetings = self.queries.open().iter().filter(|query| query.purpose == Purpose::Meet);
        !self.table.is_near(distance) && meetings.any(|it| self.table.distance_to(it.to.id).slot() == distance.slot())
    }

    fn check(&mut self, now: Time, count: usize) {
        for _ in 0..count {
            let urgency = |(rank, entry): &(usize, &Entry)| {
                (now - entry.checked) * if *rank < NEIGHBOURS { NEIGHBOUR_URGENCY } else { 1 }
            };
            let Some((_, &entry)) = self.table.entries().iter().enumerate().max_by_key(urgency) else { return };
            if !self.may_ask(entry.contact) {
                return;
            }
            self.table.insert(entry.contact, now);
            self.ask(now, entry.contact, self.question_for(entry.distance), None, Purpose::Check);
        }
    }

    fn retry(&mut self, now: Time, count: usize) {
        for _ in 0..count {
            if let Some(contact) = self.table.next_absent().filter(|&contact| self.may_ask(contact)) {
                self.ask(now, contact, self.table.key, None, Purpose::Retry);
            }
        }
    }

    fn may_ask(&self, contact: Contact) -> bool {
        let open = self.queries.open();
        open.iter().filter(|query| !matches!(query.purpose, Purpose::Lookup(_) | Purpose::Book)).count() < MAX_IN_FLIGHT
            && open.iter().all(|query| query.to != contact)
    }

    /// The most useful key to ask of the peer at `distance`. A neighbour knows other neighbours. Any other peer knows
    /// its own part of the space best, and the parts beyond it as well as this peer ought to.
    fn question_for(&self, distance: Distance) -> Key {
        let mut gaps = self.table.gaps().filter(|gap| gap.0.depth() <= distance.depth());
        match gaps.next() {
            Some(gap) if !self.table.is_near(distance) => self.table.key.at(gap.0),
            _ => self.table.key,
        }
    }
}
