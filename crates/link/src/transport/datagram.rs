//! What a UDP datagram between two peers looks like.
//!
//! ```text
//! flags (1) | session (5) | sent (2) | [echoed (2) | arrived (2)] | [length (2)] [serial (3) | items | tag (16)] | [QUIC]
//! ```
//!
//! The header names the session, so QUIC beneath it needs no connection ids and never sees a path change. Its clock
//! readings time every exchange, one way and both ways, as TCP's timestamps do.
//!
//! QUIC acknowledges even its own unreliable frames, so a question and its answer would cost three packets. Unreliable
//! [`Item`]s therefore go beside it, under keys exported from the same TLS session. A *reset* has a [`Token`] in place
//! of both, and says "I do not know this session".

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Bytes, PeerId, Time};

use super::connection::{Connection, TAG};
use super::halves::Half;
use super::tokens::Token;
use super::validation::Challenge;
use crate::Class;

const HAS_ECHO: u8 = 1;
const HAS_ITEMS: u8 = 2;
const HAS_QUIC: u8 = 4;
const IS_RESET: u8 = 8;
pub const IS_FRAGMENT: u8 = 16;
pub const IS_SESSIONLESS: u8 = 32;
pub const LONGEST_HEADER: usize = 12;
/// The most that a header and the encryption of items add.
pub const OVERHEAD: usize = LONGEST_HEADER + 2 + 3 + TAG;
/// All that RFC 9001 lets one key encrypt.
const MAX_SERIAL: u32 = 1 << 23;

/// Drawn by the dialler, and the same in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub [u8; 5]);

impl SessionId {
    pub(super) const SCOUT: u8 = 0x80;

    /// Whether it was dialled only in order to forward for somebody.
    pub(super) fn is_scouts(self) -> bool {
        self.0[0] & Self::SCOUT != 0
    }

    /// The session that a datagram claims to belong to.
    pub fn of(datagram: &[u8]) -> Option<Self> {
        datagram.get(1..)?.first_chunk().copied().map(Self)
    }
}

/// The low bits of a clock, in ticks of 256 µs. It wraps after 17 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp(u16);

impl Stamp {
    pub const TICK_US: u64 = 1 << 8;

    pub fn of(time: Time) -> Self {
        Self((time.0 >> 8) as u16)
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(((self.0.wrapping_sub(earlier.0) as i16).max(0) as u64) << 8)
    }
}

/// What a datagram says of the last one that went the other way.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    /// On our clock.
    pub sent: Time,
    pub round_trip: Duration,
    /// The time on the way there, plus the unknown difference between the two clocks.
    pub outward: Stamp,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub session: SessionId,
    pub sent: Stamp,
    /// The `sent` of the last datagram that came in, and when it did.
    pub echo: Option<(Stamp, Stamp)>,
}

impl Header {
    pub fn echo(&self, now: Time) -> Option<Echo> {
        let (echoed, arrived) = self.echo?;
        let age = Stamp::of(now).since(echoed);
        Some(Echo {
            sent: Time(now.0.checked_sub(age.as_micros() as u64)?),
            round_trip: age.checked_sub(self.sent.since(arrived))?,
            outward: Stamp(arrived.0.wrapping_sub(echoed.0)),
        })
    }

    /// `items` are already encoded.
    pub fn write(&self, items: Option<(&mut Cipher, &dyn Connection, &[u8])>, quic: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(OVERHEAD + items.as_ref().map_or(0, |(.., items)| items.len()) + quic.len());
        let flag = |flag, is_set: bool| flag * u8::from(is_set);
        bytes.push(
            flag(HAS_ECHO, self.echo.is_some()) | flag(HAS_ITEMS, items.is_some()) | flag(HAS_QUIC, !quic.is_empty()),
        );
        bytes.extend(self.session.0);
        let stamps = [self.sent].into_iter().chain(self.echo.into_iter().flat_map(<[Stamp; 2]>::from));
        bytes.extend(stamps.flat_map(|stamp| stamp.0.to_be_bytes()));
        if let Some((cipher, keys, items)) = items {
            if !quic.is_empty() {
                bytes.extend(((3 + items.len() + TAG) as u16).to_be_bytes());
            }
            cipher.encrypt(keys, &mut bytes, items);
        }
        bytes.extend_from_slice(quic);
        bytes
    }

    pub fn write_reset(&self, token: Token) -> Vec<u8> {
        let mut bytes = self.write(None, &[]);
        bytes[0] |= IS_RESET;
        bytes.extend(wire::encode(&token));
        bytes
    }
}

/// A datagram that has been taken apart, but not yet believed.
pub struct Datagram<'a> {
    pub header: Header,
    header_bytes: &'a [u8],
    pub items: &'a [u8],
    pub quic: &'a [u8],
    pub reset: Option<Token>,
}

