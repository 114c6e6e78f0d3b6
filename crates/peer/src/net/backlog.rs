//! Which neighbours have lately had no room for another copy. At night a coordinator may have a hundred groups that wait for
//! the same few, and one answer serves for them all.

use std::time::Duration;

use wire::{PeerId, Time};

/// A busy peer is still asked by each of its thirty neighbours this often, which is far oftener than it finishes a copy.
const HEEDED_FOR: Duration = Duration::from_secs(2);
/// Every group that waits asks again within this long.
const OVER_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Backlog {
    refusals: Vec<Refusal>,
}

struct Refusal {
    peer: PeerId,
    /// It had no room for a copy with so many ahead of it, and so has none for a less urgent one.
    ahead: usize,
    at: Time,
}

impl Backlog {
    pub fn note(&mut self, now: Time, peer: PeerId, ahead: usize) {
        if self.is_busy(now, peer, ahead) {
            return;
        }
        self.refusals.retain(|old| old.peer != peer && now - old.at < OVER_AFTER);
        self.refusals.push(Refusal { peer, ahead, at: now });
    }

    pub fn is_busy(&self, now: Time, peer: PeerId, ahead: usize) -> bool {
        self.refusals.iter().any(|it| it.peer == peer && it.ahead <= ahead && now - it.at < HEEDED_FOR)
    }

    /// Whether it has refused lately, even if it is due to be asked again.
    pub fn was_busy(&self, now: Time, peer: PeerId) -> bool {
        self.refusals.iter().any(|it| it.peer == peer && now - it.at < OVER_AFTER)
    }

    /// Whether copies are waiting for room.
    pub fn exists(&self, now: Time) -> bool {
        self.refusals.last().is_some_and(|last| now - last.at < OVER_AFTER)
    }
}
