//! Who the peers are and where their players like to be, all as functions of the seed.

use std::f64::consts::TAU;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, Identity, Invite, Lineage, Permit, Rng, Secrets, Terms, World};

use crate::scenario::{Invites, Nat, Shares};
use crate::{Addresses, Scenario, dice};

/// The lab's name for a peer. Those online at the start come first, then newcomers in order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerNo(pub u32);

pub const FOUNDER: PeerNo = PeerNo(0);
const GUESTS_EACH: u32 = 8;
/// A chain of invites begins again at the founder after so many, well within what a lineage can hold.
const CHAIN: u32 = wire::MAX_DEPTH as u32 / 2;

impl PeerNo {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for PeerNo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", self.0)
    }
}

/// Where a peer is on the network.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Place {
    pub x_ms: f64,
    pub y_ms: f64,
    pub last_mile_ms: f64,
}

/// A peer's home, when nothing is wrong with it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Traits {
    pub place: Place,
    /// An index into the scenario's regions.
    pub region: usize,
    pub uplink_mbit: f64,
    pub downlink_mbit: f64,
    pub fsync: Duration,
    pub nat: Nat,
}

/// Everybody who may ever take part in one run. It is cheap to clone.
#[derive(Clone)]
pub struct Population {
    scenario: Arc<Scenario>,
    world: World,
    addresses: Addresses,
    popularity: Arc<Popularity>,
}

impl Population {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = dice::rng(scenario.seed, "world", &[]);
        let addresses = Addresses::new(scenario);
        let world = World {
            providers: Some(addresses.table().hash()),
            admission: wire::Admission::Relaxed,
            sandbox: true,
            thaws: scenario.world.thaws,
            ..World::new(secret(&mut rng), rng.u64(..) >> 11, scenario.cells())
        };
        let world = world.founded_by(identity(scenario.seed, FOUNDER).id());
        let popularity = Arc::new(Popularity::new(world.cells, scenario.players.zipf, &mut rng));
        Self { scenario: Arc::new(scenario.clone()), world, addresses, popularity }
    }

    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    pub fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub fn popularity(&self) -> &Popularity {
        &self.popularity
    }

    /// The peers that make up the steady population at the start.
    pub fn first(&self) -> impl Iterator<Item = PeerNo> + use<> {
        (0..self.scenario.peers.online).map(PeerNo)
    }

    pub fn is_always_on(&self, peer: PeerNo) -> bool {
        peer.0 < self.scenario.peers.always_on
    }

    pub fn is_turned_away(&self, peer: PeerNo) -> bool {
        let peers = &self.scenario.peers;
        (peers.online..peers.online + peers.turned_away).contains(&peer.0)
    }

    /// The invite that the founder hands to everybody, if this peer is to come by one. It names no contacts yet.
    pub fn shared_invite(&self, peer: PeerNo) -> Option<Invite> {
        let shares = self.scenario.peers.invites == Invites::Shared && peer.0 > 1;
        shares.then(|| self.written_invite((FOUNDER, &self.lineage(FOUNDER)), 0, CellId(0), Vec::new()))
    }

    /// A generator for one purpose of one peer's.
    pub fn rng(&self, purpose: &str, peer: PeerNo) -> Rng {
        dice::rng(self.scenario.seed, purpose, &[peer.0.into()])
    }

    pub fn identity(&self, peer: PeerNo) -> Identity {
        identity(self.scenario.seed, peer)
    }

    /// Who invited this peer, if it is there at the start of a seeded world. Where invites are spread, the founder invited
    /// eight, who share the next 64 evenly, and so on.
    pub fn inviter(&self, peer: PeerNo) -> Option<PeerNo> {
        let previous = peer.0.checked_sub(1)?;
        match self.scenario.peers.invites {
            Invites::Spread => {}
            Invites::Chained if previous % CHAIN > 0 => return Some(PeerNo(previous)),
            Invites::Chained | Invites::Shared => return Some(FOUNDER),
        }
        let (mut first, mut size) = (0, 1);
        while peer.0 >= first + size + size * GUESTS_EACH {
            (first, size) = (first + size, size * GUESTS_EACH);
        }
        Some(PeerNo(first + peer.0.checked_sub(first + size)? % size))
    }

    /// The lineage that goes with that.
    pub fn lineage(&self, peer: PeerNo) -> Lineage {
        self.lineage_under(peer, |inviter| self.lineage(inviter))
    }

    pub(crate) fn lineage_under(&self, peer: PeerNo, lineage_of: impl FnOnce(PeerNo) -> Lineage) -> Lineage {
        let id = self.identity(peer).id();
        let lineage = self.inviter(peer).map_or_else(
            || Lineage::of_founder(&self.world, id),
            |inviter| {
                if let Some(Invite { code, permit: Some(permit), .. }) = self.shared_invite(peer) {
                    return permit.stub.admit(&self.world, &lineage_of(inviter), code, id);
                }
                let (maker, invite) =
                    (lineage_of(inviter), Identity::from_secret(secret(&mut self.rng("invite", peer))));
                maker.admit(&self.world, maker.grant(&self.identity(inviter), invite.id()), &invite, id)
            },
        );
        lineage.expect("the lab's worlds admit any key")
    }

    /// A long invite that `maker` would have given, had it been asked in time. `serial` tells it from the others.
    pub fn written_invite(
        &self,
        maker: (PeerNo, &Lineage),
        serial: u64,
        cell: CellId,
        contacts: Vec<Contact>,
    ) -> Invite {
        let secrets = &mut Secrets::from_seed(&wire::encode(&(self.scenario.seed, serial)));
        let (code, permit) = Permit::issue(&self.identity(maker.0), maker.1, Terms::default(), secrets);
        let (world, permit) = (self.world, Some(Box::new(permit)));
        Invite { world, rules: rules::id(), code, permit, cell, contacts, names: Vec::new(), expelled: 0 }
    }

    pub fn name(&self, peer: PeerNo) -> String {
        peer.to_string()
    }

    /// The cell that this peer's player strays from and drifts back to.
    pub fn haunt(&self, peer: PeerNo) -> CellId {
        self.popularity.draw(&mut self.rng("haunt", peer))
    }

    pub fn traits(&self, peer: PeerNo) -> Traits {
        let Scenario { peers, network, .. } = &*self.scenario;
        let (region, ref mut rng) = self.addresses.draw_region(peer);
        let disc = &network.regions[region];
        let (radius, angle) = (disc.radius_ms * rng.f64().sqrt(), TAU * rng.f64());
        let (least, most) = network.last_mile_ms;
        Traits {
            place: Place {
                x_ms: disc.x_ms + radius * angle.cos(),
                y_ms: disc.y_ms + radius * angle.sin(),
                last_mile_ms: least + (most - least) * rng.f64(),
            },
            region,
            uplink_mbit: one_of(rng, &peers.uplink_mbit),
            downlink_mbit: one_of(rng, &peers.downlink_mbit),
            fsync: dice::seconds(one_of(rng, &peers.fsync_ms) / 1e3),
            nat: one_of(rng, &peers.nat),
        }
    }
}

