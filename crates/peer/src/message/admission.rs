//! Invites, lineages and expulsions.

use serde::{Deserialize, Serialize};
use wire::{Branch, Chain, CodeId, Contact, Hash, PeerId, Permit, Signature, Stub};

use crate::cell::Expulsion;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Application {
    pub maker: PeerId,
    pub code: CodeId,
    pub proof: Signature,
    pub name: String,
    /// From a long invite.
    pub permit: Option<Box<Permit>>,
    /// The invite's filter of the expulsions that its maker knew of.
    pub pardoned: u64,
    pub ticket: Option<Ticket>,
    /// The invite by which the applicant came before.
    pub came_by: Option<Branch>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admittance {
    pub maker: Chain,
    /// With the half of the invite's key that the applicant lacks.
    pub stub: Stub,
    /// The invite is a public link, which does not list this guest.
    pub is_stranger: bool,
    /// Strangers who came just before it, and may want company.
    pub introduced: Vec<Contact>,
}

/// An applicant's place in a cell's queue, which the applicant keeps so that the cell need not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub turn: Turn,
    /// The coordinator.
    pub by: PeerId,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub number: u32,
    /// The first number that had not been called, and the first that had not been given out.
    pub called: u32,
    pub issued: u32,
    /// Numbers that were being called in a second.
    pub rate: u32,
    /// In seconds since 1970.
    pub date: u64,
}

/// Each is answered with all of one maker's invites.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum InviteRequest {
    List(PeerId),
    Record(Box<Permit>),
    /// With the id of its code.
    Withdraw(PeerId, CodeId),
    /// Record this guest of that invite, which came before an expulsion closed it.
    Spare(PeerId, CodeId, PeerId),
}

impl InviteRequest {
    pub fn maker(&self) -> PeerId {
        match self {
            Self::List(maker) | Self::Withdraw(maker, _) | Self::Spare(maker, ..) => *maker,
            Self::Record(permit) => permit.maker.peer(),
        }
    }
}

/// The expulsions in one message. The longest fits, and their signatures take a few milliseconds to check.
pub(crate) const MAX_EXPULSION_BYTES: usize = 15 << 10;

/// Digests are of all the expulsions that the sender knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AdmissionTalk {
    /// Show me your lineage.
    Who,
    Lineage(Chain, Option<Hash>),
    Digest(Option<Hash>),
    /// Send me the others. With `answer`, say the same if you lack any of these.
    Have {
        ids: Vec<ExpulsionId>,
        answer: bool,
    },
    /// They are news unless they were asked for.
    Expulsions {
        expulsions: Vec<Expulsion>,
        is_news: bool,
    },
}

/// Names an expulsion by whom it expels, and by how far below the founder its signer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ExpulsionId(pub [u8; 16]);
