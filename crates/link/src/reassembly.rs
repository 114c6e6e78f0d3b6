//! Putting pieces together again.
//!
//! Pieces are taken in order only. Memory is spent as they arrive, never on a sender's word.

use std::cmp::Reverse;
use std::time::Duration;

use wire::{Blob, Lane, Packet, Time};

use crate::frame::{Frame, Piece, Progress};
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Links, MAX_MESSAGE};

/// A sender has one message of each class under way, and a few more after a loss.
const MAX_PARTIALS: usize = 16;
/// The memory for one sender's partial messages, and for everybody's.
const MAX_FROM_ONE: usize = 2 * MAX_MESSAGE;
const MAX_FROM_ALL: usize = 4 * MAX_MESSAGE;
/// What it costs to hold a piece, apart from its contents.
const PIECE_OVERHEAD: usize = 128;
const MAX_IDLE: Duration = Duration::from_secs(30);

struct Partial {
    number: u64,
    len: usize,
    received: usize,
    size: usize,
    grown_at: Time,
    head: Vec<u8>,
    body: Vec<Blob>,
}

/// The messages that have partly arrived from one peer.
#[derive(Default)]
pub struct Arrivals(Vec<Partial>);

impl Arrivals {
    pub fn size(&self) -> usize {
        self.0.iter().map(|partial| partial.size).sum()
    }

    /// Drops the messages that their sender has given up, and returns the memory freed.
    pub fn prune(&mut self, now: Time) -> usize {
        self.0.extract_if(.., |partial| now - partial.grown_at >= MAX_IDLE).map(|partial| partial.size).sum()
    }
}

impl Links {
    pub(crate) fn take_piece(&mut self, now: Time, slot: Slot, piece: Piece, carried: Packet) {
        self.note_boot(now, slot, piece.message.boot);
        self.make_room(slot, carried.size() + PIECE_OVERHEAD);
        let progress = self.add_piece(now, slot, piece, carried);
        let receipt = Frame::Receipt { number: piece.message.number, progress, stamp: piece.stamp };
        self.transmit(now, slot, Cargo::Upkeep, receipt.alone(Lane::Probe));
    }

    /// When memory is short, whoever holds most of it loses all, so that a few senders cannot shut out the rest.
    fn make_room(&mut self, sender: Slot, size: usize) {
        if self.reassembling + size > MAX_FROM_ALL {
            let would_hold = self.table[sender].arrivals.size() + size;
            let hoarder = self.table.best(|it| it.arrivals.size() > would_hold, |it| Reverse(it.arrivals.size()));
            self.reassembling -= hoarder.map_or(0, |slot| std::mem::take(&mut self.table[slot].arrivals).size());
        }
    }

    fn add_piece(&mut self, now: Time, slot: Slot, piece: Piece, carried: Packet) -> Progress {
        let (number, len, offset) = (piece.message.number, piece.len as usize, piece.offset as usize);
        let link = &mut self.table[slot];
        let held = link.arrivals.size();
        let partials = &mut link.arrivals.0;
        let at = match partials.iter().position(|partial| partial.number == number) {
            Some(at) => at,
            None if link.seen.contains(number) || len > MAX_MESSAGE => return Progress::Closed,
            None if offset > 0 || partials.len() >= MAX_PARTIALS => return Progress::Upto(0),
            None => {
                link.seen.admit(number);
                let (head, body) = (Vec::new(), Vec::new());
                partials.push(Partial { number, len, received: 0, size: 0, grown_at: now, head, body });
                partials.len() - 1
            }
        };
        let partial = &mut partials[at];
        // After a rewind the message may be cut elsewhere, so a piece may overlap what we have.
        let Some(known) = partial.received.checked_sub(offset).filter(|&known| known < carried.size().max(1)) else {
            return Progress::Upto(partial.received as u32);
        };
        let (new, heads) = (carried.size() - known, carried.head.len());
        let size = new + PIECE_OVERHEAD;
        let fits = held + size <= MAX_FROM_ONE && self.reassembling + size <= MAX_FROM_ALL;
        if !fits || partial.received + new > partial.len {
            self.reassembling -= partials.swap_remove(at).size;
            return Progress::Closed;
        }
        partial.head.extend_from_slice(&carried.head[known.min(heads)..]);
        if !carried.body.is_empty() {
            partial.body.push(carried.body.slice(known.saturating_sub(heads)..carried.body.len()));
        }
        (partial.received, partial.size, partial.grown_at) = (partial.received + new, partial.size + size, now);
        self.reassembling += size;
        if partial.received < partial.len {
            return Progress::Upto(partial.received as u32);
        }
        let whole = partials.swap_remove(at);
        self.reassembling -= whole.size;
        self.deliver(slot, whole.head.into(), Blob::join(&whole.body));
        Progress::Closed
    }
}
