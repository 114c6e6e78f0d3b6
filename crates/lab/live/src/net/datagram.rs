//! A datagram on its way between two homes.

use stage::{Endpoint, PeerNo, UDP_OVERHEAD};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub leg: Leg,
    pub from: Endpoint,
    pub to: Endpoint,
    pub bytes: Vec<u8>,
}

/// What a datagram meets next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leg {
    /// Its sender's router and uplink, and the path.
    Uplink,
    /// Its receiver's router and downlink.
    Downlink,
    /// Its receiver's socket.
    Delivery,
}

impl Datagram {
    /// The peer whose machine and shard must handle it next.
    pub fn keeper(&self) -> PeerNo {
        if self.leg == Leg::Uplink { self.from.peer } else { self.to.peer }
    }

    /// What it weighs on a link.
    pub fn wire_len(&self) -> usize {
        self.bytes.len() + UDP_OVERHEAD
    }
}
