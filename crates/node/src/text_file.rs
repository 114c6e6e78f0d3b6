//! Files that people write. Notepad may add a byte order mark, and PowerShell's `>` writes UTF-16.

use std::io;
use std::path::Path;

pub fn read(path: &Path) -> io::Result<String> {
    std::fs::read(path).map(|bytes| decode(&bytes))
}

pub fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}
