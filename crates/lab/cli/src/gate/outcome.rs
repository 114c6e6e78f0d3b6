//! What a run gave, what it gave when it was last kept, and the table that compares them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fmt, fs, io};

use anyhow::{Context, Result};
use judge::brief;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::miss::worse_by;
use super::runs::Run;

const HEADING: &str = "# Written by `cargo xtask gate --keep`. A line under `held` must go on holding, and one under\n\
                       # `missed`, which has its best figure so far, must get no worse.\n\n";

/// By their paths in the report. One that was not measured is `nan`.
type Figures = BTreeMap<String, f64>;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Outcome {
    commit: String,
    held: Figures,
    missed: Figures,
    /// Those without a limit.
    shown: Figures,
    /// What fails a run whatever was kept.
    #[serde(skip)]
    faults: Vec<String>,
    #[serde(skip)]
    wall_s: f64,
}

impl Outcome {
    pub fn of(run: &Run, report: &Value) -> Self {
        let figure = |path: &str| match path.split('.').fold(report, |inside, name| &inside[name]) {
            value if value == "inf" => f64::INFINITY,
            value => value.as_f64().unwrap_or(f64::NAN),
        };
        let commit = report["run"]["commit"].as_str().unwrap_or_default().to_owned();
        let mut outcome = Self { commit, wall_s: figure("run.wall_s"), ..Self::default() };
        for line in report["expect"].as_array().into_iter().flatten() {
            let name = line["figure"].as_str().unwrap_or_default();
            match line["verdict"].as_str() {
                Some("held") => _ = outcome.held.insert(name.into(), figure(name)),
                Some("missed") if run.scenario.expect.contains_key(name) => {
                    outcome.missed.insert(name.into(), figure(name));
                }
                // The lab's own line, on bots that play against the rules.
                Some("missed") => outcome.faults.push(format!("{name} is {}", brief(Some(figure(name))))),
                _ => {}
            }
        }
        let unlimited = run.show.iter().filter(|name| !run.scenario.expect.contains_key(*name));
        outcome.shown = unlimited.map(|name| (name.clone(), figure(name))).collect();
        if figure("violations.total") != 0.0 {
            let first = report["proofs"][0]["what"].as_str().unwrap_or_default();
            outcome.faults.push(format!("{} violations, the first: {first}", figure("violations.total")));
        }
        outcome
    }

    fn figures(&self) -> impl Iterator<Item = (&String, &f64)> {
        self.held.iter().chain(&self.missed).chain(&self.shown)
    }

    /// By what share a line that is missed, both now and in the `kept` result, has got worse.
    fn setback(&self, run: &Run, figure: &str, kept: &Self) -> f64 {
        let both = kept.missed.get(figure).zip(self.missed.get(figure));
        both.map_or(0.0, |(kept, now)| worse_by(run.scenario.expect[figure], *kept, *now))
    }

    fn written(&self, figure: &str) -> String {
        let value = self.figures().find(|(name, _)| *name == figure).map(|(_, value)| *value);
        value.map(|value| brief(Some(value).filter(|value| !value.is_nan()))).unwrap_or_default()
    }
}

/// The last kept outcome of each run.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Kept(BTreeMap<String, Outcome>);

impl Kept {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => anyhow::Ok(toml::from_str(&text?)?),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let text = HEADING.to_owned() + &toml::to_string(self)?;
        fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    pub fn of(&self, name: &str) -> Option<&Outcome> {
        self.0.get(name)
    }

    /// A known miss keeps its best figure, or it could get worse by its leeway each time.
    pub fn replace(&mut self, run: &Run, mut outcome: Outcome) {
        if let Some(kept) = self.of(&run.name) {
            let worse = kept.missed.iter().filter(|(figure, _)| outcome.setback(run, figure, kept) > 0.0);
            outcome.missed.extend(Vec::from_iter(worse.map(|(figure, best)| (figure.clone(), *best))));
        }
        self.0.insert(run.name.clone(), outcome);
    }
}

