//! `look` and `act` in JSON, for a game that has no words of its own for them.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use client::Client;
use protocol::{Dialect, Outcome, Refusal};

use super::reader::explain;
use super::{Play, complain, print, report_lost_output};

#[derive(clap::Subcommand)]
pub enum Plain<D: Dialect> {
    /// Print the scene that you are in, as JSON
    Look,
    /// Do something, and print the outcome. Exits 0 if it was saved, 1 if it is against the rules, 3 if it was refused,
    /// and 4 if it may or may not have been saved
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
        let client = Client::<D>::in_folder(dir).await;
        let Self::Act { action } = self else {
            print(&serde_json::to_string(&client?.look().await?)?);
            return Ok(ExitCode::SUCCESS);
        };
        let outcome = match client {
            Ok(client) => client.act(action).await,
            Err(error) => {
                complain(&format!("nothing was done: {}", explain(&error.into(), dir)));
                Outcome::Refused { why: Refusal::NotInPlay }
            }
        };
        print(&serde_json::to_string(&outcome)?);
        // The status says what became of the action, or a script would do it twice.
        report_lost_output();
        Ok(exit_status(&outcome))
    }
}

/// What `act` exits with, in any game. 2 is for a command that was not understood.
pub fn exit_status<B>(outcome: &Outcome<B>) -> ExitCode {
    ExitCode::from(match outcome {
        Outcome::Saved { .. } => 0,
        Outcome::AgainstRules { .. } => 1,
        Outcome::Refused { .. } => 3,
        Outcome::Unknown => 4,
    })
}

#[test]
fn an_unknown_outcome_has_a_status_of_its_own() {
    assert_eq!(exit_status(&Outcome::<()>::Unknown), ExitCode::from(4));
}
