//! Keeping a draft's signature from a relay until the entry is committed.
//!
//! A relay's children believe whatever the coordinator has signed. So a draft has its signature under a key, which is split among
//! the followers by Shamir's secret sharing. Each gives its share with its receipt, and it takes a majority's to rebuild the key.

use wire::{Hash, Signature, decode, encode};

use crate::message::{KeyShare, LockedSignature};

const PRIME: u64 = (1 << 61) - 1;

/// A polynomial, whose value at zero is the key.
pub(crate) struct SplitKey(Vec<u64>);

impl SplitKey {
    /// It takes `threshold` shares to unlock. Only the signer knows the signature, so that serves as the randomness.
    pub fn lock(signature: &Signature, threshold: usize) -> (LockedSignature, Self) {
        let coefficient = |nth| Hash::of_both(&("key of a draft", nth), &encode(signature)).short() % PRIME;
        let split = Self((0..threshold.max(1)).map(coefficient).collect());
        (LockedSignature(masked(signature, split.0[0])), split)
    }

    /// For the voter at this place in the configuration.
    pub fn share(&self, place: u8) -> KeyShare {
        let value = self.0.iter().rfold(0, |sum, coefficient| (times(sum, point(place)) + coefficient) % PRIME);
        KeyShare { place, value }
    }
}

/// With too few shares, or a false one, this gives something that is no signature of anybody's.
pub(super) fn unlock(locked: &LockedSignature, shares: &[KeyShare]) -> Signature {
    // Lagrange's formula at zero, as one fraction.
    let (mut sum, mut denominator) = (0, 1);
    for share in shares {
        let (mut above, mut below) = (share.value, 1);
        for other in shares.iter().filter(|other| other.place != share.place) {
            above = times(above, point(other.place));
            below = times(below, PRIME + point(other.place) - point(share.place));
        }
        (sum, denominator) = ((times(sum, below) + times(above, denominator)) % PRIME, times(denominator, below));
    }
    masked(&locked.0, times(sum, inverse(denominator)))
}

fn masked(signature: &Signature, key: u64) -> Signature {
    let mask = [0u8, 1].map(|half| Hash::of_both(&("mask of a draft", half, key), &[]).0);
    let bytes = Vec::from_iter(encode(signature).iter().zip(mask.as_flattened()).map(|(byte, mask)| byte ^ mask));
    decode(&bytes).expect("any 64 bytes have the form of a signature")
}

fn point(place: u8) -> u64 {
    u64::from(place) + 1
}

fn times(one: u64, other: u64) -> u64 {
    (u128::from(one) * u128::from(other) % u128::from(PRIME)) as u64
}

/// By Fermat's little theorem.
fn inverse(value: u64) -> u64 {
    let factor = |bit: u32| if (PRIME - 2) >> bit & 1 == 1 { value } else { 1 };
    (0..=PRIME.ilog2()).rfold(1, |power, bit| times(times(power, power), factor(bit)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_four_of_eight_followers_unlock_a_signature_and_no_three() {
        let signature = wire::Identity::from_secret([1; 32]).sign("anything", &[]);
        let (locked, key) = SplitKey::lock(&signature, 4);
        for subset in 0..=u8::MAX {
            let shares = Vec::from_iter((0..8).filter(|place| subset >> place & 1 == 1).map(|place| key.share(place)));
            assert_eq!(unlock(&locked, &shares) == signature, shares.len() >= 4, "{subset:b}");
        }
    }
}
