//! The addresses of peers that are away, for the day when all of a peer's own contacts are.
//!
//! Whoever plays for a few minutes meets only those who are online then. Days later all of them may be away, while the
//! world goes on among other regulars. So a peer notes each contact that it loses, and fills the rest of its book from
//! its neighbours' books. It turns to the book only when its table is empty. See `journal/returning-peers.md`.

use serde::Serialize;
use wire::{Contact, PeerId, Rng, Time};

use crate::message::{MAX_CONTACTS, Message, Nonce};
use crate::queries::Purpose;
use crate::{CLOSEST, Overlay};

/// If one in twenty of them is online, all are away twice in a million returns.
const CAPACITY: usize = 256;

#[derive(Default)]
pub(crate) struct AddressBook(Vec<Contact>);

impl AddressBook {
    pub fn contacts(&self) -> &[Contact] {
        &self.0
    }

    /// Notes one of our own contacts. Room is made at random, so addresses that are long out of use die out.
    pub fn note(&mut self, contact: Contact, rng: &mut Rng) {
        match self.place_of(contact.id) {
            Some(place) => self.0[place] = contact,
            None if self.is_full() => self.0[rng.usize(..CAPACITY)] = contact,
            None => self.0.push(contact),
        }
    }

    /// Takes another peer's word for an address. That displaces nothing, so a liar can only use up the spare room.
    fn copy(&mut self, contact: Contact) {
        if !self.is_full() && self.place_of(contact.id).is_none() {
            self.0.push(contact);
        }
    }

    fn place_of(&self, peer: PeerId) -> Option<usize> {
        self.0.iter().position(|known| known.id == peer)
    }

    fn is_full(&self) -> bool {
        self.0.len() == CAPACITY
    }
}

impl<V: Serialize> Overlay<V> {
    /// Starts with the [`address_book`](Self::address_book) of the last run.
    pub fn with_address_book(mut self, contacts: Vec<Contact>) -> Self {
        contacts.into_iter().for_each(|contact| self.table.address_book.copy(contact));
        self
    }

    /// Peers that have been in the world, and may be again. It is worth keeping on disk.
    pub fn address_book(&self) -> &[Contact] {
        self.table.address_book.contacts()
    }

    /// Asks a neighbour for some of its book, while ours has room. Joining has just opened a connection to it.
    pub(crate) fn ask_for_addresses(&mut self, now: Time) {
        let neighbours = &self.table.entries()[..self.len().min(CLOSEST)];
        if !self.table.address_book.is_full()
            && let Some(neighbour) = self.rng.choice(neighbours).map(|entry| entry.contact)
        {
            self.ask(now, neighbour, self.table.key, None, Purpose::Addresses);
        }
    }

    /// A random datagram's worth of the book.
    pub(crate) fn some_addresses(&mut self, nonce: Nonce) -> Message<V> {
        let book = self.table.address_book.contacts().iter().copied();
        Message::answer(nonce, self.rng.choose_multiple(book, MAX_CONTACTS), None)
    }

    /// Each answer that brings news earns another question.
    pub(crate) fn take_addresses(&mut self, now: Time, contacts: &[Contact]) {
        let (me, before) = (self.table.me, self.address_book().len());
        contacts.iter().filter(|contact| contact.id != me).for_each(|&contact| self.table.address_book.copy(contact));
        if self.address_book().len() > before {
            self.ask_for_addresses(now);
        }
    }
}
