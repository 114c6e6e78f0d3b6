//! Carries the local peers' datagrams, so that the launcher can split their network without their knowing.
//!
//! Each peer listens on a private port and advertises a public one, which is ours. What A sends to B's public port
//! goes on to B's private one, from A's public port. A guest, which is a peer that somebody has started by hand
//! with an invite, is given a port when it first calls, and is on the visitor's side of any split.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use tokio::net::UdpSocket;
use tokio::sync::{Mutex, watch};

use super::VISITOR;

/// Peers in a local world: about what a laptop runs with ease.
pub const MAX_PEERS: usize = 100;
/// A world's ports are one block of these, which lie below all that peers and the kernel choose for themselves.
const PORTS: std::ops::Range<u16> = 10_000..20_000;
const BLOCK: u16 = 2 * MAX_PEERS as u16 + 1;
const MAX_GUESTS: usize = 32;

#[derive(Clone)]
pub struct Switchboard {
    first_port: u16,
    public: Arc<[OnceLock<UdpSocket>]>,
    guests: Arc<Mutex<BTreeMap<SocketAddr, Arc<UdpSocket>>>>,
    /// The peers on the far side of the split, if there is one.
    pub cut_off: watch::Sender<BTreeSet<usize>>,
}

impl Switchboard {
    /// Peers remember each other's addresses, so a world keeps its block of ports. The block's last is held for the
    /// atlas, which also shows other launchers that the block is taken.
    pub fn open(dir: &Path) -> Result<(Self, std::net::TcpListener)> {
        let file = dir.join("first-port");
        let claim =
            |first: u16| Some((first, std::net::TcpListener::bind(loopback(first.checked_add(BLOCK - 1)?)).ok()?));
        let (first_port, listener) = match fs::read_to_string(&file) {
            Ok(kept) => kept.trim().parse().ok().and_then(claim),
            Err(_) => {
                let mut blocks: Vec<_> = PORTS.step_by(BLOCK.into()).collect();
                wire::Rng::with_seed(getrandom::u64().unwrap_or_default()).shuffle(&mut blocks);
                blocks.into_iter().find_map(claim)
            }
        }
        .context("this world's ports are in use. Is it running already? If not, choose another --dir")?;
        fs::create_dir_all(dir)?;
        fs::write(file, format!("{first_port}\n"))?;
        let public = (0..MAX_PEERS).map(|_| OnceLock::new()).collect();
        Ok((Self { first_port, public, guests: Arc::default(), cut_off: watch::Sender::default() }, listener))
    }

    pub fn private(&self, peer: usize) -> SocketAddr {
        loopback(self.first_port + peer as u16)
    }

    /// Begins to carry what is sent to a peer, unless it does already, and gives the address to advertise.
    pub async fn connect(&self, peer: usize) -> Result<SocketAddr> {
        let addr = self.private(MAX_PEERS + peer);
        if self.public[peer].get().is_none() {
            let socket = UdpSocket::bind(addr).await.with_context(|| format!("cannot listen on {addr}"))?;
            self.public[peer].get_or_init(|| socket);
            tokio::spawn(self.clone().carry_to(peer));
        }
        Ok(addr)
    }

    async fn carry_to(self, to: usize) -> Option<()> {
        let (socket, mut datagram) = (self.public[to].get()?, vec![0; usize::from(u16::MAX)]);
        loop {
            let Ok((len, source)) = socket.recv_from(&mut datagram).await else { continue };
            if let Some((from, via)) = self.sender(source) {
                if self.joins(from, to) {
                    let _ = via.send_to(&datagram[..len], self.private(to)).await;
                }
            } else if let Some(via) = self.guest(source).await.filter(|_| self.joins(VISITOR, to)) {
                let _ = via.send_to(&datagram[..len], self.private(to)).await;
            }
        }
    }

    async fn guest(&self, guest: SocketAddr) -> Option<Arc<UdpSocket>> {
        let mut guests = self.guests.lock().await;
        if !guests.contains_key(&guest) && guests.len() < MAX_GUESTS {
            let socket = Arc::new(UdpSocket::bind(loopback(0)).await.ok()?);
            tokio::spawn(self.clone().carry_to_guest(socket.clone(), guest));
            guests.insert(guest, socket);
        }
        guests.get(&guest).cloned()
    }

    async fn carry_to_guest(self, socket: Arc<UdpSocket>, guest: SocketAddr) {
        let mut datagram = vec![0; usize::from(u16::MAX)];
        loop {
            let Ok((len, source)) = socket.recv_from(&mut datagram).await else { continue };
            if let Some((_, via)) = self.sender(source).filter(|(from, _)| self.joins(*from, VISITOR)) {
                let _ = via.send_to(&datagram[..len], guest).await;
            }
        }
    }

    /// The peer whose private address this is, and its public socket.
    fn sender(&self, source: SocketAddr) -> Option<(usize, &UdpSocket)> {
        let peer = usize::from(source.port().checked_sub(self.first_port)?);
        Some((peer, self.public.get(peer)?.get()?))
    }

    fn joins(&self, a: usize, b: usize) -> bool {
        let cut_off = self.cut_off.borrow();
        cut_off.contains(&a) == cut_off.contains(&b)
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
