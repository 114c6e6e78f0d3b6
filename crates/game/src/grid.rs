//! Which cells border which.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, World};

/// North is towards row 0, and west towards column 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    North,
    East,
    South,
    West,
}

impl Direction {
    pub const ALL: [Self; 4] = [Self::North, Self::East, Self::South, Self::West];
}

/// The shape of a world, without its secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    width: u32,
    cells: u32,
}

impl Grid {
    pub fn of(world: &World) -> Self {
        Self { width: world.width, cells: world.cells }
    }

    pub fn contains(self, cell: CellId) -> bool {
        cell.0 < self.cells
    }

    /// How many borders lie between two cells.
    pub fn distance(self, from: CellId, to: CellId) -> u32 {
        let width = self.width.max(1);
        (from.0 % width).abs_diff(to.0 % width) + (from.0 / width).abs_diff(to.0 / width)
    }

    /// Where a founder starts.
    pub fn middle(self) -> CellId {
        CellId((self.cells / self.width / 2 * self.width + self.width / 2).min(self.cells - 1))
    }

    /// The cell across a border. The world does not wrap, and its last row may be short.
    pub fn neighbour(self, cell: CellId, direction: Direction) -> Option<CellId> {
        let column = cell.0.checked_rem(self.width)?;
        let next = match direction {
            Direction::North => cell.0.checked_sub(self.width),
            Direction::South => cell.0.checked_add(self.width),
            Direction::West => cell.0.checked_sub(1).filter(|_| column > 0),
            Direction::East => cell.0.checked_add(1).filter(|_| column + 1 < self.width),
        };
        next.map(CellId).filter(|next| self.contains(cell) && self.contains(*next))
    }
}
