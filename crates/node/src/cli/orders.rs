//! `patch`, `tables` and `releases`: changing a world while it runs. See `docs/RUNNING-A-WORLD.md`.

mod readiness;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use protocol::{Amendment, InForce, Overview};
use wire::PeerId;

use super::Client;
use super::overview::{gap, releases};
use super::text::plain;

#[derive(Subcommand)]
pub enum Command {
    /// As the founder, change the world's tables or rules while everybody plays. A deputy can change the tables
    Patch(Patch),
    /// Print the game's tables as this world has them. Edit that, and give it to `patch`
    Tables,
    /// Show which share of the world's peers runs which release
    Releases,
}

#[derive(Args)]
#[command(group = ArgGroup::new("change").required(true).multiple(true))]
pub struct Patch {
    /// The tables, whole
    #[arg(group = "change")]
    file: Option<PathBuf>,
    /// Switch to the rules of this peer's release. That cannot be undone, and whoever has an earlier one must update
    #[arg(long, group = "change")]
    release: bool,
    /// Where players get the release
    #[arg(long, value_name = "URL", group = "change")]
    download: Option<String>,
    /// Let this key patch the tables too. It is the `peer` of their `status --json`
    #[arg(long, value_name = "KEY", group = "change", value_parser = key)]
    deputy: Vec<PeerId>,
    /// Take that back
    #[arg(long, value_name = "KEY", group = "change", value_parser = key)]
    dismiss: Vec<PeerId>,
    /// Only check it, and show what would change
    #[arg(long)]
    dry_run: bool,
    /// Switch though fewer than four in five of those who have lately been online have the release
    #[arg(long, requires = "release")]
    anyway: bool,
}

fn key(text: &str) -> Result<PeerId, &'static str> {
    let digits = text.trim_matches(|letter: char| !letter.is_alphanumeric());
    digits.to_lowercase().parse().map_err(|_| "a key is 64 hex digits, and all are needed")
}

impl Command {
    /// Returns what to print.
    pub async fn run(self, dir: &Path) -> Result<String> {
        let client = &Client::in_folder(dir).await?;
        let in_force = client.status().await?.in_force;
        match self {
            Self::Patch(patch) => patch.run(client, in_force).await,
            Self::Tables => Ok(client.tables().await?),
            Self::Releases => Ok(describe(&in_force, &client.overview().await?)),
        }
    }
}

impl Patch {
    async fn run(self, client: &Client, in_force: InForce) -> Result<String> {
        let Self { file, release, download, deputy, dismiss, dry_run, anyway } = self;
        let read =
            |file: PathBuf| crate::text_file::read(&file).with_context(|| format!("cannot read {}", file.display()));
        let names_deputies = !deputy.is_empty() || !dismiss.is_empty();
        let mut deputies = std::collections::BTreeSet::from_iter(in_force.deputies.iter().copied().chain(deputy));
        for key in dismiss {
            ensure!(deputies.remove(&key), "nothing was ordered: {key:.8} is no deputy");
        }
        let (tables, deputies) = (file.map(read).transpose()?, names_deputies.then(|| Vec::from_iter(deputies)));
        let amendment = Amendment { tables, release: Some(release), download, deputies };

        let (_, changes) = client.order(amendment.clone(), true).await?;
        if changes.is_empty() {
            return Ok("The world has all that already, so nothing was ordered.".into());
        }
        let mut count = String::new();
        let brings_rules = release && in_force.own_rules > in_force.rules;
        if brings_rules {
            let overview = match dry_run || anyway {
                true => client.overview().await?,
                false => readiness::check(client, in_force.own_rules).await?,
            };
            count = describe(&in_force, &overview);
        }
        let lines =
            |changes: Vec<String>| String::from_iter(changes.iter().map(|change| plain(change) + "\n")) + &count;
        if dry_run {
            return Ok(lines(changes) + "This was a dry run, and nothing was ordered.");
        }
        let (order, changes) = client.order(amendment, false).await?;
        Ok(format!("{}That is order {order}. {}", lines(changes), when_it_holds(brings_rules)))
    }
}

fn when_it_holds(brings_rules: bool) -> &'static str {
    match brings_rules {
        true => {
            "Each cell takes it up once its running voters have this release, or three of them have and the rest have \
             lost their votes. Until then it plays on by the old rules. Whoever has not updated cannot play meanwhile."
        }
        false => "Each cell takes it up as soon as somebody is there.",
    }
}

#[test]
fn a_release_is_not_said_to_hold_at_once() {
    assert!(!when_it_holds(true).contains("as soon as") && when_it_holds(true).contains("old rules"));
}

fn describe(InForce { order, rules, own_rules, deputies, .. }: &InForce, overview: &Overview) -> String {
    let deputies = String::from_iter(deputies.iter().map(|key| format!("Deputy: {key}\n")));
    let lines = String::from_iter(releases(&overview.releases).chain(gap(overview)).map(|line| format!("  {line}\n")));
    format!(
        "Orders so far: {order}. The world is under rules {rules}, and this peer has rules {own_rules}.\n{lines}{deputies}"
    )
}
