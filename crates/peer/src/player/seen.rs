//! What the player has seen of its cell's history, by which it knows another history when it is shown one.

use group::Position;
use wire::{CellId, Version};

use crate::message::Welcome;

#[derive(Default)]
pub(super) struct Seen {
    /// Where the latest welcome was. A coordinator looks for it in its log.
    position: Option<(CellId, Position)>,
    /// The number of the latest knock, and the version that had been seen before that was first sent.
    knock: Option<(CellId, u32, Version)>,
}

impl Seen {
    pub fn position(&self, of: CellId) -> Option<Position> {
        self.position.filter(|&(cell, _)| cell == of).map(|(_, position)| position)
    }

    pub fn on_knock(&mut self, cell: CellId, asked: u32, version: Option<Version>) {
        if self.knock.is_none_or(|(_, earlier, _)| earlier < asked) {
            // A knock that was first sent knowing nothing may be answered with any version.
            self.knock = Some((cell, asked, version.unwrap_or(Version(0))));
        }
    }

    pub fn on_welcome(&mut self, cell: CellId, Welcome { position, hint, .. }: &Welcome) {
        if position.epoch == hint.epoch && self.position(cell).is_none_or(|earlier| earlier.index < position.index) {
            self.position = Some((cell, *position));
        }
    }

    /// A welcome waits for a commit, so in one history it includes all that was seen before its knock.
    pub fn rules_out(&self, cell: CellId, welcome: &Welcome) -> bool {
        self.position(cell).is_some_and(|position| position.contradicts(&welcome.position))
            || self
                .knock
                .is_some_and(|(of, asked, seen)| of == cell && welcome.asked >= asked && welcome.version < seen)
    }
}
