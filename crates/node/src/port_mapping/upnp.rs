//! A mapping by UPnP, from routers that do not simply grant what is asked. Everything here blocks.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use anyhow::{Result, bail};

use super::lease::{Grant, Lease};
use super::service::{Fault, Service};
use super::{LEASE, RENEWAL, Router, SecondRouter, search};

/// The outside ports that are tried, where other machines have taken some.
const PORTS: usize = 16;
/// More mappings than a home router holds.
const MAX_LISTED: u32 = 1024;

/// Asks for `port`, or one soon after it. `held` is this router's last lease.
pub fn map(router: Router, port: u16, held: Option<&Lease>) -> Result<Lease> {
    // A router that has rebooted may take its orders at another address.
    if let Some(Lease { grant: Grant::Upnp { service, .. }, .. }) = held
        && let Ok(lease) = map_by(service, router, port, held)
    {
        return Ok(lease);
    }
    let mut failures = Vec::new();
    for service in search::services(router)? {
        match map_by(&service, router, port, held) {
            Ok(lease) => return Ok(lease),
            Err(error) => failures.push(error),
        }
    }
    // A connection that is not in use has no address, which says nothing of the one that is.
    let is_unused = |error: &anyhow::Error| error.downcast_ref().is_some_and(|SecondRouter(ip)| ip.is_unspecified());
    Err(failures.into_iter().min_by_key(is_unused).expect("a search that finds nothing fails"))
}

fn map_by(service: &Service, router: Router, first_port: u16, held: Option<&Lease>) -> Result<Lease> {
    let ip = super::public(service.external_ip()?)?;
    for port in (first_port..=u16::MAX).take(PORTS) {
        match add(service, port, router.inside) {
            Ok(is_permanent) => return Ok(granted(service, router, (ip, port), is_permanent)),
            Err(error) if Fault::PORT_TAKEN.is(&error) => {}
            Err(error) => return Err(error),
        }
        if let Some(lease) = if_ours(service, router, (ip, port), held.filter(|held| held.outside.port() == port)) {
            return Ok(lease);
        }
    }
    bail!("other machines have taken port {first_port}, and those after it")
}

/// Some routers call a port taken even to its holder. Their list says whose it is. Without a list, it is ours while our lease runs.
fn if_ours(service: &Service, router: Router, (ip, port): (IpAddr, u16), held: Option<&Lease>) -> Option<Lease> {
    let listed = is_listed_as_ours(service, port, router.inside);
    let kept = |held: &Lease| Lease { outside: SocketAddr::new(ip, port), ..held.clone() };
    match (listed, held) {
        (Some(false), _) | (None, None) => None,
        (_, Some(Lease { grant: Grant::Upnp { is_permanent: true, .. }, .. })) => {
            Some(granted(service, router, (ip, port), true))
        }
        (_, Some(held)) if held.time_left() > LEASE / 2 => Some(kept(held)),
        (Some(true), _) => {
            let renewed = service.remove(port).ok().and_then(|()| add(service, port, router.inside).ok());
            renewed.map(|is_permanent| granted(service, router, (ip, port), is_permanent)).or(held.map(kept))
        }
        // It can be had again once it has lapsed, and the router's clock may be a little behind ours.
        (None, Some(held)) => (held.ends.elapsed() < RENEWAL).then(|| kept(held)),
    }
}

fn granted(service: &Service, router: Router, outside: (IpAddr, u16), is_permanent: bool) -> Lease {
    Lease::new(router, outside.into(), LEASE, Grant::Upnp { service: service.clone(), is_permanent })
}

/// Says whether the mapping is permanent.
fn add(service: &Service, port: u16, inside: SocketAddrV4) -> Result<bool> {
    match service.add(port, inside, LEASE) {
        Err(error) if Fault::ONLY_PERMANENT.is(&error) => service.add(port, inside, Duration::ZERO).map(|()| true),
        added => added.map(|()| false),
    }
}

