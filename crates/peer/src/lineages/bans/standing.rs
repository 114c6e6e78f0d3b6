//! What holds for a key, as one function of the rulings and the staff, and which rulings to sign to change that.
//!
//! A lift overrules all that is dated before it. Of the bans that are left the longest holds, so two moderators who have not
//! heard of each other cannot shorten each other's.
//!
//! Beside bans and approvals there are two more [kinds](RulingKind) of ruling.
//!
//! - The founder's *undo* of a signer: all that this one has dated earlier is void, also in a later term of office. That
//!   of a stolen key spares its approvals and lifts while it is [outgoing](super::outgoing), since their copies are on the way.
//! - The *reach* of a ban for a time: it overrules only what is dated before that. A signer keeps one ban or lift of a key, so
//!   this is how its lift outlasts its next ban. One without a reach is of protocol 22, and overrules all before it.

use std::collections::BTreeMap;

use wire::PeerId;

use super::legacy::{approval_name, reach_name, undo_name};
use super::outgoing::TALLY;
use super::{Bans, Subject, place, prefix};
use crate::cell::RulingKind::{self, Approval, Ban, Reach, Undo, Unmarked};
use crate::message::{BanPage, KeyPrefix, Ruling};

/// In seconds. An undo covers the rulings of a clock that is this far ahead.
const MAX_SKEW: u32 = 366 * 86_400;

/// A ban, with its reach if it needs one. An `until` of zero lifts.
fn with_reach(key: KeyPrefix, ruling: Ruling, reach: u32) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
    let ruling = if ruling.bans_nobody() { Ruling { until: Ruling::LIFT, ..ruling } } else { ruling };
    let is_for_a_time = (Ruling::FIRST_DATE..u32::MAX).contains(&ruling.until);
    [(key, ruling)].into_iter().chain(is_for_a_time.then_some((key, Ruling { date: reach, until: Ruling::REACH })))
}

/// In an order in which no page ends between a ban and its reach. Without that it would overrule too much.
/// The tally is last, since the last pages are pushed at once.
pub(super) fn in_pairs(rulings: &BTreeMap<Subject, Ruling>) -> Vec<(KeyPrefix, Ruling)> {
    let mut all = Vec::from_iter(rulings.iter().map(|(&(key, _), &ruling)| (key, ruling)));
    all.sort_by_cached_key(|&(key, ruling)| {
        let has = |kind| rulings.contains_key(&(key, kind));
        let is_paired = matches!(ruling.kind(), Ban | Reach) && has(Ban) && has(Reach);
        ((key, ruling.kind()) == (TALLY, Unmarked), !is_paired)
    });
    all
}

impl Bans {
    /// The ban or lift that holds. It bans the key while the date is before its end, and a lift's end is zero.
    pub fn ruling_on(&self, key: KeyPrefix) -> Option<(Ruling, &BanPage)> {
        let floor = self.overruled_before(key);
        let standing = self.bans_and_lifts(key).filter(|(it, _)| it.date >= floor);
        let standing = standing.map(|(it, page)| (if it.bans_nobody() { Ruling { until: 0, ..it } } else { it }, page));
        standing.max_by_key(|(it, page)| (it.until, it.date, !self.outgoing.contains(&page.by), page.by))
    }

    pub fn approval_of(&self, key: PeerId) -> Option<&BanPage> {
        let all = self.valid_on((prefix(key), Approval)).chain(self.valid_on((approval_name(key), Unmarked)));
        all.map(|(_, page)| page).max_by_key(|page| !self.outgoing.contains(&page.by))
    }

    /// Each signer's ruling, unless it has been undone.
    fn valid_on(&self, subject: Subject) -> impl Iterator<Item = (Ruling, &BanPage)> {
        let all = self.rulings.range((subject, [0; 8])..=(subject, [255; 8]));
        let all = all.map(|(_, &(ruling, _, id))| (ruling, &self.pages[&place(id)].0));
        all.filter(|(ruling, page)| self.is_valid(page.by, *ruling))
    }

