//! Runs one cell as an etcd cluster and as Driftmoor, in turn, and sets their figures side by side.
//!
//! Both sides read the same scenario with the same seed, so they have the same homes: places, links and disks.
//! Driftmoor's side is `driftmoor-lab live`, and [`etcd`] does as much for etcd. `journal/etcd.md` says what is equal,
//! what is not, and why.

mod driftmoor;
mod etcd;
mod results;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use driftmoor::Lab;
use etcd::{Layout, Task, Watchers};
use results::{Results, System};
use stage::scenario::Span;
use stage::{Overrides, Population, Scenario};

/// Compares Driftmoor with etcd on the same emulated home links. It takes about 35 minutes, and wants a quiet machine
#[derive(Parser)]
struct Options {
    /// Gets comparison.json, comparison.md, and a folder of logs for each run
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How often each system runs each case. Each round has the next seed
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// The first round's
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_delimiter = ',', default_value = "seen,alone,continents,failover,idle")]
    cases: Vec<Case>,
    /// The numbers of players for which `seen_ms` is compared
    #[arg(long, value_delimiter = ',', default_value = "20,175,900", value_parser = clap::value_parser!(u32).range(9..10_000))]
    players: Vec<u32>,
    /// How long each run is timed, in place of its scenario's `duration`. Driftmoor's crowds always get a minute
    #[arg(long, value_name = "T")]
    duration: Option<Span>,
    /// The folder of `driftmoor` and `driftmoor-lab` [default: this program's]
    #[arg(long, value_name = "DIR")]
    binaries: Option<PathBuf>,
    /// The first of the three UDP ports that Driftmoor's runs use
    #[arg(long, value_name = "P", default_value_t = live::DEFAULT_PORT)]
    port: u16,
}

#[derive(Clone, Copy, ValueEnum)]
enum Case {
    Seen,
    Alone,
    Continents,
    Failover,
    Idle,
}

fn main() -> ExitCode {
    let done = if etcd::is_sandboxed() { etcd::serve() } else { compare(&Options::parse()) };
    done.inspect_err(|error| eprintln!("error: {error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn compare(options: &Options) -> Result<()> {
    let (lab, version) = (Lab::find(options.binaries.clone(), options.port)?, etcd::version()?);
    fs::create_dir_all(&options.out).with_context(|| format!("cannot make {}", options.out.display()))?;
    let calibration = etcd::calibrate(&options.out)?;
    let mut results = Results::new(&options.out, version, calibration);
    for seed in options.seed..options.seed + options.rounds {
        for &case in &options.cases {
            let sizes = match case {
                Case::Seen => options.players.iter().copied().map(Some).collect(),
                _ => vec![None],
            };
            for peers in sizes {
                let overrides = Overrides { peers, seed: Some(seed), duration: options.duration, cell_kb: None };
                if let Err(error) = run_both(case, &case.stage(overrides)?, &lab, &mut results) {
                    results.fail(format!("{error:#}"))?;
                }
            }
        }
    }
    print!("{}", results.table());
    ensure!(results.failures.is_empty(), "some runs failed");
    Ok(())
}

/// Driftmoor goes first, because etcd is given any home that Driftmoor recruits to coordinate.
fn run_both(case: Case, scenario: &Scenario, lab: &Lab, results: &mut Results) -> Result<()> {
    let (players, seed) = (scenario.peers.online, scenario.seed);
    let name = case.name(players);
    let folder = results.folder(&name, seed)?;
    let played = driftmoor::with_gathering(scenario)?;
    let report = lab.play(&played, &folder)?;
    results.add(&name, seed, System::Driftmoor, report.figures(case))?;

    let recruit = report.coordinator.filter(|_| case.times_actions());
    let layout = Layout::new(&Population::new(scenario), etcd::members(&Population::new(&played), recruit));
    let run = |task| etcd::run(scenario, &layout, task, &folder);
    let figures = match case {
        Case::Seen | Case::Alone | Case::Continents => run(Task::Seen(Watchers::All))?,
        Case::Failover => etcd::failovers(report.failovers(), || run(Task::Failover))?,
        Case::Idle => run(Task::Idle)?,
    };
    results.add(&name, seed, System::Etcd, figures)?;
    if matches!(case, Case::Seen) && layout.room < players as usize {
        results.add(&name, seed, System::EtcdFewWatching, run(Task::Seen(Watchers::Few))?)?;
    }
    Ok(())
}

impl Case {
    fn scenario(self) -> &'static str {
        match self {
            Self::Seen => include_str!("../scenarios/seen.toml"),
            Self::Alone => include_str!("../scenarios/alone.toml"),
            Self::Continents => include_str!("../scenarios/continents.toml"),
            Self::Failover => include_str!("../scenarios/failover.toml"),
            Self::Idle => include_str!("../scenarios/idle.toml"),
        }
    }

    /// Where the lone player would start as a voter, it takes the next seed that no other round can have.
    fn stage(self, overrides: Overrides) -> Result<Scenario> {
        let scenario = Scenario::parse(self.scenario(), overrides)?;
        let population = Population::new(&scenario);
        let votes = |player| etcd::members(&population, None).contains(&player);
        if matches!(self, Self::Alone) && etcd::players(&population).any(votes) {
            return self.stage(Overrides { seed: Some(scenario.seed + (1 << 16)), ..overrides });
        }
        Ok(scenario)
    }

    fn times_actions(self) -> bool {
        matches!(self, Self::Seen | Self::Alone | Self::Continents)
    }

    fn name(self, players: u32) -> String {
        match self {
            Self::Seen => format!("{players} players"),
            Self::Alone => "one player".into(),
            Self::Continents => "three continents".into(),
            Self::Failover => "failover".into(),
            Self::Idle => "idle".into(),
        }
    }
}
