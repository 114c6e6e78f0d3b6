//! Binding the two sockets, and naming the address at which others can reach us.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Result, anyhow};
use socket2::{Domain, Socket, Type};

use crate::words::reader::{Reader, Setting};

/// Ports chosen for the player are remembered, so they come from below the range that the kernel hands out to any
/// program that happens to want one while the peer is away.
const CHOSEN_PORTS: Range<u16> = 20_000..32_000;
/// These addresses are reserved for examples, and find the default routes.
const INTERNET: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9),
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)), 9),
];

/// The socket's own address or, if it listens on all, the one from which this machine would reach the first of
/// `others` that it can, or else the internet. IPv4 comes first, since more homes have it.
pub fn reachable_at(listen: SocketAddr, others: &[SocketAddr]) -> Option<SocketAddr> {
    let all = || others.iter().chain(&INTERNET);
    all().filter(|to| to.is_ipv4()).chain(all()).find_map(|towards| source(listen, *towards))
}

/// The socket's public address in the other family than that of `addr`, if it listens in both and the machine has one.
pub fn also_reachable_at(listen: SocketAddr, addr: SocketAddr) -> Option<SocketAddr> {
    let towards = INTERNET.into_iter().find(|it| it.is_ipv4() != addr.is_ipv4() && listen.ip().is_unspecified())?;
    source(listen, towards).filter(|own| !wire::is_local(own.ip()))
}

/// Any address and port, in both families if the machine has IPv6.
pub fn anywhere() -> SocketAddr {
    let both = SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0));
    if bind_udp(both).is_ok() { both } else { (Ipv4Addr::UNSPECIFIED, 0).into() }
}

/// The step by which a peer comes to listen [`anywhere`], on this port.
pub fn listen_everywhere(reader: &Reader, port: u16) -> String {
    reader.set(Setting::LISTEN, SocketAddr::new(anywhere().ip(), port))
}

/// `[::]` takes IPv4 too, which on Windows has to be asked for.
pub fn bind_udp(addr: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(addr), Type::DGRAM, None)?;
    if addr.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&addr.into())?;
    Ok(socket.into())
}

/// The address from which a socket that is bound to `listen` would send, if there is a route.
pub fn source(listen: SocketAddr, towards: SocketAddr) -> Option<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return Some(listen);
    }
    // Connecting a UDP socket only looks up a route.
    let any = if towards.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { listen.ip() };
    let probe = UdpSocket::bind((any, 0)).ok()?;
    let ip = probe.connect(towards).and(probe.local_addr()).ok()?.ip();
    Some((ip.to_canonical(), listen.port()).into())
}

/// Whether the address means nothing without its interface. Every interface gives itself one, on a network or not.
pub fn needs_scope(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}

/// Gives an address of this machine's its interface back. That is not stored, since its number may change at any boot.
pub fn with_scope(addr: SocketAddr) -> SocketAddr {
    let interfaces = if_addrs::get_if_addrs().into_iter().flatten();
    with_scope_among(addr, interfaces.filter_map(|it| Some((it.ip(), it.index?))))
}

fn with_scope_among(mut addr: SocketAddr, mut interfaces: impl Iterator<Item = (IpAddr, u32)>) -> SocketAddr {
    if let SocketAddr::V6(own) = &mut addr
        && needs_scope((*own.ip()).into())
        && own.scope_id() == 0
    {
        own.set_scope_id(interfaces.find(|(ip, _)| ip == own.ip()).map_or(0, |(_, index)| index));
    }
    addr
}

pub fn bind_for_peers(addr: SocketAddr) -> Result<(UdpSocket, SocketAddr)> {
    bind(addr, Setting::LISTEN, bind_udp)
}

/// Port 0 asks for any free one.
pub fn bind<S>(wanted: SocketAddr, flag: Setting, open: fn(SocketAddr) -> io::Result<S>) -> Result<(S, SocketAddr)> {
    let mut tries = 0..100;
    loop {
        let any = CHOSEN_PORTS.start + u16::from_le_bytes(crate::random()) % CHOSEN_PORTS.len() as u16;
        let mut addr = wanted;
        addr.set_port(if wanted.port() == 0 { any } else { wanted.port() });
        return match open(addr) {
            Ok(socket) => Ok((socket, addr)),
            // Windows sets whole ranges of ports aside, and denies access to them.
            Err(error)
                if error.kind() == io::ErrorKind::PermissionDenied && wanted.port() == 0 && tries.next().is_some() =>
            {
                continue;
            }
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => {
                Err(anyhow!("cannot listen on {addr}: {error}. Choose another address with {flag}"))
            }
            Err(_) if wanted.port() == 0 && tries.next().is_some() => continue,
            Err(_) => Err(anyhow!("{addr} is in use by another program. Stop it, or choose another port with {flag}")),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_local_address_that_was_stored_gets_its_interface_back() {
        let listen: SocketAddr = "[fe80::1%7]:4100".parse().unwrap();
        let stored = wire::decode(&wire::encode(&listen)).unwrap();
        let interfaces = [("fe80::2".parse().unwrap(), 2), (listen.ip(), 7)];
        assert_eq!(with_scope_among(stored, interfaces.into_iter()), listen);
    }
}
