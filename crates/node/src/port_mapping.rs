//! Asking the home router to forward our port, by NAT-PMP or else by UPnP.
//!
//! A peer plays without it. But the world needs open peers as coordinators and go-betweens, and a founder must be open
//! for anybody to join. Whether the mapping works is for other peers to say, as ever.
//!
//! By default the router is left alone until a peer on the internet has found this one hidden. Nobody can find that of
//! a founder, whose router is therefore asked at once.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use crab_nat::{InternetProtocol, PortMappingOptions, natpmp};
use igd_next::{PortMappingProtocol, SearchOptions};
use peer::Input;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use wire::is_local;

use crate::mail::Mail;

/// Short, so that a peer which has gone leaves no port open for long. It is renewed when half has passed.
const LEASE: Duration = Duration::from_secs(20 * 60);
/// A router that has the protocol answers at once.
const PATIENCE: Duration = Duration::from_secs(2);
const GLANCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum MapPort {
    /// Once peers on the internet have found that they cannot call this one, or at once for a founder behind a router
    #[default]
    IfHidden,
    /// From the start
    Always,
    Never,
}

/// The outside address, or why there is none.
pub type Mapping = Result<SocketAddr>;

/// The router has no address on the internet itself, but this one.
#[derive(Debug, thiserror::Error)]
#[error("is at {0}, behind another router")]
pub struct SecondRouter(pub IpAddr);

/// Keeps the port of the socket at `listen` mapped. Tells the peer of each change, and then `report`. Ends when the peer does.
pub async fn keep_mapped(
    when: MapPort,
    listen: SocketAddr,
    mail: mpsc::Sender<Mail>,
    report: impl FnMut(Mapping),
) -> Option<()> {
    keep_mapped_by(|| Router::of_default_route(listen), when, listen, mail, report).await
}

pub fn log(mapping: Mapping) {
    match mapping {
        Ok(outside) => tracing::info!("the router forwards {outside} to this peer"),
        Err(error) => tracing::info!("the router opens no port ({error:#}). See `driftmoor doctor`"),
    }
}

/// The router is looked for each time, since a laptop moves from house to house.
async fn keep_mapped_by(
    router: impl Fn() -> Result<Router>,
    when: MapPort,
    listen: SocketAddr,
    mail: mpsc::Sender<Mail>,
    mut report: impl FnMut(Mapping),
) -> Option<()> {
    if when == MapPort::Never || listen.ip().is_loopback() {
        return None;
    }
    while when == MapPort::IfHidden && !is_hidden_from_the_internet(&mail).await? {
        sleep(GLANCE).await;
    }
    let mut told = None;
    loop {
        let mapped = async { router()?.map().await }.await;
        let outside = mapped.as_ref().ok().map(|(outside, _)| *outside);
        let lease = mapped.as_ref().map_or(LEASE, |(_, lease)| *lease);
        if told.replace(outside) != Some(outside) {
            mail.send(Mail::Input(Input::Mapped(outside))).await.ok()?;
            report(mapped.map(|(outside, _)| outside));
        }
        sleep(lease.clamp(GLANCE, LEASE) / 2).await;
    }
}

async fn is_hidden_from_the_internet(mail: &mpsc::Sender<Mail>) -> Option<bool> {
    let (asker, answer) = oneshot::channel();
    mail.send(Mail::Reach(asker)).await.ok()?;
    let (reach, outside) = answer.await.ok()?;
    Some(reach.is_hidden() && outside.is_ipv4() && !is_local(outside.ip()))
}

#[derive(Clone, Copy)]
struct Router {
    gateway: Ipv4Addr,
    /// Where UPnP devices are asked to show themselves.
    search: SocketAddr,
    inside: SocketAddrV4,
}

impl Router {
    fn of_default_route(listen: SocketAddr) -> Result<Self> {
        let gateway = os::default_gateway().context("there is no default route")?;
        let Some(SocketAddr::V4(inside)) = crate::sockets::source(listen, (gateway, crab_nat::GATEWAY_PORT).into())
        else {
            bail!("this peer does not listen on IPv4");
        };
        Ok(Self { gateway, search: SearchOptions::default().broadcast_address, inside })
    }

