//! Keeps a forwarder from reading, forging or replaying what it carries.
//!
//! Two peers share a key without a handshake: X25519 on their Ed25519 keys. It seals with XChaCha20-Poly1305, and
//! the sender's [`Serial`] is the nonce.
//!
//! Against replay, each side draws a [`Ticket`] whenever it starts to remember the other, or sees it boot again. A
//! packet is *fresh* if it quotes that ticket and its serial is not in [`Seen`]. So nothing sealed before a reboot, or
//! before the receiver forgot the sender, is taken after it.
//!
//! There is no forward secrecy: whoever records a detour and later steals either key can read it.

use std::collections::VecDeque;

use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305, XNonce};
use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, Identity, Packet, PeerId, Rng};

use crate::frame::{self, Errand, Serial};

/// How many later packets may overtake one before it is taken for a replay. Lanes do overtake each other.
const MAX_OVERTAKING: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(#[serde(with = "postcard::fixint::le")] u64);

impl Ticket {
    pub fn draw(rng: &mut Rng) -> Self {
        Self(rng.u64(..))
    }
}

/// Goes before the ciphertext.
#[derive(Serialize, Deserialize)]
struct Envelope {
    serial: Serial,
    tag: [u8; 16],
}

/// Goes before the packet, inside the seal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cover {
    pub senders: Ticket,
    pub receivers: Option<Ticket>,
    pub errand: Errand,
}

/// Our private key, in its X25519 form.
pub struct Secret([u8; 32]);

impl Secret {
    pub fn of(identity: &Identity) -> Self {
        Self(SigningKey::from_bytes(&identity.secret()).to_scalar_bytes())
    }

    /// The key that we share with `peer`, unless its id is no sound public key. This is the costly step.
    pub fn share(&self, me: PeerId, peer: PeerId) -> Option<Key> {
        let public = VerifyingKey::from_bytes(&peer.0).ok().filter(|key| !key.is_weak())?;
        // The same point as X25519's ladder comes to, in half the time.
        let shared = public.to_edwards().mul_clamped(self.0).to_montgomery();
        let material = [shared.0, me.min(peer).0, me.max(peer).0];
        Some(Key { key: blake3::derive_key("driftmoor detour", material.as_flattened()), side: u8::from(me < peer) })
    }
}

#[derive(Clone, Copy)]
pub struct Key {
    key: [u8; 32],
    /// Which of the pair we are. It is part of the nonce, so a packet cannot be reflected to its sender.
    side: u8,
}

impl Key {
    pub fn seal(&self, serial: Serial, cover: Cover, packet: Packet) -> Packet {
        let mut text = frame::prefix(&cover, &packet.head);
        let head_len = text.len();
        text.extend_from_slice(contents(&packet.body));
        let tag = XChaCha20Poly1305::new(&self.key.into())
            .encrypt_inout_detached(&nonce(serial, self.side), &bound(head_len), text.as_mut_slice().into())
            .expect("a packet is far shorter than the cipher's limit");
        let (head, body) = split(text, head_len, packet.body);
        Packet { lane: packet.lane, head: frame::prefix(&Envelope { serial, tag: tag.into() }, &head).into(), body }
    }

    /// Succeeds if the other peer sealed this for us, at any time.
    pub fn open(&self, mut packet: Packet) -> Option<(Serial, Cover, Packet)> {
        let Envelope { serial, tag } = frame::take(&mut packet.head)?;
        let head_len = packet.head.len();
        let mut text = [&packet.head, contents(&packet.body)].concat();
        let nonce = nonce(serial, 1 - self.side);
        XChaCha20Poly1305::new(&self.key.into())
            .decrypt_inout_detached(&nonce, &bound(head_len), text.as_mut_slice().into(), &tag.into())
            .ok()?;
        let (mut head, body) = split(text, head_len, packet.body);
        Some((serial, frame::take(&mut head)?, Packet { lane: packet.lane, head, body }))
    }
}

fn nonce(serial: Serial, side: u8) -> XNonce {
    let mut nonce = [side; 24];
    nonce[..8].copy_from_slice(&serial.boot.0.to_le_bytes());
    nonce[8..16].copy_from_slice(&serial.number.to_le_bytes());
    nonce.into()
}

/// The boundary between head and body is authenticated too.
fn bound(head_len: usize) -> [u8; 8] {
    (head_len as u64).to_le_bytes()
}

/// A stand-in has nothing to hide, and rides along as it is.
fn contents(body: &Blob) -> &[u8] {
    match body {
        Blob::Bytes(bytes) => bytes,
        Blob::StandIn(_) => &[],
    }
}

fn split(text: Vec<u8>, head_len: usize, body: Blob) -> (Bytes, Blob) {
    let mut head = Bytes::from(text);
    match body {
        Blob::StandIn(_) => (head, body),
        Blob::Bytes(_) => {
            let body = head.split_off(head_len);
            (head, Blob::Bytes(body))
        }
    }
}

/// The serial numbers taken from one boot of one peer. Any number older than those remembered counts as taken.
#[derive(Debug, Default)]
pub struct Seen {
    below: u64,
    sorted: VecDeque<u64>,
}

impl Seen {
    pub fn contains(&self, number: u64) -> bool {
        number < self.below || self.sorted.binary_search(&number).is_ok()
    }

    /// Whether `number` is new. It never is again.
    pub fn admit(&mut self, number: u64) -> bool {
        if self.contains(number) {
            return false;
        }
        self.sorted.insert(self.sorted.partition_point(|&seen| seen < number), number);
        if self.sorted.len() > MAX_OVERTAKING {
            self.below = self.sorted.pop_front().map_or(self.below, |oldest| oldest + 1);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use wire::Lane;

    use super::*;
    use crate::frame::Boot;

    #[test]
    fn a_seal_opens_only_for_its_receiver_and_only_untouched() {
        let [ada, bob, eve] = [1, 2, 3].map(|n| Identity::from_secret([n; 32]));
        let key = |own: &Identity, other: &Identity| Secret::of(own).share(own.id(), other.id()).unwrap();
        let serial = Serial { boot: Boot(4), number: 5 };
        let cover = Cover { senders: Ticket(6), receivers: None, errand: Errand::Route };
        let packet = Packet { lane: Lane::Prompt, head: "head".into(), body: Blob::Bytes("body".into()) };
        let sealed = key(&ada, &bob).seal(serial, cover, packet.clone());

        assert_eq!(key(&bob, &ada).open(sealed.clone()), Some((serial, cover, packet)));
        assert_eq!(key(&eve, &ada).open(sealed.clone()), None);
        assert_eq!(key(&ada, &bob).open(sealed.clone()), None);
        assert_eq!(key(&bob, &ada).open(Packet { body: Blob::Bytes("bodx".into()), ..sealed.clone() }), None);
        for at in 0..sealed.head.len() {
            let mut head = sealed.head.to_vec();
            head[at] ^= 1;
            assert_eq!(key(&bob, &ada).open(Packet { head: head.into(), ..sealed.clone() }), None);
        }
    }

    #[test]
    fn a_number_is_admitted_once_in_any_order_however_many_follow() {
        let mut seen = Seen::default();
        assert!(seen.admit(7) && seen.admit(3) && !seen.admit(7));
        assert!((10..10_000).all(|number| seen.admit(number)));
        assert!(!seen.admit(3) && !seen.admit(10) && !seen.admit(9_999));
        assert_eq!(seen.sorted.len(), MAX_OVERTAKING);
    }
}
