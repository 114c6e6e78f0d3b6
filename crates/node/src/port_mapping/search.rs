//! Finding the UPnP services that may lead to the internet. Everything here blocks.
//!
//! The first box that answers may not be the one, nor its first service. A spare router that only serves Wi-Fi often answers
//! sooner than the real one, and a DSL router may list an unused connection before the one that is up.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use url::Url;
use xmltree::Element;

use super::Router;
use super::service::{Service, fetch_xml, text_of};

pub const MULTICAST: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(239, 255, 255, 250)), 1900);
/// A router may wait up to three seconds before it answers.
const SEARCH: Duration = Duration::from_secs(4);
const FETCH: Duration = Duration::from_secs(2);
/// Boxes that are asked beside the default gateway.
const MAX_OTHERS: usize = 4;
const DEVICE: &str = "urn:schemas-upnp-org:device:InternetGatewayDevice:1";
const SERVICES: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];

/// The default gateway's services. If it has none, those of other boxes, since a router may answer from a second address.
pub fn services(router: Router) -> Result<Vec<Service>> {
    let socket = UdpSocket::bind((*router.inside.ip(), 0))?;
    for target in [DEVICE].iter().chain(&SERVICES) {
        let host = router.search;
        let request =
            format!("M-SEARCH * HTTP/1.1\r\nHOST: {host}\r\nST: {target}\r\nMAN: \"ssdp:discover\"\r\nMX: 3\r\n\r\n");
        socket.send_to(request.as_bytes(), host)?;
    }
    let (ends, mut others, mut datagram) = (Instant::now() + SEARCH, BTreeSet::new(), [0; 1500]);
    while let Some(left) = ends.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
        socket.set_read_timeout(Some(left))?;
        let Ok((len, from)) = socket.recv_from(&mut datagram) else { continue };
        let Some((addr, page)) = location(&datagram[..len]) else { continue };
        if addr.ip() == IpAddr::V4(router.gateway) {
            if let Ok(services) = described_at(addr, &page) {
                return Ok(services);
            }
        } else if addr.ip() == from.ip() && others.len() < MAX_OTHERS {
            others.insert((addr, page));
        }
    }
    let services = Vec::from_iter(others.iter().filter_map(|(addr, page)| described_at(*addr, page).ok()).flatten());
    ensure!(!services.is_empty(), "no router answers");
    Ok(services)
}

fn location(answer: &[u8]) -> Option<(SocketAddr, Url)> {
    let mut headers = std::str::from_utf8(answer).ok()?.lines().filter_map(|line| line.split_once(':'));
    let page = Url::parse(headers.find(|(name, _)| name.eq_ignore_ascii_case("location"))?.1.trim()).ok()?;
    Some((address_of(&page)?, page))
}

/// No name is looked up: a box is only ever called at the address from which it answered, or at the gateway's.
fn address_of(page: &Url) -> Option<SocketAddr> {
    let ip = page.host_str().filter(|_| page.scheme() == "http")?.parse().ok()?;
    Some(SocketAddr::new(ip, page.port_or_known_default()?))
}

fn described_at(addr: SocketAddr, page: &Url) -> Result<Vec<Service>> {
    let root = fetch_xml(attohttpc::get(page), FETCH)?;
    let base = text_of(&root, "URLBase").and_then(|base| Url::parse(&base).ok()).unwrap_or_else(|| page.clone());
    let (mut pending, mut services) = (vec![&root], Vec::new());
    while let Some(element) = pending.pop() {
        pending.extend(element.children.iter().rev().filter_map(|child| child.as_element()));
        services.extend(
            connection(element, &base).filter(|it| address_of(&it.control).is_some_and(|at| at.ip() == addr.ip())),
        );
    }
    Some(services).filter(|services| !services.is_empty()).context("it is no router")
}

fn connection(service: &Element, base: &Url) -> Option<Service> {
    let listed = text_of(service, "serviceType")?;
    let kind = SERVICES.into_iter().find(|&kind| kind == listed)?;
    Some(Service { kind, control: base.join(&text_of(service, "controlURL")?).ok()? })
}
