//! Appends that reach a follower by way of another, so that the coordinator sends their entries only once for both.

use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, PeerId, Signature, World, encode};

pub(crate) const SIGNED_APPEND: &str = "driftmoor append";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AppendTalk {
    /// From the coordinator: the receiver's own append, and those for other members, signed whole and then emptied of the same entries.
    /// Without one of its own, they keep theirs.
    Share { own: Option<Box<group::Message>>, onward: Vec<(PeerId, group::Message, Signature)> },
    /// One of those, with the entries put back.
    Shared { coordinator: PeerId, append: Box<group::Message>, signature: Signature },
}

impl AppendTalk {
    pub fn signed_form(world: &World, cell: CellId, append: &group::Message) -> Bytes {
        encode(&(world, cell, append))
    }
}
