//! Driftmoor's side: `driftmoor-lab live`, and the figures of its report.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use stage::{Overrides, PeerNo, Scenario};

use crate::Case;
use crate::results::Figures;

/// A crowd larger than this is not in the cell from the start, but gathers. etcd's players, too, have all connected
/// before anything is timed.
const MOST_AT_ONCE: u32 = 200;
const FIRST_OF_A_CROWD: u32 = 20;
const ARRIVALS_A_SECOND: u32 = 30;
const CALM_S: u32 = 5;
/// The span of `final_seen_ms`. A scenario has no other way to leave its events untimed.
const FINAL_S: u32 = 60;

/// The same play, with a crowd logging in over time if there is one.
pub fn with_gathering(scenario: &Scenario) -> Result<Scenario> {
    if scenario.peers.online <= MOST_AT_ONCE {
        return Ok(scenario.clone());
    }
    let latecomers = scenario.peers.online - FIRST_OF_A_CROWD;
    let (share, over) = (f64::from(latecomers) / f64::from(FIRST_OF_A_CROWD), latecomers.div_ceil(ARRIVALS_A_SECOND));
    let changes = format!(
        r#"warmup = "{CALM_S}s"
        duration = "{}s"
        event = [{{ at = "0s", kind = "login", share = {share:?}, over = "{over}s" }}]"#,
        over + CALM_S + FINAL_S
    );
    Ok(scenario.with(&changes, Overrides { peers: Some(FIRST_OF_A_CROWD), ..Overrides::default() })?)
}

pub struct Lab {
    program: PathBuf,
    port: u16,
}

pub struct Report {
    json: Value,
    has_events: bool,
    /// Who was elected last.
    pub coordinator: Option<PeerNo>,
}

impl Lab {
    pub fn find(folder: Option<PathBuf>, port: u16) -> Result<Self> {
        let folder = folder.map_or_else(|| std::env::current_exe().map(|us| us.with_file_name("")), Ok)?;
        let program = folder.join("driftmoor-lab");
        ensure!(program.is_file(), "there is no {}. Build it with `cargo build --release`", program.display());
        Ok(Self { program, port })
    }

    /// A run that breaks a promise has no figures worth comparing, and is an error.
    pub fn play(&self, scenario: &Scenario, folder: &Path) -> Result<Report> {
        let (file, log) = (folder.join("scenario.toml"), folder.join("driftmoor.log"));
        fs::write(&file, scenario.to_toml())?;
        let output = File::create(&log)?;
        let mut lab = Command::new("setpriv");
        lab.arg("--pdeathsig=KILL").arg(&self.program).arg("live").arg(file).arg("--out").arg(folder);
        lab.args(["--data-dir", "/dev/shm", "--port", &self.port.to_string()]);
        let status = lab.stdout(output.try_clone()?).stderr(output).status().context("cannot start the lab")?;
        ensure!(status.success(), "Driftmoor's run failed; see {}", log.display());

        let peers = fs::read_to_string(folder.join("peers-0.log"))?;
        let elected = peers.lines().rfind(|line| line.contains(r#""note":"elected""#));
        let coordinator = elected.and_then(|line| line.split_whitespace().nth(1)?.strip_prefix('p')?.parse().ok());
        let json = serde_json::from_slice(&fs::read(folder.join("report.json"))?)?;
        Ok(Report { json, has_events: !scenario.events.is_empty(), coordinator: coordinator.map(PeerNo) })
    }
}

impl Report {
    pub fn figures(&self, case: Case) -> Figures {
        let mut figures = Figures::default();
        let mut copy = |from: &str, names: &str| {
            names.split(' ').for_each(|name| figures.set(name, self.figure(&format!("{from}{name}"))));
        };
        copy("lab.", "link_late_ms_p99 link_packets_dropped_by_machine");
        copy("run.", "machine_busy");
        match case {
            Case::Seen if self.has_events => copy("final_", "seen_ms.count seen_ms.p50 seen_ms.p99"),
            Case::Seen | Case::Alone | Case::Continents => {
                copy("", "seen_ms.count seen_ms.p50 seen_ms.p99 ack_ms.p50 ack_ms.p99 elections uplink_share.max")
            }
            Case::Failover => copy("", "failover_ms.count failover_ms.p50 failover_ms.max"),
            Case::Idle => {
                for cost in ["cpu_percent", "memory_mb", "packets_per_s"] {
                    let [median, most] = ["p50", "max"].map(|which| self.figure(&format!("{cost}.{which}")));
                    figures.set_idle_cost(cost, median, most, self.figure("replicas.p50"));
                }
            }
        }
        figures.note("commit", &self.json["run"]["commit"]);
        figures
    }

    pub fn failovers(&self) -> usize {
        self.figure("failover_ms.count") as usize
    }

    fn figure(&self, path: &str) -> f64 {
        crate::results::number(path.split('.').fold(&self.json, |within, key| &within[key]))
    }
}

#[cfg(test)]
mod tests {
    use stage::{Director, NoGroups, Order, Population};
    use wire::Time;

    use super::*;

    #[test]
    fn a_crowd_that_gathers_has_the_homes_of_etcds_players_before_it_is_timed() {
        let whole = Scenario::parse(Case::Seen.scenario(), Overrides { peers: Some(900), ..Overrides::default() });
        let gathering = with_gathering(&whole.unwrap()).unwrap();
        let population = Population::new(&gathering);
        let timed_from = Time(gathering.settles_at().0 - u64::from(FINAL_S) * 1_000_000);
        let orders = Director::new(&population).advance(timed_from, &NoGroups);
        let starts = orders.iter().filter(|order| matches!(order, Order::Start { .. })).filter_map(Order::peer);
        assert!(population.first().chain(starts).eq((0..900).map(PeerNo)));
        assert_eq!(gathering.cells(), 1);
    }
}
