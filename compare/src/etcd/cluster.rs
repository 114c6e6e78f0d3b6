//! The members' processes: how they are configured, and what the kernel says of them.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stage::{PeerNo, Population};
use tokio::time::{sleep, timeout};

use super::grpc::{CLIENT_PORT, Client};
use super::net::{Network, member_address};
use super::{Layout, shell, slow_disk};

const PEER_PORT: u16 = 2380;
/// The sandbox mounts memory of its own here. Driftmoor's folders are in memory too.
const FOLDERS: &str = "/dev/shm";
/// A member applies nothing while it syncs its database, which by default it does every 100 ms. Only the log must be
/// on disk before a put is answered, so this costs no safety.
const BACKEND_BATCH: &str = "5s";
/// A home computer's cores. With all of a large machine's, Go would spend more when idle.
const GO_THREADS: &str = "4";
/// As far below the links' threads as the live lab sets Driftmoor's peers.
const NICENESS: &str = "10";
const STARTING_TIME: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(100);

pub struct Cluster {
    /// The leader is the first.
    pub members: Vec<Member>,
}

pub struct Member {
    pub home: PeerNo,
    process: Child,
    /// From its own home, so that asking costs its link nothing.
    operator: Client,
}

impl Cluster {
    /// Returns when the layout's leader leads.
    pub async fn start(population: &Population, layout: &Layout, network: &Arc<Network>) -> Result<Self> {
        shell(&format!("mount -t tmpfs etcd {FOLDERS}"))?;
        let launch = |&home: &PeerNo| {
            network.house(home, || {
                slow_disk::impose(population.traits(home).fsync).context("cannot slow a member's disk down")?;
                Ok(command(layout, home).spawn()?)
            })
        };
        let processes = layout.members.iter().map(launch).collect::<Result<Vec<_>>>()?;
        let form = async {
            let mut members = Vec::new();
            for (&home, process) in layout.members.iter().zip(processes) {
                let operator = insist(async || Client::connect(home, home).await).await;
                members.push(Member { home, process, operator });
            }
            let cluster = Self { members };
            insist(async || cluster.install_leader().await).await;
            cluster
        };
        timeout(STARTING_TIME, form).await.context("the members did not form a cluster")
    }

    /// The latest term that any member has reached.
    pub async fn term(&self) -> Result<u64> {
        let mut term = 0;
        for member in &self.members {
            term = term.max(member.operator.status().await?.raft_term);
        }
        Ok(term)
    }

    /// Fails until every member follows the first.
    async fn install_leader(&self) -> Result<()> {
        let wanted = self.members[0].operator.status().await?.header.member_id;
        let mut agreed = true;
        for member in &self.members {
            let status = member.operator.status().await?;
            agreed &= status.leader == wanted;
            if status.leader != wanted && status.leader == status.header.member_id {
                member.operator.move_leader(wanted).await?;
            }
        }
        ensure!(agreed, "another member leads");
        Ok(())
    }
}

impl Member {
    pub fn kill(&mut self) -> Result<()> {
        Ok(self.process.kill()?)
    }

    /// Of all its threads. Go never ends one.
    pub fn cpu_time(&self) -> Result<Duration> {
        let ran = |thread: std::io::Result<fs::DirEntry>| {
            let text = fs::read_to_string(thread?.path().join("schedstat"))?;
            Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
        };
        fs::read_dir(format!("/proc/{}/task", self.process.id()))?.map(ran).sum()
    }

    /// Its proportional set size, as the lab takes a peer's.
    pub fn memory_mb(&self) -> Result<f64> {
        let text = fs::read_to_string(format!("/proc/{}/smaps_rollup", self.process.id()))?;
        let kilobytes = text.lines().find_map(|line| line.strip_prefix("Pss:")?.split_whitespace().next());
        Ok(kilobytes.context("the kernel does not tell a process's memory")?.parse::<f64>()? * 1024.0 / 1e6)
    }
}

fn command(layout: &Layout, home: PeerNo) -> Command {
    let url = |home, port| format!("http://{}:{port}", member_address(home));
    let everybody: Vec<_> = layout.members.iter().map(|home| format!("{home}={}", url(*home, PEER_PORT))).collect();
    let mut command = Command::new("nice");
    command.args(["-n", NICENESS, "etcd"]).args([
        format!("--name={home}"),
        format!("--data-dir={FOLDERS}/{home}"),
        format!("--listen-peer-urls={}", url(home, PEER_PORT)),
        format!("--initial-advertise-peer-urls={}", url(home, PEER_PORT)),
        format!("--listen-client-urls={}", url(home, CLIENT_PORT)),
        format!("--advertise-client-urls={}", url(home, CLIENT_PORT)),
        format!("--initial-cluster={}", everybody.join(",")),
        format!("--heartbeat-interval={}", layout.heartbeat_ms),
        format!("--election-timeout={}", layout.election_ms),
        format!("--backend-batch-interval={BACKEND_BATCH}"),
    ]);
    // Without a pre-vote, a member that watchers have swamped would depose a healthy leader.
    command.args(["--pre-vote", "--logger=zap", "--log-level=error"]);
    let path = std::env::var_os("PATH").unwrap_or_default();
    command.env_clear().env("PATH", path).env("GOMAXPROCS", GO_THREADS).stdout(Stdio::null());
    command
}

async fn insist<T>(attempt: impl AsyncFn() -> Result<T>) -> T {
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(_) => sleep(ASK_EVERY).await,
        }
    }
}