    /// The outside address, and for how long it is ours.
    async fn map(self) -> Result<(SocketAddr, Duration)> {
        let (outside, lease) = match timeout(PATIENCE, self.by_nat_pmp()).await {
            Ok(Ok(mapped)) => mapped,
            _ => {
                // On a thread that nothing waits for, so that a slow router cannot hold up the peer's goodbye.
                let (tell, told) = oneshot::channel();
                std::thread::Builder::new().spawn(move || tell.send(self.by_upnp()))?;
                told.await?.context("by neither NAT-PMP nor UPnP")?
            }
        };
        if is_local(outside.ip()) || outside.ip().is_unspecified() {
            bail!(SecondRouter(outside.ip()));
        }
        Ok((outside, lease))
    }

    async fn by_nat_pmp(self) -> Result<(SocketAddr, Duration)> {
        let port = NonZeroU16::new(self.inside.port()).context("the socket has no port")?;
        let ip = natpmp::external_address(self.gateway.into(), None).await?;
        let lifetime_seconds = Some(LEASE.as_secs() as u32);
        let options = PortMappingOptions { external_port: Some(port), lifetime_seconds, timeout_config: None };
        let mapping = natpmp::port_mapping(self.gateway.into(), InternetProtocol::Udp, port, options).await?;
        Ok(((ip, mapping.external_port().get()).into(), Duration::from_secs(mapping.lifetime().into())))
    }

    fn by_upnp(self) -> Result<(SocketAddr, Duration)> {
        let mut options = SearchOptions::default();
        (options.bind_addr, options.broadcast_address) = ((*self.inside.ip(), 0).into(), self.search);
        (options.timeout, options.allowed_gateway_ips) = (Some(PATIENCE), vec![IpAddr::V4(self.gateway)]);
        let router = igd_next::search_gateway(options)?;
        let (port, seconds) = (self.inside.port(), LEASE.as_secs() as u32);
        router.add_port(PortMappingProtocol::UDP, port, self.inside.into(), seconds, "Driftmoor")?;
        Ok(((router.get_external_ip()?, port).into(), LEASE))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, UdpSocket};
    use std::sync::mpsc::{Receiver, channel};
    use std::sync::{Arc, Mutex};
    use std::thread::spawn;

    use wire::Reach;

    use super::*;

