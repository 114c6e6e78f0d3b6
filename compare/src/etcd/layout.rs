//! What an operator who knew every home would choose for etcd: its leader, its timeouts, and who watches where.
//!
//! Driftmoor is told none of this, and has to measure it.

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use stage::{Path, PeerNo, Population, StartingWorld};

/// The share of an uplink that is planned for, which is what Driftmoor's coordinator plans for too.
const PLANNED_SHARE: f64 = 0.7;
/// What one put costs on the wire, headers and TCP's acknowledgments included: the leader, for replicating and
/// answering it; a follower; and a member, for each watcher.
const LEADER_BYTES: f64 = 1800.0;
const FOLLOWER_BYTES: f64 = 300.0;
const WATCHER_BYTES: f64 = 120.0;
/// etcd's tuning guide asks for an election timeout of at least ten round trips.
const ROUND_TRIPS_AN_ELECTION: f64 = 10.0;
/// etcd refuses to start with fewer.
const LEAST_HEARTBEATS_AN_ELECTION: u64 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// The leader is the first.
    pub members: Vec<PeerNo>,
    pub heartbeat_ms: u64,
    pub election_ms: u64,
    /// For each player, the member that it watches.
    pub watches: Vec<PeerNo>,
    /// How many watchers the members' uplinks can serve.
    pub room: usize,
}

/// The voters with which Driftmoor's cell starts. If it has since made a `recruit` its coordinator, that home takes the
/// place of the one with the weakest uplink.
pub fn members(population: &Population, recruit: Option<PeerNo>) -> Vec<PeerNo> {
    let world = StartingWorld::new(population, |_| SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), |page| page.stand_in());
    let mut members: Vec<_> = world.cells()[0].voters.iter().map(|(_, home)| *home).collect();
    members.sort_by_key(|home| Homes(population).uplink_bytes(*home) as u64);
    if let Some(recruit) = recruit.filter(|recruit| !members.contains(recruit)) {
        members[0] = recruit;
    }
    members
}

/// An always-on home has none.
pub fn players(population: &Population) -> impl Iterator<Item = PeerNo> {
    population.first().filter(|home| !population.is_always_on(*home))
}

impl Layout {
    /// The leader is the best placed of the members whose uplinks can bear the log, or else of the strongest.
    pub fn new(population: &Population, mut members: Vec<PeerNo>) -> Self {
        let homes = Homes(population);
        let voters = members.clone();
        members.sort_by_cached_key(|home| {
            let shortfall = (LEADER_BYTES - homes.bytes_a_put(*home)).max(0.0);
            (shortfall as u64, (1e3 * homes.seen_ms_if_led_by(*home, &voters)) as u64)
        });

        let pairs = members.iter().flat_map(|a| members.iter().filter(move |b| a != *b).map(move |b| (*a, *b)));
        let round_trips: Vec<_> = pairs.map(|(a, b)| 2.0 * homes.trip_ms(a, b)).collect();
        let mean = round_trips.iter().sum::<f64>() / round_trips.len() as f64;
        let heartbeat_ms = round_trips.into_iter().fold(0.0, f64::max).ceil();
        let heartbeats = (ROUND_TRIPS_AN_ELECTION * mean / heartbeat_ms).ceil() as u64;
        let election_ms = heartbeat_ms as u64 * heartbeats.max(LEAST_HEARTBEATS_AN_ELECTION);
        let (watches, room) = homes.seat_watchers(&members);
        Self { members, heartbeat_ms: heartbeat_ms as u64, election_ms, watches, room }
    }

    pub fn leader(&self) -> PeerNo {
        self.members[0]
    }

    pub fn nearest_follower(&self, population: &Population, player: PeerNo) -> PeerNo {
        let followers = self.members[1..].iter().copied();
        least_by(followers, |member| Homes(population).trip_ms(player, member)).expect("a group has followers")
    }
}

struct Homes<'a>(&'a Population);

