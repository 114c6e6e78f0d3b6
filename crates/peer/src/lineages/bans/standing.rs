//! What holds for a key, as one function of the rulings and the staff, and which rulings to sign to change that.
//!
//! A lift overrules all that is dated before it. Of the bans that are left the longest holds, so two moderators who have not
//! heard of each other cannot shorten each other's.
//!
//! Two more facts are rulings that ban nobody, under other names of a key.
//!
//! - The founder's *undo* of a signer: all that this one has dated earlier is void, also in a later term of office. That
//!   of a stolen key spares its approvals and lifts while it is [outgoing](super::outgoing), since their copies are on the way.
//! - The *reach* of a ban for a time: it overrules only what is dated before that. A signer keeps one ruling on a key, so this
//!   is how its lift outlasts its next ban. One without a reach is of protocol 22, and overrules all before it.

use std::collections::BTreeMap;

use wire::PeerId;

use super::outgoing::TALLY;
use super::{Bans, place, prefix};
use crate::message::{BanPage, KeyPrefix, Ruling};

/// In seconds. An undo covers the rulings of a clock that is this far ahead.
const MAX_SKEW: u32 = 366 * 86_400;

/// In place of an undo's end.
const SPARES_APPROVALS: u32 = 1;

/// An approval, a lift, or a fact about other rulings.
pub(crate) fn bans_nobody(ruling: Ruling) -> bool {
    ruling.until <= SPARES_APPROVALS
}

pub(super) fn undo_name(signer: PeerId) -> KeyPrefix {
    signer.0.as_chunks().0[2]
}

pub(super) fn reach_name(key: KeyPrefix) -> KeyPrefix {
    key.map(|byte| !byte)
}

/// A ruling, with its reach if it needs one.
fn with_reach(key: KeyPrefix, ruling: Ruling, reach: u32) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
    let is_for_a_time = (1..u32::MAX).contains(&ruling.until);
    [(key, ruling)].into_iter().chain(is_for_a_time.then_some((reach_name(key), Ruling { date: reach, until: 0 })))
}

/// In an order in which no page ends between a ruling and its reach. Without that it would overrule too much.
/// The tally is last, since the last pages are pushed at once.
pub(super) fn in_pairs(rulings: &BTreeMap<KeyPrefix, Ruling>) -> Vec<(KeyPrefix, Ruling)> {
    let mut all = Vec::from_iter(rulings.clone());
    all.sort_by_cached_key(|&(name, _)| {
        (name == TALLY, !rulings.contains_key(&reach_name(name)), name.min(reach_name(name)))
    });
    all
}

impl Bans {
    /// The ruling that holds. It bans the key while the date is before its end.
    pub fn ruling_on(&self, key: KeyPrefix) -> Option<(Ruling, &BanPage)> {
        let floor = self.overruled_before(key);
        let standing = self.valid_on(key).filter(|(it, _)| it.date >= floor);
        standing.max_by_key(|(it, page)| (it.until, it.date, !self.outgoing.contains(&page.by), page.by))
    }

    /// Each signer's ruling, unless it has been undone.
    pub(super) fn valid_on(&self, key: KeyPrefix) -> impl Iterator<Item = (Ruling, &BanPage)> {
        let all = self.rulings.range((key, [0; 8])..=(key, [255; 8]));
        let all = all.map(|(_, &(ruling, _, id))| (ruling, &self.pages[&place(id)].0));
        all.filter(|(ruling, page)| self.is_valid(page.by, *ruling))
    }

    fn valid_by(&self, signer: PeerId, key: KeyPrefix) -> Option<Ruling> {
        self.signed_by(signer, key).filter(|it| self.is_valid(signer, *it))
    }

    pub(super) fn signed_by(&self, signer: PeerId, key: KeyPrefix) -> Option<Ruling> {
        self.rulings.get(&(key, prefix(signer))).map(|&(ruling, ..)| ruling)
    }

    /// The founder is exempt, since the rulings that she adopts keep their dates.
    fn undo_of(&self, signer: PeerId) -> Option<Ruling> {
        let founder = self.staff.as_ref().map(|it| it.founder).filter(|it| *it != signer)?;
        self.signed_by(founder, undo_name(signer))
    }

    fn void_before(&self, signer: PeerId) -> u32 {
        self.undo_of(signer).map_or(0, |it| it.date)
    }

