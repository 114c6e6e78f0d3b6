//! Files that people write. Notepad may add a byte order mark, and PowerShell's `>` writes UTF-16.

use std::io;
use std::path::Path;

pub fn read(path: &Path) -> io::Result<String> {
    std::fs::read(path).map(|bytes| decode(&bytes))
}

/// For words that players will see, of which no letter may be replaced.
pub fn read_exactly(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&std::fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not in UTF-8. Save it again in that encoding")),
    }
}

pub fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}
