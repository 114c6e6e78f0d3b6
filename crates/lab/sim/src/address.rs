//! A peer's number is in its IP address, so finding where a packet goes takes no table.

use std::net::{Ipv4Addr, SocketAddr};

use stage::{Endpoint, PeerNo};

const FIRST_IP: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();
const MAIN_PORT: u16 = 7400;

pub fn of(endpoint: Endpoint) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_IP + endpoint.peer.0), MAIN_PORT + endpoint.port).into()
}

pub fn main(peer: PeerNo) -> SocketAddr {
    of(Endpoint::main(peer))
}

pub fn endpoint(addr: SocketAddr) -> Option<Endpoint> {
    let SocketAddr::V4(addr) = addr else { return None };
    Some(Endpoint {
        peer: PeerNo(addr.ip().to_bits().checked_sub(FIRST_IP)?),
        port: addr.port().checked_sub(MAIN_PORT)?,
    })
}
