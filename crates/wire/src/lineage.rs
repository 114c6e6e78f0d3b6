//! Who invited whom: a chain of signatures from the founder down to one peer.
//!
//! ```text
//! founder ──signs──> invite's key ──signs──> peer ──signs──> invite's key ──signs──> peer
//! ```
//!
//! Every invite has a key of its own, so that its maker need not be there when it is used: see [`Permit`](crate::Permit).
//! Each signature covers the whole chain above it, so no link can be moved to another chain or another world. A
//! [successor](World::with_members_of) shares its ancestor's whole tree.

use std::fmt;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError, Weak};

use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::{Hash, Identity, Map, PeerId, Signature, World, encode};

/// Invites between the founder and a peer. A tree of a million, grown at random, is about 35 deep at its deepest.
pub const MAX_DEPTH: usize = 64;

const USE: &str = "driftmoor use of an invite";

/// Names one invite, and so everybody who was admitted through it, with all whom they invited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
pub struct Branch(pub Hash);

/// What those who come by an invite may do until a moderator has approved of them.
///
/// Only the maker's signature says which, so it is in each guest's lineage, and the invite's own key cannot change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Screening {
    /// Anything.
    #[default]
    None,
    /// Only what the game holds to be harmless.
    Probation,
    /// Nothing.
    Approval,
}

impl Screening {
    fn purpose(self) -> &'static str {
        match self {
            Self::None => "driftmoor invite",
            Self::Probation => "driftmoor invite on probation",
            Self::Approval => "driftmoor invite for approval",
        }
    }
}

/// A lineage as it is sent and stored. It proves nothing until it has been [verified](Self::verify).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    pub founder: PeerId,
    pub links: Vec<Link>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub grant: Grant,
    pub peer: PeerId,
    /// By the invite's key.
    pub signature: Signature,
}

/// An invite's key, signed by its maker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub key: PeerId,
    pub signature: Signature,
}

/// A chain that has been verified. It is cheap to clone, and shares its ancestors with all other lineages.
#[derive(Clone)]
pub struct Lineage(Arc<Node>);

struct Node {
    /// Of the world in which the tree began and the whole chain, signatures included.
    digest: Hash,
    peer: PeerId,
    /// The founder has none.
    origin: Option<(Lineage, Branch, Link)>,
    /// Of the invite that it came by.
    screening: Screening,
    /// Whether any invite of the chain has some. This is asked for every message.
    is_screened: bool,
}

/// The lineages that somebody in this process holds, by their digests. It changes no answer, only how long one takes: a
/// link is checked once, however many chains pass through it.
static VERIFIED: LazyLock<Mutex<Map<Hash, Weak<Node>>>> = LazyLock::new(Mutex::default);

fn verified() -> MutexGuard<'static, Map<Hash, Weak<Node>>> {
    VERIFIED.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Chain {
    /// Whose it claims to be.
    pub fn peer(&self) -> PeerId {
        self.links.last().map_or(self.founder, |link| link.peer)
    }

    /// `None` unless it begins at this world's founder, every signature holds, and every key has cost what the world asks.
    pub fn verify(&self, world: &World) -> Option<Lineage> {
        let founder = Lineage::of_founder(world, self.founder)?;
        self.links.iter().try_fold(founder, |maker, link| maker.extended(world, *link))
    }
}

impl Lineage {
    /// `None` if this peer did not found the world.
    pub fn of_founder(world: &World, peer: PeerId) -> Option<Self> {
        (world.is_founder(peer) && world.admission.admits(peer)).then_some(())?;
        let inherited = world.ancestor.and_then(|ancestor| ancestor.root);
        Self::share(inherited.unwrap_or_else(|| Hash::of(&encode(&(world, peer)))), peer, None, || {
            Some(Screening::None)
        })
    }

    fn extended(self, world: &World, link: Link) -> Option<Self> {
        // Worlds that share a tree share its cache, so that holds nothing that depends on the world.
        world.admission.admits(link.peer).then_some(())?;
        let branch = self.branch_of(link.grant.key);
        let holds = || {
            let is_used = || link.grant.key.signed(USE, &encode(&(branch, link.peer)), &link.signature);
            self.screening_of(&link.grant).filter(|_| self.depth() < MAX_DEPTH && is_used())
        };
        Self::share(Hash::of(&encode(&(branch, link))), link.peer, Some((self.clone(), branch, link)), holds)
    }

