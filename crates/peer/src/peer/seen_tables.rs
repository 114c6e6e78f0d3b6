//! Which tables a patch was written from. A patch has the tables whole, so it would undo whatever has changed since.
//!
//! The last line of the text that a client reads names the tables. A patch without that line is taken to be written from
//! the last that a client read or wrote.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, decode, encode};

const FOOTER: &str = "# Keep this line, so that no later patch is undone. Edited from tables ";
/// It tells two readings of the same tables apart.
const AGAIN: char = '+';
/// Each takes up to 12 kB.
const KEPT: usize = 16;

/// By name, the oldest first, each as this peer's own patches have changed it since.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SeenTables(Vec<(String, Bytes)>);

fn name_of(tables: &[u8]) -> String {
    format!("{:016x}", Hash::of(tables).short())
}

/// The name in a patch's footer, and its text with that line left empty.
pub(super) fn split(text: &str) -> (Option<&str>, String) {
    match text.lines().find_map(|line| Some((line, line.trim().strip_prefix(FOOTER)?))) {
        Some((line, name)) => (Some(name), text.replacen(line, "", 1)),
        None => (None, text.into()),
    }
}

impl SeenTables {
    pub fn load(record: Option<&Bytes>) -> Self {
        record.and_then(|it| decode(it).ok()).unwrap_or_default()
    }

    pub fn record(&self) -> Bytes {
        encode(self)
    }

    /// Returns their footer.
    pub fn note_read(&mut self, tables: Bytes) -> String {
        // The same tables may be back in force, and an earlier text of them has been patched from.
        let mut name = name_of(&tables);
        while self.named(&name).is_some_and(|it| *it != tables) {
            name.push(AGAIN);
        }
        self.keep(&name, tables);
        format!("\n{FOOTER}{name}\n")
    }

    /// A client that had seen the tables `before` has patched them with this text. It may edit that again, or an earlier one.
    pub fn note_written(&mut self, text: &str, before: &Bytes, after: Bytes) {
        for (_, tables) in self.0.iter_mut().filter(|(_, tables)| tables == before) {
            tables.clone_from(&after);
        }
        match split(text).0 {
            Some(name) => self.keep(name, after),
            None => _ = self.note_read(after),
        }
    }

    /// What the writer of this text has seen. `None` if it names tables that are neither remembered nor in force.
    pub fn behind(&self, text: &str, in_force: &Bytes) -> Option<Bytes> {
        let Some(name) = split(text).0 else {
            return Some(self.0.last().map(|(_, tables)| tables.clone()).unwrap_or_default());
        };
        // They may have been read on another machine.
        let is_in_force = name.trim_end_matches(AGAIN) == name_of(in_force);
        self.named(name).or(is_in_force.then_some(in_force)).cloned()
    }

    fn named(&self, name: &str) -> Option<&Bytes> {
        self.0.iter().find(|(it, _)| it == name).map(|(_, tables)| tables)
    }

    fn keep(&mut self, name: &str, tables: Bytes) {
        self.0.retain(|(it, _)| it != name);
        self.0.drain(..(self.0.len() + 1).saturating_sub(KEPT));
        self.0.push((name.into(), tables));
    }
}
