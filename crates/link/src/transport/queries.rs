//! What others ask about the sessions with a peer.

use std::time::Duration;

use wire::{PeerId, Time};

use super::{HANDSHAKE_TIMEOUT, HOLE, Transport};
use crate::Class;

impl Transport {
    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    pub fn has_session(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn has_session_since(&self, peer: PeerId, time: Time) -> bool {
        let in_use = self.peers.get(&peer).and_then(|sessions| sessions.last());
        in_use.is_some_and(|id| self.sessions[id].is_open() && self.sessions[id].began <= time)
    }

    pub fn rtt(&self, peer: PeerId) -> Option<Duration> {
        self.peers.get(&peer)?.iter().map(|id| &self.sessions[id]).rfind(|it| it.is_open()).map(|it| it.quic.rtt())
    }

    /// How many peers are behind a path that drops long datagrams.
    pub fn narrow_paths(&self) -> usize {
        self.peers.values().filter(|all| all.iter().any(|id| self.sessions[id].mtu.is_surely_narrow())).count()
    }

    pub fn has_backlog_for(&self, peer: PeerId, class: Class) -> bool {
        self.peers.get(&peer).is_some_and(|sessions| sessions.iter().any(|id| self.sessions[id].has_backlog(class)))
    }

    /// Whether we have yet to get round to dialling this peer.
    pub fn is_undialled(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|sessions| sessions.iter().all(|id| self.sessions[id].is_unsent()))
    }

    /// Whether this peer has yet to answer our call, and a forwarder has just said that it is there.
    pub fn is_introduced(&self, now: Time, peer: PeerId) -> bool {
        self.introduced.get(&peer).is_some_and(|&at| now - at < HANDSHAKE_TIMEOUT)
    }

    pub(super) fn is_dialling(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).and_then(|sessions| sessions.last()).is_some_and(|id| !self.sessions[id].is_open())
    }

    /// When we last passed on a datagram from this peer.
    pub fn last_forwarded(&self, peer: PeerId) -> Option<Time> {
        self.peers.get(&peer)?.iter().filter_map(|id| self.sessions[id].forwarded).max()
    }

    /// Whether we may ourselves have opened our router to this peer, so that its getting in proves nothing.
    pub fn has_hole_for(&self, now: Time, peer: PeerId) -> bool {
        self.holes.get(&peer).is_some_and(|&began| now - began < HOLE)
    }
}
