//! The launcher's children: a peer for each world that is being hosted, and commands that ask one something.
//!
//! A peer says goodbye when its standard input ends. That is how it is stopped on every system, and it means that even a
//! launcher that is killed leaves no peer behind, and no friend waiting.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, bail};
use serde::Serialize;
use tokio::process::{ChildStdin, Command};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::folders::Number;
use crate::Client;
use crate::succession::founding::is_visiting;

/// A new key takes some seconds of work, and a full disk is waited for.
const START_WITHIN: Duration = Duration::from_secs(120);
/// A peer leaves within two seconds, or within twenty if its friends are leaving too.
const STOP_WITHIN: Duration = Duration::from_secs(22);
/// Longer only while it hands on the votes of very many cells.
const HAND_ON_WITHIN: Duration = Duration::from_secs(15 * 60);
const GLANCE: Duration = Duration::from_millis(100);

pub struct Peers {
    program: PathBuf,
    logs: PathBuf,
    children: Mutex<BTreeMap<Number, Child>>,
}

struct Child {
    input: Option<ChildStdin>,
    life: watch::Receiver<Life>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Life {
    Stopped,
    Running,
    /// It has ended without a goodbye.
    Failed,
}

/// What a command printed.
#[derive(Serialize)]
pub struct Output {
    pub succeeded: bool,
    pub out: String,
    pub err: String,
}

impl Peers {
    pub fn new(logs: &Path) -> io::Result<Self> {
        Ok(Self { program: std::env::current_exe()?, logs: logs.to_owned(), children: Mutex::default() })
    }

    pub fn life(&self, number: Number) -> Life {
        self.children().get(&number).map_or(Life::Stopped, |child| *child.life.borrow())
    }

    /// Runs `new`, `join` or `run`, and returns once that peer answers.
    pub async fn start(&self, number: Number, dir: &Path, command: &mut Command) -> Result<()> {
        let log = |kind| os::create_private(&self.log(number, kind));
        command.arg("--dir").arg(dir).arg("--leave-with-input");
        command.stdin(Stdio::piped()).stdout(log("out")?).stderr(log("log")?);
        let (mut process, (tell, life)) = (command.spawn()?, watch::channel(Life::Running));
        self.children().insert(number, Child { input: process.stdin.take(), life: life.clone() });
        tokio::spawn(async move {
            let has_left = process.wait().await.is_ok_and(|status| status.success());
            tell.send(if has_left { Life::Stopped } else { Life::Failed })
        });
        let answer = async {
            while Client::in_folder(dir).await.is_err() {
                sleep(GLANCE).await;
            }
        };
        // Collecting from friends takes as long as their lines need, and ends by itself.
        let too_long = async {
            let mut since = Instant::now();
            while since.elapsed() < START_WITHIN {
                sleep(GLANCE).await;
                since = if is_visiting(dir) { Instant::now() } else { since };
            }
        };
        tokio::select! { () = answer => return Ok(()), () = too_long => {}, () = ended(life) => {} }
        bail!("{}", self.last_words(number))
    }

    pub async fn stop(&self, number: Number) {
        let life = self.children().get_mut(&number).map(|child| {
            child.input = None;
            child.life.clone()
        });
        if let Some(life) = life {
            let _ = timeout(HAND_ON_WITHIN, ended(life)).await;
        }
    }

    pub async fn stop_all(&self) {
        let numbers = Vec::from_iter(self.children().keys().copied());
        futures_util::future::join_all(numbers.into_iter().map(|number| self.stop(number))).await;
    }

    /// This program.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env(crate::words::reader::IN_LAUNCHER, "true");
        command
    }

    pub async fn ask(&self, dir: &Path, words: &[&str]) -> Result<Output> {
        let output = self.command().args(words).arg("--dir").arg(dir).stdin(Stdio::null()).output().await?;
        let [out, err] = [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).trim().to_owned());
        Ok(Output { succeeded: output.status.success(), out, err })
    }

    /// What the peer has told its owner since it started.
    pub fn output(&self, number: Number) -> String {
        fs::read_to_string(self.log(number, "out")).unwrap_or_default()
    }

    pub fn last_words(&self, number: Number) -> String {
        let (path, log) = (self.log(number, "log"), fs::read_to_string(self.log(number, "log")).unwrap_or_default());
        let error = log.lines().rev().find_map(|line| line.strip_prefix("error: "));
        error.map_or_else(|| format!("the peer has stopped working. Its log is {}", path.display()), Into::into)
    }

    fn log(&self, Number(number): Number, kind: &str) -> PathBuf {
        self.logs.join(format!("peer-{number}.{kind}"))
    }

    fn children(&self) -> MutexGuard<'_, BTreeMap<Number, Child>> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether no peer is in the folder. One that an earlier launcher has left may still be saying goodbye, and is waited for.
pub async fn becomes_free(dir: &Path) -> bool {
    let freed = async {
        while matches!(store::Folder::lock(dir), Err(store::Error::InUse(_))) {
            sleep(GLANCE).await;
        }
    };
    timeout(STOP_WITHIN, freed).await.is_ok()
}

async fn ended(mut life: watch::Receiver<Life>) {
    let _ = life.wait_for(|life| *life != Life::Running).await;
}
