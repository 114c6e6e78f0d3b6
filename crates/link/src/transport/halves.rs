//! Items that are too long for a narrow path go in two datagrams.
//!
//! QUIC falls back to 1,200 bytes by itself, but no lower, and pads a handshake to that. Wrapped for a forwarder, such a
//! packet would never pass a tunnel that carries 1,280. Nothing acknowledges items, so they cannot find out what fits.

use serde::{Deserialize, Serialize};
use wire::Bytes;

use super::datagram::{Item, OVERHEAD};

/// What every IPv6 path carries, less the headers of IP, UDP and our own.
pub const LONGEST_ITEMS: usize = 1280 - 48 - OVERHEAD;
/// The longest datagram that a forwarder passes on in one piece, beside its sender's key and address.
pub const LONGEST_FORWARDED: usize = LONGEST_ITEMS - 55;
/// Halves leave back to back, so few others can come between them.
const MAX_WAITING: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Half {
    /// The same in both.
    number: u16,
    is_first: bool,
    bytes: Bytes,
}

/// One session's, in both directions.
#[derive(Default)]
pub struct Halves {
    sent: u16,
    /// The oldest first.
    waiting: Vec<Half>,
}

impl Halves {
    /// Takes encoded items, and gives those of two datagrams.
    pub fn split(&mut self, items: &[u8]) -> [Bytes; 2] {
        self.sent = self.sent.wrapping_add(1);
        let (first, second) = items.split_at(items.len() / 2);
        [(true, first), (false, second)].map(|(is_first, bytes)| {
            wire::encode(&Item::Half(Half { number: self.sent, is_first, bytes: Bytes::copy_from_slice(bytes) }))
        })
    }

    /// The items, once both halves have come.
    pub fn join(&mut self, half: Half) -> Vec<Item> {
        // The other half of an old one was lost, and its number will be used again.
        self.waiting.retain(|it| (half.number.wrapping_sub(it.number) as i16).unsigned_abs() < 256);
        let Some(at) = self.waiting.iter().position(|it| it.number == half.number && it.is_first != half.is_first)
        else {
            self.waiting.drain(..(self.waiting.len() + 1).saturating_sub(MAX_WAITING));
            self.waiting.push(half);
            return Vec::new();
        };
        let other = self.waiting.remove(at);
        let (first, second) = if half.is_first { (half, other) } else { (other, half) };
        Item::decode_all(&[first.bytes, second.bytes].concat())
    }
}
