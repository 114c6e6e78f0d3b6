//! The expulsions that a peer knows of. They form a set that only grows, so any two peers can merge theirs, in any order
//! and without a clock. Each is signed, so it does not matter who passes one on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Branch, Hash, Identity, Lineage, Map, PeerId, World, encode, encoded_len};

use super::tree::{StoredTree, Tree};
use crate::message::{Expulsion, ExpulsionId};

/// Every peer keeps them all. Beyond this, the branch that has signed the most loses one.
const MAX_EXPULSIONS: usize = 1024;
/// In the lineages of their makers, each counted once. With this many the set fills 1 MB.
const MAX_LINKS: usize = 4500;
/// In bytes. One that is longer takes the turns of as many as it fills.
const SHARE: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredExpulsions {
    makers: StoredTree,
    all: Vec<Expulsion<usize>>,
}

/// An invite, and one who came by it or else all.
type Target = (Branch, Option<PeerId>);
/// Whom an expulsion takes, and if that is more than the guest whom it names, that guest and why.
type Key = (Target, Option<(PeerId, Scope)>);

/// What an expulsion of a guest does to the other keys of its invite. Only the signature says which, so that it outlasts
/// the signer's disk, and nobody else can change it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Scope {
    /// Nothing.
    Named,
    /// Nothing yet. The signer takes them too, unless the invite's cell has recorded another guest.
    ToReview,
    /// The same, but they are refused until the signer has asked that cell.
    Suspending,
    /// They go with it.
    WithInvite,
}

impl Scope {
    const ALL: [Self; 4] = [Self::Named, Self::WithInvite, Self::ToReview, Self::Suspending];

    fn purpose(self) -> &'static str {
        match self {
            Self::Named => "driftmoor expulsion",
            Self::ToReview => "driftmoor expulsion to review",
            Self::Suspending => "driftmoor expulsion that suspends its invite",
            Self::WithInvite => "driftmoor expulsion with its invite",
        }
    }
}

impl ExpulsionId {
    fn of(key: Key, depth: usize) -> Self {
        Self(Hash::of(&encode(&(key, depth))).0.as_chunks().0[0])
    }
}

/// Its part of a [filter](Expulsions::filter).
fn bits_of(target: &Target) -> u64 {
    Hash::of(&encode(target)).0[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
}

fn filter_of<'a>(expulsions: impl Iterator<Item = &'a Verified>) -> u64 {
    expulsions.fold(0, |bits, it| bits | bits_of(&it.named))
}

fn is_in(filter: u64, target: &Target) -> bool {
    bits_of(target) & !filter == 0
}

/// The two that would take this peer itself.
fn own_targets_of(lineage: &Lineage) -> impl Iterator<Item = Target> {
    lineage.branch().into_iter().flat_map(|branch| [(branch, None), (branch, Some(lineage.peer()))])
}

/// Each expulsion that would take this peer.
fn targets_of(lineage: &Lineage) -> impl Iterator<Item = Target> {
    lineage.ancestry().flat_map(own_targets_of)
}

struct Verified {
    id: ExpulsionId,
    signer: Lineage,
    /// The signer's.
    depth: usize,
    /// What it costs to pass on, in bytes.
    weight: usize,
    scope: Scope,
    named: Target,
    signed: Expulsion<Lineage>,
}

#[derive(Default)]
pub(crate) struct Expulsions {
    all: BTreeMap<Key, Verified>,
    /// In the order in which they are passed on.
    turns: Vec<Key>,
    digest: Option<Hash>,
    /// A key that has been stolen, and whose expulsions no longer count.
    disowned: Option<PeerId>,
    /// Those that say nothing more than one of the world's first key. They are stored, and count again if that is disowned.
    covered: BTreeMap<Key, Verified>,
}

impl<Maker> Expulsion<Maker> {
    fn with<Other>(&self, maker: Other) -> Expulsion<Other> {
        Expulsion { maker, invite: self.invite, guest: self.guest, by: self.by, signature: self.signature }
    }
}

