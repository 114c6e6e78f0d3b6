//! The outline of an island.
//!
//! It is a distance from the centre in each direction: a mean, and five waves. All arithmetic is on whole numbers, since
//! replicas and clients must agree on every spot.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::CellId;

use crate::grid::mix;
use crate::limits::{ISLAND_RADIUS, SHORE_SWING};
use crate::{Direction, Spot};

/// A quarter of a sine wave of 32 steps and height 64.
const SINE: [i32; 9] = [0, 12, 24, 36, 45, 53, 59, 63, 64];

/// Picks one of 65,536 outlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Shape(pub u16);

impl Shape {
    pub fn of(seed: u64, cell: CellId) -> Self {
        Self(mix(seed as u32 ^ 0x5a5a, cell.0) as u16)
    }

    pub fn is_land(self, spot: Spot) -> bool {
        let far = Spot::CENTRE.distance(spot);
        far <= ISLAND_RADIUS - SHORE_SWING || far <= self.reach(i32::from(spot.x) - 128, i32::from(spot.y) - 128)
    }

    /// This spot, or if it is in the open sky, the shore on the way to it.
    pub fn ashore(self, spot: Spot) -> Spot {
        if self.is_land(spot) {
            return spot;
        }
        let (far, reach) = (Spot::CENTRE.distance(spot), self.reach(i32::from(spot.x) - 128, i32::from(spot.y) - 128));
        // Rounding turns the direction a little, to where the shore may be nearer.
        let mut inward = (0..=reach).rev().map(|part| Spot::CENTRE.towards(spot, part, far));
        inward.find(|spot| self.is_land(*spot)).unwrap_or(Spot::CENTRE)
    }

    /// Where travellers step ashore from the neighbour in `direction`, and set off for it.
    pub fn landing(self, direction: Direction) -> Spot {
        let (dx, dy) = match direction {
            Direction::North => (0, -1),
            Direction::East => (1, 0),
            Direction::South => (0, 1),
            Direction::West => (-1, 0),
        };
        let inland = self.reach(dx, dy) - 4;
        Spot::CENTRE.shifted(dx * inland, dy * inland)
    }

    /// Steps from the centre to the shore, in a direction that is not (0, 0).
    pub(crate) fn reach(self, dx: i32, dy: i32) -> i32 {
        // Not quite the angle, but it rises with it, and needs no trigonometry. A full turn is 32 times 64.
        let slope = dy.abs() * 512 / (dx.abs() + dy.abs());
        let half = if dx >= 0 { slope } else { 1024 - slope };
        let turn = if dy >= 0 { half } else { 2048 - half };
        let (point, part) = (turn / 64, turn % 64);
        (self.point(point) * (64 - part) + self.point(point + 1) * part) / 4096
    }

    /// One of the outline's 32 points, in 64ths of a step.
    fn point(self, index: i32) -> i32 {
        let (sizes, phases) = (mix(self.0.into(), 0), mix(self.0.into(), 1));
        let (long, lobed) = ((sizes % 19) as i32, ((sizes >> 8) % 8) as i32);
        let heights = [SHORE_SWING - 25, long, 18 - long, lobed, 7 - lobed];
        let waves = (1..).zip(heights).map(|(count, height)| {
            let step = (count * index + ((phases >> (5 * count)) & 31) as i32) % 32;
            height * SINE[(8 - (step % 16 - 8).abs()) as usize] * if step < 16 { 1 } else { -1 }
        });
        ISLAND_RADIUS * 64 + waves.sum::<i32>()
    }
}
