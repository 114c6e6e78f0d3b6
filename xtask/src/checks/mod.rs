//! `cargo xtask test`: runs the stages side by side, each as a process with its own log. See journal/quick-checks.md.

pub mod repeat;
mod report;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use self::report::Outcome;
pub use self::stages::Stage;
use crate::target_dir;

/// With fewer cores, the stages that run in real time would starve each other, so all take turns.
const SIDE_BY_SIDE_FROM: usize = 16;

/// Runs these stages, or with none every stage. One that fails stops no other.
pub fn run(chosen: &[Stage]) -> Result<()> {
    fs::create_dir_all(output_dir())?;
    fs::copy(std::env::current_exe()?, own_copy())?;
    let start = Instant::now();
    let outcomes = schedule(&with_needs(chosen), cores() >= SIDE_BY_SIDE_FROM, |stage| {
        println!("==== {stage} begins");
        let outcome = run_apart(stage, &[], &output_dir().join(format!("{stage}.log")), start);
        println!("==== {stage} has ended\n{}", outcome.log);
        outcome
    });
    println!("{}\nThe logs are in {}", report::summary(&outcomes), output_dir().display());
    print!("{}", report::last_words(&outcomes));
    let failed = outcomes.iter().filter(|outcome| !outcome.passed).count();
    ensure!(failed == 0, "{failed} of {} stages failed", outcomes.len());
    Ok(())
}

fn with_needs(chosen: &[Stage]) -> BTreeSet<Stage> {
    let mut stages = BTreeSet::from_iter(chosen.iter().copied());
    for stage in Stage::value_variants().iter().rev() {
        if stages.contains(stage) || chosen.is_empty() && stage.is_for_this_machine() {
            stages.extend([stage].into_iter().chain(stage.needs()));
        }
    }
    stages
}

/// Runs each stage once those that it waits for have ended, however they ended.
fn schedule<T: Send + Sync>(stages: &BTreeSet<Stage>, side_by_side: bool, run: impl Fn(Stage) -> T + Sync) -> Vec<T> {
    let outcomes: BTreeMap<_, _> = stages.iter().map(|stage| (*stage, OnceLock::new())).collect();
    let in_its_turn = &|stage: Stage| {
        stages.iter().filter(|other| stage.needs().contains(other)).for_each(|other| _ = outcomes[other].wait());
        outcomes[&stage].get_or_init(|| run(stage));
    };
    thread::scope(|scope| {
        for &stage in stages {
            if side_by_side { _ = scope.spawn(move || in_its_turn(stage)) } else { in_its_turn(stage) }
        }
    });
    outcomes.into_values().filter_map(OnceLock::into_inner).collect()
}

/// Runs a stage as a process that prints to `log`. Its times count from `start`.
fn run_apart(stage: Stage, names: &[String], log: &Path, start: Instant) -> Outcome {
    let began = start.elapsed();
    let run = || -> Result<_> {
        let (file, mut command) = (File::create(log)?, Command::new(own_copy()));
        command.args(["stage", &stage.to_string()]).args(names).env("NO_COLOR", "1").env("CARGO_TERM_COLOR", "never");
        let status = command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).status()?;
        Ok((status.success(), String::from_utf8_lossy(&fs::read(log)?).into_owned()))
    };
    let (passed, log) = run().unwrap_or_else(|error| (false, format!("error: {error:#}\n")));
    Outcome { stage, passed, began, ended: start.elapsed(), log }
}

/// The build replaces this program's own file.
fn own_copy() -> PathBuf {
    output_dir().join("xtask")
}

fn output_dir() -> PathBuf {
    target_dir().join("checks")
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn a_chosen_stage_brings_all_that_it_needs_and_no_more() {
        let stages = [Stage::Page, Stage::Build, Stage::WindowsBuild, Stage::Windows];
        assert_eq!(with_needs(&[Stage::Windows]), stages.into());
    }

    #[test]
    fn every_stage_runs_once_and_after_those_that_it_needs() {
        for side_by_side in [false, true] {
            let (stages, ended) = (with_needs(Stage::value_variants()), Mutex::new(BTreeSet::new()));
            let in_turn = schedule(&stages, side_by_side, |stage| {
                let mut ended = ended.lock().unwrap();
                ended.insert(stage) && stage.needs().iter().all(|need| ended.contains(need))
            });
            assert_eq!(in_turn, vec![true; Stage::value_variants().len()]);
        }
    }
}
