//! `driftmoor vouch`: the one command that can break a promise, so it says what it costs before it does anything.

use std::path::Path;

use crate::cli::Client;
use anyhow::{Result, ensure};

use super::text::list;

const MAX_LISTED: usize = 12;

const WARNING: &str = "nothing was done. You would be giving your word that this folder is just as this peer last left it: not \
    restored from a backup or a snapshot, and with no copy of it that has run elsewhere. If that is false, other players \
    may lose saved actions, and items may be duplicated, for good. Waiting for one more voter is always safe. If you are \
    sure, add --not-a-copy";

pub async fn vouch(dir: &Path, sure: bool) -> Result<String> {
    ensure!(sure, WARNING);
    let cells = Client::in_folder(dir).await?.vouch().await?;
    Ok(if cells.is_empty() {
        "No cell took your word. Either none is waiting, or their other voters know that a later copy has run.".into()
    } else {
        format!(
            "{} cells took your word, among them {}. Each resumes once a majority of its voters is up, and the owners of \
             any others that have rebooted have vouched too.",
            cells.len(),
            list(cells.iter().take(MAX_LISTED))
        )
    })
}
