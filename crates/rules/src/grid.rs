//! The archipelago: which cells border which, and their biomes.
//!
//! The map is drawn by clients too, so all arithmetic here is on 32 bits, as JavaScript's `Math.imul` and `>>>` are.

use game::{Direction, Grid};
use wire::{CellId, World};

use crate::Biome;

/// Cells along the side of a patch of one biome: a region to live in, with another a short walk away.
const PATCH: u32 = 3;

/// The cell across a border. The world does not wrap, and its last row may be short.
pub fn neighbour(world: &World, cell: CellId, direction: Direction) -> Option<CellId> {
    Grid::of(world).neighbour(cell, direction)
}

/// What sailing from one cell to another costs in wind.
pub fn leagues(world: &World, from: CellId, to: CellId) -> u32 {
    Grid::of(world).distance(from, to)
}

/// The island on which the world was founded, and on which the Skyspire stands.
pub fn hearth(world: &World) -> CellId {
    Grid::of(world).middle()
}

/// Biomes lie in square patches with ragged edges. Only the seed's low 32 bits count.
pub fn biome_of(seed: u64, width: u32, cell: CellId) -> Biome {
    let (seed, width) = (seed as u32, width.max(1));
    let ragged = mix(seed, cell.0);
    let x = (cell.0 % width).wrapping_add(ragged & 1) / PATCH;
    let y = (cell.0 / width).wrapping_add((ragged >> 1) & 1) / PATCH;
    // Like a chessboard's squares, patches draw in turn from the even and the odd biomes, so neighbours differ.
    let (count, parity) = (Biome::all().len() as u32, (x ^ y) & 1);
    let choices = (count + 1 - parity) / 2;
    Biome((mix(mix(!seed, x), y) % choices * 2 + parity) as u8)
}

/// Scrambles two numbers into one.
pub(crate) fn mix(a: u32, b: u32) -> u32 {
    let mut x = a ^ b.wrapping_add(1).wrapping_mul(0x9e37_79b1);
    x = (x ^ (x >> 16)).wrapping_mul(0x85eb_ca6b);
    x = (x ^ (x >> 13)).wrapping_mul(0xc2b2_ae35);
    x ^ (x >> 16)
}
