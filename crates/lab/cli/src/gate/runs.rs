//! Reads the list of the gate's runs.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stage::{Overrides, Scenario};

use super::RUNS;

pub struct Run {
    /// Its file's path under `scenarios/`, without the ending.
    pub name: String,
    pub scenario: Scenario,
    pub threads: usize,
    /// Figures to put in the table, even without a limit.
    pub show: Vec<String>,
}

#[derive(Deserialize)]
struct Entry {
    threads: Option<usize>,
    #[serde(default)]
    show: Vec<String>,
    #[serde(flatten)]
    changes: toml::Table,
}

/// Those that need most threads come first. `root` is the repository's.
pub fn read(root: &Path) -> Result<Vec<Run>> {
    let text = fs::read_to_string(root.join(RUNS));
    let text = text.with_context(|| format!("cannot read {RUNS}; run this at the top of the repository"))?;
    let entries: toml::Table = text.parse().with_context(|| format!("cannot use {RUNS}"))?;
    let run = |(name, entry): (String, toml::Value)| {
        let run = entry.try_into().map_err(anyhow::Error::from).and_then(|entry| Run::of(root, &name, entry));
        run.with_context(|| format!("cannot use the run `{name}` of {RUNS}"))
    };
    let mut runs = entries.into_iter().map(run).collect::<Result<Vec<_>>>()?;
    runs.sort_by_key(|run| std::cmp::Reverse(run.threads));
    Ok(runs)
}

impl Run {
    fn of(root: &Path, name: &str, Entry { threads, mut show, changes }: Entry) -> Result<Self> {
        let file = format!("scenarios/{name}.toml");
        let text = fs::read_to_string(root.join(&file)).with_context(|| format!("cannot read {file}"))?;
        let original = Scenario::parse(&text, Overrides::default())?;
        let scenario = original.with(&changes.to_string(), Overrides::default())?;
        for (figure, limit) in &original.expect {
            ensure!(scenario.expect.get(figure) == Some(limit), "{file} sets the limit of `{figure}`, and it stays");
        }
        for figure in &show {
            ensure!(judge::is_figure(figure), "`show` names `{figure}`, which is no figure of the report");
        }
        show.push("seen_ms.p99".into());
        Ok(Self { name: name.into(), scenario, threads: threads.unwrap_or(1), show })
    }
}

#[cfg(test)]
mod tests {
    use super::super::{KEPT, Kept};
    use super::*;

    #[test]
    fn every_scenario_has_a_run_and_so_has_every_kept_result() {
        let root = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."));
        let names = Vec::from_iter(read(root).unwrap().into_iter().map(|run| run.name));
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
