//! A world of peer processes on this machine, each with a numbered folder and a log beside it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail};
use client::Address;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout_at};

use super::Switchboard;
use crate::Client;

/// A peer takes two seconds at most to leave, unless somebody stays whom it can hand its votes to. Here nobody does.
const STOP_WITHIN: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

pub struct Processes {
    program: PathBuf,
    dir: PathBuf,
    switchboard: Switchboard,
    running: BTreeMap<usize, Child>,
}

impl Processes {
    pub fn new(program: PathBuf, dir: PathBuf, switchboard: Switchboard) -> Self {
        Self { program, dir, switchboard, running: BTreeMap::new() }
    }

    pub fn folder(&self, peer: usize) -> PathBuf {
        self.dir.join(format!("peer-{peer:02}"))
    }

    /// How many peers have run here before.
    pub fn size(&self) -> usize {
        (0..).take_while(|peer| Address::in_folder(&self.folder(*peer)).is_ok()).count()
    }

    /// Starts `driftmoor COMMAND` for a peer, behind the switchboard.
    pub async fn start(&mut self, peer: usize, command: &[&str]) -> Result<()> {
        let (public, private) = (self.switchboard.connect(peer).await?, self.switchboard.private(peer));
        let mut process = Command::new(&self.program);
        process.args(command).arg("--dir").arg(self.folder(peer));
        // The counters go when this world is deleted, and do not pile up in the home directory.
        process.arg("--state").arg(self.dir.join("state"));
        process.args(["--listen", &private.to_string(), "--advertise", &public.to_string()]);
        // From this world's block too, so that no other world takes the port while the peer is down.
        process.args(["--http", &public.to_string()]);
        let log = File::options().create(true).append(true).open(self.log(peer))?;
        let child = process.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).kill_on_drop(true).spawn()?;
        self.running.insert(peer, child);
        Ok(())
    }

    /// Waits until a peer that was started answers, or has failed.
    pub async fn client(&mut self, peer: usize) -> Result<Client> {
        loop {
            sleep(POLL).await;
            if !self.is_running(peer) {
                let log = fs::read_to_string(self.log(peer)).unwrap_or_default();
                bail!("peer {peer} has stopped. Its log ends with: {}", log.lines().last().unwrap_or_default());
            }
            if let Ok(client) = Client::in_folder(self.folder(peer)).await {
                return Ok(client);
            }
        }
    }

    pub fn is_running(&mut self, peer: usize) -> bool {
        self.running.get_mut(&peer).is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Without warning, as in a crash.
    pub async fn kill(&mut self, peer: usize) {
        self.kill_together([peer]).await;
    }

    /// It waits for none before all are struck, since a group would replace the first meanwhile.
    pub async fn kill_together(&mut self, peers: impl IntoIterator<Item = usize>) {
        let mut victims = Vec::from_iter(peers.into_iter().filter_map(|peer| self.running.remove(&peer)));
        victims.iter_mut().for_each(|child| drop(child.start_kill()));
        for mut child in victims {
            let _ = child.wait().await;
        }
    }

    /// Asks every peer to leave, and kills any that does not.
    pub async fn stop(&mut self) {
        for pid in self.running.values().filter_map(|child| Pid::from_raw(child.id()? as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
        let deadline = Instant::now() + STOP_WITHIN;
        for mut child in std::mem::take(&mut self.running).into_values() {
            if timeout_at(deadline, child.wait()).await.is_err() {
                let _ = child.kill().await;
            }
        }
    }

    fn log(&self, peer: usize) -> PathBuf {
        self.folder(peer).with_extension("log")
    }
}
