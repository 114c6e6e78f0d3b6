//! Which peers should share a group, so that no one failure takes a majority of it.
//!
//! A peer lies in several *failure domains*: its provider, its continent, and every branch of the invitation tree that it is in. Each
//! domain has a quota of seats. A candidate is judged first by how far it would take its domains over their quotas, tier by
//! tier, and only then by its place and its load. So quotas cost nothing while they are met, and a domain that holds
//! everybody counts against all candidates alike.
//!
//! Births, recruiting and the lab's seeded worlds all choose by this module. It is policy: a wrong choice breaks no promise.

pub mod aim;
pub(crate) mod minority;
pub mod nearness;

use link::Location;
use wire::{Branch, CellId, Lineage, Provider, World};

use self::nearness::{OCEAN_MS, apart_ms, centre, is_overseas};
use crate::sizes::{GROUP_SIZE, NEIGHBOURHOOD};

/// A group that loses a third of its seats can still lose one more.
pub const PROVIDER_QUOTA: usize = GROUP_SIZE / 3;
/// The largest minority.
const BRANCH_QUOTA: usize = (GROUP_SIZE - 1) / 2;
/// A cell waits while its continent is dark, but two copies elsewhere keep it from being lost.
const CONTINENT_QUOTA: usize = GROUP_SIZE - 2;
/// One who has a seat counts as overseas from this distance, so that a wavering location costs no copy. But not while a seat
/// is being filled anyway, or groups would come to rest just at this edge.
const STILL_OVERSEAS_MS: u32 = OCEAN_MS * 2 / 3;
/// How many of the peers closest to a cell's key may be turned to when its neighbourhood cannot meet a quota. A routing
/// table has about so many. It also bounds the load on a scarce provider's peers, at 32/9 of the mean.
pub const WIDER_NEIGHBOURHOOD: usize = 2 * NEIGHBOURHOOD;
/// Where a few outsiders sit in every group, each has a ninth as many times the mean peer's seats as there are peers. Ten
/// times is what the night asks of a peer, and no more is asked for the sake of a branch.
pub const MOST_PEERS_BORNE: u64 = 10 * GROUP_SIZE as u64;

/// The branches that a peer is in, the widest first.
pub fn branches_of(lineage: &Lineage) -> Vec<Branch> {
    let mut branches: Vec<_> = lineage.branches().collect();
    branches.reverse();
    branches
}

/// The branches that have nearly all of these peers. Too few are outside one to meet its quota in any group, and trying would
/// only give those few every seat in their reach. So in a large world it is no failure domain.
pub fn pervasive(peers: impl Iterator<Item = Vec<Branch>>) -> Vec<Branch> {
    let peers = Some(Vec::from_iter(peers)).filter(|sample| sample.len() >= NEIGHBOURHOOD).unwrap_or_default();
    // Where a neighbourhood has three outsiders on average, chance still gives one in six the five that it needs.
    let is_hopeless = |outside: usize| outside * WIDER_NEIGHBOURHOOD < 3 * peers.len();
    let sizes = minority::sizes(&Vec::from_iter(peers.iter().map(Vec::as_slice)));
    sizes.into_iter().filter(|(_, size)| is_hopeless(peers.len() - size)).map(|(branch, _)| branch).collect()
}

/// The failure domains that one peer is in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Domains {
    pub provider: Provider,
    /// The widest first.
    pub branches: Vec<Branch>,
    /// Nothing tells a peer its continent. Those who are less than an ocean apart share one.
    pub location: Option<Location>,
}

/// By how many seats one peer's domains are over their quotas. Each tier outweighs the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Excess {
    branches: usize,
    provider: usize,
    continent: usize,
}

impl Excess {
    pub const NONE: Self = Self { branches: 0, provider: 0, continent: 0 };
}

/// A peer that could take a seat.
#[derive(Clone, Debug)]
pub struct Candidate<T> {
    pub peer: T,
    pub domains: Domains,
    /// How many peers are closer to the cell's key.
    pub rank: usize,
    /// Lower is more willing.
    pub load: u32,
    /// What its rank and its location add to that: see [`aim::Aim::weigh`].
    pub handicap: u32,
}

/// A handicap that no load outweighs.
const BEYOND: u32 = 1 << 24;

