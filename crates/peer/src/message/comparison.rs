//! How logs of one cell that are not in one working group find out how they stand to each other.

use group::{Position, Proof, Standpoint};
use serde::{Deserialize, Serialize};
use wire::{ChunkRef, Index, MemberId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Comparison {
    /// Is this on the way to where you are? One who is behind asks back.
    History(Position, Standpoint),
    /// My log is later than that member's. But keep yours if it has any of these chunks, which I lack.
    Later {
        member: MemberId,
        ancestry: Ancestry,
        proof: Proof,
        lacked: Vec<ChunkRef>,
    },
    Forked,
    /// From a sleeping log, to a fellow: do you still have this seat?
    RollCall {
        seat: MemberId,
        position: Position,
        from: Standpoint,
    },
    /// I do, and could vote in it. This is the last configuration that I believe.
    Present {
        seat: MemberId,
        asker: MemberId,
        config: Index,
        proof: Proof,
    },
}

/// What a later log makes of an earlier one's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ancestry {
    Shared,
    TooOldToTell,
    /// The later one was rolled back, under disk format 16, and went on without it.
    GivenUp,
}
