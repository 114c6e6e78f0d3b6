//! What a follower brings to a successor of who ruled the old world, and who was out of it.
//!
//! Orders, rulings and expulsions are signed for the tree of invites, so the old world's would count in the successor too.
//! A follower begins with no order and no staff, and signs its takeover anew, on top of the successor's order. It brings every
//! page that is not [known to be later](crate::message::Parting), and those count by the successor's staff.
//!
//! But it ends no ban that was made in the successor. So a page that may do that waits until the follower has caught up. If
//! it does, it is held back, and its signer signs the earlier rulings anew.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Bytes, Identity, Order, PeerId, World, encode};

use super::outgoing::TALLY;
use super::standing::{reach_name, undo_name};
use super::{Bans, INHERITED, record_key};
use crate::Key;
use crate::message::{BanPage, KeyPrefix, Parting, Ruling};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// The old world's last order, if a takeover had made this key the founder there.
    pub takeover: Option<Box<Order>>,
    pages: Vec<BanPage>,
    /// Those of their signers whose office had ended, if the founder's copies were lacking.
    outgoing: Vec<PeerId>,
    /// The date of the [`Parting`].
    parted: u32,
    /// Some page is dated after that, and this peer has yet to get the successor's own.
    pub must_catch_up: bool,
}

impl Inherited {
    pub fn record(&self) -> (Key, Bytes) {
        (record_key(INHERITED), encode(self))
    }

    pub fn has_ruling(&self, signer: PeerId, key: KeyPrefix) -> bool {
        self.pages_by(signer).any(|page| self.earlier_in(page).any(|(it, _)| it == key))
    }

    fn pages_by(&self, signer: PeerId) -> impl Iterator<Item = &BanPage> {
        self.pages.iter().filter(move |page| page.by == signer)
    }

    /// A tally has no date, and a reach goes with its ruling.
    fn earlier_in(&self, page: &BanPage) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let is_later = |name| page.rulings.iter().any(|&(it, ruling)| it == name && ruling.date > self.parted);
        let dated = page.rulings.iter().copied().filter(|&(name, it)| name != TALLY && it.date <= self.parted);
        dated.filter(move |&(name, _)| !is_later(reach_name(name)))
    }
}

fn date_of(page: &BanPage) -> u32 {
    page.rulings.iter().filter(|(name, _)| *name != TALLY).map(|(_, it)| it.date).max().unwrap_or(0)
}

impl Bans {
    pub fn bequeath(&self, takeover: Option<&Order>, parting: &Parting) -> Inherited {
        let all = self.pages.values().map(|(page, _)| page);
        let pages = Vec::from_iter(all.filter(|page| !parting.precedes(page.by, date_of(page))).cloned());
        Inherited {
            takeover: takeover.cloned().map(Box::new),
            outgoing: if self.lacks_copies() { self.outgoing() } else { Vec::new() },
            parted: parting.date,
            must_catch_up: pages.iter().any(|page| date_of(page) > parting.date),
            pages,
        }
    }

    /// Takes the inherited pages of those who are now of the staff, or whose copies are still lacking.
    pub fn merge_inherited(&mut self, world: &World) {
        let is_due = |page: &&BanPage| {
            date_of(page) <= self.inherited.parted || !self.inherited.must_catch_up && !self.ends_a_new_ban(page)
        };
        let mut pages = Vec::from_iter(self.inherited.pages.iter().filter(is_due).cloned());
        self.merge(world, pages.clone());
        pages.retain(|page| self.inherited.outgoing.contains(&page.by));
        self.heed_until_copied(world, pages);
    }

    /// Whether an inherited page may lift, shorten or undo a ban that was made in the successor.
    fn ends_a_new_ban(&self, page: &BanPage) -> bool {
        page.rulings.iter().any(|&(name, ruling)| {
            let ends = |by, (key, ban): (KeyPrefix, Ruling)| {
                ruling.until < ban.until
                    && (self.inherited.parted..ruling.date).contains(&ban.date)
                    && self.inherited.pages_by(by).all(|it| !it.rulings.contains(&(key, ban)))
            };
            let mut undone = self.pages_by.keys().filter(|&&it| undo_name(it) == name);
            self.valid_on(name).any(|(ban, it)| ends(it.by, (name, ban)))
                || undone.any(|&by| self.rulings_of(by).any(|it| ends(by, it)))
        })
    }

    /// Signs anew the earlier rulings on `signer`'s pages that are held back, once it is of the staff. Returns the new pages.
    pub fn renew_inherited(&mut self, world: &World, signer: &Identity) -> Vec<BanPage> {
        let (inherited, me) = (&self.inherited, signer.id());
        if inherited.pages.is_empty() || self.authority_of(world, me).is_none() {
            return Vec::new();
        }
        let held = inherited.pages_by(me).filter(|page| date_of(page) > inherited.parted && self.ends_a_new_ban(page));
        let own = held.flat_map(|page| inherited.earlier_in(page));
        let lacking = BTreeSet::from_iter(own.filter(|&(name, it)| self.signed_by(me, name) < Some(it)));
        let latest = Vec::from_iter(BTreeMap::from_iter(lacking));
        let pages = Some(latest).filter(|it| !it.is_empty()).and_then(|it| self.sign(world, signer, it));
        self.merge(world, pages.unwrap_or_default())
    }
}
