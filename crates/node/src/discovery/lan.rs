//! Discovery on the local network. An announcer broadcasts its own contact, and every peer that can read it dials it.
//!
//! Only private IPv4 networks hear it. It is a [record](super::record), so unlike mDNS it names no service or machine.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use if_addrs::IfAddr;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::sleep;
use wire::{Contact, PeerId};

use super::record::{Keys, RECORD_LEN};
use super::{PeerHandle, Schedule};

/// Shared by all peers on a machine, of whatever world.
const PORT: u16 = 7469;

pub(super) async fn search(listen: SocketAddr, keys: Keys, peer: PeerHandle) -> Option<()> {
    let socket = open().inspect_err(|error| tracing::warn!(%error, "cannot look for peers on UDP port {PORT}")).ok()?;
    let me = peer.outlook().await?.contacts[0].id;
    tokio::select! {
        ended = announce(&socket, listen, me, &keys, &peer) => ended,
        ended = hear(&socket, me, &keys, &peer) => ended,
    }
}

fn open() -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    os::share_port(&socket)?;
    socket.set_broadcast(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, PORT)).into())?;
    UdpSocket::from_std(socket.into())
}

async fn announce(socket: &UdpSocket, listen: SocketAddr, me: PeerId, keys: &Keys, peer: &PeerHandle) -> Option<()> {
    let mut schedule = Schedule::new();
    loop {
        schedule.next(peer, |outlook| outlook.is_announcer).await?;
        // They are listed each time, since a laptop moves from house to house.
        for interface in if_addrs::get_if_addrs().unwrap_or_default() {
            if let IfAddr::V4(own) = interface.addr
                && (own.ip.is_private() || own.ip.is_link_local())
                && (listen.ip().is_unspecified() || listen.ip() == own.ip)
            {
                let record = keys.encrypt(&[Contact::new(me, (own.ip, listen.port()).into())]);
                let _ = socket.send_to(&record, (own.ip | !own.netmask, PORT)).await;
            }
        }
    }
}

async fn hear(socket: &UdpSocket, me: PeerId, keys: &Keys, peer: &PeerHandle) -> Option<()> {
    let (mut buffer, mut last) = ([0; RECORD_LEN], None);
    loop {
        let Ok((len, from)) = socket.recv_from(&mut buffer).await else {
            sleep(peer::SearchSchedule::GLANCE).await;
            continue;
        };
        // A stranger can repeat a record, but gains nothing by doing so from elsewhere, or in a flood.
        if let [contact] = keys.decrypt(&buffer[..len])[..]
            && contact.id != me
            && contact.addr.ip() == from.ip()
            && last.replace(buffer) != Some(buffer)
        {
            peer.dial(vec![contact]).await?;
        }
    }
}