    fn bans_and_lifts(&self, key: KeyPrefix) -> impl Iterator<Item = (Ruling, &BanPage)> {
        self.valid_on((key, Ban)).chain(self.valid_on((key, Unmarked)))
    }

    fn valid_by(&self, signer: PeerId, subject: Subject) -> Option<Ruling> {
        self.signed_by(signer, subject).filter(|it| self.is_valid(signer, *it))
    }

    pub(super) fn signed_by(&self, signer: PeerId, subject: Subject) -> Option<Ruling> {
        self.rulings.get(&(subject, prefix(signer))).map(|&(ruling, ..)| ruling)
    }

    /// The founder is exempt, since the rulings that she adopts keep their dates.
    fn undo_of(&self, signer: PeerId) -> Option<Ruling> {
        let founder = self.staff.as_ref().map(|it| it.founder).filter(|it| *it != signer)?;
        let undo = self.signed_by(founder, (prefix(signer), Undo)).filter(|it| it.until != Ruling::UNDO_WITHDRAWN);
        undo.max(self.signed_by(founder, (undo_name(signer), Unmarked)))
    }

    fn is_valid(&self, signer: PeerId, ruling: Ruling) -> bool {
        self.undo_of(signer).is_none_or(|undo| {
            let is_of_bans = matches!(undo.until, Ruling::UNDO_OF_BANS | Ruling::UNMARKED_UNDO_OF_BANS);
            ruling.date >= undo.date || is_of_bans && ruling.bans_nobody() && self.outgoing.contains(&signer)
        })
    }

    pub(super) fn overruled_before(&self, key: KeyPrefix) -> u32 {
        self.bans_and_lifts(key).map(|(_, page)| self.reach(page.by, key)).max().unwrap_or(0)
    }

    /// The date before which this signer has overruled all on this key.
    fn reach(&self, signer: PeerId, key: KeyPrefix) -> u32 {
        let reach = self.signed_by(signer, (key, Reach)).max(self.signed_by(signer, (reach_name(key), Unmarked)));
        let of_its_ban = match (self.valid_by(signer, (key, Ban)), reach) {
            (None | Some(Ruling { until: u32::MAX, .. }), _) => 0,
            (Some(Ruling { date, until: Ruling::LIFT }), _) | (Some(Ruling { date, .. }), None) => date,
            (Some(ban), Some(reach)) if self.is_valid(signer, reach) => reach.date.min(ban.date),
            (Some(_), Some(_)) => 0,
        };
        self.valid_by(signer, (key, Unmarked)).map_or(0, |lift| lift.date).max(of_its_ban)
    }

