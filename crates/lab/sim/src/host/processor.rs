//! A processor that is short of time. A peer runs in turns, and its inputs wait while it has used more than its share.
//!
//! `live` holds a real process to its share in the same way, in `shim.c`.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::{Flight, costs};

/// A peer that has used less than its share may use this much of it at once.
const SAVED_UP: Duration = Duration::from_millis(200);
/// One that has used it all waits at least so long for its next turn, as under a busy scheduler.
const BETWEEN_TURNS: Duration = Duration::from_millis(50);
/// Small datagrams that fit a real peer's socket.
const MOST_UNREAD: usize = 2048;
/// As in a real peer's event loop.
const READ_IN_A_TURN: usize = 512;

#[derive(Default)]
pub struct Processor {
    /// How much of one core the peer has, if that is limited.
    pub cores: Option<f64>,
    /// What a datagram takes on top of that, for a script that starves a peer.
    pub per_datagram: Duration,
    /// Since the meter was last read. It is counted only while `cores` is limited.
    pub used: Duration,
    /// All that it has read or sent.
    pub datagrams: u64,
    spent_until: Time,
    next_turn: Time,
    unread: VecDeque<Flight>,
}

impl Processor {
    pub fn charge_datagram(&mut self, now: Time) {
        self.datagrams += 1;
        self.charge_exercise(now, 1);
    }

    pub fn charge_exercise(&mut self, now: Time, datagrams: u32) {
        self.spent_until = self.spent_until.max(now) + self.per_datagram * datagrams;
        self.charge(now, costs::DATAGRAM * datagrams);
    }

    pub fn charge(&mut self, now: Time, cost: Duration) {
        if let Some(cores) = self.cores {
            self.used += cost;
            self.spent_until = self.spent_until.max(now) + cost.div_f64(cores);
        }
    }

    pub fn end_turn(&mut self, now: Time) {
        if self.spent_until > now + SAVED_UP {
            self.next_turn = now + (self.spent_until - now - SAVED_UP) + BETWEEN_TURNS;
        }
    }

    pub fn may_run(&self, now: Time) -> bool {
        self.next_turn <= now
    }

    /// When a peer runs whose own next timer is `due`.
    pub fn next_turn(&self, due: Time) -> Time {
        if self.unread.is_empty() { due.max(self.next_turn) } else { self.next_turn }
    }

    /// Says whether the datagram must wait for a turn. It is lost if too many do.
    pub fn keeps(&mut self, now: Time, flight: &Flight) -> bool {
        let waits = !self.may_run(now) || !self.unread.is_empty();
        self.unread.extend((waits && self.unread.len() < MOST_UNREAD).then(|| flight.clone()));
        waits
    }

    /// Those that have waited, as far as this turn reads them.
    pub fn read(&mut self, now: Time) -> Vec<Flight> {
        let count = if self.may_run(now) { self.unread.len().min(READ_IN_A_TURN) } else { 0 };
        self.unread.drain(..count).collect()
    }

    pub fn forget_unread(&mut self) {
        self.unread.clear();
    }
}
