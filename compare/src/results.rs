//! The figures of all runs, as `comparison.json` and as a table. Both files are written afresh after each run.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// The figures that the table sets against each other. Less is better in each.
const CONTESTED: [&str; 11] = [
    "seen_ms.p50",
    "seen_ms.p99",
    "ack_ms.p50",
    "failover_ms.p50",
    "failover_ms.max",
    "cpu_percent.process",
    "cpu_percent.replica",
    "memory_mb.process",
    "memory_mb.replica",
    "packets_per_s.process",
    "packets_per_s.replica",
];
/// Those that it only shows, since they say how to read the others.
const SHOWN: [&str; 5] = ["replicas_per_process", "watchers", "elections", "uplink_share.max", "link_late_ms_p99"];
/// Beyond this the live lab, too, warns that the figures are more the machine's than the system's.
const TOLERABLE_LATE_MS: f64 = 5.0;

/// One run's figures by name. As in the lab's reports, infinity is written `"inf"`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures(Map<String, Value>);

impl Figures {
    pub fn set(&mut self, name: &str, value: f64) {
        self.note(name, if value == f64::INFINITY { json!("inf") } else { json!((value * 1e4).round() / 1e4) });
    }

    /// Something that is not a measurement.
    pub fn note(&mut self, name: &str, value: impl Serialize) {
        self.0.insert(name.into(), json!(value));
    }

    /// What the `median` process and the costliest one spend, when the median one holds so many `replicas`.
    pub fn set_idle_cost(&mut self, cost: &str, median: f64, most: f64, replicas: f64) {
        self.set("replicas_per_process", replicas);
        self.set(&format!("{cost}.process"), median);
        self.set(&format!("{cost}.costliest_process"), most);
        self.set(&format!("{cost}.replica"), median / replicas);
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).map(number).filter(|value| !value.is_nan())
    }
}

/// Not a number if the figure is missing.
pub fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(if value == "inf" { f64::INFINITY } else { f64::NAN })
}

/// The lower of two middle values, as the lab's `p50` is.
pub fn median(values: &[f64]) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len().saturating_sub(1) / 2).copied()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum System {
    Driftmoor,
    Etcd,
    /// All players act, but only a few watch: a floor under any tree of proxies, and no rival of the other two.
    EtcdFewWatching,
}

#[derive(Serialize)]
struct Run {
    case: String,
    seed: u64,
    system: System,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize)]
pub struct Results {
    #[serde(skip)]
    out: PathBuf,
    etcd: String,
    /// What was measured of etcd's links and disks, beside what should have been.
    calibration: Figures,
    runs: Vec<Run>,
    pub failures: Vec<String>,
}

impl Results {
    pub fn new(out: &Path, etcd: String, calibration: Figures) -> Self {
        Self { out: out.into(), etcd, calibration, runs: Vec::new(), failures: Vec::new() }
    }

    pub fn folder(&self, case: &str, seed: u64) -> Result<PathBuf> {
        let folder = self.out.join(format!("{}-seed-{seed}", case.replace(' ', "-")));
        fs::create_dir_all(&folder)?;
        Ok(folder)
    }

    pub fn add(&mut self, case: &str, seed: u64, system: System, figures: Figures) -> Result<()> {
        eprintln!("round {seed}, {case}: {system:?} is done");
        self.runs.push(Run { case: case.into(), seed, system, figures });
        self.write()
    }

    pub fn fail(&mut self, why: String) -> Result<()> {
        eprintln!("FAILED: {why}");
        self.failures.push(why);
        self.write()
    }

    fn write(&self) -> Result<()> {
        fs::write(self.out.join("comparison.json"), serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::write(self.out.join("comparison.md"), self.table())?)
    }

    pub fn table(&self) -> String {
        let mut lines = vec![
            "| case | figure | Driftmoor | etcd | ahead | etcd, few watching |".to_owned(),
            "| --- | --- | --- | --- | --- | --- |".to_owned(),
        ];
        let mut cases: Vec<&str> = Vec::new();
        for run in &self.runs {
            if !cases.contains(&&*run.case) {
                cases.push(&run.case);
                lines.extend(CONTESTED.iter().chain(&SHOWN).filter_map(|figure| self.row(&run.case, figure)));
            }
        }
        lines.push(format!(
            "\nOne value for each round, with {}. A system is ahead if it was in every round.",
            self.etcd
        ));
        for run in &self.runs {
            let above = |figure, limit| run.figures.get(figure).is_some_and(|value| value > limit);
            if above("link_late_ms_p99", TOLERABLE_LATE_MS) || above("link_packets_dropped_by_machine", 0.0) {
                let Run { case, seed, system, .. } = run;
                lines.push(format!("WARNING: the machine did not keep up in round {seed}, {case}, {system:?}."));
            }
        }
        lines.extend(self.failures.iter().map(|why| format!("FAILED: {why}.")));
        lines.join("\n") + "\n"
    }

    fn row(&self, case: &str, figure: &str) -> Option<String> {
        let of = |system| -> Vec<f64> {
            let runs = self.runs.iter().filter(|run| run.case == case && run.system == system);
            runs.filter_map(|run| run.figures.get(figure)).collect()
        };
        let columns = [System::Driftmoor, System::Etcd, System::EtcdFewWatching].map(of);
        let ahead = if CONTESTED.contains(&figure) { ahead(&columns[0], &columns[1]) } else { "" };
        let [ours, theirs, few] = columns.map(|values| values.into_iter().map(brief).collect::<Vec<_>>().join(", "));
        let row = format!("| {case} | `{figure}` | {ours} | {theirs} | {ahead} | {few} |");
        Some(row).filter(|_| !(ours.is_empty() && theirs.is_empty()))
    }
}

/// Rounds differ in their homes, so only the two runs of one round are compared.
fn ahead(driftmoor: &[f64], etcd: &[f64]) -> &'static str {
    let always = |a: &[f64], b: &[f64]| a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a < b);
    match (always(driftmoor, etcd), always(etcd, driftmoor)) {
        (true, false) => "Driftmoor",
        (false, true) => "**etcd**",
        _ if driftmoor.len() != etcd.len() => "",
        _ => "neither",
    }
}

/// To three figures or so.
fn brief(value: f64) -> String {
    let decimals = if value.fract() == 0.0 { 0.0 } else { (2.0 - value.log10().floor()).clamp(0.0, 4.0) };
    format!("{value:.*}", decimals as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_names_whoever_won_every_round_and_keeps_infinity() {
        let mut results = Results::new(Path::new(""), "etcd".into(), Figures::default());
        let runs = [
            (System::Driftmoor, [140.0, 180.0, 130.0]),
            (System::Etcd, [120.0, f64::INFINITY, 131.0]),
            (System::Driftmoor, [150.0, 190.0, 130.0]),
            (System::Etcd, [145.4, 200.0, 12.34]),
        ];
        for (system, values) in runs {
            let mut figures = Figures::default();
            CONTESTED.iter().zip(values).for_each(|(name, value)| figures.set(name, value));
            results.runs.push(Run { case: "few".into(), seed: 1, system, figures });
        }
        let table = results.table();
        assert!(table.contains("| `seen_ms.p50` | 140, 150 | 120, 145 | **etcd** |"), "{table}");
        assert!(table.contains("| `seen_ms.p99` | 180, 190 | inf, 200 | Driftmoor |"), "{table}");
        assert!(table.contains("| `ack_ms.p50` | 130, 130 | 131, 12.3 | neither |"), "{table}");
    }
}
