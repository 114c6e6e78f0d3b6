//! The queries in flight, and how long to wait for them.

use std::time::Duration;

use wire::{CellId, Contact, PeerId, Time};

use crate::message::Nonce;
use crate::{Key, LookupId, Message};

/// Before anything is measured: a handshake and a query across a continent.
const FIRST_GUESS: Duration = Duration::from_millis(150);
/// Answers over warm connections must not make every handshake look slow.
const MIN_PATIENCE: Duration = Duration::from_millis(150);
const MAX_PATIENCE: Duration = Duration::from_secs(2);
/// A slow query is given up after this and twice the patience more: time to recover a lost handshake packet.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Lookup(LookupId),
    /// Is this contact of the table alive, and whom does it know for the gaps?
    Check,
    /// Is this peer, which another named and the table wants, alive?
    Meet,
    /// Is this absent contact back?
    Retry,
    /// What does this neighbour have for the address book?
    Addresses,
    /// Is anybody at this address from the book?
    Book,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Fresh,
    /// Sent a second time. Nothing waits for it, but its answer still counts.
    Slow,
    Failed,
}

#[derive(Clone, Copy)]
pub(crate) struct Query {
    pub nonce: Nonce,
    pub to: Contact,
    pub key: Key,
    pub cell: Option<CellId>,
    pub takes_directions: bool,
    pub purpose: Purpose,
    pub stage: Stage,
    pub sent: Time,
    pub due: Time,
}

impl Query {
    pub fn message<V>(&self) -> Message<V> {
        let Self { nonce, key, cell, takes_directions, .. } = *self;
        match self.purpose {
            Purpose::Addresses => Message::Addresses { nonce },
            _ => Message::Query { nonce, key, cell, takes_directions },
        }
    }
}

pub(crate) struct Queries {
    open: Vec<Query>,
    earliest: Time,
    /// How long queries wait for this peer's own uplink, which is no fault of those who are asked.
    pub delay: Duration,
    /// TCP's estimator, over all peers at once: most are asked only once, so there is nothing to know about each.
    mean: Duration,
    deviation: Duration,
}

impl Queries {
    pub fn new() -> Self {
        Self {
            open: Vec::new(),
            earliest: Time::NEVER,
            delay: Duration::ZERO,
            mean: FIRST_GUESS,
            deviation: FIRST_GUESS / 2,
        }
    }

    pub fn open(&self) -> &[Query] {
        &self.open
    }

    pub fn next_due(&self) -> Time {
        if self.open.is_empty() { Time::NEVER } else { self.earliest + self.delay }
    }

    /// How long an answer may take before its query is slow.
    pub fn patience(&self) -> Duration {
        (self.mean + 3 * self.deviation).clamp(MIN_PATIENCE, MAX_PATIENCE)
    }

    pub fn add(&mut self, query: Query) {
        self.earliest = self.earliest.min(query.due);
        self.open.push(query);
    }

    /// Closes the query that this answers, if there is one.
    pub fn answered(&mut self, now: Time, from: PeerId, nonce: Nonce) -> Option<Query> {
        let place = self.open.iter().position(|query| query.nonce == nonce && query.to.id == from)?;
        let query = self.open.swap_remove(place);
        // One straggler says little about the next peer.
        let took = (now - query.sent).min(self.patience());
        self.deviation = (7 * self.deviation + self.mean.abs_diff(took)) / 8;
        self.mean = (7 * self.mean + took) / 8;
        self.tidy();
        Some(query)
    }

    /// Moves each query that is due to its next stage, and returns them.
    pub fn overdue(&mut self, now: Time) -> Vec<Query> {
        let mut overdue = Vec::new();
        let give_up = now + GRACE + 2 * self.patience();
        self.open.retain_mut(|query| {
            if query.due + self.delay <= now {
                query.stage = if query.stage == Stage::Fresh { Stage::Slow } else { Stage::Failed };
                query.due = give_up;
                overdue.push(*query);
            }
            query.stage != Stage::Failed
        });
        self.tidy();
        overdue
    }

    fn tidy(&mut self) {
        self.earliest = self.open.iter().map(|query| query.due).min().unwrap_or(Time::NEVER);
        if self.open.is_empty() {
            self.open.shrink_to(4);
        }
    }
}
