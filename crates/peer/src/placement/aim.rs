//! Which candidates for a seat are near a cell's players, and when a group is worth moving to them.

use super::nearness::{Focus, OCEAN_MS, Site, is_overseas};
use super::{BEYOND, Candidate, Spread};
use crate::sizes::{GROUP_SIZE, LARGE_WORLD, NEIGHBOURHOOD};

const MAJORITY: usize = GROUP_SIZE / 2 + 1;
/// The seats of load that a millisecond is worth, in a cell that is played in and in one at rest. Most cells are at rest, and
/// those even out the load that the others put on the best placed peers.
const SEATS_A_MS: (u32, u32) = (16, 1);
/// What it counts against a candidate that it is in the outer half of the neighbourhood, where lookups find it later.
const OUTER_MS: u32 = 3;
/// A group moves if that would save each action so much: in a large world, and among few.
const WORTH_A_COPY_MS: (u32, u32) = (8, 50);
/// Nor for less than so many errors of a location. Waits for a processor blur all locations, and the best of thirty blurred ones always
/// seems better than the group. The copies then make the processors busier: `journal/work-for-nothing.md`.
const ERRORS_IN_A_GAIN: u32 = 6;
/// For each such gain more, another recruit copies at the same time.
const WORTH_ANOTHER_MS: u32 = 12;
/// Half a minute more outweighs any usual difference in load or place. Even the longest copy does not outweigh an ocean among few.
const MS_A_SECOND_OF_COPYING: u32 = 4;
const LONGEST_COPY_S: u32 = 60;

/// Where a group should be.
pub struct Aim {
    focus: Focus,
    /// The best coordinator that the cell could have, if it is played in. The voters should be near it too.
    hub: Option<Site>,
    /// Among few, all cells have the same candidates. The best placed would sit in every group, and all would freeze together.
    /// So there only oceans count.
    is_coarse: bool,
}

impl Aim {
    /// For a cell that nobody plays in just now, in a world with so many `online`.
    pub fn at_rest(focus: Focus, online: usize) -> Self {
        Self { focus, hub: None, is_coarse: online < LARGE_WORLD }
    }

    /// `sites` are those of all its members and candidates.
    pub fn at_play(focus: Focus, online: usize, sites: &[Site]) -> Self {
        Self { hub: best_coordinator(&focus, sites).map(|(_, hub)| hub), ..Self::at_rest(focus, online) }
    }

    /// What its place counts against a peer, in seats of load.
    pub fn handicap(&self, site: &Site) -> u32 {
        if self.is_coarse {
            let home = self.hub.map_or_else(|| self.focus.centre(), |hub| hub.vitals.location);
            return 2 * BEYOND * u32::from(is_overseas(home, site.vitals.location));
        }
        let to_players = self.focus.round_trip_ms(site);
        let way_ms = self.hub.map_or(to_players, |hub| (2 * hub.round_trip_ms(site) + to_players) / 3);
        (way_ms + site.sync_ms()) * self.seats_a_ms()
    }

    pub fn weigh<T>(&self, candidate: &mut Candidate<T>, site: &Site) {
        let outer = if self.is_coarse { BEYOND } else { OUTER_MS * self.seats_a_ms() };
        candidate.handicap = self.handicap(site) + outer * u32::from(candidate.rank >= NEIGHBOURHOOD);
    }

    /// A birth knows no loads. In a launch the few old peers are in every routing table, and only they have a location yet, so
    /// they would found every cell in their reach. So a newcomer counts as less than an ocean away, and only an ocean is worth
    /// a founder from outside the neighbourhood.
    pub fn weigh_founder<T>(&self, candidate: &mut Candidate<T>, site: &Site) {
        if self.is_coarse {
            return self.weigh(candidate, site);
        }
        let ocean = OCEAN_MS * self.seats_a_ms();
        let place = if site.vitals.location.is_some() { self.handicap(site) } else { ocean };
        candidate.handicap = place + ocean * u32::from(candidate.rank >= NEIGHBOURHOOD);
    }

