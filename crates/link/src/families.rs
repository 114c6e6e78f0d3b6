//! Peers that have both IPv4 and IPv6.
//!
//! Such a peer tells both its addresses to everybody whom it meets, and they go into its [`Contact`]. A caller dials the one
//! in its own family first, and adds the other when it has to repeat itself, as in RFC 8305.

use std::net::SocketAddr;

use wire::{Contact, Lane, Time};

use crate::frame::Frame;
use crate::table::Slot;
use crate::{Class, Links, Output};

impl Links {
    /// Says where this peer can be reached in the other family than that of [`listen_at`](Self::listen_at), if anywhere.
    pub fn also_listen_at(&mut self, now: Time, alt: Option<SocketAddr>) {
        if std::mem::replace(&mut self.outside.alt, alt) != alt {
            self.outputs.extend(self.own_contact().map(Output::Moved));
            self.tell_all_our_addresses(now);
        }
    }

    pub(crate) fn tell_all_our_addresses(&mut self, now: Time) {
        self.table.select(|link| !link.is_cold(now)).into_iter().for_each(|slot| self.tell_our_addresses(now, slot));
    }

    pub(crate) fn tell_our_addresses(&mut self, now: Time, slot: Slot) {
        if let Some(own) = self.own_contact() {
            self.transmit(now, slot, Class::Vote, Frame::Addresses(own.addr, self.outside.alt).alone(Lane::Prompt));
        }
    }

    /// In the family by which we reach it, what we see counts for more than what it says.
    pub(crate) fn take_addresses(&mut self, slot: Slot, addr: SocketAddr, alt: Option<SocketAddr>) {
        let known: &mut Contact = &mut self.table[slot].contact;
        let alt = alt.into_iter().chain([addr]).find(|it| it.is_ipv4() != known.addr.is_ipv4()).map(Into::into);
        if std::mem::replace(&mut known.alt, alt) != alt {
            self.outputs.push_back(Output::Moved(*known));
        }
    }
}
