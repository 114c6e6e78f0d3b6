//! A home router's address translation.

use std::time::Duration;

use wire::{Map, Time};

use crate::PeerNo;
use crate::scenario::Nat;

const MAPPING_LIFE: Duration = Duration::from_secs(30);

/// An address on the outside of a home. Each kind of run turns these into socket addresses in its own way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Endpoint {
    pub peer: PeerNo,
    /// Counted from the port that the peer listens on. Only a symmetric NAT, or a home that has moved, uses any but 0.
    pub port: u16,
}

impl Endpoint {
    /// Ports are below this.
    pub const PORTS: u16 = 50_000;

    pub fn main(peer: PeerNo) -> Self {
        Self { peer, port: 0 }
    }
}

#[derive(Clone, Copy, Debug)]
struct Mapping {
    port: u16,
    expires: Time,
}

#[derive(Clone, Debug)]
pub struct Router {
    nat: Nat,
    /// Stands for the home's address.
    port: u16,
    mappings: Map<Endpoint, Mapping>,
    last_port: u16,
    next_sweep: Time,
    /// It lets in any port of an address that it has sent to.
    pub filters_by_address: bool,
}

impl Router {
    pub fn new(nat: Nat) -> Self {
        Self { nat, port: 0, mappings: Map::default(), last_port: 0, next_sweep: Time(0), filters_by_address: false }
    }

    pub fn passes_udp(&self) -> bool {
        self.nat != Nat::Blocked
    }

    /// Where the peer behind it listens.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// From now on nothing that is sent to an earlier address arrives.
    pub fn renumber(&mut self) {
        self.port = (self.port + 1) % Endpoint::PORTS;
        self.mappings.clear();
    }

    /// Lets a packet out, and says from which port it seems to come.
    pub fn outbound(&mut self, now: Time, to: Endpoint) -> u16 {
        if self.nat == Nat::Open {
            return self.port;
        }
        if now >= self.next_sweep {
            self.mappings.retain(|_, mapping| now < mapping.expires);
            self.next_sweep = now + MAPPING_LIFE;
        }
        let mapping = self.mappings.entry(to).or_insert(Mapping { port: self.port, expires: now });
        if self.nat == Nat::Symmetric && now >= mapping.expires {
            self.last_port = self.last_port % (Endpoint::PORTS - 1) + 1;
            mapping.port = self.last_port;
        }
        mapping.expires = now + MAPPING_LIFE;
        mapping.port
    }

    /// Whether a packet to this port is let in.
    pub fn inbound(&mut self, now: Time, from: Endpoint, port: u16) -> bool {
        if self.nat == Nat::Open {
            return port == self.port;
        } else if self.nat == Nat::Blocked {
            return false;
        }
        let is_open = |mapping: &Mapping| mapping.port == port && now < mapping.expires;
        let mapping = self.mappings.get_mut(&from).filter(|mapping| is_open(mapping));
        mapping.map(|mapping| mapping.expires = now + MAPPING_LIFE).is_some()
            || self.filters_by_address && self.mappings.iter().any(|(to, it)| to.peer == from.peer && is_open(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Endpoint = Endpoint { peer: PeerNo(1), port: 0 };
    const B: Endpoint = Endpoint { peer: PeerNo(2), port: 0 };

    #[test]
    fn a_cone_lets_in_only_the_port_that_was_sent_to_until_it_has_been_idle_for_30_s() {
        let mut router = Router::new(Nat::Cone);
        assert_eq!(router.outbound(Time(0), A), 0);
        assert!(!router.inbound(Time(1), B, 0) && !router.inbound(Time(1), Endpoint { port: 7, ..A }, 0));
        assert!(router.inbound(Time(29_000_000), A, 0) && router.inbound(Time(58_000_000), A, 0));
        assert!(!router.inbound(Time(88_000_000), A, 0));
    }

    #[test]
    fn a_symmetric_nat_has_a_port_for_each_destination_and_a_new_one_after_a_silence() {
        let mut router = Router::new(Nat::Symmetric);
        let (for_a, for_b) = (router.outbound(Time(0), A), router.outbound(Time(0), B));
        assert!(router.inbound(Time(1), A, for_a) && !router.inbound(Time(1), A, for_b));
        assert_eq!(router.outbound(Time(2), A), for_a);
        assert_ne!(router.outbound(Time(40_000_000), A), for_a);
    }
}