    /// What it counts against a recruit, in seats of load, that its copy would take so many seconds.
    pub fn for_copying(&self, seconds: u32) -> u32 {
        seconds.min(LONGEST_COPY_S) * MS_A_SECOND_OF_COPYING * self.seats_a_ms()
    }

    fn seats_a_ms(&self) -> u32 {
        if self.hub.is_some() { SEATS_A_MS.0 } else { SEATS_A_MS.1 }
    }

    /// The outsiders who are worth a copy of the cell now. The `candidates` include the `voters`, and `spread` has no seats yet.
    ///
    /// The group is compared with the best that it could be. One swap at a time would show no gain until a majority had crossed.
    pub fn recruits(&self, spread: Spread, voters: &[Site], mut candidates: Vec<Candidate<Site>>) -> Vec<Site> {
        candidates.iter_mut().for_each(|it| self.weigh(it, &{ it.peer }));
        let best = spread.choose(candidates, MAJORITY);
        let action_ms = |group| best_coordinator(&self.focus, group).map_or(0, |(ms, _)| ms);
        let least = if self.is_coarse { WORTH_A_COPY_MS.1 } else { WORTH_A_COPY_MS.0.max(action_ms(&best) / 16) };
        let least = least.max(ERRORS_IN_A_GAIN * typical_error_ms(voters.iter().chain(&best)));
        let Some(more) = action_ms(voters).checked_sub(action_ms(&best) + least) else { return Vec::new() };
        let outsiders = best.into_iter().filter(|it| voters.iter().all(|voter| voter.id != it.id));
        outsiders.take(1 + (more / WORTH_ANOTHER_MS) as usize).collect()
    }
}

fn typical_error_ms<'a>(sites: impl Iterator<Item = &'a Site>) -> u32 {
    let mut errors = Vec::from_iter(sites.filter_map(|it| it.vitals.location).map(|it| it.error_ms));
    errors.sort_unstable();
    errors.get(errors.len() / 2).copied().unwrap_or(0).into()
}

/// With what an action would take, if the quickest of the others were its voters.
fn best_coordinator(focus: &Focus, sites: &[Site]) -> Option<(u32, Site)> {
    let action_ms =
        |it: &Site| focus.round_trip_ms(it) + it.commit_ms(sites, MAJORITY) + it.calling_ms() + it.sending_ms(1);
    sites.iter().map(|it| (action_ms(it), *it)).min_by_key(|(ms, it)| (*ms, it.id))
}

#[cfg(test)]
mod tests {
    use wire::{CellId, PeerId, Provider, Reach, World};

    use super::*;
    use crate::placement::Domains;
    use crate::placement::nearness::{Location, Vitals};

    const CONTINENTS: [(i16, i16); 3] = [(0, 0), (-120, 0), (-130, 170)];
    const ASIA: usize = 2;

    /// The continents take turns, and each has four providers.
    fn site(n: u8) -> Site {
        let (x, y) = CONTINENTS[usize::from(n % 3)];
        let location = Some(Location { x, y: y + i16::from(n), height: 12, error_ms: 1 });
        let vitals = Vitals { location, reach: Reach::Cone, sync_ms: 3, uplink_kbit: 10_000, ..Vitals::default() };
        Site { id: PeerId([n; 32]), vitals }
    }

    fn sites() -> Vec<Site> {
        (0..32).map(site).collect()
    }

    fn candidates(sites: &[Site]) -> Vec<Candidate<Site>> {
        let candidate = |(rank, it): (usize, &Site)| {
            let provider = Provider::Listed((it.id.0[0] % 12).into());
            Candidate::new(*it, Domains { provider, branches: Vec::new(), location: it.vitals.location }, rank)
        };
        sites.iter().enumerate().map(candidate).collect()
    }

    fn for_an_asian(online: usize, sites: &[Site]) -> Aim {
        Aim::at_play(Focus::on([(Site { id: PeerId([99; 32]), ..site(2) }, 1)].into_iter()).unwrap(), online, sites)
    }

    fn chosen(spread: Spread, aim: &Aim, sites: &[Site]) -> Vec<Site> {
        let mut candidates = candidates(sites);
        candidates.iter_mut().zip(sites).for_each(|(candidate, site)| aim.weigh(candidate, site));
        spread.choose(candidates, GROUP_SIZE)
    }