#[derive(Default)]
pub struct Table {
    rows: Vec<String>,
    held: usize,
    missed: usize,
    failures: Vec<String>,
}

impl Table {
    /// Says whether the run passed.
    pub fn add(&mut self, run: &Run, outcome: &Result<Outcome>, kept: Option<&Outcome>) -> bool {
        let (before, heading) = (self.failures.len(), format!("{}: {} peers", run.name, run.scenario.peers.online));
        match outcome {
            Ok(now) => {
                let since = kept.map_or("nothing kept".to_owned(), |kept| format!("kept at {}", kept.commit));
                self.rows.push(format!("{heading}, took {:.0} s, {since}", now.wall_s));
                self.compare(run, now, kept.unwrap_or(&Outcome::default()));
                now.faults.iter().for_each(|fault| self.fail(run, fault));
            }
            Err(error) => {
                self.rows.push(heading);
                self.fail(run, &format!("{error:#}"));
            }
        }
        self.failures.len() == before
    }

    pub fn pass_over(&mut self, name: &str, why: &str) {
        self.rows.push(format!("{name}: not run, since {why}"));
    }

    pub fn passed(&self) -> bool {
        self.failures.is_empty()
    }

    fn compare(&mut self, run: &Run, now: &Outcome, kept: &Outcome) {
        self.held += now.held.len();
        self.missed += now.missed.len();
        let lines_kept = kept.held.keys().chain(kept.missed.keys());
        for figure in BTreeSet::from_iter(now.figures().map(|(name, _)| name).chain(lines_kept)) {
            let mut fail = |why: &str| {
                self.failures.push(format!("{}: `{figure}` {why}", run.name));
                "FAILED"
            };
            let verdict = match (now.held.contains_key(figure), kept.held.contains_key(figure)) {
                (true, _) if kept.missed.contains_key(figure) => "ok, newly",
                (true, _) => "ok",
                (false, true) => fail("held in the kept result, and no longer does"),
                (false, false) if now.setback(run, figure, kept) > run.leeway(figure) => {
                    fail(&format!("is a known miss, and has got worse by over {:.0}%", run.leeway(figure) * 100.0))
                }
                (false, false) if now.missed.contains_key(figure) => "known miss",
                (false, false) if kept.missed.contains_key(figure) => fail("is a known miss, and has lost its limit"),
                (false, false) => "",
            };
            let bounds = run.scenario.expect.get(figure).into_iter().flat_map(|it| [(">=", it.min), ("<=", it.max)]);
            let limit = Vec::from_iter(bounds.filter_map(|(sign, bound)| Some(format!("{sign} {}", bound?))));
            self.rows.push(row(figure, &limit.join(" "), &kept.written(figure), &now.written(figure), verdict));
        }
    }

    fn fail(&mut self, run: &Run, why: &str) {
        self.rows.push(format!("  FAILED: {why}"));
        self.failures.push(format!("{}: {why}", run.name));
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}\n", row("", "limit", "kept", "now", ""), self.rows.join("\n"))?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "FAILED {failure}"))?;
        let verdict = if self.passed() { "passed" } else { "FAILED" };
        writeln!(f, "The gate {verdict}: {} lines held, and {} were missed.", self.held, self.missed)
    }
}

fn row(figure: &str, limit: &str, kept: &str, now: &str, verdict: &str) -> String {
    format!("  {figure:<26}{limit:>10}{kept:>10}{now:>10}  {verdict}").trim_end().to_owned()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_violation_foul_play_or_a_crash_fails_a_run_of_which_nothing_is_kept() {
        let run = Run::default();
        let passes = |report| Table::default().add(&run, &Ok(Outcome::of(&run, &report)), None);
        assert!(passes(json!({ "violations": { "total": 0 } })));
        assert!(!passes(json!({ "violations": { "total": 1 } })));
        let foul = json!([{ "figure": "against_rules_share", "verdict": "missed" }]);
        assert!(!passes(json!({ "violations": { "total": 0 }, "expect": foul })));
        assert!(!Table::default().add(&run, &Err(anyhow::anyhow!("it panicked")), None));
    }
}
