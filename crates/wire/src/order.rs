//! A signed order, by which a running world changes its rules or its tables.
//!
//! An order is whole: it says what is to hold, not what is to change. So only the one of highest [`Rank`] is kept, and
//! whoever has missed some needs only the last. Programs pass on orders that they cannot obey, so this encoding is final.

use serde::{Deserialize, Serialize};

use crate::{Bytes, Hash, Identity, Lineage, PeerId, RulesId, Signature, World, encode, encoded_len};

const CHARTER: &str = "driftmoor charter";
const ORDER: &str = "driftmoor order";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub terms: OrderTerms,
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
}

/// Of two orders the higher holds. Two that were signed at once are told apart by their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    rules: u16,
    serial: u32,
    number: u32,
    hash: u64,
}

impl OrderTerms {
    /// What holds in a world that has had no order.
    pub fn first(rules: RulesId) -> Self {
        let charter = Charter { serial: 0, rules, download: String::new(), deputies: Vec::new() };
        Self { charter, number: 0, tables: Bytes::new() }
    }
}

impl Order {
    /// It goes into every cell's log and checkpoint, and its tables into every view.
    pub const MAX_LEN: usize = 12 << 10;

    /// The order that follows `last`, whose terms have been changed into these. `None` if `author` may not give it.
    pub fn sign(author: &Identity, world: &World, last: Option<&Self>, mut terms: OrderTerms) -> Option<Self> {
        terms.number = terms.number.saturating_add(1);
        let is_founder = world.is_founder(author.id());
        let root = root(world, if is_founder { author.id() } else { last?.founder.0 })?;
        let founder = if is_founder {
            terms.charter.serial = terms.charter.serial.saturating_add(1);
            (author.id(), author.sign(CHARTER, &encode(&(root, &terms.charter))))
        } else {
            last?.founder
        };
        let author = (author.id(), author.sign(ORDER, &encode(&(root, &terms))));
        Some(Self { terms, founder, author }).filter(|order| order.is_genuine(world))
    }

    pub fn is_genuine(&self, world: &World) -> bool {
        let Self { terms, founder: (founder, chartered), author: (author, signed) } = self;
        let Some(root) = root(world, *founder) else { return false };
        (author == founder || terms.charter.deputies.contains(author))
            && founder.signed(CHARTER, &encode(&(root, &terms.charter)), chartered)
            && author.signed(ORDER, &encode(&(root, terms)), signed)
    }

    /// Whether it is to be taken by whoever has one of rank `last`.
    pub fn supersedes(&self, last: Rank, world: &World) -> bool {
        encoded_len(self) <= Self::MAX_LEN && self.rank() > last && self.is_genuine(world)
    }

    pub fn rank(&self) -> Rank {
        let OrderTerms { charter, number, .. } = &self.terms;
        let hash = Hash::of(&encode(&self.terms)).short();
        Rank { rules: charter.rules.version, serial: charter.serial, number: *number, hash }
    }

    pub fn rules(&self) -> RulesId {
        self.terms.charter.rules
    }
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
    fn an_order_that_is_altered_repeated_or_for_another_world_counts_for_nothing() {
        let (ann, _, world, mut order) = studio();
        assert!(order.supersedes(Rank::default(), &world) && !order.supersedes(order.rank(), &world));
        assert!(!order.is_genuine(&World::new([8; 32], 1, 9).founded_by(ann.id())));
        order.terms.tables = "free".into();
        assert!(!order.is_genuine(&world));
    }
}
