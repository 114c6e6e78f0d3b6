//! What travels, and what it weighs.

use std::sync::Arc;

use stage::UDP_OVERHEAD;
use wire::{Blob, Bytes, Lane, Packet};

/// The most that a datagram carries above UDP.
pub const MTU: usize = 1400;
/// Flags, connection id, packet number and authentication tag.
pub const HEADER: usize = 1 + 4 + 1 + 16;
/// The size to which each flight of a handshake is padded.
pub const FLIGHT: usize = 1200;
/// Box number, serial and tag, less the header of the datagram frame that is counted with its first probe.
pub const POSTCARD_HEADER: usize = 4 + 4 + 16 - DATAGRAM_FRAME;
pub const MAX_POSTCARD: usize = 1200;
pub const ACK_FRAME: usize = 6;
/// A stream frame's type, id, offset and length.
const STREAM_FRAME: usize = 6;
const DATAGRAM_FRAME: usize = 2;
/// The lengths that mark off one of the core's packets within a stream.
pub const FRAMING: usize = 1;

/// One end's name for a connection. A host never uses one twice, and later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u32);

#[derive(Clone, Debug)]
pub struct Datagram {
    /// With the IP and UDP headers.
    pub bytes: u16,
    pub from: ConnectionId,
    /// The default, while the sender does not know it.
    pub to: ConnectionId,
    pub body: Body,
}

#[derive(Clone, Debug)]
pub enum Body {
    /// The first two flights of a handshake. The third is data.
    Hello,
    Welcome,
    /// A close, or a stateless reset.
    Reset,
    /// Probes that are not acknowledged. They are numbered apart from the rest.
    Postcard(Load),
    Data {
        ack: Option<Ack>,
        load: Option<Load>,
    },
}

/// The part of a datagram that must be acknowledged. With no pieces it is a ping.
#[derive(Clone, Debug)]
pub struct Load {
    pub number: u32,
    pub pieces: Pieces,
}

/// Most datagrams have one piece. With no pointer in them they cost no allocation, and threads share no count.
#[derive(Clone, Debug)]
pub enum Pieces {
    One(Piece),
    Several(Arc<[Piece]>),
}

impl Pieces {
    pub fn as_slice(&self) -> &[Piece] {
        match self {
            Self::One(piece) => std::slice::from_ref(piece),
            Self::Several(pieces) => pieces,
        }
    }
}

impl FromIterator<Piece> for Pieces {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        let mut pieces = pieces.into_iter();
        let Some(first) = pieces.next() else { return Self::Several(Arc::default()) };
        match pieces.next() {
            None => Self::One(first),
            Some(second) => Self::Several([first, second].into_iter().chain(pieces).collect()),
        }
    }
}

impl Body {
    /// Above UDP.
    fn fixed_size(&self) -> usize {
        match self {
            Self::Hello | Self::Welcome => FLIGHT,
            Self::Reset => 30,
            Self::Data { .. } => HEADER,
            Self::Postcard(_) => POSTCARD_HEADER,
        }
    }
}

impl Datagram {
    pub fn pieces(&self) -> &[Piece] {
        match &self.body {
            Body::Data { load: Some(load), .. } | Body::Postcard(load) => load.pieces.as_slice(),
            _ => &[],
        }
    }

    /// `frames` is the size of what a [`Body::Data`] carries.
    pub fn new(from: ConnectionId, to: ConnectionId, body: Body, frames: usize) -> Self {
        Self { bytes: (UDP_OVERHEAD + body.fixed_size() + frames) as u16, from, to, body }
    }
}

/// A run of one lane's bytes, all of one packet. The piece with a packet's last byte carries the packet.
#[derive(Clone, Debug)]
pub struct Piece {
    pub lane: Lane,
    pub offset: u64,
    pub len: u32,
    pub cargo: Cargo,
}

#[derive(Clone, Debug)]
pub enum Cargo {
    Nothing,
    /// The first so many bytes are the head of a packet that has no body.
    Short(u8, [u8; Cargo::SHORT]),
    Long(Arc<Packet>),
}

impl Cargo {
    /// Enough for probes, acknowledgments, and most actions and entries. It makes a piece two cache lines long.
    const SHORT: usize = 110;

    pub fn of(packet: Packet) -> Self {
        let mut bytes = [0; Self::SHORT];
        let Some(head) = bytes.get_mut(..packet.head.len()).filter(|_| packet.body == Blob::default()) else {
            return Self::Long(Arc::new(packet));
        };
        head.copy_from_slice(&packet.head);
        Self::Short(packet.head.len() as u8, bytes)
    }
}

impl Piece {
    pub fn packet(&self) -> Option<Packet> {
        match &self.cargo {
            Cargo::Nothing => None,
            Cargo::Short(len, bytes) => {
                let head = Bytes::copy_from_slice(&bytes[..usize::from(*len)]);
                Some(Packet { lane: self.lane, head, body: Blob::default() })
            }
            Cargo::Long(packet) => Some(Packet::clone(packet)),
        }
    }

    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }

    pub fn frame_header(&self) -> usize {
        if self.lane == Lane::Probe { DATAGRAM_FRAME } else { STREAM_FRAME }
    }

    pub fn split_off_front(&mut self, len: u32) -> Self {
        let front = Self { lane: self.lane, offset: self.offset, len, cargo: Cargo::Nothing };
        (self.offset, self.len) = (front.end(), self.len - len);
        front
    }
}

/// The datagram numbers that have been received: the largest, and which of those just below it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Received {
    pub largest: u32,
    /// Bit `n` stands for `largest - n`.
    recent: u64,
}

impl Received {
    pub fn has(&self, number: u32) -> bool {
        self.largest.checked_sub(number).and_then(|age| self.recent.checked_shr(age)).is_some_and(|bits| bits & 1 == 1)
    }

    /// Whether it is new. One that is too old to tell is not.
    pub fn add(&mut self, number: u32) -> bool {
        if number > self.largest {
            self.recent = self.recent.checked_shl(number - self.largest).unwrap_or(0);
            self.largest = number;
        }
        let bit = 1u64.checked_shl(self.largest - number).unwrap_or(0) & !self.recent;
        self.recent |= bit;
        bit != 0
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Ack {
    pub received: Received,
    /// How long the largest waited for this.
    pub delay_us: u32,
}
