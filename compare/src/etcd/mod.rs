//! etcd's side: nine real members, with TCP through the lab's link model.
//!
//! ```text
//!   play: all players, in one namespace <--TUN--> net: a HomeLink for each home <--TUN--> a namespace for each member
//! ```
//!
//! Each run is a copy of this program in a sandbox: new user, network, mount and process namespaces. So it needs no
//! root, no packet can leave, and however it ends the kernel takes the members and their folders with it.

mod calibration;
mod cluster;
mod grpc;
mod layout;
mod net;
mod play;
mod slow_disk;

use std::fs::OpenOptions;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
pub use layout::{Layout, members, players};
pub use play::Watchers;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use stage::{Overrides, Population, Scenario};

use crate::results::{Figures, median};

/// The variable in which a sandboxed copy finds its [`Job`].
const JOB: &str = "DRIFTMOOR_COMPARE_JOB";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Task {
    Seen(Watchers),
    /// One death of one leader.
    Failover,
    Idle,
}

#[derive(Serialize, Deserialize)]
enum Job {
    Calibrate,
    Run { scenario: String, layout: Layout, task: Task },
}

/// Fails, with advice, unless all that this side needs is installed.
pub fn version() -> Result<String> {
    let advice = "install it with `sudo apt-get install etcd-server iproute2 util-linux`";
    let ask = |program, flag| {
        Command::new(program).arg(flag).output().with_context(|| format!("there is no `{program}` here; {advice}"))
    };
    for tool in ["ip", "unshare", "setpriv"] {
        ask(tool, "-V")?;
    }
    let version = String::from_utf8(ask("etcd", "--version")?.stdout)?;
    Ok(version.lines().next().unwrap_or("etcd").replace(" Version:", ""))
}

pub fn calibrate(folder: &Path) -> Result<Figures> {
    in_sandbox(&Job::Calibrate, folder)
}

pub fn run(scenario: &Scenario, layout: &Layout, task: Task, folder: &Path) -> Result<Figures> {
    let mut figures = in_sandbox(&Job::Run { scenario: scenario.to_toml(), layout: layout.clone(), task }, folder)?;
    figures.note("members", layout.members.iter().map(|home| home.to_string()).collect::<Vec<_>>().join(" "));
    figures.note("heartbeat_ms", layout.heartbeat_ms);
    figures.note("election_ms", layout.election_ms);
    Ok(figures)
}

/// Each death has a cluster of its own, so that none finds a member still catching up from the last.
pub fn failovers(count: usize, run: impl Fn() -> Result<Figures>) -> Result<Figures> {
    let runs = (0..count).map(|_| run()).collect::<Result<Vec<_>>>()?;
    let all = |name| runs.iter().filter_map(|run| run.get(name)).collect::<Vec<_>>();
    let worst = |name| all(name).into_iter().fold(0.0, f64::max);
    let mut figures = runs.first().context("no coordinator was killed; give the run a longer --duration")?.clone();
    for name in ["failover_ms.max", "link_late_ms_p99", "link_packets_dropped_by_machine", "machine_busy"] {
        figures.set(name, worst(name));
    }
    figures.set("failover_ms.count", count as f64);
    figures.set("failover_ms.p50", median(&all("failover_ms.max")).unwrap_or(f64::NAN));
    Ok(figures)
}

fn in_sandbox(job: &Job, folder: &Path) -> Result<Figures> {
    let log = folder.join("etcd.log");
    let mut sandbox = Command::new("setpriv");
    sandbox.args("--pdeathsig=KILL unshare --map-root-user --net --pid --mount-proc --kill-child".split(' '));
    sandbox.arg(std::env::current_exe()?).env(JOB, serde_json::to_string(job)?);
    let output = sandbox.stderr(OpenOptions::new().create(true).append(true).open(&log)?).output()?;
    ensure!(
        output.status.success(),
        "etcd's run failed; see the end of {}. It needs user namespaces and /dev/net/tun",
        log.display()
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

pub fn is_sandboxed() -> bool {
    // The sandbox's first process is number 1. Anywhere else the job would change the machine's own network.
    std::process::id() == 1 && std::env::var_os(JOB).is_some()
}

/// Does the sandbox's job, and prints its figures.
pub fn serve() -> Result<()> {
    // Each player has two sockets.
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;
    let figures = match serde_json::from_str(&std::env::var(JOB)?)? {
        Job::Calibrate => calibration::run()?,
        Job::Run { scenario, layout, task } => {
            play::run(&Population::new(&Scenario::parse(&scenario, Overrides::default())?), &layout, task)?
        }
    };
    println!("{}", serde_json::to_string(&figures)?);
    Ok(())
}

/// Runs a short command, whose words are parted by spaces.
fn shell(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    let status = Command::new(words.next().unwrap_or_default()).args(words).status();
    ensure!(status.is_ok_and(|status| status.success()), "`{line}` failed");
    Ok(())
}
