//! Whether an invite was made after an expulsion, and so lets the expelled key back in.
//!
//! An invite's permit has the date of the latest expulsion that its maker knew of, and each expulsion is dated later than all
//! that its signer knew of. So no clock needs to be right. The invite's text also has a Bloom filter of them, by which its holder
//! can tell whether it may be a pardon.
//!
//! The format of an expulsion has no field for a date. So that is a second expulsion, a *stamp*, of an invite that nobody has:
//! its key spells the first one's name and the date. What the first releases left undated is [judged apart](super::legacy).

use wire::{Branch, Hash, Identity, Lineage, PeerId, encode};

use super::{Expulsions, Target, Verified, targets_of};
use crate::message::Expulsion;

const STAMP: [u8; 8] = *b"dated at";

/// A key that asks to come in, and what its invite shows.
#[derive(Clone, Copy)]
pub(crate) struct Entrant<'a> {
    pub key: PeerId,
    /// The invites by which it is known to have come before.
    pub came_by: &'a [Branch],
    pub filter: u64,
    pub last_expulsion: Option<u32>,
    /// The invite was made after every expulsion that has no date.
    pub follows_undated: bool,
    /// With none, any signer counts.
    pub maker: Option<&'a Lineage>,
}

/// Its part of a [filter](Expulsions::filter).
pub(super) fn bits_of(target: &Target) -> u64 {
    Hash::of(&encode(target)).0[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
}

pub(super) fn filter_of<'a>(expulsions: impl Iterator<Item = &'a Verified>) -> u64 {
    expulsions.fold(0, |bits, it| bits | bits_of(&it.named))
}

pub(super) fn is_in(filter: u64, target: &Target) -> bool {
    bits_of(target) & !filter == 0
}

fn stamp_key(target: Target, date: u32) -> PeerId {
    let mut key = Hash::of(&encode(&target)).0;
    key[..12].copy_from_slice(&[&STAMP[..], &date.to_be_bytes()].concat());
    PeerId(key)
}

impl Verified {
    /// The date, if it is a stamp.
    pub(super) fn stamped(&self) -> Option<u32> {
        let rest = self.signed.invite.0.strip_prefix(&STAMP).filter(|_| self.signed.guest.is_none())?;
        rest.first_chunk().copied().map(u32::from_be_bytes)
    }

    /// The same, if it is the stamp of that expulsion.
    fn dates(&self, signer: PeerId, target: Target) -> Option<u32> {
        self.stamped().filter(|&date| self.signed.by == signer && self.signed.invite == stamp_key(target, date))
    }
}

impl Expulsions {
    /// What dates the expulsion of `target` by `by`, who is `maker` or above it. `None` if it has a date.
    pub fn stamp(&self, by: &Identity, maker: &Lineage, target: Target, now: u32) -> Option<Expulsion> {
        let signer = maker.ancestry().filter(|it| it.peer() == by.id()).last()?;
        let date = now.max(self.last_date().unwrap_or(0).saturating_add(1));
        self.date_of(by.id(), target).is_none().then(|| Expulsion::sign(by, signer, stamp_key(target, date), None))
    }

    /// `None` in a world where nobody has been expelled.
    pub fn last_date(&self) -> Option<u32> {
        self.all.values().map(|it| it.stamped().unwrap_or(0)).max()
    }

    fn date_of(&self, signer: PeerId, target: Target) -> Option<u32> {
        self.all.values().filter_map(|it| it.dates(signer, target)).max()
    }

    /// Those that would shut out somebody whom `other` does not, each with its stamp.
    pub fn missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Expulsion, Option<Expulsion>)> {
        let whole = |it: &Verified| it.signed.with(it.signed.maker.chain());
        let is_missing = |it: &&Verified| {
            let mut targets = targets_of(&it.signed.maker).chain([(it.named.0, None), it.named]);
            let is_disowned = other.disowned.contains(&super::prefix(it.signed.by));
            it.stamped().is_none() && !is_disowned && targets.all(|target| other.taking(target).next().is_none())
        };
        self.all.values().filter(is_missing).map(move |it| {
            let stamp = self.all.values().find(|stamp| stamp.dates(it.signed.by, it.named).is_some());
            (whole(it), stamp.map(whole))
        })
    }

    /// An expulsion that keeps a key from coming in by an invite: one of that key or of an invite that it came by, which is
    /// later than this invite, and whose signer is this invite's maker or above.
    pub fn unpardoned(&self, entrant: Entrant) -> Option<Expulsion> {
        let is_its = |it: &&Verified| it.named.1.map_or(entrant.came_by.contains(&it.named.0), |it| it == entrant.key);
        let binds = |it: &&Verified| entrant.maker.is_none_or(|maker| maker.passes_through(it.signed.by));
        let found = self.all.values().filter(is_its).filter(binds).find(|it| !self.pardons(entrant, it))?;
        Some(found.signed.with(found.signed.maker.chain()))
    }

    fn pardons(&self, Entrant { filter, last_expulsion, follows_undated, .. }: Entrant, expulsion: &Verified) -> bool {
        let (named, date) = (expulsion.named, self.date_of(expulsion.signed.by, expulsion.named));
        is_in(filter, &named)
            && match last_expulsion.zip(date) {
                Some((known, date)) => date <= known,
                None => follows_undated || self.is_true_hit(filter, named, date),
            }
    }

    /// A Bloom filter, short enough for an invite. With ten in it, it takes one in twenty others for its own.
    pub fn filter(&self) -> u64 {
        filter_of(self.all.values().filter(|it| it.stamped().is_none()))
    }

    /// Whether this set may have all that whoever made `filter` knew of.
    pub fn covers(&self, filter: u64) -> bool {
        filter & !filter_of(self.all.values()) == 0
    }

    /// Whether whoever made `filter` may have known this lineage to be expelled.
    pub fn may_be_in(filter: u64, lineage: &Lineage) -> bool {
        targets_of(lineage).any(|target| is_in(filter, &target))
    }
}
