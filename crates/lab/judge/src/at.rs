//! The lab's own clock, and its short names for peers.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{PeerId, Time};

/// Microseconds since the run began. Unlike a peer's [`Time`], it means the same everywhere and may be written down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct At(pub u64);

impl At {
    pub const NEVER: Self = Self(u64::MAX);

    pub fn seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }

    pub fn ms_since(self, earlier: Self) -> f64 {
        if self == Self::NEVER { f64::INFINITY } else { self.0.saturating_sub(earlier.0) as f64 / 1e3 }
    }
}

impl From<Time> for At {
    fn from(time: Time) -> Self {
        Self(time.0)
    }
}

impl Add<Duration> for At {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for At {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:9.3} s", self.seconds())
    }
}

/// The first eight bytes of a key: enough to tell all peers of a run apart, in a quarter of the memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Who(#[serde(with = "postcard::fixint::le")] pub u64);

impl From<PeerId> for Who {
    fn from(peer: PeerId) -> Self {
        Self(u64::from_be_bytes(*peer.0.first_chunk().expect("32 bytes hold 8")))
    }
}

/// The same eight digits as in a peer's logs.
impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0 >> 32)
    }
}
