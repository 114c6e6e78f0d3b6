//! A signed order, by which a running world changes its rules, its tables, or who runs it.
//!
//! An order is whole: it says what is to hold, not what is to change. So only the one of highest [`Rank`] is kept, and
//! whoever has missed some needs only the last. Programs pass on orders that they cannot obey, so this encoding is final.

use serde::{Deserialize, Serialize};

use crate::{Bytes, Hash, Identity, Lineage, PeerId, RulesId, Signature, World, encode, encoded_len};

const CHARTER: &str = "driftmoor charter";
const RECOVERY: &str = "driftmoor recovery key";
const TAKEOVER: &str = "driftmoor takeover";
const ORDER: &str = "driftmoor order";
const LOCK: &str = "driftmoor lock before a release";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub terms: OrderTerms,
    /// The key that founded the world, and the signature of the one that is the founder's now.
    founder: (PeerId, Signature),
    /// The founder, or one of her deputies.
    author: (PeerId, Signature),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTerms {
    pub charter: Charter,
    /// Counts all orders.
    pub number: u32,
    /// In the game's own encoding. Empty for those that the program was built with.
    pub tables: Bytes,
}

/// The part of an order that only the founder can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// Counts the founder's own orders, so that each of them outranks all that a dismissed deputy can sign.
    pub serial: u32,
    pub rules: RulesId,
    /// Where a player gets a program that has these rules.
    pub download: String,
    /// Who else may change the tables.
    pub deputies: Vec<PeerId>,
    pub moderators: Vec<PeerId>,
    pub recovery: Option<Box<Recovery>>,
}

/// A second key, which does nothing but say whose key is the founder's.
///
/// A thief of her key could name another, and date that as it liked. So the first that a peer or a cell hears of is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub key: PeerId,
    /// By the key that founded the world.
    named: Signature,
    takeover: Option<(Takeover, Signature)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Takeover {
    number: u16,
    by: PeerId,
    /// The key that founded the world is in other hands.
    is_first_key_stolen: bool,
}

/// Who runs a world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staff {
    /// Every lineage begins with it, even once it has been replaced.
    pub first_key: PeerId,
    pub is_first_key_stolen: bool,
    pub founder: PeerId,
    pub moderators: Vec<PeerId>,
}

impl Staff {
    pub fn includes(&self, key: PeerId) -> bool {
        key == self.founder || self.moderators.contains(&key)
    }
}

impl Charter {
    /// It counts only if `first_key` founded the world.
    pub fn name_recovery_key(&mut self, world: &World, first_key: &Identity, key: PeerId) {
        let named = first_key.sign(RECOVERY, &encode(&(root(world, first_key.id()), key)));
        self.recovery = Some(Box::new(Recovery { key, named, takeover: None }));
    }

    fn takeover(&self) -> Option<Takeover> {
        Some(self.recovery.as_ref()?.takeover?.0)
    }

    fn founder(&self, first_key: PeerId) -> PeerId {
        self.takeover().map_or(first_key, |it| it.by)
    }
}

impl Recovery {
    fn is_genuine(&self, world: &World, first_key: PeerId) -> bool {
        let root = root(world, first_key);
        first_key.signed(RECOVERY, &encode(&(root, self.key)), &self.named)
            && self.takeover.is_none_or(|(it, signed)| self.key.signed(TAKEOVER, &encode(&(root, it)), &signed))
    }
}

/// Of two orders the higher holds. Two that were signed at once are told apart by their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// `None` until a recovery key is named. It is first, so that nothing that a replaced key signs can outrank it.
    takeovers: Option<u16>,
    rules: u16,
    serial: u32,
    number: u32,
    hash: u64,
    recovery_key: Option<PeerId>,
}

impl OrderTerms {
    /// What holds in a world that has had no order.
    pub fn first(rules: RulesId) -> Self {
        let (download, deputies, moderators, recovery) = Default::default();
        let charter = Charter { serial: 0, rules, download, deputies, moderators, recovery };
        Self { charter, number: 0, tables: Bytes::new() }
    }
}

impl Order {
    /// It goes into every cell's log and checkpoint, and its tables into every view. A recovery key adds up to 250 bytes.
    pub const MAX_LEN: usize = 12 << 10;

    /// Order 0, with which a new world begins under `rules`.
    pub fn founding(founder: &Identity, world: &World, rules: RulesId) -> Option<Self> {
        let (key, terms) = (founder.id(), OrderTerms::first(rules));
        let root = root(world, key)?;
        let chartered = founder.sign(CHARTER, &encode(&(root, &terms.charter)));
        let signed = founder.sign(ORDER, &encode(&(root, &terms)));
        Some(Self { terms, founder: (key, chartered), author: (key, signed) })
    }

