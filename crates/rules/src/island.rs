//! The ground of one cell: spots, walks between them, and the nodes that things are gathered from.
//!
//! Walks and nodes change with time and yet need no event, because both are stored as functions of the tick.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Tick};

use crate::grid::mix;
use crate::limits::{ISLAND_RADIUS, REGROW_TICKS, WALK_SPEED, YIELD_PER_AVATAR};
use crate::{Biome, Direction, Kind};

/// A place in a cell, in steps east and south. The land is a disc of radius 100 around (128, 128).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Spot {
    pub x: u8,
    pub y: u8,
}

impl Spot {
    pub const CENTRE: Self = Self { x: 128, y: 128 };
    /// On the far verge, beside the trail north.
    pub const MURAL: Self = Self { x: 106, y: 31 };

    /// This spot, or if it is in the open sky, the shore on the way to it.
    pub fn ashore(self) -> Self {
        let (distance, radius) = (Self::CENTRE.distance(self), ISLAND_RADIUS);
        if distance <= radius { self } else { Self::CENTRE.towards(self, radius, distance + 1) }
    }

    /// In whole steps, rounded down.
    pub fn distance(self, other: Self) -> i32 {
        let (dx, dy) = (i32::from(self.x.abs_diff(other.x)), i32::from(self.y.abs_diff(other.y)));
        (dx * dx + dy * dy).isqrt()
    }

    /// `part` out of `whole` of the way to `goal`, rounded towards `self`.
    fn towards(self, goal: Self, part: i32, whole: i32) -> Self {
        let along = |from: u8, to: u8| (i32::from(from) + (i32::from(to) - i32::from(from)) * part / whole) as u8;
        Self { x: along(self.x, goal.x), y: along(self.y, goal.y) }
    }

    pub(crate) fn shifted(self, dx: i32, dy: i32) -> Self {
        let shift = |at: u8, by: i32| (i32::from(at) + by).clamp(0, 255) as u8;
        Self { x: shift(self.x, dx), y: shift(self.y, dy) }.ashore()
    }

    /// A spot at most `reach` steps away along each axis, chosen by `luck`.
    pub fn near(self, reach: u8, luck: u32) -> Self {
        let offset = |luck: u32| (luck % (2 * u32::from(reach) + 1)) as i32 - i32::from(reach);
        self.shifted(offset(luck), offset(luck >> 16))
    }

    /// Where travellers from the neighbour in `direction` step ashore.
    pub(crate) fn landing(direction: Direction) -> Self {
        let inland = ISLAND_RADIUS * 9 / 10;
        match direction {
            Direction::North => Self::CENTRE.shifted(0, -inland),
            Direction::East => Self::CENTRE.shifted(inland, 0),
            Direction::South => Self::CENTRE.shifted(0, inland),
            Direction::West => Self::CENTRE.shifted(-inland, 0),
        }
    }
}

/// A straight walk at a steady pace. An avatar that stands still has finished one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Walk {
    pub from: Spot,
    pub to: Spot,
    pub since: Tick,
}

impl Walk {
    pub fn at(&self, tick: Tick) -> Spot {
        let walked = tick.0.saturating_sub(self.since.0).saturating_mul(WALK_SPEED);
        let length = self.from.distance(self.to);
        if walked >= length as u64 { self.to } else { self.from.towards(self.to, walked as i32, length) }
    }
}

/// A node's position in [`View::nodes`](crate::View::nodes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct NodeId(pub u8);

/// Somewhere that one kind of resource grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Node {
    pub kind: Kind,
    pub at: Spot,
    /// When it will be full again, in thousandths of a tick. Each gathering puts that off.
    #[ts(type = "number")]
    pub full_at: u64,
}

/// Parts of a tick in which regrowth is counted, because in a crowd one item regrows in much less than a tick.
const FINE: u64 = 1000;

impl Node {
    /// How many items it would yield at `tick`, with `present` avatars on the island.
    pub fn stock(&self, tick: Tick, present: u32) -> u64 {
        let missing = self.full_at.saturating_sub(tick.0.saturating_mul(FINE));
        (REGROW_TICKS * FINE).saturating_sub(missing) / Self::regrowth_of_one(present)
    }

    pub(crate) fn deplete(&mut self, tick: Tick, present: u32) {
        self.full_at = self.full_at.max(tick.0.saturating_mul(FINE)).saturating_add(Self::regrowth_of_one(present));
    }

    fn regrowth_of_one(present: u32) -> u64 {
        (REGROW_TICKS * FINE / YIELD_PER_AVATAR / u64::from(present.max(1))).max(1)
    }

    /// An island's nodes: a loose ring, clear of the centre and of the four landings.
    pub(crate) fn generate(seed: u64, cell: CellId, biome: Biome) -> Vec<Self> {
        const RING: [(i32, i32); 8] =
            [(25, -60), (60, -25), (60, 25), (25, 60), (-25, 60), (-60, 25), (-60, -25), (-25, -60)];
        let luck = mix(mix(seed as u32, (seed >> 32) as u32), cell.0);
        let kinds = biome.info().resources.iter().cycle().skip(luck as usize % RING.len());
        let node = |((index, (dx, dy)), kind): ((u32, _), &Kind)| Self {
            kind: *kind,
            at: Spot::CENTRE.shifted(dx, dy).near(12, mix(luck, index)),
            full_at: 0,
        };
        (0..).zip(RING).zip(kinds).map(node).collect()
    }
}
