//! An action that one player posts to another.
//!
//! It goes to the addressee's home cell, which exists from their first login on and which anybody can work out from their
//! key. The sender needs no avatar there, so the platform keeps no record of it, and the game must take repeats in its stride.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Identity, PlayerId, Signature, World, encode};

const SIGNED_MAIL: &str = "driftmoor mail";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub to: PlayerId,
    pub action: Bytes,
    signature: Signature,
}

impl Mail {
    pub fn signed(sender: &Identity, world: &World, to: PlayerId, action: Bytes) -> Self {
        Self { to, signature: sender.sign(SIGNED_MAIL, &encode(&(world, to, &action))), action }
    }

    pub fn is_from(&self, sender: PlayerId, world: &World) -> bool {
        sender.signed(SIGNED_MAIL, &encode(&(world, self.to, &self.action)), &self.signature)
    }
}
