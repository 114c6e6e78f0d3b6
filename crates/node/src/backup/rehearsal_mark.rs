//! The file that marks the folder of a backup that is being tried out.

use std::path::Path;

const FILE: &str = "rehearsal";

pub fn is_rehearsal(dir: &Path) -> bool {
    dir.join(FILE).exists()
}

pub fn mark_as_rehearsal(dir: &Path) -> std::io::Result<()> {
    std::fs::write(dir.join(FILE), [])
}