    /// The order that follows `last`, whose terms have been changed into these. `None` if `author` may not give it.
    pub fn sign(author: &Identity, world: &World, last: Option<&Self>, mut terms: OrderTerms) -> Option<Self> {
        terms.number = terms.number.saturating_add(1);
        let first_key = if world.is_founder(author.id()) { author.id() } else { last?.founder.0 };
        let root = root(world, first_key)?;
        let founder = if author.id() == terms.charter.founder(first_key) {
            terms.charter.serial = terms.charter.serial.saturating_add(1);
            (first_key, author.sign(CHARTER, &encode(&(root, &terms.charter))))
        } else {
            last?.founder
        };
        let author = (author.id(), author.sign(ORDER, &encode(&(root, &terms))));
        Some(Self { terms, founder, author }).filter(|order| order.is_genuine(world))
    }

    /// The terms by which `by` becomes the founder. They count only if `recovery` is the key that this order names.
    pub fn taken_over(&self, world: &World, recovery: &Identity, by: PeerId, is_stolen: bool) -> OrderTerms {
        let (mut terms, staff) = (self.unlocked_terms(), self.staff());
        let number = self.takeovers().saturating_add(1);
        // A founder who replaces nobody can mean no other key.
        let means_first_key = staff.founder == staff.first_key || staff.founder == by;
        let is_first_key_stolen = staff.is_first_key_stolen || is_stolen && means_first_key;
        let takeover = Takeover { number, by, is_first_key_stolen };
        let signed = recovery.sign(TAKEOVER, &encode(&(root(world, staff.first_key), takeover)));
        terms.charter.recovery.iter_mut().for_each(|it| it.takeover = Some((takeover, signed)));
        // A thief may have used up both counts.
        (terms.charter.serial, terms.number) = (0, terms.number.min(u32::MAX / 2));
        terms
    }

    /// How often the recovery key has been used.
    pub fn takeovers(&self) -> u16 {
        self.terms.charter.takeover().map_or(0, |it| it.number)
    }

    /// The bytes that count towards [`Self::MAX_LEN`]. A takeover adds none, so no patch can leave it without room.
    pub fn counted_len(&self) -> usize {
        let mut terms = OrderTerms { number: 0, ..self.terms.clone() };
        (terms.charter.serial, terms.charter.recovery) = (0, None);
        encoded_len(&Self { terms, ..*self })
    }

    /// Whether no deputy is to sign on top of it. The encoding has no field for that, so it names a deputy that nobody can be.
    pub fn is_lock(&self) -> bool {
        self.terms.charter.deputies.contains(&lock())
    }

    /// Whether it may have been signed on top of `other`, or of any that was.
    pub fn may_follow(&self, other: &Self) -> bool {
        self.terms.number > other.terms.number || self.is_lock() && self.terms.number == other.terms.number
    }

    /// The terms of a lock on top of this order. It keeps this one's number.
    pub fn locked_terms(&self) -> OrderTerms {
        let mut terms = OrderTerms { number: self.terms.number.saturating_sub(1), ..self.terms.clone() };
        terms.charter.deputies.push(lock());
        terms
    }

    pub fn unlocked_terms(&self) -> OrderTerms {
        let mut terms = self.terms.clone();
        terms.charter.deputies.retain(|it| *it != lock());
        terms
    }

    pub fn staff(&self) -> Staff {
        let (first_key, charter) = (self.founder.0, &self.terms.charter);
        let is_first_key_stolen = charter.takeover().is_some_and(|it| it.is_first_key_stolen);
        Staff {
            first_key,
            is_first_key_stolen,
            founder: charter.founder(first_key),
            moderators: charter.moderators.clone(),
        }
    }

    pub fn is_genuine(&self, world: &World) -> bool {
        let Self { terms, founder: (first_key, chartered), author: (author, signed) } = self;
        let Some(root) = root(world, *first_key) else { return false };
        let founder = terms.charter.founder(*first_key);
        (*author == founder || terms.charter.deputies.contains(author))
            && terms.charter.recovery.as_ref().is_none_or(|it| it.is_genuine(world, *first_key))
            && founder.signed(CHARTER, &encode(&(root, &terms.charter)), chartered)
            && author.signed(ORDER, &encode(&(root, terms)), signed)
    }

    /// Whether it is to be taken by whoever has one of rank `last`.
    pub fn supersedes(&self, last: Rank, world: &World) -> bool {
        let rank = self.rank();
        let keeps_recovery_key = last.recovery_key.is_none() || last.recovery_key == rank.recovery_key;
        rank > last && self.counted_len() <= Self::MAX_LEN && keeps_recovery_key && self.is_genuine(world)
    }

