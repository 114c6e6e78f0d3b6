//! The queue at the door, for a wave of newcomers that is faster than the world can take in.
//!
//! Applicants draw numbers, and the numbers are called at a steady rate. Each keeps its own signed ticket, so the queue is two
//! counters however long it is, and the next coordinator learns both from the first ticket that it is shown.

use std::time::Duration;

use wire::{Bytes, CellId, PeerId, Time, encode};

use crate::message::{Ticket, Turn};
use crate::net::Net;

/// Joins a second that even a few peers bear, and one more for every so many online. See `journal/the-door.md`.
const RATE: (u32, u32) = (16, 10);
/// What each of those joins takes of this coordinator's uplink, which is to leave three quarters of it to the game.
const KBIT_EACH: u32 = 150;
/// So many numbers may be called before anybody has drawn them: friends who start together never wait.
const BURST: u32 = 32;
/// Several times the longest that an applicant stays away.
const TICKET_LASTS: Duration = Duration::from_secs(300);
const PURPOSE: &str = "driftmoor place in the queue";

pub(super) struct Queue {
    called: u32,
    issued: u32,
    called_at: Time,
}

impl Queue {
    pub fn new(now: Time) -> Self {
        Self { called: BURST, issued: 0, called_at: now }
    }

    /// Whether a new one would be no different.
    pub fn is_idle(&self) -> bool {
        self.called >= self.issued.saturating_add(BURST)
    }

    /// Calls the numbers that are due, and returns when to look again.
    pub fn tend(&mut self, net: &Net) -> Time {
        if self.is_idle() {
            self.called_at = net.now;
            return Time::NEVER;
        }
        let gap = Duration::from_secs(1) / rate(net);
        let due = (net.now - self.called_at).div_duration_f64(gap) as u32;
        self.called = self.called.saturating_add(due).min(self.issued.saturating_add(BURST));
        self.called_at += gap * due;
        net.now + Duration::from_secs(1)
    }

    /// Returns the applicant's new ticket, unless it is its turn. `ticket` claims to be from a member of the cell's group.
    pub fn join(&mut self, net: &Net, cell: CellId, applicant: PeerId, ticket: Option<Ticket>) -> Option<Ticket> {
        self.tend(net);
        let (date, text) =
            (net.date().as_secs(), |turn: &Turn| -> Bytes { encode(&(net.world, cell, applicant, turn)) });
        let is_good = |it: &Ticket| {
            it.turn.date.abs_diff(date) < TICKET_LASTS.as_secs()
                && it.by.signed(PURPOSE, &text(&it.turn), &it.signature)
        };
        let number = match ticket.filter(is_good) {
            Some(Ticket { turn, .. }) => {
                (self.called, self.issued) = (self.called.max(turn.called), self.issued.max(turn.issued));
                turn.number
            }
            None => {
                self.issued = self.issued.saturating_add(1);
                self.issued - 1
            }
        };
        let turn = Turn { number, called: self.called, issued: self.issued, rate: rate(net), date };
        (number >= self.called).then(|| Ticket {
            turn,
            by: net.me.id,
            signature: net.identity.sign(PURPOSE, &text(&turn)),
        })
    }
}

fn rate(net: &Net) -> u32 {
    let by_world = RATE.0.saturating_add(u32::try_from(net.overlay.population()).unwrap_or(u32::MAX) / RATE.1);
    by_world.min((net.links.own_vitals().uplink_kbit / KBIT_EACH).max(RATE.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: CellId = CellId(0);

    fn wave(net: &Net, queue: &mut Queue, keys: std::ops::Range<u8>) -> Vec<(PeerId, Ticket)> {
        keys.map(|it| PeerId([it; 32])).filter_map(|it| Some((it, queue.join(net, CELL, it, None)?))).collect()
    }

    #[test]
    fn applicants_get_in_by_the_order_in_which_they_came_whoever_coordinates_and_whoever_asks_first() {
        let mut net = Net::of_a_lone_peer();
        let waiting = wave(&net, &mut Queue::new(net.now), 0..100);
        assert_eq!(waiting.len(), 100 - BURST as usize);

        let (mut successor, (last, ticket)) = (Queue::new(net.now), waiting[waiting.len() - 1]);
        assert!(successor.join(&net, CELL, last, Some(ticket)).is_some());
        let all = [waiting, wave(&net, &mut successor, 100..110)].concat();
        net.now += Duration::from_secs(1);
        let is_in = |&&(it, ticket): &&(PeerId, Ticket)| successor.join(&net, CELL, it, Some(ticket)).is_none();
        let admitted = Vec::from_iter(all.iter().rev().filter(is_in).map(|(it, _)| *it));
        assert!(admitted.iter().rev().eq(all[..RATE.0 as usize].iter().map(|(it, _)| it)));
    }

    #[test]
    fn a_ticket_that_is_borrowed_or_altered_leads_to_the_back() {
        let net = Net::of_a_lone_peer();
        let mut queue = Queue::new(net.now);
        let (first, ticket) = wave(&net, &mut queue, 0..50)[0];
        let altered = Ticket { turn: Turn { number: 0, ..ticket.turn }, ..ticket };
        let tries = [(PeerId([99; 32]), ticket), (first, altered)];
        assert_eq!(tries.map(|(it, ticket)| queue.join(&net, CELL, it, Some(ticket)).unwrap().turn.number), [50, 51]);
    }
}
