//! Whom some expulsions put out of the world, and who plays on by another invite.
//!
//! An expulsion takes a place in the tree of invites, and a key may have several. The lineage that it last showed this peer
//! does not tell, for it may have moved since. So every maker's home cell is asked, from the founder down.

use std::collections::{BTreeSet, VecDeque};

use protocol::{Expellee, Forecast, Guest, Invitation};
use wire::{Branch, Lineage, PeerId};

use crate::env::Lineages;

/// Each takes a lookup, and an entry in its home cell's log.
const MAX_MAKERS: usize = 1000;

/// Through the tree of invites.
pub(crate) struct Walk {
    targets: Vec<Expellee>,
    unasked: VecDeque<PeerId>,
    asked: BTreeSet<PeerId>,
    /// The makers whose home cells have answered.
    answered: BTreeSet<PeerId>,
    /// Once for each place that the targets take.
    losers: Vec<Guest>,
    /// Those who have a place that is left.
    keepers: BTreeSet<PeerId>,
}

impl Walk {
    /// It begins with all the makers that are known already, so that silent cells are waited for together.
    pub fn new(lineages: &Lineages, targets: Vec<Expellee>) -> Self {
        let known = lineages.own.iter().chain(lineages.known()).flat_map(Lineage::ancestry);
        let (founder, others): (Vec<_>, Vec<_>) = known.partition(|it| it.inviter().is_none());
        let keepers = BTreeSet::from_iter(founder.into_iter().map(Lineage::peer));
        let others = BTreeSet::from_iter(others.into_iter().map(Lineage::peer));
        let unasked = targets.iter().map(|it| it.maker).chain(keepers.iter().copied()).chain(others).collect();
        Self { targets, unasked, asked: BTreeSet::new(), answered: BTreeSet::new(), losers: Vec::new(), keepers }
    }

    /// It is taken to be asked now.
    pub fn next_maker(&mut self) -> Option<PeerId> {
        if self.asked.len() >= MAX_MAKERS {
            return None;
        }
        std::iter::from_fn(|| self.unasked.pop_front()).find(|maker| self.asked.insert(*maker))
    }

    pub fn note_answer(&mut self, maker: PeerId) {
        self.answered.insert(maker);
    }

    pub fn note_invite(&mut self, maker: &Lineage, invite: Invitation) {
        let is_maker_taken = maker.ancestry().any(|it| it.branch().is_some_and(|by| self.takes(by, it.peer())));
        for guest in invite.guests {
            if is_maker_taken || self.takes(invite.id, guest.peer) {
                // Ahead of the rest, for which there may be no time.
                self.unasked.push_front(guest.peer);
                self.losers.push(guest);
            } else {
                self.unasked.push_back(guest.peer);
                self.keepers.extend(guest.expelled_by.is_none().then_some(guest.peer));
            }
        }
    }

    fn takes(&self, invite: Branch, guest: PeerId) -> bool {
        self.targets.iter().any(|it| it.invite == invite && it.guest.is_none_or(|it| it == guest))
    }

    pub fn forecast(&self, lineages: &Lineages) -> Forecast {
        // Whoever is below this peer could push out an expulsion that it has signed, so that one is worth repeating.
        let is_final = |by| lineages.own.as_ref().is_some_and(|own| own.passes_through(by));
        let stays = |it: &Guest| self.keepers.contains(&it.peer);
        let mut named = BTreeSet::new();
        let losers = self.losers.iter().filter(|it| stays(it) || !it.expelled_by.is_some_and(is_final));
        let (staying, gone) = losers.filter(|it| named.insert(it.peer)).cloned().partition(stays);
        let is_complete = self.asked.iter().chain(&self.unasked).all(|maker| self.answered.contains(maker));
        Forecast { gone, staying, is_complete }
    }
}
