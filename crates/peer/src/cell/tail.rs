//! The end of a checkpoint: the parts of a cell's state that the first release did not have.
//!
//! A majority signs each checkpoint's hash, so a stored log must come to the bytes that it always came to. Each part is
//! therefore left out until a command has changed it or a later one. The order and its length come last.

use serde::{Deserialize, Serialize};
use wire::{Bytes, decode, decode_head, encode};

use super::cuts::Cuts;
use super::moderation::StoredInbox;

/// The state that came with disk format 19. No command of an earlier format may change it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// The version of the base rules that the cell has taken up, or 0 for the game's first base.
    pub base: u16,
    /// The same for each child whose founders have yet to wake, as it was at the birth.
    pub births: std::collections::BTreeMap<wire::CellId, u16>,
    pub cuts: Cuts,
    pub dormant: Option<super::Dormant>,
    pub threads: super::postings::Threads,
    /// Only the root has any.
    pub rulings: super::rulings::HeldRulings,
    pub event_digest: Option<super::EventDigest>,
}

#[derive(Default)]
pub(super) struct Tail<'a> {
    pub inbox: StoredInbox,
    pub additions: Additions,
    /// Encoded, and empty if there is none.
    pub order: &'a [u8],
}

impl<'a> Tail<'a> {
    pub fn read(tail: &'a [u8]) -> Option<Self> {
        let Some((rest, length)) = tail.split_last_chunk() else { return tail.is_empty().then(Self::default) };
        let (parts, order) = rest.split_at(rest.len().checked_sub(u16::from_le_bytes(*length).into())?);
        let (inbox, rest) = if parts.is_empty() { Default::default() } else { decode_head(parts).ok()? };
        let additions = if rest.is_empty() { Additions::default() } else { decode(rest).ok()? };
        Some(Self { inbox, additions, order })
    }
}

pub(super) fn append(checkpoint: Bytes, inbox: &StoredInbox, additions: &Additions, order: &[u8]) -> Bytes {
    let parts = if *additions != Additions::default() {
        encode(&(inbox, additions))
    } else if *inbox != StoredInbox::default() {
        encode(inbox)
    } else if order.is_empty() {
        return checkpoint;
    } else {
        Bytes::new()
    };
    [&checkpoint[..], &parts, order, &(order.len() as u16).to_le_bytes()].concat().into()
}
