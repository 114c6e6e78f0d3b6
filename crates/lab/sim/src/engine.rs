//! Steps every host through time, one window after another.
//!
//! A window is no longer than the least delay between two homes, so nothing sent within it can arrive within it, and
//! the hosts can run in any order or all at once. Each runs all its events of a window together, while its memory is
//! in the cache. Hosts are dealt into many more shards than there are threads, and idle threads steal shards, so one
//! busy coordinator does not hold the others up. Stretches in which nothing happens are skipped.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use peer::Effect;
use rayon::prelude::*;
use stage::{Path, PeerNo, Population};
use wire::Time;

use crate::calendar::Calendar;
use crate::host::{Context, Flight, Host, Mailbox, Network};

/// Fewer steps than this in a window are done sooner than other threads could be woken.
const WORTH_SHARING: usize = 200;
const SHARDS_PER_THREAD: usize = 8;
const LEAST_SHARD: usize = 32;

/// The hosts whose numbers leave one remainder.
#[repr(align(128))]
struct Shard {
    hosts: Vec<Host>,
    /// Each host's next timer, kept apart so that a quiet host is never touched.
    due: Vec<Time>,
    calendar: Calendar,
    /// The rest is scratch space.
    mail: Vec<Flight>,
    flights: BinaryHeap<Flight>,
    effects: Vec<Effect>,
}

/// What came of a window: how many steps it took, and when the next one is.
#[derive(Clone, Copy)]
struct Progress {
    steps: usize,
    next: Time,
}

impl Progress {
    const NONE: Self = Self { steps: 0, next: Time::NEVER };

    fn and(self, other: Self) -> Self {
        Self { steps: self.steps + other.steps, next: self.next.min(other.next) }
    }
}

impl Shard {
    fn new(window_us: u64) -> Self {
        let (calendar, flights) = (Calendar::new(window_us), BinaryHeap::new());
        Self { hosts: Vec::new(), due: Vec::new(), calendar, mail: Vec::new(), flights, effects: Vec::new() }
    }

    fn run(&mut self, index: usize, network: &Network, start: Time, end: Time) -> Progress {
        let Self { hosts, due, calendar, mail, flights, effects } = self;
        // Other shards may be adding to the mailbox already. What they add is for a later window either way.
        std::mem::swap(mail, &mut network.mailboxes[index].0.lock().expect("no panic"));
        mail.drain(..).for_each(|flight| calendar.file(flight));
        calendar.take(end, mail);
        mail.sort_unstable_by_key(|flight| Reverse(flight.to.peer));

        let mut context = Context { now: start, network, first_arrival: Time::NEVER, effects };
        let mut progress = Progress::NONE;
        let numbers = (index..).step_by(network.mailboxes.len());
        for ((host, due), number) in hosts.iter_mut().zip(due).zip(numbers) {
            flights.extend(std::iter::from_fn(|| mail.pop_if(|flight| flight.to.peer.index() == number)));
            let mut steps = 0;
            if *due < end || !flights.is_empty() {
                context.now = start;
                (steps, *due) = host.run(&mut context, flights, end);
                flights.drain().for_each(|flight| calendar.file(flight));
            }
            progress = progress.and(Progress { steps, next: *due });
        }
        progress.and(Progress { steps: 0, next: context.first_arrival.min(calendar.next_at()) })
    }
}

pub struct Engine {
    pub network: Network,
    shards: Vec<Shard>,
    window_us: u64,
    now: Time,
    last: Progress,
    steps: u64,
}

/// Freeing a large world takes one thread many seconds.
impl Drop for Engine {
    fn drop(&mut self) {
        self.shards.par_drain(..).for_each(drop);
    }
}

