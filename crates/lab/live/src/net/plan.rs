//! Which peer is on which machine, and at which addresses.
//!
//! All of 127/8 is loopback, so an address can simply spell a peer's number, and means the same on every machine:
//!
//! ```text
//! 127 | 0 | 00001 | peer, 18 bits     private: where the peer listens
//! 127 | 1 | alias | peer, 18 bits     public: what it advertises (alias 0), or what a symmetric NAT shows of it
//! ```

use std::net::{Ipv4Addr, SocketAddrV4};

use stage::{Endpoint, PeerNo};
use wire::CellId;

const PEER_BITS: u32 = 18;
const PRIVATE: u32 = 127 << 24 | 1 << PEER_BITS;
const PUBLIC: u32 = 127 << 24 | 1 << 23;
/// One fewer than five bits hold, since the last would include the broadcast address.
const ALIASES: u16 = 31;

#[derive(Clone, Debug)]
pub struct Plan {
    /// The first of the run's ports: one for public addresses, one for private ones, and one for each machine.
    pub port: u16,
    pub hosts: Vec<Ipv4Addr>,
    /// This machine's place among the hosts.
    pub machine: u32,
    /// How many threads carry this machine's packets.
    pub shards: usize,
}

impl Plan {
    pub const MAX_PEERS: u32 = 1 << PEER_BITS;

    pub fn machines(&self) -> u32 {
        self.hosts.len() as u32
    }

    pub fn machine_of(&self, peer: PeerNo) -> u32 {
        peer.0 % self.machines()
    }

    pub fn is_here(&self, peer: PeerNo) -> bool {
        self.machine_of(peer) == self.machine
    }

    /// Whether the final audit of this cell falls to this machine.
    pub fn audits(&self, cell: CellId) -> bool {
        cell.0 % self.machines() == self.machine
    }

    pub fn shard(&self, peer: PeerNo) -> usize {
        (peer.0 / self.machines()) as usize % self.shards
    }

    pub fn public_port(&self) -> u16 {
        self.port
    }

    /// Where others reach the peer, if its NAT lets them.
    pub fn advertised(&self, peer: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new(Self::public_ip(Endpoint::main(peer)), self.public_port())
    }

    /// Where the peer listens: for UDP, and for its client over TCP.
    pub fn private(&self, peer: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new((PRIVATE | peer.0).into(), self.port + 1)
    }

    /// Where a machine hears from the others.
    pub fn trunk(&self, machine: u32) -> SocketAddrV4 {
        SocketAddrV4::new(self.hosts[machine as usize], self.port + 2 + machine as u16)
    }

    pub(super) fn listener(&self, addr: SocketAddrV4) -> Option<PeerNo> {
        Some(PeerNo(addr.ip().to_bits() % Self::MAX_PEERS)).filter(|peer| self.private(*peer) == addr)
    }

    /// The emulator has one port, so a NAT's many ports are shown as a few addresses.
    pub(super) fn alias(nat_port: u16) -> u16 {
        nat_port.checked_sub(1).map_or(0, |port| 1 + port % (ALIASES - 1))
    }

    /// The endpoint's port is an [`alias`](Self::alias).
    pub(super) fn public_ip(endpoint: Endpoint) -> Ipv4Addr {
        (PUBLIC | u32::from(endpoint.port) << PEER_BITS | endpoint.peer.0).into()
    }

    pub(super) fn endpoint(ip: Ipv4Addr) -> Option<Endpoint> {
        let bits = ip.to_bits().checked_sub(PUBLIC)?;
        let endpoint = Endpoint { peer: PeerNo(bits % Self::MAX_PEERS), port: (bits >> PEER_BITS) as u16 };
        (endpoint.port < ALIASES).then_some(endpoint)
    }
}
