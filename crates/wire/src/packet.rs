//! What one link hands to another, inside a session.

use bytes::Bytes;

use crate::Blob;

/// How a session carries a packet.
///
/// Every lane is authenticated and delivers a packet at most once. While one session lasts, the two reliable lanes
/// deliver without loss. When a session is replaced, what it still held is lost without notice,
/// so every protocol above has a retry of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// A datagram: never sent again, never stuck behind a loss, and never acknowledged.
    /// At most [`Packet::MAX_PROBE`] bytes.
    Probe,
    /// QUIC streams for all that somebody is waiting for.
    Prompt,
    /// QUIC streams that yield to the others.
    Bulk,
}

impl Lane {
    /// The greatest [`Packet::size`] that it carries.
    pub fn max_len(self) -> usize {
        match self {
            Self::Probe => Packet::MAX_PROBE,
            Self::Prompt => 128 << 10,
            Self::Bulk => 19 << 20,
        }
    }
}

/// One unit of transport: an encoded message, and the bulk contents that go with it, if any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    pub lane: Lane,
    pub head: Bytes,
    pub body: Blob,
}

impl Packet {
    pub const MAX_PROBE: usize = 1000;

    /// The bytes that this packet carries, without the transport's own.
    pub fn size(&self) -> usize {
        self.head.len() + self.body.len()
    }
}
