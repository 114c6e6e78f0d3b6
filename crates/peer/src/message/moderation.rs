//! What moderators, and those who turn to them, ask of a cell.

use protocol::Inbox;
use serde::{Deserialize, Serialize};
use wire::{CellId, PlayerId};

use crate::cell::{BanPage, Declined, Submission};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ModerationRequest {
    Inbox,
    Locate(PlayerId),
    Submit(Box<Submission>),
    /// What the root holds of this signer. It answers once that one's office has ended there.
    LastPages(PlayerId),
    /// Of the root. Any player may ask.
    BannedKeys,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ModerationAnswer {
    Inbox(Inbox),
    /// This cell, or the one to ask next.
    Located(Option<CellId>),
    Done(Result<(), Declined>),
    LastPages(Vec<BanPage>),
    BannedKeys(Vec<PlayerId>),
}
