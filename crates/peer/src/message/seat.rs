//! Finding new members for a group, and the founders of a new one.

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{CellId, ChunkRef, Contact, Hash, MemberId, Tick};

/// To a peer that might take a seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SeatTalk {
    /// Would you? `sample` is one of the cell's chunks, and `ahead` is how many running members and
    /// recruits it has before you. The fewer, the more urgent is your copy.
    PollCandidate { sample: Option<Hash>, ahead: usize },
    /// Copy these from the voters, to whom a small world adds its running learners. Repeated for as long as it stands.
    Invite { chunks: Vec<ChunkRef>, voters: Vec<Contact>, ahead: usize, tick: Tick, is_for_crowd: bool },
    /// Keep a seat on disk in a cell that `parent` may create.
    Prepare { parent: CellId, account: Box<super::Hint>, is_dormant: bool },
    /// The parent has committed this founding configuration, whose first voter is to coordinate, and the version of its rules.
    Wake { parent: CellId, era: Era, rules: u16, voters: Vec<(MemberId, Contact)>, is_dormant: bool },
    /// A rush may be beginning, and you may be invited in a moment. All that comes of it is that you check who speaks for the cell now.
    Forewarn,
}

/// The answers to [`SeatTalk`], addressed to the cell that asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OfferTalk {
    /// Lower is more willing.
    Willing {
        burden: u32,
    },
    Unwilling,
    /// Its owner allows it no more seats.
    Full,
    /// Not just now: too many cells are being copied for one with so many `ahead`.
    Busy {
        ahead: usize,
    },
    /// With the seat that it will take.
    Copying(MemberId),
    Ready(MemberId),
    Prepared {
        child: CellId,
        seat: MemberId,
    },
    Woken {
        child: CellId,
    },
    /// Unasked, from a member at its owner's limit: put somebody else in my place. Repeated for as long as it stands.
    Retiring,
    /// The same, from one whose disk is filling: count on me for so many more bytes of long entries.
    Room {
        bytes: u32,
    },
    /// Unasked, to a member that may have taken its seat back: the cell's tick.
    Clock(wire::Tick),
}
