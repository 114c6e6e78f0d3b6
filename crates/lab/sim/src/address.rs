//! A peer's number is in its IP address, so finding where a packet goes takes no table.

use std::net::{Ipv4Addr, SocketAddr};

use stage::{Addresses, Endpoint, PeerNo};

const NETWORK: u8 = 10;
const MAIN_PORT: u16 = 7400;

pub fn of(addresses: &Addresses, endpoint: Endpoint) -> SocketAddr {
    let (block, number) = addresses.of(endpoint.peer);
    let ip = Ipv4Addr::new(NETWORK, block, 0, 1).to_bits() + number;
    (Ipv4Addr::from_bits(ip), MAIN_PORT + endpoint.port).into()
}

pub fn main(addresses: &Addresses, peer: PeerNo) -> SocketAddr {
    of(addresses, Endpoint::main(peer))
}

pub fn endpoint(addresses: &Addresses, addr: SocketAddr) -> Option<Endpoint> {
    let SocketAddr::V4(addr) = addr else { return None };
    let [NETWORK, block, high, low] = addr.ip().octets() else { return None };
    Some(Endpoint {
        peer: addresses.peer_at(block, u16::from_be_bytes([high, low]).checked_sub(1)?.into())?,
        port: addr.port().checked_sub(MAIN_PORT)?,
    })
}
