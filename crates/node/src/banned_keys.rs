//! The keys of those who were banned through this peer.

use std::io::Write;
use std::path::Path;

use wire::PeerId;

/// The whole keys of the latest bans that were given through this peer, since a ban keeps only a key's beginning.
const BANNED_FILE: &str = "banned-keys";
/// Several times what `bans` lists.
const MAX_REMEMBERED: usize = 1000;

pub fn banned_here(dir: &Path) -> Vec<PeerId> {
    let text = std::fs::read_to_string(dir.join(BANNED_FILE)).unwrap_or_default();
    text.lines().filter_map(|key| key.parse().ok()).collect()
}

/// The peer calls this for any client's ban, which goes ahead even if this fails.
pub fn remember_banned(dir: &Path, keys: Vec<PeerId>) {
    // A key that was made up from a ban's digits ends in zeros.
    let whole = keys.into_iter().filter(|key| !key.0.ends_with(&[0; 16]));
    let text = String::from_iter(whole.chain(banned_here(dir)).take(MAX_REMEMBERED).map(|key| format!("{key}\n")));
    _ = std::fs::remove_file(dir.join(BANNED_FILE));
    _ = os::create_private(&dir.join(BANNED_FILE)).and_then(|mut file| file.write_all(text.as_bytes()));
}
