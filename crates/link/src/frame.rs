//! What one link says to another. A packet's head is a [`Frame`], followed by whatever that frame carries.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Buf;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wire::{Blob, Bytes, Contact, GoBetween, Lane, Packet, PeerId, Time};

use crate::Vitals;

/// More than all the frames that can be wrapped round one message.
pub const MAX_WRAPPING: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    /// Carries a whole message.
    Message,
    /// Carries a whole message that may also come by another route.
    Numbered(Serial),
    /// `quiet_ms` is how long the receiver should wait before it pings in its turn.
    Ping {
        card: Card,
        stamp: Stamp,
        quiet_ms: u16,
    },
    Pong {
        card: Card,
        stamp: Stamp,
    },
    /// News that needs no answer.
    Notice(Card),
    /// "This peer does not answer me. See for yourself."
    Alarm(PeerId),
    /// Carries part of a paced message.
    Piece(Piece),
    Receipt {
        number: u64,
        progress: Progress,
        stamp: Stamp,
    },
    /// Carries padding: one of several packets that were sent back to back, with `left` still to come.
    Train {
        stamp: Stamp,
        left: u8,
    },
    /// So many of a train's packets took so long to follow the first.
    Spread {
        stamp: Stamp,
        packets: u8,
        micros: u32,
    },
    /// Carries a sealed packet for the receiver to pass on.
    Forward {
        to: Contact,
        errand: Errand,
    },
    /// Carries a sealed packet. The address is where the forwarder sees its sender.
    Forwarded {
        from: Contact,
    },
    /// A forwarder's answer to a scout: whatever else is wrong, the asker can send and hear.
    Witness,
    Trial(Trial),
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

/// A name that its sender never uses twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    pub boot: Boot,
    pub number: u64,
}

/// How a peer introduces itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    pub boot: Boot,
    /// Counts changes of condition and of go-between, so that a late card cannot undo one.
    pub edition: u32,
    pub vitals: Vitals,
    pub via: Option<GoBetween>,
    /// The time that it has lately lost, waiting for a processor.
    pub lost_ms: u16,
}

/// The low bits of its sender's clock. It is only ever echoed, never compared with another clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(#[serde(with = "postcard::fixint::le")] u32);

impl Stamp {
    pub fn of(now: Time) -> Self {
        Self(now.0 as u32)
    }

    /// When an echoed stamp was made, unless that is too long ago to be true.
    pub fn made(self, now: Time) -> Option<Time> {
        let made = Time(now.0.checked_sub(Self::of(now).0.wrapping_sub(self.0).into())?);
        (now - made < Duration::from_secs(30)).then_some(made)
    }
}

/// A message's head and body are cut as one run of bytes, the head first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub message: Serial,
    pub len: u32,
    pub offset: u32,
    pub stamp: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The receiver has this many bytes without a gap.
    Upto(u32),
    /// The receiver wants no more: it has delivered the message, or given it up.
    Closed,
}

/// Why a packet goes through a third peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errand {
    /// To find out whether it can.
    Scout,
    /// Because this is the sender's route, and should be the receiver's too.
    Route,
    /// Because what it answers came this way.
    Answer,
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

#[cfg(test)]
mod tests {
    use super::*;

    /// One of each kind as the first release writes it. A later one must read them alike, or raise the wire's version.
    #[test]
    fn the_frames_of_the_first_release_can_still_be_read() {
        let (id, addr) = (PeerId([7; 32]), SocketAddr::from(([203, 0, 113, 1], 7470)));
        let (contact, stamp, serial) = (Contact::new(id, addr), Stamp(1000), Serial { boot: Boot(5), number: 300 });
        let card = Card { boot: Boot(5), edition: 2, vitals: Vitals::default(), via: Some(contact.into()), lost_ms: 3 };
        let frames = [
            Frame::Message,
            Frame::Numbered(serial),
            Frame::Ping { card, stamp, quiet_ms: 3000 },
            Frame::Pong { card, stamp },
            Frame::Notice(card),
            Frame::Alarm(id),
            Frame::Piece(Piece { message: serial, len: 70_000, offset: 1110, stamp }),
            Frame::Receipt { number: 300, progress: Progress::Upto(1110), stamp },
            Frame::Train { stamp, left: 9 },
            Frame::Spread { stamp, packets: 8, micros: 40_000 },
            Frame::Forward { to: contact, errand: Errand::Answer },
            Frame::Forwarded { from: contact },
            Frame::Witness,
            Frame::Trial(Trial::Ask(Acquaintances::of([id].into_iter()))),
            Frame::Trial(Trial::Seen { at: addr, caller: Some(id) }),
            Frame::Trial(Trial::Call(contact)),
            Frame::Trial(Trial::Called { by_stranger: true }),
            Frame::Trial(Trial::Moved(addr)),
        ];
        let hex = |frame| prefix(frame, &[]).iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n";
        assert_eq!(frames.iter().map(hex).collect::<String>(), include_str!("../tests/frames-0.1.0.hex"));
    }
}
