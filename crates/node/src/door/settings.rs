//! From a door's options to its socket, and to where its certificate comes from. All that can be refused is refused here.

use std::io;
use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result, bail, ensure};
use socket2::{Domain, Socket, Type};
use wire::DoorUrl;

use super::acme::Authority;
use super::certificates::{self, Source};
use super::limits::VISITORS_A_CORE;
use crate::options::{DoorAddress, Options};
use crate::sockets;

/// Beside the ports that the manual uses for peers.
const HOME_PORT: u16 = 7480;
/// Connections that wait to be accepted. A vanished door's visitors all come at once.
const BACKLOG: i32 = 4096;

pub struct Settings {
    pub(super) url: DoorUrl,
    pub(super) listener: TcpListener,
    /// `None` for plain HTTP.
    pub(super) certificate: Option<Source>,
    pub(super) is_behind_proxy: bool,
    pub(super) visitors: usize,
}

impl Settings {
    /// `None` if this peer is no door.
    pub fn of(options: &Options) -> Result<Option<Self>> {
        let Options { door_listen, door_behind_proxy, door_cert, door_key, door_acme, door_acme_root, .. } = options;
        let has_files = door_cert.is_some() || door_key.is_some();
        let names_authority = door_acme.is_some() || door_acme_root.is_some();
        let Some(address) = &options.door else {
            let has_any = has_files || names_authority || door_listen.or(*door_behind_proxy).is_some();
            ensure!(
                !has_any && options.door_visitors.is_none(),
                "the other options of a door need --door, with its address"
            );
            return Ok(None);
        };
        let url = match address {
            DoorAddress::Url(url) => url.clone(),
            DoorAddress::Home => home_url(door_listen.map_or(HOME_PORT, |addr| addr.port()))?,
        };
        let is_behind_proxy = door_behind_proxy.is_some();
        let certificate = match (door_cert, door_key) {
            _ if is_behind_proxy && (has_files || names_authority || door_listen.is_some()) => {
                bail!(
                    "behind a proxy, the proxy has the certificate and the public port. Give only --door and --door-behind-proxy"
                )
            }
            _ if !url.is_secure() && (has_files || names_authority) => {
                bail!("{url} needs no certificate. Write https://")
            }
            _ if is_behind_proxy || !url.is_secure() => None,
            (Some(chain), Some(key)) if !names_authority => {
                certificates::read_files(chain, key)?;
                Some(Source::Files { chain: chain.clone(), key: key.clone() })
            }
            (None, None) => Some(Source::Acme(Authority::new(door_acme.clone(), door_acme_root.clone()))),
            _ => bail!("give both --door-cert and --door-key, or neither and let the door get its own certificate"),
        };
        let addr = door_behind_proxy.or(*door_listen).unwrap_or(SocketAddr::new(sockets::anywhere().ip(), url.port()));
        let listener = listen(addr).with_context(|| {
            format!(
                "the door cannot listen on {addr}. A port below 1024 takes a privilege, such as CAP_NET_BIND_SERVICE. Or forward \
                 it to another, and name that with --door-listen"
            )
        })?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let visitors = options.door_visitors.map_or(VISITORS_A_CORE * cores, |count| count as usize);
        Ok(Some(Self { url, listener, certificate, is_behind_proxy, visitors }))
    }
}

fn home_url(port: u16) -> Result<DoorUrl> {
    let own = sockets::reachable_at(([0, 0, 0, 0], port).into(), &[]).filter(|own| wire::is_local(own.ip()));
    let own =
        own.context("this machine has no address on a home network. Give --door the address at which others reach it")?;
    Ok(format!("http://{own}").parse()?)
}

fn listen(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(addr), Type::STREAM, None)?;
    if addr.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(os::REBINDING_NEEDS_REUSE)?;
    socket.bind(&addr.into())?;
    socket.listen(BACKLOG)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}
