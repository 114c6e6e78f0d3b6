//! Host names, which are looked up again for as long as their peers do not answer.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use futures_util::future::join_all;
use tokio::sync::oneshot;
use wire::{Contact, HostName, NamedPeer};

use super::{PeerHandle, Schedule, is_loopback};

pub(super) async fn search(listen: SocketAddr, peer: PeerHandle) -> Option<()> {
    let mut schedule = Schedule::new();
    loop {
        let outlook = schedule.next(&peer, |outlook| outlook.is_announcer && !outlook.missing.is_empty()).await?;
        let find = async |NamedPeer { id, host }| {
            peer.dial(resolve(listen, &host).await.into_iter().map(|addr| Contact::new(id, addr)).collect()).await
        };
        join_all(outlook.missing.into_iter().map(find)).await;
    }
}

/// Where a socket at `listen` can call `host`: at most one address of each family, IPv4 first.
///
/// It takes as long as the resolver does, which waits five seconds or so for each server that is down.
pub async fn resolve(listen: SocketAddr, host: &HostName) -> Vec<SocketAddr> {
    resolve_by(|host| host.to_socket_addrs().into_iter().flatten().collect(), listen, host).await
}

async fn resolve_by(
    resolver: fn((String, u16)) -> Vec<SocketAddr>,
    listen: SocketAddr,
    host: &HostName,
) -> Vec<SocketAddr> {
    let (name, port) = (host.name().to_owned(), host.port());
    let all: Vec<_> = match name.parse::<Ipv4Addr>() {
        Ok(ip) => vec![(ip, port).into()],
        // Even a query would leave the machine.
        Err(_) if is_loopback(listen) && name != "localhost" => Vec::new(),
        Err(_) => {
            // On a thread that nothing waits for, so that a slow resolver cannot hold up the peer's goodbye.
            let (tell, told) = oneshot::channel();
            let _ = std::thread::Builder::new().spawn(move || tell.send(resolver((name, port))));
            told.await.unwrap_or_default()
        }
    };
    let first_of = |family: fn(&IpAddr) -> bool| {
        let takes_it = family(&listen.ip()) || listen.is_ipv6() && listen.ip().is_unspecified();
        all.iter().copied().find(|addr| takes_it && family(&addr.ip()) && (is_loopback(*addr) || !is_loopback(listen)))
    };
    first_of(IpAddr::is_ipv4).into_iter().chain(first_of(IpAddr::is_ipv6)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_that_comes_only_from_the_second_server_is_used() {
        let slow = |(_, port)| {
            std::thread::sleep(std::time::Duration::from_secs(5));
            vec![([203, 0, 113, 9], port).into()]
        };
        let found = resolve_by(slow, ([0, 0, 0, 0], 1).into(), &"host.example:7".parse().unwrap()).await;
        assert_eq!(found, [([203, 0, 113, 9], 7).into()]);
    }

    #[tokio::test]
    async fn a_peer_on_loopback_is_led_nowhere_else() {
        let from_loopback = async |host: &str| resolve(([127, 0, 0, 1], 1).into(), &host.parse().unwrap()).await;
        assert_eq!(from_loopback("localhost:7").await, [([127, 0, 0, 1], 7).into()]);
        assert_eq!(from_loopback("127.0.0.9:7").await, [([127, 0, 0, 9], 7).into()]);
        assert_eq!(from_loopback("203.0.113.9:7").await, []);
    }
}