fn identity(seed: u64, peer: PeerNo) -> Identity {
    Identity::from_secret(secret(&mut dice::rng(seed, "identity", &[peer.0.into()])))
}

fn secret(rng: &mut Rng) -> [u8; 32] {
    std::array::from_fn(|_| rng.u8(..))
}

fn one_of<T: Copy>(rng: &mut Rng, pairs: &Shares<T>) -> T {
    pairs[dice::weighted(rng, pairs.iter().map(|pair| pair.0))].1
}

/// The cells in order of popularity, which falls as a power of the rank (Zipf's law).
pub struct Popularity {
    ranked: Vec<CellId>,
    /// The weights of all ranks up to each.
    running_total: Vec<f64>,
}

impl Popularity {
    fn new(cells: u32, zipf: f64, rng: &mut Rng) -> Self {
        let mut ranked: Vec<_> = (0..cells).map(CellId).collect();
        rng.shuffle(&mut ranked);
        let running_total = (1..=cells).scan(0.0, |total, rank| {
            *total += f64::from(rank).powf(-zipf);
            Some(*total)
        });
        Self { ranked, running_total: running_total.collect() }
    }

    /// The most popular first.
    pub fn ranked(&self) -> &[CellId] {
        &self.ranked
    }

    fn draw(&self, rng: &mut Rng) -> CellId {
        let point = rng.f64() * self.running_total[self.ranked.len() - 1];
        self.ranked[self.running_total.partition_point(|total| *total < point)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_cells_of_the_default_world_hold_about_315_195_and_145_players() {
        let population = Population::new(&Scenario::default());
        for (cell, expected) in population.popularity().ranked().iter().zip([315, 195, 145]) {
            let players = (0..2_000_000).filter(|peer| population.haunt(PeerNo(*peer)) == *cell).count() / 50;
            assert!(players.abs_diff(expected) < expected / 20, "{players} players, not {expected}");
        }
    }

    #[test]
    fn traits_come_in_their_shares_and_peers_lie_evenly_in_their_disc() {
        let population = Population::new(&Scenario::default());
        let share = |test: fn(Traits) -> bool| {
            population.first().filter(|peer| test(population.traits(*peer))).count() as f64 / 40_000.0
        };
        assert!((share(|traits| traits.uplink_mbit == 3.0) - 0.10).abs() < 0.01);
        assert!((share(|traits| traits.place.x_ms.hypot(traits.place.y_ms) < 10.0) - 0.25).abs() < 0.01);
    }
}
