//! Asking the home router to forward our port, by NAT-PMP, PCP or UPnP.
//!
//! A peer plays without it. But the world needs open peers as coordinators and rendezvous peers, and a founder must be open
//! for anybody to join. Whether the mapping works is for other peers to say, as ever.
//!
//! By default the router is left alone until a peer on the internet has found this one hidden. Nobody can find that of
//! a founder, nor of a peer that others come to while it is alone. So their routers are asked at once.

mod lease;
mod pmp;
mod search;
mod service;
#[cfg(test)]
mod tests;
mod upnp;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use peer::Input;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};
use wire::is_local;

use self::lease::{Grant, Held, Lease};
use crate::mail::Mail;

/// A file in the data folder with the port that a router last forwarded, at which friends may look for this peer.
pub const MAPPED_FILE: &str = "port-mapped";
/// Short, so that a peer which has gone leaves no port open for long.
const LEASE: Duration = Duration::from_secs(20 * 60);
/// A router that reboots forgets its mappings, and tells nobody.
const RENEWAL: Duration = Duration::from_secs(60);
/// The pause after a failure doubles up to this. A router may take minutes longer to start than the machine.
const SLOWEST_RETRY: Duration = Duration::from_secs(30);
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
/// It asks for `outside_port` first, since invites name that.
pub async fn keep_mapped(
    when: MapPort,
    listen: SocketAddr,
    outside_port: u16,
    mail: mpsc::Sender<Mail>,
    report: impl FnMut(Mapping),
) -> Option<()> {
    keep_mapped_by(|| Router::of_default_route(listen), when, (listen, outside_port), mail, report).await
}

/// The port that a router forwarded in an earlier run.
pub fn last_port(dir: &Path) -> Option<u16> {
    std::fs::read_to_string(dir.join(MAPPED_FILE)).ok()?.trim().parse().ok()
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
    (listen, first_port): (SocketAddr, u16),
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
    let (mut told, mut held, mut retry) = (None::<Option<SocketAddr>>, Held::default(), GLANCE);
    loop {
        let found = router();
        let asked = found.as_ref().ok().copied();
        let port = held.last().map_or(first_port, |last| last.outside.port());
        let last = held.last().filter(|last| Some(last.router) == asked).cloned();
        let lease = async { found?.map(port, last.clone()).await }.await;
        let due = Instant::now() + lease.as_ref().map_or(retry, |it| (it.time_left().max(GLANCE) / 2).min(RENEWAL));
        retry = if lease.is_ok() { GLANCE } else { (retry * 2).min(SLOWEST_RETRY) };
        // A renewal that fails takes nothing from the lease that it was to renew.
        let lease = lease.or_else(|error| {
            last.filter(|last| !last.time_left().is_zero() && !error.is::<SecondRouter>()).ok_or(error)
        });
        let outside = lease.as_ref().ok().map(|lease| lease.outside);
        if let Ok(lease) = &lease {
            held.replace(lease.clone());
        }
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

#[derive(Clone, Copy, Debug, PartialEq)]
struct Router {
    gateway: Ipv4Addr,
    /// Where UPnP devices are asked to show themselves.
    search: SocketAddr,
    inside: SocketAddrV4,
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
        Ok(Self { gateway, search: search::MULTICAST, inside })
    }

    /// Asks for `port`, which the router may not grant. `held` is its last lease.
    async fn map(self, port: u16, held: Option<Lease>) -> Result<Lease> {
        let mapping = match held.as_ref().map(|held| &held.grant) {
            Some(Grant::Pmp(mapping)) => Some(mapping),
            Some(Grant::Upnp { .. }) | None => None,
        };
        match pmp::map(self, port, mapping).await {
            Err(error) if !error.is::<SecondRouter>() => {}
            mapped => return mapped,
        }
        // On a thread that nothing waits for, so that a slow router cannot hold up the peer's goodbye.
        let (tell, told) = oneshot::channel();
        std::thread::Builder::new().spawn(move || drop(tell.send(upnp::map(self, port, held.as_ref()))))?;
        match told.await? {
            Err(error) if !error.is::<SecondRouter>() => Err(error.context("by none of NAT-PMP, PCP and UPnP")),
            mapped => mapped,
        }
    }
}
