//! A world of processes for one test.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use api::{Outcome, Scene};
use rules::Action;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use wire::PeerId;

use crate::Client;

/// For anything that must happen in the end. It takes seconds, even on a loaded machine.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct World {
    peers: Vec<Peer>,
    root: TempDir,
    /// These peers run the Windows program, under Wine.
    pub windows: BTreeSet<usize>,
}

struct Peer {
    process: Option<Child>,
    client: Client,
}

/// What a command that has ended printed.
#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub out: String,
    pub err: String,
}

impl World {
    pub fn empty() -> Self {
        Self { peers: Vec::new(), root: TempDir::with_prefix("driftmoor-").unwrap(), windows: BTreeSet::new() }
    }

    /// A founder and its guests, all in play in one cell.
    pub async fn of(size: usize) -> Self {
        Self::founded_with(&[], size).await
    }

    pub async fn founded_with(choices: &[&str], size: usize) -> Self {
        let mut world = Self::empty();
        world.add(&[&["new", "--local"], choices].concat()).await;
        for _ in 1..size {
            world.join(0).await;
        }
        world
    }

    pub async fn join(&mut self, inviter: usize) -> usize {
        let invite = eventually("an invite", async || self.client(inviter).invite().await.ok()).await;
        self.add(&["join", &invite]).await
    }

    /// Starts a peer in the next folder, and waits until its player is in play.
    pub async fn add(&mut self, command: &[&str]) -> usize {
        let peer = self.add_outsider(command).await;
        within(&format!("peer {peer} to be in play"), self.client(peer).scene()).await;
        peer
    }

    /// The same for one who may never be let in.
    pub async fn add_outsider(&mut self, command: &[&str]) -> usize {
        let peer = self.peers.len();
        let (addr, name) = (format!("{}:0", self.ip(peer)), format!("P{peer}"));
        let process =
            Some(self.spawn(peer, &[command, &["--listen", &addr, "--http", &addr, "--name", &name]].concat()));
        let client = eventually("a peer to start", async || Client::in_folder(self.folder(peer)).await.ok()).await;
        self.peers.push(Peer { process, client });
        peer
    }

    /// Each peer has a loopback address of its own, so nobody takes its ports while it is down. Wine has only one.
    pub fn ip(&self, peer: usize) -> Ipv4Addr {
        if self.windows.contains(&peer) {
            return Ipv4Addr::LOCALHOST;
        }
        let [a, b, ..] = wire::Hash::of(self.root.path().as_os_str().as_encoded_bytes()).0;
        Ipv4Addr::new(127, a | 128, b, peer as u8 + 1)
    }

    pub fn folder(&self, peer: usize) -> PathBuf {
        self.root.path().join(peer.to_string())
    }

    pub fn log(&self, peer: usize) -> String {
        fs::read_to_string(self.folder(peer).with_extension("log")).unwrap_or_default()
    }

    /// What it printed when it was last started.
    pub fn output(&self, peer: usize) -> String {
        fs::read_to_string(self.folder(peer).with_extension("out")).unwrap()
    }

    /// It reconnects by itself when its peer restarts.
    pub fn client(&self, peer: usize) -> &Client {
        &self.peers[peer].client
    }

