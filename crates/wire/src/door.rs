//! A *door* is an always-on peer that takes WebSockets: from peers without UDP, and from visitors who have only a browser.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Hash, RendezvousPeer};

const MAX_URL: usize = 200;

/// For a peer without UDP, datagrams to and from this address are those of its door's WebSocket.
pub const CARRIER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(240, 0, 0, 0)), 1);

/// Whether the address stands for a WebSocket. No network routes this block, so no UDP is sent to it or believed from it.
pub fn is_carried(addr: SocketAddr) -> bool {
    matches!(addr.ip(), IpAddr::V4(ip) if (240..248).contains(&ip.octets()[0]))
}

/// Such an address. Its IP part depends only on `home`, so the limits on one home hold at every door.
pub fn carried_addr(home: &[u8], port: u16) -> SocketAddr {
    let [a, b, c, d, ..] = Hash::of(home).0;
    (Ipv4Addr::new(241 + a % 7, b, c, d), port).into()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Door {
    pub peer: RendezvousPeer,
    pub url: DoorUrl,
    /// Whoever names it would trust it with a visitor. Any door will do for a peer, since it reads nothing of that.
    pub is_trusted: bool,
}

/// `http://` or `https://`, a host and perhaps a port. It is safe to print, and to put in a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorUrl(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a door's address looks like https://play.example.org or http://192.168.1.5:8080, with no path")]
pub struct BadDoorUrl;

impl DoorUrl {
    /// One that came from another peer may not be.
    pub fn is_valid(&self) -> bool {
        self.0.parse().as_ref() == Ok(self)
    }

    pub fn is_secure(&self) -> bool {
        self.0.starts_with("https://")
    }

    /// Whether it means something only inside one home.
    pub fn is_local(&self) -> bool {
        self.host().parse().is_ok_and(crate::is_local)
    }

    /// An IPv6 address comes without its brackets.
    pub fn host(&self) -> &str {
        split(&self.0).map_or("", |(host, _)| host)
    }

    pub fn port(&self) -> u16 {
        split(&self.0).and_then(|(_, port)| port).unwrap_or(if self.is_secure() { 443 } else { 80 })
    }
}

fn split(url: &str) -> Option<(&str, Option<u16>)> {
    let authority = url.strip_prefix("https://").or_else(|| url.strip_prefix("http://"))?;
    let (host, rest) = match authority.strip_prefix('[') {
        Some(bracketed) => bracketed.split_once(']').filter(|(ip, _)| ip.parse::<std::net::Ipv6Addr>().is_ok())?,
        None => {
            let (host, rest) = authority.split_at(authority.find(':').unwrap_or(authority.len()));
            let is_label = |it: &str| !it.is_empty() && it.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-');
            host.split('.').all(is_label).then_some((host, rest))?
        }
    };
    if rest.is_empty() {
        return Some((host, None));
    }
    let digits = rest.strip_prefix(':').filter(|it| it.bytes().all(|byte| byte.is_ascii_digit()))?;
    Some((host, Some(digits.parse().ok().filter(|&port| port > 0)?)))
}

impl FromStr for DoorUrl {
    type Err = BadDoorUrl;

    /// Without a scheme it is `https`.
    fn from_str(text: &str) -> Result<Self, BadDoorUrl> {
        let text = text.trim().trim_end_matches('/').to_ascii_lowercase();
        let url = if text.contains("://") { text } else { format!("https://{text}") };
        if url.len() <= MAX_URL && split(&url).is_some() { Ok(Self(url)) } else { Err(BadDoorUrl) }
    }
}

impl fmt::Display for DoorUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[test]
fn a_doors_address_is_a_scheme_a_host_and_a_port_and_nothing_else() {
    let read = |text: &str| text.parse::<DoorUrl>().map(|it| (it.is_secure(), it.host().to_owned(), it.port()));
    assert_eq!(read(" Play.Example.org/ "), Ok((true, "play.example.org".into(), 443)));
    assert_eq!(read("http://192.168.1.5:8080"), Ok((false, "192.168.1.5".into(), 8080)));
    assert_eq!(read("https://[2001:db8::1]:8443"), Ok((true, "2001:db8::1".into(), 8443)));
    for bad in ["", "ftp://a", "https://a/b", "https://a:0", "https://u@a", "https://a\"b", "https://[a]", "a:+1"] {
        assert_eq!(read(bad), Err(BadDoorUrl), "{bad}");
    }
}
