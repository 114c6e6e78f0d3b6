//! The first strangers whom this peer has let in by a public link.
//!
//! A stranger looks for company among the peers that it meets. At first nearly all of those are the link's listed guests, who
//! crowd one island. So it is introduced to the last few who came before it, until strangers are as many as those guests.

use wire::Contact;

use crate::sizes::SMALL_WORLD;

/// With players on three continents, one of these is usually near.
pub(crate) const INTRODUCED: usize = 4;

#[derive(Default)]
pub(crate) struct Introductions(Vec<Contact>);

impl Introductions {
    /// Notes a stranger, and returns those whom it should ask.
    pub fn welcome(&mut self, stranger: Contact) -> Vec<Contact> {
        if self.0.len() >= SMALL_WORLD {
            return Vec::new();
        }
        self.0.retain(|it| it.id != stranger.id);
        let earlier = self.0.iter().rev().take(INTRODUCED).copied().collect();
        self.0.push(stranger);
        earlier
    }
}
