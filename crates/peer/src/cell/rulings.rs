//! Bans, approvals and expulsions as they are signed, and the latest of them as the root cell holds them.
//!
//! A command confirms a ruling only once it is here. The root's log also has the order that ends a signer's office, and takes
//! no page of that signer after it. So whoever reads the root after that order has all that the signer had confirmed.
//!
//! The cell does not check the rulings' own signatures. Whoever reads them does.

use serde::{Deserialize, Serialize};
use wire::{Chain, PeerId, Signature, encoded_len};

/// In bytes of the checkpoint. The first is 32,000 bans or approvals, and the second over a hundred expulsions.
const ROOM_FOR_PAGES: usize = 640 << 10;
const ROOM_FOR_EXPULSIONS: usize = 128 << 10;
/// Several times as many as a client is shown.
const ROOM_FOR_KEYS: usize = 16 << 10;

/// The first bytes of a key. A million players and 100,000 bans share one by chance once in 200 million worlds.
pub(crate) type KeyPrefix = [u8; 8];

/// What a moderator has decided about one key. The greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ruling {
    /// In seconds since 1970, but later than any ruling on that key of which its signer knew.
    pub date: u32,
    /// When a ban ends, and the greatest is for good. The least numbers are no dates, and say what else the ruling is.
    pub until: u32,
}

/// A signer has one ruling of each kind on a key. The kinds leave each other alone, whatever bytes the key has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RulingKind {
    /// Or its lift.
    Ban,
    Reach,
    Approval,
    Undo,
    /// A tally, or what protocol 24 signed for anything but a ban. Only its name says what it is.
    Unmarked,
}

impl Ruling {
    /// The values of `until` that are no dates. Those of protocol 24 were 0, and 1 for [`Self::UNDO_OF_BANS`].
    pub const UNMARKED_UNDO_OF_BANS: u32 = 1;
    pub const LIFT: u32 = 2;
    pub const REACH: u32 = 3;
    pub const APPROVAL: u32 = 4;
    pub const UNDO: u32 = 5;
    pub const UNDO_OF_BANS: u32 = 6;
    pub const UNDO_WITHDRAWN: u32 = 7;
    pub const FIRST_DATE: u32 = 8;

    pub fn kind(self) -> RulingKind {
        match self.until {
            0 | Self::UNMARKED_UNDO_OF_BANS => RulingKind::Unmarked,
            Self::REACH => RulingKind::Reach,
            Self::APPROVAL => RulingKind::Approval,
            Self::UNDO | Self::UNDO_OF_BANS | Self::UNDO_WITHDRAWN => RulingKind::Undo,
            Self::LIFT | Self::FIRST_DATE.. => RulingKind::Ban,
        }
    }

    /// An approval, a lift, or a fact about other rulings.
    pub fn bans_nobody(self) -> bool {
        self.until < Self::FIRST_DATE
    }

    /// `None` if it is for good.
    pub fn end(self) -> Option<u32> {
        (self.until < u32::MAX).then_some(self.until)
    }

    /// Whether it leaves nothing of `other`, which has the same name. In stored logs bans and unmarked lifts replace each other.
    fn replaces(self, other: Self) -> bool {
        let is_of_protocol_24 = |it: Self| it.kind() == RulingKind::Unmarked || !it.bans_nobody();
        self >= other && (self.kind() == other.kind() || is_of_protocol_24(self) && is_of_protocol_24(other))
    }
}

/// Some of one signer's rulings, under one signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BanPage {
    /// Greater than that of each page that it copies from.
    pub serial: u32,
    pub rulings: Vec<(KeyPrefix, Ruling)>,
    pub by: PeerId,
    pub signature: Signature,
}

