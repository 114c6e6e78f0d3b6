//! What the player has seen of its cell's history, by which it knows another history when it is shown one.

use group::Position;
use wire::{Bytes, CellId, Epoch, Index, Version, decode, encode};

use crate::disk::{Disk, Record};
use crate::message::SessionReply;

#[derive(Default)]
pub(super) struct Seen {
    /// Where the latest session reply was, or a crowd's batch. A coordinator looks for it in its log.
    position: Option<(CellId, Position)>,
    /// The epoch of that position has committed at least so far.
    reached: Index,
    /// Whether the disk lacks an epoch or an event.
    has_news: bool,
    /// That of the latest coordinator to have found all this in its log.
    checked: Option<(CellId, Epoch)>,
    /// The number of the latest session request, and the version that had been seen before that was first sent.
    session_request: Option<(CellId, u32, Version)>,
}

impl Seen {
    pub fn recall(record: Option<&Bytes>) -> Self {
        let (position, reached) = record.and_then(|it| decode(it).ok()).unwrap_or_default();
        Self { position, reached, ..Self::default() }
    }

    pub fn write(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            disk.put_casually(Record::SeenPosition, encode(&(self.position, self.reached)));
        }
    }

    /// The player has been told of a fork. If its owner starts it again, it plays in whichever history it finds.
    pub fn forget(&mut self, disk: &mut Disk) {
        *self = Self { has_news: true, ..Self::default() };
        self.write(disk);
        disk.hurry();
    }

    /// If that is beyond the [position](Self::position).
    pub fn reached(&self, of: CellId) -> Option<Index> {
        self.position(of).filter(|it| it.index < self.reached).map(|_| self.reached)
    }

    pub fn checked_in(&self, of: CellId) -> Option<Epoch> {
        self.checked.filter(|&(cell, _)| cell == of).map(|(_, epoch)| epoch)
    }

    /// The player has been shown events, and the cell is known to have committed so far.
    pub fn on_events(&mut self, cell: CellId, (epoch, index): (Epoch, Index)) {
        if self.position(cell).is_some_and(|it| it.epoch == epoch) && self.reached < index {
            (self.reached, self.has_news) = (index, true);
        }
    }

    pub fn position(&self, of: CellId) -> Option<Position> {
        self.position.filter(|&(cell, _)| cell == of).map(|(_, position)| position)
    }

    pub fn on_session_request(&mut self, cell: CellId, asked: u32, version: Option<Version>) {
        if self.session_request.is_none_or(|(_, earlier, _)| earlier < asked) {
            // A session request that was first sent knowing nothing may be answered with any version.
            self.session_request = Some((cell, asked, version.unwrap_or(Version(0))));
        }
    }

    pub fn on_session_reply(&mut self, cell: CellId, SessionReply { position, hint, .. }: &SessionReply) {
        self.checked = Some((cell, self.checked_in(cell).map_or(hint.epoch, |it| it.max(hint.epoch))));
        if position.epoch == hint.epoch {
            self.advance(cell, *position);
        }
    }

    /// The history that the player has been shown goes on to `position`, which was committed in its own epoch.
    pub fn advance(&mut self, cell: CellId, position: Position) {
        if self.position(cell).is_none_or(|earlier| earlier.index < position.index) {
            let is_same_epoch = self.position(cell).is_some_and(|earlier| earlier.epoch == position.epoch);
            // Events may have overtaken it.
            self.reached = if is_same_epoch { self.reached.max(position.index) } else { position.index };
            self.has_news |= !is_same_epoch;
            self.position = Some((cell, position));
        }
    }

    /// A session reply waits for a commit, so in one history it includes all that was seen before its session request.
    pub fn rules_out(&self, cell: CellId, reply: &SessionReply) -> bool {
        self.position(cell).is_some_and(|position| position.contradicts(&reply.position))
            || self
                .session_request
                .is_some_and(|(of, asked, seen)| of == cell && reply.asked >= asked && reply.version < seen)
    }
}
