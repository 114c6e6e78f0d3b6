//! What a world asks of a peer before it lets it host. It makes many identities dear, not impossible.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{Contact, Hash, Identity, PeerId};

/// One key in 65,536 will do, which takes a second or two to find. A key that is also among the 16 nearest to a chosen
/// cell, in a world of 40,000, takes 2,500 times that.
const WORK: [u8; 2] = [0; 2];
/// Peers of one home in a group, a routing table or the result of a lookup. That is a minority even of five voters.
const OF_ONE_HOME: usize = 2;

/// Chosen when a world is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// A host's key must have cost work, and one address counts for little.
    Guarded,
    /// For the lab, and for a world on one machine: any key will do, and each port counts as an address.
    Relaxed,
}

impl Admission {
    /// Whether this peer may have a place in the overlay, and so a seat.
    pub fn admits(self, peer: PeerId) -> bool {
        // The first bytes of this hash are the peer's place.
        self == Self::Relaxed || Hash::of(&peer.0).0.ends_with(&WORK)
    }

    /// Draws secrets until one makes a key that is admitted.
    pub fn find_identity(self, mut draw: impl FnMut() -> [u8; 32]) -> Identity {
        loop {
            let identity = Identity::from_secret(draw());
            if self.admits(identity.id()) {
                return identity;
            }
        }
    }

    /// What the addresses of one home have in common: an IPv4 address, or the first 56 bits of an IPv6 one.
    pub fn home(self, addr: SocketAddr) -> SocketAddr {
        match addr.ip().to_canonical() {
            ip if self == Self::Relaxed || ip.is_loopback() => SocketAddr::new(ip, addr.port()),
            IpAddr::V6(ip) => (Ipv6Addr::from_bits(ip.to_bits() >> 72 << 72), 0).into(),
            ip => (ip, 0).into(),
        }
    }

    pub fn is_one_home(self, one: SocketAddr, other: SocketAddr) -> bool {
        self.home(one) == self.home(other)
    }

    /// Whether `newcomer` may be added to the peers that are `there`.
    pub fn has_room(self, newcomer: Contact, there: impl IntoIterator<Item = Contact>) -> bool {
        let housemate = |other: &Contact| other.id != newcomer.id && self.is_one_home(other.addr, newcomer.addr);
        self == Self::Relaxed || there.into_iter().filter(housemate).count() < OF_ONE_HOME && self.admits(newcomer.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_port_nor_a_subnet_nor_a_spelling_makes_another_home() {
        let same =
            |one: &str, other: &str| Admission::Guarded.is_one_home(one.parse().unwrap(), other.parse().unwrap());
        assert!(same("192.0.2.1:1", "192.0.2.1:2") && same("192.0.2.1:1", "[::ffff:192.0.2.1]:3"));
        assert!(same("[2001:db8:0:1::1]:1", "[2001:db8:0:ff::2]:2"));
        assert!(!same("192.0.2.1:1", "192.0.2.2:1") && !same("[2001:db8::1]:1", "[2001:db8:0:100::1]:1"));
    }

    #[test]
    fn about_one_key_in_65536_is_admitted() {
        let id = |n: u32| PeerId(Hash::of(&n.to_le_bytes()).0);
        let admitted = (0..1 << 20).filter(|&n| Admission::Guarded.admits(id(n))).count();
        assert!((8..=32).contains(&admitted), "{admitted}");
    }
}
