//! The ground of one cell: spots, walks between them, and the nodes that things are gathered from.
//!
//! Walks and nodes change with time and yet need no event, because both are stored as functions of the tick.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Tick, World};

use crate::grid::mix;
use crate::limits::{DAY_TICKS, NIGHT_TICKS, REGROW_TICKS, ROAM_STEPS, ROAM_TICKS, WALK_SPEED, YIELD_PER_AVATAR};
use crate::{Biome, Hours, Kind, Shape};

/// A place in a cell, in steps east and south. The land lies around (128, 128), as its [`Shape`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Spot {
    pub x: u8,
    pub y: u8,
}

impl Spot {
    pub const CENTRE: Self = Self { x: 128, y: 128 };
    /// Beside the square in the middle.
    pub const MURAL: Self = Self { x: 110, y: 106 };
    /// Across the trail from the mural, on the one island that has it.
    pub const SPIRE: Self = Self { x: 146, y: 110 };

    /// In whole steps, rounded down.
    pub fn distance(self, other: Self) -> i32 {
        let (dx, dy) = (i32::from(self.x.abs_diff(other.x)), i32::from(self.y.abs_diff(other.y)));
        (dx * dx + dy * dy).isqrt()
    }

    /// `part` out of `whole` of the way to `goal`, rounded towards `self`.
    pub(crate) fn towards(self, goal: Self, part: i32, whole: i32) -> Self {
        let along = |from: u8, to: u8| (i32::from(from) + (i32::from(to) - i32::from(from)) * part / whole) as u8;
        Self { x: along(self.x, goal.x), y: along(self.y, goal.y) }
    }

    pub(crate) fn shifted(self, dx: i32, dy: i32) -> Self {
        let shift = |at: u8, by: i32| (i32::from(at) + by).clamp(0, 255) as u8;
        Self { x: shift(self.x, dx), y: shift(self.y, dy) }
    }

    /// A spot at most `reach` steps away along each axis, chosen by `luck`.
    pub fn near(self, reach: u8, luck: u32) -> Self {
        let offset = |luck: u32| (luck % (2 * u32::from(reach) + 1)) as i32 - i32::from(reach);
        self.shifted(offset(luck), offset(luck >> 16))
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
    pub fn ends(&self) -> Tick {
        Tick(self.since.0.saturating_add((self.from.distance(self.to) as u64).div_ceil(WALK_SPEED)))
    }

    pub fn at(&self, tick: Tick) -> Spot {
        let walked = tick.0.saturating_sub(self.since.0).saturating_mul(WALK_SPEED);
        let length = self.from.distance(self.to);
        if walked >= length as u64 { self.to } else { self.from.towards(self.to, walked as i32, length) }
    }
}

/// A node's position in [`View::nodes`](crate::View::nodes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct NodeId(pub u8);

/// Each island keeps its own hours, from the morning on which it was first entered.
pub fn is_night(tick: Tick) -> bool {
    tick.0 % DAY_TICKS >= DAY_TICKS - NIGHT_TICKS
}

/// Somewhere that one kind of resource grows, or the haunt of a creature that sheds it.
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
    pub fn is_creature(&self) -> bool {
        self.kind.info().creature.is_some()
    }

    /// Where it is to be gathered at `tick`. A creature moves on now and then, and hides outside its hours.
    pub fn spot(&self, shape: Shape, tick: Tick) -> Option<Spot> {
        let Some(creature) = &self.kind.info().creature else { return Some(self.at) };
        let luck = mix(u32::from(self.at.x) << 8 | u32::from(self.at.y), (tick.0 / ROAM_TICKS) as u32);
        (is_night(tick) == (creature.hours == Hours::Night)).then(|| shape.ashore(self.at.near(ROAM_STEPS, luck)))
    }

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

    /// An island's nodes: a loose ring, clear of the centre and of the four landings. Outside a sandbox there is also a
    /// vein, far out, and the creatures.
    pub(crate) fn generate(world: &World, cell: CellId, biome: Biome, shape: Shape) -> Vec<Self> {
        const RING: [(i32, i32); 8] =
            [(38, -92), (92, -38), (92, 38), (38, 92), (-38, 92), (-92, 38), (-92, -38), (-38, -92)];
        const CORNERS: [(i32, i32); 4] = [(71, -71), (71, 71), (-71, 71), (-71, -71)];
        let luck = mix(mix(world.seed as u32, (world.seed >> 32) as u32), cell.0);
        let node = |kind: Kind, (dx, dy): (i32, i32), percent: i32| {
            let far = shape.reach(dx, dy) * percent;
            Self { kind, at: Spot::CENTRE.shifted(dx * far / 10_000, dy * far / 10_000), full_at: 0 }
        };
        let kinds = biome.info().resources.iter().cycle().skip(luck as usize % RING.len());
        let ring = (0..).zip(RING).zip(kinds).map(|((n, way), kind)| node(*kind, way, 54 + (mix(luck, n) % 20) as i32));
        let creatures = Kind::all().filter(|kind| kind.info().creature.is_some()).map(|kind| (kind, 45));
        let rare = std::iter::once((biome.info().vein, 88)).chain(creatures).filter(|_| !world.sandbox);
        let corners = CORNERS.into_iter().cycle().skip((luck >> 8) as usize % CORNERS.len());
        ring.chain(rare.zip(corners).map(|((kind, percent), way)| node(kind, way, percent))).collect()
    }
}