impl Expulsion {
    /// It counts only if `by` is in the maker's lineage.
    pub fn sign(by: &Identity, maker: &Lineage, invite: PeerId, guest: Option<PeerId>) -> Self {
        Self::sign_with(Scope::Named, by, maker, invite, guest)
    }

    pub fn sign_with(scope: Scope, by: &Identity, maker: &Lineage, invite: PeerId, guest: Option<PeerId>) -> Self {
        let signature = by.sign(scope.purpose(), &encode(&(maker.branch_of(invite), guest)));
        Self { maker: maker.chain(), invite, guest, by: by.id(), signature }
    }

    fn verify(&self, world: &World) -> Option<(Key, Verified)> {
        let Self { invite, guest, by, signature, .. } = *self;
        let maker = self.maker.verify(world)?;
        let named @ (branch, _) = (maker.branch_of(invite), guest);
        let signer = maker.ancestry().filter(|lineage| lineage.peer() == by).last()?.clone();
        let scope = Scope::ALL.into_iter().find(|it| by.signed(it.purpose(), &encode(&named), &signature))?;
        let key = match scope {
            Scope::Named | Scope::ToReview => (named, None),
            Scope::Suspending | Scope::WithInvite => ((branch, None), Some((guest?, scope))),
        };
        let (depth, weight) = (signer.depth(), encoded_len(self).max(SHARE));
        let id = ExpulsionId::of(key, depth);
        Some((key, Verified { id, signer, depth, weight, scope, named, signed: self.with(maker) }))
    }
}

impl Expulsions {
    pub fn load(world: &World, stored: StoredExpulsions) -> Self {
        let mut set = Self::default();
        set.merge_stored(world, &stored);
        set
    }

    pub fn merge_stored(&mut self, world: &World, stored: &StoredExpulsions) {
        let whole = |it: &Expulsion<usize>| Some(it.with(stored.makers.chain(it.maker)?));
        self.merge(world, &Vec::from_iter(stored.all.iter().filter_map(whole)));
    }

