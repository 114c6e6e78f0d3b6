//! `driftmoor-lab gate`: every scenario at a small size, against its `[expect]` lines and the last kept result.
//!
//! The simulator repeats exactly, so a line that changes its verdict was changed by the code. A line that has never
//! held is a known miss: it is work still to do, and fails the gate only by getting worse.

mod miss;
mod outcome;
mod runs;

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};
use outcome::{Kept, Outcome, Table};
use runs::Run;

const RUNS: &str = "gate/runs.toml";
const KEPT: &str = "gate/kept.toml";

#[derive(clap::Args)]
pub struct Gate {
    /// Only these runs of gate/runs.toml, such as calm or own/crowd [default: all]
    #[arg(value_name = "RUN")]
    only: Vec<String>,
    /// Threads to use, over all runs. The result does not depend on it [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Keep the result of each run that passes in gate/kept.toml, for later ones to be held to
    #[arg(long)]
    keep: bool,
    /// Gets a folder for each run, with its scenario, its report and what it printed
    #[arg(long, value_name = "DIR", default_value = "out/gate")]
    out: PathBuf,
}

impl Gate {
    /// Says whether every run passed.
    pub fn run(self) -> Result<bool> {
        let (list, mut kept) = (runs::read(".".as_ref())?, Kept::read(KEPT.as_ref())?);
        let names = list.names();
        for name in self.only.iter().chain(kept.names()) {
            ensure!(names.contains(name), "{RUNS} has no run `{name}`, only {}", names.join(", "));
        }
        let is_wanted = |name: &String| self.only.is_empty() || self.only.contains(name);
        let runs = Vec::from_iter(list.runs.into_iter().filter(|run| is_wanted(&run.name)));
        let mut table = Table::default();
        for (run, outcome) in runs.iter().zip(self.play_all(&runs)) {
            if table.add(run, &outcome, kept.of(&run.name))
                && let Ok(outcome) = outcome
            {
                kept.replace(run, outcome);
            }
        }
        list.unplayable.iter().filter(|(name, _)| is_wanted(name)).for_each(|(name, why)| table.pass_over(name, why));
        print!("{table}");
        if self.keep {
            kept.write(KEPT.as_ref())?;
        }
        Ok(table.passed())
    }

    /// Starts each run, in order, as soon as there are enough threads free for it.
    fn play_all(&self, runs: &[Run]) -> Vec<Result<Outcome>> {
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let most = self.threads.map_or_else(cores, usize::from);
        let threads = |run: &Run| run.threads.clamp(1, most);
        let (mut waiting, mut free) = (VecDeque::from_iter(runs.iter().enumerate()), most);
        let (ended, endings) = mpsc::channel();
        let mut outcomes = Vec::new();
        thread::scope(|scope| {
            while outcomes.len() < runs.len() {
                while let Some((index, run)) = waiting.pop_front_if(|(_, run)| threads(run) <= free) {
                    free -= threads(run);
                    let ended = ended.clone();
                    scope.spawn(move || _ = ended.send((index, self.play(run, threads(run)))));
                }
                let (index, outcome) = endings.recv().expect("a sender is kept");
                free += threads(&runs[index]);
                outcomes.push((index, outcome));
                eprintln!("{} of {} runs have ended: {}", outcomes.len(), runs.len(), runs[index].name);
            }
        });
        outcomes.sort_by_key(|(index, _)| *index);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    /// In a process of its own, so that a peer that panics ends only its own run.
    fn play(&self, run: &Run, threads: usize) -> Result<Outcome> {
        let dir = self.out.join(&run.name);
        let file = dir.join(dir.file_name().unwrap_or_default()).with_added_extension("toml");
        let (report, log) = (dir.join("report.json"), dir.join("output.txt"));
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        // An earlier report must not pass for this run's.
        fs::write(&report, "")?;
        fs::write(&file, run.scenario.to_toml())?;
        let output = fs::File::create(&log)?;
        let mut sim = Command::new(std::env::current_exe()?);
        sim.arg("sim").arg(&file).arg("--out").arg(&dir).args(["--record", "false", "--threads", &threads.to_string()]);
        // With real QUIC, all the runs together would need a hundred gigabytes. The stories and the swarm run it.
        sim.args(["--model-quic", "true"]);
        let status = sim.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).status()?;
        let report = serde_json::from_slice(&fs::read(report)?).ok().filter(|_| matches!(status.code(), Some(0 | 1)));
        Ok(Outcome::of(run, &report.with_context(|| format!("it ended with {status}: see {}", log.display()))?))
    }
}
