//! Bans, approvals and reports, and who runs the world.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, KeyText, PeerId, Screening};

/// Bytes in the text of a report.
pub const MAX_REPORT: usize = 500;
/// The error for a ban, lift or approval that has been signed, and that no cell is known to hold.
pub const NOT_CONFIRMED: &str = "that is signed, and holds at each peer that hears of it, but it is not confirmed: cell 0, \
    which keeps rulings safe, did not answer. It may be lost if this peer stops or you are dismissed. This peer keeps trying, \
    so leave it online, and see `driftmoor status`";
/// The error for a key that cannot be located, such as a newcomer's who waits for approval.
pub const NO_AVATAR: &str = "that key has no avatar in this world";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Moderation {
    /// Shuts these out, with all whom they invited, for so long or else for good. Their invites stay open.
    Ban {
        players: Vec<PeerId>,
        seconds: Option<u32>,
    },
    /// By the banned key, or at least its first eight digits.
    Unban {
        key: String,
    },
    /// Only the founder names and dismisses moderators.
    Appoint {
        player: PeerId,
    },
    /// What the moderator has decided becomes the founder's decision, unless it is to be undone.
    Dismiss {
        player: PeerId,
        undo: bool,
    },
    /// Ends the probation of these keys, or their wait.
    Approve {
        players: Vec<PeerId>,
    },
    /// Anybody may. The peer only keeps the list, and its clients hide what these players say and write.
    Mute {
        player: PeerId,
    },
    Unmute {
        player: PeerId,
    },
    /// By its secret or its public half. The founder can do so only once.
    NameRecoveryKey {
        key: KeyText,
    },
    /// With the recovery key's secret, makes this player the founder. If the last one's key was `stolen`, its bans go.
    TakeOver {
        key: KeyText,
        stolen: bool,
    },
    /// With the same secret, a founder who has taken over declares the key that founded the world stolen. That is for good.
    DisownFirstKey {
        key: KeyText,
    },
    /// Makes rulings that were left behind in the old world hold here: those on these keys as they are listed, or else all.
    /// A takeover is renewed only by its heir, and by itself.
    Renew {
        keys: Option<Vec<String>>,
    },
    /// Changes nothing. Anybody may have the list with each ban's whole key, as far as cell 0 has those.
    FindBannedKeys,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct BanList {
    /// Null until this peer has been admitted.
    pub founder: Option<PeerId>,
    pub recovery_key: Option<PeerId>,
    pub moderators: Vec<PeerId>,
    /// This player is the founder or a moderator.
    pub may_ban: bool,
    /// How many keys are banned now.
    pub count: u32,
    /// Up to a hundred of them, the latest first.
    pub latest: Vec<Ban>,
    pub muted: Vec<PeerId>,
    /// What holds for this player until a moderator approves.
    pub screening: Screening,
    /// How many rulings of the world that this one succeeds are known here, and do not hold.
    #[serde(default)]
    pub left_count: u32,
    /// Up to a hundred of them.
    #[serde(default)]
    pub left_behind: Vec<LeftRuling>,
    /// The founder has taken over, and cell 0 has yet to confirm that. Its peer does the rest while it is online.
    #[serde(default)]
    pub is_takeover_pending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct LeftRuling {
    pub kind: LeftKind,
    /// The first 16 digits of the key that it concerns.
    pub key: String,
    pub by: PeerId,
    /// When a ban for a time ends, in seconds since 1970.
    pub until: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum LeftKind {
    Ban,
    Unban,
    Expulsion,
    /// Of all who came by one invite, whose key it names.
    ExpelledInvite,
    /// It had made that key the founder.
    Takeover,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Ban {
    /// The first 16 digits of the key.
    pub key: String,
    /// The whole key, only in answer to [`Moderation::FindBannedKeys`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub player: Option<PeerId>,
    pub by: PeerId,
    /// In seconds since 1970. Null if it is for good.
    pub until: Option<u32>,
}

/// What waits for the moderators, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Inbox {
    pub reports: Vec<PlayerReport>,
    pub newcomers: Vec<Newcomer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct PlayerReport {
    pub number: u32,
    /// In seconds since 1970.
    pub date: u32,
    pub by: PeerId,
    pub player: PeerId,
    /// Where the reporter was.
    pub cell: Option<CellId>,
    pub text: String,
}

/// A player who is on probation, or waits for approval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Newcomer {
    pub player: PeerId,
    pub name: String,
    /// In seconds since 1970.
    pub since: u32,
}
