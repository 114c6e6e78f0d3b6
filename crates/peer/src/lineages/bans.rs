//! The keys that the founder and its moderators have banned or approved. Unlike an expulsion, a ban leaves its invite open, and can end.
//!
//! Every peer keeps them all, so each must be cheap: 18 bytes, and one signature for a page of 64. A signer copies its last
//! page into the next until that is full. A page is kept for as long as it is its signer's latest word on some key. So any
//! two peers can merge theirs in any order, and a signer that has lost its disk can undo nothing by accident.
//!
//! This file keeps the signed facts. What follows from them is in [`standing`].

mod legacy;
mod outgoing;
mod standing;
mod stolen;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use wire::{Bytes, Hash, Identity, Lineage, Map, PeerId, Screening, Staff, World, decode, encode};

pub(crate) use self::legacy::Inherited;
use crate::Key;
use crate::cell::RulingKind;
use crate::io::PEER_SHELF;
use crate::message::{BanPage, KeyPrefix, Ruling};

/// A full page fits one datagram.
const PAGE: usize = 64;
/// Of one signer: a quarter of a million keys, in under 5 MB.
const MAX_PAGES: usize = 4096;
pub(crate) const MAX_MODERATORS: usize = 32;
/// Pages are compared and stored by buckets. With 100,000 bans, one has a dozen.
pub(crate) const BUCKETS: u8 = 128;
/// On the peer's own shelf, far beyond its other records.
const FIRST_SLOT: u64 = 1024;
/// These come after the last bucket.
const STAFF: u8 = BUCKETS;
const MUTED: u8 = BUCKETS + 1;
/// Like no other, it is of no use outside this folder.
const PREPARED: u8 = BUCKETS + 2;
/// Only earlier releases wrote it.
const INHERITED: u8 = BUCKETS + 3;
const OUTGOING: u8 = BUCKETS + 4;
const SIGNED_PAGE: &str = "driftmoor bans";

/// What a ruling is about. A signer's later ruling on a subject replaces its earlier one.
type Subject = (KeyPrefix, RulingKind);

#[derive(Default)]
pub(crate) struct Bans {
    /// By this peer's clock, in seconds since 1970.
    pub date: u32,
    /// This player's own choice, which no other peer is told.
    pub muted: BTreeSet<PeerId>,
    /// As the latest order has it. It is stored with the pages, which a successor needs before it has had that order.
    staff: Option<Staff>,
    is_staff_unstored: bool,
    /// This peer's own pages, which count once it is the founder. It may hear of that only after a crash.
    prepared: Vec<BanPage>,
    is_prepared_unstored: bool,
    /// The signers of some pages who are no longer of the staff.
    outgoing: BTreeSet<PeerId>,
    is_outgoing_unstored: bool,
    /// By bucket and id, each with the number of its rulings that count.
    pages: BTreeMap<(u8, u64), (BanPage, u32)>,
    /// Each signer's latest on each subject, with its page's serial and id.
    rulings: BTreeMap<(Subject, KeyPrefix), (Ruling, u32, u64)>,
    pages_by: Map<PeerId, usize>,
    /// Where to look for undos of bans: each subject with its signer. The ruling may have been replaced or dropped since.
    called_stolen: BTreeSet<(KeyPrefix, PeerId)>,
    /// A bit for each bucket that has changed since it was stored.
    unstored: u128,
}

pub(crate) fn prefix(key: PeerId) -> KeyPrefix {
    key.0.as_chunks().0[0]
}

fn by_subject(rulings: impl Iterator<Item = (KeyPrefix, Ruling)>) -> BTreeMap<Subject, Ruling> {
    rulings.map(|(key, ruling)| ((key, ruling.kind()), ruling)).collect()
}

/// As players are shown it.
pub(crate) fn digits(key: KeyPrefix) -> String {
    format!("{:016x}", u64::from_be_bytes(key))
}

fn id_of(page: &BanPage) -> u64 {
    Hash::of(&encode(page)).short()
}

fn place(id: u64) -> (u8, u64) {
    (id as u8 % BUCKETS, id)
}

fn record_key(bucket: u8) -> Key {
    Key { shelf: PEER_SHELF, slot: FIRST_SLOT + u64::from(bucket) }
}

/// It names the tree of invites and not the world, so that a successor's founder, who may be of no staff, can take pages along.
fn signed_form(world: &World, founder: PeerId, contents: impl Serialize) -> Option<Bytes> {
    Some(encode(&(Lineage::of_founder(world, founder)?.root(), contents)))
}

