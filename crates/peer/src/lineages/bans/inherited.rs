//! What a follower brings to a successor of who ruled the old world, and who was out of it.
//!
//! Orders, rulings and expulsions are signed for the tree of invites, so the old world's would count in the successor too.
//! One rule keeps them apart: only what dates from before the founding is brought, and what cannot be brought as it was
//! signed is signed anew by its own signer.
//!
//! So a follower begins with no order and no staff, and its pages count only by the successor's staff. It signs anew its
//! takeover, on top of the successor's order, and its rulings that share a page with later ones.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Bytes, Identity, Order, PeerId, World, encode};

use super::outgoing::TALLY;
use super::standing::reach_name;
use super::{Bans, INHERITED, record_key};
use crate::Key;
use crate::lineages::expulsions::StoredExpulsions;
use crate::message::{BanPage, KeyPrefix, Ruling};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// The old world's last order, if a takeover had made this key the founder there.
    pub takeover: Option<Box<Order>>,
    pages: Vec<BanPage>,
    /// The successor's date, in seconds since 1970. One who has come without the news has to ask.
    pub founded: Option<u64>,
    /// All of the old world's, for as long as that date is unknown.
    pub expulsions: Option<Box<StoredExpulsions>>,
}

impl Inherited {
    pub fn record(&self) -> (Key, Bytes) {
        (record_key(INHERITED), encode(self))
    }

    pub fn awaits_date(&self) -> bool {
        self.founded.is_none() && (self.expulsions.is_some() || !self.pages.is_empty())
    }

    pub fn has_ruling(&self, signer: PeerId, key: KeyPrefix) -> bool {
        self.pages.iter().any(|page| page.by == signer && self.earlier_in(page).any(|(it, _)| it == key))
    }

    /// Those who have earlier rulings that only they can bring.
    pub fn signers_needed(&self) -> BTreeSet<PeerId> {
        self.mixed_pages().map(|page| page.by).collect()
    }

    fn is_earlier(&self, ruling: Ruling) -> bool {
        Some(u64::from(ruling.date)) <= self.founded
    }

    fn is_all_earlier(&self, page: &BanPage) -> bool {
        page.rulings.iter().all(|&(_, it)| self.is_earlier(it))
    }

    fn mixed_pages(&self) -> impl Iterator<Item = &BanPage> {
        self.pages.iter().filter(|page| !self.is_all_earlier(page) && self.earlier_in(page).next().is_some())
    }

    /// A tally has no date, and a reach goes with its ruling.
    fn earlier_in(&self, page: &BanPage) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let is_later = |name| page.rulings.iter().any(|&(it, ruling)| it == name && !self.is_earlier(ruling));
        let dated = page.rulings.iter().copied().filter(|&(name, it)| name != TALLY && self.is_earlier(it));
        dated.filter(move |&(name, _)| !is_later(reach_name(name)))
    }
}

impl Bans {
    pub fn bequeath(&self, takeover: Option<&Order>, founded: Option<u64>) -> Inherited {
        let pages = self.pages.values().map(|(page, _)| page.clone()).collect();
        Inherited { takeover: takeover.cloned().map(Box::new), pages, founded, expulsions: None }
    }

    /// Takes the inherited pages of those who are now of the staff.
    pub fn merge_inherited(&mut self, world: &World) {
        let earlier = self.inherited.pages.iter().filter(|page| self.inherited.is_all_earlier(page));
        self.merge(world, earlier.cloned().collect());
    }

    /// Signs anew those of `signer`'s inherited rulings that need it, once it is of the staff. Returns the new pages.
    pub fn renew_inherited(&mut self, world: &World, signer: &Identity) -> Vec<BanPage> {
        let (inherited, me) = (&self.inherited, signer.id());
        if inherited.pages.is_empty() || self.authority_of(world, me).is_none() {
            return Vec::new();
        }
        let own = inherited.mixed_pages().filter(|page| page.by == me).flat_map(|page| inherited.earlier_in(page));
        let lacking = BTreeSet::from_iter(own.filter(|&(name, it)| self.signed_by(me, name) < Some(it)));
        let latest = Vec::from_iter(BTreeMap::from_iter(lacking));
        let pages = Some(latest).filter(|it| !it.is_empty()).and_then(|it| self.sign(world, signer, it));
        self.merge(world, pages.unwrap_or_default())
    }
}
