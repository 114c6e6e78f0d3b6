//! The page's preferences on the disk. Waiting letters are among them, so there is a second copy, with a checksum.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use store::Folder;
use wire::Hash;

pub(super) const FILE: &str = "preferences.json";
/// A hash, and then the same bytes. It is written first.
const SPARE_FILE: &str = "preferences.spare";
/// What was found in [`FILE`] when neither could be read.
pub const DAMAGED_FILE: &str = "preferences.damaged";

pub type Preferences = BTreeMap<String, String>;

/// `None` if they are damaged.
pub(super) fn read(dir: &Path) -> Option<Preferences> {
    let [plain, spare] = [FILE, SPARE_FILE].map(|name| fs::read(dir.join(name)).unwrap_or_default());
    let parse = |json: &[u8]| serde_json::from_slice(json).ok();
    match spare.split_first_chunk().filter(|(hash, json)| Hash::of(json).0 == **hash) {
        // A flipped bit may leave good JSON, but leaves the length too. A file that its owner has replaced seldom does.
        Some((_, json)) if json.len() == plain.len() => parse(json),
        Some((_, json)) => parse(&plain).or_else(|| parse(json)),
        None if dir.join(FILE).is_file() => parse(&plain),
        None => Some(Preferences::new()),
    }
}

/// What is beyond reading is set aside, where a person can still make out its letters, and `doctor` tells of it.
pub(super) fn open(folder: &Folder) -> Preferences {
    read(folder.path()).unwrap_or_else(|| {
        let remains = fs::read(folder.path().join(FILE)).unwrap_or_default();
        let is_kept = folder.save(DAMAGED_FILE, &remains).is_ok();
        tracing::warn!(is_kept, "{FILE} is damaged, so letters that waited in it will not be sent");
        Preferences::new()
    })
}

pub(super) fn save(folder: &Folder, preferences: &Preferences) -> Result<(), store::Error> {
    let json = serde_json::json!(preferences).to_string().into_bytes();
    folder.save(SPARE_FILE, &[&Hash::of(&json).0[..], &json].concat())?;
    folder.save(FILE, &json)
}
