//! The routing table: who is believed to be alive, and who used to be.

use wire::{Admission, Contact, PeerId, Rng, Time};

use crate::address_book::AddressBook;
use crate::key::{Distance, Key, Slot};

/// So many nearest peers are kept whatever their slots: enough to know all the closest to any key nearby.
pub(crate) const NEIGHBOURS: usize = 32;
/// The absent contacts kept beside a healthy table. Churn alone takes about a quarter of an hour to renew them.
const ABSENT: usize = 32;
/// As the table shrinks, the absent may grow until both hold this many, so a peer that is cut off forgets little.
const REMEMBERED: usize = 128;
/// Enough for the households of a small world.
const CROWDED_OUT: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub distance: Distance,
    pub contact: Contact,
    /// When it last spoke, or upkeep last turned to it.
    pub checked: Time,
}

/// Holds the [`NEIGHBOURS`] nearest contacts and one for each [`Slot`] beyond them, which bounds it.
pub(crate) struct Table {
    pub me: PeerId,
    pub key: Key,
    pub admission: Admission,
    pub address_book: AddressBook,
    /// Nearest first.
    entries: Vec<Entry>,
    /// The next to retry is last.
    absent: Vec<Contact>,
    /// Those whose homes had no room, the latest last. They are never asked the way, nor named to anybody.
    crowded_out: Vec<Contact>,
}