    /// A client stays with its world, so a successor needs a new one.
    pub async fn reconnect_in_successor(&mut self, peer: usize) {
        let old = self.client(peer).world().id;
        let connect = async || Client::in_folder(self.folder(peer)).await.ok().filter(|it| it.world().id != old);
        self.peers[peer].client = eventually("a successor", connect).await;
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.peers.len()).filter(|peer| self.peers[*peer].process.is_some()).collect()
    }

    pub fn number_of(&self, id: PeerId) -> usize {
        self.peers.iter().position(|peer| peer.client.player() == id).unwrap()
    }

    pub fn command(&self, peer: usize, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftmoor"));
        command.env("DRIFTMOOR_MARKS", self.root.path().join("marks"));
        if self.windows.contains(&peer) {
            command = Command::new("wine");
            command.arg(std::env::var_os("DRIFTMOOR_EXE").expect("run this with `cargo xtask test-windows`"));
        }
        command.arg(arguments[0]).arg("--dir").arg(self.folder(peer)).args(&arguments[1..]);
        command.env("DRIFTMOOR_SANDBOX", "true").env("DRIFTMOOR_STATE", self.root.path().join("state"));
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub fn spawn(&self, peer: usize, arguments: &[&str]) -> Child {
        let log = File::options().create(true).append(true).open(self.folder(peer).with_extension("log")).unwrap();
        let output = File::create(self.folder(peer).with_extension("out")).unwrap();
        self.command(peer, arguments).args(["--log-format", "json"]).stdout(output).stderr(log).spawn().unwrap()
    }

    /// Runs a command on a peer's folder to its end.
    pub async fn cli(&self, peer: usize, arguments: &[&str]) -> Ran {
        let output = within(&arguments.join(" "), self.command(peer, arguments).output()).await.unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(!err.contains("panicked"), "{err}");
        Ran { code: output.status.code().unwrap(), out, err }
    }

    /// `driftmoor look --json`, if it has an answer.
    pub async fn look(&self, peer: usize) -> Option<Value> {
        serde_json::from_str(&self.cli(peer, &["look", "--json"]).await.out).ok()
    }

    /// SIGKILL, for all at once.
    pub async fn kill(&mut self, victims: &[usize]) {
        let mut processes: Vec<_> = victims.iter().map(|peer| self.peers[*peer].process.take().unwrap()).collect();
        processes.iter_mut().for_each(|process| process.start_kill().unwrap());
        for (peer, mut process) in victims.iter().zip(processes) {
            assert_eq!(process.wait().await.unwrap().code(), None, "peer {peer} had already ended");
        }
    }

    pub async fn stop(&mut self, peer: usize, signal: Signal) -> ExitStatus {
        kill_process(self.pid(peer), signal).unwrap();
        self.ended(peer).await
    }

    pub async fn ended(&mut self, peer: usize) -> ExitStatus {
        within("a peer to leave", self.peers[peer].process.take().unwrap().wait()).await.unwrap()
    }

    /// While it is full, the kernel fails every write of this peer to any file.
    pub fn set_disk_full(&self, peer: usize, full: bool) {
        let usual = getrlimit(Resource::Fsize);
        let limit = Rlimit { current: if full { Some(0) } else { usual.current }, ..usual };
        prlimit(Some(self.pid(peer)), Resource::Fsize, limit).unwrap();
    }

    pub fn pid(&self, peer: usize) -> Pid {
        Pid::from_raw(self.peers[peer].process.as_ref().unwrap().id().unwrap() as i32).unwrap()
    }

    pub fn start(&mut self, peer: usize, command: &[&str]) {
        // Wine 8 can leak a socket of a program that is killed in the middle of a call on it.
        let last = || store::read_profile(&self.folder(peer), &rules::Driftmoor).unwrap().unwrap().listen;
        let is_leaked = self.windows.contains(&peer) && std::net::UdpSocket::bind(last()).is_err();
        let elsewhere: &[_] = if is_leaked { &["--listen", "127.0.0.1:0"] } else { &[] };
        self.peers[peer].process = Some(self.spawn(peer, &[command, elsewhere].concat()));
    }

    /// Starts the peer with an output that nobody reads any more, as when its terminal has been closed.
    pub fn start_unheard(&mut self, peer: usize) {
        let mut process = self.command(peer, &["run"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        (process.stdout, process.stderr) = (None, None);
        self.peers[peer].process = Some(process);
    }

    /// What a reboot of every machine does.
    pub fn forget_marks(&self) {
        fs::remove_dir_all(self.root.path().join("marks")).unwrap();
    }

    /// With the marks, that is all that peers keep outside their folders.
    pub fn forget_counters(&self) {
        let _ = fs::remove_dir_all(self.root.path().join("state"));
    }

    /// Leaves no trace that a stopped peer's folder was restored, as the rollback of a whole disk would.
    pub fn hide_the_copy(&self, peer: usize) {
        let (folder, marks) = (self.folder(peer), store::Marks::Dir(self.root.path().join("marks")));
        let identity = &store::read_identity(&folder).unwrap().unwrap();
        let profile = &store::read_profile(&folder, &rules::Driftmoor).unwrap().unwrap();
        let mut records = Vec::from_iter(store::read_whole(&folder).unwrap().0);
        records.retain(|(key, _)| *key != peer::stored::anchor_key());
        store::Seed { identity, profile, records, mark: Some((&marks, peer::Mark([0; 16]))) }
            .write_log(&folder)
            .unwrap();
        self.forget_marks();
        self.forget_counters();
    }

    /// The scene of `player`, once its cell has a whole group and no running peer has a group that is changing.
    pub async fn settled(&self, player: usize) -> Scene {
        let whole = self.running().len().min(9);
        let alive: BTreeSet<_> = self.running().into_iter().map(|peer| self.client(peer).player()).collect();
        eventually("every group to be whole", async || {
            let before = fresh(self.client(player)).await;
            for peer in self.running() {
                let status = self.client(peer).status().await.ok()?;
                let steady = |cell: &api::Hosted| {
                    cell.learners.iter().all(|learner| whole < 9 && !alive.contains(learner))
                        && cell.voters.len() == whole
                        && cell.voters.iter().all(|v| alive.contains(v))
                };
                (status.copying.is_empty() && status.hosted.iter().all(steady)).then_some(())?;
            }
            let after = fresh(self.client(player)).await;
            (after.voters.len() == whole && (before.epoch, before.voters) == (after.epoch, after.voters.clone()))
                .then_some(after)
        })
        .await
    }

    /// Prints each running peer's `status`, or else the last line of its log.
    fn describe(&self) {
        let ask = |peer| {
            let mut status = self.command(peer, &["status"]).into_std();
            (peer, status.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn())
        };
        // All at once, since each that is paused takes seconds to give up on.
        for (peer, asking) in Vec::from_iter(self.running().into_iter().map(ask)) {
            match asking.and_then(|it| it.wait_with_output()) {
                Ok(said) if said.status.success() => {
                    eprintln!("--- peer {peer}\n{}", String::from_utf8_lossy(&said.stdout))
                }
                _ => {
                    eprintln!("--- peer {peer} does not answer\n{}", self.log(peer).lines().last().unwrap_or_default())
                }
            }
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        let logs = (0..=self.peers.len()).map(|peer| self.log(peer));
        let panicked = logs.into_iter().find(|log| log.contains("panicked"));
        if let Some(log) = &panicked {
            eprintln!("a peer panicked: {}", &log[log.find("panicked").unwrap()..]);
        }
        if std::thread::panicking() || panicked.is_some() {
            self.describe();
            eprintln!("the peers' folders and logs are kept in {}", self.root.path().display());
            self.root.disable_cleanup(true);
        }
        assert!(std::thread::panicking() || panicked.is_none());
    }
}

/// Makes `to` a copy of `from`, whatever it held.
pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    copy_over(from, to);
}

/// Writes into the files that `to` has already, as `cp -r` does, and removes none.
pub fn copy_over(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_over(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

#[track_caller]
pub fn within<T>(what: &str, future: impl Future<Output = T>) -> impl Future<Output = T> {
    let place = Location::caller();
    async move { timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("gave up waiting for {what}, at {place}")) }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> impl Future<Output = T> {
    within(what, async move {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    })
}

/// A scene that shows everything saved so far, and names its coordinator.
pub async fn fresh(client: &Client) -> Scene {
    eventually("a look that is not stale", async || {
        client.look().await.ok().filter(|scene| scene.stale.is_none() && scene.coordinator.is_some())
    })
    .await
}

/// Does something legal, as often as it is refused.
pub async fn save(client: &Client, action: Action) {
    eventually(&format!("{action:?} to be saved"), async || match client.act_within(PATIENCE, action.clone()).await {
        Outcome::Saved { .. } => Some(()),
        Outcome::Refused { .. } => None,
        outcome => panic!("{action:?} ended as {outcome:?}"),
    })
    .await;
}
