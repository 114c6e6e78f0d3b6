//! Which messages go to a stranger without a handshake.

use link::{Asked, Brief, Care, Class};
use wire::{Bytes, Contact, Index, PeerId};

use super::Net;
use crate::message::{Hint, Message, RouteTalk};
use crate::sizes::GROUP_SIZE;

/// What goes round an answer: a datagram's header, and the fields of a hint or of a lineage's message.
const WRAPPING: usize = 160;
/// A contact, and what its rendezvous peer adds.
const CONTACT_BYTES: usize = 41;
/// Of a hundred peers in ordinary homes.
const USUALLY_HIDDEN: usize = 75;
/// An invite that names fewer is to a world of a few friends. None names more.
const FEW_INVITING: usize = 5;

impl Net {
    /// Whether this message of `len` bytes goes without a session. Among few, all sessions are open anyway, and the overlay's
    /// questions are how peers find each other.
    pub(super) fn goes_briefly(&self, to: &Contact, message: &Message, len: usize) -> bool {
        message.is_brief() && self.links.prefers_briefly(self.now, to, len, self.is_among_strangers())
    }

    fn is_among_strangers(&self) -> bool {
        self.is_large_world() || self.overlay.is_new_among_many()
    }

    /// The question of `to` that is being answered, if its address is not proven.
    pub(super) fn unproven(&self, to: &Contact) -> Option<Asked> {
        self.asker.filter(|&(asker, _)| asker == to.id).map(|(_, asked)| asked)
    }

    pub(super) fn send_briefly(&mut self, to: &Contact, (class, care): (Class, Care), message: &Message, head: Bytes) {
        let how = (class, if care == Care::Reliable && message.is_part_of_a_search() { Care::Repeated } else { care });
        let brief = match message.is_question() {
            true => Brief::Question { answer_len: self.answer_len(message) },
            false => Brief::Statement,
        };
        self.links.send_briefly(self.now, to, how, brief, head);
    }

    /// A newcomer cannot tell yet whether it is among strangers, so it dials those whom its invite names. A copy of a question that
    /// it waits for goes ahead.
    pub(super) fn ask_ahead_of_a_dial(&mut self, to: &Contact, class: Class, message: &Message, head: &Bytes) {
        let is_new = self.lineages.own.is_none() && self.overlay.len() >= FEW_INVITING;
        if is_new
            && message.is_question()
            && self.answer_len(message) > 0
            && self.links.prefers_briefly(self.now, to, head.len(), true)
        {
            self.send_briefly(to, (class, Care::IfEasy), message, head.clone());
        }
    }

    /// Probes a cell's coordinator that ought to have answered. Without a session there is no need: what it does not acknowledge
    /// goes on one, and that begins with a probe.
    pub fn check_coordinator(&mut self, coordinator: Contact) {
        if !self.links.prefers_briefly(self.now, &coordinator, 1, false) {
            self.check(coordinator);
        }
    }

    /// Among strangers, a coordinator that cannot be reached directly is tried through the other voters.
    pub fn name_go_betweens(&mut self, hint: &Hint) {
        if let Some(coordinator) = hint.coordinator.filter(|_| self.is_large_world()) {
            self.links.suggest_go_betweens(self.now, coordinator.id, &hint.voters);
        }
    }

    /// The way to a peer, if a message to it would leave at once.
    pub fn contact_at_hand(&self, peer: PeerId) -> Option<Contact> {
        let in_session = || self.links.contact(peer).filter(|_| self.links.is_warm(self.now, peer));
        (peer == self.me.id).then_some(self.me).or_else(in_session).or_else(|| self.links.met_briefly(self.now, peer))
    }

    /// The way to a peer, if a question to it would leave at once.
    pub fn without_a_handshake(&self, peer: Contact) -> Option<Contact> {
        let may_begin = || self.links.prefers_briefly(self.now, &peer, 1, !self.is_small_world());
        self.contact_at_hand(peer.id).or_else(|| may_begin().then_some(peer))
    }

    /// A guess, by what this peer would answer itself. It is zero where nobody waits.
    fn answer_len(&self, question: &Message) -> usize {
        let lineage = || self.lineages.own.as_ref().map_or(4 * WRAPPING, |own| wire::encoded_len(&own.chain()));
        let contacts = |count: usize| {
            count * CONTACT_BYTES * (100 + self.overlay.percent_hidden().unwrap_or(USUALLY_HIDDEN)) / 100
        };
        match question {
            // A crowd's coordinator needs its uplink more than the round trip.
            _ if self.crowd_meter.is_coordinating(self.now) || self.is_backed_up() => 0,
            Message::Route(_, RouteTalk::Where { config: Index(0), .. }) => {
                2 * WRAPPING + lineage() + contacts(GROUP_SIZE + 1)
            }
            Message::Route(_, RouteTalk::Where { .. }) => WRAPPING + contacts(1),
            Message::Route(_, RouteTalk::WhichWay) => WRAPPING + contacts(3),
            Message::Route(_, RouteTalk::WhereAreYou { .. }) => 2 * (WRAPPING + contacts(GROUP_SIZE + 1)) + lineage(),
            Message::Overlay(query) if self.overlay.is_awaited(query) => {
                WRAPPING + contacts(overlay::MAX_CONTACTS) + query.cell().map_or(0, |_| WRAPPING + lineage())
            }
            _ => 0,
        }
    }
}
