//! A datagram on its way between two homes, and its form between two machines.

use stage::{Endpoint, PeerNo, UDP_OVERHEAD};

use super::Plan;

/// A leg and two public addresses. With IP and UDP it leaves 1,463 bytes of an Ethernet's 1,500 to the peers.
const HEADER: usize = 9;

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

    pub fn wrap(&self, plan: &Plan) -> Vec<u8> {
        let [from, to] = [self.from, self.to].map(|endpoint| plan.public_ip(endpoint).octets());
        [&[self.leg as u8], &from[..], &to, &self.bytes].concat()
    }

    pub fn unwrap(wrapped: &[u8], plan: &Plan) -> Option<Self> {
        let (&[leg, a, b, c, d, e, f, g, h], bytes) = wrapped.split_first_chunk::<HEADER>()?;
        Some(Self {
            leg: *[Leg::Uplink, Leg::Downlink].get(usize::from(leg))?,
            from: plan.endpoint([a, b, c, d].into())?,
            to: plan.endpoint([e, f, g, h].into())?,
            bytes: bytes.to_vec(),
        })
    }
}
