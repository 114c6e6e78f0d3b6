//! Commands that the coordinator must judge by the state just before them.
//!
//! It knows only the state that has been applied. So each such command waits until the last one of its kind from that
//! player has been applied, and all that earlier coordinators left in the log.

use wire::Contact;

use super::{Coordinator, Desk, Question, Repeatable};

impl Coordinator {
    pub(super) fn is_its_turn(&self, desk: &Desk, kind: Repeatable) -> bool {
        desk.group.position().epoch == self.epoch && !self.under_way.contains(&kind)
    }

    /// The next of its kind must wait until all that has been submitted is applied.
    pub(super) fn take_turn(&mut self, desk: &Desk, player: Contact, kind: Repeatable) {
        self.under_way.insert(kind);
        self.ask(desk.env.net.now, player, Question::EndOfTurn(kind));
    }
}
