//! What differs for a visitor's peer, which a door runs under a borrowed key, and for those who talk to one.

use std::time::Duration;

use wire::{Lane, Loan, PeerId, Time};

use crate::frame::Frame;
use crate::link::Link;
use crate::{Class, Links, Vitals};

impl Vitals {
    /// Of a peer whose traffic takes a door's line, so that nobody makes it a relay or a forwarder.
    pub(crate) fn with_nothing_to_spare(self) -> Self {
        Self { uplink_kbit: self.uplink_kbit.max(1_000), spare_kbit: 0, ..self }
    }
}

impl Link {
    /// It is at hand, and on a line of its own. What a door carries can neither forward, nor call a stranger, nor say where we are.
    pub fn can_help(&self, now: Time) -> bool {
        self.is_at_hand(now) && self.lent_key.is_none() && !wire::is_carried(self.contact.addr)
    }
}

impl Links {
    /// The wall clock, since 1970, by which loans lapse.
    pub fn set_date(&mut self, date: Duration) {
        self.transport.loans.date = date;
    }

    /// The key under which a door speaks for this peer, if it is a visitor.
    pub fn lent_key(&self, peer: PeerId) -> Option<PeerId> {
        self.table.get(peer)?.lent_key.as_deref().copied()
    }

    pub fn last_heard_but(&self, peer: PeerId) -> Option<Time> {
        self.table.iter().filter(|(_, link)| link.id() != peer).filter_map(|(_, link)| link.heard_at).max()
    }

    /// Tells everybody with whom this visitor has a session that its loan has been renewed.
    pub fn show_loan(&mut self, now: Time, loan: Loan) {
        let packet = Frame::Loan(loan).alone(Lane::Prompt);
        for slot in self.table.select(|link| !link.is_cold(now)) {
            self.transmit(now, slot, Class::Lookup, packet.clone());
        }
    }

    /// False if a door's line carries this peer. There is then nothing for it to measure, or to offer.
    pub(crate) fn has_own_line(&self) -> bool {
        !self.is_visitor && self.transport.doors.own.is_none()
    }
}
