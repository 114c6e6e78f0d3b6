//! The order of a player's actions.
//!
//! The player's peer numbers them as they come, and each copy names the latest earlier one that is still unanswered. The session
//! record keeps the number of the last that was decided. So an action waits for those that its player still waits for, and one
//! that was refused or given up holds up nothing. If that one turns up after a later one, it is refused.

use serde::{Deserialize, Serialize};

/// Counts the actions of one login, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ordinal(pub u64);

/// Where a copy of an action stands among its player's others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sequence {
    pub ordinal: Ordinal,
    /// How far back its predecessor is, or zero if it has none. That takes one byte of the log.
    gap: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timing {
    /// Its predecessor has yet to be decided.
    Early,
    Due,
    /// A later action has been decided.
    Overtaken,
}

impl Sequence {
    pub fn new(ordinal: Ordinal, predecessor: Option<Ordinal>) -> Self {
        Self { ordinal, gap: predecessor.map_or(0, |it| ordinal.0.saturating_sub(it.0)) }
    }

    /// The same action, as next in line. Two requests that share a number are tries of one, and neither waits for the other.
    pub fn behind(self, last: Option<Self>) -> Self {
        match last {
            Some(twin) if twin.ordinal == self.ordinal => twin,
            _ => Self::new(self.ordinal, last.map(|it| it.ordinal)),
        }
    }

    pub fn predecessor(self) -> Option<Ordinal> {
        (self.gap > 0).then(|| Ordinal(self.ordinal.0.saturating_sub(self.gap)))
    }

    /// `decided` is the last action that has an outcome, or will have by then.
    pub fn timing(self, decided: Ordinal) -> Timing {
        if self.ordinal <= decided {
            Timing::Overtaken
        } else if self.predecessor() > Some(decided) {
            Timing::Early
        } else {
            Timing::Due
        }
    }
}
