//! The expulsions that a peer knows of. They form a set that only grows, so any two peers can merge theirs, in any order
//! and without a clock. Each is signed, so it does not matter who passes one on.

mod legacy;
mod pardons;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Branch, Hash, Identity, Lineage, Map, PeerId, World, encode, encoded_len};

pub(crate) use self::pardons::Entrant;
use super::bans::prefix;
use super::tree::{StoredTree, Tree};
use crate::message::KeyPrefix;
use crate::message::{Expulsion, ExpulsionId};

/// Every peer keeps them all. Beyond this, the branch that has signed the most loses one. Their stamps are counted apart.
const MAX_EXPULSIONS: usize = 1024;
/// In the lineages of their makers, each counted once. With this many the set fills 1 MB. It limits what guests can make every
/// peer keep, so the founder's expulsions do not count.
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

/// The two that would take this peer itself.
fn own_targets_of(lineage: &Lineage) -> impl Iterator<Item = Target> {
    lineage.branch().into_iter().flat_map(|branch| [(branch, None), (branch, Some(lineage.peer()))])
}

/// Each expulsion that would take this peer.
fn targets_of(lineage: &Lineage) -> impl Iterator<Item = Target> {
    lineage.ancestry().flat_map(own_targets_of)
}

#[derive(Clone)]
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

#[derive(Clone, Default)]
pub(crate) struct Expulsions {
    all: BTreeMap<Key, Verified>,
    /// In the order in which they are passed on.
    turns: Vec<Key>,
    digest: Option<Hash>,
    /// The keys that have been stolen, and whose expulsions no longer count.
    disowned: Vec<KeyPrefix>,
    /// Those that say nothing more than one of a higher signer. They are stored, and count again if that signer is disowned.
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

    /// Whether these can be added with no loss of anything that `signer` has signed, among them or before. Another's may still be
    /// pushed out, or whoever filled the set could stop all expulsions.
    pub fn has_room_for(&self, world: &World, signer: PeerId, expulsions: &[Expulsion]) -> bool {
        let (mut new, mut after) = (Self::default(), self.clone());
        new.merge(world, expulsions);
        after.merge(world, expulsions);
        self.missing_from(&after).chain(new.missing_from(&after)).all(|(lost, _)| lost.by != signer)
    }

    /// Returns whether the set may have changed.
    fn add(&mut self, expulsions: impl IntoIterator<Item = (Key, Verified)>) -> bool {
        let (has_changed, mut spare) = self.absorb(expulsions);
        spare.retain(|(_, it)| self.is_covered(it));
        if !spare.is_empty() {
            // They are kept as they would be by themselves, and within the same bounds.
            let mut covered = Self { all: std::mem::take(&mut self.covered), ..Self::default() };
            covered.absorb(spare);
            self.covered = covered.all;
        }
        has_changed
    }

    /// The same, and those that say nothing more.
    fn absorb(&mut self, expulsions: impl IntoIterator<Item = (Key, Verified)>) -> (bool, Vec<(Key, Verified)>) {
        let (disowned, mut has_changed, mut spare) = (self.disowned.clone(), false, Vec::new());
        for (key, verified) in expulsions.into_iter().filter(|(_, it)| !disowned.contains(&prefix(it.signed.by))) {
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
        (has_changed, spare)
    }

    fn is_covered(&self, it: &Verified) -> bool {
        let targets = targets_of(&it.signed.maker).chain([(it.named.0, None), it.named]);
        targets.flat_map(|target| self.taking(target)).any(|other| other.depth < it.depth)
    }

    /// The expulsions of a key that is no longer among these come back from the peers that never disowned it.
    pub fn set_disowned(&mut self, signers: Vec<KeyPrefix>) {
        if self.disowned == signers {
            return;
        }
        self.all.retain(|_, it| !signers.contains(&prefix(it.signed.by)));
        self.disowned = signers;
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
        for are_stamps in [false, true] {
            let counts = |it: &Verified| it.stamped().is_some() == are_stamps;
            let weights = Vec::from_iter(self.all.values().map(|it| usize::from(counts(it))));
            if weights.iter().sum::<usize>() > MAX_EXPULSIONS {
                return self.ranked(weights).into_iter().rfind(|key| counts(&self.all[key]));
            }
        }
        let mut tree = Tree::default();
        let places = Vec::from_iter(self.all.values().map(|it| (it.depth > 0).then(|| tree.add(&it.signed.maker))));
        (tree.links() > MAX_LINKS).then_some(())?;
        let users = tree.totals(places.iter().flatten().map(|&place| (place, 1)));
        let share_of_links = |place| tree.path(place).map(|place| MAX_EXPULSIONS / users[place]).sum();
        let weights = places.iter().map(|place| place.map_or(0, share_of_links)).collect();
        self.ranked(weights).into_iter().rfind(|key| self.all[key].depth > 0)
    }

    /// By the weight of all that has been signed under each invite and each peer above the signer, from the founder down, and
    /// then by the signer. So a peer that signs without end, with any number of keys, comes last with its own alone.
    fn ranked(&self, weights: Vec<usize>) -> Vec<Key> {
        let mut tree = Tree::default();
        let places = Vec::from_iter(self.all.values().map(|it| tree.add(&it.signer)));
        let (mut of_branch, mut of_signer) = (Map::<_, usize>::default(), Map::<_, usize>::default());
        for (it, weight) in self.all.values().zip(&weights) {
            *of_signer.entry(it.signed.by).or_default() += weight;
        }
        let under_peer = tree.totals(places.iter().copied().zip(weights));
        for (lineage, total) in tree.lineages().zip(&under_peer) {
            *of_branch.entry(lineage.branch()).or_default() += total;
        }
        let of_place = Vec::from_iter(tree.lineages().map(|it| of_branch[&it.branch()]));
        let rank = |((&key, it), place): ((&Key, &Verified), usize)| {
            let above = tree.path(place).flat_map(|place| [under_peer[place], of_place[place]]);
            let upwards = [of_signer[&it.signed.by]].into_iter().chain(above);
            let mut rank = Vec::from_iter(upwards);
            rank.reverse();
            (rank, key)
        };
        let mut ranks = Vec::from_iter(self.all.iter().zip(places).map(rank));
        ranks.sort();
        ranks.into_iter().map(|(_, key)| key).collect()
    }
}
