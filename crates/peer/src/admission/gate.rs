//! Lets a message through if its sender has the standing that it needs, and holds it while the sender is asked.
//!
//! Every message is repeated by whoever needs it, so one that is dropped here costs only time.

use std::time::Duration;

use wire::{Contact, PeerId, Time};

use crate::env::Net;
use crate::message::{Message, Needs};

/// Long enough for a newcomer that spoke early to be admitted.
const HELD_FOR: Duration = Duration::from_secs(3);
const MAX_OF_ONE_SENDER: usize = 8;
/// A whole crowd may come to a new coordinator that has forgotten them.
const MAX_HELD: usize = 1024;
const MAX_BYTES: usize = 2 << 10;
/// More than a newcomer meets in its first lookups.
const MAX_ASKERS: usize = 64;

#[derive(Default)]
pub(crate) struct Gate {
    held: Vec<(Time, Contact, Box<Message>)>,
    /// Those who asked for our lineage before we had one.
    askers: Vec<Contact>,
}

impl Gate {
    pub fn screen(&mut self, net: &mut Net, from: Contact, message: Message) -> Option<Message> {
        match message.needs() {
            Needs::Nothing => return Some(message),
            _ if from.id == net.me.id => return Some(message),
            Needs::Lineage if net.lineages.of(from.id).is_some() => return Some(message),
            Needs::Admission if net.lineages.is_admitted(from.id) => return Some(message),
            Needs::Lineage | Needs::Admission => {}
        }
        // One that was expelled may since have been invited again.
        net.ask_lineage(&from);
        if self.held.len() < MAX_HELD
            && self.held.iter().filter(|(_, sender, _)| sender.id == from.id).count() < MAX_OF_ONE_SENDER
            && wire::encoded_len(&message) <= MAX_BYTES
        {
            self.held.push((net.now + HELD_FOR, from, Box::new(message)));
        }
        None
    }

    /// The messages that waited for this peer's lineage, in the order in which they came.
    pub fn release(&mut self, sender: PeerId) -> Vec<(Contact, Box<Message>)> {
        self.held.extract_if(.., |(_, from, _)| from.id == sender).map(|(_, from, message)| (from, message)).collect()
    }

    pub fn expire(&mut self, now: Time) {
        self.held.retain(|(until, ..)| now < *until);
        self.held.shrink_to(2 * self.held.len());
    }

    pub fn on_asked(&mut self, net: &mut Net, asker: Contact) {
        net.lineages.has_forgotten_ours(asker.id);
        net.show_lineage(link::Class::Event, &asker);
        if !net.lineages.is_admitted(net.me.id) && self.askers.len() < MAX_ASKERS && !self.askers.contains(&asker) {
            self.askers.push(asker);
        }
    }

    pub fn on_admitted(&mut self, net: &mut Net) {
        std::mem::take(&mut self.askers).iter().for_each(|asker| net.show_lineage(link::Class::Event, asker));
    }
}

/// Whether the routing table may have this peer. If it would like to and cannot tell, the peer is asked.
pub(crate) fn is_trusted(net: &mut Net, contact: Contact) -> bool {
    let is_admitted = net.lineages.is_admitted(contact.id);
    if !is_admitted && net.overlay.has_place_for(contact) {
        net.ask_lineage(&contact);
    }
    is_admitted
}

/// Tells the routing table that a peer is alive, if it may have it.
pub(crate) fn heard(net: &mut Net, contact: Contact) {
    if is_trusted(net, contact) {
        net.overlay.heard(net.now, contact);
    }
}