impl Homes<'_> {
    fn trip_ms(&self, from: PeerNo, to: PeerNo) -> f64 {
        let path = Path::between(&self.0.traits(from).place, &self.0.traits(to).place);
        if from == to { 0.0 } else { 1e3 * path.delay().as_secs_f64() + self.0.scenario().network.jitter_ms }
    }

    fn fsync_ms(&self, home: PeerNo) -> f64 {
        1e3 * self.0.traits(home).fsync.as_secs_f64()
    }

    fn uplink_bytes(&self, home: PeerNo) -> f64 {
        self.0.traits(home).uplink_mbit * 1e6 / 8.0
    }

    fn players(&self) -> f64 {
        players(self.0).count() as f64
    }

    /// What this home can afford to send for each action of any player's.
    fn bytes_a_put(&self, home: PeerNo) -> f64 {
        PLANNED_SHARE * self.uplink_bytes(home) / (self.players() * self.0.scenario().players.actions_per_s)
    }

    /// On average: to the leader, to a majority's disks, and out again. A leader does nothing else while it syncs.
    fn seen_ms_if_led_by(&self, leader: PeerNo, members: &[PeerNo]) -> f64 {
        let saved = |member: &PeerNo| 2.0 * self.trip_ms(leader, *member) + self.fsync_ms(*member);
        let mut saved: Vec<_> = members.iter().map(saved).collect();
        saved.sort_by(f64::total_cmp);
        let trips: f64 = players(self.0).map(|player| self.trip_ms(player, leader)).sum();
        2.0 * trips / self.players() + saved[members.len() / 2] + self.fsync_ms(leader)
    }

    /// Each player watches the member by way of which events reach it soonest, of those that have room. When none
    /// has, the followers share the rest by their uplinks, and the leader is spared.
    fn seat_watchers(&self, members: &[PeerNo]) -> (Vec<PeerNo>, usize) {
        let own = |index| if index == 0 { LEADER_BYTES } else { FOLLOWER_BYTES };
        let room_at = |(index, home): (usize, &PeerNo)| ((self.bytes_a_put(*home) - own(index)) / WATCHER_BYTES) as u32;
        let room: Vec<u32> = members.iter().enumerate().map(room_at).collect();
        let mut seated = vec![0; members.len()];
        let watches = players(self.0).map(|player| {
            let way_ms = |member| {
                let syncing = if member == members[0] { 0.0 } else { self.fsync_ms(member) };
                self.trip_ms(members[0], member) + syncing + self.trip_ms(member, player)
            };
            let free = (0..members.len()).filter(|index| seated[*index] < room[*index]);
            let load = |index: usize| f64::from(seated[index] + 1) / self.uplink_bytes(members[index]);
            let index = least_by(free, |index| way_ms(members[index])).or_else(|| least_by(1..members.len(), load));
            let index = index.expect("a group has followers");
            seated[index] += 1;
            members[index]
        });
        (watches.collect(), room.iter().map(|room| *room as usize).sum())
    }
}

fn least_by<T: Copy>(all: impl Iterator<Item = T>, cost: impl Fn(T) -> f64) -> Option<T> {
    all.min_by(|a, b| cost(*a).total_cmp(&cost(*b)))
}

#[cfg(test)]
mod tests {
    use stage::{Overrides, Scenario};

    use super::*;
    use crate::Case;

    fn population(case: Case, peers: u32) -> Population {
        let overrides = Overrides { peers: Some(peers), ..Overrides::default() };
        Population::new(&Scenario::parse(case.scenario(), overrides).unwrap())
    }

    fn layout(case: Case, peers: u32) -> Layout {
        let population = population(case, peers);
        Layout::new(&population, members(&population, None))
    }

    #[test]
    fn every_case_has_nine_members_and_timeouts_that_etcd_accepts() {
        for case in [Case::Seen, Case::Failover, Case::Idle] {
            let layout = layout(case, 20);
            assert_eq!(layout.members.len(), 9);
            assert!((50..150).contains(&layout.heartbeat_ms) && layout.election_ms >= 5 * layout.heartbeat_ms);
        }
    }

    #[test]
    fn the_lone_player_is_no_member_in_any_round_and_alone_watches() {
        for seed in 1..=10 {
            let scenario = Case::Alone.stage(Overrides { seed: Some(seed), ..Overrides::default() }).unwrap();
            let population = Population::new(&scenario);
            let layout = Layout::new(&population, members(&population, None));
            assert_eq!(layout.watches, [layout.leader()]);
            assert!(players(&population).all(|player| !layout.members.contains(&player)));
        }
    }

    #[test]
    fn a_few_players_watch_the_leader_and_a_crowd_is_spread_without_burdening_it() {
        let at_leader = |layout: &Layout| layout.watches.iter().filter(|member| **member == layout.leader()).count();
        assert_eq!(at_leader(&layout(Case::Seen, 20)), 20);
        let crowd = layout(Case::Seen, 900);
        assert!(crowd.room < 900 && at_leader(&crowd) == 0);
        assert!(crowd.members[1..].iter().all(|member| crowd.watches.contains(member)));
    }

    #[test]
    fn a_home_that_driftmoor_recruited_becomes_a_member() {
        let population = population(Case::Seen, 175);
        let before = members(&population, None);
        let recruit = population.first().find(|home| !before.contains(home)).unwrap();
        let after = members(&population, Some(recruit));
        assert!(after.len() == 9 && after.contains(&recruit));
    }
}
