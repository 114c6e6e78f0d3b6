//! The rulings of a signer whose office has ended, for as long as the founder's copies of them are on their way.
//!
//! An order spreads in a second, and thousands of copies take minutes. So a peer goes on heeding the pages that it holds of
//! an outgoing signer, unless they are undone. It takes no more of them and passes none on, since that key could backdate any.
//!
//! The founder signs a *tally* of her rulings with each adoption or undo. A peer that holds fewer than that keeps the pages
//! however long she is away. A founder of protocol 22 signs none, and no undo either. So the pages go when their signer is
//! appointed again, unless copies are known to be missing.

use wire::{Bytes, PeerId, Staff, World, encode};

use super::{Bans, OUTGOING, id_of, is_genuine, place, prefix, record_key};
use crate::Key;
use crate::cell::RulingKind;
use crate::message::{BanPage, KeyPrefix, Ruling};

/// The name of a ruling that bans nobody, and has the count in place of a date.
pub(super) const TALLY: KeyPrefix = *b"my tally";

impl Bans {
    pub fn set_staff(&mut self, staff: Staff) {
        if self.staff.as_ref() == Some(&staff) {
            return;
        }
        self.drop_pages_of(self.outgoing().into_iter().filter(|it| self.starts_afresh(&staff, *it)).collect());
        let outgoing = self.pages.values().map(|(page, _)| page.by).filter(|it| !staff.includes(*it)).collect();
        if self.outgoing != outgoing {
            // Pages move between the buckets' records and their own.
            self.unstored |= self.pages.keys().fold(0, |bits, (bucket, _)| bits | 1 << bucket);
            (self.outgoing, self.is_outgoing_unstored) = (outgoing, true);
        }
        for page in Vec::from_iter(self.prepared.extract_if(.., |page| page.by == staff.founder)) {
            self.is_prepared_unstored = true;
            self.insert(id_of(&page), page);
        }
        (self.staff, self.is_staff_unstored) = (Some(staff), true);
    }

    /// Whether an outgoing signer is a moderator again, and its last term's pages are not needed.
    fn starts_afresh(&self, staff: &Staff, signer: PeerId) -> bool {
        signer != staff.founder && staff.includes(signer) && !self.lacks_copies()
    }

    /// A peer that has heard of an outgoing signer's next appointment would take its page for a new one.
    pub fn passes_on(&self, page: &BanPage) -> bool {
        !self.outgoing.contains(&page.by)
    }

    pub fn outgoing(&self) -> Vec<PeerId> {
        self.outgoing.iter().copied().collect()
    }

    /// Whether the founder is known to have signed more than this peer holds.
    pub fn lacks_copies(&self) -> bool {
        self.tally().is_some_and(|(count, page)| self.count_of(page.by) < count as usize)
    }

    /// It goes along with an order, and nearly always has the undo that was signed with that.
    pub fn page_of_tally(&self) -> Option<&BanPage> {
        self.tally().map(|(_, page)| page)
    }

    fn tally(&self) -> Option<(u32, &BanPage)> {
        let &(tally, _, id) =
            self.rulings.get(&((TALLY, RulingKind::Unmarked), prefix(self.staff.as_ref()?.founder)))?;
        Some((tally.date, &self.pages[&place(id)].0))
    }

    /// What `founder` is to sign with an order, if that is these rulings.
    pub fn with_tally(&self, founder: PeerId, rulings: Vec<(KeyPrefix, Ruling)>) -> Vec<(KeyPrefix, Ruling)> {
        let names = std::collections::BTreeSet::from_iter(
            rulings.iter().map(|(name, it)| (*name, it.kind())).chain([(TALLY, RulingKind::Unmarked)]),
        );
        let added = names.iter().filter(|name| !self.rulings.contains_key(&(**name, prefix(founder)))).count();
        [rulings, vec![(TALLY, Ruling { date: (self.count_of(founder) + added) as u32, until: 0 })]].concat()
    }

    fn count_of(&self, signer: PeerId) -> usize {
        self.rulings.keys().filter(|(_, by)| *by == prefix(signer)).count()
    }

