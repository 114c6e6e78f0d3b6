//! `driftmoor-lab swarm`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use peer::Rare;
use stage::{Overrides, Scenario};
use swarm::{Failure, Findings, Trial, Waiver};
use wire::Planted;

/// A swarm of this many runs must reach every rare path.
const ENOUGH_RUNS: u64 = 300;

#[derive(clap::Args)]
pub struct Swarm {
    /// How many worlds to draw
    #[arg(long, value_name = "N", required_unless_present = "replay")]
    runs: Option<u64>,
    /// The first run's seed. The others follow it. Small worlds begin at 1000000000, and those with thaws at 2000000000
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Do not stop at the first failure: list broken promises, panics, failed recoveries and waivers, and shrink none
    #[arg(long)]
    keep_going: bool,
    /// Instead, put this one scenario to the swarm's test
    #[arg(long, value_name = "FILE", conflicts_with_all = ["runs", "keep_going"])]
    replay: Option<PathBuf>,
    /// Only print the scenarios that the seeds stand for
    #[arg(long, requires = "runs")]
    print: bool,
}

impl Swarm {
    /// Says whether every run passed.
    pub fn run(&self) -> anyhow::Result<bool> {
        if let Some(file) = &self.replay {
            let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
            let Trial { failure, waiver, .. } =
                swarm::trial(&Scenario::parse(&text, Overrides::default())?, Planted::default());
            waiver.cells.iter().for_each(|(cell, excuse)| println!("cell {cell} is excused: {excuse}"));
            println!("{}", failure.as_ref().map_or("passed".into(), ToString::to_string));
            return Ok(failure.is_none());
        }
        let seeds = self.seed..self.seed.saturating_add(self.runs.unwrap_or(0));
        if self.print {
            seeds.for_each(|seed| println!("{}", swarm::draw(seed).to_toml()));
            return Ok(true);
        }
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} runs, {msg} failed, {eta} left")?;
        let bar = ProgressBar::new(seeds.end - seeds.start).with_style(style);
        let told = Mutex::new(BTreeSet::new());
        let findings = swarm::swarm(seeds, Planted::default(), |findings| {
            let mut told = told.lock().expect("no panic");
            for (seed, failure) in findings.failures.iter().filter(|(seed, _)| told.insert(**seed)) {
                bar.suspend(|| eprintln!("Seed {seed} has failed: {}", failure.name()));
            }
            bar.set_position(findings.runs);
            bar.set_message(findings.failures.len().to_string());
            if findings.failures.is_empty() || self.keep_going {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        bar.finish_and_clear();
        Ok(self.tell(&findings, bar.elapsed().as_secs_f64()))
    }

    fn tell(&self, findings: &Findings, wall_s: f64) -> bool {
        let Findings { runs, waivers, lacked_an_open_peer, misled, successors, rare, failures } = findings;
        println!("{:28} runs that reached it", "rare path");
        for path in Rare::ALL.into_iter().chain(Rare::OF_THAWS) {
            println!("{:28} {}", format!("{path:?}"), rare.get(&path).unwrap_or(&0));
        }
        if self.keep_going && !waivers.is_empty() {
            println!("\nExcused:");
            for (seed, Waiver { cells, players, .. }) in waivers {
                let (why, players) = (BTreeSet::from_iter(cells.values()), players.len());
                println!("seed {seed}: {} cells ({why:?}), and {players} players who depend on them", cells.len());
            }
        }
        let list = |heading: &str, is_of_kind: fn(&Failure) -> bool| {
            let of_kind: Vec<_> = failures.iter().filter(|(_, failure)| is_of_kind(failure)).collect();
            if !of_kind.is_empty() {
                println!("\n{heading}:");
            }
            of_kind.iter().for_each(|(seed, failure)| println!("seed {seed}: {failure}"));
            of_kind.len()
        };
        let unrecovered = list("Failed to recover", |failure| matches!(failure, Failure::NoRecovery(_)));
        let panicked = list("Panicked", |failure| matches!(failure, Failure::Panic(_)));
        let broken = list("Broke a promise", |failure| !matches!(failure, Failure::NoRecovery(_) | Failure::Panic(_)));
        println!(
            "\n{runs} runs in {wall_s:.0} s: {broken} broke a promise, {panicked} panicked, {unrecovered} failed to recover."
        );
        let share = |count: usize| format!("{count} ({:.1}%)", 100.0 * count as f64 / (*runs).max(1) as f64);
        println!("In {}, some cell was excused from recovering.", share(waivers.len()));
        findings.excuses().into_iter().for_each(|(excuse, count)| println!("  In {}, {excuse}.", share(count)));
        successors.iter().for_each(|(verdict, &count)| println!("In {}, play went on in {verdict}.", share(count)));
        if !misled.is_empty() {
            println!("In {}, a voter lied among under five: {misled:?}.", share(misled.len()));
        }
        if !lacked_an_open_peer.is_empty() {
            let (share, seeds) = (share(lacked_an_open_peer.len()), lacked_an_open_peer);
            println!(
                "In {share}, no open peer was left for running voters to meet through, and one was started: {seeds:?}."
            );
        }
        if let Some((seed, failure)) = failures.first_key_value().filter(|_| !self.keep_going) {
            println!("\nTo run the first again: driftmoor-lab swarm --runs 1 --seed {seed}\nShrinking it...");
            let (scenario, failure) = swarm::shrink(&swarm::draw(*seed), failure, Planted::default());
            println!(
                "\n{failure}\n\nSave this, and run it with `driftmoor-lab swarm --replay FILE`:\n\n{}",
                scenario.to_toml()
            );
        }
        let unreached = if *runs >= ENOUGH_RUNS { findings.never_reached() } else { Vec::new() };
        if !unreached.is_empty() {
            println!("\nNo run reached {unreached:?}, so nothing tests that.");
        }
        failures.is_empty() && unreached.is_empty()
    }
}
