//! The lie of the land: hills, lakes and colours, which players shape with a brush. It is most of a well-used island.
//!
//! The ground is 1,024 grains square, in 256 patches. Each patch that was ever shaped is one chunk, and a short list of the
//! dabs that have landed on it since. So a stroke is a few bytes for every watcher, and needs no chunk at hand: a newcomer
//! can act, and even shape the ground, before any has come.
//!
//! The rules never read a chunk. When a list has grown long, a player *settles* the patch with an action that carries its
//! old contents. The rules check those against their name, apply the dabs, and store the result in its place.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{Bytes, ChunkRef};

use crate::decide::{fits, require};
use crate::grid::mix;
use crate::limits::{GRAINS_A_STEP, MAX_BRUSH, MAX_DABS, MAX_UNSETTLED, PATCH_STEPS, SETTLE_AT};
use crate::{Breach, Slot, Spot, View, logbook};

/// Grains along the side of a patch.
const SIDE: i32 = PATCH_STEPS * GRAINS_A_STEP;
const ACROSS: i32 = 256 / PATCH_STEPS;
/// Row by row, each grain is its height in two bytes, low first, and then its colour. Untouched ground is all zeros.
pub const PATCH_BYTES: usize = (SIDE * SIDE * 3) as usize;

/// Counted row by row from the north-west, 16 to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS)]
pub struct PatchId(pub u8);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Patch {
    pub id: PatchId,
    /// Null until it is first settled.
    pub chunk: Option<ChunkRef>,
    /// Oldest first.
    pub dabs: Vec<Dab>,
}

/// The first three change heights. Each of the rest lays a colour, whose number is its place among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Brush {
    Raise,
    Dig,
    Level,
    Wild,
    Sand,
    Moss,
    Heather,
    Clay,
    Snow,
}

impl Brush {
    pub const ALL: [Self; 9] = {
        use Brush::*;
        [Raise, Dig, Level, Wild, Sand, Moss, Heather, Clay, Snow]
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Dab {
    pub brush: Brush,
    /// Its radius, in steps.
    pub size: u8,
    pub at: Spot,
}

impl PatchId {
    pub fn middle(self) -> Spot {
        let middle = |index: i32| (index * PATCH_STEPS + PATCH_STEPS / 2) as u8;
        Spot { x: middle(i32::from(self.0) % ACROSS), y: middle(i32::from(self.0) / ACROSS) }
    }
}

impl Dab {
    fn patches(self) -> impl Iterator<Item = PatchId> {
        let size = i32::from(self.size);
        let span = move |at: u8| {
            (i32::from(at) - size).max(0) / PATCH_STEPS..=(i32::from(at) + size - 1).min(255) / PATCH_STEPS
        };
        span(self.at.y).flat_map(move |row| span(self.at.x).map(move |column| PatchId((row * ACROSS + column) as u8)))
    }

    fn apply(self, patch: PatchId, grains: &mut [u8]) {
        let (left, top) = (i32::from(patch.0) % ACROSS * SIDE, i32::from(patch.0) / ACROSS * SIDE);
        let [mid_x, mid_y, radius] = [self.at.x, self.at.y, self.size].map(|steps| i32::from(steps) * GRAINS_A_STEP);
        for y in top.max(mid_y - radius)..(top + SIDE).min(mid_y + radius) {
            for x in left.max(mid_x - radius)..(left + SIDE).min(mid_x + radius) {
                // 256 in the middle, and nothing at the rim.
                let weight = 256 - ((x - mid_x).pow(2) + (y - mid_y).pow(2)) * 256 / radius.pow(2);
                if weight <= 0 {
                    continue;
                }
                let grain = &mut grains[((y - top) * SIDE + x - left) as usize * 3..][..3];
                let (height, lift) = (i32::from(i16::from_le_bytes([grain[0], grain[1]])), weight * weight / 64);
                let height = match self.brush {
                    Brush::Raise => height + lift,
                    Brush::Dig => height - lift,
                    Brush::Level => height * (1024 - lift) / 1024,
                    colour => {
                        if ((mix(x as u32, y as u32) % 96) as i32) < weight {
                            grain[2] = colour as u8 - Brush::Wild as u8;
                        }
                        height
                    }
                };
                grain[..2].copy_from_slice(&(height.clamp(i16::MIN.into(), i16::MAX.into()) as i16).to_le_bytes());
            }
        }
    }
}

impl Patch {
    /// What its chunk would be with the dabs applied. `old` is the chunk's contents, or empty if it has none.
    pub fn settled(&self, old: &[u8]) -> Bytes {
        let mut grains = old.to_vec();
        grains.resize(PATCH_BYTES, 0);
        self.dabs.iter().for_each(|dab| dab.apply(self.id, &mut grains));
        grains.into()
    }
}

impl View {
    pub fn patch(&self, id: PatchId) -> Option<&Patch> {
        self.terrain.binary_search_by_key(&id, |patch| patch.id).ok().map(|index| &self.terrain[index])
    }

    /// The patch that whoever shapes the ground should settle next, if any. Doing so keeps the view small.
    pub fn unsettled(&self) -> Option<&Patch> {
        let longest = self.terrain.iter().max_by_key(|patch| patch.dabs.len())?;
        (longest.dabs.len() >= SETTLE_AT || self.dabs() >= MAX_UNSETTLED / 2).then_some(longest)
    }

    fn dabs(&self) -> usize {
        self.terrain.iter().map(|patch| patch.dabs.len()).sum()
    }

    pub(crate) fn may_sculpt(&self, who: Slot, size: u8, spots: &[Spot]) -> Result<(), Breach> {
        require(self.lets_change(who), Breach::NotYours)?;
        fits(spots.len(), MAX_DABS).and(fits(size.into(), MAX_BRUSH.into()))?;
        require(spots.iter().all(|spot| self.shape.is_land(*spot)), Breach::EdgeOfWorld)?;
        require(self.dabs() < MAX_UNSETTLED, Breach::Unsettled)
    }

    pub(crate) fn may_settle(&self, who: Slot, id: PatchId) -> Result<&Patch, Breach> {
        require(self.lets_change(who), Breach::NotYours)?;
        self.patch(id).filter(|patch| !patch.dabs.is_empty()).ok_or(Breach::AlreadySettled)
    }

    /// The new contents of a patch, if `old` are its present ones.
    pub(crate) fn settle(&self, who: Slot, id: PatchId, old: &Bytes) -> Result<Bytes, Breach> {
        let patch = self.may_settle(who, id)?;
        require(patch.chunk == (!old.is_empty()).then(|| logbook::name_of(old)), Breach::AlreadySettled)?;
        Ok(patch.settled(old))
    }

    pub(crate) fn dab(&mut self, dab: Dab) {
        dab.patches().for_each(|id| self.patch_mut(id).dabs.push(dab));
    }

    pub(crate) fn patch_mut(&mut self, id: PatchId) -> &mut Patch {
        let index = self.terrain.binary_search_by_key(&id, |patch| patch.id).unwrap_or_else(|index| {
            self.terrain.insert(index, Patch { id, chunk: None, dabs: Vec::new() });
            index
        });
        &mut self.terrain[index]
    }
}