    fn is_valid(&self, signer: PeerId, ruling: Ruling) -> bool {
        self.undo_of(signer).is_none_or(|undo| {
            let is_spared = undo.until == SPARES_APPROVALS && bans_nobody(ruling) && self.outgoing.contains(&signer);
            ruling.date >= undo.date || is_spared
        })
    }

    fn overruled_before(&self, key: KeyPrefix) -> u32 {
        self.valid_on(key).map(|(_, page)| self.reach(page.by, key)).max().unwrap_or(0)
    }

    /// The date before which this signer has overruled all on this key.
    fn reach(&self, signer: PeerId, key: KeyPrefix) -> u32 {
        match (self.valid_by(signer, key), self.signed_by(signer, reach_name(key))) {
            (None | Some(Ruling { until: u32::MAX, .. }), _) => 0,
            (Some(Ruling { date, until: 0 }), _) | (Some(Ruling { date, .. }), None) => date,
            (Some(ruling), Some(_)) => self.valid_by(signer, reach_name(key)).map_or(0, |it| it.date.min(ruling.date)),
        }
    }

    /// A ruling that is dated after those on the key so far.
    pub fn next_ruling(&self, key: KeyPrefix, until: u32) -> (KeyPrefix, Ruling) {
        let date = self.valid_on(key).map(|(it, _)| it.date.saturating_add(1)).fold(self.date, u32::max);
        (key, Ruling { date, until })
    }

    /// What `signer` is to sign to ban a key until then, or with zero to lift its bans.
    pub fn decide(&self, signer: PeerId, key: KeyPrefix, until: u32) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let date = self.next_ruling(key, until).1.date.max(self.void_before(signer));
        with_reach(key, Ruling { date, until }, self.reach(signer, key))
    }

    /// What `signer` is to sign so that another world's ruling holds here, in place of all on that key so far.
    pub fn replace(&self, signer: PeerId, key: KeyPrefix, old: Ruling) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let date = self.next_ruling(key, old.until).1.date.max(self.void_before(signer));
        with_reach(key, Ruling { date, ..old }, date)
    }

    /// What the founder is to sign to void all that `signer` has decided so far, whoever holds it.
    pub fn undo(&self, signer: PeerId) -> (KeyPrefix, Ruling) {
        let (name, next) = self.next_ruling(undo_name(signer), 0);
        let dates = self.rulings_of(signer).map(|(_, it)| it.date.saturating_add(1));
        let date = dates.filter(|date| date.saturating_sub(self.date) < MAX_SKEW).fold(next.date, u32::max);
        (name, Ruling { date, ..next })
    }

    /// The same for a stolen key, whose approvals and lifts she adopts.
    pub fn undo_bans(&self, signer: PeerId) -> (KeyPrefix, Ruling) {
        let (name, undo) = self.undo(signer);
        (name, Ruling { until: SPARES_APPROVALS, ..undo })
    }

    /// What `heir` is to sign to make its own those of the `signers`' rulings that it `keeps`, whether or not they hold just now.
    pub fn adopt(&self, signers: &[PeerId], heir: PeerId, keeps: impl Fn(Ruling) -> bool) -> Vec<(KeyPrefix, Ruling)> {
        let mut adopted = BTreeMap::new();
        let theirs = signers.iter().flat_map(|it| self.rulings_of(*it));
        for (key, kept) in theirs.filter(|&(key, it)| key != TALLY && keeps(it)) {
            // The heir has room for one ruling on the key, which must say what all did.
            let all = || signers.iter().chain([&heir]);
            let rulings = || all().filter_map(|it| self.valid_by(*it, key));
            let (latest, floor) = (rulings().fold(kept, Ruling::max), self.overruled_before(key));
            let until = rulings().filter(|it| it.date >= floor).map(|it| it.until).fold(latest.until, u32::max);
            let reach = all().map(|it| self.reach(*it, key)).fold(0, u32::max);
            for (name, ruling) in with_reach(key, Ruling { until, ..latest }, reach) {
                adopted.entry(name).and_modify(|it| *it = ruling.max(*it)).or_insert(ruling);
            }
        }
        adopted.into_iter().filter(|&(name, ruling)| self.signed_by(heir, name) < Some(ruling)).collect()
    }

    pub(super) fn rulings_of(&self, signer: PeerId) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let own =
            self.rulings.iter().filter(move |((_, by), (it, ..))| *by == prefix(signer) && self.is_valid(signer, *it));
        own.map(|(&(key, _), &(ruling, ..))| (key, ruling))
    }
}
