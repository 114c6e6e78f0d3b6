//! The recovery key, and the takeovers that it signs.

use serde::{Deserialize, Serialize};

use crate::{Hash, Identity, PeerId, Signature, encode};

const RECOVERY: &str = "driftmoor recovery key";
const TAKEOVER: &str = "driftmoor takeover";

/// A second key, which does nothing but say whose key is the founder's.
///
/// A thief of her key could name another, and date that as it liked. So the first that a peer or a cell hears of is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub key: PeerId,
    /// By the key that founded the world.
    named: Signature,
    pub(super) takeovers: Takeovers,
}

/// The first two have the bytes of an `Option`, which is what rules 20 stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Takeovers {
    None,
    /// Its heir has signed the charter.
    Settled(SignedTakeover),
    /// The charter was signed without `pending`, by the founder whom that replaces.
    Pending {
        settled: Option<SignedTakeover>,
        pending: SignedTakeover,
    },
}

pub(super) type SignedTakeover = (Takeover, Signature);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Takeover {
    pub number: u16,
    pub by: PeerId,
    /// The key that founded the world is in other hands.
    pub is_first_key_stolen: bool,
}

impl Takeover {
    pub fn signed(self, root: Option<Hash>, recovery_key: &Identity) -> SignedTakeover {
        (self, recovery_key.sign(TAKEOVER, &encode(&(root, self))))
    }
}

impl Takeovers {
    pub fn settled(self) -> Option<SignedTakeover> {
        match self {
            Self::None => None,
            Self::Settled(settled) => Some(settled),
            Self::Pending { settled, .. } => settled,
        }
    }

    pub fn pending(self) -> Option<SignedTakeover> {
        if let Self::Pending { pending, .. } = self { Some(pending) } else { None }
    }

    pub fn latest(self) -> Option<SignedTakeover> {
        self.pending().or(self.settled())
    }

    /// With `pending` in place of any other that is pending, unless it is no later than the settled one.
    pub fn with_pending(self, pending: Option<SignedTakeover>) -> Self {
        let settled = self.settled();
        match pending {
            Some(pending) if pending.0.number > number_of(settled) => Self::Pending { settled, pending },
            _ => settled.map_or(Self::None, Self::Settled),
        }
    }
}

/// How often the recovery key has been used, up to and with this takeover.
pub(super) fn number_of(takeover: Option<SignedTakeover>) -> u16 {
    takeover.map_or(0, |(it, _)| it.number)
}

impl Recovery {
    pub(super) fn named(root: Option<Hash>, first_key: &Identity, key: PeerId) -> Self {
        Self { key, named: first_key.sign(RECOVERY, &encode(&(root, key))), takeovers: Takeovers::None }
    }

    pub(super) fn is_genuine(&self, root: Option<Hash>, first_key: PeerId) -> bool {
        let (settled, pending) = (self.takeovers.settled(), self.takeovers.pending());
        let is_signed = |(it, signature): &SignedTakeover| self.key.signed(TAKEOVER, &encode(&(root, it)), signature);
        first_key.signed(RECOVERY, &encode(&(root, self.key)), &self.named)
            && self.takeovers == self.takeovers.with_pending(pending)
            && settled.iter().chain(&pending).all(is_signed)
    }
}