    pub fn rank(&self) -> Rank {
        let OrderTerms { charter, number, .. } = &self.terms;
        let hash = Hash::of(&encode(&self.terms)).short();
        let recovery_key = charter.recovery.as_ref().map(|it| it.key);
        let takeovers = recovery_key.map(|_| charter.takeover().map_or(0, |it| it.number));
        Rank { takeovers, rules: charter.rules.version, serial: charter.serial, number: *number, hash, recovery_key }
    }

    pub fn rules(&self) -> RulesId {
        self.terms.charter.rules
    }
}

fn lock() -> PeerId {
    PeerId(Hash::of(LOCK.as_bytes()).0)
}

/// What an order is signed for. So it holds in just those successors of a world in which its lineages do.
fn root(world: &World, founder: PeerId) -> Option<Hash> {
    Lineage::of_founder(world, founder).map(|lineage| lineage.root())
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: RulesId = RulesId { version: 1, fingerprint: [0; 6] };

    /// A founder, her deputy, her world, and the order that names him.
    fn studio() -> (Identity, Identity, World, Order) {
        let [ann, bo] = [1, 2].map(|byte| Identity::from_secret([byte; 32]));
        let world = World { admission: crate::Admission::Relaxed, ..World::new([7; 32], 1, 9) };
        let (world, mut terms) = (world.founded_by(ann.id()), OrderTerms::first(RULES));
        terms.charter.deputies.push(bo.id());
        let order = Order::sign(&ann, &world, None, terms).unwrap();
        (ann, bo, world, order)
    }

    #[test]
    fn a_deputy_changes_the_tables_and_nothing_else_and_a_stranger_nothing() {
        let (_, bo, world, last) = studio();
        let mut terms = OrderTerms { tables: "dearer".into(), ..last.terms.clone() };
        assert!(Order::sign(&bo, &world, Some(&last), terms.clone()).unwrap().supersedes(last.rank(), &world));
        assert_eq!(Order::sign(&Identity::from_secret([3; 32]), &world, Some(&last), terms.clone()), None);
        terms.charter.rules.version += 1;
        assert_eq!(Order::sign(&bo, &world, Some(&last), terms), None);
    }

    #[test]
    fn a_dismissed_deputy_cannot_outbid_the_founder() {
        let (ann, bo, world, last) = studio();
        let mut terms = last.terms.clone();
        terms.charter.deputies.clear();
        let dismissal = Order::sign(&ann, &world, Some(&last), terms).unwrap();
        let bid = Order::sign(&bo, &world, Some(&last), OrderTerms { number: u32::MAX, ..last.terms.clone() }).unwrap();
        assert!(dismissal.supersedes(bid.rank(), &world) && !bid.supersedes(dismissal.rank(), &world));
    }

    #[test]
    fn a_thief_of_the_founders_key_can_neither_change_the_recovery_key_nor_outbid_it() {
        let (ann, bo, world, mut last) = studio();
        let [safe, thiefs] = [3, 4].map(|byte| Identity::from_secret([byte; 32]));
        last.terms.charter.name_recovery_key(&world, &ann, safe.id());
        let named = Order::sign(&ann, &world, None, last.terms.clone()).unwrap();
        let take_over =
            |last: &Order, key| Order::sign(&bo, &world, Some(last), last.taken_over(&world, key, bo.id(), true));

        (last.terms.charter.serial, last.terms.charter.rules.version) = (u32::MAX, u16::MAX);
        let bid = Order::sign(&ann, &world, None, last.terms.clone()).unwrap();
        last.terms.charter.name_recovery_key(&world, &ann, thiefs.id());
        let renamed = Order::sign(&ann, &world, None, last.terms.clone()).unwrap();
        last.terms.charter.recovery = None;
        let unnamed = Order::sign(&ann, &world, None, last.terms).unwrap();
        assert!(
            [take_over(&renamed, &thiefs).unwrap(), renamed, unnamed]
                .iter()
                .all(|it| !it.supersedes(named.rank(), &world))
        );
        assert_eq!(take_over(&named, &thiefs), None);

        let rescue = take_over(&named, &safe).unwrap();
        assert!(rescue.supersedes(bid.rank(), &world) && !bid.supersedes(rescue.rank(), &world));
        assert_eq!(Order::sign(&ann, &world, Some(&rescue), rescue.terms.clone()), None);
    }

    #[test]
    fn an_order_that_is_altered_repeated_or_for_another_world_counts_for_nothing() {
        let (ann, _, world, mut order) = studio();
        assert!(order.supersedes(Rank::default(), &world) && !order.supersedes(order.rank(), &world));
        assert!(!order.is_genuine(&World::new([8; 32], 1, 9).founded_by(ann.id())));
        order.terms.tables = "free".into();
        assert!(!order.is_genuine(&world));
    }
}
