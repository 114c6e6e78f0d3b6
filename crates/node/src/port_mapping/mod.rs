//! Asking the home router to forward our port, by NAT-PMP or else by UPnP.
//!
//! A peer plays without it. But the world needs open peers as coordinators and rendezvous peers, and a founder must be open
//! for anybody to join. Whether the mapping works is for other peers to say, as ever.
//!
//! By default the router is left alone until a peer on the internet has found this one hidden. Nobody can find that of
//! a founder, nor of a peer that others come to while it is alone. So their routers are asked at once.

mod upnp;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use crab_nat::{InternetProtocol, PortMappingOptions, natpmp};
use peer::Input;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::is_local;

use self::upnp::Permanent;
use crate::mail::Mail;

/// An empty file in the data folder: a router has forwarded a port, at which friends may look for this peer.
pub const MAPPED_FILE: &str = "port-mapped";
/// Short, so that a peer which has gone leaves no port open for long.
const LEASE: Duration = Duration::from_secs(20 * 60);
/// A router that reboots forgets its mappings, and tells nobody.
const RENEWAL: Duration = Duration::from_secs(60);
/// The pause after a failure doubles up to this. A router may take minutes longer to start than the machine.
const SLOWEST_RETRY: Duration = Duration::from_secs(30);
/// A router that has NAT-PMP answers at once.
const PATIENCE: Duration = Duration::from_secs(2);
const GLANCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum MapPort {
    /// Once peers on the internet have found that they cannot call this one, or at once behind a router for a founder, an always-on peer, or one that had a port before
    #[default]
    IfHidden,
    /// From the start
    Always,
    Never,
    /// What `IfHidden` comes to for a peer that nobody may be there to find hidden.
    #[value(skip)]
    IfBehindRouter,
}

impl MapPort {
    /// What the owner's choice comes to for the peer of this folder.
    pub fn for_peer(self, dir: &Path, is_always_on: bool) -> Self {
        let is_awaited = is_always_on || dir.join(MAPPED_FILE).exists();
        if self == Self::IfHidden && is_awaited { Self::IfBehindRouter } else { self }
    }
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
    let is_behind_router = || router().is_ok_and(|it| is_local((*it.inside.ip()).into()));
    let is_due = || when == MapPort::Always || when == MapPort::IfBehindRouter && is_behind_router();
    while !is_due() && !is_hidden_from_the_internet(&mail).await? {
        sleep(GLANCE).await;
    }
    let (mut told, mut permanent) = (None::<Option<SocketAddr>>, None::<Permanent>);
    let (mut outside_port, mut retry) = (listen.port(), GLANCE);
    loop {
        let found = router();
        let asked = found.as_ref().ok().copied();
        let lease = async { Router { outside_port, ..found? }.map().await }.await;
        if let (Ok(Lease { outside, permanent_at: Some(gateway), .. }), Some(Router { inside, .. })) = (&lease, asked) {
            let (gateway, port) = (gateway.clone(), outside.port());
            match permanent.as_mut().filter(|it| (it.gateway.addr.ip(), it.port) == (gateway.addr.ip(), port)) {
                // A router that has rebooted may take its orders at another address.
                Some(same) => (same.gateway, same.inside) = (gateway, inside),
                None => permanent = Some(Permanent { gateway, port, inside }),
            }
        }
        let outside = lease.as_ref().ok().map(|lease| lease.outside);
        let due = Instant::now() + lease.as_ref().map_or(retry, |lease| (lease.time.max(GLANCE) / 2).min(RENEWAL));
        retry = if lease.is_ok() { GLANCE } else { (retry * 2).min(SLOWEST_RETRY) };
        // Invites name the port that we had.
        outside_port = outside.map_or(outside_port, |outside| outside.port());
        if told.replace(outside) != Some(outside) {
            mail.send(Mail::Input(Input::Mapped(outside))).await.ok()?;
            report(lease.map(|lease| lease.outside));
        }
        while Instant::now() < due && router().ok() == asked {
            timeout_at(due.min(Instant::now() + GLANCE), mail.closed()).await.err()?;
        }
    }
}

async fn is_hidden_from_the_internet(mail: &mpsc::Sender<Mail>) -> Option<bool> {
    let (asker, answer) = oneshot::channel();
    mail.send(Mail::Reach(asker)).await.ok()?;
    let (reach, outside) = answer.await.ok()?;
    Some(reach.is_hidden() && outside.is_ipv4() && !is_local(outside.ip()))
}

