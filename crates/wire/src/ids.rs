//! Numbers that must not be mixed up.

use serde::{Deserialize, Serialize};
use ts_rs::TS;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
        #[ts(type = "number")]
        pub struct $name(pub $inner);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A cell's place in the world's grid, counted row by row.
    CellId(u32)
}
number! {
    /// A coordinator's reign over one cell: the Raft term.
    Epoch(u64)
}
number! {
    /// A position in a group's log.
    Index(u64)
}
number! {
    /// A cell's own time, in tenths of a second.
    Tick(u64)
}
number! {
    /// How many events a cell has committed. The first event has version 1.
    Version(u64)
}
number! {
    /// Names one action of one player for ever, so that a retry can be told from a new action.
    ActionId(u64)
}

impl Tick {
    pub const PER_SECOND: u64 = 10;
}

/// One seat in one group. Its holder draws it at random, and it is never used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(#[serde(with = "postcard::fixint::le")] pub u64);

impl MemberId {
    /// Only the group may know it, since whoever does can speak to its holder as a new member.
    pub fn draw(secrets: &mut crate::Secrets) -> Self {
        // Raft reserves zero for "nobody".
        Self(secrets.u64().max(1))
    }
}

impl std::fmt::Debug for MemberId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "m{:04x}", self.0 & 0xffff)
    }
}
