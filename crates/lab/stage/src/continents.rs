//! Which regions share a continent, and which band of the map is each continent's. No peer is told either.

use std::ops::Range;

use crate::Scenario;

#[derive(Clone, Debug, PartialEq)]
pub struct Continent {
    pub name: String,
    /// Of all peers. The continents' shares add up to 1.
    pub share: f64,
    /// Cells are numbered row by row, so these numbers are a band across the map. In a tiny world it may be empty.
    pub band: Range<u32>,
}

/// In the order in which the scenario first names them, which is also from north to south.
#[derive(Clone, Debug)]
pub struct Continents {
    all: Vec<Continent>,
    /// By region: an index into `all`.
    of_region: Vec<usize>,
}

impl Continents {
    pub fn new(scenario: &Scenario) -> Self {
        let regions = &scenario.network.regions;
        let total: f64 = regions.iter().map(|region| region.share).sum();
        let (mut all, mut of_region) = (Vec::<Continent>::new(), Vec::new());
        for region in regions {
            let name = region.continent();
            let index = all.iter().position(|known| known.name == name).unwrap_or_else(|| {
                all.push(Continent { name: name.into(), share: 0.0, band: 0..0 });
                all.len() - 1
            });
            all[index].share += region.share / total;
            of_region.push(index);
        }
        let (mut start, mut so_far) = (0, 0.0);
        for continent in &mut all {
            so_far += continent.share;
            continent.band = start..(so_far * f64::from(scenario.cells())).round() as u32;
            start = continent.band.end;
        }
        Self { all, of_region }
    }

    pub fn all(&self) -> &[Continent] {
        &self.all
    }

    /// An index into [`all`](Self::all).
    pub fn of_region(&self, region: usize) -> usize {
        self.of_region[region]
    }
}
