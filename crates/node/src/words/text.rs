//! Small helps for output that people read.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Text from another player, with nothing left in it that could drive a terminal, break a line or reverse the text.
/// The rules refuse such text, but a terminal should not depend on the honesty of a cell's hosts.
pub fn plain(text: &str) -> String {
    text.replace(|c| !wire::printable(c), "\u{fffd}")
}

/// Lines under labels, in two columns.
#[derive(Default)]
pub struct Sheet(pub String);

impl Sheet {
    /// Where a section's rows begin.
    pub const INDENT: usize = 11;

    pub fn line(&mut self, line: &str) {
        self.0.extend([&plain(line), "\n"]);
    }

    /// Writes nothing if there are no rows.
    pub fn section(&mut self, mut label: &str, rows: impl IntoIterator<Item = String>) {
        for row in rows {
            self.line(&format!("{:<1$} {row}", std::mem::take(&mut label), Self::INDENT - 1));
        }
    }
}

/// Rows that fit beside a label on a terminal of eighty columns. A `command` is never broken, so that it can be pasted.
pub fn wrap(text: &str) -> Vec<String> {
    const WIDTH: usize = 69;
    let mut rows = Vec::<String>::new();
    let mut is_in_command = false;
    let is_gap = |c| {
        is_in_command ^= c == '`';
        matches!(c, ' ' | '\n') && !is_in_command
    };
    for word in text.split(is_gap) {
        match rows.last_mut().filter(|row| row.len() + word.len() < WIDTH) {
            Some(row) => row.extend([" ", word]),
            None => rows.push(word.to_owned()),
        }
    }
    rows
}

pub fn list<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "nothing".into() } else { items.join(", ") }
}

pub fn ago(seconds: u64) -> String {
    let units = [(24 * 3600, "days"), (3600, "hours"), (60, "minutes")];
    let unit = units.into_iter().find(|(length, _)| seconds >= 2 * length);
    unit.map_or("just now".into(), |(length, unit)| format!("{} {unit} ago", seconds / length))
}

pub fn bytes(count: u64) -> String {
    match count {
        ..1_000_000 => format!("{:.1} kB", count as f64 / 1e3),
        1_000_000..1_000_000_000 => format!("{:.1} MB", count as f64 / 1e6),
        _ => format!("{:.1} GB", count as f64 / 1e9),
    }
}

/// Such as "3, 4, 5, and 20 more".
pub fn some_of<T: ToString>(all: impl ExactSizeIterator<Item = T>) -> String {
    const MAX_LISTED: usize = 12;
    let more = (all.len() > MAX_LISTED).then(|| format!("and {} more", all.len() - MAX_LISTED));
    list(all.take(MAX_LISTED).map(|it| it.to_string()).chain(more))
}

pub fn player(peer: wire::PeerId, name: Option<&str>) -> String {
    name.map_or_else(|| format!("player {peer:.8}"), |name| format!("{name} ({peer:.8})"))
}

/// Of a ban.
pub fn term(until: Option<u32>) -> String {
    until.map_or("for good".into(), |until| format!("until {}", date(until)))
}

pub fn time(secs: u32) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(secs.into())
}

pub fn date(secs: u32) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(time(secs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_row_can_carry_a_terminal_code() {
        let mut sheet = Sheet::default();
        sheet.section("Chat", ["\x1b[2J\u{9b}1m\r\u{202e}héllo\n".to_owned()]);
        assert_eq!(sheet.0.replace('\u{fffd}', "?"), "Chat       ?[2J?1m??héllo?\n");
    }
}
