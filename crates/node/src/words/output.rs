//! A command's output, whose loss makes the command fail.

use std::io::{self, ErrorKind, Write};
use std::sync::{Mutex, PoisonError};

/// The first write that failed. A command goes on to its end, since it may be in the middle of changing something.
static LOSS: Mutex<Option<io::Error>> = Mutex::new(None);

pub fn print(text: &str) {
    note(writeln!(io::stdout(), "{}", text.trim_end()));
}

/// A reader that has gone, as `head` does, wanted no more.
pub fn note(written: io::Result<()>) {
    if let Err(error) = written.and_then(|()| io::stdout().flush())
        && error.kind() != ErrorKind::BrokenPipe
    {
        LOSS.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(error);
    }
}

/// Complains if any output has been lost since the last call, and returns whether it has.
pub fn report_lost_output() -> bool {
    let loss = LOSS.lock().unwrap_or_else(PoisonError::into_inner).take();
    loss.inspect(|error| complain(&format!("the command has run, but its output could not be written: {error}")))
        .is_some()
}

/// A parser's message has several lines. They are indented, so that none can pass for other output.
pub fn complain(message: &str) {
    let lines = Vec::from_iter(message.trim_end().lines().map(|line| super::text::plain(&line.replace('\t', " "))));
    let _ = writeln!(io::stderr(), "error: {}", lines.join("\n       "));
}
