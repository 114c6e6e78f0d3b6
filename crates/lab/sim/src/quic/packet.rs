//! The model's packets. They are not in QUIC's format, but each part is as long as QUIC's, to within a byte or two.

use link::connection::{Class, TAG};
use serde::{Deserialize, Serialize, Serializer};
use wire::PeerId;

/// QUIC's own mark of a handshake's packets, which the transport looks for.
const LONG_HEADER: u8 = 0x80;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Frame<'a> {
    /// A zero, as are all the bytes from here to the tag.
    Padding,
    Hello(Hello),
    Retry(u64),
    Welcome(PeerId),
    Finished(#[serde(serialize_with = "whole")] &'a [u8]),
    Ack(Ack),
    Ping,
    /// A ping that is to be acknowledged at once.
    Probe,
    Stream {
        class: Class,
        offset: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    Window {
        class: Class,
        limit: u64,
    },
    /// A visitor's, behind its hello or its welcome.
    Loan(#[serde(serialize_with = "whole")] &'a [u8]),
}

/// Left to itself, serde writes a slice one byte at a time.
fn whole<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hello {
    pub from: PeerId,
    pub tag: [u8; 8],
    /// What a retry has asked it to repeat.
    pub token: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ack {
    pub largest: u64,
    /// Bit `n` is for packet `largest - n`.
    pub missing: u64,
    /// How long `largest` has waited for this, in units of 8 µs.
    pub delay: u64,
}

impl Ack {
    pub fn covers(&self, number: u64) -> bool {
        self.largest.checked_sub(number).is_some_and(|depth| depth < 64 && self.missing >> depth & 1 == 0)
    }
}

impl Frame<'_> {
    pub fn write(&self, bytes: &mut Vec<u8>) {
        postcard::to_io(self, bytes).expect("a vector takes any frame");
    }
}

pub struct Packet<'a> {
    pub is_handshake: bool,
    pub number: u64,
    frames: &'a [u8],
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[flags, _], rest) = bytes.split_first_chunk()?;
        let (frames, &tag) = rest.split_last_chunk()?;
        Some(Self { is_handshake: flags == LONG_HEADER, number: u128::from_le_bytes(tag) as u64, frames })
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame<'a>> + use<'a> {
        let mut rest = self.frames;
        let next = move || postcard::take_from_bytes(rest).ok().map(|(frame, after)| (rest = after, frame).1);
        std::iter::from_fn(next).take_while(|frame| !matches!(frame, Frame::Padding))
    }
}

pub fn begin(bytes: &mut Vec<u8>, is_handshake: bool) {
    bytes.extend([if is_handshake { LONG_HEADER } else { 0 }, 0]);
}

/// Pads the packet to `least` bytes. Its number takes the place of the tag.
pub fn finish(bytes: &mut Vec<u8>, number: u64, least: usize) {
    bytes.resize(bytes.len().max(least.saturating_sub(TAG)), 0);
    bytes.extend(u128::from(number).to_le_bytes());
}