impl<'a> Datagram<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&flags, rest) = bytes.split_first()?;
        let (&session, mut rest) = rest.split_first_chunk()?;
        let mut number = || Some(u16::from_be_bytes(*rest.split_off(..2)?.first_chunk()?));
        let sent = Stamp(number()?);
        let echo = if flags & HAS_ECHO != 0 { Some((Stamp(number()?), Stamp(number()?))) } else { None };
        let header = Header { session: SessionId(session), sent, echo };
        let items_len = match flags & !HAS_ECHO {
            IS_RESET => {
                let reset = Some(wire::decode(rest).ok()?);
                return Some(Self { header, header_bytes: &[], items: &[], quic: &[], reset });
            }
            HAS_QUIC => Some(0),
            HAS_ITEMS => None,
            both if both == HAS_ITEMS | HAS_QUIC => Some(number()?.into()),
            _ => return None,
        };
        let (items, quic) = rest.split_at_checked(items_len.unwrap_or(rest.len()))?;
        (items.is_empty() == (flags & HAS_ITEMS == 0) && quic.is_empty() == (flags & HAS_QUIC == 0)).then_some(())?;
        Some(Self { header, header_bytes: &bytes[..bytes.len() - rest.len()], items, quic, reset: None })
    }
}

/// What goes beside QUIC: never sent again, never acknowledged, never stuck behind a loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Packet(Bytes),
    /// A second copy of the message with this number on a stream.
    Copy {
        class: Class,
        number: u32,
        head: Bytes,
    },
    /// Pass this datagram of another session on, unread. An indirect probe is confirmed, and may name an address to dial.
    Forward {
        to: PeerId,
        class: Class,
        purpose: Purpose,
        datagram: Bytes,
    },
    /// The address is where the forwarder sees the sender.
    Forwarded {
        from: PeerId,
        addr: SocketAddr,
        datagram: Bytes,
    },
    /// Confirms an indirect probe: whatever else is wrong, the prober can send and hear. It names the probe's receiver if
    /// the forwarder has a session with that peer.
    Witness(Option<PeerId>),
    /// Of items that would make a datagram too long. See [`Halves`](super::halves::Halves).
    Half(Half),
    /// See [`validation`](super::validation).
    Challenge(Challenge),
    Response(Challenge),
    /// Padding, and the news that it has arrived. See [`mtu`](super::mtu).
    MtuProbe(Bytes),
    MtuProbeAck {
        in_fragments: bool,
    },
    /// The forwarder has dropped a probe for want of room.
    Busy,
    /// From a rendezvous peer: a [sessionless](super::exchanges) datagram that has come from this address.
    Passed {
        addr: SocketAddr,
        token: Token,
        datagram: Bytes,
    },
    /// To it: send this one back there. The token shows that the other came from there.
    Return {
        addr: SocketAddr,
        token: Token,
        datagram: Bytes,
    },
    /// From a peer without UDP to its door: the way to somebody whom it is calling. See [`doors`](super::doors).
    Introduce(Box<wire::Contact>),
    /// Between two forwarders, where the first cannot reach the receiver.
    Onward {
        from: PeerId,
        addr: SocketAddr,
        to: PeerId,
        class: Class,
        datagram: Bytes,
    },
}

/// Why a datagram is to be forwarded. A forwarder that is short of room begins nothing new, so that what has begun can end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It is of an open session, or answers a call.
    Traffic,
    /// A ping or a call, which tries the forwarder out. With an address, that may dial the receiver.
    Probe(Option<SocketAddr>),
    /// The same, for a call that only a lookup waits for. That can ask somebody else.
    Lookup(Option<SocketAddr>),
}

impl Item {
    /// As many as can be read.
    pub fn decode_all(mut rest: &[u8]) -> Vec<Self> {
        let next = || postcard::take_from_bytes(rest).ok().map(|(item, after)| (rest = after, item).1);
        std::iter::from_fn(next).collect()
    }
}

/// Protects one session's items. The connection has a key for each direction, and the serial is the nonce.
pub struct Cipher {
    /// The last serial that was used.
    serial: u32,
    /// The highest serial that was accepted, and a bit for it and for each of those just below.
    accepted: (u32, u128),
}

impl Cipher {
    pub fn new() -> Self {
        Self { serial: 0, accepted: (0, 1) }
    }

    /// Whether the session must be replaced. What is still queued can be sent first.
    pub fn is_spent(&self) -> bool {
        self.serial >= MAX_SERIAL / 2
    }

    /// Appends the items to the header, which is authenticated with them.
    fn encrypt(&mut self, keys: &dyn Connection, datagram: &mut Vec<u8>, items: &[u8]) {
        self.serial += 1;
        assert!(self.serial <= MAX_SERIAL, "a spent session was not replaced");
        let header = datagram.len();
        datagram.extend_from_slice(&self.serial.to_be_bytes()[1..]);
        datagram.extend_from_slice(items);
        let (header, rest) = datagram.split_at_mut(header);
        let tag = keys.encrypt(self.serial, header, &mut rest[3..]);
        datagram.extend_from_slice(&tag);
    }

    /// The items of a datagram, unless they are forged, repeated or very late. `buffer` is scratch space.
    pub fn decrypt(&mut self, keys: &dyn Connection, datagram: &Datagram, buffer: &mut Vec<u8>) -> Option<Vec<Item>> {
        let (&[high, middle, low], encrypted) = datagram.items.split_first_chunk()?;
        let serial = u32::from_be_bytes([0, high, middle, low]);
        let highest = self.accepted.0.max(serial);
        let recent = self.accepted.1.checked_shl(highest - self.accepted.0).unwrap_or(0);
        let bit = 1u128.checked_shl(highest - serial).filter(|bit| recent & bit == 0)?;
        buffer.clear();
        buffer.extend_from_slice(encrypted);
        let encoded = keys.decrypt(serial, datagram.header_bytes, buffer)?;
        self.accepted = (highest, recent | bit);
        Some(Item::decode_all(encoded))
    }
}
