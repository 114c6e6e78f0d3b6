//! A signed order, by which a running world changes its rules, its tables, or who runs it.
//!
//! An order is whole: it says what is to hold, not what is to change. So only the one of highest [`Rank`] is kept, and
//! whoever has missed some needs only the last. Programs pass on orders that they cannot obey, so a release that changes only
//! the rules cannot change this encoding.
//!
//! A takeover may be made by a peer that has missed orders, so it brings no terms of its own. It is *pending* beside whichever
//! order is the latest, and moves on to a later one when two are [joined](Order::joined). The heir's first order *settles* it.

mod rank;
mod recovery;

use serde::{Deserialize, Serialize};

pub use self::rank::Rank;
pub use self::recovery::Recovery;
use self::recovery::{SignedTakeover, Takeover, Takeovers, number_of};
use crate::{Bytes, Hash, Identity, Lineage, PeerId, RulesId, Signature, World, encode, encoded_len};

const CHARTER: &str = "driftmoor charter";
const ORDER: &str = "driftmoor order";
const LOCK: &str = "driftmoor lock before a release";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub terms: OrderTerms,
    /// The key that founded the world, and the founder's signature of the charter.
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
        self.recovery = Some(Box::new(Recovery::named(root(world, first_key.id()), first_key, key)));
    }

    fn takeovers(&self) -> Takeovers {
        self.recovery.as_ref().map_or(Takeovers::None, |it| it.takeovers)
    }

    fn set_takeovers(&mut self, takeovers: Takeovers) {
        if let Some(recovery) = &mut self.recovery {
            recovery.takeovers = takeovers;
        }
    }

    /// A founder who was a moderator before loses both offices to a takeover.
    fn moderators_in_office(&self) -> Vec<PeerId> {
        let takeovers = self.takeovers();
        let replaced = takeovers.pending().and(takeovers.settled()).map(|(it, _)| it.by);
        self.moderators.iter().copied().filter(|it| Some(*it) != replaced).collect()
    }

    fn founder(&self, first_key: PeerId) -> PeerId {
        self.takeovers().latest().map_or(first_key, |(it, _)| it.by)
    }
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
    /// It goes into every cell's log and checkpoint, and its tables into every view. A recovery key adds up to 350 bytes.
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

    /// This order, with a pending takeover by which `by` is the founder. It counts only if `recovery` is the key that is named.
    pub fn taken_over(&self, world: &World, recovery: &Identity, by: PeerId, is_stolen: bool) -> Self {
        let (number, staff) = (self.takeovers().saturating_add(1), self.staff());
        // A founder who replaces nobody can mean no other key.
        let means_first_key = staff.founder == staff.first_key || staff.founder == by;
        let is_first_key_stolen = staff.is_first_key_stolen || is_stolen && means_first_key;
        let takeover = Takeover { number, by, is_first_key_stolen };
        self.with_pending(Some(takeover.signed(root(world, staff.first_key), recovery)))
    }

    fn with_pending(&self, pending: Option<SignedTakeover>) -> Self {
        let mut order = self.clone();
        order.terms.charter.set_takeovers(self.terms.charter.takeovers().with_pending(pending));
        order
    }

    /// Without a pending takeover.
    pub fn as_signed(&self) -> Self {
        self.with_pending(None)
    }

    pub fn has_pending_takeover(&self) -> bool {
        self.terms.charter.takeovers().pending().is_some()
    }

    /// This order's terms, with the takeover of whichever of the two ranks higher.
    pub fn with_takeover_of(&self, other: &Self) -> Self {
        let higher = if other.rank() > self.rank() { other } else { self };
        self.with_pending(higher.terms.charter.takeovers().latest())
    }

    /// The later terms of the two, with the later takeover. Neither order is checked.
    pub fn joined(&self, other: &Self) -> Self {
        let has_later_terms = other.rank().as_signed() > self.rank().as_signed();
        if has_later_terms { other.with_takeover_of(self) } else { self.with_takeover_of(other) }
    }

    /// What holds for whoever has `last` and learns of this order. `None` if that changes nothing.
    pub fn after(&self, last: Option<&Self>, world: &World) -> Option<Self> {
        let next = last.map_or_else(|| self.clone(), |last| last.joined(self));
        next.supersedes(last.map(Self::rank).unwrap_or_default(), world).then_some(next)
    }

    /// How often the recovery key has been used.
    pub fn takeovers(&self) -> u16 {
        number_of(self.terms.charter.takeovers().latest())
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
        let mut terms = self.next_terms();
        terms.number = terms.number.saturating_sub(1);
        terms.charter.deputies.push(lock());
        terms
    }

    /// What the next order begins from. That lifts a lock, and settles a pending takeover.
    pub fn next_terms(&self) -> OrderTerms {
        let mut terms = self.terms.clone();
        terms.charter.deputies.retain(|it| *it != lock());
        if let Some(pending) = terms.charter.takeovers().pending() {
            terms.charter.moderators = self.terms.charter.moderators_in_office();
            terms.charter.set_takeovers(Takeovers::Settled(pending));
            // A thief may have used up both counts.
            (terms.charter.serial, terms.number) = (0, terms.number.min(u32::MAX / 2));
        }
        terms
    }

    pub fn staff(&self) -> Staff {
        let (first_key, charter) = (self.founder.0, &self.terms.charter);
        let is_first_key_stolen = charter.takeovers().latest().is_some_and(|(it, _)| it.is_first_key_stolen);
        Staff {
            first_key,
            is_first_key_stolen,
            founder: charter.founder(first_key),
            moderators: charter.moderators_in_office(),
        }
    }

    pub fn is_genuine(&self, world: &World) -> bool {
        let Self { terms, founder: (first_key, chartered), author: (author, signed) } = &self.as_signed();
        let Some(root) = root(world, *first_key) else { return false };
        let founder = terms.charter.founder(*first_key);
        (*author == founder || terms.charter.deputies.contains(author))
            && self.terms.charter.recovery.as_ref().is_none_or(|it| it.is_genuine(Some(root), *first_key))
            && founder.signed(CHARTER, &encode(&(root, &terms.charter)), chartered)
            && author.signed(ORDER, &encode(&(root, terms)), signed)
    }

    /// Whether it is to be taken by whoever has one of rank `last`.
    pub fn supersedes(&self, last: Rank, world: &World) -> bool {
        let rank = self.rank();
        let keeps_recovery_key = last.recovery_key.is_none() || last.recovery_key == rank.recovery_key;
        let is_later = rank > last && rank.as_signed() >= last.as_signed();
        is_later && self.counted_len() <= Self::MAX_LEN && keeps_recovery_key && self.is_genuine(world)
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
        let take_over = |last: &Order, key| {
            Order::sign(&bo, &world, Some(last), last.taken_over(&world, key, bo.id(), true).next_terms())
        };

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
    fn a_pending_takeover_keeps_the_later_terms_whichever_is_heard_of_first() {
        let (ann, bo, world, mut last) = studio();
        let safe = Identity::from_secret([3; 32]);
        last.terms.charter.name_recovery_key(&world, &ann, safe.id());
        let named = Order::sign(&ann, &world, None, last.terms).unwrap();
        let patch =
            Order::sign(&ann, &world, None, OrderTerms { tables: "medal".into(), ..named.next_terms() }).unwrap();
        let stale = named.taken_over(&world, &safe, bo.id(), true);
        assert!(stale.supersedes(named.rank(), &world) && !stale.supersedes(patch.rank(), &world));

        let both = stale.after(Some(&patch), &world).unwrap();
        assert_eq!(patch.after(Some(&stale), &world).as_ref(), Some(&both));
        assert_eq!((both.as_signed(), both.staff().founder), (patch, bo.id()));
        assert_eq!(Order::sign(&ann, &world, Some(&both), both.next_terms()), None);
        assert!(!named.taken_over(&world, &ann, ann.id(), false).is_genuine(&world));

        let settled = Order::sign(&bo, &world, Some(&both), both.next_terms()).unwrap();
        assert_eq!(settled.after(Some(&both), &world).as_ref(), Some(&settled));
        assert_eq!(both.after(Some(&settled), &world), None);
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