impl Table {
    pub fn new(me: PeerId) -> Self {
        Self {
            me,
            key: Key::of_peer(me),
            admission: Admission::Relaxed,
            address_book: AddressBook::default(),
            entries: Vec::new(),
            absent: Vec::new(),
            crowded_out: Vec::new(),
        }
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn absent(&self) -> &[Contact] {
        &self.absent
    }

    pub fn crowded_out(&self) -> &[Contact] {
        &self.crowded_out
    }

    pub fn distance_to(&self, peer: PeerId) -> Distance {
        self.key.distance(Key::of_peer(peer))
    }

    /// How far the neighbours reach, unless the world is so small that everybody is one.
    pub fn radius(&self) -> Option<Distance> {
        self.entries.get(NEIGHBOURS - 1).map(|entry| entry.distance)
    }

    pub fn is_near(&self, distance: Distance) -> bool {
        self.radius().is_none_or(|radius| distance <= radius)
    }

    fn rank(&self, distance: Distance) -> usize {
        self.entries.partition_point(|entry| entry.distance < distance)
    }

    fn is_taken(&self, slot: Slot) -> bool {
        self.entries.get(self.rank(slot.0)).is_some_and(|entry| entry.distance.slot() == slot)
    }

    /// Whether a peer at this distance would be a new entry. A contact that lives is never displaced from its slot,
    /// so a flood of strangers cannot wash the table out.
    pub fn wants(&self, distance: Distance) -> bool {
        let is_new = self.entries.get(self.rank(distance)).is_none_or(|entry| entry.distance != distance);
        distance != Distance(0) && is_new && (self.is_near(distance) || !self.is_taken(distance.slot()))
    }

    /// The rank of a hidden contact that is alone in a slot beyond the neighbours. It makes way for an open one, which
    /// is quicker to ask and stays good for longer.
    pub fn hidden_in_slot_of(&self, distance: Distance) -> Option<usize> {
        let (slot, rank) = (distance.slot(), self.rank(distance.slot().0));
        let is_it = |entry: &Entry| entry.contact.via.is_some() && entry.distance.slot() == slot;
        (rank >= NEIGHBOURS && self.entries.get(rank).is_some_and(is_it)).then_some(rank)
    }

    /// The empty slots beyond the neighbours, nearest first.
    pub fn gaps(&self) -> impl Iterator<Item = Slot> {
        self.radius().into_iter().flat_map(Slot::beyond).filter(|&slot| !self.is_taken(slot))
    }

    pub fn get(&self, peer: PeerId) -> Option<&Entry> {
        self.entries.get(self.rank(self.distance_to(peer))).filter(|entry| entry.contact.id == peer)
    }

    /// Whether this peer is known, present or absent, at another address.
    pub fn has_elsewhere(&self, contact: Contact) -> bool {
        let mut known = self.entries.iter().map(|entry| &entry.contact).chain(&self.absent);
        known.find(|it| it.id == contact.id).is_some_and(|it| it.addr != contact.addr)
    }

    /// Adds or refreshes a contact, if there is a place for it.
    pub fn insert(&mut self, contact: Contact, checked: Time) {
        self.crowded_out.retain(|it| it.id != contact.id);
        if !self.admission.has_room(contact, self.entries.iter().map(|entry| entry.contact)) {
            if self.admission.admits(contact.id) && self.get(contact.id).is_none() {
                self.crowded_out.drain(..(self.crowded_out.len() + 1).saturating_sub(CROWDED_OUT));
                self.crowded_out.push(contact);
            }
            return;
        }
        let distance = self.distance_to(contact.id);
        let (rank, entry) = (self.rank(distance), Entry { distance, contact, checked });
        if let Some(known) = self.entries.get_mut(rank).filter(|known| known.contact.id == contact.id) {
            *known = entry;
        } else if let Some(hidden) = self.hidden_in_slot_of(distance).filter(|_| contact.via.is_none()) {
            self.entries[hidden] = entry;
        } else if self.wants(distance) {
            reserve_a_few(&mut self.entries);
            self.entries.insert(rank, entry);
            // Whoever has just ceased to be a neighbour stays only if it is alone in its slot.
            let slot_at = |rank: usize| self.entries.get(rank).map(|entry| entry.distance.slot());
            if let Some(slot) = slot_at(NEIGHBOURS)
                && [slot_at(NEIGHBOURS - 1), slot_at(NEIGHBOURS + 1)].contains(&Some(slot))
            {
                self.entries.remove(NEIGHBOURS);
            }
        }
    }

    /// Moves a contact from the table to the absent, and notes it in the address book.
    pub fn evict(&mut self, peer: PeerId, rng: &mut Rng) {
        let crowded_out = self.crowded_out.extract_if(.., |it| it.id == peer).last();
        if let Some(rank) = self.entries.iter().position(|entry| entry.contact.id == peer) {
            let entry = self.entries.remove(rank);
            self.add_absent(entry.contact, rng);
            self.address_book.note(entry.contact, rng);
        } else if let Some(contact) = crowded_out.filter(|_| self.absent.len() < self.room_for_absent()) {
            // It displaces nobody, since one address can have any number of keys.
            self.add_absent(contact, rng);
        }
    }

    fn room_for_absent(&self) -> usize {
        REMEMBERED.saturating_sub(self.entries.len()).max(ABSENT)
    }

    /// Room is made at random, so a few of the long absent outlast any amount of churn: they may be across a split.
    pub fn add_absent(&mut self, contact: Contact, rng: &mut Rng) {
        self.take_absent(contact.id);
        while self.absent.len() >= self.room_for_absent() {
            self.absent.remove(rng.usize(..self.absent.len()));
        }
        self.absent.shrink_to(self.absent.len() + ABSENT);
        reserve_a_few(&mut self.absent);
        self.absent.push(contact);
    }

    /// Whether the peer was absent. It no longer is.
    pub fn take_absent(&mut self, peer: PeerId) -> bool {
        let place = self.absent.iter().position(|contact| contact.id == peer);
        place.map(|place| self.absent.remove(place)).is_some()
    }

    /// The absent take turns, the latest to fall silent first.
    pub fn next_absent(&mut self) -> Option<Contact> {
        let contact = *self.absent.last()?;
        self.absent.rotate_right(1);
        Some(contact)
    }

    /// The contacts closest to `key`, closest first, each with its distance from `key`.
    pub fn closest(&self, key: Key, count: usize) -> impl Iterator<Item = (Distance, Contact)> {
        let distances = self.entries.iter().map(|entry| self.key.at(entry.distance).distance(key));
        let mut ranks: Vec<(Distance, usize)> = distances.zip(0..).collect();
        if count < ranks.len() {
            ranks.select_nth_unstable(count);
            ranks.truncate(count);
        }
        ranks.sort_unstable();
        ranks.into_iter().map(|(distance, rank)| (distance, self.entries[rank].contact))
    }
}

/// Doubling would waste up to half of a table's memory.
fn reserve_a_few<T>(list: &mut Vec<T>) {
    if list.len() == list.capacity() {
        list.reserve_exact(8);
    }
}
