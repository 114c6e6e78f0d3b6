//! What `sim` and `live` have in common: a scenario file in, a report out.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use judge::{Mode, Report, Setup};
use stage::scenario::Span;
use stage::{BadScenario, Overrides, Scenario, judging};
use wire::Time;

#[derive(clap::Args)]
pub struct Play {
    /// A scenario: see docs/SCENARIOS.md
    pub file: PathBuf,
    /// The folder for report.json and report.html
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// This many peers online. Cells and shares scale with it, and counts do not
    #[arg(long, value_name = "N")]
    peers: Option<u32>,
    /// Another seed than the file's
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// How long the timed part lasts, such as 90s or 10m
    #[arg(long, value_name = "T")]
    duration: Option<Span>,
    /// The mean size of a cell
    #[arg(long, value_name = "K")]
    cell_kb: Option<f64>,
}

impl Play {
    /// Reads the file, and makes sure that the report can be written before any time is spent.
    pub fn prepare(&self, mode: Mode) -> anyhow::Result<(Scenario, Setup)> {
        let Self { peers, seed, duration, cell_kb, .. } = *self;
        let text = std::fs::read_to_string(&self.file).map_err(|error| BadScenario(error.to_string()));
        let scenario = text.and_then(|text| Scenario::parse(&text, Overrides { peers, seed, duration, cell_kb }));
        let scenario = scenario.with_context(|| format!("cannot use the scenario {}", self.file.display()))?;
        std::fs::create_dir_all(&self.out).with_context(|| format!("cannot make the folder {}", self.out.display()))?;
        let name = self.file.file_stem().unwrap_or_default().to_string_lossy();
        let replay = replay(std::env::args().skip(1), &std::env::current_dir().unwrap_or_default());
        let setup = judging::setup(&scenario, &name, mode, replay);
        Ok((scenario, Setup { commit: env!("DRIFTMOOR_COMMIT").into(), ..setup }))
    }

    pub fn publish(&self, report: &Report) -> anyhow::Result<()> {
        report.write(&self.out).with_context(|| format!("cannot write the report to {}", self.out.display()))
    }
}

/// The command line, without what is peculiar to this machine: a report is made to be passed on.
fn replay(words: impl Iterator<Item = String>, here: &Path) -> String {
    let portable = |word: &str| match Path::new(word) {
        path if path.is_relative() => word.to_owned(),
        path => {
            let inside = path.strip_prefix(here).ok().filter(|_| here.parent().is_some());
            inside.unwrap_or(Path::new(path.file_name().unwrap_or_default())).display().to_string()
        }
    };
    let word = |word: String| match word.split_once('=').filter(|_| word.starts_with("--")) {
        Some((option, value)) => format!(" {option}={}", portable(value)),
        None => format!(" {}", portable(&word)),
    };
    ["driftmoor-lab".to_owned()].into_iter().chain(words.map(word)).collect()
}

/// A bar on a terminal, and elsewhere a line now and then.
pub struct Progress {
    bar: ProgressBar,
    timed: std::ops::Range<Time>,
    lines: std::sync::atomic::AtomicU64,
}

impl Progress {
    const LINE_EVERY_S: u64 = 30;

    pub fn new(scenario: &Scenario) -> Self {
        let style = ProgressStyle::with_template("{msg:10} {wide_bar} {pos}/{len} s, {eta} left");
        let bar = ProgressBar::new(scenario.ends_at().0 / 1_000_000).with_message("setting up");
        bar.set_style(style.expect("the template is sound"));
        bar.enable_steady_tick(Duration::from_millis(250));
        Self { bar, timed: scenario.timed_from()..scenario.settles_at(), lines: 0.into() }
    }

    pub fn reach(&self, now: Time) {
        let Self { bar, timed, lines } = self;
        bar.set_position(now.0 / 1_000_000);
        bar.set_message(match now {
            _ if now < timed.start => "warming up",
            _ if now < timed.end => "timing",
            _ => "settling",
        });
        let due = bar.elapsed().as_secs() / Self::LINE_EVERY_S;
        if bar.is_hidden() && lines.fetch_max(due, std::sync::atomic::Ordering::Relaxed) < due {
            let (done, all, spent) = (bar.position().max(1), bar.length().unwrap_or(0), bar.elapsed().as_secs());
            eprintln!("{}: {done}/{all} s, about {} s left", bar.message(), spent * all.saturating_sub(done) / done);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_names_no_path_of_this_machine() {
        let words = "live /src/scenarios/calm.toml --out /big/disk/run --data-dir=/big/data --peers 9";
        let replay = replay(words.split(' ').map(String::from), Path::new("/src"));
        assert_eq!(replay, "driftmoor-lab live scenarios/calm.toml --out run --data-dir=data --peers 9");
    }
}
