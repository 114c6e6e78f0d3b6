//! The space in which peers and cells lie.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wire::{CellId, Hash, PeerId, World};

/// A place in the overlay. It orders peers and does not identify them, so 64 bits are plenty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub(crate) u64);

/// The XOR of two keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Distance(pub u64);

impl Key {
    /// A hash, so that a peer can choose its place only by trying key after key.
    pub fn of_peer(peer: PeerId) -> Self {
        Self(Hash::of(&peer.0).short())
    }

    pub fn of_cell(world: &World, cell: CellId) -> Self {
        let mut name = [0; 36];
        name[..32].copy_from_slice(&world.secret);
        name[32..].copy_from_slice(&cell.0.to_le_bytes());
        Self(Hash::of(&name).short())
    }

    pub fn distance(self, other: Self) -> Distance {
        Distance(self.0 ^ other.0)
    }

    pub fn at(self, distance: Distance) -> Self {
        Self(self.0 ^ distance.0)
    }
}

/// Each of Kademlia's buckets is cut into `2^SLOT_BITS` slots for one contact each. Contacts that are spread evenly
/// gain more with each hop than as many at random.
const SLOT_BITS: u32 = 3;

/// The distances that agree in their highest set bit and the [`SLOT_BITS`] after it. It is named by the least of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(pub Distance);

impl Distance {
    /// How many leading bits the two keys share.
    pub(crate) fn depth(self) -> u32 {
        self.0.leading_zeros()
    }

    pub(crate) fn slot(self) -> Slot {
        Slot(Self(self.0 & !self.spread()))
    }

    /// The bits in which the distances of one slot differ.
    fn spread(self) -> u64 {
        u64::MAX.checked_shr(self.depth() + 1 + SLOT_BITS).unwrap_or(0)
    }
}

impl Slot {
    /// Every slot that lies wholly beyond `distance`, nearest first.
    pub fn beyond(distance: Distance) -> impl Iterator<Item = Self> {
        let next = |slot: &Self| (slot.0.0 | slot.0.spread()).checked_add(1).map(|least| Self(Distance(least)));
        std::iter::successors(next(&distance.slot()), next)
    }

    /// The keys that lie in this slot of the table of `owner`.
    pub fn keys(self, owner: Key) -> RangeInclusive<Key> {
        let (inside, spread) = (owner.at(self.0).0, self.0.spread());
        Key(inside & !spread)..=Key(inside | spread)
    }
}
