//! Who invited whom, and whether this peer has been let in.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{Branch, CellId, CodeId, PeerId, Screening};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(default)]
#[ts(optional_fields)]
pub struct InviteOptions {
    /// How many players it admits.
    pub uses: Option<u32>,
    /// For how long it admits any.
    pub seconds: Option<u32>,
    /// Whom it is for. Any player can read this.
    pub label: Option<String>,
    /// For an invite without limits: do not wait for the cell that is to keep it. It then carries its own permit.
    pub long: Option<bool>,
    /// What its guests, and all whom they invite, may do until a moderator approves of each.
    pub screening: Option<Screening>,
}

/// One invite, and those who came by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Invitation {
    pub id: Branch,
    pub maker: PeerId,
    /// Names the code in the invite's text. Null if the invite is known only from its guests.
    pub code: Option<CodeId>,
    pub label: String,
    pub uses: Option<u32>,
    /// In seconds since 1970.
    #[ts(type = "number | null")]
    pub expires: Option<u64>,
    pub screening: Screening,
    /// Why it admits nobody more.
    pub closed: Option<Rejection>,
    /// It has no limit, and so many have come that `guests` has only the first, and some whom this peer has met.
    pub is_public: bool,
    pub guests: Vec<Guest>,
    /// This peer is its maker or above them, and so may withdraw it and expel its guests.
    pub is_below_you: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Guest {
    pub peer: PeerId,
    /// Of its own choosing, so two may have the same.
    pub name: Option<String>,
    /// Of several who have, the nearest to the founder.
    pub expelled_by: Option<PeerId>,
    /// Whether its key now plays under another invite. Null if this peer has not met it lately, and it may have moved since.
    pub has_moved: Option<bool>,
}

/// Whom an expulsion names: one guest of an invite, or all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Expellee {
    pub maker: PeerId,
    pub invite: Branch,
    pub guest: Option<PeerId>,
}

/// What becomes of those who lose a place in the tree of invites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Forecast {
    /// They are put out. Those whom this peer, or one above it, has expelled already are left out.
    pub gone: Vec<Guest>,
    /// They have just shown that they play by another invite.
    pub staying: Vec<Guest>,
    /// They also came by another invite, and play on if they use it. They could not be asked whether they do.
    pub uncertain: Vec<Guest>,
    /// They are put out, but also came by another invite, which may let them back in.
    pub may_return: Vec<Guest>,
    /// All the tree was read, and they did not answer. An invite by which they have begun to join may let them in.
    pub unconfirmed: Vec<Guest>,
    /// The places to which guests of the targets have moved, and which `expel` takes too.
    pub followed: Vec<Expellee>,
    /// False if some of the tree could not be read in time, or a public link hides it. Then more may go, and any who
    /// seem `gone` may stay.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Admission {
    #[error("this peer has been admitted")]
    Admitted,
    #[error("{}", applying(*cell, *queued))]
    Applying { cell: CellId, queued: Option<Queued> },
    #[error("{why}. Ask for a new invite, and join with that")]
    Rejected { why: Rejection },
    #[error(
        "player {by:.8} has expelled you, or somebody through whom you were invited. Ask for a new invite to come back"
    )]
    Expelled { by: PeerId },
    /// `until` is in seconds since 1970.
    #[error("player {by:.8} has banned you, or somebody through whom you were invited, {}", if until.is_some() { "for a time" } else { "for good" })]
    Banned { by: PeerId, until: Option<u32> },
    #[error("your invite lets you in once a moderator has approved of you. Keep this peer running, or come back later")]
    Unapproved,
}

impl Admission {
    pub fn is_turned_away(self) -> bool {
        !matches!(self, Self::Admitted | Self::Applying { .. })
    }

    pub fn is_queued(self) -> bool {
        matches!(self, Self::Applying { queued: Some(_), .. })
    }
}

fn applying(cell: CellId, queued: Option<Queued>) -> String {
    match queued {
        Some(Queued { ahead, seconds }) => format!("many are joining: {ahead} ahead of you, for about {seconds} s"),
        None => format!("waiting for cell {cell}, which keeps your invite, to let you in"),
    }
}

/// A place in the queue that forms when newcomers come faster than the world can take them in, as it was last told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Queued {
    pub ahead: u32,
    pub seconds: u32,
}

/// Why an invite admits no new key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("this world has no record of your invite")]
    Unknown,
    #[error("your invite has expired")]
    Expired,
    #[error("your invite has been used as often as it may be")]
    UsedUp,
    #[error("your invite has been withdrawn")]
    Withdrawn,
    #[error("your invite was closed when its maker or one of its guests was expelled")]
    Expelled,
    #[error("the cell that keeps your invite has no room for more of its maker's guests")]
    Full,
    #[error("your invite was made before you were expelled")]
    Outdated,
}
