//! The hosts whose numbers leave one remainder, and how they get through a window.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Mutex;

use wire::{Time, prefetch, prefetch_spare};

use crate::calendar::Calendar;
use crate::host::{Arrival, Context, Flight, Host, Network, Scratch, Turn, anticipate};

/// The memory of so many hosts is fetched together.
const AHEAD: usize = 8;
/// A world smaller than this stays in the cache by itself.
const WORTH_ANTICIPATING: usize = 100;

/// What other shards have sent to one. On cache lines of its own, since all threads write to all of them.
#[derive(Default)]
#[repr(align(128))]
pub struct Mailbox(Mutex<Vec<Flight>>);

#[derive(Clone, Copy)]
pub struct Window<'a> {
    pub network: &'a Network,
    pub mailboxes: &'a [Mailbox],
    pub start: Time,
    pub end: Time,
}

/// What came of a window: how many steps it took, and when the next one is.
#[derive(Clone, Copy)]
pub struct Progress {
    pub steps: usize,
    pub next: Time,
}

impl Progress {
    pub const NONE: Self = Self { steps: 0, next: Time::NEVER };

    pub fn and(self, other: Self) -> Self {
        Self { steps: self.steps + other.steps, next: self.next.min(other.next) }
    }
}

#[repr(align(128))]
pub struct Shard {
    index: usize,
    pub hosts: Vec<Host>,
    /// Each host's next timer, kept apart so that a quiet host is never touched.
    pub due: Vec<Time>,
    calendar: Calendar,
    pub scratch: Scratch,
    /// The rest lasts for one window: its flights, each one's host and place in the order of the hosts, and the hosts
    /// that have something to do, each with its part of that order.
    flights: Vec<Flight>,
    order: Vec<(u32, u32)>,
    turns: Vec<(usize, Range<usize>)>,
}

impl Shard {
    pub fn new(index: usize, window_us: u64) -> Self {
        let (hosts, due, flights, order, turns, scratch) = Default::default();
        Self { index, hosts, due, calendar: Calendar::new(window_us), scratch, flights, order, turns }
    }

    pub fn run(&mut self, window: &Window) -> Progress {
        let Window { network, mailboxes, start, end } = *window;
        self.collect_flights(window);
        let mut progress = Progress { steps: 0, next: self.line_up(mailboxes.len(), end) };
        for first in (0..self.turns.len()).step_by(AHEAD) {
            let Self { hosts, due, calendar, scratch, flights, order, turns, .. } = self;
            let turns = &turns[first..turns.len().min(first + AHEAD)];
            let flights_of = |part: &Range<usize>| order[part.clone()].iter().map(|(_, n)| &flights[*n as usize]);
            if network.ids.len() >= WORTH_ANTICIPATING {
                let turns = turns.iter().map(|(place, part)| Turn { host: &hosts[*place], flights: flights_of(part) });
                anticipate(turns, network, end);
            }
            for (place, part) in turns {
                let arrival = |&(_, n): &(u32, u32)| Reverse(Arrival::of(&flights[n as usize], n));
                order[part.clone()].iter().for_each(|entry| scratch.arrivals.push(arrival(entry)));
                let (steps, next) = hosts[*place].run(&mut Context { now: start, network, scratch }, flights, end);
                for Reverse(Arrival { at, leg, flight, .. }) in scratch.arrivals.drain() {
                    calendar.file(Flight { at, leg, ..flights[flight as usize].clone() });
                }
                (due[*place], progress) = (next, progress.and(Progress { steps, next }));
            }
            progress.next = progress.next.min(self.post(mailboxes));
        }
        self.flights.clear();
        progress.and(Progress { steps: 0, next: self.calendar.next_at() })
    }

    /// Passes on what this shard's hosts have sent, and says when the first of it arrives.
    pub fn post(&mut self, mailboxes: &[Mailbox]) -> Time {
        let shard_of = |flight: &Flight| flight.to.peer.index() % mailboxes.len();
        let mut first = Time::NEVER;
        let far = self.scratch.sent.iter().map(shard_of).filter(|shard| *shard != self.index);
        far.clone().for_each(|shard| prefetch(&mailboxes[shard].0));
        // Letting go of a lock waits for all writes, so without this each flight would wait for memory by itself.
        far.for_each(|shard| prefetch_spare(&mailboxes[shard].0.lock().expect("no panic")));
        for flight in self.scratch.sent.drain(..) {
            first = first.min(flight.at);
            match shard_of(&flight) {
                own if own == self.index => self.calendar.file(flight),
                other => mailboxes[other].0.lock().expect("no panic").push(flight),
            }
        }
        first
    }

    fn collect_flights(&mut self, window: &Window) {
        // Other shards may be adding to the mailbox already. What they add is for a later window either way.
        std::mem::swap(&mut self.flights, &mut window.mailboxes[self.index].0.lock().expect("no panic"));
        self.flights.drain(..).for_each(|flight| self.calendar.file(flight));
        self.calendar.take(window.end, &mut self.flights);
    }

    /// Finds the hosts that have something to do before `end`, and says when the first of the others will.
    fn line_up(&mut self, shards: usize, end: Time) -> Time {
        let Self { due, flights, order, turns, .. } = self;
        order.clear();
        order.extend(flights.iter().zip(0..).map(|(flight, n)| (flight.to.peer.0 / shards as u32, n)));
        order.sort_unstable_by_key(|(place, _)| *place);
        turns.clear();
        let (mut taken, mut next) = (0, Time::NEVER);
        for (place, &due) in due.iter().enumerate() {
            let count = order[taken..].iter().take_while(|(to, _)| *to as usize == place).count();
            if due < end || count > 0 {
                turns.push((place, taken..taken + count));
                taken += count;
            } else {
                next = next.min(due);
            }
        }
        next
    }
}
