//! A mapping by UPnP, from routers that do not simply grant what is asked. Everything here blocks.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, bail};
use igd_next::PortMappingProtocol::UDP;
use igd_next::{AddPortError, Gateway, SearchOptions};

use super::{LEASE, Lease, Router};

/// The search lets a router wait up to three seconds before it answers, and then two pages must be fetched.
const SEARCH: Duration = Duration::from_secs(5);
/// The outside ports that are tried, where other machines have taken some.
const PORTS: usize = 16;
/// How long a router may hold up the end of the process, for two requests.
const REMOVAL: Duration = Duration::from_millis(800);
/// More mappings than a home router holds.
const MAX_LISTED: u32 = 1024;
const DESCRIPTION: &str = "Driftmoor";

pub fn map(router: Router) -> Result<Lease> {
    let mut options = SearchOptions::default();
    (options.bind_addr, options.broadcast_address) = ((*router.inside.ip(), 0).into(), router.search);
    (options.timeout, options.allowed_gateway_ips) = (Some(SEARCH), vec![router.gateway.into()]);
    let gateway = igd_next::search_gateway(options)?;
    let ip = super::public(gateway.get_external_ip()?)?;
    for port in (router.outside_port..=u16::MAX).take(PORTS) {
        let add =
            |time: Duration| gateway.add_port(UDP, port, router.inside.into(), time.as_secs() as u32, DESCRIPTION);
        let (added, is_permanent) = match add(LEASE) {
            Err(AddPortError::OnlyPermanentLeasesSupported) => (add(Duration::ZERO), true),
            added => (added, false),
        };
        if !matches!(added, Err(AddPortError::PortInUse)) {
            added?;
            let permanent_at = is_permanent.then_some(gateway);
            return Ok(Lease { outside: SocketAddr::new(ip, port), time: LEASE, permanent_at });
        }
    }
    bail!("other machines have taken port {}, and those after it", router.outside_port)
}

/// A mapping that would never lapse, and so is removed when this is dropped.
pub struct Permanent {
    pub gateway: Gateway,
    pub port: u16,
    pub inside: SocketAddrV4,
}

impl Drop for Permanent {
    fn drop(&mut self) {
        let (gateway, port, inside, (tell, told)) = (self.gateway.clone(), self.port, self.inside, mpsc::channel());
        let remove = move || is_anothers(&gateway, port, inside) || gateway.remove_port(UDP, port).is_ok();
        let _ = std::thread::Builder::new().spawn(move || tell.send(remove()));
        if told.recv_timeout(REMOVAL) != Ok(true) {
            tracing::info!("the router may go on forwarding UDP port {port} to this machine");
        }
    }
}

/// A router that has rebooted may have given our port to another machine. It then refuses to renew ours. Some refuse
/// any renewal, so their list has the last word.
fn is_anothers(gateway: &Gateway, port: u16, inside: SocketAddrV4) -> bool {
    let mut listed = (0..MAX_LISTED).map_while(|index| gateway.get_generic_port_mapping_entry(index).ok());
    let ours = (port, inside.ip().to_string(), inside.port());
    matches!(gateway.add_port(UDP, port, inside.into(), 0, DESCRIPTION), Err(AddPortError::PortInUse))
        && !listed.any(|it| (it.external_port, it.internal_client, it.internal_port) == ours)
}

#[cfg(test)]
pub(super) mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, UdpSocket};

    use super::*;

    /// Answers a search after `delay`, and a request with the error that `refuses` gives for its body. Returns those bodies.
    pub fn speak_upnp(
        ssdp: UdpSocket,
        delay: Duration,
        refuses: impl Fn(&str) -> Option<u16> + Send + 'static,
    ) -> mpsc::Receiver<String> {
        let (http, (tell, told)) = (TcpListener::bind((ssdp.local_addr().unwrap().ip(), 0)).unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let (_, from) = ssdp.recv_from(&mut [0; 512]).unwrap();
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
        const DEVICE: &str = "<root><device><serviceList><service>\
            <serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>\
            <SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL></service></serviceList></device></root>";
        let action = |name, arguments: &[&str]| {
            let argument = |name| format!("<argument><name>New{name}</name><direction>in</direction></argument>");
            let arguments = String::from_iter(arguments.iter().map(argument));
            format!("<action><name>{name}</name><argumentList>{arguments}</argumentList></action>")
        };
        let soap = |inner: &str| format!("<Envelope><Body>{inner}</Body></Envelope>");
        match error {
            _ if request.contains("/root") => DEVICE.into(),
            _ if request.contains("/actions") => format!(
                "<scpd><actionList>{}{}</actionList></scpd>",
                action(
                    "AddPortMapping",
                    &["ExternalPort", "Protocol", "InternalPort", "InternalClient", "LeaseDuration"]
                ),
                action("DeletePortMapping", &["ExternalPort", "Protocol"]),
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
