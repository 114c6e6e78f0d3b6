//! The addresses of peers that are away, for the day when all of a peer's own contacts are.
//!
//! Whoever plays for a few minutes meets only those who are online then. Days later all of them may be away, while the
//! world goes on among other regulars. So a peer notes each contact that it loses, and fills the rest of its book from
//! its neighbours' books. See `journal/returning-peers.md`.
//!
//! A lookup turns to the book only when the table is empty. But a few who return together find each other, and cannot tell
//! that from a small world. So those who know few others go through the book between them, once at their start and slowly ever after.

use serde::Serialize;
use wire::{Contact, PeerId, Rng, Time};

use crate::message::{MAX_CONTACTS, Message, Nonce};
use crate::queries::Purpose;
use crate::{CLOSEST, Overlay};

/// If one in twenty of them is online, all are away twice in a million returns.
const CAPACITY: usize = 256;
/// So many addresses are tried at once.
const AT_ONCE: usize = 8;
/// Those who left together lie together in the book, and may all be away. A prime above its size skips none.
const STRIDE: usize = 7919;

#[derive(Default)]
pub(crate) struct AddressBook(Vec<Contact>);

/// How far a peer has got in going through its book.
#[derive(Default)]
pub(crate) struct Bookmark {
    place: usize,
    /// How many more to try without waiting for a round.
    due: usize,
}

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

    /// This peer has met others, who may be as lost as it was. Each tries its share of the book, from a place of its own.
    pub(crate) fn open_book(&mut self, now: Time) {
        let due = (2 * self.address_book().len()).div_ceil(self.len() + 1);
        self.upkeep.bookmark = Bookmark { place: self.rng.usize(..CAPACITY), due };
        self.try_book(now);
    }

    /// One more address, in each round. The absent have turns of their own.
    pub(crate) fn turn_page(&mut self, now: Time) {
        if self.upkeep.bookmark.due == 0 {
            let stranger = (0..self.address_book().len()).find_map(|_| {
                self.next_in_book().filter(|it| self.table.absent().iter().all(|absent| absent.id != it.id))
            });
            stranger.inspect(|&it| self.ask(now, it, self.table.key, None, Purpose::Book));
        }
    }

    pub(crate) fn try_book(&mut self, now: Time) {
        let open =
            |overlay: &Self| overlay.queries.open().iter().filter(|query| query.purpose == Purpose::Book).count();
        while self.upkeep.bookmark.due > 0 && open(self) < AT_ONCE {
            self.upkeep.bookmark.due -= 1;
            self.next_in_book().inspect(|&it| self.ask(now, it, self.table.key, None, Purpose::Book));
        }
    }

    /// Nothing if that peer is known already, or if the table shows a world too large to be a few who are lost.
    fn next_in_book(&mut self) -> Option<Contact> {
        self.upkeep.bookmark.place = (self.upkeep.bookmark.place + STRIDE).checked_rem(self.address_book().len())?;
        let contact = self.address_book()[self.upkeep.bookmark.place];
        (self.radius().is_none() && self.table.get(contact.id).is_none()).then_some(contact)
    }

    /// Somebody from the book has answered. If we did not know it, it may be in a part of the world that does not know us.
    pub(crate) fn take_find(&mut self, now: Time, is_news: bool, named: &[Contact]) {
        self.meet(now, named);
        if is_news {
            self.join(now);
        }
        self.try_book(now);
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
