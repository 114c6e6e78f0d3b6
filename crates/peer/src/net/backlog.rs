//! Which neighbours have lately had no room for another copy. At night a coordinator may have a hundred groups that wait for
//! the same few, and one answer serves for them all.
//!
//! And whether many peers have just died together. Repairs that can wait are then spread out: see `journal/storms.md`.

use std::time::Duration;

use overlay::Key;
use wire::{CellId, PeerId, Time};

use super::Net;

/// A busy peer is still asked by each of its thirty neighbours this often, which is far oftener than it finishes a copy.
const HEEDED_FOR: Duration = Duration::from_secs(2);
/// Every group that waits asks again within this long.
const OVER_AFTER: Duration = Duration::from_secs(10);
/// Ordinary churn seldom takes two of a peer's partners within this time.
const TOGETHER: Duration = Duration::from_secs(3);
/// Of those who die together, the second is noticed within this time of the first.
const ALL_NOTICED: Duration = Duration::from_secs(1);
/// When a twentieth of the peers die, their seats cost each of the rest about as many packets as it sends in this time.
const SPREAD_OVER: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Backlog {
    refusals: Vec<Refusal>,
    /// When the last two partners were found down, the earlier first.
    deaths: [Option<Time>; 2],
}

struct Refusal {
    peer: PeerId,
    /// It had no room for a copy with so many ahead of it, and so has none for a less urgent one.
    ahead: usize,
    at: Time,
}

impl Net {
    /// When a group that has lacked only one member `since` then should seek another.
    pub fn repair_at(&self, cell: CellId, since: Time) -> Time {
        let [is_one_of_many, is_a_death] = self.backlog.deaths.map(|it| it.is_some_and(|at| since - at < TOGETHER));
        if !self.is_large_world() {
            since
        } else if is_one_of_many || self.links.is_starved(self.now) {
            since + SPREAD_OVER * (self.key(cell).distance(Key::of_peer(self.me.id)).0 % 1000) as u32 / 1000
        } else {
            since + ALL_NOTICED * u32::from(is_a_death)
        }
    }
}

impl Backlog {
    pub fn note_death(&mut self, now: Time) {
        self.deaths = [self.deaths[1], Some(now)];
    }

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

    /// Whether copies are waiting for room.
    pub fn exists(&self, now: Time) -> bool {
        self.refusals.last().is_some_and(|last| now - last.at < OVER_AFTER)
    }
}