    fn share(
        digest: Hash,
        peer: PeerId,
        origin: Option<(Self, Branch, Link)>,
        holds: impl FnOnce() -> Option<Screening>,
    ) -> Option<Self> {
        // A made-up successor could pair a true root with another founder.
        let founder = origin.as_ref().map_or(peer, |(inviter, ..)| inviter.founder().peer());
        let known = verified().get(&digest).and_then(Weak::upgrade);
        let known = known.map(Self).filter(|it| it.founder().peer() == founder);
        let checked = || {
            let screening = holds()?;
            let is_screened = screening != Screening::None || origin.as_ref().is_some_and(|(it, ..)| it.is_screened());
            let node = Arc::new(Node { digest, peer, origin, screening, is_screened });
            verified().insert(digest, Arc::downgrade(&node));
            Some(Self(node))
        };
        known.or_else(checked)
    }

    /// Makes `key` the key of an invite. `maker` is this lineage's own peer.
    pub fn grant(&self, maker: &Identity, key: PeerId) -> Grant {
        self.grant_with(maker, key, Screening::None)
    }

    pub fn grant_with(&self, maker: &Identity, key: PeerId, screening: Screening) -> Grant {
        Grant { key, signature: maker.sign(screening.purpose(), &self.branch_of(key).0.0) }
    }

    /// `None` unless this peer has signed it.
    pub fn screening_of(&self, grant: &Grant) -> Option<Screening> {
        let is_signed =
            |it: &Screening| self.peer().signed(it.purpose(), &self.branch_of(grant.key).0.0, &grant.signature);
        [Screening::None, Screening::Probation, Screening::Approval].into_iter().find(is_signed)
    }

    /// That of the invite that it was admitted through.
    pub fn screening(&self) -> Screening {
        self.0.screening
    }

    /// Whether that or any invite above it has some.
    pub fn is_screened(&self) -> bool {
        self.0.is_screened
    }

    /// The lineage of a peer that is admitted through one of this peer's invites, whose private key is `invite`.
    pub fn admit(&self, world: &World, grant: Grant, invite: &Identity, peer: PeerId) -> Option<Self> {
        let signature = invite.sign(USE, &encode(&(self.branch_of(grant.key), peer)));
        self.clone().extended(world, Link { grant, peer, signature })
    }

    /// Names the invite that this peer has made with `key`.
    pub fn branch_of(&self, key: PeerId) -> Branch {
        Branch(Hash::of([self.0.digest.0, key.0].as_flattened()))
    }

    pub fn peer(&self) -> PeerId {
        self.0.peer
    }

    /// Names the whole tree that it is in.
    pub fn root(&self) -> Hash {
        self.founder().0.digest
    }

    pub fn founder(&self) -> &Self {
        self.ancestry().last().unwrap_or(self)
    }

    pub fn inviter(&self) -> Option<&Self> {
        self.0.origin.as_ref().map(|(inviter, ..)| inviter)
    }

    /// The invite that it was admitted through.
    pub fn branch(&self) -> Option<Branch> {
        self.0.origin.as_ref().map(|&(_, branch, _)| branch)
    }

    /// That invite's key.
    pub fn invite_key(&self) -> Option<PeerId> {
        self.0.origin.as_ref().map(|(.., link)| link.grant.key)
    }

    /// The last of its chain.
    pub fn link(&self) -> Option<Link> {
        self.0.origin.as_ref().map(|&(.., link)| link)
    }

    /// This one, its inviter's, and so on up to the founder's.
    pub fn ancestry(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |lineage| lineage.inviter())
    }

    /// Every branch that it is in, the smallest first.
    pub fn branches(&self) -> impl Iterator<Item = Branch> {
        self.ancestry().filter_map(Self::branch)
    }

    /// Whether `peer` is this one, or anybody above it.
    pub fn passes_through(&self, peer: PeerId) -> bool {
        self.ancestry().any(|lineage| lineage.peer() == peer)
    }

    /// The founder's is zero.
    pub fn depth(&self) -> usize {
        self.branches().count()
    }

    pub fn chain(&self) -> Chain {
        let mut links: Vec<_> = self.ancestry().filter_map(Self::link).collect();
        links.reverse();
        Chain { founder: self.founder().peer(), links }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let mut verified = verified();
        // Another thread may have verified the same chain meanwhile.
        if verified.get(&self.digest).is_some_and(|node| node.strong_count() == 0) {
            verified.remove(&self.digest);
        }
    }
}

impl PartialEq for Lineage {
    fn eq(&self, other: &Self) -> bool {
        self.0.digest == other.0.digest
    }
}

impl Eq for Lineage {}

impl std::hash::Hash for Lineage {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.digest.hash(state);
    }
}

