//! Whose signatures speak for another cell, and one voter's signed word on that.
//!
//! A certificate names its own voters, so anybody can make one with keys of its own. A coordinator checks the signers against what
//! it knows of the source, and has one follower do the same. That follower's *endorsement* goes into the entry, and spares the others the trouble.
//! From [`game::Platform::Second`] on, the coordinator *countersigns* the entry, which then shows two voters to anybody, at any later time.

use std::collections::BTreeSet;

use group::ExportCertificate;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Identity, PeerId, Signature, World, encode};

use super::{Command, Import};
use crate::sizes::SHED_FLOOR;

const COUNTERSIGNING: &str = "driftmoor countersignature";
const PURPOSE: &str = "driftmoor endorsement";
/// A majority of five voters. A majority of nine still has so many known signers after two have been replaced.
const MOST_NEEDED: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Signers {
    /// The start of each key.
    known: Box<[[u8; 16]]>,
    /// Somebody has said that the group has five voters or more, so no one signer is enough.
    pub is_large: bool,
}

fn start_of(peer: PeerId) -> [u8; 16] {
    peer.0.as_chunks().0[0]
}

impl Signers {
    pub fn new(voters: impl Iterator<Item = PeerId>) -> Self {
        let known = Box::<[_]>::from_iter(BTreeSet::from_iter(voters.map(start_of)));
        Self { is_large: known.len() >= SHED_FLOOR, known }
    }

    pub fn count(&self, peers: impl Iterator<Item = PeerId>) -> usize {
        peers.filter(|&peer| self.known.contains(&start_of(peer))).count()
    }

    pub fn needed(&self) -> usize {
        (self.known.len() / 2 + 1).clamp(1 + usize::from(self.is_large), MOST_NEEDED)
    }

    /// Whether enough of them are among its signers. The signatures themselves are not checked.
    pub fn cover(&self, certificate: &ExportCertificate) -> bool {
        self.count(certificate.signers()) >= self.needed()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Endorsement {
    pub by: PeerId,
    pub signers: Signers,
    signature: Signature,
}

impl Endorsement {
    pub fn new(voter: &Identity, world: &World, source: CellId, signers: Signers) -> Self {
        Self { by: voter.id(), signature: voter.sign(PURPOSE, &encode(&(world, source, &signers))), signers }
    }

    pub fn is_genuine(&self, world: &World, source: CellId) -> bool {
        self.by.signed(PURPOSE, &encode(&(world, source, &self.signers)), &self.signature)
    }
}

/// A proposer's word for all the imports of its entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Countersignature {
    by: PeerId,
    signature: Signature,
}

pub(crate) fn imports_among(commands: &[Command]) -> impl Iterator<Item = &Import> {
    commands.iter().filter_map(|command| if let Command::Import(import) = command { Some(&**import) } else { None })
}

impl Countersignature {
    pub fn new(proposer: &Identity, world: &World, cell: CellId, commands: &[Command]) -> Self {
        Self { by: proposer.id(), signature: proposer.sign(COUNTERSIGNING, &Self::text(world, cell, commands)) }
    }

    /// Whose genuine countersignature is the last of these commands.
    pub fn signer(world: &World, cell: CellId, commands: &[Command]) -> Option<PeerId> {
        let Command::Countersign(it) = commands.last()? else { return None };
        it.by.signed(COUNTERSIGNING, &Self::text(world, cell, commands), &it.signature).then_some(it.by)
    }

    fn text(world: &World, cell: CellId, commands: &[Command]) -> Bytes {
        encode(&Vec::from_iter(imports_among(commands).map(|import| import.subject(world, cell))))
    }
}
