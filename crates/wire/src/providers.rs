//! Which internet provider an address belongs to. A provider's peers can all go dark together.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{Hash, Map, encode};

/// The addresses that share their first 16 bits, or in IPv6 their first 32. Registries hand out about that much at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block(u64);

impl Block {
    pub fn of(ip: IpAddr) -> Self {
        Self(match ip.to_canonical() {
            IpAddr::V4(ip) => u64::from(ip.to_bits() >> 16),
            IpAddr::V6(ip) => 1 << 32 | (ip.to_bits() >> 96) as u64,
        })
    }

    /// How many leading bits the addresses of this address's block share.
    pub fn prefix_len(ip: IpAddr) -> u32 {
        if ip.to_canonical().is_ipv4() { 16 } else { 32 }
    }

    /// This block and all that follow it.
    pub fn onwards(self) -> impl Iterator<Item = Self> {
        (self.0..).map(Self)
    }
}

/// Only good for telling whether two addresses have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provider {
    Listed(u32),
    /// A block that is not in the table is taken for a provider of its own.
    Unlisted(Block),
}

/// A table from address block to provider. A [`World`](crate::World) names its table by hash, and peers pass it on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProviderTable {
    /// In order.
    runs: Vec<Run>,
}

/// Consecutive blocks of one provider.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: Block,
    len: u32,
    provider: u32,
}

impl ProviderTable {
    /// Every peer keeps the table in its log, and sends it whole to newcomers.
    pub const MAX_BYTES: usize = 512 << 10;

    /// `owners` gives each block's provider by any number.
    pub fn new(owners: &BTreeMap<Block, u32>) -> Self {
        let mut sizes = Map::<u32, usize>::default();
        owners.values().for_each(|&provider| *sizes.entry(provider).or_default() += 1);
        let mut runs = Vec::<Run>::new();
        // Most providers have one block, and so need no entry.
        for (&block, &provider) in owners.iter().filter(|(_, provider)| sizes[provider] > 1) {
            match runs.last_mut() {
                Some(run) if run.provider == provider && run.first.0 + u64::from(run.len) == block.0 => run.len += 1,
                _ => runs.push(Run { first: block, len: 1, provider }),
            }
        }
        Self { runs }
    }

    pub fn provider_of(&self, ip: IpAddr) -> Provider {
        let block = Block::of(ip);
        let run = self.runs[..self.runs.partition_point(|run| run.first <= block)].last();
        let run = run.filter(|run| block.0.wrapping_sub(run.first.0) < run.len.into());
        run.map_or(Provider::Unlisted(block), |run| Provider::Listed(run.provider))
    }

    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_one_provider(table: &ProviderTable, one: &str, other: &str) -> bool {
        table.provider_of(one.parse().unwrap()) == table.provider_of(other.parse().unwrap())
    }

    #[test]
    fn without_a_table_each_block_is_a_provider() {
        let same = |one, other| is_one_provider(&ProviderTable::default(), one, other);
        assert!(same("198.51.100.1", "198.51.7.7") && same("198.51.100.1", "::ffff:198.51.0.1"));
        assert!(same("2001:db8::1", "2001:db8:ffff::1"));
        assert!(!same("198.51.100.1", "198.52.100.1") && !same("2001:db8::1", "2001:db9::1"));
        assert!(!same("0.1.0.0", "0:1::"));
    }

    #[test]
    fn a_table_joins_the_blocks_of_a_provider_and_no_others() {
        let owners = [("10.1.0.0", 7), ("10.2.0.0", 7), ("10.3.0.0", 8), ("10.5.0.0", 7), ("2001:db8::", 7)];
        let table = ProviderTable::new(&owners.map(|(ip, owner)| (Block::of(ip.parse().unwrap()), owner)).into());
        for other in ["10.2.9.9", "10.5.0.1", "2001:db8::5"] {
            assert!(is_one_provider(&table, "10.1.0.1", other));
        }
        for other in ["10.0.0.1", "10.3.0.1", "10.4.0.1", "10.6.0.1"] {
            assert!(!is_one_provider(&table, "10.1.0.1", other));
        }
    }
}
