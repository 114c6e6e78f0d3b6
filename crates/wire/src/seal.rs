//! Sealing bytes so that only two players can read them: NaCl's `crypto_box`, on the X25519 form of their Ed25519 keys.
//!
//! The nonce is a keyed hash of what is sealed. So nothing random is drawn, and a post that is repeated comes to the same bytes,
//! by which its mailbox knows it. Nothing but the two keys goes in, so a seal opens on any machine and in any world.

use crypto_box::aead::Aead;
use crypto_box::{PublicKey, SalsaBox, SecretKey};
use ed25519_dalek::VerifyingKey;

use crate::{Identity, PlayerId, encode};

const NONCE: usize = 24;
const TAG: usize = 16;

/// One player's end of what it shares with another, or with itself.
pub struct Seal {
    cipher: SalsaBox,
    nonce_key: [u8; 32],
}

impl Seal {
    /// The bytes that sealing adds.
    pub const OVERHEAD: usize = NONCE + TAG;

    /// `None` if `other` is no sound key.
    pub fn between(me: &Identity, other: PlayerId) -> Option<Self> {
        let theirs = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        let theirs = PublicKey::from_bytes(theirs.to_montgomery().to_bytes());
        Some(Self {
            cipher: SalsaBox::new(&theirs, &SecretKey::from_bytes(me.0.to_scalar_bytes())),
            nonce_key: blake3::derive_key("driftmoor seal nonce", [me.secret(), other.0].as_flattened()),
        })
    }

    /// Equal bytes look equal when sealed only if their `context` is equal too. It is not needed to open them.
    pub fn close(&self, context: &[u8], plain: &[u8]) -> Vec<u8> {
        let hash = blake3::keyed_hash(&self.nonce_key, &encode(&(context, plain)));
        let nonce = &hash.as_bytes()[..NONCE];
        [nonce, &self.cipher.encrypt(nonce.into(), plain).expect("a vector has room for the tag")].concat()
    }

    /// `None` if it was altered, or sealed between others.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = sealed.split_at_checked(NONCE)?;
        self.cipher.decrypt(nonce.into(), rest).ok()
    }
}

#[test]
fn only_its_two_players_open_a_seal() {
    let [ada, bo, cy] = [1, 2, 3].map(|byte| Identity::from_secret([byte; 32]));
    let seal = |me, other: &Identity| Seal::between(me, other.id()).unwrap();
    let sealed = seal(&ada, &bo).close(b"1", b"hello");
    assert_eq!(sealed.len(), 5 + Seal::OVERHEAD);
    assert_eq!(seal(&bo, &ada).open(&sealed).unwrap(), b"hello");
    assert_eq!([seal(&cy, &ada).open(&sealed), seal(&cy, &bo).open(&sealed)], [None, None]);
    assert!((0..sealed.len()).all(|end| seal(&bo, &ada).open(&sealed[..end]).is_none()));
    assert!(sealed == seal(&ada, &bo).close(b"1", b"hello") && sealed != seal(&ada, &bo).close(b"2", b"hello"));
    assert!(Seal::between(&ada, crate::PeerId([0; 32])).is_none());
}
