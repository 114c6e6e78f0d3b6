//! The one UDP socket for all other peers.
//!
//! A machine may have several addresses, and the system would send from that of its default route. The routers on the way take
//! an answer only from the address that was called. So each session is answered from the address at which it last arrived.
//! A new session leaves by the default route again, in case that address leads nowhere any more.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use link::connection::SessionId;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::sockets;

/// What arrives while the event loop is busy waits here. The kernel may grant less.
const SOCKET_BUFFER: usize = 2 << 20;
/// Linux may hand over a run of one sender's datagrams at once.
const LONGEST_RUN: usize = 64 << 10;
/// As many as a peer can have.
const SESSIONS: usize = 4096;

pub struct Udp {
    socket: mio::net::UdpSocket,
    /// `None` where the system refuses the options, as Wine does. It then chooses the address to send from.
    state: Option<UdpSocketState>,
    pub addr: SocketAddr,
    buffer: Vec<u8>,
    sources: Sources,
}

impl Udp {
    pub fn bind(addr: SocketAddr) -> Result<Self> {
        let (socket, addr) = sockets::bind_for_peers(addr)?;
        let state = UdpSocketState::new((&socket).into())
            .inspect_err(|error| tracing::debug!(%error, "a plain UDP socket"))
            .ok();
        let options = socket2::SockRef::from(&socket);
        let _ = options.set_recv_buffer_size(SOCKET_BUFFER).and(options.set_send_buffer_size(SOCKET_BUFFER));
        os::ignore_icmp_errors(&socket);
        os::allow_fragments(&socket);
        let socket = mio::net::UdpSocket::from_std(socket);
        Ok(Self { socket, state, addr, buffer: vec![0; LONGEST_RUN], sources: Sources::default() })
    }

    /// Gives `take` the next datagram or few, and says how many that were. One that could not be read counts too.
    pub fn receive(&mut self, mut take: impl FnMut(SocketAddr, &[u8])) -> usize {
        let (mut from, len, stride, dst_ip) = match self.read() {
            Ok(read) => read,
            Err(error) => return os::is_about_one_datagram(&error).into(),
        };
        from.set_ip(from.ip().to_canonical());
        let datagrams = self.buffer[..len].chunks(stride.max(1));
        for datagram in datagrams.clone() {
            if let (Some(session), Some(own)) = (SessionId::of(datagram), dst_ip) {
                self.sources.note((from, session), own);
            }
            take(from, datagram);
        }
        datagrams.len().max(1)
    }

    /// The sender, the length of all and of each, and our own address.
    fn read(&mut self) -> io::Result<(SocketAddr, usize, usize, Option<IpAddr>)> {
        let Some(state) = &self.state else {
            return self.socket.recv_from(&mut self.buffer).map(|(len, from)| (from, len, len, None));
        };
        let (buffers, mut metas) = (&mut [IoSliceMut::new(&mut self.buffer)], [RecvMeta::default()]);
        self.socket.try_io(|| state.recv((&self.socket).into(), buffers, &mut metas))?;
        let [RecvMeta { addr, len, stride, dst_ip, .. }] = metas;
        Ok((addr, len, stride, dst_ip))
    }

    /// A datagram that the kernel will not take is lost like any other.
    pub fn send(&self, mut to: SocketAddr, datagram: &[u8]) {
        let source = SessionId::of(datagram).and_then(|session| self.sources.get((to, session)));
        if let (IpAddr::V6(_), IpAddr::V4(ip)) = (self.addr.ip(), to.ip()) {
            to.set_ip(ip.to_ipv6_mapped().into());
        }
        let sent = match self.send_from(source, to, datagram) {
            // The machine has lost that address.
            Err(error) if source.is_some() && error.kind() != io::ErrorKind::WouldBlock => {
                self.send_from(None, to, datagram)
            }
            sent => sent,
        };
        if let Err(error) = sent {
            tracing::debug!(%to, %error, "could not send a datagram");
        }
    }

    fn send_from(&self, src_ip: Option<IpAddr>, destination: SocketAddr, contents: &[u8]) -> io::Result<()> {
        let Some(state) = &self.state else { return self.socket.send_to(contents, destination).map(drop) };
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
        state.try_send((&self.socket).into(), &transmit)
    }

    pub fn source(&mut self) -> &mut impl mio::event::Source {
        &mut self.socket
    }
}

type Flow = (SocketAddr, SessionId);

/// Our address in each of the flows that were last heard. Strangers choose the keys, so the hash has a random seed.
#[derive(Default)]
struct Sources {
    newer: HashMap<Flow, IpAddr>,
    older: HashMap<Flow, IpAddr>,
}

impl Sources {
    fn note(&mut self, flow: Flow, own: IpAddr) {
        if self.newer.len() == SESSIONS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(flow, own);
    }

    fn get(&self, flow: Flow) -> Option<IpAddr> {
        self.newer.get(&flow).or_else(|| self.older.get(&flow)).copied()
    }
}
