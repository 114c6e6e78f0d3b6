//! Steps every host through time, one window after another.
//!
//! A window is no longer than the least delay between two homes, so nothing sent within it can arrive within it, and
//! the hosts can run in any order or all at once. Each runs all its events of a window together, while its memory is
//! in the cache. Hosts are dealt into many more shards than there are threads. Each thread has the same shards every
//! time, so that memory is mostly freed by the thread that allocated it, but one that has done its own takes the
//! others', so one busy coordinator holds nobody up. Stretches in which nothing happens are skipped.

use std::sync::Mutex;

use rayon::prelude::*;
use stage::{Path, PeerNo, Population};
use wire::Time;

use crate::host::{Context, Host, Network};
use crate::shard::{Mailbox, Progress, Shard, Window};

/// Fewer steps than this in a window are done sooner than other threads could be woken.
const WORTH_SHARING: usize = 200;
const SHARDS_PER_THREAD: usize = 8;
const LEAST_SHARD: usize = 32;

pub struct Engine {
    pub network: Network,
    shards: Vec<Shard>,
    /// One for each shard.
    mailboxes: Vec<Mailbox>,
    window_us: u64,
    now: Time,
    last: Progress,
    /// The most steps that a window has lately had. One that an order cuts short says little about the next.
    busy: usize,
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
        let threads = rayon::current_num_threads();
        let shards = (peers / LEAST_SHARD).clamp(1, if threads == 1 { 1 } else { threads * SHARDS_PER_THREAD });
        let window_us = Path::least_delay(population).as_micros() as u64;
        Self {
            network: Network::default(),
            mailboxes: (0..shards).map(|_| Mailbox::default()).collect(),
            shards: (0..shards).map(|index| Shard::new(index, window_us)).collect(),
            window_us,
            now: Time(0),
            last: Progress::NONE,
            busy: 0,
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
        let shard = &mut self.shards[shard];
        let mut context = Context { now: self.now, network: &self.network, scratch: &mut shard.scratch };
        let result = deed(&mut shard.hosts[place], &mut context);
        shard.due[place] = shard.hosts[place].next_timer();
        self.last.next = self.last.next.min(shard.due[place]).min(shard.post(&self.mailboxes));
        result
    }

    /// Does something to every host, now. The results come in no particular order.
    pub fn with_all<T: Send>(&mut self, deed: impl Fn(&mut Host, &mut Context) -> Option<T> + Sync) -> Vec<T> {
        let (now, network, mailboxes) = (self.now, &self.network, &self.mailboxes);
        self.last.next = now;
        let results = share_out(&mut self.shards, |shard| {
            let mut results = Vec::new();
            for place in 0..shard.hosts.len() {
                let host = &mut shard.hosts[place];
                results.extend(deed(host, &mut Context { now, network, scratch: &mut shard.scratch }));
                shard.due[place] = host.next_timer();
                shard.post(mailboxes);
            }
            results
        });
        results.into_iter().flatten().collect()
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
            let window = Window { network: &self.network, mailboxes: &self.mailboxes, start, end: self.now };
            self.last = if self.shards.len() == 1 || self.busy < WORTH_SHARING {
                self.shards.iter_mut().map(|shard| shard.run(&window)).fold(Progress::NONE, Progress::and)
            } else {
                share_out(&mut self.shards, |shard| shard.run(&window)).into_iter().fold(Progress::NONE, Progress::and)
            };
            self.busy = self.last.steps.max(self.busy / 2);
            self.steps += self.last.steps as u64;
        }
        self.now = self.now.max(end);
    }

    fn place_of(&self, peer: PeerNo) -> (usize, usize) {
        (peer.index() % self.shards.len(), peer.index() / self.shards.len())
    }
}

/// Works on every shard. Each thread begins with its own, and then helps the others from the far end of theirs.
fn share_out<T: Send>(shards: &mut [Shard], work: impl Fn(&mut Shard) -> T + Sync) -> Vec<T> {
    let each = shards.len().div_ceil(rayon::current_num_threads());
    let shares: Vec<_> = shards.chunks_mut(each).map(|share| Mutex::new(share.iter_mut())).collect();
    let take_part = |_| {
        let (before, from_own) = shares.split_at(rayon::current_thread_index().unwrap_or(0) % shares.len());
        let own = std::iter::from_fn(|| from_own[0].lock().expect("no panic").next());
        let others = from_own[1..].iter().chain(before);
        let others = others.flat_map(|share| std::iter::from_fn(|| share.lock().expect("no panic").next_back()));
        own.chain(others).map(&work).collect::<Vec<_>>()
    };
    (0..shares.len()).into_par_iter().with_max_len(1).flat_map_iter(take_part).collect()
}