/// `None` if the router does not list that port.
fn is_listed_as_ours(service: &Service, port: u16, inside: SocketAddrV4) -> Option<bool> {
    let mut listed = (0..MAX_LISTED).map_while(|index| service.mapping(index).ok());
    let entry = listed.find(|it| it.is_udp && it.port == port)?;
    Some(entry.inside == inside.to_string())
}

/// Says whether no mapping of ours is left. A router that has rebooted may have given the port to another machine.
pub fn remove(service: &Service, port: u16, inside: SocketAddrV4, is_permanent: bool) -> bool {
    let renewed = service.add(port, inside, if is_permanent { Duration::ZERO } else { LEASE });
    let is_anothers =
        renewed.is_err_and(|it| Fault::PORT_TAKEN.is(&it)) && is_listed_as_ours(service, port, inside) != Some(true);
    is_anothers || service.remove(port).is_ok()
}

#[cfg(test)]
pub(super) mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, UdpSocket};

    use std::sync::mpsc;
    use std::time::Duration;

    /// Answers a search after `delay`, and a request with the error that `refuses` gives for its body. Returns those bodies.
    pub fn speak_upnp(
        ssdp: UdpSocket,
        delay: Duration,
        refuses: impl Fn(&str) -> Option<u16> + Send + 'static,
    ) -> mpsc::Receiver<String> {
        let (http, (tell, told)) = (TcpListener::bind((ssdp.local_addr().unwrap().ip(), 0)).unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let mut search = [0; 512];
            let (len, from) = ssdp.recv_from(&mut search).unwrap();
            // A search that was passed on names its sender.
            let from = String::from_utf8_lossy(&search[..len]).parse().unwrap_or(from);
            std::thread::sleep(delay);
            let here = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{}/root\r\n\r\n", http.local_addr().unwrap());
            ssdp.send_to(here.as_bytes(), from).unwrap();
            for stream in http.incoming() {
                let mut stream = BufReader::new(stream.unwrap());
                let head = Vec::from_iter(stream.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
                let len = |line: &String| line.to_lowercase().strip_prefix("content-length: ")?.parse::<u64>().ok();
                let body = std::io::read_to_string(stream.by_ref().take(head.iter().filter_map(len).sum())).unwrap();
                let page = page(&head[0], &body, refuses(&body));
                let _ = tell.send(body);
                write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{page}", page.len()).unwrap();
            }
        });
        told
    }

    fn page(request: &str, body: &str, error: Option<u16>) -> String {
        // The first connection is not in use, as on many DSL routers.
        const DEVICE: &str = "<root><device><serviceList><service>\
            <serviceType>urn:schemas-upnp-org:service:WANPPPConnection:1</serviceType>\
            <controlURL>unused</controlURL></service><service>\
            <serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>\
            <SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL></service></serviceList></device></root>";
        let soap = |inner: &str| format!("<Envelope><Body>{inner}</Body></Envelope>");
        match error {
            _ if request.contains("/root") => DEVICE.into(),
            _ if request.contains("/unused") => soap(
                "<GetExternalIPAddressResponse><NewExternalIPAddress>0.0.0.0</NewExternalIPAddress>\
                 </GetExternalIPAddressResponse>",
            ),
            Some(code) => soap(&format!(
                "<Fault><detail><UPnPError><errorCode>{code}</errorCode><errorDescription>No</errorDescription>\
                 </UPnPError></detail></Fault>"
            )),
            None if body.contains("AddPortMapping") => soap("<AddPortMappingResponse/>"),
            None if body.contains("DeletePortMapping") => soap("<DeletePortMappingResponse/>"),
            None => soap(
                "<GetExternalIPAddressResponse><NewExternalIPAddress>203.0.113.8</NewExternalIPAddress>\
                 </GetExternalIPAddressResponse>",
            ),
        }
    }
}
