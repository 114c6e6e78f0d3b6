//! What the core hands to a transport.

use bytes::Bytes;

use crate::Blob;

/// How a transport carries a packet.
///
/// Every lane is authenticated and delivers a packet at most once. While one connection lasts, the two reliable lanes
/// each deliver in order and without loss. When a connection is replaced, what it still held is lost without notice,
/// so every protocol above has a retry of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// A datagram: never sent again, never stuck behind a loss, and seldom acknowledged.
    /// At most [`Packet::MAX_PROBE`] bytes.
    Probe,
    /// A QUIC stream for all that somebody is waiting for.
    Prompt,
    /// A QUIC stream that yields to the others. The core paces what it puts here.
    Bulk,
}

impl Lane {
    /// The greatest [`Packet::size`] that it carries.
    pub fn max_len(self) -> usize {
        if self == Self::Probe { Packet::MAX_PROBE } else { Packet::MAX_LEN }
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
    /// A transport may drop a connection that carries a longer packet. The core cuts up longer messages.
    pub const MAX_LEN: usize = 128 << 10;

    /// The bytes that this packet carries, without the transport's own.
    pub fn size(&self) -> usize {
        self.head.len() + self.body.len()
    }
}
