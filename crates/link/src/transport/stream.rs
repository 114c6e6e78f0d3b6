//! Messages on a stream: a [`Prefix`], the head, and the body.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, ChunkRef, Hash, Malformed, Packet};

use crate::{Class, MAX_MESSAGE};

/// The body of every stand-in.
static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; MAX_MESSAGE]);

#[derive(Serialize, Deserialize)]
pub struct Prefix {
    head: u32,
    body: Body,
}

#[derive(Serialize, Deserialize)]
enum Body {
    None,
    Bytes(u32),
    /// So many zeros, which stand for a chunk that only the simulator pretends to have.
    StandIn(u32, Hash),
}

/// The bytes of a message, in two runs so that a long body is not copied.
pub fn encode(packet: Packet) -> [Bytes; 2] {
    let (body, contents) = match packet.body {
        Blob::Bytes(bytes) if bytes.is_empty() => (Body::None, bytes),
        Blob::Bytes(bytes) => (Body::Bytes(bytes.len() as u32), bytes),
        Blob::StandIn(chunk) => {
            (Body::StandIn(chunk.len, chunk.hash), Bytes::from_static(&ZEROS[..chunk.len as usize]))
        }
    };
    [crate::frame::prefix(&Prefix { head: packet.head.len() as u32, body }, &packet.head).into(), contents]
}

/// The receiving end of one class's stream.
#[derive(Default)]
pub struct Reader {
    /// The start of the next message. Memory is spent as bytes arrive, never on a sender's word.
    pub partial: Vec<u8>,
    /// The messages that have been read. Second copies may put `delivered` ahead of that.
    read: u32,
    delivered: u32,
}

impl Reader {
    /// Delivers each whole message in `partial`.
    pub fn deliver(&mut self, class: Class, stand_ins: bool, packets: &mut Vec<Packet>) -> Result<(), Malformed> {
        let mut rest = &self.partial[..];
        while let Some(packet) = decode(class, stand_ins, &mut rest)? {
            if self.read == self.delivered {
                self.delivered = self.delivered.wrapping_add(1);
                packets.push(packet);
            }
            self.read = self.read.wrapping_add(1);
        }
        if rest.len() < self.partial.len() {
            // A new vector, so that one long message does not cost its memory for the life of the session.
            self.partial = rest.to_vec();
        }
        Ok(())
    }

    /// Whether a second copy of this message is the next to be delivered. If so, the first will be skipped.
    pub fn takes_copy(&mut self, number: u32) -> bool {
        let is_next = number == self.delivered;
        self.delivered = self.delivered.wrapping_add(is_next.into());
        is_next
    }
}

/// Takes one message off the front of `bytes`, if the whole of it is there.
fn decode(class: Class, stand_ins: bool, bytes: &mut &[u8]) -> Result<Option<Packet>, Malformed> {
    let (Prefix { head, body }, mut rest) = match postcard::take_from_bytes(bytes) {
        Ok(found) => found,
        Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
        Err(_) => return Err(Malformed),
    };
    let body_len = match body {
        Body::None => 0,
        Body::StandIn(..) if !stand_ins => return Err(Malformed),
        Body::Bytes(len) | Body::StandIn(len, _) => len,
    };
    let (lane, len) = (class.lane(), head.saturating_add(body_len) as usize);
    if len > lane.max_len() {
        return Err(Malformed);
    }
    let Some((head, contents)) = rest.split_off(..len).map(|both| both.split_at(head as usize)) else {
        return Ok(None);
    };
    *bytes = rest;
    let body = match body {
        Body::StandIn(len, hash) => Blob::StandIn(ChunkRef { hash, len }),
        _ => Blob::Bytes(Bytes::copy_from_slice(contents)),
    };
    Ok(Some(Packet { lane, head: Bytes::copy_from_slice(head), body }))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use wire::Lane;

    use super::*;

    proptest! {
        #[test]
        fn a_message_is_decoded_once_it_is_whole(head in vec(any::<u8>(), 0..200), body in vec(any::<u8>(), 0..200)) {
            let packet = Packet { lane: Lane::Bulk, head: head.into(), body: Blob::Bytes(body.into()) };
            let whole = encode(packet.clone()).concat();
            for cut in 0..whole.len() {
                prop_assert_eq!(decode(Class::View, false, &mut &whole[..cut]), Ok(None));
            }
            let mut bytes = &whole[..];
            prop_assert_eq!(decode(Class::View, false, &mut bytes), Ok(Some(packet)));
            prop_assert!(bytes.is_empty());
        }
    }

    #[test]
    fn an_overlong_message_is_refused_before_it_is_buffered() {
        let prefix = wire::encode(&Prefix { head: Lane::Prompt.max_len() as u32 + 1, body: Body::None });
        assert_eq!(decode(Class::Vote, false, &mut &prefix[..]), Err(Malformed));
        assert_eq!(decode(Class::Vote, false, &mut &[0xff; 8][..]), Err(Malformed));
    }

    #[test]
    fn a_real_peer_takes_no_stand_in() {
        let body = Blob::StandIn(ChunkRef { hash: Hash::of(b"page"), len: 3 });
        let whole = encode(Packet { lane: Lane::Bulk, head: Bytes::new(), body }).concat();
        assert_eq!(decode(Class::Repair, false, &mut &whole[..]), Err(Malformed));
    }
}
