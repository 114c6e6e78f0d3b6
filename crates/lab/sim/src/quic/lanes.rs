//! A connection's lanes: cutting packets into pieces at one end, and putting them in order at the other.

use std::collections::{BTreeMap, VecDeque};

use wire::{Lane, Packet};

use super::datagram::{Cargo, FRAMING, Piece, Pieces};

/// Less room than this is not worth starting a piece in.
const LEAST_PIECE: usize = 32;

#[derive(Debug, Default)]
pub struct Outbox {
    /// The most urgent lane first, and each in order, so that what was lost goes before what is new.
    pieces: VecDeque<Piece>,
    written: [u64; 3],
    bytes: usize,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn has_only_probes(&self) -> bool {
        self.pieces.back().is_some_and(|last| last.lane == Lane::Probe)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn write(&mut self, packet: Packet) {
        let (lane, framing) = (packet.lane, if packet.lane == Lane::Probe { 0 } else { FRAMING });
        let piece = Piece {
            lane,
            offset: self.written[lane as usize],
            len: (packet.size() + framing) as u32,
            cargo: Cargo::of(packet),
        };
        self.written[lane as usize] = piece.end();
        self.insert(piece);
    }

    /// Takes back the pieces of a datagram that was lost. Probes are never sent again.
    pub fn resend(&mut self, pieces: &[Piece]) {
        pieces.iter().filter(|piece| piece.lane != Lane::Probe).for_each(|piece| self.insert(piece.clone()));
    }

    /// Takes as much as fits in `room` bytes, and says how many that is.
    pub fn fill(&mut self, room: usize) -> (Pieces, usize) {
        let mut used = 0;
        let take = || {
            let next = self.pieces.front_mut()?;
            let fits = (room - used).saturating_sub(next.frame_header());
            let piece = if next.len as usize <= fits {
                self.pieces.pop_front()?
            } else if next.lane != Lane::Probe && fits >= LEAST_PIECE {
                next.split_off_front(fits as u32)
            } else {
                return None;
            };
            used += piece.frame_header() + piece.len as usize;
            self.bytes -= piece.len as usize;
            Some(piece)
        };
        let pieces = std::iter::from_fn(take).collect();
        if self.pieces.is_empty() {
            // The allocator hands this block, still in the cache, to the next outbox that needs one.
            self.pieces = VecDeque::new();
        }
        (pieces, used)
    }

    fn insert(&mut self, piece: Piece) {
        self.bytes += piece.len as usize;
        let place = self.pieces.partition_point(|other| (other.lane, other.offset) <= (piece.lane, piece.offset));
        self.pieces.insert(place, piece);
    }
}

#[derive(Debug, Default)]
pub struct Inbox {
    read: [u64; 3],
    /// Pieces that came after a gap, by lane, offset and length.
    early: BTreeMap<(Lane, u64, u32), Piece>,
}

impl Inbox {
    pub fn accept(&mut self, piece: &Piece, deliver: &mut impl FnMut(Packet)) {
        let (lane, read) = (piece.lane, &mut self.read[piece.lane as usize]);
        if lane == Lane::Probe {
            return piece.packet().into_iter().for_each(deliver);
        }
        if piece.offset > *read {
            self.early.insert((lane, piece.offset, piece.len), piece.clone());
            return;
        }
        let mut read_on = |piece: &Piece| {
            if piece.end() > *read {
                *read = piece.end();
                piece.packet().into_iter().for_each(&mut *deliver);
            }
            (lane, 0, 0)..=(lane, *read, u32::MAX)
        };
        let mut reached = read_on(piece);
        while !self.early.is_empty()
            && let Some((_, piece)) = self.early.extract_if(reached, |_, _| true).next()
        {
            reached = read_on(&piece);
        }
    }
}
