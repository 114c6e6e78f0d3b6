//! Lets a message through if its sender has the standing that it needs, and holds it while the sender is asked.
//!
//! Every message is repeated by whoever needs it, so one that is dropped here costs only time.

use std::time::Duration;

use wire::{Contact, PeerId, Time};

use crate::env::Env;
use crate::host::Host;
use crate::message::{ChunkTalk, Message, Needs};
use crate::net::Net;

/// Long enough for a newcomer that spoke early to be admitted.
const HELD_FOR: Duration = Duration::from_secs(3);
/// Once half of the room is taken. Until then a friend may offer a seat in every cell at once.
const MAX_OF_ONE_SENDER: usize = 8;
/// A whole crowd may come to a new coordinator that has forgotten them.
const MAX_HELD: usize = 1024;
const MAX_BYTES: usize = 2 << 10;
/// More than a newcomer meets in its first lookups.
const MAX_ASKERS: usize = 64;
/// Reading a message takes up to a tenth of a second for each megabyte. A caller has nothing to say that is longer than this.
const LONGEST_OF_A_CALLER: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Gate {
    held: Vec<(Time, Contact, Box<Message>)>,
    /// Those who asked for our lineage before we had one.
    askers: Vec<Contact>,
    /// With a new invite, in case this peer turns out to have been expelled while it was away, and the filter of the
    /// expulsions that the invite may pardon.
    pub reserve: Option<(Box<super::Applicant>, u64)>,
}

impl Gate {
    pub fn screen(&mut self, net: &mut Net, host: &Host, from: Contact, message: Message) -> Option<Message> {
        if has_standing(net, host, from.id, &message) {
            return Some(message);
        }
        // One that was expelled may since have been invited again.
        net.ask_lineage(&from);
        let own = || self.held.iter().filter(|(_, sender, _)| sender.id == from.id).count();
        let has_room = self.held.len() < MAX_HELD / 2 || self.held.len() < MAX_HELD && own() < MAX_OF_ONE_SENDER;
        if has_room && wire::encoded_len(&message) <= MAX_BYTES {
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

/// Decodes a message, unless it is too long for its sender's standing.
pub(crate) fn read(env: &mut Env, host: &Host, from: Contact, head: &[u8]) -> Option<Message> {
    let is_caller =
        || !env.net.lineages.is_admitted(from.id) && !env.routes.names(&env.net, from.id) && !host.is_partner(from.id);
    if head.len() > LONGEST_OF_A_CALLER && is_caller() {
        env.net.ask_lineage(&from);
        return None;
    }
    wire::decode(head).inspect_err(|error| tracing::debug!(from = ?from.id, %error, "dropped a message")).ok()
}

/// Whether the sender may say this at all. Whether it has the seat that it claims is for the group, or the route, to tell.
pub(crate) fn has_standing(net: &Net, host: &Host, from: PeerId, message: &Message) -> bool {
    let needs = match message {
        // A former member knows the ids, and could raise an alarm or have signatures checked.
        Message::Group(cell, message) if host.is_strangers_claim(*cell, from, message) => Needs::Admission,
        Message::Chunk(hash, ChunkTalk::Want { .. })
            if !net.lineages.is_admitted(from) && host.waits_for_voter_to_have(from, *hash) =>
        {
            Needs::Seat
        }
        _ => message.needs(),
    };
    match needs {
        Needs::Nothing | Needs::Seat => true,
        _ if from == net.me.id => true,
        Needs::Lineage => net.lineages.of(from).is_some(),
        Needs::Fellowship(cell) => host.has_member(cell, from) || net.lineages.is_admitted(from),
        Needs::Admission => net.lineages.is_admitted(from),
    }
}

/// Whether the routing table may have this peer. If it would like to and cannot tell, the peer is asked.
pub(crate) fn is_trusted(net: &mut Net, contact: Contact) -> bool {
    let is_admitted = net.lineages.is_admitted(contact.id);
    // A visitor hosts nothing, and is gone with its page.
    if contact.id.is_visitor() {
        return false;
    }
    net.links.set_admitted(contact.id, is_admitted);
    if !is_admitted && net.overlay.has_place_for(contact) {
        net.ask_lineage(&contact);
        // It may be remembered from the last run, and be saying nothing.
        if net.lineages.is_expelled(contact.id) {
            net.overlay.remove(contact.id);
        }
    }
    is_admitted
}

/// Tells the layers below, which keep their own note of who is admitted, that a peer has been expelled.
pub(crate) fn shut_out(net: &mut Net, peer: PeerId) {
    net.overlay.remove(peer);
    net.links.set_admitted(peer, false);
}

/// Tells the routing table that a peer is alive, if it may have it.
pub(crate) fn heard(net: &mut Net, contact: Contact) {
    if is_trusted(net, contact) {
        net.overlay.heard(net.now, contact);
    }
}
