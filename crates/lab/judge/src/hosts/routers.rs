//! Majorities that run, and that home routers keep apart.
//!
//! A symmetric router uses another port for each destination, and every router lets in only what comes from a port that it has
//! sent to. So a peer behind a symmetric one can talk only to an open peer, or through one. With none running, it has nobody.

use serde::{Deserialize, Serialize};
use wire::CellId;

use super::{Hosts, State};

/// What a peer's home router does to its packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Nat {
    #[default]
    Open,
    /// One outside port for all destinations, open only to those that were sent to.
    Cone,
    /// Another outside port for each destination.
    Symmetric,
    /// No UDP passes, and TCP only outward.
    Blocked,
}

impl Hosts {
    /// The cells whose every running majority needs a peer that nobody can reach. No code could make them commit.
    pub fn cells_that_lack_an_open_peer(&self) -> Vec<CellId> {
        if self.partial || self.hosts.values().any(|host| host.nat == Nat::Open && host.state != State::Down) {
            return Vec::new();
        }
        let kept_apart = self.groups.iter().filter(|(_, group)| {
            let in_reach = group
                .working()
                .filter(|voter| !matches!(self.hosts[&voter.who].nat, Nat::Symmetric | Nat::Blocked))
                .count();
            group.spare_voters().is_some() && in_reach.max(1) < group.majority()
        });
        kept_apart.map(|(cell, _)| *cell).collect()
    }
}
