//! What the judge's shards tell each other. Players and cells are each spread over shards that share nothing.

use std::sync::Arc;

use api::{Audit, Committed, Position, Scene};
use rules::{Event, Slot};
use wire::{ActionId, CellId, ChunkRef, Version};

use crate::at::{At, Who};
use crate::player::Scope;
use crate::tally::fingerprint;

/// What one client learned about one cell, or what the lab did.
pub(crate) struct ToCell {
    pub cell: CellId,
    pub who: Who,
    pub at: At,
    pub news: CellNews,
}

pub(crate) enum CellNews {
    /// The player is a watcher from now on, and has seen this far.
    Enters(Version),
    /// The player's avatar departed with this event.
    Departs(Version),
    /// The player has been shown another cell.
    MovesOn,
    /// The player's peer is gone.
    Stops,
    Events(Arc<[Committed]>),
    Scene {
        scene: Box<Scene>,
        asked: At,
        subscribed: bool,
    },
    Saved(Box<Saved>),
    CoordinatorVanished,
    Seeded(Vec<ChunkRef>),
    Audited(Box<Audit>),
}

pub(crate) struct Saved {
    pub id: ActionId,
    pub version: Version,
    pub sent: At,
    pub due: At,
    /// The figures for which its sightings are to be timed.
    pub scope: Scope,
}

/// An event about a player, found by replaying a cell's history.
pub(crate) struct ToPlayer {
    pub who: Who,
    /// When anybody first saw it.
    pub at: At,
    pub position: Position,
    pub slot: Option<Slot>,
    /// This player's action, if the event answers one.
    pub action: Option<ActionId>,
    pub event: Event,
}

/// One shard's letters, sorted by the shard that they are for.
pub(crate) struct Post<T>(Vec<Vec<T>>);

impl<T> Post<T> {
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| Vec::new()).collect())
    }

    pub fn send(&mut self, address: u64, letter: T) {
        let shard = shard_of(address, self.0.len());
        self.0[shard].push(letter);
    }

    pub fn letters(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }

    pub fn into_bundles(self) -> Vec<Vec<T>> {
        self.0
    }

    /// For each shard, its bundle from each sender, in the senders' order.
    pub fn deliver(posts: Vec<Self>, shards: usize) -> Vec<Vec<Vec<T>>> {
        let mut inboxes: Vec<Vec<Vec<T>>> = (0..shards).map(|_| Vec::new()).collect();
        for post in posts {
            inboxes.iter_mut().zip(post.0).for_each(|(inbox, bundle)| inbox.push(bundle));
        }
        inboxes
    }
}

impl Post<ToCell> {
    pub fn tell(&mut self, cell: CellId, who: Who, at: At, news: CellNews) {
        self.send(cell.0.into(), ToCell { cell, who, at, news });
    }
}

pub(crate) fn shard_of(address: u64, shards: usize) -> usize {
    (fingerprint(address) % shards as u64) as usize
}
