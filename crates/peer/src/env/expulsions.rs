//! The expulsions that a peer knows of. They form a set that only grows, so any two peers can merge theirs, in any order
//! and without a clock. Each is signed, so it does not matter who passes one on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Branch, Chain, Hash, Identity, Lineage, Map, PeerId, Signature, World, encode, encoded_len};

const PURPOSE: &str = "driftmoor expulsion";
/// The same, by a signer who knew of no other guest of the invite, and could not ask its cell.
const PURPOSE_TO_REVIEW: &str = "driftmoor expulsion to review";
/// Every peer keeps them all. Beyond this, the branch that has signed the most loses one.
const MAX_EXPULSIONS: usize = 1024;
/// In bytes. One with a long lineage counts for as many as it fills.
const SHARE: usize = 1000;

/// As it is sent and stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Expulsion {
    maker: Chain,
    /// The key of one of that peer's invites.
    invite: PeerId,
    /// One who came by it, or else all of them.
    guest: Option<PeerId>,
    /// The maker, or anybody above it.
    by: PeerId,
    signature: Signature,
}

type Target = (Branch, Option<PeerId>);

/// Names an expulsion by whom it expels, and by how far below the founder its signer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ExpulsionId([u8; 16]);

impl ExpulsionId {
    fn of(target: Target, depth: usize) -> Self {
        Self(Hash::of(&encode(&(target, depth))).0.as_chunks().0[0])
    }
}

