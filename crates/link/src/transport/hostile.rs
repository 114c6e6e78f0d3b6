//! For tests and fuzzers: what an invited peer with altered code could put inside a session or an exchange.

use wire::{Contact, Packet, PeerId, Time};

use super::stream::{self, Reader};
use crate::{Class, Links};

impl Links {
    /// A datagram of the open session to `peer` that has these bytes, properly encrypted, in place of its items.
    pub fn forge(&mut self, now: Time, peer: PeerId, items: &[u8]) -> Option<Vec<u8>> {
        let id = *self.transport.peers.get(&peer)?.last()?;
        let session = self.transport.session(id);
        (session.is_open() && !items.is_empty()).then(|| session.datagram(now, true, items, &[]))
    }

    /// The same for the encoded `contents` of an exchange, which this datagram `opens` or goes on with.
    pub fn forge_briefly(&mut self, now: Time, to: &Contact, opens: bool, contents: &[u8]) -> Option<Vec<u8>> {
        self.transport.forge_in_an_exchange(now, to, opens, contents)
    }
}

/// The messages on a stream whose bytes come in these parts, up to the first that is malformed.
pub fn read_stream<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<Packet> {
    let (mut reader, mut packets) = (Reader::default(), Vec::new());
    let _ = parts.into_iter().try_for_each(|part| {
        reader.partial.extend_from_slice(part);
        reader.deliver(Class::Commit, false, &mut packets)
    });
    packets
}

pub fn write_stream(packets: &[Packet]) -> Vec<u8> {
    packets.iter().cloned().flat_map(stream::encode).flatten().collect()
}
