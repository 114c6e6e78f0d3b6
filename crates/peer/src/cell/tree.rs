//! The fixed relations between cells and players: who creates whom, who thaws whom, and where an avatar is at home.

use std::ops::Range;

use wire::{CellId, Hash, PlayerId, World};

/// Born with the world.
pub const ROOT: CellId = CellId(0);

/// Wide, so that no cell of 200,000 is more than two births from the root. A child costs its parent three bytes.
const CHILDREN: u32 = 512;

/// The cell that gives birth to this one. The root has none.
pub fn parent(cell: CellId) -> Option<CellId> {
    cell.0.checked_sub(1).map(|n| CellId(n / CHILDREN))
}

/// The births that lead to this cell, its own first, each as a parent and its child.
pub(crate) fn births(cell: CellId) -> impl Iterator<Item = (CellId, CellId)> {
    std::iter::successors(Some(cell), |&it| parent(it)).filter_map(|child| Some((parent(child)?, child)))
}

/// How many cells have children.
pub(crate) fn parents(world: &World) -> u32 {
    world.cells.saturating_sub(1).div_ceil(CHILDREN)
}

pub(crate) fn children(world: &World, cell: CellId) -> Range<u32> {
    let first = cell.0.saturating_mul(CHILDREN).saturating_add(1);
    first.min(world.cells)..first.saturating_add(CHILDREN).min(world.cells)
}

/// Two of them may be frozen with their ward.
const CUSTODIANS: usize = 3;

/// The cells that may thaw this one, in the order in which they are asked: its parent, and so on up. The root is in the
/// care of the cell where the world's founder starts. So the line is a ring, and any cell of it that is alive thaws the rest.
///
/// Every step of a thaw is taken only with a cell of this line.
pub fn custodians(world: &World, cell: CellId) -> Vec<CellId> {
    let mut line = Vec::new();
    let mut next = cell;
    while line.len() < CUSTODIANS && world.contains(cell) {
        next = parent(next).unwrap_or(middle(world));
        if line.contains(&next) {
            break;
        }
        line.push(next);
    }
    line.retain(|&custodian| custodian != cell);
    line
}

/// Whether `ward` is a custodian of its own `custodian`, so that each is in the other's care.
pub(crate) fn is_in_a_ring(world: &World, ward: CellId, custodian: CellId) -> bool {
    custodians(world, custodian).contains(&ward)
}

/// The cell that makes a player's avatar, and can always lead to it.
pub fn home_of(world: &World, player: PlayerId) -> CellId {
    CellId((Hash::of(&player.0).short() % u64::from(world.cells)) as u32)
}

/// Where a founder starts: the middle of the map.
pub(crate) fn middle(world: &World) -> CellId {
    game::Grid::of(world).middle()
}