    /// Now, or else just after these rulings.
    fn date_after<'a>(&self, rulings: impl Iterator<Item = (Ruling, &'a BanPage)>) -> u32 {
        rulings.map(|(it, _)| it.date.saturating_add(1)).fold(self.date, u32::max)
    }

    /// The date of `signer`'s next ruling on a key, which no undo of that signer makes void.
    fn next_date(&self, signer: PeerId, key: KeyPrefix, kind: RulingKind) -> u32 {
        let lifts = self.valid_on((key, Unmarked)).filter(|_| kind == Ban);
        self.date_after(self.valid_on((key, kind)).chain(lifts)).max(self.undo_of(signer).map_or(0, |it| it.date))
    }

    /// A ban that is dated after those of the key so far, and after their lifts.
    pub fn next_ruling(&self, key: KeyPrefix, until: u32) -> (KeyPrefix, Ruling) {
        (key, Ruling { date: self.date_after(self.bans_and_lifts(key)), until })
    }

    /// What `signer` is to sign to ban a key until then, or with zero to lift its bans.
    pub fn decide(&self, signer: PeerId, key: KeyPrefix, until: u32) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        with_reach(key, Ruling { date: self.next_date(signer, key, Ban), until }, self.reach(signer, key))
    }

    /// What `signer` is to sign to approve of a key.
    pub fn approve(&self, signer: PeerId, key: PeerId) -> (KeyPrefix, Ruling) {
        (prefix(key), Ruling { date: self.next_date(signer, prefix(key), Approval), until: Ruling::APPROVAL })
    }

    /// What `signer` is to sign so that another world's ruling holds here, in place of all on that key so far.
    pub fn replace(&self, signer: PeerId, key: KeyPrefix, old: Ruling) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let date = self.next_date(signer, key, Ban);
        with_reach(key, Ruling { date, ..old }, date)
    }

    /// What the founder is to sign to void all that `signer` has decided so far, whoever holds it.
    pub fn undo(&self, signer: PeerId) -> (KeyPrefix, Ruling) {
        let earlier = self.valid_on((prefix(signer), Undo)).chain(self.valid_on((undo_name(signer), Unmarked)));
        let dates = self.rulings_of(signer).map(|(_, it)| it.date.saturating_add(1));
        let dates = dates.filter(|date| date.saturating_sub(self.date) < MAX_SKEW);
        // It takes the place of her last undo, which may be what marks the key as stolen.
        let until = if self.is_stolen(signer) { Ruling::UNDO_OF_BANS } else { Ruling::UNDO };
        (prefix(signer), Ruling { date: dates.fold(self.date_after(earlier), u32::max), until })
    }

    /// The same for a stolen key, whose approvals and lifts she adopts.
    pub fn undo_bans(&self, signer: PeerId) -> (KeyPrefix, Ruling) {
        let (name, undo) = self.undo(signer);
        (name, Ruling { until: Ruling::UNDO_OF_BANS, ..undo })
    }

    /// What `heir` is to sign to make its own those of the `signers`' rulings that it `keeps`, whether or not they hold just now.
    pub fn adopt(&self, signers: &[PeerId], heir: PeerId, keeps: impl Fn(Ruling) -> bool) -> Vec<(KeyPrefix, Ruling)> {
        let mut adopted = BTreeMap::new();
        let theirs = signers.iter().flat_map(|it| self.rulings_of(*it));
        for (key, kept) in theirs.filter(|&(key, it)| (key, it.kind()) != (TALLY, Unmarked) && keeps(it)) {
            let copies = if kept.kind() == Ban { self.adopt_ban(signers, heir, key, kept) } else { vec![(key, kept)] };
            for (_, ruling) in copies {
                adopted.entry((key, ruling.kind())).and_modify(|it| *it = ruling.max(*it)).or_insert(ruling);
            }
        }
        adopted.retain(|&subject, ruling| self.signed_by(heir, subject) < Some(*ruling));
        adopted.into_iter().map(|((key, _), ruling)| (key, ruling)).collect()
    }

    /// The heir has room for one ban or lift of the key, which must say what all did.
    fn adopt_ban(&self, signers: &[PeerId], heir: PeerId, key: KeyPrefix, kept: Ruling) -> Vec<(KeyPrefix, Ruling)> {
        let all = || signers.iter().chain([&heir]);
        let rulings = || all().filter_map(|it| self.valid_by(*it, (key, Ban)));
        let (latest, floor) = (rulings().fold(kept, Ruling::max), self.overruled_before(key));
        let until = rulings().filter(|it| it.date >= floor).map(|it| it.until).fold(latest.until, u32::max);
        let reach = all().map(|it| self.reach(*it, key)).fold(0, u32::max);
        with_reach(key, Ruling { until, ..latest }, reach).collect()
    }

    pub(super) fn rulings_of(&self, signer: PeerId) -> impl Iterator<Item = (KeyPrefix, Ruling)> {
        let own =
            self.rulings.iter().filter(move |((_, by), (it, ..))| *by == prefix(signer) && self.is_valid(signer, *it));
        own.map(|(&((key, _), _), &(ruling, ..))| (key, ruling))
    }
}
