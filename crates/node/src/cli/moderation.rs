//! The commands by which a world is moderated, but for the game's own. See docs/RUNNING-A-WORLD.md.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use protocol::{Ban, BanList, Inbox, LeftKind, LeftRuling, Moderation, Newcomer, PlayerReport, STILL_FETCHING};
use wire::{KeyText, Screening};

use super::players::{Digits, shown};
use super::text::{Sheet, date, term, time};
use super::{Client, Play};

/// `--json` has them all.
const MAX_NEWCOMERS: usize = 50;
/// Several times what it takes to fetch 100,000 bans.
const LONGEST_FETCH: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Command {
    /// As the founder or a moderator, shut keys out, with all whom they invited. Their invites stay open
    Ban {
        /// Whole keys, or their first digits as `look`, `inbox` and `bans` show them
        #[arg(required = true, value_name = "KEY")]
        players: Vec<Digits>,
        /// For how long, as in 12h or 7d [default: for good]
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        span: Option<Duration>,
    },
    /// Lift a ban
    Unban {
        /// The key, or its first digits as `bans` shows them
        key: Digits,
    },
    /// Show who runs the world, the latest bans, and whom you have muted
    Bans {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// In a successor, make rulings of the old world hold that `bans` lists as left behind
    Renew {
        /// The keys that they concern, by their first digits
        #[arg(value_name = "KEY", required_unless_present = "all", conflicts_with = "all")]
        keys: Vec<Digits>,
        /// All of them
        #[arg(long)]
        all: bool,
    },
    /// As the founder, name a moderator, who can ban, approve, erase and read the inbox
    Appoint {
        #[arg(value_name = "KEY")]
        player: Digits,
    },
    /// As the founder, remove a moderator. Their bans become yours
    Dismiss {
        #[arg(value_name = "KEY")]
        player: Digits,
        /// Undo all that they have decided instead
        #[arg(long)]
        undo: bool,
    },
    /// As the founder or a moderator, show the reports, and the newcomers who wait for approval
    Inbox {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// As the founder or a moderator, end newcomers' probation, or let them in
    Approve {
        #[arg(value_name = "KEY", required_unless_present = "waited", conflicts_with = "waited")]
        players: Vec<Digits>,
        /// All in the inbox who came at least so long ago, as in 1h. With 0s, all
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        waited: Option<Duration>,
    },
    /// As the founder or a moderator, take reports out of the inbox
    Resolve {
        #[arg(required = true, value_name = "NUMBER")]
        reports: Vec<u32>,
    },
    /// Tell the moderators what a player has done
    Report {
        #[arg(value_name = "KEY")]
        player: Digits,
        #[arg(required = true)]
        text: Vec<String>,
    },
    /// Hide from yourself what a player says and writes. `bans` lists whom you have muted
    Mute {
        #[arg(value_name = "KEY")]
        player: Digits,
    },
    /// Show it again
    Unmute {
        #[arg(value_name = "KEY")]
        player: Digits,
    },
    /// A second key, to be kept offline, which can replace the founder's
    #[command(subcommand)]
    Recovery(Recovery),
}

#[derive(clap::Subcommand)]
pub enum Recovery {
    /// As the founder, make the recovery key, save it in a new file and name it. It can never be changed
    New { file: PathBuf },
    /// Or name one that was made on another machine, by its 64 public digits
    Name { key: String },
    /// Make this folder's player the founder. Whoever was that can no longer give orders or name moderators. Its invites stay
    Use {
        /// The file that holds the recovery key [default: standard input]
        file: Option<PathBuf>,
        /// Somebody else has the last founder's key: undo its bans and expulsions, and ban it
        #[arg(long)]
        stolen: bool,
        /// Once you have taken over: somebody else has the key that founded the world. Undo its expulsions for good, and ban it
        #[arg(long, conflicts_with = "stolen")]
        first_key_stolen: bool,
    },
}

impl Command {
    /// Returns what to print.
    pub async fn run<P: Play>(self, dir: &Path) -> Result<String> {
        let client = Client::in_folder(dir.to_owned()).await?;
        let all = async |sought: &[Digits]| {
            let known = shown::<P>(dir, sought).await?;
            sought.iter().map(|it| it.among(known.iter().copied())).collect::<Result<Vec<_>>>()
        };
        let one = async |sought| anyhow::Ok(all(&[sought]).await?[0]);
        let caution = match &self {
            Self::Recovery(Recovery::New { file }) => {
                format!(". Keep {}, unless `bans` goes on showing no recovery key", file.display())
            }
            _ => String::new(),
        };
        let (done, change) = match self {
            Self::Bans { json: true } => return Ok(serde_json::to_string(&client.moderate(None).await?)?),
            Self::Bans { json: false } => return Ok(describe(client.moderate(None).await?)),
            Self::Inbox { json: true } => return Ok(serde_json::to_string(&client.inbox().await?)?),
            Self::Inbox { json: false } => return Ok(describe_inbox(client.inbox().await?)),
            Self::Resolve { reports } => {
                client.resolve(reports).await?;
                return Ok("The inbox no longer has those.".into());
            }
            Self::Report { player, text } => {
                client.report(one(player).await?, text.join(" ")).await?;
                return Ok("Saved, in the moderators' inbox.".into());
            }
            Self::Mute { player } => {
                client.moderate(Some(Moderation::Mute { player: one(player).await? })).await?;
                return Ok("Muted. They are not told.".into());
            }
            Self::Unmute { player } => {
                client.moderate(Some(Moderation::Unmute { player: one(player).await? })).await?;
                return Ok("Unmuted.".into());
            }
            Self::Ban { players, span } => {
                let seconds = span.map(|span| u32::try_from(span.as_secs()).unwrap_or(u32::MAX));
                let (known, bans) = (shown::<P>(dir, &players).await?, client.moderate(None).await?.latest);
                let key = |it: &Digits| match known.iter().any(|key| it.begins(*key)) {
                    true => it.among(known.iter().copied()),
                    false => it.among_banned(&bans),
                };
                ("Banned".into(), Moderation::Ban { players: players.iter().map(key).collect::<Result<_>>()?, seconds })
            }
            Self::Approve { players, waited } => {
                let mut players = all(&players).await?;
                if let Some(waited) = waited {
                    let is_due = |it: &Newcomer| time(it.since).elapsed().unwrap_or_default() >= waited;
                    players.extend(client.inbox().await?.newcomers.into_iter().filter(is_due).map(|it| it.player));
                }
                (format!("Approved: {}", players.len()), Moderation::Approve { players })
            }
            Self::Renew { keys, all } => {
                let listed = client.moderate(None).await?.left_behind;
                let keys = keys.iter().map(|it| it.among_left(&listed)).collect::<Result<Vec<_>>>()?;
                let done = "Renewed. `driftmoor bans` lists any that are still left behind";
                (done.into(), Moderation::Renew { keys: Some(keys).filter(|_| !all) })
            }
            Self::Unban { key } => {
                (format!("The ban is lifted from {key:.16}"), Moderation::Unban { key: key.to_string() })
            }
            Self::Appoint { player } => ("Appointed".into(), Moderation::Appoint { player: one(player).await? }),
            Self::Dismiss { player, undo } => {
                ("Dismissed".into(), Moderation::Dismiss { player: one(player).await?, undo })
            }
            Self::Recovery(command) => command.prepare(&client).await?,
        };
        let began = Instant::now();
        let list = loop {
            match client.moderate(Some(change.clone())).await {
                Ok(list) => break list,
                Err(error) if error.to_string() == STILL_FETCHING && began.elapsed() <= LONGEST_FETCH => {}
                Err(error) => bail!("{error}{caution}"),
            }
        };
        // A takeover may have gone ahead without any cell, and an order's rulings follow it.
        let advice = match change {
            Moderation::Ban { .. } | Moderation::Unban { .. } | Moderation::Approve { .. } => "",
            _ if list.is_takeover_pending => {
                " Cell 0 has yet to confirm that. Keep this peer online until `bans` no longer says so, and still names you."
            }
            _ => " Keep this peer online for a minute, so that the others hear of it.",
        };
        Ok(format!("{done}.{advice}"))
    }
}

impl Recovery {
    /// What to say afterwards, and the change.
    async fn prepare(self, client: &Client) -> Result<(String, Moderation)> {
        Ok(match self {
            Self::New { file } => {
                let BanList { founder, recovery_key, .. } = client.moderate(None).await?;
                ensure!(founder == Some(client.player()), "only the founder can name a recovery key");
                ensure!(recovery_key.is_none(), "this world has a recovery key, which cannot be changed");
                ensure!(!file.exists(), "{} exists already. Name a new file", file.display());
                // It is on the disk before it is named, since that cannot be undone.
                let key = client.draw_key().await?;
                super::key::write(&file, &key).with_context(|| format!("cannot write {}", file.display()))?;
                let done =
                    format!("Whoever has {} can take this world over, so move it off this machine", file.display());
                (done, Moderation::NameRecoveryKey { key })
            }
            Self::Name { key } => {
                ("That is the recovery key".into(), Moderation::NameRecoveryKey { key: KeyText(key) })
            }
            Self::Use { file, first_key_stolen: true, .. } => {
                let done = "The key that founded this world counts as stolen";
                (done.into(), Moderation::DisownFirstKey { key: KeyText(super::key::read(file)?) })
            }
            Self::Use { file, stolen, .. } => {
                let done = "You are the founder now. The moderators stay, so check them with `bans`";
                (done.into(), Moderation::TakeOver { key: KeyText(super::key::read(file)?), stolen })
            }
        })
    }
}

fn describe_inbox(Inbox { reports, newcomers }: Inbox) -> String {
    let mut sheet = Sheet::default();
    sheet.line(&format!("Reports: {}", reports.len()));
    for PlayerReport { number, date: sent, by, player, cell, text } in reports {
        let place = cell.map(|cell| format!(" in cell {cell}")).unwrap_or_default();
        sheet.line(&format!("  {number}: {by:.8} reports {player:.8}{place}, at {}", date(sent)));
        sheet.line(&format!("     {text}"));
    }
    sheet.line(&format!("Newcomers: {}", newcomers.len()));
    for Newcomer { player, name, since } in newcomers.iter().take(MAX_NEWCOMERS) {
        sheet.line(&format!("  {player:.16} since {}  {name}", date(*since)));
    }
    if newcomers.len() > MAX_NEWCOMERS {
        sheet.line("  and more, which --json shows");
    }
    sheet.0
}

fn describe(list: BanList) -> String {
    let BanList { founder, recovery_key, moderators, count, latest, muted, screening, left_count, .. } = list;
    let mut sheet = Sheet::default();
    if screening == Screening::Probation {
        sheet.line("You are on probation, until a moderator approves of you.");
    }
    founder.inspect(|key| sheet.line(&format!("Founder: {key}")));
    if list.is_takeover_pending {
        sheet.line("  Cell 0 has yet to confirm that takeover, for which the founder's peer must be online.");
    }
    sheet.line(&format!("Recovery key: {}", recovery_key.map_or("none".into(), |key| key.to_string())));
    sheet.line(&format!("Muted by you: {}", muted.len()));
    muted.iter().for_each(|key| sheet.line(&format!("  {key}")));
    sheet.line(&format!("Moderators: {}", moderators.len()));
    moderators.iter().for_each(|key| sheet.line(&format!("  {key}")));
    sheet.line(&format!("Banned keys: {count}"));
    for Ban { key, by, until, .. } in latest {
        sheet.line(&format!("  {key} by {by:.8}, {}", term(until)));
    }
    if left_count > 0 {
        sheet.line(&format!("Left behind in the old world: {left_count}"));
        for LeftRuling { kind, key, by, until } in list.left_behind {
            let what = match kind {
                LeftKind::Ban => format!("was banned by {by:.8}, {}", term(until)),
                LeftKind::Unban => format!("had its ban ended by {by:.8}"),
                LeftKind::Expulsion => format!("was expelled by {by:.8}"),
                LeftKind::ExpelledInvite => format!("is an invite whose guests were expelled by {by:.8}"),
                LeftKind::Takeover => "had taken the world over, and alone can renew that".into(),
            };
            sheet.line(&format!("  {key} {what}"));
        }
        sheet.line(
            "None of those holds here until the founder or a moderator runs `driftmoor renew KEY`, or `renew --all`.",
        );
    }
    sheet.0
}
