//! Whom to ask, when an answer is whole only if everybody has given it.
//!
//! That is more than who may host or route. The routing table has two places for a home, and a peer whose disk is full
//! [stands](Net::standing) as if it were down, but either may hold what nobody else does.

use link::Health;
use wire::{Contact, Lineage, PeerId, Set};

use super::Net;
use crate::sizes::SMALL_WORLD;

impl Net {
    /// Whether it runs and can be reached, whatever the state of its disk.
    pub fn is_responsive(&self, peer: PeerId) -> bool {
        self.links.heard(peer) && self.links.state(peer).0 != Health::Down
    }

    /// Those who are believed to be running. In a small world, that is all of them.
    pub fn present(&self) -> Vec<Contact> {
        self.with_the_unlisted(self.overlay.contacts().into_iter().take(self.overlay.len()).collect())
    }

    /// The same, and the absent.
    pub fn acquaintances(&self) -> Vec<Contact> {
        self.with_the_unlisted(self.overlay.contacts())
    }

    fn with_the_unlisted(&self, mut listed: Vec<Contact>) -> Vec<Contact> {
        let stays = |&peer: &PeerId| self.is_responsive(peer) && !self.links.state(peer).1.is_leaving();
        let met = self.lineages.known().take_while(|_| self.overlay.len() < SMALL_WORLD).map(Lineage::peer);
        let met = met.filter(stays).filter(|&it| self.lineages.is_admitted(it)).filter_map(|it| self.links.contact(it));
        let mut seen = Set::from_iter(listed.iter().chain([&self.me]).map(|it| it.id));
        let unlisted = self.overlay.crowded_out().iter().copied().chain(met).filter(|it| seen.insert(it.id));
        listed.extend(unlisted.take(SMALL_WORLD));
        listed
    }
}
