//! Broken promises, each with the few facts that prove it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::at::At;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// An action was acknowledged, and its cell's history does not have it.
    LostAck,
    /// Two accounts of one cell cannot both be true.
    ForkedHistory,
    /// A cell was shown older than it had been shown before.
    WentBackward,
    /// An action took effect twice, or an item or an avatar is in two places or came from nowhere.
    Duplicated,
    /// An item, an avatar, a page or a whole cell is nowhere.
    Vanished,
    /// A transfer between two working cells never finished.
    StuckTransfer,
    /// An action was acknowledged that no majority can have saved.
    MinorityWrite,
    /// A view passed for current when it was not.
    UnmarkedStale,
    /// An answer was untrue, or an event was not one that the rules would give.
    WrongOutcome,
    /// A peer said that a cell's replicas differ, which clients may never have been shown.
    Diverged,
}

impl Kind {
    pub const ALL: [Self; 10] = [
        Self::LostAck,
        Self::ForkedHistory,
        Self::WentBackward,
        Self::Duplicated,
        Self::Vanished,
        Self::StuckTransfer,
        Self::MinorityWrite,
        Self::UnmarkedStale,
        Self::WrongOutcome,
        Self::Diverged,
    ];
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&name_of(self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: Kind,
    pub cell: CellId,
    pub what: String,
    /// Oldest first.
    proof: Vec<(At, String)>,
}

impl Violation {
    pub(crate) fn new(kind: Kind, cell: CellId, what: impl Into<String>) -> Self {
        Self { kind, cell, what: what.into(), proof: Vec::new() }
    }

    /// Adds a fact to the proof.
    pub(crate) fn given(mut self, at: At, fact: impl Into<String>) -> Self {
        self.proof.push((at, fact.into()));
        self.proof.sort_by_key(|(at, _)| *at);
        self
    }

    /// The facts that prove it, each with its time from the start of the run.
    pub fn proof(&self) -> impl Iterator<Item = String> {
        self.proof.iter().map(|(at, fact)| format!("{at}  {fact}"))
    }

    /// When the proof was complete.
    pub(crate) fn proven(&self) -> At {
        self.proof.last().map_or(At::NEVER, |(at, _)| *at)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} in cell {}: {}", self.kind, self.cell, self.what)?;
        self.proof().try_for_each(|line| write!(f, "\n  {line}"))
    }
}

/// The earliest violation of each kind in each cell. Once a history has forked, every later event disagrees, and
/// counting those would only bury the first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations(BTreeMap<(Kind, CellId), Violation>);

impl Violations {
    pub fn add(&mut self, found: Violation) {
        let key = (found.kind, found.cell);
        let order = |violation: &Violation| (violation.proven(), violation.proof.clone());
        if self.0.get(&key).is_none_or(|known| order(&found) < order(known)) {
            self.0.insert(key, found);
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_values().for_each(|found| self.add(found));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Violation> {
        self.0.values()
    }

    pub fn earliest_first(self) -> Vec<Violation> {
        let mut all: Vec<_> = self.0.into_values().collect();
        all.sort_by_key(Violation::proven);
        all
    }
}

/// The name that a variant without fields has in JSON.
pub(crate) fn name_of(variant: &impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or("other").to_owned()
}