/// As it is sent. It is held with its maker's lineage, and stored with that one's place in a tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expulsion<Maker = Chain> {
    pub maker: Maker,
    /// The key of one of that peer's invites.
    pub invite: PeerId,
    /// One who came by it, or else all of them.
    pub guest: Option<PeerId>,
    /// The maker, or anybody above it.
    pub by: PeerId,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Filing {
    Page(BanPage),
    Expulsion(Expulsion),
    /// A banned key, of which a page has only the beginning.
    Key(PeerId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeldRulings {
    last_number: u64,
    /// The oldest first, each with its number and its sender.
    all: Vec<(u64, PeerId, Filing)>,
}

impl BanPage {
    /// Whether it says all that `other` does, or something later.
    fn replaces(&self, other: &Self) -> bool {
        let has =
            |(name, old): &(KeyPrefix, Ruling)| self.rulings.iter().any(|(it, new)| it == name && new.replaces(*old));
        self.by == other.by && other.rulings.iter().all(has)
    }
}

impl Filing {
    pub fn page(&self) -> Option<&BanPage> {
        match self {
            Self::Page(page) => Some(page),
            Self::Expulsion(_) | Self::Key(_) => None,
        }
    }

    /// Otherwise only a moderator may file it.
    pub fn is_expulsion(&self) -> bool {
        matches!(self, Self::Expulsion(_))
    }

    fn replaces(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Page(new), Self::Page(old)) => new.replaces(old),
            _ => self == other,
        }
    }
}

impl HeldRulings {
    pub fn has(&self, filing: &Filing) -> bool {
        self.all.iter().any(|(.., it)| it.replaces(filing))
    }

    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    pub fn since(&self, number: u64) -> impl Iterator<Item = &Filing> {
        self.all.iter().filter(move |(it, ..)| *it > number).map(|(.., filing)| filing)
    }

    pub fn pages_by(&self, signer: PeerId) -> Vec<BanPage> {
        self.since(0).filter_map(Filing::page).filter(|page| page.by == signer).cloned().collect()
    }

    pub fn banned_keys(&self) -> Vec<PeerId> {
        self.since(0).filter_map(|it| if let Filing::Key(key) = it { Some(*key) } else { None }).collect()
    }

    pub(super) fn take(&mut self, sender: PeerId, filings: Vec<Filing>) {
        for filing in filings {
            if !self.has(&filing) {
                self.all.retain(|(.., it)| !filing.replaces(it));
                self.last_number += 1;
                self.all.push((self.last_number, sender, filing));
            }
        }
        self.make_room(|it| it.page().is_some(), ROOM_FOR_PAGES);
        self.make_room(Filing::is_expulsion, ROOM_FOR_EXPULSIONS);
        self.make_room(|it| matches!(it, Filing::Key(_)), ROOM_FOR_KEYS);
    }

    /// The sender who takes the most room loses its oldest, so a flood pushes out only itself.
    fn make_room(&mut self, is_of_kind: fn(&Filing) -> bool, room: usize) {
        let mut taken = std::collections::BTreeMap::<PeerId, usize>::new();
        for (_, sender, filing) in self.all.iter().filter(|(.., it)| is_of_kind(it)) {
            *taken.entry(*sender).or_default() += encoded_len(filing);
        }
        while taken.values().sum::<usize>() > room {
            let (sender, bytes) = taken.iter_mut().max_by_key(|(_, bytes)| **bytes).expect("somebody takes the room");
            let oldest = self.all.iter().position(|(_, by, it)| by == sender && is_of_kind(it));
            *bytes -= encoded_len(&self.all.remove(oldest.expect("its bytes are of some filing")).2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(by: u8, keys: std::ops::Range<u64>) -> Filing {
        let signer = wire::Identity::from_secret([by; 32]);
        let rulings = keys.map(|key| (key.to_be_bytes(), Ruling { date: u32::MAX, until: u32::MAX })).collect();
        Filing::Page(BanPage { serial: 0, rulings, by: signer.id(), signature: signer.sign("", &[]) })
    }

    #[test]
    fn a_page_replaces_those_that_it_copies_and_a_flood_pushes_out_only_its_own_oldest() {
        let (mut held, [quiet, busy]) = (HeldRulings::default(), [1, 2].map(|it| PeerId([it; 32])));
        held.take(quiet, vec![page(1, 0..1), page(1, 0..2), page(1, 0..1)]);
        assert_eq!(Vec::from_iter(held.since(0)), [&page(1, 0..2)]);

        let flood = Vec::from_iter((0..600).map(|it| page(2, it * 64..it * 64 + 64)));
        held.take(busy, flood.clone());
        assert!(held.has(&page(1, 0..2)) && !held.has(&flood[0]) && flood[100..].iter().all(|it| held.has(it)));
        assert!(encoded_len(&held) < ROOM_FOR_PAGES + (32 << 10));
    }
}
