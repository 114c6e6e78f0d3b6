//! Turns the reports in `results/` into that folder's `README.md` and its plots, so that no figure is copied by hand.
//!
//! Most plots go by what a report says of itself. It does not say how big its crowd was, or that it is a rival's, so
//! its name does: `crowd-900.json` and `crowd-900-baseline.json` are points of two lines. A second seed ends in `.2.json`.

mod plot;

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use plot::{Panel, Scale};
use serde_json::Value;

use crate::root;

/// A kept timeline has at most this many steps. A day has 8,640, which would take 15 MB.
const MAX_STEPS: usize = 200;
const BY_POPULATION: [&str; 4] = ["seen_ms.p99", "packets_per_s.p50", "uplink_share.p50", "contacts.p50"];
const BY_SCALE: [&str; 4] = ["others_seen_ms.p50", "others_seen_ms.p99", "packets_per_s.mean", "cpu_percent.mean"];
/// The scenarios that are about what happens over time, and the figures that show it.
const LONG: [&str; 2] = ["growth", "day"];
const OVER_TIME: [&[&str]; 6] = [
    &["population"],
    &["seen_ms.p99", "seen_ms.p50"],
    &["replicas.max", "replicas.p50"],
    &["disk_mb.max", "disk_mb.p50"],
    &["log_kb.max", "log_kb.p50"],
    &["contacts.max", "contacts.p50"],
];
/// Shown for every run, whether or not its scenario sets a limit.
const ALWAYS: [&str; 5] = ["seen_ms.p50", "seen_ms.p99", "seen_ms.p999", "lab.cells_not_found", "violations.total"];

#[derive(clap::Args)]
pub struct Options {
    /// First keep this report.json as results/NAME.json
    #[arg(long, num_args = 2, value_names = ["REPORT", "NAME"])]
    keep: Vec<PathBuf>,
}

struct Run {
    name: String,
    report: Value,
}

pub fn write(options: Options) -> Result<()> {
    for pair in options.keep.chunks(2) {
        let mut report = read(&pair[0])?;
        if let Some(steps) = report["timeline"].as_array_mut() {
            *steps = steps.iter().step_by(steps.len().div_ceil(MAX_STEPS).max(1)).cloned().collect();
        }
        fs::write(root().join("results").join(&pair[1]).with_added_extension("json"), format!("{report}\n"))?;
    }
    fs::create_dir_all(root().join("results/plots"))?;
    documents()?.into_iter().try_for_each(|(path, text)| Ok(fs::write(root().join("results").join(path), text)?))
}

fn read(path: &Path) -> Result<Value> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read the report {}", path.display()))
}

/// Each with its path inside `results/`.
fn documents() -> Result<Vec<(String, String)>> {
    let mut runs = Vec::new();
    for entry in fs::read_dir(root().join("results"))? {
        let path = entry?.path();
        if let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json")) {
            runs.push(Run { name: name.to_owned(), report: read(&path)? });
        }
    }
    runs.sort_by(|a, b| a.name.cmp(&b.name));
    let mut plots = vec![("population".to_owned(), by_population(&runs)), ("crowds".to_owned(), by_crowd(&runs))];
    plots.push(("scale".to_owned(), by_scale(&runs)));
    let long = runs.iter().filter(|run| LONG.contains(&run.about("scenario").as_str()));
    plots.extend(long.map(|run| (run.name.clone(), over_time(run))));

    let mut page = "# Results\n\nWritten by `cargo xtask results` from the reports in this folder, each of the commit that it names. \
        [PERFORMANCE.md](../docs/PERFORMANCE.md) has today's figures.\n"
        .to_owned();
    let mut documents = Vec::new();
    for (name, mut panels) in plots {
        panels.retain(|panel| !panel.is_empty());
        if !panels.is_empty() {
            writeln!(page, "\n![{name}](plots/{name}.svg)")?;
            documents.push((format!("plots/{name}.svg"), plot::draw(&panels)?));
        }
    }
    runs.iter().try_for_each(|run| run.tabulate(&mut page))?;
    documents.push(("README.md".to_owned(), page));
    Ok(documents)
}

fn by_population(runs: &[Run]) -> Vec<Panel> {
    let evenings = || runs.iter().filter(|run| run.name.starts_with("evening-"));
    let panel = |figure: &str| {
        let mut panel = Panel::new(&format!("evening: {figure}"), "peers", Scale::Logarithmic);
        for run in evenings() {
            let line = if run.name.contains("baseline") { "baseline, " } else { "" }.to_owned() + run.mode();
            panel.add(&line, number(&run.report, "run.peers"), number(&run.report, figure));
        }
        panel
    };
    BY_POPULATION.map(panel).into()
}