    /// On a loopback address of its own, since NAT-PMP has a fixed port.
    fn router() -> (Router, UdpSocket) {
        let [a, b, c] = crate::random();
        let gateway = Ipv4Addr::new(127, a | 128, b, c & 127);
        let ssdp = UdpSocket::bind((gateway, 0)).unwrap();
        let inside = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7470);
        (Router { gateway, search: ssdp.local_addr().unwrap(), inside }, ssdp)
    }

    struct NatPmp {
        /// Without one, it does not answer.
        outside: Option<[u8; 4]>,
        grants: usize,
    }

    /// Grants the port after the one that is asked for.
    fn speak_nat_pmp(router: Router, outside: [u8; 4], seconds: u8) -> Arc<Mutex<NatPmp>> {
        let shared = Arc::new(Mutex::new(NatPmp { outside: Some(outside), grants: 0 }));
        let state = shared.clone();
        let socket = UdpSocket::bind((router.gateway, crab_nat::GATEWAY_PORT)).unwrap();
        spawn(move || {
            let mut request = [0; 12];
            while let Ok((_, from)) = socket.recv_from(&mut request) {
                let mut state = state.lock().unwrap();
                let Some(outside) = state.outside else { continue };
                state.grants += usize::from(request[1] != 0);
                let mapping = [&request[4..7], &[request[7] + 1, 0, 0, 0, seconds]].concat();
                let rest = if request[1] == 0 { &outside[..] } else { &mapping };
                socket.send_to(&[&[0, 128 + request[1], 0, 0, 0, 0, 0, 1], rest].concat(), from).unwrap();
            }
        });
        shared
    }

    /// Returns the bodies of the requests.
    fn speak_upnp(router: Router, ssdp: UdpSocket) -> Receiver<String> {
        const DEVICE: &str = "<root><device><serviceList><service>\
            <serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>\
            <SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL></service></serviceList></device></root>";
        let argument = |name| format!("<argument><name>New{name}</name><direction>in</direction></argument>");
        let arguments = ["ExternalPort", "Protocol", "InternalPort", "InternalClient"].map(argument).concat();
        let action = format!("<action><name>AddPortMapping</name><argumentList>{arguments}</argumentList></action>");
        let soap = |inner| format!("<Envelope><Body>{inner}</Body></Envelope>");
        let ip = "<GetExternalIPAddressResponse><NewExternalIPAddress>203.0.113.8</NewExternalIPAddress>\
            </GetExternalIPAddressResponse>";
        let pages = [
            DEVICE.into(),
            format!("<scpd><actionList>{action}</actionList></scpd>"),
            soap("<AddPortMappingResponse/>"),
            soap(ip),
        ];

        let (http, (tell, told)) = (TcpListener::bind((router.gateway, 0)).unwrap(), channel());
        spawn(move || {
            let (_, from) = ssdp.recv_from(&mut [0; 512]).unwrap();
            let here = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{}/device\r\n\r\n", http.local_addr().unwrap());
            ssdp.send_to(here.as_bytes(), from).unwrap();
            for page in pages {
                let mut stream = BufReader::new(http.accept().unwrap().0);
                let head = stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
                let len =
                    head.filter_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse::<usize>().ok());
                let mut body = vec![0; len.sum()];
                stream.read_exact(&mut body).unwrap();
                tell.send(String::from_utf8(body).unwrap()).unwrap();
                write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{page}", page.len()).unwrap();
            }
        });
        told
    }

    #[tokio::test]
    async fn nat_pmp_gives_the_port_and_the_lease_that_the_router_chose() {
        let (router, _ssdp) = router();
        speak_nat_pmp(router, [203, 0, 113, 7], 60);
        assert_eq!(router.map().await.unwrap(), ("203.0.113.7:7471".parse().unwrap(), Duration::from_secs(60)));
    }

    #[tokio::test]
    async fn upnp_is_tried_where_there_is_no_nat_pmp() {
        let (router, ssdp) = router();
        let asked = speak_upnp(router, ssdp);
        assert_eq!(router.map().await.unwrap().0, "203.0.113.8:7470".parse().unwrap());
        assert!(asked.try_iter().any(|body| body.contains(">UDP<") && body.contains("<NewInternalPort>7470<")));
    }

    #[tokio::test]
    async fn a_router_behind_another_is_of_no_use() {
        let (router, _ssdp) = router();
        speak_nat_pmp(router, [100, 72, 0, 7], 60);
        assert!(router.map().await.unwrap_err().to_string().contains("behind another router"));
    }

    const ANYWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7470);

    async fn next(mailbox: &mut mpsc::Receiver<Mail>) -> Mail {
        timeout(Duration::from_secs(90), mailbox.recv()).await.expect("the peer is told nothing").unwrap()
    }

    async fn next_mapping(mailbox: &mut mpsc::Receiver<Mail>) -> Option<SocketAddr> {
        let Mail::Input(Input::Mapped(outside)) = next(mailbox).await else { panic!("that is no mapping") };
        outside
    }

    #[tokio::test]
    async fn a_mapping_is_renewed_without_a_word_and_the_peer_hears_when_it_changes_or_lapses() {
        let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        let state = speak_nat_pmp(router, [203, 0, 113, 7], 2);
        tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
        assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));

        let renewed_twice = async {
            while state.lock().unwrap().grants < 3 {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! { () = renewed_twice => {}, _ = next(&mut mailbox) => panic!("nothing has changed") }

        state.lock().unwrap().outside = Some([203, 0, 113, 9]);
        assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 9], 7471).into()));
        state.lock().unwrap().outside = None;
        assert_eq!(next_mapping(&mut mailbox).await, None);
    }

    #[tokio::test]
    async fn by_default_the_router_is_left_alone_until_the_internet_finds_the_peer_hidden() {
        let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        let state = speak_nat_pmp(router, [203, 0, 113, 7], 60);
        tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::default(), ANYWHERE, mail, log));
        let (internet, house) = ([203, 0, 113, 7], [192, 168, 1, 2]);
        for (reach, ip) in [(Reach::Open, internet), (Reach::Cone, house), (Reach::Cone, internet)] {
            let Mail::Reach(asker) = next(&mut mailbox).await else { panic!("it did not wait to be hidden") };
            assert_eq!(state.lock().unwrap().grants, 0);
            asker.send((reach, (ip, 7470).into())).unwrap();
        }
        assert_eq!(next_mapping(&mut mailbox).await, Some((internet, 7471).into()));
    }
}
