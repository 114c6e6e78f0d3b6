//! Checking an Ed25519 signature, with the answer that [`VerifyingKey::verify_strict`] gives.
//!
//! That unpacks two points of the curve, which takes a sixth of its time. The key is kept unpacked here, since the same few peers
//! sign again and again. The signature's own point need not be unpacked at all: it holds only in its one canonical encoding.

use std::sync::{LazyLock, Mutex, PoisonError};

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};

/// By the key's first byte. None is weak.
static KEYS: [Mutex<Option<Box<VerifyingKey>>>; 256] = [const { Mutex::new(None) }; _];
static OF_SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

pub fn holds(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    !OF_SMALL_ORDER.contains(signature.r_bytes())
        && unpack(key).is_some_and(|key| key.verify(message, signature).is_ok())
}

fn unpack(bytes: &[u8; 32]) -> Option<VerifyingKey> {
    let mut kept = KEYS[usize::from(bytes[0])].lock().unwrap_or_else(PoisonError::into_inner);
    if kept.as_ref().is_none_or(|key| key.as_bytes() != bytes) {
        *kept = Some(Box::new(VerifyingKey::from_bytes(bytes).ok().filter(|key| !key.is_weak())?));
    }
    kept.as_deref().copied()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::{Signer, SigningKey};
    use sha2::{Digest, Sha512};

    use super::*;

    /// Signs with any point for the key and for the nonce, as only a dishonest signer would.
    fn craft(
        (secret, key): (Scalar, EdwardsPoint),
        (nonce, point): (Scalar, EdwardsPoint),
        message: &[u8],
    ) -> Signature {
        let (key, point) = (key.compress().0, point.compress().0);
        let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&point, &key, message].concat()).into());
        Signature::from_components(point, (nonce + challenge * secret).to_bytes())
    }

    #[test]
    fn points_of_small_or_mixed_order_get_the_strict_answer() {
        let points = |number: u8| {
            let scalars = [Scalar::ZERO, Scalar::from(number)];
            scalars.into_iter().flat_map(|it| EIGHT_TORSION.map(|small| (it, EdwardsPoint::mul_base(&it) + small)))
        };
        let (mut strict, mut only_lax) = (0, 0);
        for (secret, nonce) in points(7).flat_map(|secret| points(11).map(move |nonce| (secret, nonce))) {
            for message in [[0], [1], [2], [3]] {
                let (key, signature) = (VerifyingKey::from(secret.1), craft(secret, nonce, &message));
                let expected = key.verify_strict(&message, &signature).is_ok();
                assert_eq!(holds(key.as_bytes(), &message, &signature), expected);
                strict += usize::from(expected);
                only_lax += usize::from(!expected && key.verify(&message, &signature).is_ok());
            }
        }
        assert!(strict > 0 && only_lax > 0);
    }

    #[test]
    fn keys_that_share_a_place_are_told_apart() {
        let keys = Vec::from_iter((0..=255).map(|seed| SigningKey::from_bytes(&[seed; 32])));
        let public = |key: &SigningKey| key.verifying_key().to_bytes();
        let pairs = keys.iter().flat_map(|one| keys.iter().map(move |other| (one, other)));
        let mut rivals = pairs.filter(|(one, other)| one != other && public(one)[0] == public(other)[0]);
        let (ada, bob) = rivals.next().unwrap();
        let signature = ada.sign(b"an axe");
        assert_eq!([ada, bob, ada].map(|key| holds(&public(key), b"an axe", &signature)), [true, false, true]);
    }
}
