//! An action that one player posts to another.
//!
//! It goes to the addressee's home cell, which exists from their first login on and which anybody can work out from their
//! key. The sender needs no avatar there, so the platform keeps no record of it, and the game must take repeats in its stride.

use std::collections::VecDeque;

use game::Breach;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, Identity, PlayerId, Signature, World, encode};

const SIGNED_MAIL: &str = "driftmoor mail";
/// Copies of one request are seconds apart, or minutes if its client has lost its connection.
const POSTMARKS: usize = 512;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub to: PlayerId,
    pub action: Bytes,
    /// The same in every copy of one request.
    nonce: [u8; 8],
    signature: Signature,
}

impl Mail {
    pub fn signed(sender: &Identity, world: &World, to: PlayerId, action: Bytes, nonce: u64) -> Self {
        let nonce = nonce.to_le_bytes();
        Self { to, nonce, signature: sender.sign(SIGNED_MAIL, &encode(&(world, to, &action, nonce))), action }
    }

    pub fn is_from(&self, sender: PlayerId, world: &World) -> bool {
        sender.signed(SIGNED_MAIL, &encode(&(world, self.to, &self.action, self.nonce)), &self.signature)
    }
}

/// What became of the latest mail, so that a request is applied once however many copies of it come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Postmarks(VecDeque<([u8; 8], Option<Breach>)>);

impl Postmarks {
    pub fn once(&mut self, sender: PlayerId, mail: &Mail, apply: impl FnOnce() -> Option<Breach>) -> Option<Breach> {
        let mark = Hash::of(&encode(&(sender, mail.to, &mail.action, mail.nonce))).short().to_le_bytes();
        if let Some((_, breach)) = self.0.iter().find(|(known, _)| *known == mark) {
            return *breach;
        }
        let breach = apply();
        self.0.drain(..(self.0.len() + 1).saturating_sub(POSTMARKS));
        self.0.push_back((mark, breach));
        breach
    }
}