impl<T> Candidate<T> {
    pub fn new(peer: T, domains: Domains, rank: usize) -> Self {
        Self { peer, domains, rank, load: 0, handicap: BEYOND * u32::from(rank >= NEIGHBOURHOOD) }
    }

    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Candidate<U> {
        let Self { peer, domains, rank, load, handicap } = self;
        Candidate { peer: convert(peer), domains, rank, load, handicap }
    }
}

/// The domains of those who hold a group's seats.
#[derive(Clone, Debug, Default)]
pub struct Spread {
    seats: Vec<Domains>,
    /// Births and thaws all over the world need this cell, so no continent should have its majority.
    is_worldwide: bool,
}

impl Spread {
    /// With no seats yet.
    pub fn of(world: &World, cell: CellId) -> Self {
        Self { seats: Vec::new(), is_worldwide: cell == CellId(0) || cell == game::Grid::of(world).middle() }
    }

    pub fn with(mut self, seats: impl IntoIterator<Item = Domains>) -> Self {
        self.seats.extend(seats);
        self
    }

    /// Of a peer that has a seat.
    pub fn excess_of(&self, member: &Domains) -> Excess {
        self.excess(member, 0)
    }

    /// Of a peer that would get one.
    pub fn excess_with(&self, candidate: &Domains) -> Excess {
        self.excess(candidate, 1)
    }

    fn excess(&self, peer: &Domains, added: usize) -> Excess {
        let in_branch =
            |(depth, branch)| self.seats.iter().filter(|seat| seat.branches.get(depth) == Some(branch)).count();
        let branches = peer.branches.iter().enumerate().map(in_branch);
        let provider = self.seats.iter().filter(|seat| seat.provider == peer.provider).count();
        Excess {
            branches: branches.map(|seats| (seats + added).saturating_sub(BRANCH_QUOTA)).sum(),
            provider: (provider + added).saturating_sub(PROVIDER_QUOTA),
            continent: self.excess_on_continent(peer.location, added),
        }
    }

    fn excess_on_continent(&self, peer: Option<Location>, added: usize) -> usize {
        let seats = || self.seats.iter().map(|seat| seat.location);
        if self.is_worldwide {
            return (seats().filter(|&seat| !is_overseas(seat, peer)).count() + added).saturating_sub(BRANCH_QUOTA);
        }
        if self.seats.len() + added <= CONTINENT_QUOTA {
            return 0;
        }
        let home = centre(seats().flatten());
        let overseas_ms = if added > 0 { OCEAN_MS } else { STILL_OVERSEAS_MS };
        let is_at_home = |&location: &Option<Location>| apart_ms(home, location) < overseas_ms;
        if is_at_home(&peer) { (seats().filter(is_at_home).count() + added).saturating_sub(CONTINENT_QUOTA) } else { 0 }
    }

    pub fn worst(&self) -> Excess {
        self.seats.iter().map(|member| self.excess_of(member)).max().unwrap_or(Excess::NONE)
    }

    /// Whether the group would be better spread with this candidate in the place of some member.
    pub fn gains_by(&self, candidate: &Domains) -> bool {
        self.excess_with(candidate) < self.clone().with([candidate.clone()]).worst()
    }

    /// Takes the best of the candidates, and gives it a seat.
    pub fn seat_best<T>(&mut self, candidates: &mut Vec<Candidate<T>>) -> Option<Candidate<T>> {
        let merit = |it: &Candidate<T>| (self.excess_with(&it.domains), it.handicap.saturating_add(it.load));
        let best = candidates.remove((0..candidates.len()).min_by_key(|&at| merit(&candidates[at]))?);
        self.seats.push(best.domains.clone());
        Some(best)
    }

    /// The best candidates for so many more seats. Of equals, the earlier is taken.
    pub fn choose<T>(mut self, mut candidates: Vec<Candidate<T>>, seats: usize) -> Vec<T> {
        std::iter::from_fn(|| self.seat_best(&mut candidates)).take(seats).map(|chosen| chosen.peer).collect()
    }