impl fmt::Debug for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.ancestry().map(Self::peer)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admission;

    fn identity(number: u8) -> Identity {
        Identity::from_secret([number; 32])
    }

    fn world(salt: u8) -> World {
        World { admission: Admission::Relaxed, ..World::new([salt; 32], 0, 1) }.founded_by(identity(0).id())
    }

    /// Each of these invites the next.
    fn line_of(world: &World, peers: &[u8]) -> Option<Lineage> {
        peers.windows(2).try_fold(Lineage::of_founder(world, identity(peers[0]).id())?, |maker, pair| {
            let invite = identity(255 - pair[1]);
            maker.admit(world, maker.grant(&identity(pair[0]), invite.id()), &invite, identity(pair[1]).id())
        })
    }

    #[test]
    fn a_chain_with_any_bit_changed_proves_nothing_even_while_the_true_one_is_cached() {
        let (world, lineage) = (world(1), line_of(&world(1), &[0, 1, 2]).unwrap());
        let bytes = encode(&lineage.chain());
        assert_eq!(crate::decode::<Chain>(&bytes).unwrap().verify(&world), Some(lineage.clone()));
        for at in 0..bytes.len() {
            let mut forged = bytes.to_vec();
            forged[at] ^= 1;
            assert_eq!(crate::decode::<Chain>(&forged).ok().and_then(|chain| chain.verify(&world)), None, "byte {at}");
        }
    }

    #[test]
    fn a_link_holds_in_no_other_chain_and_no_other_world() {
        let world = world(2);
        let [long, short] = [&[0, 1, 2, 3][..], &[0, 2]].map(|peers| line_of(&world, peers).unwrap().chain());
        let grafted = Chain { links: vec![short.links[0], long.links[2]], ..short };
        let shortened = Chain { links: long.links[1..].to_vec(), ..long };
        let usurped = Chain { founder: identity(1).id(), ..shortened.clone() };
        assert!([grafted, shortened, usurped].iter().all(|chain| chain.verify(&world).is_none()));
        assert!(long.verify(&world).is_some() && long.verify(&self::world(3)).is_none());
    }

    #[test]
    fn a_chain_holds_in_each_successor_that_keeps_the_members_and_in_no_other() {
        let (first, member) = (world(7), line_of(&world(7), &[0, 1, 2]).unwrap());
        let second = first.succeeded_by([8; 32]).with_members_of(member.inviter().unwrap());
        let third = second.succeeded_by([9; 32]).with_members_of(&member);
        for world in [second, third] {
            assert_eq!(member.chain().verify(&world).and_then(|it| it.branch()), member.branch());
            assert_eq!(crate::decode(&encode(&world)), Ok(world));
        }
        assert_eq!(member.chain().verify(&second.succeeded_by([10; 32]).founded_by(identity(0).id())), None);
    }

    #[test]
    fn a_true_root_under_another_founder_vouches_for_nothing_in_the_true_world() {
        let (world, member) = (world(11), line_of(&world(11), &[0, 1]).unwrap());
        let made_up = world.succeeded_by([12; 32]).with_members_of(&member).founded_by(identity(5).id());
        let intruder = line_of(&made_up, &[5, 6]).unwrap();
        assert_eq!(Chain { founder: identity(0).id(), ..intruder.chain() }.verify(&world), None);
        assert!(member.chain().verify(&world).is_some());
    }

    #[test]
    fn a_chain_ends_at_the_greatest_depth() {
        let peers: Vec<u8> = (0..=MAX_DEPTH as u8 + 1).collect();
        assert_eq!(line_of(&world(4), &peers[..=MAX_DEPTH]).map(|it| it.depth()), Some(MAX_DEPTH));
        assert_eq!(line_of(&world(4), &peers), None);
    }

    #[test]
    fn a_key_that_cost_nothing_has_no_lineage_in_a_guarded_world() {
        let dear =
            |number: u32| Identity::from_secret(std::array::from_fn(|at| (u64::from(number) >> (8 * at.min(4))) as u8));
        let (founder, invite) = (dear(41356), identity(9));
        let world = World::new([5; 32], 0, 1).founded_by(founder.id());
        let maker = Lineage::of_founder(&world, founder.id()).unwrap();
        let admit = |peer: Identity| maker.admit(&world, maker.grant(&founder, invite.id()), &invite, peer.id());
        assert!(admit(dear(145134)).is_some() && admit(identity(1)).is_none());
    }

    #[test]
    fn the_cache_keeps_nothing_that_nobody_holds() {
        let lineage = line_of(&world(6), &[0, 1, 2]).unwrap();
        let digests: Vec<_> = lineage.ancestry().map(|it| it.0.digest).collect();
        assert!(digests.iter().all(|digest| verified().contains_key(digest)));
        drop(lineage);
        assert!(digests.iter().all(|digest| !verified().contains_key(digest)));
    }
}
