//! Reads the list of the gate's runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stage::{Overrides, Scenario};

use super::RUNS;
use super::miss::LEEWAY;

#[derive(Default)]
pub struct List {
    /// Those that need most threads come first.
    pub runs: Vec<Run>,
    /// The scenarios that the lab refuses, by name, each with its reason.
    pub unplayable: BTreeMap<String, String>,
}

#[derive(Default)]
pub struct Run {
    /// Its file's path under `scenarios/`, without the ending.
    pub name: String,
    pub scenario: Scenario,
    pub threads: usize,
    /// Figures to put in the table, even without a limit.
    pub show: Vec<String>,
    leeway: BTreeMap<String, f64>,
}

#[derive(Deserialize)]
struct Entry {
    threads: Option<usize>,
    #[serde(default)]
    show: Vec<String>,
    #[serde(default)]
    leeway: BTreeMap<String, f64>,
    #[serde(default)]
    unplayable: bool,
    #[serde(flatten)]
    changes: toml::Table,
}

/// `root` is the repository's.
pub fn read(root: &Path) -> Result<List> {
    let text = fs::read_to_string(root.join(RUNS));
    let text = text.with_context(|| format!("cannot read {RUNS}; run this at the top of the repository"))?;
    let entries: toml::Table = text.parse().with_context(|| format!("cannot use {RUNS}"))?;
    let mut list = List::default();
    for (name, entry) in entries {
        let added = entry.try_into().map_err(anyhow::Error::from).and_then(|entry| list.add(root, &name, entry));
        added.with_context(|| format!("cannot use the run `{name}` of {RUNS}"))?;
    }
    list.runs.sort_by_key(|run| std::cmp::Reverse(run.threads));
    Ok(list)
}

impl Run {
    /// The share by which this figure may get worse, if it is a known miss.
    pub fn leeway(&self, figure: &str) -> f64 {
        self.leeway.get(figure).copied().unwrap_or(LEEWAY)
    }
}

impl List {
    pub fn names(&self) -> Vec<String> {
        self.runs.iter().map(|run| &run.name).chain(self.unplayable.keys()).cloned().collect()
    }

    fn add(&mut self, root: &Path, name: &str, entry: Entry) -> Result<()> {
        let Entry { threads, mut show, leeway, unplayable, changes } = entry;
        let file = format!("scenarios/{name}.toml");
        let text = fs::read_to_string(root.join(&file)).with_context(|| format!("cannot read {file}"))?;
        let original = Scenario::parse(&text, Overrides::default());
        if unplayable {
            let why = original.err().with_context(|| format!("the lab can play {file}, so take `unplayable` out"))?;
            self.unplayable.insert(name.into(), why.0.lines().last().unwrap_or_default().into());
            return Ok(());
        }
        let original = original?;
        let scenario = original.with(&changes.to_string(), Overrides::default())?;
        for (figure, limit) in &original.expect {
            ensure!(scenario.expect.get(figure) == Some(limit), "{file} sets the limit of `{figure}`, and it stays");
        }
        for figure in &show {
            ensure!(judge::is_figure(figure), "`show` names `{figure}`, which is no figure of the report");
        }
        for figure in leeway.keys() {
            ensure!(scenario.expect.contains_key(figure), "`leeway` names `{figure}`, which has no limit");
        }
        show.push("seen_ms.p99".into());
        self.runs.push(Run { name: name.into(), scenario, threads: threads.unwrap_or(1), show, leeway });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{KEPT, Kept};
    use super::*;

    #[test]
    fn every_scenario_has_a_run_and_so_has_every_kept_result() {
        let root = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."));
        let names = read(root).unwrap().names();
        let mut wanted = Vec::from_iter(Kept::read(&root.join(KEPT)).unwrap().names().cloned());
        for folder in ["", "own/"] {
            for file in fs::read_dir(root.join("scenarios").join(folder)).unwrap() {
                let file = file.unwrap().file_name().into_string().unwrap();
                wanted.extend(file.strip_suffix(".toml").map(|name| format!("{folder}{name}")));
            }
        }
        wanted.iter().for_each(|name| assert!(names.contains(name), "give {name} its size in {RUNS}"));
    }
}
