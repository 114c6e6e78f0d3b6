//! Proof of what a group has committed, which a member checks in place of anybody's word.
//!
//! A **certificate** is the signatures of a majority of the voters over one [`Statement`]. There are two kinds:
//!
//! | of | is signed | and is needed to |
//! | --- | --- | --- |
//! | a change of configuration ([`Link`]) | with the acknowledgment of its entry, so that committing yields it | apply that change, hear a member who joined by it, or be dismissed |
//! | a checkpoint ([`checkpoints`]) | by each voter that has come to the same state | take that state in place of one's own |
//!
//! Each replica keeps the latest links in its [`CertificateLog`], and a [`Proof`] is a part of that. [`screening`] has the rules for messages.
//! They only ever make a member ignore one, as if it were lost, so Raft's own safety does not rest on them.
//!
//! A third kind is for other cells, who must not learn the seats: see [`exports`].
//!
//! Left out: ordinary entries are not signed. Votes are, as a coordinator's [`mandate`](crate::mandate).

mod chain;
mod checkpoints;
mod evidence;
mod exports;
mod own_signatures;
mod proof;
mod screening;
mod stored_logs;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch, Hash, Identity, Index, MemberId, PeerId, Signature, encode};

pub(crate) use self::chain::CertificateLog;
pub use self::checkpoints::Verdict;
pub(crate) use self::checkpoints::{CheckpointCertificate, Round};
pub(crate) use self::evidence::{Evidence, Exchange};
pub use self::exports::{Attestation, ExportCertificate, Subject};
pub(crate) use self::proof::Link;
pub use self::proof::{Proof, Standpoint};
pub(crate) use self::stored_logs::Newcomers;
use crate::Configuration;
use crate::mandate::End;

const PURPOSE: &str = "driftmoor certificate";

/// A peer's key, for the statements of one cell of one world.
#[derive(Clone)]
pub struct Signer {
    identity: Arc<Identity>,
    scope: Hash,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
pub(crate) enum Statement {
    /// My log has the change between these configurations, and an entry of this epoch at or after it.
    Change { before: Hash, after: Hash, epoch: Epoch },
    /// At this entry, my committed log comes to the checkpoint with this hash.
    Checkpoint(Index, Hash),
    /// I vote for this candidate, and my log ends here.
    Vote { epoch: Epoch, candidate: MemberId, end: End },
    /// I coordinate this epoch, and this voter is to stand for the next.
    HandOver { epoch: Epoch, successor: MemberId },
    /// I have begun this incarnation. The signature is never sent, only a few bytes of it.
    Incarnation(u32, [u8; 3]),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signatures(pub Vec<(MemberId, Signature)>);

impl Statement {
    pub fn change(before: &Configuration, after: &Configuration, epoch: Epoch) -> Self {
        Self::Change { before: Hash::of(&encode(before)), after: Hash::of(&encode(after)), epoch }
    }
}

impl Signer {
    pub fn new(identity: Arc<Identity>, world: Hash, cell: CellId) -> Self {
        Self { identity, scope: Hash::of(&encode(&(world, cell))) }
    }

    pub(crate) fn peer(&self) -> PeerId {
        self.identity.id()
    }

    /// A signature names the seat. Or a liar could give a peer a second seat, in a group of its own making, and pass off what
    /// is signed there as the word of the true one.
    pub(crate) fn sign(&self, seat: MemberId, statement: Statement) -> Signature {
        self.identity.sign(PURPOSE, &encode(&(self.scope, seat, statement)))
    }

    pub(crate) fn verifies(&self, peer: PeerId, seat: MemberId, statement: Statement, signature: &Signature) -> bool {
        peer.signed(PURPOSE, &encode(&(self.scope, seat, statement)), signature)
    }
}

impl Signatures {
    /// Unchecked.
    fn of(&self, member: MemberId) -> Option<Signature> {
        self.0.iter().find(|(by, _)| *by == member).map(|&(_, signature)| signature)
    }

    fn include_own(&self, signer: &Signer, me: MemberId, statement: Statement) -> bool {
        self.of(me).is_some_and(|signature| signer.verifies(signer.peer(), me, statement, &signature))
    }

    /// One for each voter that has any, unchecked.
    fn of_voters<'a>(&'a self, config: &'a Configuration) -> impl Iterator<Item = (PeerId, &'a (MemberId, Signature))> {
        config.voters().filter_map(|voter| Some((voter.contact.id, self.0.iter().find(|(id, _)| *id == voter.id)?)))
    }

    fn name_a_majority(&self, config: &Configuration) -> bool {
        self.of_voters(config).count() >= config.majority()
    }

    /// No more of them than a majority takes, if there are so many.
    fn just_enough(&self, config: &Configuration) -> Option<Self> {
        let enough = self.of_voters(config).take(config.majority()).map(|(_, signed)| *signed);
        self.name_a_majority(config).then(|| Self(enough.collect()))
    }

    fn certify(&self, signer: &Signer, statement: Statement, config: &Configuration) -> bool {
        self.name_a_majority(config)
            && self
                .of_voters(config)
                .all(|(peer, (seat, signature))| signer.verifies(peer, *seat, statement, signature))
    }

    fn is_sound(&self) -> bool {
        self.0.len() <= Configuration::MAX
    }
}