/// The largest live run of `peak`, and the runs of it or its first minutes on the same commit.
fn by_scale(runs: &[Run]) -> Vec<Panel> {
    let peaks = || runs.iter().filter(|run| run.name.starts_with("peak-"));
    let largest = peaks().filter(|run| run.mode() == "live").max_by_key(|run| run.report["run"]["peers"].as_u64());
    let panel = |figure: &str| {
        let mut panel = Panel::new(&format!("peak: {figure}"), "peers", Scale::Logarithmic);
        for run in peaks().filter(|run| largest.is_some_and(|it| it.about("commit") == run.about("commit"))) {
            panel.add(run.mode(), number(&run.report, "run.peers"), number(&run.report, figure));
        }
        panel
    };
    BY_SCALE.map(panel).into()
}

fn by_crowd(runs: &[Run]) -> Vec<Panel> {
    let panel = |figure: &str| {
        let mut panel = Panel::new(figure, "players in the crowd", Scale::Logarithmic);
        for (run, rest) in runs.iter().filter_map(|run| Some((run, run.name.strip_prefix("crowd-")?))) {
            let rest = rest.split('.').next().unwrap_or(rest);
            let (players, line) = rest.split_once('-').unwrap_or((rest, "driftmoor"));
            panel.add(&format!("{line}, {}", run.mode()), players.parse().ok(), number(&run.report, figure));
        }
        panel
    };
    ["crowd_seen_ms.p99", "crowd_seen_ms.p50"].map(panel).into()
}

fn over_time(run: &Run) -> Vec<Panel> {
    let panel = |figures: &[&str]| {
        let title = format!("{}: {}", run.name, figures[0].split('.').next().unwrap_or_default());
        let mut panel = Panel::new(&title, "minutes", Scale::Linear);
        for step in run.report["timeline"].as_array().into_iter().flatten() {
            for figure in figures {
                let line = figure.split('.').next_back().unwrap_or(figure);
                panel.add(line, number(step, "t").map(|seconds| seconds / 60.0), number(step, figure));
            }
        }
        panel
    };
    OVER_TIME.map(panel).into()
}

impl Run {
    fn about(&self, field: &str) -> String {
        text(&self.report["run"][field])
    }

    fn mode(&self) -> &str {
        if self.about("mode") == "live" { "live" } else { "simulated" }
    }

    fn tabulate(&self, page: &mut String) -> std::fmt::Result {
        let (name, mode) = (&self.name, self.mode());
        let [scenario, peers, seconds, seed, commit, replay] =
            ["scenario", "peers", "duration_s", "seed", "commit", "replay"].map(|field| self.about(field));
        writeln!(page, "\n## [{name}]({name}.json)\n")?;
        writeln!(
            page,
            "`{scenario}`, **{mode}**: {peers} peers at the start, {seconds} s, seed {seed}, `{commit}`.\n"
        )?;
        writeln!(page, "    {replay}\n\n| figure | measured | limit | |\n| --- | --- | --- | --- |")?;
        let lines = self.report["expect"].as_array().map_or(&[][..], Vec::as_slice);
        for figure in ALWAYS.into_iter().filter(|figure| lines.iter().all(|line| line["figure"] != *figure)) {
            if let Some(value) = at(&self.report, figure) {
                writeln!(page, "| `{figure}` | {} | | |", text(value))?;
            }
        }
        for line in lines.iter().filter(|line| line["verdict"] != "passed_over") {
            let bounds = [("min", "≥"), ("max", "≤")].into_iter().filter(|(bound, _)| !line[bound].is_null());
            let limit: Vec<_> = bounds.map(|(bound, sign)| format!("{sign} {}", text(&line[bound]))).collect();
            let verdict = if line["verdict"] == "held" { "held" } else { "**missed**" };
            let (figure, value) = (text(&line["figure"]), text(&line["value"]));
            writeln!(page, "| `{figure}` | {value} | {} | {verdict} |", limit.join(", "))?;
        }
        Ok(())
    }
}

fn at<'a>(json: &'a Value, path: &str) -> Option<&'a Value> {
    path.split('.').try_fold(json, |inside, name| inside.get(name))
}

fn number(json: &Value, path: &str) -> Option<f64> {
    at(json, path).and_then(|value| if value == "inf" { Some(f64::INFINITY) } else { value.as_f64() })
}

fn text(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        _ => value.as_f64().map_or("none".to_owned(), |number| number.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documents_are_those_of_the_kept_reports_and_name_no_machines_paths() {
        for (path, text) in documents().unwrap() {
            let kept = fs::read_to_string(root().join("results").join(&path)).unwrap_or_default();
            assert!(kept == text, "results/{path} is out of date: run `cargo xtask results`");
            let mut commands = text.lines().filter(|line| line.starts_with("    driftmoor-lab"));
            assert_eq!(commands.find(|command| command.contains(" /")), None);
        }
    }
}
