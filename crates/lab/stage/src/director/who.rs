//! Resolves an event's `who` at the moment when it happens.

use wire::Set;

use super::{Director, Group, Groups, Occasion};
use crate::scenario::{Amount, CellChoice, Pool, Who};
use crate::{PeerNo, dice};

impl Director {
    /// The chosen peers, in an order that has nothing to do with their numbers.
    pub(super) fn choose(&self, who: &Who, occasion: Occasion, groups: &dyn Groups) -> Vec<PeerNo> {
        let groups = self.groups_of(who, groups);
        let mut pool: Vec<PeerNo> = match &who.of {
            Pool::Peers | Pool::Oldest => {
                self.running().filter(|it| !self.population.is_door(*it) && !self.roster[*it].is_visitor).collect()
            }
            Pool::Doors => self.running().filter(|peer| self.population.is_door(*peer)).collect(),
            Pool::Visitors => self.running().filter(|peer| self.roster[*peer].is_visitor).collect(),
            Pool::Backup => {
                return Vec::from_iter(self.population.backup_peer().filter(|it| self.roster[*it].has_process()));
            }
            Pool::Region(name) => {
                let regions = &self.population.scenario().network.regions;
                self.running().filter(|peer| regions[self.population.traits(*peer).region].name == *name).collect()
            }
            Pool::Continent(name) => {
                self.running().filter(|peer| self.population.continent(*peer).name == *name).collect()
            }
            Pool::Line(name) => {
                self.running().filter(|peer| self.population.line(*peer).is_some_and(|it| it.name == *name)).collect()
            }
            Pool::Coordinators => groups.iter().filter_map(|group| group.coordinator).collect(),
            Pool::Hosts => groups.iter().flat_map(|group| group.voters.clone()).collect(),
            Pool::Followers => (groups.iter())
                .flat_map(|group| group.voters.iter().copied().filter(|voter| Some(*voter) != group.coordinator))
                .collect(),
        };
        pool.retain(|peer| self.roster.get(*peer).is_some_and(|life| life.is_member()));
        pool.sort_by_cached_key(|peer| (dice::mix(occasion.0, peer.0.into()), *peer));
        pool.dedup();
        if who.of == Pool::Oldest {
            pool.sort_by(|a, b| self.roster[*a].since_s.total_cmp(&self.roster[*b].since_s));
        }
        let voters = groups.first().map_or(0, |group| group.voters.len());
        pool.truncate(match who.amount {
            Amount::Share(share) => share_of(share, pool.len()),
            Amount::Count(count) => count as usize,
            Amount::Minority => voters.saturating_sub(1) / 2,
            Amount::Majority => voters / 2 + 1,
        });
        pool
    }

    /// Those of the `chosen` of whose continent nobody else is running.
    pub(super) fn whole_continents(&self, chosen: &[PeerNo]) -> Vec<PeerNo> {
        let (continent, set) = (|peer| self.population.continent_index(peer), Set::from_iter(chosen));
        let divided: Set<_> = self.running().filter(|peer| !set.contains(peer)).map(continent).collect();
        chosen.iter().copied().filter(|peer| !divided.contains(&continent(*peer))).collect()
    }

    fn running(&self) -> impl Iterator<Item = PeerNo> {
        self.roster.members().iter().copied().filter(|peer| self.roster[*peer].has_process())
    }

    fn groups_of(&self, who: &Who, groups: &dyn Groups) -> Vec<Group> {
        let cells = match (&who.of, who.cell) {
            (Pool::Peers | Pool::Oldest | Pool::Backup | Pool::Doors | Pool::Visitors, _) => Vec::new(),
            (Pool::Region(_) | Pool::Continent(_) | Pool::Line(_), _) => Vec::new(),
            (_, None) => groups.occupied(),
            (_, Some(CellChoice::Popular(rank))) => vec![self.population.popularity().ranked()[rank as usize - 1]],
            (_, Some(CellChoice::Crowd)) => self.latest_crowd.into_iter().collect(),
        };
        cells.into_iter().map(|cell| groups.group(cell)).collect()
    }
}

/// Rounded, but never to nobody: an event must not vanish from a small world.
pub(super) fn share_of(share: f64, all: usize) -> usize {
    ((share * all as f64).round() as usize).max(usize::from(share > 0.0))
}
