//! `driftmoor vouch`: the owner's word that a folder is as its peer last left it, which a reboot leaves unproven.

use std::path::Path;

use anyhow::{Result, ensure};

use super::reader::Reader;
use super::status::restored;
use super::text::list;
use crate::Client;

const MAX_LISTED: usize = 12;

pub async fn vouch(dir: &Path, wants_rollback: bool) -> Result<String> {
    ensure!(!wants_rollback, protocol::NO_ROLLBACK);
    let client = Client::in_folder(dir).await?;
    let cells = client.vouch().await?;
    if cells.is_empty() {
        let why = client.status().await?.restored.map(|why| restored(why, &Reader::of(dir)));
        return Ok(format!("No cell took your word. {}", why.as_deref().unwrap_or("None is waiting for it.")));
    }
    Ok(format!(
        "{} cells took your word, among them {}. Each resumes once a majority of its voters is up, and the owners of any \
         others that have rebooted have vouched too.",
        cells.len(),
        list(cells.iter().take(MAX_LISTED))
    ))
}
