//! What two peers say to each other about many idle cells at once. [`crate::net::Bundles`] has the protocol.

use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId};

use super::{Comparison, Message, OfferTalk, SeatTalk, VettingTalk};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bundle {
    pub serial: u64,
    /// The sender has urgent jobs waiting, so elect no coordinator that nobody needs.
    pub is_busy: bool,
    pub items: Vec<Item>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Brief(CellId, Box<group::Brief>),
    /// A message, encoded, so that bundles cannot nest.
    Whole(Bytes),
    /// I could not expand the brief at this place in that bundle of yours. Send it whole.
    Unclear {
        serial: u64,
        place: usize,
    },
    /// I have dealt with your bundles up to this one, and my answers have gone ahead. Begin nothing while more than `credit`
    /// bytes wait for this word.
    Done {
        serial: u64,
        credit: u32,
    },
}

impl Item {
    pub fn is_message(&self) -> bool {
        matches!(self, Self::Brief(..) | Self::Whole(_))
    }
}

impl Message {
    /// The cell whose upkeep this is, if it is of a kind that may go in a bundle while nobody waits for that cell.
    pub fn upkeep_of(&self) -> Option<CellId> {
        match *self {
            Self::Group(cell, _)
            | Self::Seat(cell, SeatTalk::PollCandidate { .. } | SeatTalk::Invite { .. })
            | Self::Offer(cell, OfferTalk::Willing { .. } | OfferTalk::Unwilling | OfferTalk::Full)
            | Self::Offer(cell, OfferTalk::Busy { .. } | OfferTalk::Copying(_) | OfferTalk::Ready(_))
            | Self::Compare(cell, Comparison::History(..) | Comparison::Later { .. })
            | Self::Vetting(cell, VettingTalk::Recruit(_)) => Some(cell),
            _ => None,
        }
    }
}
