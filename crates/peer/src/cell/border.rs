//! A cell's committed side of transfers.
//!
//! ```text
//!      source                          destination
//!         |  Offer ------------------------> |
//!         |                               [Reserve]   holds a place, and shows that the cell can commit
//!         | <------------------------ Reserved
//!  [Depart] or [Abort]                       |        ownership changes at Depart, which gives the number
//!         |  Deliver(number) --------------> |        repeated by any later coordinator
//!         |                               [Arrive]    takes each number once
//!         | <----------------------- Delivered
//!     [Forget]
//! ```
//!
//! Brackets are log entries. Before `Depart` the source has committed nothing, so a crossing that is cut short there
//! needs no cleaning up: the reservation lapses by itself.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Epoch, PlayerId, Tick};

use super::lodging::MAX_PRESENT;
use super::{Departure, Instance, Passport, Past};

/// How long a place is held: well past the time after which a source gives up.
const RESERVATION_TICKS: u64 = 10 * Tick::PER_SECOND;

/// Counts the departures from one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TransferNumber(u64);

impl TransferNumber {
    pub const FIRST: Self = Self(1);

    pub(super) fn is_multiple_of(self, n: u64) -> bool {
        self.0.is_multiple_of(n)
    }
}

/// Where an avatar was after so many crossings. Of two, the one with more crossings is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub cell: CellId,
    pub crossings: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Traveller {
    pub player: PlayerId,
    pub avatar: Bytes,
    pub passport: Passport,
    pub beside: Option<PlayerId>,
    /// Of the entry in which it departed.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub number: TransferNumber,
    /// Every earlier transfer between these two cells is finished.
    pub floor: TransferNumber,
    pub traveller: Traveller,
    /// The source's, at some time since the departure.
    pub past: Past,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Border {
    next: TransferNumber,
    /// Avatars that belong to another cell, which is not yet known to have them.
    pub outbound: BTreeMap<TransferNumber, (CellId, Traveller)>,
    /// Where avatars went, until their homes know.
    pub trails: BTreeMap<PlayerId, Whereabouts>,
    taken: BTreeMap<CellId, Taken>,
    /// Places held, and until when.
    reserved: BTreeMap<PlayerId, Tick>,
    pub past: Past,
}

/// The numbers of one source that must never be taken again: all below `floor`, and those in `above`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Taken {
    floor: TransferNumber,
    above: BTreeSet<TransferNumber>,
    last: Departure,
}

impl Border {
    pub(super) fn send(&mut self, to: CellId, traveller: Traveller) -> TransferNumber {
        self.next.0 = self.next.0.wrapping_add(1);
        self.past.clock = self.past.clock.saturating_add(1);
        self.outbound.insert(self.next, (to, traveller));
        self.next
    }

    /// The message that completes an open transfer, and its destination.
    pub fn delivery(&self, number: TransferNumber) -> Option<(CellId, Delivery)> {
        let (to, traveller) = self.outbound.get(&number)?;
        let (&floor, _) = self.outbound.iter().find(|(_, (other, _))| other == to)?;
        Some((*to, Delivery { number, floor, traveller: traveller.clone(), past: self.past.clone() }))
    }

    pub fn last_sent(&self) -> TransferNumber {
        self.next
    }

    pub fn sent_since(&self, earlier: TransferNumber) -> impl Iterator<Item = TransferNumber> {
        (earlier.0..self.next.0).map(|number| TransferNumber(number + 1))
    }

    /// From each cell that has sent any.
    pub fn last_taken(&self) -> impl Iterator<Item = (CellId, Departure)> {
        self.taken.iter().map(|(&from, taken)| (from, taken.last))
    }

    pub fn has_taken(&self, from: CellId, number: TransferNumber) -> bool {
        self.taken.get(&from).is_some_and(|taken| number < taken.floor || taken.above.contains(&number))
    }

    /// Returns whether this is the first time.
    pub(super) fn take(&mut self, from: CellId, departure: Departure, floor: TransferNumber) -> bool {
        let number = departure.number;
        let fresh = !self.has_taken(from, number);
        let taken = self.taken.entry(from).or_default();
        taken.floor = taken.floor.max(floor.min(number));
        taken.last = taken.last.max(departure);
        taken.above.insert(number);
        taken.above = taken.above.split_off(&taken.floor);
        fresh
    }

    pub(super) fn reserve(&mut self, game: &Instance, player: PlayerId) -> bool {
        let room = self.reserved.contains_key(&player) || game.present_count() + self.reserved.len() < MAX_PRESENT;
        if room {
            self.reserved.insert(player, Tick(game.tick().0.saturating_add(RESERVATION_TICKS)));
        }
        room
    }

    pub(super) fn expire_reservations(&mut self, now: Tick) {
        self.reserved.retain(|_, until| *until > now);
    }

    /// The avatar is here, which is a better lead than any trail.
    pub(super) fn end_journey(&mut self, player: PlayerId) {
        self.reserved.remove(&player);
        self.trails.remove(&player);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_taken_once_in_any_order_and_however_late_it_is_replayed() {
        let (mut border, from) = (Border::default(), CellId(3));
        let departure = |number| Departure { number: TransferNumber(number), epoch: Epoch(1) };
        let mut take = |number, floor| border.take(from, departure(number), TransferNumber(floor));
        assert!(take(7, 5));
        assert!(take(5, 5));
        assert!(!take(7, 5));
        assert!(take(90, 90));
        assert!(!take(5, 5));
        assert!(!take(7, 7));
        assert!(!take(90, 90));
        assert_eq!(border.taken[&from].above.len(), 1);
    }
}
