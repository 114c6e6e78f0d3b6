//! From a key as somebody typed or pasted it, to the player who is meant.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use game::Game;
use protocol::{Ban, LeftRuling, Moderation};
use tokio::time::timeout;
use wire::{CellId, KeyText, PeerId};

use super::{Client, Play};
use crate::banned_keys::banned_here;

/// As many as `look` shows.
pub const FEWEST_DIGITS: usize = 8;
/// For the cells that may show a key. One that is frozen must not hold up a ban.
const PATIENCE: Duration = Duration::from_secs(3);

/// A whole key, or its beginning.
#[derive(Clone)]
pub struct Digits(String);

impl std::str::FromStr for Digits {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match KeyText(text.into()).digits() {
            None => bail!("a player's key has only 0 to 9 and a to f. A name will not do, since anybody can take it"),
            Some(digits) if (FEWEST_DIGITS..=64).contains(&digits.len()) => Ok(Self(digits)),
            Some(digits) => {
                bail!("this has {} digits. Give a key's 64, or at least its first {FEWEST_DIGITS}", digits.len())
            }
        }
    }
}

impl std::fmt::Display for Digits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl Digits {
    pub fn begins(&self, key: PeerId) -> bool {
        key.to_string().starts_with(&self.0)
    }

    /// A key that begins as the listed ban's does. It will do for another ban, and for nothing else.
    pub fn among_banned(&self, bans: &[Ban]) -> Result<PeerId> {
        self.among(bans.iter().filter_map(|it| format!("{:0<64}", it.key).parse().ok()))
    }

    /// The key of a ruling that was left behind, as such are listed.
    pub fn among_left(&self, listed: &[LeftRuling]) -> Result<String> {
        let key = self.among(listed.iter().filter_map(|it| format!("{:0<64}", it.key).parse().ok()))?;
        Ok(format!("{key:.16}"))
    }

    pub fn among(&self, known: impl IntoIterator<Item = PeerId>) -> Result<PeerId> {
        let Self(digits) = self;
        let all = known.into_iter().chain(digits.parse().ok());
        let mut fitting = BTreeSet::from_iter(all.filter(|it| self.begins(*it))).into_iter();
        match (fitting.next(), fitting.next()) {
            (Some(key), None) => Ok(key),
            (Some(one), Some(other)) => Err(anyhow!("both {one} and {other} begin with {digits}. Give the whole key")),
            _ => Err(anyhow!("no key that you are shown begins with {digits}. Give the whole key")),
        }
    }
}

/// The keys that this player is shown: by the game, as muted, banned or moderators, and in the inbox. None if all `sought` are whole.
pub async fn shown<P: Play>(dir: &Path, sought: &[Digits]) -> Result<Vec<PeerId>> {
    if sought.iter().all(|it| it.among([]).is_ok()) {
        return Ok(Vec::new());
    }
    let (client, mut names) = (Client::in_folder(dir).await?, Vec::new());
    let list = client.moderate(None).await?;
    let (_, inbox) =
        tokio::join!(timeout(PATIENCE, P::names_shown(dir, &mut names)), timeout(PATIENCE, client.inbox()));
    let inbox = inbox.ok().and_then(Result::ok).unwrap_or_default();
    let waiting =
        inbox.reports.iter().flat_map(|it| [it.by, it.player]).chain(inbox.newcomers.iter().map(|it| it.player));
    let named = names.into_iter().map(|(key, _)| key);
    let mut known =
        Vec::from_iter(named.chain(list.moderators).chain(list.muted).chain(waiting).chain(banned_here(dir)));
    // A ban keeps only the beginning of its key.
    if sought.iter().any(|it| it.among(known.iter().copied()).is_err() && it.among_banned(&list.latest).is_ok()) {
        let finding = timeout(PATIENCE, client.moderate(Some(Moderation::FindBannedKeys)));
        let (members, found) = tokio::join!(super::invitations::members(&client), finding);
        known.extend(members?);
        known.extend(found.into_iter().flatten().flat_map(|it| it.latest).filter_map(|it| it.player));
    }
    Ok(known)
}

/// The cells that may keep the name under which `player` joined, and whether there can be no others.
pub async fn cells_that_list(dir: &Path, game: &dyn Game, player: PeerId) -> Result<(BTreeSet<CellId>, bool)> {
    let world = store::read_profile(dir, game)?.context("this folder has no world")?.world;
    let found = super::invitations::listers(&Client::in_folder(dir).await?, player).await?;
    let homes = found.inviters.into_iter().chain([found.first_key]).map(|it| peer::genesis::home_of(&world, it));
    Ok((homes.collect(), found.is_complete))
}

/// Whether the inbox or any invite lists this player.
pub async fn is_listed(dir: &Path, player: PeerId) -> Result<bool> {
    let client = Client::in_folder(dir).await?;
    let is_waiting = client.inbox().await?.newcomers.iter().any(|it| it.player == player);
    Ok(is_waiting || !super::invitations::listers(&client, player).await?.inviters.is_empty())
}

#[test]
fn a_key_is_read_however_it_was_pasted_and_a_doubtful_one_is_refused() {
    let [one, twin] = [0xab, 0].map(|last| PeerId(std::array::from_fn(|at| if at < 31 { 0xab } else { last })));
    let read = |text: &str, known: &[PeerId]| text.parse::<Digits>().and_then(|it| it.among(known.to_vec())).ok();
    assert_eq!(read(&format!("\u{feff}\"{0}\r\n{0}\"\r\n", "AB".repeat(16)), &[]), Some(one));
    assert_eq!(read("[abababab]", &[one, one]), Some(one));
    assert_eq!([read("abababab", &[one, twin]), read("abab", &[one]), read("Bo", &[one])], [None; 3]);
}