#[derive(Clone, Copy, PartialEq)]
struct Router {
    gateway: Ipv4Addr,
    /// Where UPnP devices are asked to show themselves.
    search: SocketAddr,
    inside: SocketAddrV4,
    /// The one to ask UPnP for. By NAT-PMP a router renews the one that it gave.
    outside_port: u16,
}

#[derive(Debug)]
struct Lease {
    outside: SocketAddr,
    time: Duration,
    /// The router, if it grants no mapping that lapses.
    permanent_at: Option<igd_next::Gateway>,
}

fn public(outside: IpAddr) -> Result<IpAddr, SecondRouter> {
    if is_local(outside) || outside.is_unspecified() { Err(SecondRouter(outside)) } else { Ok(outside) }
}

impl Router {
    fn of_default_route(listen: SocketAddr) -> Result<Self> {
        let gateway = os::default_gateway().context("there is no default route")?;
        let Some(SocketAddr::V4(inside)) = crate::sockets::source(listen, (gateway, crab_nat::GATEWAY_PORT).into())
        else {
            bail!("this peer does not listen on IPv4");
        };
        Ok(Self {
            gateway,
            search: igd_next::SearchOptions::default().broadcast_address,
            inside,
            outside_port: inside.port(),
        })
    }

    async fn map(self) -> Result<Lease> {
        if let Ok(Ok((outside, time))) = timeout(PATIENCE, self.by_nat_pmp()).await {
            public(outside.ip())?;
            return Ok(Lease { outside, time, permanent_at: None });
        }
        // On a thread that nothing waits for, so that a slow router cannot hold up the peer's goodbye.
        let (tell, told) = oneshot::channel();
        std::thread::Builder::new().spawn(move || drop(tell.send(upnp::map(self))))?;
        match told.await? {
            Err(error) if !error.is::<SecondRouter>() => Err(error.context("by neither NAT-PMP nor UPnP")),
            mapped => mapped,
        }
    }