    /// What the `founder` has yet to sign to make these pages her own, whose signer's office has ended.
    pub fn adopt_pages(
        &mut self,
        world: &World,
        pages: &[BanPage],
        founder: PeerId,
        is_stolen: bool,
    ) -> Vec<(KeyPrefix, Ruling)> {
        let Some(first_key) = self.authority_of(world, founder) else { return Vec::new() };
        self.restore_outgoing(pages.iter().filter(|page| is_genuine(world, first_key, page)).cloned().collect());
        let signers = Vec::from_iter(pages.first().map(|page| page.by));
        let mut rulings = self.adopt(&signers, founder, |ruling| !is_stolen || ruling.bans_nobody());
        // A thief could date a lift of its own ban as it liked.
        rulings.retain(|&(name, it)| !is_stolen || !self.has_ruled_like(founder, name, it));
        self.drop_pages_of(signers);
        rulings
    }

    /// Whether `signer` has a ruling that this one could overrule. An unmarked one may be a lift.
    fn has_ruled_like(&self, signer: PeerId, name: KeyPrefix, ruling: Ruling) -> bool {
        let has = |kind| self.signed_by(signer, (name, kind)).is_some();
        has(ruling.kind()) || ruling.kind() == RulingKind::Unmarked && has(RulingKind::Ban)
    }

    /// The `founder`'s pages that rule on any name of these.
    pub fn copies_of(&self, pages: &[BanPage], founder: PeerId) -> impl Iterator<Item = BanPage> {
        let names = pages.iter().flat_map(|page| &page.rulings).map(|&(name, it)| ((name, it.kind()), prefix(founder)));
        let ids = std::collections::BTreeSet::from_iter(names.filter_map(|it| Some(self.rulings.get(&it)?.2)));
        ids.into_iter().map(|id| self.pages[&place(id)].0.clone())
    }

    /// The founder has [adopted](Self::adopt) or [undone](Self::undo) them, so it makes no difference whether they come
    /// back with their signer.
    pub fn drop_outgoing(&mut self) {
        self.drop_pages_of(self.outgoing());
    }

    fn drop_pages_of(&mut self, signers: Vec<PeerId>) {
        self.outgoing.retain(|it| !signers.contains(it));
        let signers = Vec::from_iter(signers.into_iter().map(prefix));
        self.is_outgoing_unstored |= !signers.is_empty();
        let void = Vec::from_iter(self.rulings.extract_if(.., |(_, signer), _| signers.contains(signer)));
        void.into_iter().for_each(|(_, (.., id))| self.discount(id));
    }

    pub(super) fn record_of_outgoing(&self) -> (Key, Bytes) {
        let pages = self.pages.values().map(|(page, _)| page).filter(|page| self.outgoing.contains(&page.by));
        (record_key(OUTGOING), encode(&Vec::from_iter(pages)))
    }

    /// Their signers are known to have been of the staff.
    pub(super) fn heed_until_copied(&mut self, world: &World, mut pages: Vec<BanPage>) {
        if let Some(staff) = self.staff.as_ref().filter(|_| !pages.is_empty() && self.lacks_copies()) {
            pages.retain(|page| !staff.includes(page.by) && is_genuine(world, staff.first_key, page));
            self.restore_outgoing(pages);
        }
    }

    /// They are from this peer's own disk, or a backup or folder that its player has named.
    pub(super) fn restore_outgoing(&mut self, mut pages: Vec<BanPage>) {
        self.is_outgoing_unstored |= !pages.is_empty();
        let mut void = wire::Set::from_iter(pages.iter().map(|page| page.by));
        void.retain(|signer| self.staff.as_ref().is_some_and(|staff| self.starts_afresh(staff, *signer)));
        pages.retain(|page| !void.contains(&page.by));
        for page in pages {
            self.outgoing.extend(self.staff.iter().filter(|it| !it.includes(page.by)).map(|_| page.by));
            self.insert(id_of(&page), page);
        }
    }
}
