//! Between a frozen cell's voters, its custodian, and the peers that hold its best log.

use serde::{Deserialize, Serialize};
use wire::{CellId, ChunkRef, Contact, Index, MemberId};

use super::Hint;
use crate::cell::{Contents, Founding, Parcel, Promise, Round};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ThawTalk {
    /// From anybody: how does it stand? The ward itself answers a member, by committing an entry.
    Ask,

    // From the ward's members.
    Begin(Hint),
    Promise(Box<Promise>),
    /// Free me. I promised in this round.
    Release {
        round: Round,
        member: MemberId,
    },

    /// From a custodian that is later in line: count these promises as your own.
    Cede(CellId, Box<Parcel>),

    // The answers to a [`DepositTalk`].
    Copying,
    Held {
        snapshot: Vec<ChunkRef>,
        seat: Option<MemberId>,
    },
    /// I host the ward, and it has committed an entry since you asked.
    Running,
    Woken,

    /// What a `Begin` or a `Promise` comes to if its sender is not known to be a voter: the configuration that it
    /// claims, and the promise.
    Claim(Index, Option<Box<Promise>>),
    /// To [`DepositTalk::WhoVotes`]: I am free to vote among these. It is empty from any other peer.
    Voters(Vec<Contact>),
}

/// What a custodian asks of a ward's voters just now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wants {
    pub promises: bool,
    /// The best log is lost, so those who have promised should offer theirs again.
    pub log: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DepositTalk {
    /// Copy this, and keep it for a few minutes. With `seat`, also keep a seat on disk in the ward's successor. A log that
    /// `is_claimed` is held beside the best, not in its place.
    Hold { contents: Contents, sources: Vec<Contact>, seat: bool, is_claimed: bool },
    /// The custodian has committed this successor, as a majority of its voters have signed. The ward's clock has reached `tick`.
    Wake { founding: Founding, sources: Vec<Contact>, certificate: group::ExportCertificate, tick: wire::Tick },
    /// A thaw has been won. Do you still vote in the ward?
    WhoVotes,
}
