//! A cell's committed side of transfers.
//!
//! ```text
//!      source                          destination
//!         |  Offer ------------------------> |
//!         |                               [Reserve]   holds a place, and shows that the cell can commit, unless it just has
//!         | <------------------------ Reserved
//!  [Depart] or [Abort]                       |        ownership changes at Depart, which gives the number
//!         |  Deliver(number) --------------> |        repeated by any later coordinator
//!         |                               [Arrive]    takes each number once
//!         | <----------------------- Delivered
//!     [Forget]
//! ```
//!
//! `Deliver` and `Delivered` each carry a certificate: see `export`. Brackets are log entries. Before `Depart` the source has committed nothing, so a crossing that is cut short there
//! needs no cleaning up: the reservation lapses by itself.
//!
//! A source that has gone back in time gives out numbers again. If its owner accepted that loss it is in another [`Era`],
//! whose numbers are kept apart. If nobody noticed, the avatar is not taken, but nor is its delivery confirmed: see [`Receipt`].

use std::collections::BTreeMap;

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Epoch, PlayerId, Tick};

use super::lodging::MAX_PRESENT;
use super::{Departure, Instance, Past, SessionRecord, Traces};

/// How long a place is held: well past the time after which a source gives up.
const RESERVATION_TICKS: u64 = 10 * Tick::PER_SECOND;

/// Counts the departures from one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TransferNumber(u64);

impl TransferNumber {
    pub const FIRST: Self = Self(1);
    pub const LAST: Self = Self(u64::MAX);

    pub(super) fn is_multiple_of(self, n: u64) -> bool {
        self.0.is_multiple_of(n)
    }
}

/// Where an avatar was after so many crossings. Of two, the one with more crossings is the newer. See also `dating`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub cell: CellId,
    pub crossings: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Traveller {
    pub player: PlayerId,
    pub avatar: Bytes,
    pub session: SessionRecord,
    pub landing: super::Landing,
    /// Of the entry in which it departed.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub number: TransferNumber,
    /// Every earlier transfer of its era between these two cells is finished.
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
    /// Where avatars went, or that they have been dated here, until their homes know.
    pub trails: BTreeMap<PlayerId, Whereabouts>,
    taken: BTreeMap<(CellId, Era), Taken>,
    /// Places held, and until when.
    reserved: BTreeMap<PlayerId, Tick>,
    pub past: Past,
    pub traces: Traces,
}

/// The numbers of one source that must never be taken again: all below `floor`, and those in `above`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Taken {
    floor: TransferNumber,
    above: BTreeMap<TransferNumber, (Epoch, PlayerId)>,
    last: Departure,
}

