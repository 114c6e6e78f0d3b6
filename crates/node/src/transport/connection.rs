//! One QUIC connection, and the three lanes on it.

use std::net::SocketAddr;
use std::time::Instant;

use quinn_proto::{Dir, ReadError, StreamId};
use wire::{Bytes, Lane, Packet, PeerId};

use super::frame;
use super::postcard::Postcards;
use super::tuning::{HANDSHAKE_TIMEOUT, POSTCARDS_FOR};

/// The streams, in the order in which each side opens them.
const STREAMS: [Lane; 2] = [Lane::Prompt, Lane::Bulk];

pub struct Connection {
    pub quic: quinn_proto::Connection,
    pub stage: Stage,
    /// When the handshake began, and after it, when QUIC last got a datagram.
    pub heard: Instant,
    /// This connection's entry among the transport's timers.
    pub timer: Option<Instant>,
    pub due: Due,
    /// The same for QUIC's part of it, which postcards alone leave undisturbed.
    pub quic_due: Due,
    /// From the end of the handshake.
    pub postcards: Option<Postcards>,
    /// They wait for the flush, which shows whether they have anything to ride with.
    probes: Vec<Bytes>,
    /// The start of each stream's next packet.
    partial: [Vec<u8>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Dialling(PeerId),
    Answering,
    Open(PeerId),
    /// Somebody answered the dial and it failed. The same address is not dialled again until this has drained.
    Refused(PeerId),
    Closed,
}

/// Why the next flush visits a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    No,
    /// It may owe an acknowledgment or a retransmission.
    Upkeep,
    Packets,
}

/// The other side has fallen too far behind, or has broken the protocol.
#[derive(Debug)]
pub struct Broken;

impl Connection {
    pub fn new(now: Instant, quic: quinn_proto::Connection, stage: Stage) -> Box<Self> {
        let (due, quic_due, probes, partial) = (Due::No, Due::No, Vec::new(), Default::default());
        Box::new(Self { quic, stage, heard: now, timer: None, due, quic_due, postcards: None, probes, partial })
    }

    pub fn handshake_deadline(&self) -> Option<Instant> {
        matches!(self.stage, Stage::Dialling(_) | Stage::Answering).then(|| self.heard + HANDSHAKE_TIMEOUT)
    }

    pub fn open_streams(&mut self) -> Result<(), Broken> {
        for lane in STREAMS {
            let stream = self.quic.streams().open(Dir::Uni).ok_or(Broken)?;
            self.quic.send_stream(stream).set_priority((lane == Lane::Prompt).into()).map_err(|_| Broken)?;
        }
        Ok(())
    }

    pub fn write(&mut self, lane: Lane, frame: Bytes) -> Result<(), Broken> {
        let Some(index) = STREAMS.iter().position(|stream| *stream == lane) else {
            self.probes.push(frame);
            return Ok(());
        };
        self.quic_due = Due::Packets;
        let (stream, len) = (StreamId::new(self.quic.side(), Dir::Uni, index as u64), frame.len());
        match self.quic.send_stream(stream).write_chunks(&mut [frame]) {
            Ok(written) if written.bytes == len => Ok(()),
            _ => Err(Broken),
        }
    }

    /// Sends the waiting probes as postcards, or else hands them to QUIC. `buffer` is scratch space.
    pub fn send_probes(&mut self, now: Instant, buffer: &mut Vec<u8>, mut transmit: impl FnMut(SocketAddr, &[u8])) {
        let probes = std::mem::take(&mut self.probes);
        if probes.is_empty() || !matches!(self.stage, Stage::Open(_)) {
            return;
        }
        let can_bypass = self.quic_due < Due::Packets && now - self.heard < POSTCARDS_FOR;
        if let Some(postcards) = self.postcards.as_mut().filter(|it| can_bypass && it.can_carry(probes.len())) {
            return postcards.seal(&probes, buffer, |postcard| transmit(self.quic.remote_address(), postcard));
        }
        self.quic_due = Due::Packets;
        probes.into_iter().for_each(|probe| _ = self.quic.datagrams().send(probe, true));
    }

    /// Delivers the packets in a postcard, if it is a sound one. `buffer` is scratch space.
    pub fn read_postcard(
        &mut self,
        from: SocketAddr,
        postcard: &[u8],
        buffer: &mut Vec<u8>,
        mut deliver: impl FnMut(Packet),
    ) -> Result<(), Broken> {
        let Some(postcards) = &mut self.postcards else { return Ok(()) };
        let Some(mut frames) = postcards.open(postcard, buffer) else { return Ok(()) };
        if from == self.quic.remote_address() {
            postcards.unanswered = 0;
        }
        while !frames.is_empty() {
            deliver(frame::decode(Lane::Probe, &mut frames).ok().flatten().ok_or(Broken)?);
        }
        Ok(())
    }

    /// Delivers every whole packet that has arrived, the most urgent lane first.
    pub fn read(&mut self, mut deliver: impl FnMut(Packet)) -> Result<(), Broken> {
        self.postcards.iter_mut().for_each(|postcards| postcards.unanswered = 0);
        while let Some(datagram) = self.quic.datagrams().recv() {
            deliver(frame::decode(Lane::Probe, &mut &datagram[..]).ok().flatten().ok_or(Broken)?);
        }
        while self.quic.streams().accept(Dir::Uni).is_some() {}
        for (index, (lane, partial)) in (0..).zip(STREAMS.into_iter().zip(&mut self.partial)) {
            let mut stream = self.quic.recv_stream(StreamId::new(!self.quic.side(), Dir::Uni, index));
            let mut chunks = stream.read(true).map_err(|_| Broken)?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => partial.extend_from_slice(&chunk.bytes),
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken),
                }
            }
            let mut rest = &partial[..];
            while let Some(packet) = frame::decode(lane, &mut rest).map_err(|_| Broken)? {
                deliver(packet);
            }
            if rest.len() < partial.len() {
                // A new vector, so that one long packet does not cost its memory for the life of the connection.
                *partial = rest.to_vec();
            }
        }
        Ok(())
    }
}
