//! Random draws that depend only on the seed and on what they are for.
//!
//! One shared generator would make every draw depend on all those before it, so one extra fault would change the
//! whole run, and two machines could not agree without talking.

use std::f64::consts::TAU;
use std::time::Duration;

use wire::Rng;

/// A well-spread number for this seed, purpose and keys.
pub fn hash(seed: u64, purpose: &str, keys: &[u64]) -> u64 {
    purpose.bytes().map(u64::from).chain(keys.iter().copied()).fold(seed, mix)
}

/// A generator for this seed, purpose and keys.
pub fn rng(seed: u64, purpose: &str, keys: &[u64]) -> Rng {
    Rng::with_seed(hash(seed, purpose, keys))
}

/// Folds `word` into `state` with SplitMix64's finaliser.
pub fn mix(state: u64, word: u64) -> u64 {
    let x = (state.rotate_left(5) ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A hash as a number in `0..1`.
pub fn unit(hash: u64) -> f64 {
    (hash >> 11) as f64 / (1u64 << 53) as f64
}

pub fn chance(rng: &mut Rng, share: f64) -> bool {
    share > 0.0 && rng.f64() < share
}

/// Exponential, with a mean of 1.
pub fn exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

/// Normal, with a mean of 0 and a deviation of 1.
pub fn normal(rng: &mut Rng) -> f64 {
    (2.0 * exponential(rng)).sqrt() * (TAU * rng.f64()).cos()
}

/// Gamma with a scale of 1, for a `shape` of at least 1 (Marsaglia and Tsang).
pub fn gamma(rng: &mut Rng, shape: f64) -> f64 {
    let d = shape - 1.0 / 3.0;
    loop {
        let x = normal(rng);
        let v = (1.0 + x / (9.0 * d).sqrt()).powi(3);
        if v > 0.0 && -exponential(rng) < x * x / 2.0 + d - d * v + d * v.ln() {
            return d * v;
        }
    }
}

/// The index of one of `shares`, drawn in proportion. They need not add up to 1.
pub fn weighted(rng: &mut Rng, shares: impl Iterator<Item = f64> + Clone) -> usize {
    let mut left = rng.f64() * shares.clone().sum::<f64>();
    let mut last = 0;
    for (index, share) in shares.enumerate().filter(|(_, share)| *share > 0.0) {
        last = index;
        left -= share;
        if left < 0.0 {
            break;
        }
    }
    last
}

/// A span of this many seconds, or a very long one if there is no such span.
pub fn seconds(seconds: f64) -> Duration {
    const CENTURY: f64 = 100.0 * 365.0 * 86_400.0;
    Duration::from_secs_f64(if seconds < CENTURY { seconds.max(0.0) } else { CENTURY })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mean(mut draw: impl FnMut(&mut Rng) -> f64) -> f64 {
        let mut rng = rng(1, "test", &[]);
        (0..100_000).map(|_| draw(&mut rng)).sum::<f64>() / 100_000.0
    }

    #[test]
    fn draws_have_their_known_means() {
        assert!((mean(exponential) - 1.0).abs() < 0.02);
        assert!((mean(|rng| normal(rng).powi(2)) - 1.0).abs() < 0.02);
        assert!((mean(|rng| gamma(rng, 3.0)) - 3.0).abs() < 0.03);
        assert!((mean(|rng| weighted(rng, [1.0, 0.0, 3.0].into_iter()) as f64) - 1.5).abs() < 0.02);
    }
}
