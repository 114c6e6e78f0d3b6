//! Whom advice is for. A terminal's user gets commands that work when pasted, and the launcher's gets its buttons.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Set for the launcher's children, whose words end up on its page.
pub const IN_LAUNCHER: &str = "DRIFTMOOR_IN_LAUNCHER";

#[derive(Clone)]
pub enum Reader {
    /// With this data folder.
    Terminal(PathBuf),
    Launcher,
}

/// An option of a peer that the launcher has too.
#[derive(Clone, Copy)]
pub struct Setting {
    /// As a flag, and in `config.toml`.
    pub name: &'static str,
    /// As in `web/src/launcher/forms.tsx`.
    pub label: &'static str,
}

impl Setting {
    pub const MAX_UPLOAD: Self = Self { name: "max-upload", label: "Upload at most" };
    pub const MAX_DISK: Self = Self { name: "max-disk", label: "Disk at most" };
    pub const ADVERTISE: Self = Self { name: "advertise", label: "Public address" };
    pub const MAP_PORT: Self = Self { name: "map-port", label: "Ask my router for a port" };
    pub const LISTEN: Self = Self { name: "listen", label: "Listen for peers at" };
    pub const DOOR: Self = Self { name: "door", label: "Let phones and browsers in" };
    pub const HTTP: Self = Self { name: "http", label: "Serve the game at" };
}

/// As whoever reads this process's output knows it.
impl Display for Setting {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&Reader::of(Path::new("")).name(*self))
    }
}

/// Each step is an order in lower case, to be part of a sentence.
impl Reader {
    /// Whoever reads what this process prints.
    pub fn of(dir: &Path) -> Self {
        if std::env::var_os(IN_LAUNCHER).is_some() { Self::Launcher } else { Self::Terminal(dir.to_owned()) }
    }

    pub fn either<T>(&self, in_terminal: T, in_launcher: T) -> T {
        if matches!(self, Self::Launcher) { in_launcher } else { in_terminal }
    }

    /// A command on the reader's folder, or what does the same in the launcher.
    pub fn run(&self, words: &str, in_launcher: &str) -> String {
        match self {
            Self::Terminal(dir) => format!("run `{}`", command(words, dir)),
            Self::Launcher => in_launcher.into(),
        }
    }

    pub fn start(&self) -> String {
        self.run("run", "press Play")
    }

    pub fn restart(&self) -> &'static str {
        self.either("restart this peer", "press Leave and then Play")
    }

    pub fn check(&self) -> String {
        self.run("doctor", "press Check-up")
    }

    /// What somebody else is to look at.
    pub fn their_check(&self) -> &'static str {
        self.either("`doctor` or Check-up", "Check-up")
    }

    pub fn rejoin(&self) -> String {
        format!("get a new invite, and {}", self.run("join INVITE", "paste it into “Join a world”"))
    }

    /// With the same key, and none of this folder's cells.
    pub fn join_afresh(&self) -> String {
        let in_terminal =
            format!("{}, and use `key import` and `join` with another --dir", self.run("key export --anyway", ""));
        self.either(in_terminal, "press “Join afresh” under More in Settings".into())
    }

    pub fn refound(&self) -> String {
        self.run("refound", "press “Found a successor”")
    }

    pub fn set(&self, Setting { name, label }: Setting, value: impl Display) -> String {
        let flag = format!("restart with `--{name} {}`", os::shell_word(&value.to_string()));
        self.either(flag, format!("set “{label}” to {value} under More in Settings"))
    }

    pub fn name(&self, Setting { name, label }: Setting) -> String {
        self.either(format!("--{name}"), format!("“{label}” in Settings"))
    }
}

/// This program as it was called, since it need not be on the path. The folder is left out only if it goes without saying.
pub fn command(words: &str, dir: &Path) -> String {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let usual = program.file_stem().and_then(|name| os::data_dir(name.to_str()?));
    let quoted = |path: &Path| os::shell_word(&path.to_string_lossy());
    if usual.is_some_and(|usual| usual == dir) && std::env::var_os("DRIFTMOOR_DIR").is_none() {
        return format!("{} {words}", quoted(&program));
    }
    format!("{} {words} --dir {}", quoted(&program), quoted(&std::path::absolute(dir).unwrap_or(dir.to_owned())))
}

/// An error in words. The client library knows no folder, so its advice would start another world's peer.
pub fn explain(error: &anyhow::Error, dir: &Path) -> String {
    let start = Reader::of(dir).start();
    match error.downcast_ref() {
        Some(client::Error::NoPeer(_)) if !dir.join(store::PROFILE_FILE).exists() => no_world(dir),
        Some(client::Error::NoPeer(_) | client::Error::NotRunning(_)) => {
            format!("the peer is not running. To start it, {start}")
        }
        Some(client::Error::BadToken) => {
            format!("the peer is not running, and another program has its port. Stop that, and {start}")
        }
        _ => format!("{error:#}"),
    }
}

/// A backup of the world has no key in it.
pub fn no_key(dir: &Path) -> String {
    let advice =
        "Restore that file from a copy of the folder, or join in another folder, with an exported key if you have one";
    format!("{} has lost its key. {advice}", dir.display())
}

pub fn no_world(dir: &Path) -> String {
    let reader = Reader::of(dir);
    let (found, join) = (reader.run("new", "press “Found a world”"), reader.run("join INVITE", "press “Join a world”"));
    format!("{} holds no world. To found one, {found}. To join one, {join}", dir.display())
}