    async fn by_nat_pmp(self) -> Result<(SocketAddr, Duration)> {
        let port = NonZeroU16::new(self.inside.port()).context("the socket has no port")?;
        let ip = natpmp::external_address(self.gateway.into(), None).await?;
        let lifetime_seconds = Some(LEASE.as_secs() as u32);
        let options = PortMappingOptions { external_port: Some(port), lifetime_seconds, timeout_config: None };
        let mapping = natpmp::port_mapping(self.gateway.into(), InternetProtocol::Udp, port, options).await?;
        Ok(((ip, mapping.external_port().get()).into(), Duration::from_secs(mapping.lifetime().into())))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::sync::{Arc, Mutex};
    use std::thread::spawn;

    use wire::Reach;

    use super::upnp::tests::speak_upnp;
    use super::*;

    /// On a loopback address of its own, since NAT-PMP has a fixed port.
    fn router() -> (Router, UdpSocket) {
        let [a, b, c] = crate::random();
        let gateway = Ipv4Addr::new(127, a | 128, b, c & 127);
        let ssdp = UdpSocket::bind((gateway, 0)).unwrap();
        let inside = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7470);
        (Router { gateway, search: ssdp.local_addr().unwrap(), inside, outside_port: inside.port() }, ssdp)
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

    #[tokio::test]
    async fn nat_pmp_gives_the_port_and_the_lease_that_the_router_chose() {
        let (router, _ssdp) = router();
        speak_nat_pmp(router, [203, 0, 113, 7], 60);
        let lease = router.map().await.unwrap();
        assert_eq!((lease.outside, lease.time), ("203.0.113.7:7471".parse().unwrap(), Duration::from_secs(60)));
    }

    #[tokio::test]
    async fn upnp_is_tried_where_there_is_no_nat_pmp() {
        let (router, ssdp) = router();
        let asked = speak_upnp(ssdp, Duration::ZERO, |_| None);
        assert_eq!(router.map().await.unwrap().outside, "203.0.113.8:7470".parse().unwrap());
        assert!(asked.try_iter().any(|body| body.contains(">UDP<") && body.contains("<NewInternalPort>7470<")));
    }

    #[tokio::test]
    async fn a_router_may_take_three_seconds_to_show_itself() {
        let (router, ssdp) = router();
        speak_upnp(ssdp, Duration::from_secs(3), |_| None);
        assert_eq!(router.map().await.unwrap().outside.port(), 7470);
    }

    #[tokio::test]
    async fn the_next_port_is_taken_where_another_machine_has_ours() {
        let (router, ssdp) = router();
        speak_upnp(ssdp, Duration::ZERO, |body| body.contains("<NewExternalPort>7470<").then_some(718));
        assert_eq!(router.map().await.unwrap().outside.port(), 7471);
    }

    #[tokio::test]
    async fn a_router_that_grants_only_permanent_mappings_has_ours_removed_when_the_peer_ends() {
        let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        let asked = speak_upnp(ssdp, Duration::ZERO, |body| body.contains("<NewLeaseDuration>1200<").then_some(725));
        let is_removal = |body: String| body.contains("DeletePortMapping") && body.contains("<NewExternalPort>7470<");
        let keeping = tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
        assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 8], 7470).into()));
        assert!(!asked.try_iter().any(is_removal));
        drop(mailbox);
        keeping.await.unwrap();
        assert!(std::iter::from_fn(|| asked.recv_timeout(Duration::from_secs(30)).ok()).any(is_removal));
    }

    fn only_permanent(body: &str) -> Option<u16> {
        body.contains("<NewLeaseDuration>1200<").then_some(725)
    }

    #[tokio::test]
    async fn a_permanent_mapping_is_removed_where_the_router_last_took_orders() {
        let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        speak_upnp(ssdp, Duration::ZERO, only_permanent);
        let (network, seen) = tokio::sync::watch::channel(Some(router));
        let find = move || seen.borrow().context("no route");
        let keeping = tokio::spawn(keep_mapped_by(find, MapPort::Always, ANYWHERE, mail, log));
        assert!(next_mapping(&mut mailbox).await.is_some());
        network.send_replace(None);
        assert_eq!(next_mapping(&mut mailbox).await, None);
        let ssdp = UdpSocket::bind((router.gateway, 0)).unwrap();
        network.send_replace(Some(Router { search: ssdp.local_addr().unwrap(), ..router }));
        let asked = speak_upnp(ssdp, Duration::ZERO, only_permanent);
        assert!(next_mapping(&mut mailbox).await.is_some());
        drop(mailbox);
        keeping.await.unwrap();
        let mut asked = std::iter::from_fn(|| asked.recv_timeout(Duration::from_secs(30)).ok());
        assert!(asked.any(|body| body.contains("DeletePortMapping")));
    }

    #[tokio::test]
    async fn a_port_that_has_since_gone_to_another_machine_is_left_to_it() {
        let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        let (conflict, told) = tokio::sync::watch::channel(None);
        let asked = speak_upnp(ssdp, Duration::ZERO, move |body| only_permanent(body).or(*told.borrow()));
        let keeping = tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
        assert!(next_mapping(&mut mailbox).await.is_some());
        conflict.send_replace(Some(718));
        drop(mailbox);
        keeping.await.unwrap();
        assert!(!asked.try_iter().any(|body| body.contains("DeletePortMapping")));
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
    async fn a_router_that_is_not_online_yet_is_soon_asked_again() {
        let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        let state = speak_nat_pmp(router, [0, 0, 0, 0], 250);
        tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
        assert_eq!(next_mapping(&mut mailbox).await, None);
        state.lock().unwrap().outside = Some([203, 0, 113, 7]);
        assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));
    }

    #[tokio::test]
    async fn so_is_that_of_a_network_that_comes_late_or_changes() {
        let (network, (mail, mut mailbox)) = (Arc::new(Mutex::new(None::<Router>)), crate::mail::mailbox());
        let seen = network.clone();
        let find = move || seen.lock().unwrap().context("no route");
        tokio::spawn(keep_mapped_by(find, MapPort::Always, ANYWHERE, mail, log));
        assert_eq!(next_mapping(&mut mailbox).await, None);
        for outside in [[203, 0, 113, 7], [203, 0, 113, 9]] {
            let (router, _ssdp) = router();
            speak_nat_pmp(router, outside, 250);
            *network.lock().unwrap() = Some(router);
            assert_eq!(timeout(RENEWAL / 2, next_mapping(&mut mailbox)).await, Ok(Some((outside, 7471).into())));
        }
    }

    #[tokio::test]
    async fn a_peer_that_is_always_on_or_had_a_port_before_does_not_wait_to_be_found_hidden() {
        for is_always_on in [true, false] {
            let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
            speak_nat_pmp(router, [203, 0, 113, 7], 60);
            let dir = tempfile::tempdir().unwrap();
            assert!(MapPort::default().for_peer(dir.path(), false) == MapPort::IfHidden);
            (!is_always_on).then(|| std::fs::write(dir.path().join(MAPPED_FILE), []).unwrap());
            assert!(MapPort::Never.for_peer(dir.path(), is_always_on) == MapPort::Never);
            let when = MapPort::default().for_peer(dir.path(), is_always_on);
            tokio::spawn(keep_mapped_by(move || Ok(router), when, ANYWHERE, mail, log));
            assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));
        }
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
