//! The news that a world has a successor.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{CellId, Chain, Contact, Hash, Identity, Lineage, Signature, Version, World, encode};

const PURPOSE: &str = "driftmoor successor";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SuccessorTalk {
    Notice(Box<Notice>),
    /// It has arrived, whether or not it was believed.
    Heard,
}

/// Anybody may pass it on, since all but the addresses is signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub news: News,
    signature: Signature,
    /// Peers of the successor.
    pub contacts: Vec<Contact>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct News {
    pub successor: World,
    /// Who founded it, by their lineage.
    pub founder: Chain,
    pub name: String,
    /// When it was founded, and when its copies were last played in, in seconds since 1970.
    pub date: u64,
    pub last_played: Option<u64>,
    /// A large world has none.
    pub inventory: Option<Inventory>,
}

/// What a successor has of the old world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub cells: BTreeMap<CellId, Version>,
    pub emptied_cells: BTreeSet<CellId>,
    /// By the beginning of its key, whether each avatar has kept its things.
    pub avatars: BTreeMap<u64, bool>,
}

impl Notice {
    /// More than the inventory of the largest world that has one.
    pub const MAX_LEN: usize = 200 << 10;

    /// For the peers of `ancestor`.
    pub fn sign(founder: &Identity, ancestor: &World, news: News) -> Self {
        Self { signature: founder.sign(PURPOSE, &encode(&(ancestor.id(), &news))), news, contacts: Vec::new() }
    }

    /// The founder's lineage, if it has signed this for `world`, and the successor has that world's members.
    pub fn verify(&self, world: &World) -> Option<Lineage> {
        let News { successor, founder, .. } = &self.news;
        let lineage = founder.verify(world)?;
        let like_ours = World {
            generation: successor.generation,
            providers: successor.providers,
            ancestor: successor.ancestor,
            ..world.succeeded_by(successor.secret)
        };
        let succeeds = successor.generation > world.generation
            && successor.ancestor.is_some()
            && *successor == like_ours.with_members_of(&lineage);
        let is_signed = || founder.peer().signed(PURPOSE, &encode(&(world.id(), &self.news)), &self.signature);
        (succeeds && is_signed()).then_some(lineage)
    }
}

impl Inventory {
    /// What is left of it in the successor's own successor.
    pub fn and_then(mut self, next: &Self) -> Self {
        self.cells.retain(|cell, _| next.cells.contains_key(cell));
        self.emptied_cells.extend(&next.emptied_cells);
        let fate = |(&key, &is_whole)| (key, is_whole && self.avatars.get(&key) != Some(&false));
        Self { avatars: next.avatars.iter().map(fate).collect(), ..self }
    }

    pub fn key_of(player: wire::PlayerId) -> u64 {
        Hash(player.0).short()
    }
}