fn is_genuine(world: &World, founder: PeerId, page: &BanPage) -> bool {
    let text = signed_form(world, founder, (page.serial, &page.rulings));
    text.is_some_and(|text| page.by.signed(SIGNED_PAGE, &text, &page.signature))
}

impl Bans {
    pub fn is_record_of_pages(key: Key) -> bool {
        (record_key(0)..record_key(BUCKETS)).contains(&key) || key == record_key(OUTGOING)
    }

    /// The key under which a friend's record is read. It cannot say who was of the staff, so its pages are checked like any.
    pub fn key_of_a_friends(key: Key) -> Key {
        if key == record_key(OUTGOING) { record_key(0) } else { key }
    }

    pub fn is_record_of_muted(key: Key) -> bool {
        key == record_key(MUTED)
    }

    pub fn is_record(key: Key) -> bool {
        (record_key(0)..=record_key(MUTED)).contains(&key)
    }

    pub fn load(world: &World, records: &[(Key, Bytes)]) -> Self {
        let each = |slot| records.iter().filter(move |(key, _)| *key == record_key(slot)).map(|(_, it)| it);
        let mut bans =
            Self { muted: each(MUTED).find_map(|it| decode(it).ok()).unwrap_or_default(), ..Self::default() };
        bans.prepared = each(PREPARED).find_map(|it| decode(it).ok()).unwrap_or_default();
        let staffs: Vec<Staff> = each(STAFF).filter_map(|it| decode(it).ok()).collect();
        staffs.iter().for_each(|it| bans.set_staff(it.clone()));
        let mut refused = Vec::new();
        for pages in (0..BUCKETS).flat_map(each).filter_map(|it| decode::<Vec<BanPage>>(it).ok()) {
            refused.extend(pages.iter().filter(|page| bans.authority_of(world, page.by).is_none()).cloned());
            bans.merge(world, pages);
        }
        each(OUTGOING).filter_map(|it| decode(it).ok()).for_each(|pages| bans.restore_outgoing(pages));
        // Of several folders, some may be from before a dismissal.
        refused.retain(|page| bans.outgoing.contains(&page.by) || staffs.iter().any(|it| it.includes(page.by)));
        bans.heed_until_copied(world, refused);
        if let Some(inherited) = Inherited::among(records) {
            bans.merge_inherited(world, inherited);
        }
        bans
    }

    /// The buckets that have changed since the last call, and the staff if that has.
    pub fn take_records(&mut self) -> Vec<(Key, Bytes)> {
        let (unstored, is_staff_due) =
            (std::mem::take(&mut self.unstored), std::mem::take(&mut self.is_staff_unstored));
        let staff = self.record_of_staff().filter(|_| is_staff_due);
        let prepared =
            std::mem::take(&mut self.is_prepared_unstored).then(|| (record_key(PREPARED), encode(&self.prepared)));
        let outgoing = std::mem::take(&mut self.is_outgoing_unstored).then(|| self.record_of_outgoing());
        let buckets = (0..BUCKETS).filter(|bucket| unstored >> bucket & 1 == 1).map(|it| self.record_of_bucket(it));
        buckets.chain(staff).chain(prepared).chain(outgoing).collect()
    }

    /// Those of the pages and the staff, whether or not they have changed.
    pub fn all_records(&self) -> Vec<(Key, Bytes)> {
        let used = (0..BUCKETS).filter(|&it| self.bucket(it).next().is_some());
        let outgoing = self.lacks_copies().then(|| self.record_of_outgoing());
        used.map(|it| self.record_of_bucket(it)).chain(self.record_of_staff()).chain(outgoing).collect()
    }

    fn record_of_bucket(&self, bucket: u8) -> (Key, Bytes) {
        (record_key(bucket), encode(&Vec::from_iter(self.bucket(bucket).map(|(_, page)| page))))
    }

    fn record_of_staff(&self) -> Option<(Key, Bytes)> {
        self.staff.as_ref().map(|it| (record_key(STAFF), encode(it)))
    }

    /// The few that would show this key's approval, if it has one.
    pub fn records_of_approval(&self, key: PeerId) -> Vec<(Key, Bytes)> {
        let Some(page) = self.approval_of(key) else { return Vec::new() };
        [(record_key(0), encode(&vec![page]))].into_iter().chain(self.record_of_staff()).collect()
    }

    pub fn record_of_muted(&self) -> (Key, Bytes) {
        (record_key(MUTED), encode(&self.muted))
    }

