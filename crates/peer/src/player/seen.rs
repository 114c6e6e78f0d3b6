//! What the player has seen of its cell's history, by which it knows another history when it is shown one.

use group::Position;
use wire::{CellId, Version};

use crate::message::SessionReply;

#[derive(Default)]
pub(super) struct Seen {
    /// Where the latest session reply was. A coordinator looks for it in its log.
    position: Option<(CellId, Position)>,
    /// The number of the latest session request, and the version that had been seen before that was first sent.
    session_request: Option<(CellId, u32, Version)>,
}

impl Seen {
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
        if position.epoch == hint.epoch && self.position(cell).is_none_or(|earlier| earlier.index < position.index) {
            self.position = Some((cell, *position));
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
