//! Which of two orders holds.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::Order;
use super::recovery::number_of;
use crate::{Hash, PeerId, encode};

/// Of two orders the higher holds. Two that were signed at once are told apart by their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// It is first, so that nothing that a replaced key signs can outrank a takeover.
    takeovers: TakeoverCount,
    rules: u16,
    serial: u32,
    number: u32,
    hash: u64,
    pub(super) recovery_key: Option<PeerId>,
}

/// The first two have the bytes of an `Option<u16>`, which is what rules 20 logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum TakeoverCount {
    #[default]
    NoRecoveryKey,
    Settled(u16),
    /// It ranks just below `Settled(pending)`. The hash tells two heirs apart.
    Pending {
        settled: u16,
        pending: u16,
        hash: u64,
    },
}

impl Ord for TakeoverCount {
    fn cmp(&self, other: &Self) -> Ordering {
        let key = |count: &Self| match *count {
            Self::NoRecoveryKey => None,
            Self::Settled(number) => Some((number, true, 0, number)),
            Self::Pending { settled, pending, hash } => Some((pending, false, hash, settled)),
        };
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for TakeoverCount {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Rank {
    /// That of the order [as it was signed](Order::as_signed).
    pub fn as_signed(self) -> Self {
        match self.takeovers {
            TakeoverCount::Pending { settled, .. } => Self { takeovers: TakeoverCount::Settled(settled), ..self },
            TakeoverCount::NoRecoveryKey | TakeoverCount::Settled(_) => self,
        }
    }

    /// Whether its order has a later takeover or later terms than the other.
    pub fn adds_to(self, other: Self) -> bool {
        self > other || self.as_signed() > other.as_signed()
    }
}

impl Order {
    pub fn rank(&self) -> Rank {
        let charter = &self.terms.charter;
        let (recovery_key, settled) = (charter.recovery.as_ref().map(|it| it.key), charter.takeovers().settled());
        let takeovers = match charter.takeovers().pending() {
            _ if recovery_key.is_none() => TakeoverCount::NoRecoveryKey,
            None => TakeoverCount::Settled(number_of(settled)),
            Some((takeover, _)) => {
                let hash = Hash::of(&encode(&takeover)).short();
                TakeoverCount::Pending { settled: number_of(settled), pending: takeover.number, hash }
            }
        };
        let hash = Hash::of(&encode(&self.as_signed().terms)).short();
        let (rules, serial, number) = (charter.rules.version, charter.serial, self.terms.number);
        Rank { takeovers, rules, serial, number, hash, recovery_key }
    }
}
