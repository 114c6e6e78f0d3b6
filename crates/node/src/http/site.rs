//! Where a browser finds this run's pages.
//!
//! While a peer is away, any user of the machine can serve a page from its port. That page reads all that the browser
//! keeps for its origin, and can leave a service worker there. So each run has an origin that nobody could foresee.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

use anyhow::Result;

use super::listener::Listener;
use crate::sockets;
use crate::words::reader::Setting;

/// A browser calls either for a name under `.localhost`, so neither may be left to another user.
const LOCALHOST: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

pub struct Site {
    pub listener: Listener,
    /// For programs.
    pub addr: SocketAddr,
    /// For browsers: a host and a port.
    pub authority: String,
}

impl Site {
    pub fn bind(wanted: SocketAddr) -> Result<Self> {
        let (sockets, addr) = sockets::bind(wanted, Setting::HTTP, open)?;
        let authority = if LOCALHOST.contains(&addr.ip()) && os::browsers_resolve_localhost_names() {
            format!("{:.20}.localhost:{}", client::proof::draw(), addr.port())
        } else {
            addr.to_string()
        };
        Ok(Self { listener: Listener::new(sockets)?, addr, authority })
    }
}

fn open(addr: SocketAddr) -> io::Result<Vec<TcpListener>> {
    let mut sockets = vec![TcpListener::bind(addr)?];
    for other in LOCALHOST.into_iter().filter(|other| LOCALHOST.contains(&addr.ip()) && *other != addr.ip()) {
        match TcpListener::bind((other, addr.port())) {
            Err(error) if matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::PermissionDenied) => {
                return Err(error);
            }
            // On a machine that lacks the address, nobody else can listen there either.
            bound => sockets.extend(bound),
        }
    }
    Ok(sockets)
}

#[tokio::test]
#[should_panic(expected = "known issue K72: the origin is the address")]
async fn a_page_at_another_address_has_an_origin_that_nobody_can_foresee_too() {
    let site = Site::bind(([127, 0, 0, 2], 0).into()).unwrap();
    assert!(site.authority != site.addr.to_string(), "known issue K72: the origin is the address");
}
