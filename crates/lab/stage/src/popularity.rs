//! Where players like to be.

use wire::{CellId, Rng};

use crate::Scenario;
use crate::continents::Continent;

/// The cells in order of popularity, which falls as a power of the rank (Zipf's law).
pub struct Popularity {
    anywhere: Ranking,
    /// By continent.
    bands: Vec<Ranking>,
}

#[derive(Default)]
struct Ranking {
    cells: Vec<CellId>,
    /// The weights of all cells up to each.
    running_total: Vec<f64>,
}

impl Ranking {
    fn total(&self) -> f64 {
        self.running_total.last().copied().unwrap_or(0.0)
    }

    fn push(&mut self, cell: CellId, weight: f64) {
        self.running_total.push(self.total() + weight);
        self.cells.push(cell);
    }
}

impl Popularity {
    pub(crate) fn new(scenario: &Scenario, continents: &[Continent], rng: &mut Rng) -> Self {
        let mut shuffled: Vec<_> = (0..scenario.cells()).map(CellId).collect();
        rng.shuffle(&mut shuffled);
        let weights = (1..=scenario.cells()).map(|rank| f64::from(rank).powf(-scenario.players.zipf));
        if scenario.players.affinity > 0.0 {
            return Self::dealt(&shuffled, weights, continents);
        }
        let mut anywhere = Ranking::default();
        shuffled.into_iter().zip(weights).for_each(|(cell, weight)| anywhere.push(cell, weight));
        Self { anywhere, bands: Vec::new() }
    }

    /// Gives each rank to the band that has least of its share of the weight. A band that chance had given too few
    /// popular cells would crowd its own players into them, and Zipf's law would no longer hold.
    fn dealt(shuffled: &[CellId], weights: impl Iterator<Item = f64>, continents: &[Continent]) -> Self {
        let cells_of = |it: &Continent| Vec::from_iter(shuffled.iter().filter(|cell| it.band.contains(&cell.0)).rev());
        let mut left: Vec<_> = continents.iter().map(cells_of).collect();
        let mut bands: Vec<_> = continents.iter().map(|_| Ranking::default()).collect();
        let mut anywhere = Ranking::default();
        for weight in weights {
            let fullness = |band: &usize| (bands[*band].total() + weight) / continents[*band].share;
            let open = (0..continents.len()).filter(|band| !left[*band].is_empty());
            let band = open.min_by(|a, b| fullness(a).total_cmp(&fullness(b))).expect("the bands cover the map");
            let cell = *left[band].pop().expect("it has a cell left");
            bands[band].push(cell, weight);
            anywhere.push(cell, weight);
        }
        Self { anywhere, bands }
    }

    /// The most popular first.
    pub fn ranked(&self) -> &[CellId] {
        &self.anywhere.cells
    }

    /// A cell in this continent's band. Without a continent, or if its band is empty, a cell anywhere.
    pub(crate) fn draw(&self, continent: Option<usize>, rng: &mut Rng) -> CellId {
        let band = continent.and_then(|continent| self.bands.get(continent)).filter(|band| !band.cells.is_empty());
        let ranking = band.unwrap_or(&self.anywhere);
        let point = rng.f64() * ranking.total();
        ranking.cells[ranking.running_total.partition_point(|total| *total < point)]
    }
}

#[cfg(test)]
mod tests {
    use crate::{Overrides, PeerNo, Population, Scenario};

    /// North has two regions, and three quarters of the peers.
    fn two_continents(more: &str) -> Population {
        let regions = "network.regions = [{ name = 'a', continent = 'north', share = 2 }, { name = 'south', share = 1 }, \
                       { name = 'b', continent = 'north', share = 1 }]";
        Population::new(&Scenario::parse(&format!("{regions}\n{more}"), Overrides::default()).unwrap())
    }

    #[test]
    fn the_busiest_cells_of_40000_players_hold_about_315_195_and_145_whatever_the_affinity() {
        for population in [Population::new(&Scenario::default()), two_continents("players.affinity = 1")] {
            let haunts = Vec::from_iter((0..2_000_000).map(|peer| population.haunt(PeerNo(peer))));
            for (cell, expected) in population.popularity().ranked().iter().zip([315, 195, 145]) {
                let players = haunts.iter().filter(|haunt| *haunt == cell).count() / 50;
                assert!(players.abs_diff(expected) < expected / 20, "{players} players, not {expected}");
            }
        }
    }

    #[test]
    fn a_steep_law_holds_too_though_one_cell_is_worth_more_than_a_whole_band() {
        for seed in 0..10 {
            let population = two_continents(&format!("seed = {seed}\nplayers = {{ affinity = 1, zipf = 1.5 }}"));
            let first = population.popularity().ranked()[0];
            let players = population.first().filter(|peer| population.haunt(*peer) == first).count();
            // One over zeta of 1.5.
            assert!((players as f64 / 40_000.0 - 0.383).abs() < 0.01, "{players}");
        }
    }

    #[test]
    fn the_affinitys_share_of_players_haunt_their_own_band_and_the_rest_any() {
        for affinity in [0.0, 0.8, 1.0] {
            let population = two_continents(&format!("players.affinity = {affinity}"));
            let bands = Vec::from_iter(population.continents().all().iter().map(|it| it.band.clone()));
            assert_eq!(bands, [0..150_000, 150_000..200_000]);
            let at_home = |peer: &PeerNo| population.continent(*peer).band.contains(&population.haunt(*peer).0);
            let share = population.first().filter(at_home).count() as f64 / 40_000.0;
            let by_chance = 0.75 * 0.75 + 0.25 * 0.25;
            assert!((share - affinity - (1.0 - affinity) * by_chance).abs() < 0.01, "{affinity}: {share}");
        }
    }

    #[test]
    fn a_continent_that_is_too_small_for_a_cell_plays_anywhere() {
        let population = two_continents("players.affinity = 1\npeers.online = 50\nworld.cells_per_peer = 0.02");
        assert!(population.first().any(|peer| population.continent(peer).band.is_empty()));
        assert!(population.first().all(|peer| population.haunt(peer).0 == 0));
    }
}
