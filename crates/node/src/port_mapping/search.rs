//! Finding the UPnP services that may lead to the internet. Everything here blocks.
//!
//! `igd_next` takes the first box that answers, and its first service. A spare router that only serves Wi-Fi often answers
//! sooner than the real one, and a DSL router may list an unused connection before the one that is up.

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use igd_next::Gateway;
use url::Url;
use xmltree::Element;

use super::Router;

/// A router may wait up to three seconds before it answers.
const SEARCH: Duration = Duration::from_secs(4);
const FETCH: Duration = Duration::from_secs(2);
const MAX_DESCRIPTION_BYTES: u64 = 64 * 1024;
/// Boxes that are asked beside the default gateway.
const MAX_OTHERS: usize = 4;
const DEVICE: &str = "urn:schemas-upnp-org:device:InternetGatewayDevice:1";
const SERVICES: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];

/// The default gateway's services. If it has none, those of other boxes, since a router may answer from a second address.
pub fn services(router: Router) -> Result<Vec<Gateway>> {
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

fn described_at(addr: SocketAddr, page: &Url) -> Result<Vec<Gateway>> {
    let request = attohttpc::get(page).proxy_settings(attohttpc::ProxySettings::builder().build());
    let response = request.follow_redirects(false).connect_timeout(FETCH).timeout(FETCH).send()?;
    let mut description = Vec::new();
    response.split().2.take(MAX_DESCRIPTION_BYTES).read_to_end(&mut description)?;
    // The parser recurses, and a real description nests under ten deep.
    let tags = description.iter().filter(|byte| **byte == b'<').count();
    ensure!(tags < 1000, "its description is too long");
    let root = Element::parse(&description[..])?;
    let base = text_of(&root, "URLBase").and_then(|base| Url::parse(&base).ok()).unwrap_or_else(|| page.clone());
    let (mut pending, mut services) = (vec![&root], Vec::new());
    while let Some(element) = pending.pop() {
        pending.extend(element.children.iter().rev().filter_map(|child| child.as_element()));
        services.extend(connection(element, &base).filter(|it| it.addr.ip() == addr.ip()));
    }
    Some(services).filter(|services| !services.is_empty()).context("it is no router")
}

fn connection(service: &Element, base: &Url) -> Option<Gateway> {
    let service_type = text_of(service, "serviceType").filter(|kind| SERVICES.contains(&kind.as_str()))?;
    let control = base.join(&text_of(service, "controlURL")?).ok()?;
    Some(Gateway {
        addr: address_of(&control)?,
        root_url: base.path().into(),
        control_url: control.into(),
        control_schema_url: String::new(),
        control_schema: standard_arguments(),
        service_type,
    })
}

fn text_of(element: &Element, child: &str) -> Option<String> {
    Some(element.get_child(child)?.get_text()?.trim().into())
}

fn standard_arguments() -> HashMap<String, Vec<String>> {
    let mapping = ["RemoteHost", "ExternalPort", "Protocol"];
    let terms = ["InternalPort", "InternalClient", "Enabled", "PortMappingDescription", "LeaseDuration"];
    let actions = [("AddPortMapping", [&mapping[..], &terms].concat()), ("DeletePortMapping", mapping.to_vec())];
    actions.map(|(action, names)| (action.into(), names.iter().map(|name| format!("New{name}")).collect())).into()
}