    pub fn set_date(&mut self, date: std::time::Duration) {
        self.date = date.as_secs().min(u64::from(u32::MAX - 1)) as u32;
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn staff(&self) -> Option<&Staff> {
        self.staff.as_ref()
    }

    /// The key that founded the world, if `signer` is the founder now or a moderator.
    pub fn authority_of(&self, world: &World, signer: PeerId) -> Option<PeerId> {
        match &self.staff {
            Some(staff) => staff.includes(signer).then_some(staff.first_key),
            None => world.is_founder(signer).then_some(signer),
        }
    }

    pub fn is_of_staff(&self, key: KeyPrefix) -> bool {
        let mut staff = self.staff.iter().flat_map(|it| it.moderators.iter().chain([&it.founder]));
        staff.any(|&it| prefix(it) == key)
    }

    /// This peer and those above it, up to the nearest moderator or founder.
    fn below_staff<'a>(&self, lineage: &'a Lineage) -> impl Iterator<Item = &'a Lineage> {
        lineage.ancestry().take_while(move |&it| match &self.staff {
            // A first key that has been replaced is still above everybody, so its ban takes only itself.
            Some(staff) => !staff.includes(it.peer()) && (it.peer() != staff.first_key || it == lineage),
            None => it.peer() != lineage.founder().peer(),
        })
    }

    /// The longest ban of this peer or of anybody above it, with its signer. None passes a moderator, or touches the founder.
    pub fn ban_of(&self, lineage: &Lineage) -> Option<(Ruling, &BanPage)> {
        (!self.is_empty()).then_some(())?;
        // The guests of a stolen key came by its owner's invites.
        let takes_it = |it: &&Lineage| *it == lineage || !self.is_stolen(it.peer());
        let rulings = self.below_staff(lineage).filter(takes_it).filter_map(|it| self.ruling_on(prefix(it.peer())));
        rulings.filter(|(it, _)| self.date < it.until).max_by_key(|(it, _)| it.until)
    }

    /// What holds for this peer until it is approved. No approval above it counts, or a guest could sign keys past the link.
    pub fn screening_of(&self, lineage: &Lineage) -> Screening {
        if !lineage.is_screened() || self.approval_of(lineage.peer()).is_some() {
            return Screening::None;
        }
        self.below_staff(lineage).map(Lineage::screening).max().unwrap_or_default()
    }

    /// The ban or lift that holds on each key, with its signer.
    pub fn all(&self) -> impl Iterator<Item = (KeyPrefix, Ruling, PeerId)> {
        let mut keys = Vec::from_iter(self.rulings.keys().map(|&((key, _), _)| key));
        keys.dedup();
        keys.into_iter().filter_map(|key| self.ruling_on(key).map(|(ruling, page)| (key, ruling, page.by)))
    }

    /// The pages that are compared and passed on.
    pub fn bucket(&self, bucket: u8) -> impl Iterator<Item = (u64, &BanPage)> {
        let pages = self.pages.range((bucket, 0)..=(bucket, u64::MAX)).map(|(&(_, id), (page, _))| (id, page));
        pages.filter(|(_, page)| self.passes_on(page))
    }

    /// With their ids.
    pub fn every_page(&self) -> impl Iterator<Item = (u64, &BanPage)> {
        self.pages.iter().map(|(&(_, id), (page, _))| (id, page))
    }

    /// Whether it has each ruling of this page, or its signer's later one.
    pub fn has_all_of(&self, page: &BanPage) -> bool {
        page.rulings.iter().all(|&(name, ruling)| self.signed_by(page.by, (name, ruling.kind())) >= Some(ruling))
    }

    /// Zero for an empty bucket.
    pub fn sums(&self) -> Vec<u32> {
        (0..BUCKETS).map(|bucket| self.bucket(bucket).fold(0, |sum, (id, _)| sum ^ (id >> 32) as u32)).collect()
    }

    /// The same at any two peers that know the same. Zero in a world without moderation.
    pub fn digest(&self) -> u64 {
        (0..BUCKETS).flat_map(|bucket| self.bucket(bucket)).fold(0, |digest, (id, _)| digest ^ id)
    }

    /// Returns those that are new. It stops at a forgery, so a sender's signatures are checked in vain only once.
    pub fn merge(&mut self, world: &World, pages: Vec<BanPage>) -> Vec<BanPage> {
        let mut news = Vec::new();
        for page in pages {
            let id = id_of(&page);
            let has_room = page.rulings.len() <= PAGE && self.pages_by.get(&page.by).is_none_or(|&it| it <= MAX_PAGES);
            let is_wanted = has_room && !self.pages.contains_key(&place(id));
            let Some(founder) = self.authority_of(world, page.by).filter(|_| is_wanted) else { continue };
            if !is_genuine(world, founder, &page) {
                break;
            }
            news.extend(self.insert(id, page.clone()).then_some(page));
        }
        news
    }

    fn insert(&mut self, id: u64, page: BanPage) -> bool {
        let mut counting = 0;
        for (subject, ruling) in by_subject(page.rulings.iter().copied()) {
            let (subject, new) = ((subject, prefix(page.by)), (ruling, page.serial, id));
            if self.rulings.get(&subject).is_none_or(|known| *known < new) {
                counting += 1;
                if ruling.until == Ruling::UNDO_OF_BANS {
                    self.called_stolen.insert((subject.0.0, page.by));
                }
                self.rulings.insert(subject, new).inspect(|&(.., earlier)| self.discount(earlier));
            }
        }
        if counting > 0 {
            *self.pages_by.entry(page.by).or_default() += 1;
            self.unstored |= 1 << place(id).0;
            self.pages.insert(place(id), (page, counting));
        }
        counting > 0
    }

    /// One ruling of this page no longer counts.
    fn discount(&mut self, id: u64) {
        let (page, counting) = self.pages.get_mut(&place(id)).expect("a ruling keeps its page");
        *counting -= 1;
        if *counting == 0 {
            self.pages_by.entry(page.by).and_modify(|pages| *pages -= 1);
            self.unstored |= 1 << place(id).0;
            self.pages.remove(&place(id));
        }
    }

    pub fn prepare(&mut self, pages: Vec<BanPage>) {
        (self.prepared, self.is_prepared_unstored) = (pages, true);
    }

    /// Pages that have yet to be merged. `None` if `signer` may not ban, or has no room for so many.
    pub fn sign(&self, world: &World, signer: &Identity, rulings: Vec<(KeyPrefix, Ruling)>) -> Option<Vec<BanPage>> {
        self.sign_under(world, self.authority_of(world, signer.id())?, signer, rulings)
    }

    /// The same for one who may have yet to take office, in the world that the key `founder` founded.
    pub fn sign_under(
        &self,
        world: &World,
        founder: PeerId,
        signer: &Identity,
        rulings: Vec<(KeyPrefix, Ruling)>,
    ) -> Option<Vec<BanPage>> {
        let by = signer.id();
        let own = || self.pages.values().map(|(page, _)| page).filter(|page| page.by == by);
        let serial = own().map(|page| page.serial.saturating_add(1)).max().unwrap_or(0);
        let unfinished = own().filter(|page| page.rulings.len() < PAGE).flat_map(|page| &page.rulings);
        let copied = unfinished.map(|&(key, it)| (key, self.rulings[&((key, it.kind()), prefix(by))].0));
        let all = standing::in_pairs(&by_subject(copied.chain(rulings)));
        (own().count() + all.len().div_ceil(PAGE) <= MAX_PAGES).then_some(())?;
        let page = |rulings: &[_]| {
            let signature = signer.sign(SIGNED_PAGE, &signed_form(world, founder, (serial, rulings))?);
            Some(BanPage { serial, rulings: rulings.to_vec(), by, signature })
        };
        all.chunks(PAGE).map(page).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::family::{Family, identity};
    use super::*;

    impl Bans {
        fn rule(&mut self, family: &Family, by: u32, key: u32, until: u32) -> Vec<BanPage> {
            let ruling = self.next_ruling(prefix(identity(key).id()), until);
            self.merge(&family.0, self.sign(&family.0, &identity(by), vec![ruling]).unwrap())
        }

        fn appoint(&mut self, keys: &[u32]) {
            let (founder, moderators) = (identity(0).id(), keys.iter().map(|&it| identity(it).id()).collect());
            self.set_staff(Staff { first_key: founder, is_first_key_stolen: false, founder, moderators });
        }
    }

    #[test]
    fn a_ban_takes_a_key_wherever_it_is_and_all_below_it_until_it_ends() {
        let (family, mut bans) = (Family::new(), Bans::default());
        bans.appoint(&[7]);
        [2, 0, 7].into_iter().for_each(|key| _ = bans.rule(&family, 7, key, 100));
        let lines: [&[u32]; 7] = [&[1, 2], &[5, 2], &[1, 2, 3], &[1], &[1, 4], &[], &[2, 7, 8]];
        let banned = |bans: &Bans| lines.map(|it| bans.ban_of(&family.line(it)).is_some());
        assert_eq!(banned(&bans), [true, true, true, false, false, false, false]);
        bans.date = 100;
        assert_eq!(banned(&bans), [false; 7]);
    }

    #[test]
    fn only_the_founder_and_its_present_moderators_are_heeded() {
        let (family, mut bans) = (Family::new(), Bans::default());
        bans.appoint(&[7]);
        let page = bans.rule(&family, 7, 2, u32::MAX).remove(0);
        bans.appoint(&[]);
        bans.drop_outgoing();
        let forged = BanPage { by: identity(0).id(), ..page.clone() };
        assert!(bans.merge(&family.0, vec![page, forged]).is_empty() && bans.is_empty());
    }

    /// Moderator 7 has banned a key, and is dismissed by a founder who signs nothing with that, as in protocol 22.
    fn after_an_unsigned_undo(family: &Family) -> Bans {
        let mut bans = Bans::default();
        bans.appoint(&[7]);
        bans.rule(family, 7, 2, u32::MAX);
        bans.appoint(&[]);
        bans
    }

    /// The founder's tally comes, and the ruling on `key` that it counts does not.
    fn hear_of_a_copy(bans: &mut Bans, family: &Family, key: u32) {
        let copy = bans.next_ruling(prefix(identity(key).id()), u32::MAX);
        let tally = bans.with_tally(identity(0).id(), vec![copy]).split_off(1);
        bans.merge(&family.0, bans.sign(&family.0, &identity(0), tally).unwrap());
    }

    #[test]
    fn what_a_founder_of_protocol_22_undid_does_not_return_with_its_signer() {
        let family = Family::new();
        let mut running = after_an_unsigned_undo(&family);
        let records = running.take_records();
        let mut restarted = Bans::load(&family.0, &records);
        running.appoint(&[7]);
        restarted.appoint(&[7]);
        // Of the appointment, this one had stored only the staff.
        let crashed = Bans::load(&family.0, &Vec::from_iter(records.into_iter().chain(running.record_of_staff())));
        assert_eq!([running, restarted, crashed].map(|it| it.is_empty()), [true; 3]);
    }

    #[test]
    fn a_ban_whose_copy_is_on_its_way_holds_when_its_signer_returns() {
        let family = Family::new();
        let mut bans = after_an_unsigned_undo(&family);
        hear_of_a_copy(&mut bans, &family, 2);
        bans.appoint(&[7]);
        assert!(bans.ban_of(&family.line(&[2])).is_some());
    }

    #[test]
    fn pages_come_to_the_same_in_any_order_even_those_of_a_signer_who_has_lost_its_disk() {
        let (family, mut first, mut emptied) = (Family::new(), Bans::default(), Bans::default());
        first.appoint(&[7]);
        let mut rng = wire::Rng::with_seed(1);
        let mut rule = |_| first.rule(&family, 7 * rng.u32(..2), rng.u32(10..150), rng.u32(..2) * u32::MAX);
        let mut pages = Vec::from_iter((0..300).flat_map(&mut rule).chain(emptied.rule(&family, 0, 2, u32::MAX)));
        let expected = BTreeMap::from_iter(first.all().chain(emptied.all()).map(|(key, ruling, _)| (key, ruling)));
        let digests = [(); 3].map(|()| {
            let mut bans = Bans::default();
            bans.appoint(&[7]);
            rng.shuffle(&mut pages);
            bans.merge(&family.0, pages.clone());
            assert_eq!(BTreeMap::from_iter(bans.all().map(|(key, ruling, _)| (key, ruling))), expected);
            assert!(bans.pages.len() < 10);
            bans.digest()
        });
        assert_eq!(digests, [digests[0]; 3]);
    }

    #[test]
    fn a_hundred_thousand_are_stored_in_two_megabytes_and_one_more_rewrites_little() {
        let (family, mut bans) = (Family::new(), Bans { date: 1_800_000_000, ..Bans::default() });
        let rulings = (0..100_000u64).map(|key| bans.next_ruling(key.to_be_bytes(), u32::MAX)).collect();
        bans.merge(&family.0, bans.sign(&family.0, &identity(0), rulings).unwrap());
        let bytes = |records: &[(Key, Bytes)]| records.iter().map(|(_, it)| it.len()).sum::<usize>();
        let records = bans.take_records();
        assert!(bytes(&records) < 2 << 20);
        assert_eq!(Bans::load(&family.0, &records).all().count(), 100_000);
        bans.rule(&family, 0, 2, u32::MAX);
        assert!(bytes(&bans.take_records()) < 64 << 10);
    }
}
