//! `driftmoor ban`, `unban`, `bans`, `appoint` and `dismiss`.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use protocol::{Ban, BanList, Moderation};
use wire::PeerId;

use super::Client;
use super::text::Sheet;

#[derive(clap::Subcommand)]
pub enum Command {
    /// As the founder or a moderator, shut keys out, with all whom they invited. Their invites stay open
    Ban {
        /// Whole keys, as `look --json` and `invites --json` show them
        #[arg(required = true, value_name = "KEY")]
        players: Vec<PeerId>,
        /// For how long, as in 12h or 7d [default: for good]
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        span: Option<Duration>,
    },
    /// Lift a ban
    Unban {
        /// The key, or its first digits
        key: String,
    },
    /// Show the moderators, and the latest bans
    Bans {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// As the founder, name a moderator, who can ban and lift bans
    Appoint {
        #[arg(value_name = "KEY")]
        player: PeerId,
    },
    /// As the founder, remove a moderator. Their bans become yours
    Dismiss {
        #[arg(value_name = "KEY")]
        player: PeerId,
        /// Undo all that they have decided instead
        #[arg(long)]
        undo: bool,
    },
}

impl Command {
    /// Returns what to print.
    pub async fn run(self, dir: &Path) -> Result<String> {
        let client = Client::in_folder(dir.to_owned()).await?;
        let (done, change) = match self {
            Self::Bans { json: true } => return Ok(serde_json::to_string(&client.moderate(None).await?)?),
            Self::Bans { json: false } => return Ok(describe(client.moderate(None).await?)),
            Self::Ban { players, span } => {
                let seconds = span.map(|span| u32::try_from(span.as_secs()).unwrap_or(u32::MAX));
                ("Banned", Moderation::Ban { players, seconds })
            }
            Self::Unban { key } => ("The ban is lifted", Moderation::Unban { key }),
            Self::Appoint { player } => ("Appointed", Moderation::Appoint { player }),
            Self::Dismiss { player, undo } => ("Dismissed", Moderation::Dismiss { player, undo }),
        };
        client.moderate(Some(change)).await?;
        Ok(format!("{done}. Keep this peer online for a minute, so that the others hear of it."))
    }
}

fn describe(BanList { moderators, count, latest, .. }: BanList) -> String {
    let mut sheet = Sheet::default();
    sheet.line(&format!("Moderators: {}", moderators.len()));
    moderators.iter().for_each(|key| sheet.line(&format!("  {key}")));
    sheet.line(&format!("Banned keys: {count}"));
    for Ban { key, by, until } in latest {
        sheet.line(&format!("  {key} by {by:.8}, {}", term(until)));
    }
    sheet.0
}

pub fn term(until: Option<u32>) -> String {
    let date = |secs: u32| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(secs.into()));
    until.map_or("for good".into(), |until| format!("until {}", date(until)))
}