    /// Those who are worth asking for so many more seats: the `nearest`, and whoever farther out would spread the group better,
    /// or is nearer the players, than the last of them that would be needed. If none of the nearest can serve, all are.
    pub fn shortlist<T: Clone>(
        &self,
        candidates: Vec<Candidate<T>>,
        nearest: usize,
        seats: usize,
    ) -> Vec<Candidate<T>> {
        let (mut near, far): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|it| it.rank < nearest);
        let (mut filled, mut left) = (self.clone(), near.clone());
        let last = std::iter::from_fn(|| filled.seat_best(&mut left)).take(seats).last();
        let to_beat = last.map(|last| (filled.excess_of(&last.domains), last.handicap));
        filled.seats.truncate(filled.seats.len() - usize::from(to_beat.is_some()));
        near.extend(
            far.into_iter()
                .filter(|it| to_beat.is_none_or(|worst| (filled.excess_with(&it.domains), it.handicap) < worst)),
        );
        near
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter is a provider, and the digits after it are branches.
    fn domains(peer: &str) -> Domains {
        let provider = Provider::Listed(peer.as_bytes()[0].into());
        Domains {
            provider,
            branches: peer.bytes().skip(1).map(|it| Branch(wire::Hash([it; 32]))).collect(),
            location: None,
        }
    }

    fn group(peers: &str) -> Spread {
        Spread::default().with(peers.split(' ').map(domains))
    }

    /// Closest first, and the closer the less loaded.
    fn candidates(peers: &str) -> Vec<Candidate<&str>> {
        let candidate = |(rank, peer)| Candidate { load: rank as u32, ..Candidate::new(peer, domains(peer), rank) };
        peers.split(' ').enumerate().map(candidate).collect()
    }

    fn chosen(peers: &str) -> String {
        Spread::default().choose(candidates(peers), GROUP_SIZE).join(" ")
    }

    #[test]
    fn a_provider_gets_a_third_of_the_seats_as_far_as_the_candidates_allow() {
        assert_eq!(chosen("a a a a a b b b b c d e f"), "a a a b b b c d e");
        assert_eq!(chosen("a a a a a a a a b b b b b"), "a a a b b b a b a");
        assert_eq!(chosen("a a a a a a a a a a"), "a a a a a a a a a");
    }

    #[test]
    fn a_branch_gets_a_minority_at_any_depth_and_that_comes_before_providers() {
        assert_eq!(chosen("a12 b12 c12 d12 e12 f12 z1 z13 z14 z15 z1"), "a12 b12 c12 d12 z1 z13 z14 z15 z1");
    }

    #[test]
    fn a_branch_that_holds_everybody_changes_nothing() {
        assert_eq!(chosen("a1 a1 a1 a1 b1 b1 b1 c1 c1 c1 d1"), "a1 a1 a1 b1 b1 b1 c1 c1 c1");
    }

    #[test]
    fn peers_beyond_the_neighbourhood_are_asked_only_if_a_quota_needs_them() {
        let asked = |members, near: &str| {
            let peers = [[near; NEIGHBOURHOOD].join(" "), "a y z".into()].join(" ");
            let listed = group(members).shortlist(candidates(&peers), NEIGHBOURHOOD, 1);
            listed[NEIGHBOURHOOD..].iter().map(|it| it.peer).collect::<Vec<_>>().join(" ")
        };
        assert_eq!(asked("a a a b b b c c", "c"), "");
        assert_eq!(asked("a a a b b b c c", "b"), "y z");
    }

    #[test]
    fn or_if_nobody_within_it_can_serve() {
        let peers = ["a"; NEIGHBOURHOOD + 2].join(" ");
        let mut far = candidates(&peers);
        far.drain(..NEIGHBOURHOOD);
        assert_eq!(group("a b c").shortlist(far, NEIGHBOURHOOD, 1).len(), 2);
    }

    #[test]
    fn a_voter_that_is_barely_overseas_is_worth_no_swap_but_the_next_free_seat_goes_farther() {
        let at = |provider: u8, x| Domains {
            location: Some(Location { x, ..Location::default() }),
            ..domains(&char::from(b'a' + provider).to_string())
        };
        let group = |places: &[i16]| Spread::default().with((0..).zip(places).map(|(n, &x)| at(n, x)));
        assert_eq!(group(&[0, 0, 0, 0, 0, 0, 0, 65, 100]).worst(), Excess::NONE);
        let one_short = group(&[0, 0, 0, 0, 0, 0, 75, 100]);
        assert!(one_short.excess_with(&at(9, 100)) < one_short.excess_with(&at(9, 0)));
    }

    #[test]
    fn only_a_candidate_that_lessens_an_excess_is_worth_a_swap() {
        assert!(group("a a a a b b b c c").gains_by(&domains("c")));
        assert!(!group("a a a a b b b c c").gains_by(&domains("b")));
        assert!(!group("a a a b b b c c c").gains_by(&domains("d")));
        assert!(!group("a a a a a a a a a").gains_by(&domains("a")));
    }
}
