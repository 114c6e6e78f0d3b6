//! `look` and `act` in JSON, for a game that has no words of its own for them.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use client::Client;
use protocol::{Dialect, Outcome};

use super::{Play, print};

#[derive(clap::Subcommand)]
pub enum Plain<D: Dialect> {
    /// Print the scene that you are in, as JSON
    Look,
    /// Do something, and print the outcome. Exits 0 if it was saved
    Act {
        /// In JSON
        #[arg(value_parser = parse::<D>)]
        action: D::Action,
    },
}

/// A bare word is a string, so that an action without fields needs no quotes.
fn parse<D: Dialect>(text: &str) -> serde_json::Result<D::Action> {
    serde_json::from_value(serde_json::from_str(text).unwrap_or_else(|_| text.into()))
}

impl<D: Dialect> Play for Plain<D> {
    async fn run(self, dir: &Path) -> Result<ExitCode> {
        let client = Client::<D>::in_folder(dir).await?;
        let Self::Act { action } = self else {
            print(&serde_json::to_string(&client.look().await?)?);
            return Ok(ExitCode::SUCCESS);
        };
        let outcome = client.act(action).await;
        print(&serde_json::to_string(&outcome)?);
        Ok(if matches!(outcome, Outcome::Saved { .. }) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
