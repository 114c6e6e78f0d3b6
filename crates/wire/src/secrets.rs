//! Randomness that others must not be able to guess.
//!
//! [`Rng`] is quick, but one of its outputs gives away all the others. So it is only for timers, choices and nonces,
//! which everybody may know. Whatever must stay unknown comes from [`Secrets`].

use crate::Rng;

/// A keyed generator: BLAKE3 of a counter. The same seed gives the same draws, so that a simulation repeats.
pub struct Secrets {
    key: [u8; 32],
    drawn: u64,
}

impl Secrets {
    pub fn from_seed(seed: &[u8]) -> Self {
        Self { key: blake3::derive_key("driftmoor secrets", seed), drawn: 0 }
    }

    pub fn u64(&mut self) -> u64 {
        self.drawn += 1;
        crate::Hash(*blake3::keyed_hash(&self.key, &self.drawn.to_le_bytes()).as_bytes()).short()
    }

    /// A quick generator, whose outputs say nothing of any other draw from this one.
    pub fn public_rng(&mut self) -> Rng {
        Rng::with_seed(self.u64())
    }
}
