//! Who the peers are and where their players like to be, all as functions of the seed.

use std::f64::consts::TAU;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{CellId, Code, Contact, Identity, Invite, Lineage, Permit, Rng, Secrets, Terms, World};

use crate::scenario::{Invites, LineClass, Nat, Shares, Start};
use crate::{Addresses, Continent, Continents, Popularity, Scenario, dice};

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
    pub queue_ms: f64,
    pub jitter_ms: f64,
    /// On top of the network's.
    pub loss: f64,
    pub fsync: Duration,
    pub nat: Nat,
    /// `None` for as much as it wants.
    pub cores: Option<f64>,
}

/// Everybody who may ever take part in one run. It is cheap to clone.
#[derive(Clone)]
pub struct Population {
    scenario: Arc<Scenario>,
    world: World,
    addresses: Addresses,
    continents: Arc<Continents>,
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
        let continents = Arc::new(Continents::new(scenario));
        let popularity = Arc::new(Popularity::new(scenario, continents.all(), &mut rng));
        Self { scenario: Arc::new(scenario.clone()), world, addresses, continents, popularity }
    }

    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    /// What a peer is asked in an `order` event.
    pub fn order(&self, tag: api::Tag) -> api::Request {
        let order = wire::encode(&next::order(&self.identity(FOUNDER), self.world()));
        api::Request::Publish { tag, order: wire::Data(order) }
    }

    /// And in a `patch` event. The order of a release has no new item, and none may be taken back.
    pub fn patch(&self, tag: api::Tag, number: u32) -> api::Request {
        let adds_item = self.scenario().events.iter().all(|event| event.kind != crate::scenario::Kind::Order);
        let order = wire::encode(&next::patch(&self.identity(FOUNDER), self.world(), number, adds_item));
        api::Request::Publish { tag, order: wire::Data(order) }
    }

    pub fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub fn continents(&self) -> &Continents {
        &self.continents
    }

    pub fn continent(&self, peer: PeerNo) -> &Continent {
        &self.continents.all()[self.continent_index(peer)]
    }

    pub(crate) fn continent_index(&self, peer: PeerNo) -> usize {
        self.continents.of_region(self.addresses.draw_region(peer).0)
    }

    pub fn popularity(&self) -> &Popularity {
        &self.popularity
    }

    /// The peers that make up the steady population at the start, and the doors.
    pub fn first(&self) -> impl Iterator<Item = PeerNo> + use<> {
        (0..self.door_numbers().end).map(PeerNo)
    }

    /// Those of them that are running, with the world on their disks, when the run begins.
    pub fn seeded(&self) -> impl Iterator<Item = PeerNo> + use<> {
        let is_seeded = self.scenario.world.start == Start::Seeded;
        self.first().filter(move |_| is_seeded)
    }

    pub fn is_always_on(&self, peer: PeerNo) -> bool {
        peer.0 < self.scenario.peers.always_on || Some(peer) == self.backup_peer() || self.is_door(peer)
    }

    /// The one more peer that makes the backups, if the scenario has any.
    pub fn backup_peer(&self) -> Option<PeerNo> {
        self.scenario.backup_mbit().map(|_| PeerNo(self.door_numbers().end + self.scenario.peers.turned_away))
    }

    pub fn is_turned_away(&self, peer: PeerNo) -> bool {
        let first = self.door_numbers().end;
        (first..first + self.scenario.peers.turned_away).contains(&peer.0)
    }

    /// The invite that the founder hands to everybody, if this peer is to come by one. It names no contacts yet.
    pub fn shared_invite(&self, peer: PeerNo) -> Option<Invite> {
        let shares = self.scenario.peers.invites == Invites::Shared && peer.0 > 1;
        shares.then(|| self.written_invite((FOUNDER, &self.lineage(FOUNDER)), 0, CellId(0), Vec::new()))
    }

    /// What a newcomer joins by, given its inviter's `own` invite: that one, unless it is to share one or be turned away.
    pub fn first_invite(&self, newcomer: PeerNo, own: Invite) -> Invite {
        match self.shared_invite(newcomer) {
            // No cell has heard of its code.
            _ if self.is_turned_away(newcomer) => Invite { code: Code([0; 12]), permit: None, ..own },
            Some(shared) => Invite { cell: own.cell, contacts: own.contacts, doors: own.doors, ..shared },
            None => own,
        }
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
        Invite {
            world,
            rules: rules::id(),
            code,
            permit,
            cell,
            contacts,
            names: Vec::new(),
            doors: Vec::new(),
            expelled: 0,
        }
    }

    pub fn name(&self, peer: PeerNo) -> String {
        peer.to_string()
    }

    /// The cell that this peer's player strays from and drifts back to.
    pub fn haunt(&self, peer: PeerNo) -> CellId {
        let stays_home = dice::chance(&mut self.rng("affinity", peer), self.scenario.players.affinity);
        self.popularity.draw(stays_home.then(|| self.continent_index(peer)), &mut self.rng("haunt", peer))
    }

    pub fn line(&self, peer: PeerNo) -> Option<&LineClass> {
        let lines = Some(&self.scenario.peers.lines).filter(|lines| !lines.is_empty() && !self.is_door(peer))?;
        Some(&lines[dice::weighted(&mut self.rng("line", peer), lines.iter().map(|line| line.share))])
    }

    pub fn traits(&self, peer: PeerNo) -> Traits {
        let drawn = self.drawn_traits(peer);
        match self.scenario.backup_mbit().filter(|_| Some(peer) == self.backup_peer()) {
            // A machine of its own, whose line is no more lopsided than a good home's.
            Some(downlink_mbit) => {
                Traits { downlink_mbit, uplink_mbit: downlink_mbit / 5.0, nat: Nat::Open, cores: None, ..drawn }
            }
            None => drawn,
        }
    }

    fn drawn_traits(&self, peer: PeerNo) -> Traits {
        let Scenario { peers, network, .. } = &*self.scenario;
        let (region, ref mut rng) = self.addresses.draw_region(peer);
        let disc = &network.regions[region];
        let (radius, angle) = (disc.radius_ms * rng.f64().sqrt(), TAU * rng.f64());
        let ordinary = LineClass::default();
        let line = self.line(peer).unwrap_or(&ordinary);
        let (least, most) = line.last_mile_ms.unwrap_or(network.last_mile_ms);
        let home = Traits {
            place: Place {
                x_ms: disc.x_ms + radius * angle.cos(),
                y_ms: disc.y_ms + radius * angle.sin(),
                last_mile_ms: least + (most - least) * rng.f64(),
            },
            region,
            uplink_mbit: one_of(rng, line.uplink_mbit.as_ref().unwrap_or(&peers.uplink_mbit)),
            downlink_mbit: one_of(rng, line.downlink_mbit.as_ref().unwrap_or(&peers.downlink_mbit)),
            queue_ms: line.queue_ms.unwrap_or(peers.queue_ms),
            jitter_ms: line.jitter_ms.unwrap_or(network.jitter_ms),
            loss: line.loss,
            fsync: dice::seconds(one_of(rng, &peers.fsync_ms) / 1e3),
            nat: one_of(rng, line.nat.as_ref().unwrap_or(&peers.nat)),
            cores: line.cores.as_ref().or(peers.cores.as_ref()).map(|pairs| one_of(rng, pairs)),
        };
        if self.is_door(peer) { self.traits_of_a_door(home) } else { home }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traits_come_in_their_shares_and_peers_lie_evenly_in_their_disc() {
        let population = Population::new(&Scenario::default());
        let share = |test: fn(Traits) -> bool| {
            population.first().filter(|peer| test(population.traits(*peer))).count() as f64 / 40_000.0
        };
        assert!((share(|traits| traits.uplink_mbit == 3.0) - 0.10).abs() < 0.01);
        assert!((share(|traits| traits.place.x_ms.hypot(traits.place.y_ms) < 10.0) - 0.25).abs() < 0.01);
    }

    #[test]
    fn the_troubles_of_a_class_of_line_come_together() {
        let text = "[peers]\nlines = [{ name = 'cable', share = 3 }, \
            { name = 'mobile', share = 1, uplink_mbit = [[1, 0.5]], nat = [[1, 'symmetric']], loss = 0.02 }]";
        let population = Population::new(&Scenario::parse(text, Default::default()).unwrap());
        let all = population.first().map(|peer| population.traits(peer));
        let (mobile, cable): (Vec<_>, Vec<_>) = all.partition(|it| it.nat == Nat::Symmetric);
        assert!(mobile.len().abs_diff(10_000) < 400);
        assert!(mobile.iter().all(|it| (it.uplink_mbit, it.loss) == (0.5, 0.02)));
        assert!(cable.iter().all(|it| it.uplink_mbit >= 3.0 && it.loss == 0.0));
    }
}
