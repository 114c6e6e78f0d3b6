//! Finding the peers that the routing table lacks, for a group that one branch fills and that so needs every outsider.
//!
//! The table has a peer's 32 neighbours and a few beyond. It does not even go looking for the farthest of those while it has
//! room. So a coordinator of such a group now and then looks up the far parts of the key space, and remembers whom it meets.

use std::time::Duration;

use overlay::{Distance, Key};
use wire::{Branch, Contact, Time};

use super::{Net, Quest};

/// Between one peer's lookups, however many groups it has.
const EVERY: Duration = Duration::from_secs(30);
/// Up to so many peers, the table and the farthest twenty are everybody.
const COVERED_BY_ONE: u64 = 48;
/// Otherwise it takes turns with so many of the eighths of the key space, the farthest first. The table has the rest.
const EIGHTHS: u64 = 6;

#[derive(Default)]
pub(crate) struct Census {
    /// Who has answered, and until when that counts.
    met: Vec<(Contact, Time)>,
    due: Time,
    taken: u64,
    /// See [`pervasive`](crate::placement::pervasive).
    /// `None` in a world that was small when they were last weighed.
    pub(super) pervasive: Option<Vec<Branch>>,
}

impl Census {
    pub fn met(&self, now: Time) -> impl Iterator<Item = Contact> {
        self.met.iter().filter(move |(_, until)| now < *until).map(|(contact, _)| *contact)
    }
}

impl Net {
    pub fn take_census(&mut self) {
        if self.now >= self.census.due && self.overlay.len() >= overlay::CLOSEST && !self.is_backed_up() {
            let eighth = self.census.taken % self.parts_to_visit();
            (self.census.due, self.census.taken) = (self.now + EVERY, self.census.taken + 1);
            self.look_up(Quest::Census(Key::of_peer(self.me.id).at(Distance(!(eighth << 61)))));
        }
    }

    pub fn on_census(&mut self, found: &[Contact]) {
        let (now, until) = (self.now, self.now + EVERY * (self.parts_to_visit() as u32 + 1));
        self.census.met.retain(|(met, until)| now < *until && found.iter().all(|it| it.id != met.id));
        for contact in found {
            self.census.met.push((*contact, until));
            if self.lineage(contact.id).is_none() {
                self.ask_lineage(contact);
            }
        }
    }

    fn parts_to_visit(&self) -> u64 {
        if self.overlay.population() <= COVERED_BY_ONE { 1 } else { EIGHTHS }
    }
}
