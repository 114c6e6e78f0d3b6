//! Sealing bytes so that only two players can read them: NaCl's `crypto_box`, on the X25519 form of their Ed25519 keys.
//!
//! The nonce is a keyed hash of what is sealed. So nothing random is drawn, and a post that is repeated comes to the same bytes,
//! by which its mailbox knows it. Nothing but the two keys goes in, so a seal opens on any machine and in any world.

use std::sync::Arc;

use crypto_box::aead::Aead;
use crypto_box::{PublicKey, SalsaBox, SecretKey};
use ed25519_dalek::VerifyingKey;

use crate::{Data, Identity, Lender, PlayerId, Question, encode};

const NONCE: usize = 24;
const TAG: usize = 16;

/// One player's end of what it shares with another, or with itself.
pub struct Seal(Keys);

enum Keys {
    Own {
        cipher: SalsaBox,
        nonce_key: [u8; 32],
    },
    /// The visitor's browser does the work, so its door learns no key.
    Borrowed {
        lender: Arc<Lender>,
        other: PlayerId,
    },
}

impl Seal {
    /// The bytes that sealing adds.
    pub const OVERHEAD: usize = NONCE + TAG;

    /// `None` if `other` is no sound key.
    pub fn between(me: &Identity, other: PlayerId) -> Option<Self> {
        let theirs = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        if let Some(lender) = me.2.clone() {
            return Some(Self(Keys::Borrowed { lender, other }));
        }
        let theirs = PublicKey::from_bytes(theirs.to_montgomery().to_bytes());
        Some(Self(Keys::Own {
            cipher: SalsaBox::new(&theirs, &SecretKey::from_bytes(me.0.scalar())),
            nonce_key: blake3::derive_key("driftmoor seal nonce", [me.secret(), other.0].as_flattened()),
        }))
    }

    /// Equal bytes look equal when sealed only if their `context` is equal too. It is not needed to open them.
    pub fn close(&self, context: &[u8], plain: &[u8]) -> Vec<u8> {
        match &self.0 {
            Keys::Own { cipher, nonce_key } => {
                let hash = blake3::keyed_hash(nonce_key, &encode(&(context, plain)));
                let nonce = &hash.as_bytes()[..NONCE];
                [nonce, &cipher.encrypt(nonce.into(), plain).expect("a vector has room for the tag")].concat()
            }
            Keys::Borrowed { lender, other } => lender
                .ask(Question::Seal { other: *other, context: data(context), plain: data(plain) })
                .unwrap_or_default(),
        }
    }

    /// `None` if it was altered, or sealed between others.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = sealed.split_at_checked(NONCE)?;
        match &self.0 {
            Keys::Own { cipher, .. } => cipher.decrypt(nonce.into(), rest).ok(),
            Keys::Borrowed { lender, other } => lender.ask(Question::Open { other: *other, sealed: data(sealed) }),
        }
    }
}

fn data(bytes: &[u8]) -> Data {
    Data(bytes.to_vec().into())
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
