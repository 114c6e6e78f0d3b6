//! What one link says to another. A packet's head is a [`Frame`], followed by whatever that frame carries.

use std::net::SocketAddr;

use bytes::Buf;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wire::{Blob, Bytes, Contact, Lane, Packet, PeerId, RendezvousPeer};

use crate::Vitals;

/// More than any frame.
pub const MAX_WRAPPING: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    /// Carries a message of the layers above.
    Message,
    /// News that needs no answer.
    Notice(Card),
    /// `quiet_ms` is how long the receiver should wait before it pings in its turn. One that is off the path tries out
    /// another than the sender's own.
    Ping {
        card: Card,
        quiet_ms: u16,
        is_off_path: bool,
    },
    Pong(Card),
    /// "This peer's answer, to me or to whoever alarmed me, is overdue by so much. See for yourself."
    Alarm {
        suspect: PeerId,
        overdue_ms: u16,
    },
    /// "Nor did it answer any of my indirect probes."
    Verdict(PeerId),
    /// The four parts of a bandwidth probe. See `probing`.
    Mark,
    Padding,
    Measure,
    Measured {
        gap_us: u32,
        padding: u8,
    },
    Trial(Trial),
    /// "This peer has answered me after all."
    Late(PeerId),
    /// The sender's own. See `families`.
    Addresses(SocketAddr, Option<SocketAddr>),
    /// "Dial this open peer, so that I can try it as our forwarder." See `forwarders`.
    Meet(RendezvousPeer),
    /// A visitor has renewed the loan under which its door speaks for it.
    Loan(wire::Loan),
}

/// How a peer learns where it is. See `reach`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trial {
    /// With whom the asker knows, roughly, so that the helper can choose somebody else.
    Ask(Acquaintances),
    /// The helper's answer.
    Seen {
        at: SocketAddr,
        caller: Option<PeerId>,
    },
    /// From the helper to the caller.
    Call(Contact),
    Called {
        by_stranger: bool,
    },
    /// Unasked: "you now speak from here".
    Moved(SocketAddr),
}

/// A set of peers that errs towards having one: a bit for each value of an id's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acquaintances([u8; 32]);

impl Acquaintances {
    pub fn of(peers: impl Iterator<Item = PeerId>) -> Self {
        let mut bits = [0; 32];
        peers.for_each(|PeerId([first, ..])| bits[usize::from(first / 8)] |= 1 << (first % 8));
        Self(bits)
    }

    pub fn may_include(&self, PeerId([first, ..]): PeerId) -> bool {
        self.0[usize::from(first / 8)] >> (first % 8) & 1 == 1
    }
}

/// Drawn afresh each time that a peer starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot(#[serde(with = "postcard::fixint::le")] pub u64);

/// How a peer introduces itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    pub boot: Boot,
    /// Counts changes of condition and of rendezvous peer, so that a late card cannot undo one.
    pub edition: u32,
    pub vitals: Vitals,
    pub via: Option<RendezvousPeer>,
    /// The time that it has lately lost, waiting for a processor.
    pub lost_ms: u16,
}

impl Frame {
    pub fn alone(&self, lane: Lane) -> Packet {
        self.carrying(lane, &[], Blob::default())
    }

    pub fn carrying(&self, lane: Lane, head: &[u8], body: Blob) -> Packet {
        Packet { lane, head: prefix(self, head).into(), body }
    }
}

/// Encodes `value`, followed by `rest`, in one allocation.
pub fn prefix<T: Serialize>(value: &T, rest: &[u8]) -> Vec<u8> {
    let mut scratch = [0; MAX_WRAPPING];
    [postcard::to_slice(value, &mut scratch).expect("no frame is longer than MAX_WRAPPING"), rest].concat()
}

/// Undoes [`prefix`], leaving the rest in `bytes`.
pub fn take<T: DeserializeOwned>(bytes: &mut Bytes) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    bytes.advance(bytes.len() - rest.len());
    Some(value)
}
