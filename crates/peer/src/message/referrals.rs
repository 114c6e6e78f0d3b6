//! The signatures by which a member shows how it came by its seat.

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{Index, PeerId, Signature};

/// The oldest first. Each is for the signer of the next, and the last for their holder. The founders of a newborn cell have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Referrals(pub Box<[Referral]>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Referral {
    pub by: PeerId,
    /// The one that its signer had applied.
    pub config: (Era, Index),
    pub signature: Signature,
}
