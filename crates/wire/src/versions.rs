//! What a program must have in common with a folder, an invite or another peer in order to serve it exactly.
//!
//! A test fails if a format changes under a version that has been released. Each is raised once for the next release.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Raised whenever a message between peers changes its encoding or meaning. The handshake names it, and a peer talks only to those
/// that have the same. A release that changes only the rules leaves it alone, and so can roll through a running world.
pub const WIRE_VERSION: u16 = 25;
/// Raised whenever a record in the data folder changes its encoding or meaning.
pub const DISK_VERSION: u16 = 20;
/// The protocol that an invite names: the last in which its encoding changed, so that all releases since can read it.
pub const INVITE_VERSION: u16 = 22;
/// The protocols whose invites are read. Those of a release never drop out.
pub const INVITE_VERSIONS: RangeInclusive<u16> = 21..=WIRE_VERSION;
/// The formats of the folders and backups that are read. Those of a release never drop out.
pub const DISK_VERSIONS: RangeInclusive<u16> = 16..=DISK_VERSION;

/// In words, the release whose handshake names this protocol.
pub fn release_with(protocol: u16) -> String {
    match protocol {
        // The later of the two named the earlier, in order to talk to it.
        22 => "protocol 22 or 23".into(),
        WIRE_VERSION => "other base rules".into(),
        _ => format!("protocol {protocol}"),
    }
}

/// Names a game's rules. A log holds actions, not their results, so under other rules it tells another history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesId {
    /// Kept by hand, for changes of code.
    pub version: u16,
    /// Of the game's tables, so that a change there needs nobody to remember it.
    pub fingerprint: [u8; 6],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its world is played by rules {found}, and this program has rules {ours}")]
pub struct OtherRules {
    found: RulesId,
    ours: RulesId,
}

impl RulesId {
    /// Whether a program with these rules, and the `earlier` ones, can serve a world whose rules are `found`.
    pub fn check(self, earlier: &[Self], found: Self) -> Result<(), OtherRules> {
        if found == self || earlier.contains(&found) { Ok(()) } else { Err(OtherRules { found, ours: self }) }
    }
}

impl fmt::Display for RulesId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.version, data_encoding::HEXLOWER.encode(&self.fingerprint))
    }
}
