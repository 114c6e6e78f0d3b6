//! Chunks that nobody seems to have.
//!
//! A cell is replicated without them, since otherwise one bad page would leave all the rest with the voters that it has. They
//! stay named and pinned, and are asked for again from time to time: a holder may be away, or a file only locked.
//! Any peer of the world may have one, so each try also goes to those around another key, drawn at random.

use std::collections::BTreeMap;
use std::time::Duration;

use overlay::{Distance, Key};
use wire::{CellId, Contact, Hash, Time};

use crate::net::{Net, Quest};
use crate::sizes::{NEIGHBOURHOOD, SMALL_WORLD};

const TRY_AGAIN: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Losses {
    /// With when each was last given up.
    by_cell: BTreeMap<CellId, BTreeMap<Hash, Time>>,
    /// One lookup serves all cells, so that many losses cost no more lookups than one.
    strangers: Vec<Contact>,
    look_up_at: Time,
}

impl Losses {
    pub(super) fn note(&mut self, now: Time, cell: CellId, hash: Hash) {
        if self.by_cell.entry(cell).or_default().insert(hash, now).is_none() {
            tracing::warn!("no host of cell {cell} that is online has its chunk {hash}");
        }
    }

    pub(super) fn retain(&mut self, is_missed: impl Fn(&Hash) -> bool) {
        self.by_cell.retain(|_, lost| {
            lost.retain(|hash, _| is_missed(hash));
            !lost.is_empty()
        });
    }

    pub(super) fn has(&self, cell: CellId, hash: Hash) -> bool {
        self.by_cell.get(&cell).is_some_and(|lost| lost.contains_key(&hash))
    }

    /// Whether it is too soon to ask for it again.
    pub(super) fn is_fresh(&self, now: Time, cell: CellId, hash: Hash) -> bool {
        self.by_cell.get(&cell).and_then(|lost| lost.get(&hash)).is_some_and(|&since| now - since < TRY_AGAIN)
    }

    /// Those that it is time to ask for again.
    pub fn due(&self, now: Time, cell: CellId) -> Vec<Hash> {
        let lost = self.by_cell.get(&cell).into_iter().flat_map(|lost| lost.keys().copied());
        lost.filter(|&hash| !self.is_fresh(now, cell, hash)).collect()
    }

    /// Whom to ask beside the cell's members, who have lacked a chunk before: a former member may have it, or a friend with a
    /// copy of the world.
    pub fn whom_else_to_ask(&mut self, net: &mut Net, cell: CellId) -> Vec<Contact> {
        if !net.is_small_world() && net.now >= self.look_up_at {
            self.look_up_at = net.now + TRY_AGAIN;
            let anywhere = Key::of_peer(net.me.id).at(Distance(net.rng.u64(..)));
            net.look_up(Quest::Strangers(anywhere));
        }
        let near = net.overlay.closest(net.key(cell), SMALL_WORLD);
        let far = self.strangers.iter().filter(|it| near.iter().all(|other| other.id != it.id));
        near.iter().chain(far).copied().collect()
    }

    pub fn on_strangers(&mut self, found: Vec<Contact>) {
        self.strangers = found;
        self.strangers.truncate(NEIGHBOURHOOD);
    }

    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.by_cell.keys().copied()
    }
}
