//! Steps every host through time, one window after another.
//!
//! A window is no longer than the least delay between two homes, so nothing sent within it can arrive within it, and
//! the hosts can run in any order or all at once. Each runs all its events of a window together, while its memory is
//! in the cache. Hosts are dealt into many more shards than there are threads, which a [gang](crate::gang) works
//! through. Stretches in which nothing happens are skipped.

use std::ops::Range;

use rayon::prelude::*;
use stage::{Path, PeerNo, Population};
use wire::Time;

use crate::gang;
use crate::host::{Context, Host, Network};
use crate::shard::{Mailbox, Progress, Shard, Window};

/// Fewer steps than this in a window are done sooner than other threads could be woken.
const WORTH_SHARING: usize = 200;
const SHARDS_PER_THREAD: usize = 8;
const LEAST_SHARD: usize = 12;

pub struct Engine {
    pub network: Network,
    shards: Vec<Shard>,
    /// One for each shard.
    mailboxes: Vec<Mailbox>,
    pace: Pace,
}

/// Where the windows fall, and what came of the last ones.
struct Pace {
    window_us: u64,
    now: Time,
    last: Progress,
    /// The most steps that a window has lately had. One that an order cuts short says little about the next.
    busy: usize,
    steps: u64,
}

impl Pace {
    /// The next window in which anything happens, if it begins before `end`.
    fn next(&self, end: Time) -> Option<Range<Time>> {
        let start = self.last.next.max(self.now);
        (start < end).then(|| start..end.min(Time((start.0 / self.window_us + 1) * self.window_us)))
    }

    fn passed(&mut self, window: &Window, progress: Progress) {
        (self.now, self.last) = (window.end, progress);
        self.busy = progress.steps.max(self.busy / 2);
        self.steps += progress.steps as u64;
    }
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
        let threads = rayon::current_num_threads();
        let shards = (peers / LEAST_SHARD).clamp(1, if threads == 1 { 1 } else { threads * SHARDS_PER_THREAD });
        let window_us = Path::least_delay(population).as_micros() as u64;
        Self {
            network: Network::default(),
            mailboxes: (0..shards).map(|_| Mailbox::default()).collect(),
            shards: (0..shards).map(|index| Shard::new(index, window_us)).collect(),
            pace: Pace { window_us, now: Time(0), last: Progress::NONE, busy: 0, steps: 0 },
        }
    }

    /// All that comes before this has happened.
    pub fn now(&self) -> Time {
        self.pace.now
    }

    /// How many times a host has been woken.
    pub fn steps(&self) -> u64 {
        self.pace.steps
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
        let shard = &mut self.shards[shard];
        let mut context = Context { now: self.pace.now, network: &self.network, scratch: &mut shard.scratch };
        let result = deed(&mut shard.hosts[place], &mut context);
        shard.due[place] = shard.hosts[place].next_timer();
        self.pace.last.next = self.pace.last.next.min(shard.due[place]).min(shard.post(&self.mailboxes));
        result
    }

    /// Does something to every host, now. The results come in no particular order.
    pub fn with_all<T: Send>(&mut self, deed: impl Fn(&mut Host, &mut Context) -> Option<T> + Sync) -> Vec<T> {
        let (now, network, mailboxes) = (self.pace.now, &self.network, &self.mailboxes);
        self.pace.last.next = now;
        let results = self.shards.par_iter_mut().flat_map_iter(|shard| {
            let mut results = Vec::new();
            for place in 0..shard.hosts.len() {
                let host = &mut shard.hosts[place];
                results.extend(deed(host, &mut Context { now, network, scratch: &mut shard.scratch }));
                shard.due[place] = host.next_timer();
                shard.post(mailboxes);
            }
            results
        });
        results.collect()
    }

    pub fn run_to(&mut self, end: Time) {
        let Self { network, shards, mailboxes, pace } = self;
        let window = |span: Range<Time>| Window { network, mailboxes, start: span.start, end: span.end };
        while let Some(first) = pace.next(end).map(window) {
            if shards.len() == 1 || pace.busy < WORTH_SHARING {
                let progress = shards.iter_mut().map(|shard| shard.run(&first)).fold(Progress::NONE, Progress::and);
                pace.passed(&first, progress);
            } else {
                gang::muster(shards, |gang| {
                    while let Some(window) = pace.next(end).filter(|_| pace.busy >= WORTH_SHARING).map(window) {
                        pace.passed(&window, gang.run(window));
                    }
                });
            }
        }
        pace.now = pace.now.max(end);
    }

    fn place_of(&self, peer: PeerNo) -> (usize, usize) {
        (peer.index() % self.shards.len(), peer.index() / self.shards.len())
    }
}
