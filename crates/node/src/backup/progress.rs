//! How far a backup has got, on standard error.

use std::io::{IsTerminal, Write, stderr};
use std::time::Duration;

use peer::cuts::Progress;
use tokio::time::Instant;

use crate::words::text::bytes;

/// In a terminal, where each line replaces the last, and in a log. A backup that is over sooner shows none.
const EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

pub struct Meter {
    is_terminal: bool,
    has_shown: bool,
    /// When the last line was shown, and what had been fetched by then.
    last: (Instant, u64),
}

impl Meter {
    pub fn start() -> Self {
        Self { is_terminal: stderr().is_terminal(), has_shown: false, last: (Instant::now(), 0) }
    }

    pub fn show(&mut self, Progress { cells, known_cells, bytes: saved, fetched }: Progress) {
        let (passed, before) = (self.last.0.elapsed(), self.last.1);
        if passed < if self.is_terminal { EVERY.0 } else { EVERY.1 } {
            return;
        }
        (self.last, self.has_shown) = ((Instant::now(), fetched), true);
        let rate = bytes((fetched.saturating_sub(before) as f64 / passed.as_secs_f64()) as u64);
        let line = format!(
            "{cells} of {known_cells} cells, {}, of which {} fetched, {rate} a second",
            bytes(saved),
            bytes(fetched)
        );
        let _ = if self.is_terminal { write!(stderr(), "\r{line:<79}") } else { writeln!(stderr(), "{line}") };
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.is_terminal && self.has_shown {
            let _ = writeln!(stderr());
        }
    }
}