    fn by_continent(group: &[Site]) -> [usize; 3] {
        [0, 1, 2].map(|continent| group.iter().filter(|it| it.id.0[0] % 3 == continent).count())
    }

    #[test]
    fn seven_voters_are_on_the_players_continent_and_two_elsewhere_in_a_world_of_any_size() {
        for online in [32, 40_000] {
            let group = chosen(Spread::default(), &for_an_asian(online, &sites()), &sites());
            assert_eq!(by_continent(&group)[ASIA], 7, "{online}");
        }
    }

    #[test]
    fn a_birth_takes_newcomers_near_the_key_before_old_peers_farther_out_and_those_before_peers_overseas() {
        let founders = |near: fn(u8) -> Site| {
            let sites = Vec::from_iter((0..16).map(near).chain((16..32).map(|n| Site { id: site(n).id, ..site(2) })));
            let asker = Site { id: PeerId([99; 32]), ..site(2) };
            let aim = Aim::at_rest(Focus::on([(asker, 1)].into_iter()).unwrap(), 2000);
            let mut candidates = candidates(&sites);
            candidates.iter_mut().zip(&sites).for_each(|(candidate, site)| aim.weigh_founder(candidate, site));
            Spread::default().choose(candidates, MAJORITY).iter().filter(|it| it.id.0[0] >= 16).count()
        };
        assert_eq!(founders(|n| Site { vitals: Vitals::default(), ..site(n) }), 0);
        assert_eq!(founders(|n| Site { id: site(n).id, ..site(0) }), MAJORITY);
    }

    #[test]
    fn no_continent_has_the_majority_of_the_root_or_the_middle_cell() {
        let world = World::new([0; 32], 1, 9);
        for cell in [0, 4] {
            let group = chosen(Spread::of(&world, CellId(cell)), &for_an_asian(40_000, &sites()), &sites());
            assert_eq!(by_continent(&group).into_iter().max(), Some(4));
        }
    }

    #[test]
    fn a_slow_disk_or_a_forwarder_costs_the_nearest_their_seats_but_only_in_a_large_world() {
        let mut sites = sites();
        (sites[2].vitals.sync_ms, sites[5].vitals.reach) = (60, Reach::Symmetric);
        let seated = |online| {
            let group = chosen(Spread::default(), &for_an_asian(online, &sites), &sites);
            [2, 5, 8].map(|n| group.iter().any(|it| it.id == sites[n].id))
        };
        assert_eq!((seated(40_000), seated(32)), ([false, false, true], [true; 3]));
    }

    #[test]
    fn a_group_overseas_recruits_a_whole_majority_and_one_that_is_near_nobody() {
        let (sites, in_europe) = (sites(), Vec::from_iter((0..9).map(|n| site(3 * n))));
        let aim = for_an_asian(40_000, &sites);
        let recruits = |voters: &[Site]| by_continent(&aim.recruits(Spread::default(), voters, candidates(&sites)));
        assert_eq!(recruits(&in_europe), [0, 0, 5]);
        assert_eq!(recruits(&chosen(Spread::default(), &aim, &sites)), [0; 3]);
    }

    #[test]
    fn blurred_locations_move_a_group_over_an_ocean_but_not_within_a_continent() {
        let recruits = |error_ms, away: (i16, i16)| {
            let place = |n: u8| {
                let mut site = Site { id: PeerId([n; 32]), ..site(2) };
                let (x, y) = if n < 9 { away } else { CONTINENTS[ASIA] };
                site.vitals.location = Some(Location { x, y, height: 12, error_ms });
                site
            };
            let sites = Vec::from_iter((0..32).map(place));
            for_an_asian(40_000, &sites).recruits(Spread::default(), &sites[..9], candidates(&sites)).len()
        };
        let (next_door, in_europe) = ((-100, 170), CONTINENTS[0]);
        assert!(recruits(1, next_door) > 0);
        assert_eq!((recruits(15, next_door), recruits(15, in_europe)), (0, MAJORITY));
    }
}
