//! Where there is room to build.

use crate::limits::{MURAL_SIZE, NODE_SIZE};
use crate::{BuildingId, Design, Spot, View};

/// Steps between the sites that are tried: half the width of the smallest building.
const STRIDE: i32 = 2;

impl View {
    /// Whether a building at `at` would be on land and touch nothing, once the one that is `leaving` has gone.
    pub fn is_clear(&self, design: Design, at: Spot, leaving: Option<BuildingId>) -> bool {
        let staying = self.buildings.iter().filter(|building| Some(building.id) != leaving);
        let buildings = staying.map(|building| (building.at, self.catalog.design(building.design).size));
        let mut taken = buildings
            .chain(self.nodes.iter().filter(|it| !it.is_creature()).map(|node| (node.at, NODE_SIZE)))
            .chain([(Spot::MURAL, MURAL_SIZE)]);
        let own = i32::from(self.catalog.design(design).size);
        self.shape.is_land(at) && taken.all(|(other, size)| at.distance(other) >= i32::from(size) + own)
    }

    /// A clear site at `near`, or else the nearest on the smallest square around it that has one.
    pub(crate) fn site_near(&self, design: Design, near: Spot, leaving: Option<BuildingId>) -> Option<Spot> {
        (0..=256 / STRIDE).find_map(|reach| {
            let square = (-reach..=reach).flat_map(|n| [(n, -reach), (reach, n), (n, reach), (-reach, n)]);
            let sites = square.map(|(dx, dy)| near.shifted(dx * STRIDE, dy * STRIDE));
            sites.filter(|site| self.is_clear(design, *site, leaving)).min_by_key(|site| site.distance(near))
        })
    }
}
