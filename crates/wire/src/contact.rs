//! The way to a peer.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::PeerId;
use crate::addresses::{Addresses, PackedAddr};

/// A peer, and how it could last be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedContact", into = "EncodedContact")]
pub struct Contact {
    pub id: PeerId,
    /// Where it is seen from outside its home.
    pub addr: SocketAddr,
    /// The same in the other family, if it has both IPv4 and IPv6.
    pub alt: Option<PackedAddr>,
    /// Present if its router lets no stranger in.
    pub via: Option<RendezvousPeer>,
}

impl Contact {
    /// A peer that is not known to have another address, or to need a rendezvous peer.
    pub fn new(id: PeerId, addr: SocketAddr) -> Self {
        Self { id, addr, alt: None, via: None }
    }

    pub fn addrs(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        [self.addr].into_iter().chain(self.alt.map(PackedAddr::get))
    }

    /// It is now seen at `addr`. If it has an address in each family, it keeps the other.
    pub fn move_to(&mut self, addr: SocketAddr) {
        if self.alt.is_some() && addr.is_ipv4() != self.addr.is_ipv4() {
            self.alt = Some(self.addr.into());
        }
        self.addr = addr;
    }

    /// The same contact, with its address in the family of `own` first.
    pub fn as_seen_from(mut self, own: SocketAddr) -> Self {
        self.addrs().find(|addr| addr.is_ipv4() == own.is_ipv4()).inspect(|&addr| self.move_to(addr));
        self
    }

    /// Whether a stranger who has tried this one has tried the other too. Some routers show everybody another address.
    pub fn is_same_way(&self, other: &Self) -> bool {
        let is_tried = |addr| self.addrs().any(|tried| tried == addr);
        self.id == other.id && self.via == other.via && (self.via.is_some() || other.addrs().all(is_tried))
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedContact {
    id: PeerId,
    addr: Addresses,
    via: Option<RendezvousPeer>,
}

impl From<Contact> for EncodedContact {
    fn from(Contact { id, addr, alt, via }: Contact) -> Self {
        Self { id, addr: Addresses::new(addr, alt), via }
    }
}

impl From<EncodedContact> for Contact {
    fn from(EncodedContact { id, addr, via }: EncodedContact) -> Self {
        let (addr, alt) = addr.split();
        Self { id, addr, alt, via }
    }
}

/// A peer that strangers can reach, and to which a hidden peer keeps a connection open.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(PeerId, Addresses)", into = "(PeerId, Addresses)")]
pub struct RendezvousPeer {
    pub id: PeerId,
    addr: PackedAddr,
    alt: Option<PackedAddr>,
}

impl RendezvousPeer {
    pub fn contact(self) -> Contact {
        Contact { alt: self.alt, ..Contact::new(self.id, self.addr.get()) }
    }
}

impl From<Contact> for RendezvousPeer {
    fn from(Contact { id, addr, alt, .. }: Contact) -> Self {
        Self { id, addr: addr.into(), alt }
    }
}

impl From<(PeerId, Addresses)> for RendezvousPeer {
    fn from((id, addresses): (PeerId, Addresses)) -> Self {
        let (addr, alt) = addresses.split();
        Self { id, addr: addr.into(), alt }
    }
}

impl From<RendezvousPeer> for (PeerId, Addresses) {
    fn from(via: RendezvousPeer) -> Self {
        (via.id, Addresses::new(via.addr.get(), via.alt))
    }
}

impl std::fmt::Debug for RendezvousPeer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} at {:?}", self.id, self.addr)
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
    fn a_rendezvous_peer_keeps_its_address_in_either_family() {
        for addr in ["192.0.2.1:7400", "[2001:db8::1]:7400"] {
            let open = Contact::new(PeerId([1; 32]), addr.parse().unwrap());
            let hidden = Contact { id: PeerId([2; 32]), via: Some(open.into()), ..open };
            assert_eq!(decode::<Contact>(&encode(&hidden)).unwrap().via.map(RendezvousPeer::contact), Some(open));
        }
    }

    fn both_families() -> [SocketAddr; 2] {
        ["192.0.2.1:7400", "[2001:db8::1]:7400"].map(|addr| addr.parse().unwrap())
    }

    #[test]
    fn a_contact_with_one_address_has_the_bytes_of_the_first_release() {
        let (id, open) = (PeerId([1; 32]), PeerId([2; 32]));
        for addr in both_families() {
            for via in both_families().map(Some).into_iter().chain([None]) {
                let released = encode(&(id, addr, via.map(|via| (open, via))));
                let contact = Contact { via: via.map(|via| Contact::new(open, via).into()), ..Contact::new(id, addr) };
                assert_eq!((decode(&released), encode(&contact)), (Ok(contact), released));
            }
        }
    }

    #[test]
    fn a_contact_with_two_addresses_keeps_both_when_it_is_sent_or_seen_in_the_other_family() {
        let [v4, v6] = both_families();
        let open = Contact { alt: Some(v6.into()), ..Contact::new(PeerId([1; 32]), v4) };
        let hidden = Contact { via: Some(open.into()), ..open };
        assert_eq!(decode(&encode(&hidden)), Ok(hidden));
        assert!(open.as_seen_from(v6).addrs().eq([v6, v4]) && open.as_seen_from(v4) == open);
    }
}