/// What a destination knows of a delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Receipt {
    New,
    Repeated,
    /// Its number was finished with, so the source that sent that has no use for an answer. Most likely it is an echo.
    Finished,
    /// Its number was given to another departure, in another history of the source.
    Forked,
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
        let era = Era::of(traveller.epoch);
        let (&floor, _) = self.outbound.iter().find(|(_, (other, it))| other == to && Era::of(it.epoch) == era)?;
        Some((*to, Delivery { number, floor, traveller: traveller.clone(), past: self.past.clone() }))
    }

    pub fn transfers_of(&self, player: PlayerId) -> impl Iterator<Item = TransferNumber> {
        self.outbound.iter().filter(move |(_, (_, it))| it.player == player).map(|(&number, _)| number)
    }

    /// The avatar's home knows of so many crossings.
    pub(super) fn untrail(&mut self, player: PlayerId, crossings: u64) {
        if let Some(&trail) = self.trails.get(&player).filter(|trail| trail.crossings <= crossings) {
            self.trails.remove(&player);
            self.traces.note_leaver(player, trail.cell);
        }
    }

    pub fn last_sent(&self) -> TransferNumber {
        self.next
    }

    pub fn sent_since(&self, earlier: TransferNumber) -> impl Iterator<Item = TransferNumber> {
        (earlier.0..self.next.0).map(|number| TransferNumber(number + 1))
    }

    /// From each cell that has sent any.
    pub fn last_taken(&self) -> impl Iterator<Item = (CellId, Departure)> {
        BTreeMap::from_iter(self.taken.iter().map(|(&(from, _), taken)| (from, taken.last))).into_iter()
    }

    pub fn receipt(&self, from: CellId, number: TransferNumber, traveller: &Traveller) -> Receipt {
        self.receipt_of(from, Departure { number, epoch: traveller.epoch }, traveller.player)
    }

    pub fn receipt_of(&self, from: CellId, Departure { number, epoch }: Departure, player: PlayerId) -> Receipt {
        let Some(taken) = self.taken.get(&(from, Era::of(epoch))) else { return Receipt::New };
        match taken.above.get(&number) {
            Some(&first) if first == (epoch, player) => Receipt::Repeated,
            Some(_) => Receipt::Forked,
            None if number >= taken.floor => Receipt::New,
            None if epoch > taken.last.epoch => Receipt::Forked,
            None => Receipt::Finished,
        }
    }

    pub fn has_taken(&self, from: CellId, number: TransferNumber, traveller: &Traveller) -> bool {
        matches!(self.receipt(from, number, traveller), Receipt::Repeated | Receipt::Finished)
    }

    /// For a delivery that is new.
    pub(super) fn take(&mut self, from: CellId, departure: Departure, player: PlayerId, floor: TransferNumber) {
        let Departure { number, epoch } = departure;
        let taken = self.taken.entry((from, Era::of(epoch))).or_default();
        taken.floor = taken.floor.max(floor.min(number));
        taken.last = taken.last.max(departure);
        taken.above.insert(number, (epoch, player));
        taken.above = taken.above.split_off(&taken.floor);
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

    const FROM: CellId = CellId(3);

    /// Takes the delivery if it is new.
    fn deliver(border: &mut Border, number: u64, floor: u64, epoch: u64, player: u8) -> Receipt {
        let (number, epoch, player) = (TransferNumber(number), Epoch(epoch), wire::PeerId([player; 32]));
        let session = SessionRecord::new(Default::default(), crate::cell::NOWHERE);
        let traveller = Traveller { player, avatar: Bytes::new(), session, landing: Default::default(), epoch };
        let receipt = border.receipt(FROM, number, &traveller);
        if receipt == Receipt::New {
            border.take(FROM, Departure { number, epoch }, player, TransferNumber(floor));
        }
        receipt
    }

    #[test]
    fn numbers_that_are_given_out_again_after_a_loss_was_accepted_are_taken_once_more() {
        let (mut border, later) = (Border::default(), 7_000_001);
        assert_eq!(deliver(&mut border, 9, 9, 4, 1), Receipt::New);
        for receipt in [Receipt::New, Receipt::Repeated] {
            assert_eq!([6, 5, 9].map(|number| deliver(&mut border, number, 5, later, 2)), [receipt; 3]);
        }
        assert_eq!(deliver(&mut border, 9, 9, 4, 1), Receipt::Repeated);
    }

    #[test]
    fn a_delivery_from_another_history_is_never_taken_for_a_repeated_one() {
        let mut border = Border::default();
        deliver(&mut border, 9, 9, 4, 1);
        assert_eq!(deliver(&mut border, 9, 9, 4, 2), Receipt::Forked);
        assert_eq!(deliver(&mut border, 5, 5, 5, 2), Receipt::Forked);
        assert_eq!(deliver(&mut border, 5, 5, 4, 2), Receipt::Finished);
    }

    #[test]
    fn a_number_is_taken_once_in_any_order_and_however_late_it_is_replayed() {
        let mut border = Border::default();
        let mut take = |number, floor| deliver(&mut border, number, floor, 1, 1) == Receipt::New;
        assert!(take(7, 5));
        assert!(take(5, 5));
        assert!(!take(7, 5));
        assert!(take(90, 90));
        assert!(!take(5, 5));
        assert!(!take(7, 7));
        assert!(!take(90, 90));
        assert_eq!(border.taken[&(FROM, Era::of(Epoch(1)))].above.len(), 1);
    }
}
