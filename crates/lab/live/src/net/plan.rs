//! Which peer is on which machine, and at which addresses.
//!
//! All of 127/8 is loopback, so an address can simply spell a peer's number, and means the same on every machine:
//!
//! ```text
//! 127 | 000001 | peer, 18 bits            private: where the peer listens
//! 127 | block | alias | number, 11 bits   public: what it advertises (alias 0), or what a symmetric NAT shows of it
//! 127 | 0000001 | door, 7 | slot, 10 bits   public: the port of one of a door's visitors
//! ```
//!
//! The block is one of its region's, and with the number it spells the peer: see [`Addresses`].

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use stage::{Addresses, Endpoint, PeerNo, dice};
use wire::CellId;

const PEER_BITS: u32 = 18;
const PRIVATE: u32 = 127 << 24 | 1 << PEER_BITS;
const NUMBER_BITS: u32 = 11;
/// One fewer than five bits hold, since the last would include the broadcast address.
const ALIASES: u16 = 31;
const SLOT_BITS: u32 = 10;
const DOOR_BITS: u32 = 7;
const VISITORS: u32 = 127 << 24 | 1 << (DOOR_BITS + SLOT_BITS);

#[derive(Clone, Debug)]
pub struct Plan {
    /// The first of the run's ports: one for public addresses, one for private ones, and one for each machine.
    pub port: u16,
    pub hosts: Vec<Ipv4Addr>,
    /// This machine's place among the hosts.
    pub machine: u32,
    /// How many threads carry this machine's packets.
    pub shards: usize,
    pub addresses: Addresses,
}

impl Plan {
    /// The bits of a private address that are its peer's number.
    pub(super) const PEER_MASK: u32 = (1 << PEER_BITS) - 1;

    /// The port of an endpoint that stands for all of a home's TCP.
    pub(super) const TCP: u16 = u16::MAX;
    /// Those of the endpoints that stand for a door's visitors.
    pub(super) const SLOTS: Range<u16> = ALIASES..ALIASES + (1 << SLOT_BITS);
    pub const MAX_DOORS: usize = 1 << DOOR_BITS;

    /// How many peers there are addresses for.
    pub fn max_peers(&self) -> u32 {
        (self.addresses.rounds() << NUMBER_BITS).min(1 << PEER_BITS)
    }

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

    /// Whether it does so because the machine that it fell to is `lost`. All machines have one order of heirs for each cell. So
    /// if they disagree on who else is lost, a cell may be audited twice, but is never left out.
    pub fn inherits(&self, cell: CellId, lost: &[u32]) -> bool {
        let heirs = (0..self.machines()).filter(|machine| !lost.contains(machine));
        lost.contains(&(cell.0 % self.machines()))
            && heirs.min_by_key(|machine| dice::hash(0, "heir", &[cell.0.into(), (*machine).into()]))
                == Some(self.machine)
    }

    pub fn shard(&self, peer: PeerNo) -> usize {
        (peer.0 / self.machines()) as usize % self.shards
    }

    pub fn public_port(&self) -> u16 {
        self.port
    }

    /// Where others reach the peer, if its NAT lets them.
    pub fn advertised(&self, peer: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new(self.public_ip(Endpoint::main(peer)), self.public_port())
    }

    /// Where the peer listens: for UDP, and for its client over TCP.
    pub fn private(&self, peer: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new((PRIVATE | peer.0).into(), self.port + 1)
    }

    /// Where a home's programs ask for a door, over TCP.
    pub fn proxy(&self, peer: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new(*self.private(peer).ip(), self.port)
    }

    /// Where a door listens, over TCP.
    pub fn door(&self, door: PeerNo) -> SocketAddrV4 {
        SocketAddrV4::new(*self.private(door).ip(), self.port + 2)
    }

    /// Where a machine hears from the others.
    pub fn trunk(&self, machine: u32) -> SocketAddrV4 {
        SocketAddrV4::new(self.hosts[machine as usize], self.port + 2 + machine as u16)
    }

    /// Whose socket that is. The port is 0 for a peer's own, and the real one for that of a door's visitor.
    pub(super) fn listener(&self, addr: SocketAddrV4) -> Option<Endpoint> {
        let peer = PeerNo(addr.ip().to_bits() & Self::PEER_MASK);
        if self.private(peer) == addr {
            return Some(Endpoint::main(peer));
        }
        let is_visitors = self.private(peer).ip() == addr.ip() && self.addresses.doors().contains(&peer.0);
        (is_visitors && (ALIASES..Self::TCP).contains(&addr.port())).then_some(Endpoint { peer, port: addr.port() })
    }

    /// The same the other way round. Every alias is the peer's own.
    pub(super) fn socket(&self, Endpoint { peer, port }: Endpoint) -> SocketAddrV4 {
        if port < ALIASES { self.private(peer) } else { SocketAddrV4::new(*self.private(peer).ip(), port) }
    }

    /// The emulator has one port, so a NAT's many ports are shown as a few addresses.
    pub(super) fn alias(nat_port: u16) -> u16 {
        nat_port.checked_sub(1).map_or(0, |port| 1 + port % (ALIASES - 1))
    }

    /// The endpoint's port is an [`alias`](Self::alias), or one of the [`SLOTS`](Self::SLOTS).
    pub(super) fn public_ip(&self, endpoint: Endpoint) -> Ipv4Addr {
        if let Some(slot) = endpoint.port.checked_sub(ALIASES) {
            return (VISITORS | (endpoint.peer.0 - self.addresses.doors().start) << SLOT_BITS | u32::from(slot)).into();
        }
        let (block, number) = self.addresses.of(endpoint.peer);
        (Ipv4Addr::new(127, block, 0, 0).to_bits() | u32::from(endpoint.port) << NUMBER_BITS | number).into()
    }

    pub(super) fn endpoint(&self, ip: Ipv4Addr) -> Option<Endpoint> {
        if let Some(place) = ip.to_bits().checked_sub(VISITORS).filter(|place| place >> (DOOR_BITS + SLOT_BITS) == 0) {
            let door = self.addresses.doors().nth((place >> SLOT_BITS) as usize)?;
            return Some(Endpoint { peer: PeerNo(door), port: ALIASES + (place % (1 << SLOT_BITS)) as u16 });
        }
        let [127, block, high, low] = ip.octets() else { return None };
        let host = u16::from_be_bytes([high, low]);
        let peer = self.addresses.peer_at(block, u32::from(host) % (1 << NUMBER_BITS))?;
        Some(Endpoint { peer, port: host >> NUMBER_BITS }).filter(|endpoint| endpoint.port < ALIASES)
    }
}
