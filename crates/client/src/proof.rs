//! How a client and its peer show each other that they have the token, without sending it.
//!
//! While a peer is away, any user of the machine can listen on its port. So the peer proves itself first.
//! Its challenge begins with its port, or whoever took the old port of a peer that has moved could pass the proofs along.
//! `docs/PROTOCOL.md` has the messages.

use ring::hmac;
use ring::rand::{SystemRandom, generate};
use wire::Hash;

/// A client's challenge begins so, and is the WebSocket's subprotocol.
pub const CHALLENGE: &str = "challenge-";

pub enum Side {
    Client,
    Peer,
}

/// What each side drew for one connection.
pub struct Challenges<'a> {
    pub client: &'a str,
    pub peer: &'a str,
}

impl Challenges<'_> {
    pub fn prove(&self, token: &str, side: Side) -> String {
        let side = match side {
            Side::Client => "client",
            Side::Peer => "peer",
        };
        let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
        let proof = hmac::sign(&key, format!("{side} {} {}", self.client, self.peer).as_bytes());
        proof.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }

    pub(crate) fn peers_port(&self) -> Option<u16> {
        self.peer.split_once('-')?.0.parse().ok()
    }

    /// Comparing hashes takes the same time however much of the proof is right.
    pub fn is_proven(&self, token: &str, side: Side, proof: &str) -> bool {
        Hash::of(proof.as_bytes()) == Hash::of(self.prove(token, side).as_bytes())
    }
}

/// Hex digits that nobody can foresee.
pub fn draw() -> String {
    format!("{:.32}", Hash(generate(&SystemRandom::new()).expect("the system has random numbers").expose()))
}
