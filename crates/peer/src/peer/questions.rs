//! Answering a question that has come without a session, from an address that is not proven.

use wire::{Blob, Contact};

use crate::Peer;
use crate::message::Message;

impl Peer {
    /// It may be a replay. So nothing is noted of where its sender is, and all that is said to it goes as the answer.
    pub(super) fn on_question(&mut self, from: Contact, head: &[u8], asked: link::Asked) {
        let Some(message) = wire::decode(head).ok().filter(Message::is_question) else { return };
        let (net, routes) = (&self.env.net, &self.env.routes);
        // Looking into a claim would have the address called.
        if message.speaks_for().is_some_and(|cell| !routes.is_voter(net, cell, from.id))
            || !self.allowances.admit_unproven(net.now, from.id, &message)
        {
            return;
        }
        self.env.net.asker = Some((from.id, asked));
        self.dispatch(from, message, Blob::default());
        self.drain_overlay();
        self.env.net.asker = None;
    }
}
