//! Each region is also a provider, with address blocks of its own.
//!
//! The /16 blocks of one /8 are dealt out in rounds, one to each region and in another order each time, so no prefix gives a
//! region away. An address still spells its peer's number, so finding where a packet goes takes no table.

use std::net::Ipv4Addr;

use wire::{Block, ProviderTable};

use crate::{PeerNo, Scenario, dice};

/// The blocks before this one are left for other uses.
const FIRST_BLOCK: u32 = 8;
const BLOCKS: u32 = 256 - FIRST_BLOCK;
/// So that each has at least eight blocks.
pub(crate) const MAX_REGIONS: usize = BLOCKS as usize / 8;
/// Addresses are given in both the simulator's network and the loopback one, and one table serves both.
const NETWORKS: [u8; 2] = [10, 127];

#[derive(Clone, Debug)]
pub struct Addresses {
    seed: u64,
    shares: Vec<f64>,
    first_door: u32,
    /// The region of each.
    doors: Vec<usize>,
}

impl Default for Addresses {
    fn default() -> Self {
        Self::new(&Scenario::default())
    }
}

impl Addresses {
    pub fn new(scenario: &Scenario) -> Self {
        let shares = scenario.network.regions.iter().map(|region| region.share).collect();
        Self { seed: scenario.seed, shares, first_door: scenario.peers.online, doors: crate::doors::regions(scenario) }
    }

    /// Their numbers.
    pub fn doors(&self) -> std::ops::Range<u32> {
        self.first_door..self.first_door + self.doors.len() as u32
    }

    /// An index into the scenario's regions. It is the first draw of the peer's traits.
    pub(crate) fn draw_region(&self, peer: PeerNo) -> (usize, wire::Rng) {
        let mut rng = dice::rng(self.seed, "traits", &[peer.0.into()]);
        let drawn = dice::weighted(&mut rng, self.shares.iter().copied());
        (
            peer.0.checked_sub(self.first_door).and_then(|door| self.doors.get(door as usize)).map_or(drawn, |it| *it),
            rng,
        )
    }

    /// The second byte of the peer's address, and the peer's number within that block.
    pub fn of(&self, peer: PeerNo) -> (u8, u32) {
        (self.block(self.draw_region(peer).0 as u32, peer.0 % self.rounds()), peer.0 / self.rounds())
    }

    /// Whose address that is, if anybody's.
    pub fn peer_at(&self, block: u8, number: u32) -> Option<PeerNo> {
        let round = u32::from(block).checked_sub(FIRST_BLOCK)? / self.regions();
        (round < self.rounds()).then(|| PeerNo(number * self.rounds() + round))
    }

    /// How many blocks each region has.
    pub fn rounds(&self) -> u32 {
        BLOCKS / self.regions()
    }

    /// What the world is founded with.
    pub fn table(&self) -> ProviderTable {
        let blocks = (0..self.regions()).flat_map(|region| (0..self.rounds()).map(move |round| (region, round)));
        let owners = blocks.flat_map(|(region, round)| {
            NETWORKS.map(|network| (Block::of(Ipv4Addr::new(network, self.block(region, round), 0, 0).into()), region))
        });
        ProviderTable::new(&owners.collect())
    }

    fn regions(&self) -> u32 {
        self.shares.len() as u32
    }

    fn block(&self, region: u32, round: u32) -> u8 {
        let shift = dice::mix(self.seed, round.into()) as u16;
        (FIRST_BLOCK + round * self.regions() + (region + u32::from(shift)) % self.regions()) as u8
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wire::Provider;

    use super::*;

    #[test]
    fn an_address_spells_its_peer_and_only_the_table_tells_its_region() {
        for regions in [1, 5, MAX_REGIONS] {
            let addresses = Addresses { seed: 1, shares: vec![1.0; regions], ..Addresses::default() };
            let (table, mut blocks) = (addresses.table(), vec![BTreeSet::new(); regions]);
            for peer in (0..10_000).map(PeerNo) {
                let ((block, number), region) = (addresses.of(peer), addresses.draw_region(peer).0);
                assert_eq!(addresses.peer_at(block, number), Some(peer));
                assert_eq!(table.provider_of([10, block, 0, 1].into()), Provider::Listed(region as u32));
                blocks[region].insert(block);
            }
            assert!(blocks.iter().all(|own| own.len() >= 8 && own.first() < Some(&50) && own.last() > Some(&200)));
        }
    }
}
