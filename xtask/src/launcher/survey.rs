//! What the launcher tells the atlas: every peer, and the health of every cell that any of them hosts.

use std::collections::BTreeMap;

use api::{Hosted, Role, Status};
use serde::Serialize;
use ts_rs::TS;
use wire::{CellId, Epoch, PeerId};

#[derive(Clone, Debug, Default, Serialize, TS)]
pub struct Survey {
    /// The visitor's is the first.
    pub peers: Vec<LocalPeer>,
    pub cells: Vec<CellHealth>,
    pub storm: bool,
    pub crowd: bool,
    /// What the launcher did last, in words.
    pub news: String,
}

#[derive(Clone, Debug, Serialize, TS)]
pub struct LocalPeer {
    pub id: PeerId,
    pub name: String,
    pub state: PeerState,
    /// Where its player is, if it says.
    pub cell: Option<CellId>,
    pub hosts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    Up,
    /// Running, on the other side of the split from the visitor.
    CutOff,
    Killed,
}

#[derive(Clone, Debug, Serialize, TS)]
pub struct CellHealth {
    pub cell: CellId,
    pub epoch: Epoch,
    pub coordinator: Option<PeerId>,
    pub voters: Vec<PeerId>,
    pub learners: Vec<PeerId>,
}

/// Each cell as the replica that should know best tells it: the latest epoch's, and its coordinator before others.
pub fn cells<'a>(statuses: impl Iterator<Item = &'a Status>) -> Vec<CellHealth> {
    let mut replicas: Vec<&Hosted> = statuses.flat_map(|status| &status.hosted).collect();
    replicas.retain(|replica| !replica.voters.is_empty());
    replicas.sort_by_key(|replica| (replica.epoch, replica.role == Role::Coordinator, replica.role == Role::Follower));
    let best: BTreeMap<_, _> = replicas.into_iter().map(|replica| (replica.cell, replica.clone())).collect();
    let health = |Hosted { cell, epoch, coordinator, voters, learners, .. }| CellHealth {
        cell,
        epoch,
        coordinator,
        voters,
        learners,
    };
    best.into_values().map(health).collect()
}
