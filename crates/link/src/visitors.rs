//! What differs for a visitor's peer, which a door runs under a borrowed key, and for those who talk to one.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, Lane, Loan, PeerId, PlayerId, Time, Visitor};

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
        self.is_at_hand(now) && !self.id().is_visitor() && !wire::is_carried(self.contact.addr)
    }
}

impl Links {
    /// The wall clock, since 1970, by which loans lapse.
    pub fn set_date(&mut self, date: Duration) {
        self.transport.loans.date = date;
    }

    /// Who is behind this visitor's peer, if that has been heard.
    pub fn visitor(&self, peer: PeerId) -> Option<Visitor> {
        self.table.get(peer)?.visitor.as_deref().copied()
    }

    /// The peer that a door runs for this player at this address.
    pub fn visitor_at(&self, player: PlayerId, addr: SocketAddr) -> Option<Contact> {
        self.visitors_of(player).find(|it| it.addr == addr)
    }

    /// The peers that doors run for this player, or have lately run.
    pub fn visitors_of(&self, player: PlayerId) -> impl Iterator<Item = Contact> {
        let is_its = move |link: &&Link| link.visitor.as_ref().is_some_and(|it| it.player == player);
        self.table.iter().map(|(_, link)| link).filter(is_its).map(|link| link.contact)
    }

    /// When anybody was last heard whom this door can reach only by UDP.
    pub fn last_heard_beyond(&self, door: PeerId) -> Option<Time> {
        let is_beyond =
            |link: &&Link| link.id() != door && !link.id().is_visitor() && !wire::is_carried(link.contact.addr);
        self.table.iter().map(|(_, link)| link).filter(is_beyond).filter_map(|link| link.heard_at).max()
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
        !self.me.is_visitor() && self.transport.doors.own.is_none()
    }
}
