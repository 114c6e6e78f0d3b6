//! Calling a peer whose router lets no stranger in.
//!
//! Its contact names a *go-between*: an open partner of its own. A caller does two things at once. It dials the peer,
//! which fails but opens the caller's own router, and it sends a scout through the go-between. The scout makes the peer
//! dial back, and its answer opens a detour. The first messages take whichever way is ready first, so a call costs two
//! round trips more than an open peer's would, whether or not the hole can be punched.
//!
//! A go-between may have left since the contact was written down. If the call stays unanswered, the layers above are
//! asked to [seek](Output::Seek) a newer contact, and sending to that one calls again.

use std::time::Duration;

use wire::{Contact, Lane, Reach, Time};

use crate::detour::Route;
use crate::frame::{Errand, Frame};
use crate::link::Link;
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Class, Links, Output};

/// Most who do not answer are dead, and a search costs some twenty queries: one every two seconds, and five at once.
const SEEK_COST: Duration = Duration::from_secs(2);
const SEEK_DEPTH: Duration = Duration::from_secs(8);

impl Links {
    /// Takes in somebody's word on how to reach a peer. What the peer itself has said counts for more, while it lasts.
    pub(crate) fn note_hearsay(&mut self, now: Time, slot: Slot, contact: &Contact) {
        let link = &mut self.table[slot];
        link.note_rumour(contact.addr);
        if contact.via.is_some() && (link.card.is_none() || link.is_lost()) && link.contact.via != contact.via {
            link.contact.via = contact.via;
            if !link.is_calm() {
                self.call(now, slot);
            }
        }
    }

    /// Sends a scout through the peer's go-between, if it has one.
    pub(crate) fn call(&mut self, now: Time, slot: Slot) {
        if let Some(via) = self.table[slot].contact.via
            && let Some(go_between) = self.link_to(now, &via.contact()).filter(|&other| other != slot)
        {
            self.table[go_between].used_at = now;
            self.ping(now, slot, Route::Via(via.id), Errand::Scout);
        }
    }

    /// A scout has come from `caller`, which must have been dialling us.
    pub(crate) fn dial_back(&mut self, now: Time, slot: Slot, caller: Contact) {
        let link = &mut self.table[slot];
        let is_first = link.is_cold(now) && link.is_direct();
        if self.outside.via.is_some() && is_first {
            link.contact.addr = caller.addr;
            self.ping(now, slot, Route::Direct, Errand::Route);
        } else if self.outside.reach == Reach::Open && link.heard_at.is_none() {
            self.doubt_reach(now);
        }
    }

    pub(crate) fn seek(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        if link.heard_at.is_none() && self.detours.seeking.admit(now, SEEK_COST, SEEK_DEPTH) {
            self.uplink.outputs.push_back(Output::Seek(link.id()));
        }
    }

    /// Those whom a lookup asks remember the asker, and no ping goes with a query to tell them of its go-between.
    pub(crate) fn introduce(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        if self.outside.via.is_some() && !link.is_partner() && link.is_direct() {
            let notice = Frame::Notice(self.card(now)).alone(Lane::Prompt);
            self.transmit(now, slot, Cargo::Prompt(Class::Lookup), notice);
        }
    }

    /// Whether the two routers are of kinds between which no hole can be punched.
    pub(crate) fn is_hopeless(&self, link: &Link) -> bool {
        let pair = [self.outside.reach, link.reach()];
        pair.iter().all(|reach| reach.is_hidden()) && pair.contains(&Reach::Symmetric)
    }
}
