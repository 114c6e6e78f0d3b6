//! `cargo xtask repeat`: runs the tests that read a clock many times, on a machine that it keeps busy.

use std::fs;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;

use super::{Stage, cores, output_dir, report, run_apart};

const TIMED: [Stage; 2] = [Stage::RealTime, Stage::Web];
/// With more, tests would fail only because they never get a processor.
const MAX_LOAD_A_CORE: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    /// `real-time` or `web` [default: both]
    #[arg(hide_possible_values = true)]
    stage: Option<Stage>,
    /// Only the Rust tests, or the files of web/test, that have one of these in their names
    names: Vec<String>,
    /// Runs of each stage
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    times: u16,
    /// Runs side by side
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    at_once: u8,
    /// Threads that only keep a processor busy [default: one for each core]
    #[arg(long)]
    load: Option<usize>,
    /// After this long the load ends, and no further run begins
    #[arg(long, default_value_t = 120)]
    minutes: u16,
}

pub fn repeat(Options { stage, names, times, at_once, load, minutes }: Options) -> Result<()> {
    let (load, most) = (load.unwrap_or_else(cores), MAX_LOAD_A_CORE * cores());
    ensure!(load <= most, "--load can be at most {most} on this machine");
    ensure!(stage.is_none_or(|it| TIMED.contains(&it)), "only the stages real-time and web can be repeated");
    let stages = stage.map_or(TIMED.to_vec(), |it| vec![it]);
    super::run(&[Stage::Build])?;
    let logs = output_dir().join("repeats");
    if logs.exists() {
        fs::remove_dir_all(&logs)?;
    }
    fs::create_dir(&logs)?;

    let runs = Vec::from_iter((1..=times).flat_map(|nth| stages.iter().map(move |&stage| (stage, nth))));
    let start = Instant::now();
    let deadline = start + Duration::from_secs(60 * u64::from(minutes));
    let outcomes = under_load(load, deadline, || {
        each_until(deadline, at_once, &runs, |&(stage, nth)| {
            let outcome = run_apart(stage, &names, &logs.join(format!("{stage}-{nth}.log")), start);
            println!("{stage}, run {nth} of {times}: {}", if outcome.passed { "ok" } else { "FAILED" });
            for remark in outcome.remarks() {
                println!("    {remark}");
            }
            outcome
        })
    });
    println!("{}\nThe logs are in {}", report::summary(&outcomes), logs.display());
    print!("{}", report::last_words(&outcomes));
    let failed = outcomes.iter().filter(|outcome| !outcome.passed).count();
    ensure!(failed == 0, "{failed} of {} runs failed", outcomes.len());
    ensure!(outcomes.len() == runs.len(), "only {} of {} runs fitted into --minutes", outcomes.len(), runs.len());
    Ok(())
}

/// Keeps so many threads busy until the work is done, or else until the deadline. They cannot outlive this process.
fn under_load<T: Send>(threads: usize, deadline: Instant, work: impl FnOnce() -> T + Send) -> T {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) && Instant::now() < deadline {
                    std::hint::spin_loop()
                }
            });
        }
        let done = scope.spawn(work).join();
        is_done.store(true, Ordering::Relaxed);
        done.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Runs each job once, so many at a time, but begins none after the deadline.
fn each_until<J: Sync, T: Send>(deadline: Instant, at_once: u8, jobs: &[J], run: impl Fn(&J) -> T + Sync) -> Vec<T> {
    let jobs = Mutex::new(jobs.iter());
    let next = || jobs.lock().ok()?.next().filter(|_| Instant::now() < deadline);
    let work = || Vec::from_iter(std::iter::from_fn(next).map(&run));
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..at_once).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|worker| worker.join().expect("a run reports its failure")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_an_hour() -> Instant {
        Instant::now() + Duration::from_secs(3600)
    }

    #[test]
    fn the_load_ends_with_the_work_even_if_that_panics() {
        let deadline = in_an_hour();
        assert_eq!(under_load(2, deadline, || 7), 7);
        assert!(std::panic::catch_unwind(|| under_load(2, deadline, || panic!("the work fails"))).is_err());
        assert!(Instant::now() < deadline);
    }

    #[test]
    fn each_run_is_made_once_and_none_after_the_deadline() {
        let mut made = each_until(in_an_hour(), 3, &[1, 2, 3, 4, 5], |&job| job);
        made.sort();
        assert_eq!(made, [1, 2, 3, 4, 5]);
        assert_eq!(each_until(Instant::now(), 3, &[1, 2], |&job| job), [0; 0]);
    }
}