impl Engine {
    pub fn new(population: &Population) -> Self {
        let peers = population.scenario().peers.online as usize;
        let shards = (peers / LEAST_SHARD).clamp(1, rayon::current_num_threads() * SHARDS_PER_THREAD);
        let window_us = Path::least_delay(population).as_micros() as u64;
        Self {
            network: Network { mailboxes: (0..shards).map(|_| Mailbox::default()).collect(), ..Network::default() },
            shards: (0..shards).map(|_| Shard::new(window_us)).collect(),
            window_us,
            now: Time(0),
            last: Progress::NONE,
            steps: 0,
        }
    }

    /// All that comes before this has happened.
    pub fn now(&self) -> Time {
        self.now
    }

    /// How many times a host has been woken.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    pub fn len(&self) -> usize {
        self.network.ids.len()
    }

    /// Makes homes for all peers up to this one.
    pub fn grow_to(&mut self, population: &Population, last: PeerNo) {
        let new = (self.len() as u32..last.0 + 1).map(PeerNo).collect::<Vec<_>>();
        let ids: Vec<_> = new.par_iter().with_min_len(LEAST_SHARD).map(|no| population.identity(*no).id()).collect();
        for (no, id) in new.into_iter().zip(ids) {
            self.network.ids.push(id);
            self.network.places.push(population.traits(no).place);
            self.network.numbers.insert(id, no);
            let shard = self.place_of(no).0;
            self.shards[shard].hosts.push(Host::new(population, no, id));
            self.shards[shard].due.push(Time::NEVER);
        }
    }

    pub fn host(&self, peer: PeerNo) -> &Host {
        let (shard, place) = self.place_of(peer);
        &self.shards[shard].hosts[place]
    }

    /// Does something to one host, now.
    pub fn with<T>(&mut self, peer: PeerNo, deed: impl FnOnce(&mut Host, &mut Context) -> T) -> T {
        let (shard, place) = self.place_of(peer);
        let Shard { hosts, due, effects, .. } = &mut self.shards[shard];
        let mut context = Context { now: self.now, network: &self.network, first_arrival: Time::NEVER, effects };
        let result = deed(&mut hosts[place], &mut context);
        due[place] = hosts[place].next_timer();
        self.last.next = self.last.next.min(due[place]).min(context.first_arrival);
        result
    }

    /// Does something to every host, now. The results come in no particular order.
    pub fn with_all<T: Send>(&mut self, deed: impl Fn(&mut Host, &mut Context) -> Option<T> + Sync) -> Vec<T> {
        let (now, network) = (self.now, &self.network);
        self.last.next = now;
        let each = self.shards.par_iter_mut().with_max_len(1).flat_map_iter(|Shard { hosts, due, effects, .. }| {
            let (deed, mut context) = (&deed, Context { now, network, first_arrival: Time::NEVER, effects });
            hosts.iter_mut().zip(due).filter_map(move |(host, due)| {
                let result = deed(host, &mut context);
                *due = host.next_timer();
                result
            })
        });
        each.collect()
    }

    pub fn run_to(&mut self, end: Time) {
        if self.shards.len() > 1 {
            // From inside the pool, so that each window does not have to be handed in from outside.
            rayon::scope(|_| self.run_windows(end));
        } else {
            self.run_windows(end);
        }
    }

    fn run_windows(&mut self, end: Time) {
        while self.last.next.max(self.now) < end {
            let start = self.last.next.max(self.now);
            self.now = end.min(Time((start.0 / self.window_us + 1) * self.window_us));
            let run = |(index, shard): (usize, &mut Shard)| shard.run(index, &self.network, start, self.now);
            self.last = if self.shards.len() == 1 || self.last.steps < WORTH_SHARING {
                self.shards.iter_mut().enumerate().map(run).fold(Progress::NONE, Progress::and)
            } else {
                let shards = self.shards.par_iter_mut().enumerate().with_max_len(1);
                shards.map(run).reduce(|| Progress::NONE, Progress::and)
            };
            self.steps += self.last.steps as u64;
        }
        self.now = self.now.max(end);
    }

    fn place_of(&self, peer: PeerNo) -> (usize, usize) {
        (peer.index() % self.shards.len(), peer.index() / self.shards.len())
    }
}
