//! `driftmoor vouch`: the one command that can break a promise, so it says what it costs before it does anything.

use std::path::Path;

use crate::cli::Client;
use anyhow::{Result, ensure};

use super::text::list;

const MAX_LISTED: usize = 12;

const WARNING: &str = "nothing was done. You would be giving your word that this folder is just as this peer last left it: not \
    restored from a backup or a snapshot, and with no copy of it that has run elsewhere. If that is false, other players \
    may lose saved actions, and items may be duplicated, for good. Waiting for one more voter is always safe. If you are \
    sure, add --not-a-copy, and if the folder was moved, delete the original first. If it is an old copy, and every later one is gone for good, --accept-loss gives up all that \
    was saved since";

/// The original cannot tell that it has been superseded, unless somebody who knows is in reach when it starts.
const THE_ORIGINAL: &str = "If this folder was moved or copied from elsewhere, delete the original now, and stop whatever \
    starts it. If it ran again while no friend is online, it would begin a second history.";

/// Whether or not a cell takes the word, since it is the only way out of a later history that is gone, or was a lie.
const ERAS: &str = "This peer has forgotten which histories it has shown you since any earlier loss, so it may now show you \
    one that was given up then.";

pub async fn vouch(dir: &Path, not_a_copy: bool, accept_loss: bool) -> Result<String> {
    ensure!(not_a_copy || accept_loss, WARNING);
    let cells = Client::in_folder(dir).await?.vouch(accept_loss).await?;
    let took = format!("{} cells took your word, among them {}.", cells.len(), list(cells.iter().take(MAX_LISTED)));
    Ok(match (cells.is_empty(), accept_loss) {
        (true, false) => "No cell took your word. Either none is waiting, or a later copy is known to have run.".into(),
        (true, true) => {
            format!("No cell took your word. Either none is waiting, or they have other voters to wait for. {ERAS}")
        }
        (false, false) => format!(
            "{took} Each resumes once a majority of its voters is up, and the owners of any others that have rebooted \
             have vouched too. {THE_ORIGINAL}"
        ),
        (false, true) => format!(
            "{took} They go on from this copy in a few seconds, unless a friend turns out to host a later one. Then they \
             take that, and need your word once more. Never run a later copy of this folder again. {ERAS}"
        ),
    })
}
