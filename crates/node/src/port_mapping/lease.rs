//! What a router has granted, and giving that back.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use super::{Router, pmp, upnp};

/// How long a router may hold up the end of the process.
const REMOVAL: Duration = Duration::from_millis(800);

#[derive(Clone, Debug)]
pub struct Lease {
    pub router: Router,
    pub outside: SocketAddr,
    /// A permanent mapping has such a time too, since a router forgets it when it reboots.
    pub ends: Instant,
    pub grant: Grant,
}

#[derive(Clone, Debug)]
pub enum Grant {
    Pmp(crab_nat::PortMapping),
    Upnp { service: super::service::Service, is_permanent: bool },
}

impl Lease {
    pub fn new(router: Router, outside: SocketAddr, time: Duration, grant: Grant) -> Self {
        Self { router, outside, ends: Instant::now() + time, grant }
    }

    pub fn time_left(&self) -> Duration {
        self.ends.saturating_duration_since(Instant::now())
    }

    fn is_permanent(&self) -> bool {
        matches!(self.grant, Grant::Upnp { is_permanent: true, .. })
    }

    fn give_back(self) {
        let (port, (tell, told)) = (self.outside.port(), mpsc::channel());
        let remove = move || match self.grant {
            Grant::Pmp(mapping) => pmp::remove(mapping),
            Grant::Upnp { service, is_permanent } => upnp::remove(&service, port, self.router.inside, is_permanent),
        };
        let _ = std::thread::Builder::new().spawn(move || tell.send(remove()));
        if told.recv_timeout(REMOVAL) != Ok(true) {
            tracing::info!("the router may go on forwarding UDP port {port} to this machine");
        }
    }
}

/// The last lease, which is given back when this is dropped.
#[derive(Default)]
pub struct Held(Option<Lease>);

impl Held {
    pub fn last(&self) -> Option<&Lease> {
        self.0.as_ref()
    }

    pub fn replace(&mut self, lease: Lease) {
        let mapping = |lease: &Lease| (lease.router.gateway, lease.outside.port());
        let new = mapping(&lease);
        if let Some(old) = self.0.replace(lease).filter(|old| old.is_permanent() && mapping(old) != new) {
            old.give_back();
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(lease) = self.0.take().filter(|lease| lease.is_permanent() || !lease.time_left().is_zero()) {
            lease.give_back();
        }
    }
}
