//! Reads the list of the gate's runs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stage::scenario::Bound;
use stage::{Director, NoGroups, Order, Overrides, Population, Scenario};
use wire::Time;

use super::RUNS;
use super::miss::LEEWAY;

#[derive(Default)]
pub struct List {
    /// Those that need most threads come first, and then the longest, so that no long one has to wait for a core.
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
    list.runs.sort_by_cached_key(|run| Reverse((run.threads, peer_time(&run.scenario))));
    Ok(list)
}

/// How long all peers together play, by which the work of simulating them roughly goes.
fn peer_time(scenario: &Scenario) -> Duration {
    let population = Population::new(scenario);
    let (mut director, mut running) = (Director::new(&population), BTreeSet::from_iter(population.seeded()));
    let (mut now, mut total) = (Time(0), Duration::ZERO);
    while now < scenario.settles_at() {
        let next = director.next_at();
        total += (next - now) * running.len() as u32;
        now = next;
        for order in director.advance(now, &NoGroups) {
            match order {
                Order::Start { peer, .. } => _ = running.insert(peer),
                Order::Vanish(peer) => _ = running.remove(&peer),
                _ => {}
            }
        }
    }
    total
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
            let is_as_strict = |it: &Bound| it.min >= limit.min && it.max.map(Reverse) >= limit.max.map(Reverse);
            ensure!(
                scenario.expect.get(figure).is_some_and(is_as_strict),
                "{file} has a stricter limit for `{figure}`"
            );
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
    fn a_world_that_starts_small_weighs_as_much_as_all_who_come() {
        let text = "warmup = '0s'\nduration = '100s'\npeers.online = 2\nchurn.median_session = 'never'\n\
                    event = [{ at = '50s', kind = 'login', share = 10 }]";
        let scenario = Scenario::parse(text, Overrides::default()).unwrap();
        assert_eq!(peer_time(&scenario), Duration::from_secs(2 * 100 + 20 * 50));
    }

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
