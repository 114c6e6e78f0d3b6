//! Who is a door, and who a visitor.
//!
//! Doors come on top of `online`, and are numbered right after those.

use std::ops::Range;

use wire::Door;

use crate::scenario::Nat;
use crate::{Continents, FOUNDER, Path, PeerNo, Place, Population, Scenario, Traits, dice};

pub(crate) const LAST_MILE_MS: f64 = 2.0;
const CORES: f64 = 2.0;
/// As many as a real door takes on those cores.
pub const VISITORS_A_DOOR: usize = 500;
const LEAST_ON_A_CONTINENT: usize = 2;

/// The region of each door.
pub(crate) fn regions(scenario: &Scenario) -> Vec<usize> {
    let (continents, doors) = (Continents::new(scenario), scenario.peers.doors * f64::from(scenario.peers.online));
    let of_continent = |(index, continent): (usize, &crate::Continent)| {
        let regions = (0..scenario.network.regions.len()).filter(|&region| continents.of_region(region) == index);
        let count = ((doors * continent.share).round() as usize).max(LEAST_ON_A_CONTINENT);
        Vec::from_iter(regions.cycle().take(if doors > 0.0 { count } else { 0 }))
    };
    continents.all().iter().enumerate().flat_map(of_continent).collect()
}

impl Population {
    pub(crate) fn door_numbers(&self) -> Range<u32> {
        self.addresses().doors()
    }

    pub fn doors(&self) -> impl Iterator<Item = PeerNo> + use<> {
        self.door_numbers().map(PeerNo)
    }

    pub fn is_door(&self, peer: PeerNo) -> bool {
        self.door_numbers().contains(&peer.0)
    }

    pub fn is_visitor(&self, peer: PeerNo) -> bool {
        let share = self.scenario().players.visitors;
        let needs_a_peer = || peer == FOUNDER || self.is_always_on(peer) || self.is_turned_away(peer);
        share > 0.0 && !needs_a_peer() && dice::chance(&mut self.rng("visitor", peer), share)
    }

    /// The others, the nearest first.
    pub fn doors_near(&self, peer: PeerNo) -> Vec<PeerNo> {
        let (place, mut doors) = (self.traits(peer).place, Vec::from_iter(self.doors().filter(|door| *door != peer)));
        doors.sort_by_cached_key(|&door| Path::between(&place, &self.traits(door).place).delay());
        doors
    }

    /// As a peer names it. The lab's doors are all the staff's.
    pub fn door(&self, contact: wire::Contact, door: PeerNo) -> Door {
        Door { peer: contact.into(), url: self.door_url(door), is_trusted: true }
    }

    /// Only the lab can find that host.
    pub fn door_url(&self, door: PeerNo) -> wire::DoorUrl {
        format!("http://{door}.invalid").parse().expect("it is a name")
    }

    /// Those of a door in the place of that home.
    pub(crate) fn traits_of_a_door(&self, home: Traits) -> Traits {
        let Scenario { peers, network, .. } = self.scenario();
        Traits {
            place: Place { last_mile_ms: LAST_MILE_MS, ..home.place },
            uplink_mbit: peers.door_mbit,
            downlink_mbit: peers.door_mbit,
            queue_ms: peers.queue_ms,
            jitter_ms: network.jitter_ms,
            loss: 0.0,
            nat: Nat::Open,
            cores: home.cores.and(Some(CORES)),
            ..home
        }
    }
}

#[test]
fn each_continent_has_its_share_of_the_doors_and_at_least_two_on_top_of_those_online() {
    let text = "players.visitors = 0.2\npeers.online = 1000\npeers.doors = 0.01\nnetwork.regions = [\
        { name = 'a', share = 0.9, x_ms = 0, y_ms = 0, radius_ms = 5 }, \
        { name = 'b', share = 0.1, x_ms = 90, y_ms = 0, radius_ms = 5 }]";
    let population = Population::new(&Scenario::parse(text, Default::default()).unwrap());
    let on = |name| population.doors().filter(|door| population.continent(*door).name == name).count();
    assert_eq!((on("a"), on("b"), population.first().count()), (9, 2, 1011));
    assert!(population.first().filter(|peer| population.is_visitor(*peer)).count().abs_diff(200) < 40);
    assert!(population.doors().all(|door| population.is_always_on(door) && !population.is_visitor(door)));
}