    pub fn stored(&self) -> StoredExpulsions {
        let mut tree = Tree::default();
        let kept = self.all.values().chain(self.covered.values());
        let all = kept.map(|it| it.signed.with(tree.add(&it.signed.maker))).collect();
        StoredExpulsions { makers: tree.stored(), all }
    }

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
        targets.flat_map(|target| self.taking(target)).min_by_key(|it| it.depth).map(|it| it.signed.by)
    }

    fn taking(&self, target: Target) -> impl Iterator<Item = &Verified> {
        self.all.range((target, None)..).take_while(move |((it, _), _)| *it == target).map(|(_, it)| it)
    }

    /// If this lineage is refused only until a maker's home cell has answered, that maker.
    pub fn suspended_under(&self, lineage: &Lineage) -> Option<PeerId> {
        let taking = || targets_of(lineage).flat_map(|target| self.taking(target));
        let may_spare = |it: &Verified| it.scope == Scope::Suspending && targets_of(lineage).all(|own| own != it.named);
        taking().next().filter(|_| taking().all(may_spare)).map(|it| it.signed.maker.peer())
    }

    /// Whether anybody who came by this invite has been expelled. It admits no more then, since that peer has its code.
    pub fn closes(&self, branch: Branch) -> bool {
        self.all.range(((branch, None), None)..).next().is_some_and(|(_, it)| it.named.0 == branch)
    }

    /// An expulsion that keeps `key` from coming in by an invite: one that names it, that is not in the invite's
    /// [`filter`](Self::filter), and whose signer is the invite's maker or above. With no `maker`, any signer counts.
    pub fn unpardoned(&self, key: PeerId, filter: u64, maker: Option<&Lineage>) -> Option<Expulsion> {
        let mut own = self.all.values().filter(|it| it.signed.guest == Some(key) && !is_in(filter, &it.named));
        let found = own.find(|it| maker.is_none_or(|maker| maker.passes_through(it.signed.by)))?;
        Some(found.signed.with(found.signed.maker.chain()))
    }

    /// Whether an invite from before `signer` expelled this guest may pass for a later one, by a false hit in its filter.
    pub fn could_be_mistaken(&self, signer: PeerId, branch: Branch, guest: PeerId) -> bool {
        let named = (branch, Some(guest));
        is_in(filter_of(self.all.values().filter(|it| (it.named, it.signed.by) != (named, signer))), &named)
    }

    /// The maker, the invite's key, the guest and the scope of each that `signer` has yet to ask a cell about.
    pub fn to_review(&self, signer: PeerId) -> impl Iterator<Item = (&Lineage, PeerId, PeerId, Scope)> {
        let is_open = |it: &Verified| matches!(it.scope, Scope::ToReview | Scope::Suspending);
        let own = self.all.values().filter(move |it| is_open(it) && it.signed.by == signer);
        own.filter_map(|it| Some((&it.signed.maker, it.signed.invite, it.signed.guest?, it.scope)))
    }

    /// The same at any two peers that know the same. `None` in a world where nobody has been expelled.
    pub fn digest(&self) -> Option<Hash> {
        self.digest
    }

    /// A Bloom filter, short enough for an invite. With ten in it, it takes one in twenty others for its own.
    pub fn filter(&self) -> u64 {
        filter_of(self.all.values())
    }

    /// Whether whoever made `filter` may have known this lineage to be expelled.
    pub fn may_be_in(filter: u64, lineage: &Lineage) -> bool {
        targets_of(lineage).any(|target| is_in(filter, &target))
    }

    pub fn ids(&self) -> Vec<ExpulsionId> {
        let mut ids: Vec<_> = self.all.values().map(|it| it.id).collect();
        ids.sort_unstable();
        ids
    }

    /// Those of the branches that have signed least come first, so that a flood holds up only itself.
    pub fn in_turn(&self, is_wanted: impl Fn(&ExpulsionId) -> bool) -> impl Iterator<Item = (ExpulsionId, Expulsion)> {
        let wanted = self.turns.iter().map(|key| &self.all[key]).filter(move |it| is_wanted(&it.id));
        wanted.map(|it| (it.id, it.signed.with(it.signed.maker.chain())))
    }

    /// `known` is in order.
    pub fn except(&self, known: &[ExpulsionId]) -> impl Iterator<Item = Expulsion> {
        self.in_turn(|id| known.binary_search(id).is_err()).map(|(_, it)| it)
    }

    /// Returns those that are new. It stops at a forgery, so a sender's signatures are checked in vain only once.
    pub fn merge(&mut self, world: &World, expulsions: &[Expulsion]) -> Vec<Expulsion> {
        let before = self.ids();
        let has_changed = self.add(expulsions.iter().map_while(|expulsion| expulsion.verify(world)));
        if has_changed { self.except(&before).collect() } else { Vec::new() }
    }

    /// Returns whether the set may have changed.
    fn add(&mut self, expulsions: impl IntoIterator<Item = (Key, Verified)>) -> bool {
        let (disowned, mut has_changed, mut spare) = (self.disowned, false, Vec::new());
        for (key, verified) in expulsions.into_iter().filter(|(_, it)| Some(it.signed.by) != disowned) {
            if self.all.get(&key).is_none_or(|known| verified.depth < known.depth) {
                spare.extend(self.all.insert(key, verified).map(|replaced| (key, replaced)));
                has_changed = true;
            } else {
                spare.push((key, verified));
            }
        }
        if has_changed {
            spare.extend(self.take_the_moot());
            while let Some(key) = self.one_too_many() {
                self.all.remove(&key);
            }
            self.index();
        }
        spare.retain(|(_, it)| it.depth > 0 && self.is_covered_by_first_key(it));
        if !spare.is_empty() {
            // They are kept as they would be without that key, and within the same bounds.
            let mut covered = Self { all: std::mem::take(&mut self.covered), ..Self::default() };
            covered.add(spare);
            self.covered = covered.all;
        }
        has_changed
    }

    fn is_covered_by_first_key(&self, it: &Verified) -> bool {
        let targets = targets_of(&it.signed.maker).chain([(it.named.0, None), it.named]);
        targets.flat_map(|target| self.taking(target)).any(|other| other.depth == 0)
    }

    pub fn disown(&mut self, signer: PeerId) {
        self.disowned = Some(signer);
        self.all.retain(|_, it| it.signed.by != signer);
        let covered = std::mem::take(&mut self.covered);
        self.add(covered);
        self.index();
    }

    fn index(&mut self) {
        self.turns = self.ranked(Vec::from_iter(self.all.values().map(|it| it.weight)));
        self.digest = (!self.all.is_empty()).then(|| Hash::of(&encode(&self.ids())));
    }

    /// With the place of each expulsion's maker.
    fn makers(&self) -> (Tree, Vec<usize>) {
        let mut tree = Tree::default();
        let places = Vec::from_iter(self.all.values().map(|it| tree.add(&it.signed.maker)));
        (tree, places)
    }

    /// An expulsion of an invite inside a branch that has been expelled says nothing more. One that names a key also bars it
    /// from other invites, so it stays until its signer is out, or it has been reviewed. But a signer can push out its own,
    /// so none stands in for that of anybody above its signer.
    fn take_the_moot(&mut self) -> Vec<(Key, Verified)> {
        let (tree, places) = self.makers();
        let lasting = |target| self.taking(target).filter(|it| it.scope != Scope::Suspending);
        let highest_signer = |it| own_targets_of(it).flat_map(lasting).map(|it| it.depth).min();
        let expelled = Vec::from_iter(tree.lineages().map(|it| highest_signer(it).map(|by| (it.depth(), by))));
        let is_moot = |((&key, it), place): ((&Key, &Verified), usize)| {
            let mut above = tree.path(place).filter_map(|place| expelled[place]);
            let (branch, Some(_)) = it.named else { return above.any(|(_, by)| by <= it.depth).then_some(key) };
            let mut alike = [(branch, None), it.named].into_iter().flat_map(lasting);
            let settles = |other: &Verified| other.named == it.named && other.id != it.id && other.depth <= it.depth;
            let is_settled = it.scope != Scope::WithInvite && alike.any(settles);
            (is_settled || above.any(|(depth, _)| depth <= it.depth)).then_some(key)
        };
        let moot = Vec::from_iter(self.all.iter().zip(places).filter_map(is_moot));
        moot.iter().filter_map(|key| self.all.remove_entry(key)).collect()
    }

    /// It is of the branch that has most of what there is too much of.
    fn one_too_many(&self) -> Option<Key> {
        if self.all.len() > MAX_EXPULSIONS {
            return self.ranked(vec![1; self.all.len()]).pop();
        }
        let (tree, places) = Some(self.makers()).filter(|(tree, _)| tree.links() > MAX_LINKS)?;
        let users = tree.totals(places.iter().map(|&place| (place, 1)));
        let share_of_links = |&place: &usize| tree.path(place).map(|place| MAX_EXPULSIONS / users[place]).sum();
        self.ranked(places.iter().map(share_of_links).collect()).pop()
    }

    /// By the weight of all that has been signed in each branch that the signer is in, from the founder down, and then by
    /// the signer. So a peer that signs without end, with any number of keys, comes last with its own alone.
    fn ranked(&self, weights: Vec<usize>) -> Vec<Key> {
        let mut tree = Tree::default();
        let places = Vec::from_iter(self.all.values().map(|it| tree.add(&it.signer)));
        let (mut of_branch, mut of_signer) = (Map::<_, usize>::default(), Map::<_, usize>::default());
        for (it, weight) in self.all.values().zip(&weights) {
            *of_signer.entry(it.signed.by).or_default() += weight;
        }
        for (lineage, total) in tree.lineages().zip(tree.totals(places.iter().copied().zip(weights))) {
            *of_branch.entry(lineage.branch()).or_default() += total;
        }
        let of_place = Vec::from_iter(tree.lineages().map(|it| of_branch[&it.branch()]));
        let rank = |((&key, it), place): ((&Key, &Verified), usize)| {
            let upwards = [of_signer[&it.signed.by]].into_iter().chain(tree.path(place).map(|place| of_place[place]));
            let mut rank = Vec::from_iter(upwards);
            rank.reverse();
            (rank, key)
        };
        let mut ranks = Vec::from_iter(self.all.iter().zip(places).map(rank));
        ranks.sort();
        ranks.into_iter().map(|(_, key)| key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::family::{Family, identity};
    use super::*;

    impl Family {
        fn expel(&self, by: u32, peers: &[u32]) -> Expulsion {
            self.expel_with(Scope::Named, by, peers)
        }

        fn expel_with(&self, scope: Scope, by: u32, peers: &[u32]) -> Expulsion {
            let guest = self.line(peers);
            let (maker, invite) = (guest.inviter().unwrap(), guest.invite_key().unwrap());
            Expulsion::sign_with(scope, &identity(by), maker, invite, Some(guest.peer()))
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
    fn a_review_ends_a_suspension_one_way_or_the_other_whichever_comes_first() {
        let (family, guests) = (Family::new(), [[1, 2], [1, 3]]);
        for (review, is_fellow_out) in [(Scope::Named, false), (Scope::WithInvite, true)] {
            let [suspension, review] = [Scope::Suspending, review].map(|scope| [family.expel_with(scope, 0, &[1, 2])]);
            let mut set = Expulsions::default();
            set.merge(&family.0, &suspension);
            assert_eq!(guests.map(|it| set.suspended_under(&family.line(&it))), [None, Some(identity(1).id())]);
            assert_eq!([&review, &suspension].map(|it| set.merge(&family.0, it).len()), [1, 0]);
            let set = Expulsions::load(&family.0, set.stored());
            assert_eq!(guests.map(|it| set.expeller(&family.line(&it)).is_some()), [true, is_fellow_out]);
            assert_eq!((set.ids().len(), set.to_review(identity(0).id()).count()), (1, 0));
        }
    }

    #[test]
    fn a_suspension_is_lifted_by_nobody_below_its_signer_and_takes_no_other_expulsion_with_it() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let suspension = family.expel_with(Scope::Suspending, 0, &[1, 2]);
        set.merge(&family.0, &[suspension, family.expel(1, &[1, 2]), family.expel(3, &[1, 3, 4])]);
        assert!(set.expeller(&family.line(&[1, 3])).is_some());
        set.merge(&family.0, &[family.expel(0, &[1, 2])]);
        assert_eq!([&[1, 3][..], &[1, 3, 4]].map(|it| set.expeller(&family.line(it)).is_some()), [false, true]);
    }

    #[test]
    fn a_key_is_barred_from_the_older_invites_below_its_expeller_and_from_no_other() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let older = set.filter();
        // The second takes a branch that the key was in.
        set.merge(&family.0, &[family.expel_with(Scope::WithInvite, 1, &[1, 2, 3]), family.expel(1, &[1, 2])]);
        let bars = |key, filter, maker: &[u32]| {
            set.unpardoned(identity(key).id(), filter, Some(&family.line(maker))).is_some()
        };
        assert!(bars(3, older, &[1]) && bars(3, older, &[1, 4]));
        assert!(!bars(3, set.filter(), &[1]) && !bars(3, older, &[]) && !bars(3, older, &[5]) && !bars(6, older, &[1]));
    }

    #[test]
    fn the_signer_knows_whenever_an_older_invite_would_pass_for_a_pardon() {
        let (family, mut set, mut mistaken) = (Family::new(), Expulsions::default(), 0);
        for guest in 1..60 {
            let (older, key) = (set.filter(), identity(guest).id());
            let branch = family.line(&[guest]).branch().unwrap();
            let before = set.could_be_mistaken(identity(0).id(), branch, key);
            set.merge(&family.0, &[family.expel(0, &[guest])]);
            let passes = set.unpardoned(key, older, None).is_none();
            assert_eq!([before, set.could_be_mistaken(identity(0).id(), branch, key)], [passes; 2]);
            mistaken += usize::from(passes);
        }
        assert!(mistaken > 0, "the filter has not filled");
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

    /// Each peer of a world of 40,000 was invited by an earlier one, drawn at random.
    #[test]
    fn a_large_world_keeps_as_many_as_a_small_one() {
        let (family, mut rng) = (Family::new(), wire::Rng::with_seed(1));
        let inviters = Vec::from_iter((0..40_000).map(|peer| rng.u32(..peer.max(1))));
        let line = |peer| {
            let mut line = Vec::from_iter(
                std::iter::successors(Some(peer), |&it| Some(inviters[it as usize])).take_while(|&it| it > 0),
            );
            line.reverse();
            line
        };
        // None of them has invited anybody, so no expulsion covers another.
        let guests = (1..40_000).rev().filter(|peer| !inviters.contains(peer)).take(MAX_EXPULSIONS);
        let wide = Vec::from_iter(guests.map(|guest| family.expel(inviters[guest as usize], &line(guest))));
        let (maker, key) = (family.line(&Vec::from_iter(1..64)), identity(63));
        let deep =
            Vec::from_iter((0..MAX_EXPULSIONS as u32).map(|n| Expulsion::sign(&key, &maker, identity(n).id(), None)));
        for all in [wide, deep] {
            let mut set = Expulsions::default();
            set.merge(&family.0, &all);
            assert_eq!(set.ids().len(), MAX_EXPULSIONS);
            let record = encode(&set.stored());
            assert!(record.len() < 1 << 20);
            assert_eq!(Expulsions::load(&family.0, wire::decode(&record).unwrap()).digest(), set.digest());
        }
    }

    #[test]
    fn long_lineages_take_no_more_room_and_are_passed_on_last() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let (spammer, key) = (family.line(&Vec::from_iter(1..60)), identity(59));
        let spam = (0..100).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
        set.merge(&family.0, &Vec::from_iter(spam.chain([family.expel(1, &[1, 70])])));
        let kept = Vec::from_iter(set.except(&[]));
        assert!(encoded_len(&set.stored()) < 1 << 20 && kept[0].by == identity(1).id());
    }

    /// Peer 2 signs for makers whose lineages have only its own in common.
    fn of_separate_lines(family: &Family, count: u32, links: u32) -> Vec<Expulsion> {
        let line = |n: u32| Vec::from_iter([2].into_iter().chain((0..=links).map(|step| 2000 + 100 * n + step)));
        (0..count).map(|n| family.expel(2, &line(n))).collect()
    }

    #[test]
    fn lineages_that_share_nothing_take_no_more_room_and_push_out_nobody_elses() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        let guests = Vec::from_iter((100..1040).map(|guest| [1, 3, 4, 5, 6, 7, 8, guest]));
        set.merge(&family.0, &Vec::from_iter(guests.iter().map(|it| family.expel(8, it))));
        set.merge(&family.0, &of_separate_lines(&family, 84, 60));
        assert!(set.ids().len() < MAX_EXPULSIONS && encoded_len(&set.stored()) < 1 << 20);
        assert!(guests.iter().all(|it| set.expeller(&family.line(it)).is_some()));
    }

    #[test]
    #[should_panic(expected = "known issue 252: fewer are kept")]
    fn as_many_are_kept_whatever_their_lineages() {
        let (family, mut set) = (Family::new(), Expulsions::default());
        set.merge(&family.0, &of_separate_lines(&family, MAX_EXPULSIONS as u32, 5));
        assert_eq!(set.ids().len(), MAX_EXPULSIONS, "known issue 252: fewer are kept");
    }
}
