//! Anybody can take any name, and give it up again. So a name means a player only while nothing speaks against it.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use protocol::Invitation;
use tokio::time::timeout;
use wire::PlayerId;

use super::Play;
use super::players::FEWEST_DIGITS;
use super::text::{list, player};

/// A frozen cell must not hold up the expulsion of whoever froze it.
const PATIENCE: Duration = Duration::from_secs(3);

/// Refuses `words` that found these `targets` by a name or a label, if this player has been shown that name with another
/// key, or their key with another name. Says whether it was a name at all.
pub async fn check<P: Play>(dir: &Path, words: &str, targets: &[(&Invitation, Option<PlayerId>)]) -> Result<bool> {
    let id_of =
        |(invite, guest): &(&Invitation, Option<PlayerId>)| guest.map_or(invite.id.0.to_string(), |it| it.to_string());
    if words.len() >= FEWEST_DIGITS && targets.iter().all(|target| id_of(target).starts_with(words)) {
        return Ok(false);
    }
    let is_named = |key| targets.iter().any(|&(_, guest)| guest == Some(key));
    let is_labelled =
        |key| targets.iter().any(|(invite, guest)| guest.is_none() && invite.guests.iter().any(|it| it.peer == key));
    let mut shown = Vec::new();
    if !matches!(timeout(PATIENCE, P::names_shown(dir, &mut shown)).await, Ok(Ok(()))) {
        _ = writeln!(std::io::stderr(), "note: a cell did not answer, so somebody else may have used that name unseen");
    }
    let mut doubts = BTreeSet::from_iter(shown);
    doubts.retain(|&(key, ref name)| match name.to_lowercase() == words.to_lowercase() {
        true => !is_named(key) && !is_labelled(key),
        false => is_named(key),
    });
    ensure!(
        doubts.is_empty(),
        "among the invites that name means {:.8}, but you have been shown {}. Anybody can take any name, so use the key \
         that `driftmoor look` shows beside what was said",
        id_of(&targets[0]),
        list(doubts.iter().map(|(key, name)| player(*key, Some(name)))),
    );
    Ok(true)
}
