//! From a key's 32 secret bytes to its Ed25519 scalar. Nearly all go by RFC 8032.
//!
//! A guarded world [admits](crate::Admission) one key in 65,536, and a browser draws only about 2,000 a second. So a visitor's page
//! draws once, and then *steps* from one public key to the next, by one addition on the curve. Its secret says how many steps
//! that took. Anybody could always have found keys so, and nobody else can tell such a key from another.

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Digest, Sha512, Signature, VerifyingKey};

/// Begins a secret that has 20 random bytes next, and then the number of steps.
const STEPPED: &[u8; 8] = b"stepped:";
const STEPS_AT: usize = 28;

#[derive(Clone)]
pub(crate) struct SigningKey {
    pub secret: [u8; 32],
    /// The scalar before it is clamped, and the prefix from which signatures draw their nonces.
    expanded: [u8; 64],
    pub public: VerifyingKey,
}

impl SigningKey {
    pub fn new(secret: [u8; 32]) -> Self {
        let mut expanded: [u8; 64] = Sha512::digest(secret).into();
        if secret.starts_with(STEPPED) {
            let first = Sha512::digest(&secret[..STEPS_AT]);
            let steps = u32::from_le_bytes(std::array::from_fn(|at| secret[STEPS_AT + at]));
            // A step is 256, and so leaves alone the bits that are clamped.
            let stepped = u64::from_le_bytes(std::array::from_fn(|at| first[1 + at])).wrapping_add(steps.into());
            expanded[..32].copy_from_slice(&first[..32]);
            expanded[1..9].copy_from_slice(&stepped.to_le_bytes());
        }
        Self { secret, expanded, public: VerifyingKey::from(&ExpandedSecretKey::from_bytes(&expanded)) }
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        raw_sign::<Sha512>(&ExpandedSecretKey::from_bytes(&self.expanded), message, &self.public)
    }

    /// For X25519, which clamps it.
    pub fn scalar(&self) -> [u8; 32] {
        std::array::from_fn(|at| self.expanded[at])
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::Signer;

    use super::*;
    use crate::{Admission, Identity, Seal};

    #[test]
    fn an_ordinary_secret_gives_the_key_and_the_signatures_of_rfc_8032() {
        let (ours, theirs) = (SigningKey::new([7; 32]), ed25519_dalek::SigningKey::from_bytes(&[7; 32]));
        assert_eq!((ours.public, ours.scalar()), (theirs.verifying_key(), theirs.to_scalar_bytes()));
        assert_eq!(ours.sign(b"hello"), theirs.sign(b"hello"));
    }

    #[test]
    fn a_secret_that_a_page_has_stepped_to_is_admitted_and_signs_and_seals() {
        let secret = [&STEPPED[..], &[7; 20], &42155_u32.to_le_bytes()].concat();
        let (ada, bo) = (Identity::from_secret(secret.try_into().unwrap()), Identity::from_secret([1; 32]));
        assert!(Admission::Guarded.admits(ada.id()) && ada.id().signed("trade", b"axe", &ada.sign("trade", b"axe")));
        let sealed = Seal::between(&ada, bo.id()).unwrap().close(b"1", b"hello");
        assert_eq!(Seal::between(&bo, ada.id()).unwrap().open(&sealed).unwrap(), b"hello");
    }
}
