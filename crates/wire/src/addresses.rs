//! How contacts keep and encode their addresses.

use std::fmt;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

use serde::{Deserialize, Serialize};

/// A socket address in 18 bytes, where the standard library's takes 32. A peer keeps thousands.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PackedAddr(Ipv6Addr, u16);

impl PackedAddr {
    pub fn get(self) -> SocketAddr {
        SocketAddr::new(self.0.to_canonical(), self.1)
    }
}

impl From<SocketAddr> for PackedAddr {
    fn from(addr: SocketAddr) -> Self {
        match addr {
            SocketAddr::V4(addr) => Self(addr.ip().to_ipv6_mapped(), addr.port()),
            SocketAddr::V6(addr) => Self(*addr.ip(), addr.port()),
        }
    }
}

impl fmt::Debug for PackedAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

/// One address or two, as they are encoded. One alone has the very bytes of a [`SocketAddr`], as it must: it is in
/// hash-chained logs and digested states from before there could be two.
#[derive(Serialize, Deserialize)]
pub(crate) enum Addresses {
    V4(SocketAddrV4),
    V6(SocketAddrV6),
    Two(SocketAddr, SocketAddr),
}

impl Addresses {
    pub fn new(addr: SocketAddr, alt: Option<PackedAddr>) -> Self {
        match (addr, alt) {
            (SocketAddr::V4(addr), None) => Self::V4(addr),
            (SocketAddr::V6(addr), None) => Self::V6(addr),
            (addr, Some(alt)) => Self::Two(addr, alt.get()),
        }
    }

    pub fn split(self) -> (SocketAddr, Option<PackedAddr>) {
        match self {
            Self::V4(addr) => (addr.into(), None),
            Self::V6(addr) => (addr.into(), None),
            Self::Two(addr, alt) => (addr, Some(alt.into())),
        }
    }
}
