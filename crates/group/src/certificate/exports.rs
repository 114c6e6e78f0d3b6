//! Certificates for somebody outside the group, of something that applying the log has given. The owner says what, by its hash.
//!
//! A voter signs either that it has *applied* the entry, or that it has *logged* it, with the [`Receipt`] of its acknowledgment.
//! Receipts that agree and come from a majority show a commit, so the certificate exists before any member knows of that.
//! `models/src/exports.rs` checks this.
//!
//! A certificate names its own voters, and each signature covers that list. Whether they are the cell's is for its receiver to find out.

use serde::{Deserialize, Serialize};
use wire::{CellId, Hash, Index, PeerId, Signature, encode};

use crate::{Configuration, Entry, Group, Payload, Receipt};

const PURPOSE: &str = "driftmoor export";

/// One voter's signature.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// `None` if the voter knew that the entry is committed.
    receipt: Option<Receipt>,
    signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportCertificate {
    voters: Vec<PeerId>,
    /// That of all who had only logged the entry.
    receipt: Option<Receipt>,
    /// In the order of the voters.
    signed: Vec<Signed>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Signed {
    /// Its place in the list.
    voter: u8,
    has_receipt: bool,
    signature: Signature,
}

/// What is signed, bound to the cell that says it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject(Hash);

impl Subject {
    pub fn new(world: Hash, cell: CellId, said: &impl Serialize) -> Self {
        Self(Hash::of(&encode(&(world, cell, said))))
    }
}

impl ExportCertificate {
    pub fn unsigned(voters: Vec<PeerId>) -> Self {
        Self { voters, receipt: None, signed: Vec::new() }
    }

    pub fn for_voters_of(config: &Configuration) -> Self {
        Self::unsigned(config.voters().map(|voter| voter.contact.id).collect())
    }

    pub fn is_for(&self, config: &Configuration) -> bool {
        config.voters().map(|voter| &voter.contact.id).eq(&self.voters)
    }

    pub fn attest(&self, identity: &wire::Identity, subject: Subject, receipt: Option<Receipt>) -> Attestation {
        Attestation { receipt, signature: identity.sign(PURPOSE, &encode(&(subject, &self.voters, receipt))) }
    }

    /// Returns whether it is new, genuine and a voter's, and agrees with the others.
    pub fn add(&mut self, subject: Subject, signer: PeerId, attestation: Attestation) -> bool {
        let Attestation { receipt, signature } = attestation;
        let Some(voter) = self.voters.iter().position(|&it| it == signer).map(|it| it as u8) else { return false };
        let Err(place) = self.signed.binary_search_by_key(&voter, |it| it.voter) else { return false };
        let agrees = receipt.zip(self.receipt).is_none_or(|(one, other)| one == other);
        let is_good = agrees && self.verifies(subject, signer, attestation);
        if is_good {
            self.receipt = self.receipt.or(receipt);
            self.signed.insert(place, Signed { voter, has_receipt: receipt.is_some(), signature });
        }
        is_good
    }

    fn verifies(&self, subject: Subject, signer: PeerId, Attestation { receipt, signature }: Attestation) -> bool {
        signer.signed(PURPOSE, &encode(&(subject, &self.voters, receipt)), &signature)
    }

    /// Unchecked.
    pub fn signers(&self) -> impl Iterator<Item = PeerId> {
        self.signed.iter().filter_map(|it| self.voters.get(usize::from(it.voter)).copied())
    }

    pub fn voters(&self) -> &[PeerId] {
        &self.voters
    }

    /// Unchecked.
    pub fn names_a_majority(&self) -> bool {
        2 * self.signed.len() > self.voters.len()
    }

    /// Whether a majority of the voters that it names have signed this.
    pub fn certifies(&self, subject: Subject) -> bool {
        let is_genuine = |&Signed { voter, has_receipt, signature }: &Signed| {
            let attestation = Attestation { receipt: self.receipt.filter(|_| has_receipt), signature };
            self.voters.get(usize::from(voter)).is_some_and(|&signer| self.verifies(subject, signer, attestation))
        };
        self.voters.len() <= Configuration::MAX
            && self.voters.iter().enumerate().all(|(place, voter)| !self.voters[..place].contains(voter))
            && self.signed.is_sorted_by(|one, next| one.voter < next.voter)
            && self.names_a_majority()
            && self.signed.iter().all(is_genuine)
    }
}

impl Group {
    /// The entries that follow `index`, committed or not, as far as they follow the checkpoint.
    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = (Index, &Entry)> {
        let log = self.node.store();
        log.after(index.clamp(log.checkpoint.index, log.last()))
    }

    /// What our `receipt` says of the entry at `index`, if a majority of such would show that it is committed.
    pub fn receipt_for(&self, index: Index, receipt: Receipt) -> Option<Receipt> {
        let mut unapplied = self.entries_after(self.applied()).take_while(|&(at, _)| at <= index);
        let shows_a_commit = index <= receipt.index
            && (receipt.epoch, receipt.config) == (self.epoch(), self.config().index)
            && self.node.store().entry(index).is_some_and(|entry| entry.epoch == receipt.epoch)
            && !unapplied.any(|(_, entry)| matches!(entry.payload, Payload::Change(_)));
        shows_a_commit.then(|| receipt.up_to(index))
    }
}

#[cfg(test)]
mod tests {
    use wire::{Epoch, Identity};

    use super::*;

    fn key(number: u8) -> Identity {
        Identity::from_secret([number; 32])
    }

    fn subject(said: &str) -> Subject {
        Subject::new(Hash([0; 32]), CellId(1), &said)
    }

    fn receipt(epoch: u64, config: u64, incarnations: Option<[u8; 8]>) -> Option<Receipt> {
        Some(wire::decode(&encode(&(Epoch(epoch), Index(config), Index(9), incarnations))).unwrap())
    }

    /// Of five voters, of whom two have logged the entry.
    fn one_short() -> ExportCertificate {
        let mut certificate = ExportCertificate::unsigned((1..=5).map(|it| key(it).id()).collect());
        assert!([1, 2].into_iter().all(|it| add(&mut certificate, it, receipt(1, 1, None))));
        certificate
    }

    fn add(certificate: &mut ExportCertificate, signer: u8, receipt: Option<Receipt>) -> bool {
        certificate.add(subject("true"), key(signer).id(), certificate.attest(&key(signer), subject("true"), receipt))
    }

    #[test]
    fn it_takes_a_majority_and_certifies_only_what_they_signed() {
        for third in [receipt(1, 1, None), None] {
            let mut certificate = one_short();
            assert!(!certificate.certifies(subject("true")));
            assert!(add(&mut certificate, 3, third) && certificate.certifies(subject("true")));
            assert!(!certificate.certifies(subject("false")));
        }
    }

    #[test]
    fn receipts_must_agree_in_epoch_configuration_and_incarnations() {
        for other in [receipt(2, 1, None), receipt(1, 2, None), receipt(1, 1, Some([1; 8]))] {
            let mut certificate = one_short();
            assert!(!add(&mut certificate, 3, other));
            let Attestation { signature, .. } = certificate.attest(&key(3), subject("true"), other);
            certificate.signed.push(Signed { voter: 2, has_receipt: true, signature });
            assert!(!certificate.certifies(subject("true")));
        }
    }

    #[test]
    fn no_stranger_counts_and_no_voter_twice_and_the_list_cannot_be_shortened() {
        let (mut doubled, mut shortened) = (one_short(), one_short());
        assert!(!add(&mut doubled, 6, None) && !add(&mut doubled, 2, None));
        doubled.signed.push(doubled.signed[1]);
        shortened.voters.truncate(3);
        assert!(!doubled.certifies(subject("true")) && !shortened.certifies(subject("true")));
    }
}
