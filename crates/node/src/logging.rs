//! The log, on standard error. `RUST_LOG` chooses what is in it, as in `RUST_LOG=driftmoor=debug`.

use std::io::{IsTerminal, Write, stderr};

use peer::Note;
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// For people
    #[default]
    Text,
    /// One object a line, with every election and copy among them
    Json,
}

impl LogFormat {
    pub fn install(self) {
        let usual = Targets::new().with_default(Level::ERROR).with_target("driftmoor", Level::INFO);
        // It reports an error many times a second while the machine is offline. We say so once.
        let usual = usual.with_target("mainline", LevelFilter::OFF);
        let targets = std::env::var("RUST_LOG").ok().and_then(|targets| targets.parse().ok()).unwrap_or(usual);
        let lines = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
        let lines = match self {
            Self::Text => lines.with_target(false).with_ansi(stderr().is_terminal()).boxed(),
            Self::Json => lines.json().flatten_event(true).boxed(),
        };
        let _ = tracing_subscriber::registry().with(targets).with(lines).try_init();
    }

    /// In JSON a note is a line of its own, in exactly the form from which a [`Note`] is read back.
    pub fn note(self, note: Note) {
        if let Note::KeptVotes { others, .. } = note {
            tracing::warn!(
                "could not hand on this peer's vote in {} of the world's cells. Nobody may be able to play there until it \
                 runs again, so keep this folder",
                others + 1
            );
        }
        match self {
            Self::Text => tracing::debug!(?note),
            Self::Json => {
                let _ = serde_json::to_string(&note).map(|line| stderr().write_all((line + "\n").as_bytes()));
            }
        }
    }
}
