//! The way to a peer.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::PeerId;

/// A peer, and how it could last be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    pub id: PeerId,
    /// Where it is seen from outside its home.
    pub addr: SocketAddr,
    /// Present if its router lets no stranger in.
    pub via: Option<GoBetween>,
}

impl Contact {
    /// A peer that is not known to need a go-between.
    pub fn new(id: PeerId, addr: SocketAddr) -> Self {
        Self { id, addr, via: None }
    }

    /// Whether a stranger would try both in the same way. Some routers show everybody another address.
    pub fn is_same_way(&self, other: &Self) -> bool {
        self.id == other.id && self.via == other.via && (self.via.is_some() || self.addr == other.addr)
    }
}

/// A peer that strangers can reach, and to which a hidden peer keeps a connection open.
///
/// Every contact has room for one, so it is packed.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(PeerId, SocketAddr)", into = "(PeerId, SocketAddr)")]
pub struct GoBetween {
    pub id: PeerId,
    ip: Ipv6Addr,
    port: u16,
}

impl GoBetween {
    pub fn contact(self) -> Contact {
        Contact::new(self.id, SocketAddr::new(self.ip.to_canonical(), self.port))
    }
}

impl From<Contact> for GoBetween {
    fn from(contact: Contact) -> Self {
        (contact.id, contact.addr).into()
    }
}

impl From<(PeerId, SocketAddr)> for GoBetween {
    fn from((id, addr): (PeerId, SocketAddr)) -> Self {
        let ip = match addr {
            SocketAddr::V4(addr) => addr.ip().to_ipv6_mapped(),
            SocketAddr::V6(addr) => *addr.ip(),
        };
        Self { id, ip, port: addr.port() }
    }
}

impl From<GoBetween> for (PeerId, SocketAddr) {
    fn from(via: GoBetween) -> Self {
        (via.id, via.contact().addr)
    }
}

impl std::fmt::Debug for GoBetween {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} at {}", self.id, self.contact().addr)
    }
}

/// Whether a stranger can call a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    #[default]
    Unknown,
    Open,
    /// Its router lets in only those whom it has called, but shows them all one address. So a hole can be punched.
    Cone,
    /// Its router shows everybody another address. It can talk directly only to open peers.
    Symmetric,
}

impl Reach {
    pub fn is_hidden(self) -> bool {
        matches!(self, Self::Cone | Self::Symmetric)
    }
}

/// Whether the address means something only inside one house or one provider.
pub fn is_local(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let is_carriers = matches!(ip.octets(), [100, 64..128, ..]);
            ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_carriers
        }
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_go_between_keeps_its_address_in_either_family() {
        for addr in ["192.0.2.1:7400", "[2001:db8::1]:7400"] {
            let open = Contact::new(PeerId([1; 32]), addr.parse().unwrap());
            let hidden = Contact { id: PeerId([2; 32]), via: Some(open.into()), ..open };
            assert_eq!(decode::<Contact>(&encode(&hidden)).unwrap().via.map(GoBetween::contact), Some(open));
        }
    }
}
