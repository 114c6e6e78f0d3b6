//! Tokens that only this peer can make, and that it can check without having kept them.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::{Identity, PeerId, Time, World};

use super::Path;
use super::datagram::SessionId;

/// A guess costs a datagram, so 64 bits are plenty. As a number, it is compared in constant time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(#[serde(with = "postcard::fixint::le")] pub u64);

pub struct Tokens {
    /// The same after a restart.
    lasting_key: [u8; 32],
    boot_key: [u8; 32],
}

impl Tokens {
    pub fn new(identity: &Identity, world: &World, entropy: u64) -> Self {
        let lasting_key = blake3::derive_key("driftmoor tokens", [identity.secret(), world.id().0].as_flattened());
        Self { lasting_key, boot_key: blake3::keyed_hash(&lasting_key, &entropy.to_le_bytes()).into() }
    }

    /// Ends a session that we have forgotten, as in RFC 9000, section 10.3. The other side is told it when the session opens.
    pub fn reset(&self, session: SessionId) -> Token {
        token(&self.lasting_key, &("reset", session.0))
    }

    /// Stands for a caller's path in QUIC's retry tokens. Nobody can find another path that has the same.
    pub fn origin(&self, path: Path) -> Token {
        token(&self.boot_key, &("origin", path))
    }

    /// Lets a hidden peer answer this address through us.
    pub fn way_back(&self, hidden: PeerId, addr: SocketAddr) -> Token {
        token(&self.boot_key, &("way back", hidden, addr))
    }

    pub fn challenge(&self, session: SessionId, path: Path, sent: Time) -> Token {
        token(&self.boot_key, &("challenge", session.0, path, sent.0))
    }
}

fn token(key: &[u8; 32], subject: &impl Serialize) -> Token {
    Token(wire::Hash(blake3::keyed_hash(key, &wire::encode(subject)).into()).short())
}
