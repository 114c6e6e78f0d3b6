//! Files that people write. Notepad may add a byte order mark, and PowerShell's `>` writes UTF-16.

use std::io;
use std::path::Path;

/// It refuses a file of which any letter would have to be replaced.
pub fn read(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&std::fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        (text, _, true) => {
            let line = 1 + text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count();
            let why = format!("line {line} is not in UTF-8. Save the file again in that encoding");
            Err(io::Error::new(io::ErrorKind::InvalidData, why))
        }
    }
}

/// For text of which only ASCII is used, such as a key or a prefix. The words around that may be in any code page.
pub fn decode_for_ascii(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}
