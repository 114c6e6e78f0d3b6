//! Whom to ask, when an answer is whole only if everybody has given it.
//!
//! That is more than who may host or route. The routing table has two places for a home, and a peer whose disk is full
//! [stands](Net::standing) as if it were down, but either may hold what nobody else does.

use std::time::Duration;

use group::Hearing;
use link::Health;
use wire::{Contact, Lineage, PeerId, Set};

use super::Net;
use crate::sizes::SMALL_WORLD;

/// After a start, whoever is in reach has been heard by then, through a home router or a door, and with several losses.
const FIRST_HANDSHAKES: Duration = Duration::from_secs(5);
/// A peer that works through a backlog of answers is never silent for this long.
const BETWEEN_ANSWERS: Duration = Duration::from_secs(8);

impl Net {
    pub fn hearing(&self, peer: PeerId) -> Hearing {
        if self.answerers.get(&peer).is_some_and(|&at| self.now - at < BETWEEN_ANSWERS) {
            Hearing::Answering
        } else if self.is_responsive(peer) || self.now - self.booted < FIRST_HANDSHAKES {
            Hearing::Heard
        } else {
            Hearing::Unheard
        }
    }

    pub fn forget_old_answers(&mut self) {
        self.answerers.retain(|_, at| self.now - *at < BETWEEN_ANSWERS);
        self.answerers.shrink_to_fit();
    }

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
