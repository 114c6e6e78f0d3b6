//! The kinds of lie that a simulated peer can tell.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Falsehood {
    /// To another cell, as a voter or a former one: here is an avatar.
    DeliverInvented,
    /// The same, with the last transfer number that there is.
    DeliverLast,
    /// To a traveller's source: it has arrived, so forget it.
    SendFalseReceipt,
    /// To a player's home: the avatar is here, for good.
    SendFalseNews,
}

/// A set of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Falsehoods(u64);

impl Falsehoods {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u64::MAX);

    pub fn of(lies: &[Falsehood]) -> Self {
        Self(lies.iter().fold(0, |set, &lie| set | 1 << lie as u8))
    }

    pub fn has(self, lie: Falsehood) -> bool {
        self.0 & Self::of(&[lie]).0 != 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
