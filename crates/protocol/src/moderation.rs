//! Bans, and who may make them.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::PeerId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Moderation {
    /// Shuts these out, with all whom they invited, for so long or else for good. Their invites stay open.
    Ban { players: Vec<PeerId>, seconds: Option<u32> },
    /// By the banned key, or enough of its first digits.
    Unban { key: String },
    /// Only the founder names and dismisses moderators.
    Appoint { player: PeerId },
    /// What the moderator has decided becomes the founder's decision, unless it is to be undone.
    Dismiss { player: PeerId, undo: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct BanList {
    pub moderators: Vec<PeerId>,
    /// This player is the founder or a moderator.
    pub may_ban: bool,
    /// How many keys are banned now.
    pub count: u32,
    /// Up to a hundred of them, the latest first.
    pub latest: Vec<Ban>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Ban {
    /// The first 16 digits of the key.
    pub key: String,
    pub by: PeerId,
    /// In seconds since 1970. Null if it is for good.
    pub until: Option<u32>,
}
