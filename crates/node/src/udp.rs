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
/// Asked for in one read. One that brings fewer has emptied the socket, which saves the read that would show it.
const RUNS: usize = if os::READS_SEVERAL_DATAGRAMS { 2 } else { 1 };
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
        Ok(Self { socket, state, addr, buffer: vec![0; RUNS * LONGEST_RUN], sources: Sources::default() })
    }

    /// Gives `take` the datagrams that wait, or about `most` of them, and says how many that were. One that could not be
    /// read counts too.
    pub fn receive(&mut self, most: usize, mut take: impl FnMut(SocketAddr, &[u8])) -> usize {
        let (mut count, mut metas) = (0, [RecvMeta::default(); RUNS]);
        while count < most {
            let runs = match self.read(&mut metas) {
                Ok(runs) => runs,
                Err(error) if os::is_about_one_datagram(&error) => {
                    count += 1;
                    continue;
                }
                Err(_) => break,
            };
            for (meta, run) in metas[..runs].iter().zip(self.buffer.chunks(LONGEST_RUN)) {
                let mut from = meta.addr;
                from.set_ip(from.ip().to_canonical());
                let datagrams = run[..meta.len].chunks(meta.stride.max(1));
                count += datagrams.len().max(1);
                for datagram in datagrams {
                    if self.addr.ip().is_unspecified()
                        && let (Some(session), Some(own)) = (SessionId::of(datagram), meta.dst_ip)
                    {
                        self.sources.note((from, session), own);
                    }
                    take(from, datagram);
                }
            }
            if runs < RUNS && self.state.is_some() {
                break;
            }
        }
        count
    }

    /// Says how many runs it has read.
    fn read(&mut self, metas: &mut [RecvMeta; RUNS]) -> io::Result<usize> {
        let Some(state) = &self.state else {
            let (len, from) = self.socket.recv_from(&mut self.buffer[..LONGEST_RUN])?;
            (metas[0].addr, metas[0].len, metas[0].stride) = (from, len, len);
            return Ok(1);
        };
        let mut parts = self.buffer.chunks_mut(LONGEST_RUN);
        let mut buffers: [_; RUNS] = std::array::from_fn(|_| IoSliceMut::new(parts.next().unwrap_or_default()));
        self.socket.try_io(|| state.recv((&self.socket).into(), &mut buffers, metas))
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
        let (Some(state), Some(_)) = (&self.state, src_ip) else {
            return self.socket.send_to(contents, destination).map(drop);
        };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_waits_is_taken_in_order_and_a_read_with_room_to_spare_is_the_last() {
        let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
        let (mut udp, sender) = (Udp::bind(loopback).unwrap(), std::net::UdpSocket::bind(loopback).unwrap());
        let (to, mut poll) = (udp.addr, mio::Poll::new().unwrap());
        poll.registry().register(udp.source(), mio::Token(0), mio::Interest::READABLE).unwrap();
        let mut sleep = || poll.poll(&mut mio::Events::with_capacity(1), None).unwrap();
        let (send, mut taken) = (|number| _ = sender.send_to(&[number], to).unwrap(), Vec::new());

        send(0);
        sleep();
        // What comes after that read wakes the event loop again.
        let count = udp.receive(9, |_, datagram| {
            taken.push(datagram[0]);
            (1..6).filter(|_| datagram[0] == 0).for_each(send);
        });
        assert!(count == 1 || !os::READS_SEVERAL_DATAGRAMS);
        while taken.len() < 6 {
            sleep();
            udp.receive(9, |_, datagram| taken.push(datagram[0]));
        }
        assert_eq!(taken, [0, 1, 2, 3, 4, 5]);
    }
}