/// Its part of a [filter](Expulsions::filter).
fn bits_of(target: &Target) -> u64 {
    Hash::of(&encode(target)).0[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
}

/// Each expulsion that would take this peer.
fn targets_of(lineage: &Lineage) -> impl Iterator<Item = Target> {
    let links = lineage.ancestry().filter_map(|it| Some((it.branch()?, it.peer())));
    links.flat_map(|(branch, guest)| [(branch, None), (branch, Some(guest))])
}

struct Verified {
    id: ExpulsionId,
    maker: Lineage,
    /// The branches that its signer is in, from the founder down.
    signer: Vec<Branch>,
    weight: usize,
    is_to_review: bool,
    signed: Expulsion,
}

#[derive(Default)]
pub(crate) struct Expulsions {
    all: BTreeMap<Target, Verified>,
    digest: Option<Hash>,
}

impl Expulsion {
    /// It counts only if `by` is in the maker's lineage.
    pub fn sign(by: &Identity, maker: &Lineage, invite: PeerId, guest: Option<PeerId>) -> Self {
        Self::sign_for(PURPOSE, by, maker, invite, guest)
    }

    /// Of one guest, whose whole invite is to follow unless its cell has recorded another. The signature keeps that
    /// intention, so it outlasts the signer's disk, and nobody else can add it.
    pub fn sign_to_review(by: &Identity, maker: &Lineage, invite: PeerId, guest: PeerId) -> Self {
        Self::sign_for(PURPOSE_TO_REVIEW, by, maker, invite, Some(guest))
    }

    fn sign_for(purpose: &str, by: &Identity, maker: &Lineage, invite: PeerId, guest: Option<PeerId>) -> Self {
        let signature = by.sign(purpose, &encode(&(maker.branch_of(invite), guest)));
        Self { maker: maker.chain(), invite, guest, by: by.id(), signature }
    }

    fn verify(&self, world: &World) -> Option<(Target, Verified)> {
        let Self { invite, guest, by, signature, .. } = *self;
        let maker = self.maker.verify(world)?;
        let target = (maker.branch_of(invite), guest);
        let signer = maker.ancestry().filter(|lineage| lineage.peer() == by).last()?;
        let mut signer: Vec<_> = signer.branches().collect();
        signer.reverse();
        let id = ExpulsionId::of(target, signer.len());
        let purpose =
            [PURPOSE, PURPOSE_TO_REVIEW].into_iter().find(|it| by.signed(it, &encode(&target), &signature))?;
        let (weight, is_to_review) = (encoded_len(self).max(SHARE), purpose == PURPOSE_TO_REVIEW);
        Some((target, Verified { id, maker, signer, weight, is_to_review, signed: self.clone() }))
    }
}

impl Expulsions {
    /// Who expelled this peer, or somebody above it.
    pub fn expeller(&self, lineage: &Lineage) -> Option<PeerId> {
        self.digest?;
        self.highest_signer(targets_of(lineage))
    }

    pub fn expeller_of_guest(&self, maker: &Lineage, branch: Branch, guest: PeerId) -> Option<PeerId> {
        self.highest_signer(targets_of(maker).chain([(branch, None), (branch, Some(guest))]))
    }

    /// Nobody below that one can push its expulsion out.
    fn highest_signer(&self, targets: impl Iterator<Item = Target>) -> Option<PeerId> {
        targets.filter_map(|target| self.all.get(&target)).min_by_key(|it| it.signer.len()).map(|it| it.signed.by)
    }

    /// Whether anybody who came by this invite has been expelled. It admits no more then, since that peer has its code.
    pub fn closes(&self, branch: Branch) -> bool {
        self.all.range((branch, None)..).next().is_some_and(|((first, _), _)| *first == branch)
    }

    /// The maker, the invite's key and the guest of each that `signer` has signed to review.
    pub fn to_review(&self, signer: PeerId) -> impl Iterator<Item = (&Lineage, PeerId, PeerId)> {
        let own = self.all.values().filter(move |it| it.is_to_review && it.signed.by == signer);
        own.filter_map(|it| Some((&it.maker, it.signed.invite, it.signed.guest?)))
    }

    /// The same at any two peers that know the same. `None` in a world where nobody has been expelled.
    pub fn digest(&self) -> Option<Hash> {
        self.digest
    }

    /// A Bloom filter, short enough for an invite. With ten in it, it takes one in twenty others for its own.
    pub fn filter(&self) -> u64 {
        self.all.keys().fold(0, |bits, target| bits | bits_of(target))
    }

    /// Whether whoever made `filter` may have known this lineage to be expelled.
    pub fn may_be_in(filter: u64, lineage: &Lineage) -> bool {
        targets_of(lineage).map(|target| bits_of(&target)).any(|bits| filter & bits == bits)
    }

    pub fn ids(&self) -> Vec<ExpulsionId> {
        let mut ids: Vec<_> = self.all.values().map(|it| it.id).collect();
        ids.sort_unstable();
        ids
    }

    /// Those of the branches that have signed least come first, so that a flood holds up only itself.
    pub fn in_turn(&self) -> impl Iterator<Item = (ExpulsionId, &Expulsion)> {
        self.ranked().into_iter().map(|target| &self.all[&target]).map(|it| (it.id, &it.signed))
    }

    /// `known` is in order.
    pub fn except(&self, known: &[ExpulsionId]) -> impl Iterator<Item = Expulsion> {
        self.in_turn().filter(|(id, _)| known.binary_search(id).is_err()).map(|(_, it)| it.clone())
    }

    /// Returns those that are new. It stops at a forgery, so a sender's signatures are checked in vain only once.
    pub fn merge(&mut self, world: &World, expulsions: &[Expulsion]) -> Vec<Expulsion> {
        let before = self.ids();
        for (target, verified) in expulsions.iter().map_while(|expulsion| expulsion.verify(world)) {
            if self.all.get(&target).is_none_or(|known| verified.signer.len() < known.signer.len()) {
                self.all.insert(target, verified);
            }
        }
        // An expulsion inside a branch that has been expelled says nothing more. But a signer can push out its own, so
        // it must not stand in for that of anybody above it.
        self.digest = self.digest.or((!self.all.is_empty()).then_some(Hash([0; 32])));
        let is_moot = |(branch, guest): &Target, it: &Verified| {
            let wider = targets_of(&it.maker).chain(guest.map(|_| (*branch, None)));
            wider.filter_map(|target| self.all.get(&target)).any(|wider| wider.signer.len() <= it.signer.len())
        };
        let moot: Vec<_> = self.all.iter().filter(|(target, it)| is_moot(target, it)).map(|(it, _)| *it).collect();
        moot.iter().for_each(|target| _ = self.all.remove(target));
        while self.all.values().map(|it| it.weight).sum::<usize>() > MAX_EXPULSIONS * SHARE {
            self.ranked().pop().inspect(|target| _ = self.all.remove(target));
        }
        self.digest = self.digest.map(|_| Hash::of(&encode(&self.ids())));
        self.except(&before).collect()
    }

    /// By how much has been signed in each branch that the signer is in, from the founder down, and then by the signer.
    /// The last is the one to drop. So a peer that signs without end, with any number of keys, pushes out only its own.
    fn ranked(&self) -> Vec<Target> {
        let (mut of_branch, mut of_signer) = (Map::<Branch, usize>::default(), Map::<_, usize>::default());
        for it in self.all.values() {
            it.signer.iter().for_each(|branch| *of_branch.entry(*branch).or_default() += it.weight);
            *of_signer.entry(it.signed.by).or_default() += it.weight;
        }
        let mut targets: Vec<_> = self.all.keys().copied().collect();
        targets.sort_by_cached_key(|target| {
            let Verified { signer, signed, .. } = &self.all[target];
            Vec::from_iter(signer.iter().map(|branch| of_branch[branch]).chain([of_signer[&signed.by]]))
        });
        targets
    }
}

#[cfg(test)]
mod tests {
    use wire::Admission;

    use super::*;

    struct Family(World);

    fn identity(number: u32) -> Identity {
        Identity::from_secret(Hash::of(&number.to_le_bytes()).0)
    }

    impl Family {
        fn new() -> Self {
            Self(World { admission: Admission::Relaxed, ..World::new([7; 32], 0, 1) }.founded_by(identity(0).id()))
        }

        /// The founder invites the first, who invites the next. Each peer has made one invite.
        fn line(&self, peers: &[u32]) -> Lineage {
            let founder = (0, Lineage::of_founder(&self.0, identity(0).id()).unwrap());
            let invite = |(maker, lineage): (u32, Lineage), &guest: &u32| {
                let key = identity(1000 + maker);
                let grant = lineage.grant(&identity(maker), key.id());
                (guest, lineage.admit(&self.0, grant, &key, identity(guest).id()).unwrap())
            };
            peers.iter().fold(founder, invite).1
        }

        fn expel(&self, by: u32, peers: &[u32]) -> Expulsion {
            let guest = self.line(peers);
            Expulsion::sign(&identity(by), guest.inviter().unwrap(), guest.invite_key().unwrap(), Some(guest.peer()))
        }
    }

    #[test]
    fn only_somebody_above_can_expel_and_it_takes_all_below_and_nobody_beside() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        for by in [2, 3, 4, 9] {
            assert!(set.merge(&family.0, &[family.expel(by, &[1, 2])]).is_empty(), "by {by}");
        }
        let forged = Expulsion { by: identity(0).id(), ..family.expel(9, &[1, 2]) };
        let widened = Expulsion { guest: None, ..family.expel(0, &[1, 2]) };
        assert!(set.merge(&family.0, &[forged]).is_empty() && set.merge(&family.0, &[widened]).is_empty());
        assert_eq!(set.digest(), None);

        assert_eq!(set.merge(&family.0, &[family.expel(0, &[1, 2])]).len(), 1);
        let is_out = |peers: &[u32]| set.expeller(&family.line(peers)).is_some();
        assert!(is_out(&[1, 2]) && is_out(&[1, 2, 3, 4]) && !is_out(&[1]) && !is_out(&[1, 4]) && !is_out(&[]));
    }

    #[test]
    fn a_filter_has_the_expelled_and_all_below_them() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let whole_invite = Expulsion::sign(&identity(0), &family.line(&[5]), identity(1005).id(), None);
        set.merge(&family.0, &[family.expel(0, &[1, 2]), whole_invite]);
        let is_in = |peers: &[u32]| Expulsions::may_be_in(set.filter(), &family.line(peers));
        assert!(is_in(&[1, 2]) && is_in(&[1, 2, 3]) && is_in(&[5, 6]) && !is_in(&[1, 4]) && !is_in(&[5]));
    }

    #[test]
    fn the_order_in_which_expulsions_come_makes_no_difference() {
        let family = Family::new();
        let all =
            [family.expel(2, &[1, 2, 3]), family.expel(1, &[1, 2]), family.expel(0, &[1, 2]), family.expel(0, &[5])];
        let digests = [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]].map(|order| {
            let mut set = Expulsions::default();
            order.into_iter().for_each(|at| _ = set.merge(&family.0, &all[at..=at]));
            assert_eq!(set.ids().len(), 2);
            set.digest()
        });
        assert!(digests.iter().all(|digest| *digest == digests[0]));
    }

    #[test]
    fn a_peer_that_signs_without_end_pushes_out_nobody_elses_and_goes_with_all_of_its_own() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        set.merge(&family.0, &[family.expel(0, &[6]), family.expel(1, &[1, 7])]);
        let (spammer, key) = (family.line(&[1, 2]), identity(2));
        let spam = (0..MAX_EXPULSIONS as u32 + 20).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
        set.merge(&family.0, &spam.collect::<Vec<_>>());
        assert_eq!(set.ids().len(), MAX_EXPULSIONS);
        assert!([&[6][..], &[1, 7]].iter().all(|peers| set.expeller(&family.line(peers)).is_some()));
        set.merge(&family.0, &[family.expel(1, &[1, 2])]);
        assert_eq!(set.ids().len(), 3);
    }

    #[test]
    fn a_guest_of_a_shared_invite_does_not_push_out_what_a_fellow_guest_signed() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let guests = Vec::from_iter(10..30);
        set.merge(&family.0, &Vec::from_iter(guests.iter().map(|&guest| family.expel(1, &[1, guest]))));
        let (spammer, key) = (family.line(&[2]), identity(2));
        let spam = (0..2 * MAX_EXPULSIONS as u32).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
        set.merge(&family.0, &Vec::from_iter(spam));
        assert!(guests.iter().all(|&guest| set.expeller(&family.line(&[1, guest])).is_some()));
    }

    #[test]
    fn a_guest_cannot_undo_an_expulsion_by_covering_it_and_then_pushing_out_its_own() {
        let family = Family::new();
        let (guest, key) = (family.line(&[1]), identity(1));
        let covers = [family.expel(1, &[1, 2]), Expulsion::sign(&key, &guest, identity(1001).id(), None)];
        let spam =
            (0..MAX_EXPULSIONS as u32 + 20).map(|n| Expulsion::sign(&key, &guest, identity(5000 + n).id(), None));
        let spam = Vec::from_iter(spam);
        for (expelled, is_first) in [(&[1, 2][..], true), (&[1, 2], false), (&[1, 2, 3], true), (&[1, 2, 3], false)] {
            let (mut set, mut others) = (Expulsions::default(), Expulsions::default());
            let founders = [family.expel(0, expelled)];
            set.merge(&family.0, if is_first { &founders } else { &covers });
            others.merge(&family.0, if is_first { &covers } else { &founders });
            set.merge(&family.0, &Vec::from_iter(others.except(&set.ids())));
            set.merge(&family.0, &spam);
            assert!(set.all.values().any(|it| it.signed.by == identity(0).id()), "{expelled:?}, first: {is_first}");
            assert!(set.expeller(&family.line(expelled)).is_some());
        }
    }

    #[test]
    fn long_lineages_take_no_more_room_and_are_passed_on_last() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let (spammer, key) = (family.line(&Vec::from_iter(1..60)), identity(59));
        let spam = (0..100).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
        set.merge(&family.0, &Vec::from_iter(spam.chain([family.expel(1, &[1, 70])])));
        let kept = Vec::from_iter(set.except(&[]));
        assert!(encoded_len(&kept) < 1 << 20 && kept[0].by == identity(1).id());
    }
}
