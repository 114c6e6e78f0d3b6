//! Looks for the fault that nobody thought of.
//!
//! Each seed [`draw`]s a small world, a workload and a mix of faults, as an ordinary scenario. A [`trial`] plays it,
//! heals the faults, and demands both the promises and recovery. A scenario that fails is [`shrink`]ed to one that a
//! person can read.
//!
//! Each run leaves out most kinds of fault, so that those it has come thick and fast: a mix of everything spends its
//! time in a world too broken to do anything interesting.

mod agenda;
mod blows;
mod calm;
mod catching_up;
mod draw;
mod hermits;
mod laggards;
mod leap;
mod majority;
mod moderation;
mod open_peer;
mod orders;
mod panics;
mod shrink;
mod shut_out;
mod successor;
mod trial;
mod truth;
mod waiver;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Mutex;

pub use draw::{HABITS, LIARS, PATCHES, SMALL_WORLDS, THAWS, Twist, draw};
use peer::Rare;
pub use shrink::shrink;
pub use successor::Verdict;
pub use trial::{Failure, Trial, trial};
pub use truth::follow_advice;
pub use waiver::{Excuse, Waiver};
use wire::Planted;

/// What a swarm found.
#[derive(Debug, Default)]
pub struct Findings {
    pub runs: u64,
    /// By seed, the runs in which the faults left a cell in a state from which no recovery is promised.
    pub waivers: BTreeMap<u64, Waiver>,
    /// The seeds whose faults left voters that could not meet until an open peer was started.
    pub lacked_an_open_peer: BTreeSet<u64>,
    /// The seeds in which a voter lied in a group that is too small to stop it.
    pub misled: BTreeSet<u64>,
    /// How many of the worlds with a waiver went on in a successor, by what that kept.
    pub successors: BTreeMap<Verdict, usize>,
    /// How many runs reached each path.
    pub rare: BTreeMap<Rare, u64>,
    /// By seed.
    pub failures: BTreeMap<u64, Failure>,
}

impl Findings {
    pub fn never_reached(&self) -> Vec<Rare> {
        Rare::ALL.into_iter().filter(|path| !self.rare.contains_key(path)).collect()
    }

    /// How many runs have a cell with each excuse.
    pub fn excuses(&self) -> BTreeMap<Excuse, usize> {
        let all = self.waivers.values().flat_map(|waiver| waiver.cells.values());
        let runs =
            |excuse| self.waivers.values().filter(|waiver| waiver.cells.values().any(|it| *it == excuse)).count();
        BTreeSet::from_iter(all.copied()).into_iter().map(|excuse| (excuse, runs(excuse))).collect()
    }

    fn add(&mut self, seed: u64, trial: Trial) {
        self.runs += 1;
        trial.successor.into_iter().for_each(|verdict| *self.successors.entry(verdict).or_default() += 1);
        self.lacked_an_open_peer.extend(trial.waiver.open_peer.map(|_| seed));
        self.misled.extend(trial.was_misled.then_some(seed));
        self.waivers.extend((!trial.waiver.cells.is_empty()).then_some((seed, trial.waiver)));
        trial.rare.into_iter().for_each(|path| *self.rare.entry(path).or_default() += 1);
        self.failures.extend(trial.failure.map(|failure| (seed, failure)));
    }
}

/// Tries these seeds on all cores. `watch` is shown the findings after each run, and may call the rest off.
pub fn swarm(
    seeds: impl Iterator<Item = u64> + Send,
    planted: Planted,
    watch: impl Fn(&Findings) -> ControlFlow<()> + Sync,
) -> Findings {
    let findings = Mutex::new(Findings::default());
    on_all_cores(seeds, |seed| {
        let trial = trial(&draw(seed), planted);
        let mut findings = findings.lock().expect("no panic");
        findings.add(seed, trial);
        watch(&findings)
    });
    findings.into_inner().expect("no panic")
}

/// Starts the jobs in order, until one of them breaks. Each has a core to itself: a small world gains nothing from more.
pub fn on_all_cores<T>(jobs: impl Iterator<Item = T> + Send, work: impl Fn(T) -> ControlFlow<()> + Sync) {
    let jobs = Mutex::new(Some(jobs));
    let next = || jobs.lock().expect("no panic").as_mut()?.next();
    let worker = || {
        while let Some(job) = next() {
            if work(job).is_break() {
                *jobs.lock().expect("no panic") = None;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads() {
            scope.spawn(|| rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread").install(worker));
        }
    });
}
