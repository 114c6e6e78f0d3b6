//! What QUIC costs, without its cryptography or its encoding.
//!
//! The model sends the datagrams that the node's QUIC would, of the same sizes and at the same times: a handshake
//! before the first word, all that one flush has for one peer packed together, acknowledgments that wait for
//! something to ride on, losses found by later acknowledgments or by a timeout, streams that stall behind a gap, and
//! connections that end by silence or by a reset. Probes mostly go beside all that, as postcards. The constants mirror
//! the node's.

mod connection;
mod datagram;
mod lanes;
mod recovery;
#[cfg(test)]
mod tests;
mod timers;

use std::time::Duration;

use connection::{Connection, Phase};
pub use datagram::Datagram;
use datagram::{Body, ConnectionId};
use smallvec::SmallVec;
use stage::{Endpoint, Path, PeerNo};
use timers::Timers;
use wire::{Map, Packet, Time, prefetch};

const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const STALE_AFTER: Duration = Duration::from_secs(21);
const IDLE_TIMEOUT: Duration = Duration::from_secs(23);
const POSTCARDS_FOR: Duration = Duration::from_secs(8);
const MAX_UNANSWERED: u8 = 3;
/// A connection that has this much waiting is dropped.
const MAX_BACKLOG: usize = 4 << 20;

/// What lies beneath a transport.
pub trait Wire {
    fn path_to(&self, peer: PeerNo) -> Path;
    fn transmit(&mut self, now: Time, to: Endpoint, path: &mut Path, datagram: Datagram);
}

/// One process's connections, at most one for each peer.
#[derive(Debug)]
pub struct Transport {
    connections: Map<PeerNo, Box<Connection>>,
    last_id: ConnectionId,
    /// Connections that may have something to send.
    touched: SmallVec<[PeerNo; 14]>,
    /// A connection that has none is found dead when it is next used.
    timers: Timers,
    next_sweep: Time,
}

impl Transport {
    /// `boots` counts its host's earlier processes, whose connection ids this one must not repeat.
    pub fn new(boots: u32) -> Self {
        Self {
            connections: Map::default(),
            last_id: ConnectionId(boots << 20),
            touched: SmallVec::new(),
            timers: Timers::new(),
            next_sweep: Time(0),
        }
    }

    /// Queues a packet until the next [`flush`](Self::flush), dialling if need be.
    pub fn send(&mut self, now: Time, to: Endpoint, packet: Packet, wire: &mut impl Wire) {
        let limit = packet.lane.max_len();
        assert!(packet.size() <= limit, "the core sent {} bytes at once on the {:?} lane", packet.size(), packet.lane);
        if self.connections.get(&to.peer).is_some_and(|connection| connection.is_stale(now)) {
            self.connections.remove(&to.peer);
        }
        let connection = self.connection(now, to, wire);
        if connection.phase == Phase::Dialling {
            connection.remote = to;
        }
        connection.outbox.write(packet);
        if connection.outbox.bytes() > MAX_BACKLOG {
            self.disconnect(now, to.peer, wire);
        }
    }

    pub fn receive(
        &mut self,
        now: Time,
        from: Endpoint,
        datagram: &Datagram,
        wire: &mut impl Wire,
        deliver: &mut impl FnMut(Packet),
    ) {
        if self.connections.get(&from.peer).is_some_and(|connection| connection.ends_at() <= now) {
            self.connections.remove(&from.peer);
        }
        let known = self.connections.get(&from.peer).map(|connection| (connection.ours, connection.theirs));
        let unknown = ConnectionId::default();
        match (&datagram.body, known) {
            (Body::Reset, Some((ours, theirs))) if ours == datagram.to || theirs == datagram.from => {
                self.connections.remove(&from.peer);
                return;
            }
            (Body::Reset, _) => return,
            (Body::Hello, Some((_, theirs))) if datagram.from < theirs => return,
            (Body::Hello, Some((_, theirs))) if theirs != unknown && theirs != datagram.from => {
                self.connections.remove(&from.peer);
            }
            (Body::Hello, _) => {}
            (_, Some((ours, theirs))) if ours == datagram.to && (theirs == unknown || theirs == datagram.from) => {}
            (Body::Postcard(_), _) => return,
            _ => {
                let reset = Datagram::new(datagram.to, datagram.from, Body::Reset, 0);
                return wire.transmit(now, from, &mut wire.path_to(from.peer), reset);
            }
        }
        self.connection(now, from, wire).receive(now, from, datagram, deliver);
    }

    pub fn disconnect(&mut self, now: Time, peer: PeerNo, wire: &mut impl Wire) {
        if let Some(connection) = self.connections.remove(&peer) {
            connection.close(now, wire);
        }
    }

    /// Sends whatever is waiting or has fallen due.
    pub fn flush(&mut self, now: Time, wire: &mut impl Wire) {
        self.timers.due(now).for_each(|peer| self.touched.push(peer));
        if self.touched.is_empty() {
            return;
        }
        if self.next_sweep <= now {
            self.next_sweep = now + IDLE_TIMEOUT;
            self.connections.retain(|_, connection| now < connection.ends_at());
        }
        for &peer in &self.touched {
            let deadline = match self.connections.get_mut(&peer) {
                Some(connection) if now < connection.ends_at() => {
                    connection.flush(now, wire);
                    connection.deadline()
                }
                _ => {
                    self.connections.remove(&peer);
                    None
                }
            };
            self.timers.set(peer, deadline.map(|at| at.max(Time(now.0 + 1))));
        }
        self.touched.clear();
    }

    pub fn next_wake(&self) -> Time {
        self.timers.first()
    }

    /// Prefetches the connection to this peer.
    pub fn anticipate(&self, peer: PeerNo) {
        self.connections.get(&peer).inspect(|connection| prefetch::<Connection>(connection));
    }

    /// Prefetches the connections that have something to do before `end`.
    pub fn anticipate_timers(&self, end: Time) {
        self.timers.due(end).for_each(|peer| self.anticipate(peer));
    }

    fn connection(&mut self, now: Time, remote: Endpoint, wire: &impl Wire) -> &mut Connection {
        if self.touched.last() != Some(&remote.peer) {
            self.touched.push(remote.peer);
        }
        self.connections.entry(remote.peer).or_insert_with(|| {
            self.last_id.0 += 1;
            Box::new(Connection::new(now, remote, wire.path_to(remote.peer), self.last_id))
        })
    }
}
