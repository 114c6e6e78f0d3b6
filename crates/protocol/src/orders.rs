//! Changing a running world's rules and tables. `docs/RUNNING-A-WORLD.md` tells it for founders.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::PeerId;

/// The answer to a dismissal or a takeover that is worth asking for again at once.
pub const STILL_FETCHING: &str =
    "nothing was ordered: this peer is still fetching the bans and approvals, and the rest would be lost. Try again";

/// What an order is to change. Whatever is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(default)]
#[ts(optional_fields)]
pub struct Amendment {
    /// The game's tables, whole, as a person writes them.
    pub tables: Option<String>,
    /// Switch to the latest rules of this peer's program.
    pub release: Option<bool>,
    pub download: Option<String>,
    pub deputies: Option<Vec<PeerId>>,
}

/// What the latest order that a peer knows of says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct InForce {
    /// Zero if there has been none.
    pub order: u32,
    pub rules: u16,
    /// The latest that this peer's program has. If that is less, the peer is too old to play.
    pub own_rules: u16,
    /// Where to get a program that has the rules, if the founder has said.
    pub download: String,
    /// Who may change the tables, beside the founder.
    pub deputies: Vec<PeerId>,
}
