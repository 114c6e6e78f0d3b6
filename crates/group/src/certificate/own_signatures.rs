//! Finding a member's own signature on something that its log lacks, which shows its disk to be an old copy.
//!
//! It also lets one of two voters catch up, whom the other cannot replace, and whose old disk the other's chain may not reach.
//! Such a voter signs a change only of a configuration that it believes, so it can believe that again on its own word. And as a
//! pair settles each signs the checkpoint for the other, since those who certified it may be unknown to an old disk.

use wire::{Contact, MemberId};

use super::proof::Step;
use super::{CheckpointCertificate, Signatures, Statement};
use crate::message::Body;
use crate::{Configuration, Group, Message};

impl Group {
    pub(crate) fn has_signed_a_later_change(&self) -> bool {
        let last = self.last_index();
        let is_lost = |Step { before, link, after }: &Step| {
            // A coordinator signs while it writes, so a change that others could commit by themselves may never have been on its disk.
            let was_written = before.index > last || before.depends_on(self.me) && after.depends_on(self.me);
            link.index > last
                && was_written
                && link.signatures.include_own(&self.signer, self.me, Statement::change(before, after, link.epoch))
        };
        self.chain.last_link() > Some(last) && self.chain.latest(usize::MAX).steps().iter().any(is_lost)
    }

    pub(crate) fn has_signed_later_checkpoint(&self, certificate: &CheckpointCertificate) -> bool {
        certificate.index > self.last_index()
            && certificate.signatures.include_own(&self.signer, self.me, certificate.statement())
    }

    /// Our signature alone on our checkpoint, if `message` may settle a pair and the certificate lacks that.
    pub(super) fn countersign_checkpoint(&self, message: &Message) -> Option<CheckpointCertificate> {
        let pair = self.certified();
        let may_settle = pair.unsettled && pair.depends_on(self.me) && pair.depends_on(message.to);
        if !may_settle || !matches!(message.body, Body::Append { .. } | Body::Appended { .. }) {
            return None;
        }
        let certificate = self.chain.of_checkpoint(self.checkpoint().index)?;
        let own = || Signatures(vec![(self.me, self.signer.sign(self.me, certificate.statement()))]);
        certificate.signatures.of(self.me).is_none().then(|| CheckpointCertificate { signatures: own(), ..certificate })
    }

    /// Adds the sender's signature to our checkpoint's certificate.
    pub(crate) fn keep_countersignature(&mut self, sender: Contact, member: MemberId, theirs: &CheckpointCertificate) {
        let Some(mut ours) = self.chain.of_checkpoint(theirs.index) else { return };
        let is_wanted = ours.signatures.of(member).is_none() && ours.signatures.0.len() < Configuration::MAX;
        let signature = theirs.signatures.of(member).filter(|_| is_wanted);
        if let Some(signature) = signature.filter(|it| self.signer.verifies(sender.id, member, ours.statement(), it)) {
            ours.signatures.0.push((member, signature));
            self.chain.set_checkpoint(&ours, &mut self.outputs);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Bytes, CellId, Epoch, Hash, Identity, Index, Planted, Rng, Time};

    use super::super::{Link, Proof};
    use super::*;
    use crate::{Change, ChunkList, LogSnapshot, Signer};

    const TRUE_SEAT: MemberId = MemberId(5);
    const SECOND_SEAT: MemberId = MemberId(9);

    fn signer(key: u8) -> Signer {
        Signer::new(Identity::from_secret([key; 32]).into(), Hash([0; 32]), CellId(0))
    }

    fn voters(keys: &[u8]) -> Configuration {
        let seat = |&key: &u8| (MemberId(key.into()), Contact::new(signer(key).peer(), ([127, 0, 0, key], 1).into()));
        Configuration::of_voters(&Vec::from_iter(keys.iter().map(seat)))
    }

    fn one_of_five() -> Group {
        let snapshot = LogSnapshot::first(voters(&[1, 2, 3, 4, 5]), Bytes::new(), ChunkList::default());
        Group::fill(Time(0), TRUE_SEAT, snapshot, true, signer(5), Rng::with_seed(1), Planted::default()).unwrap()
    }

    #[test]
    fn a_change_that_its_peer_has_signed_in_another_seat_is_not_a_members_own_word() {
        for (seat, is_believed) in [(TRUE_SEAT, true), (SECOND_SEAT, false)] {
            let (before, index, epoch) = (Configuration { index: Index(50), ..voters(&[1, 5]) }, Index(51), Epoch(7));
            let statement = Statement::change(&before, &before.after(index, Change::Settle).unwrap(), epoch);
            let signatures = Signatures(vec![
                (MemberId(1), signer(1).sign(MemberId(1), statement)),
                (TRUE_SEAT, signer(5).sign(seat, statement)),
            ]);
            let link = Link { before: Some(before), index, change: Change::Settle, epoch, signatures };
            let mut group = one_of_five();
            group.take_proof(&Proof(vec![link]));
            assert_eq!(group.certified().index == index, is_believed);
        }
    }

    #[test]
    fn nor_is_a_checkpoint() {
        for (seat, is_believed) in [(TRUE_SEAT, true), (SECOND_SEAT, false)] {
            let (index, hash) = (Index(1000), Hash([7; 32]));
            let signatures = Signatures(vec![(TRUE_SEAT, signer(5).sign(seat, Statement::Checkpoint(index, hash)))]);
            let certificate = CheckpointCertificate { index, hash, signatures };
            assert_eq!(one_of_five().has_signed_later_checkpoint(&certificate), is_believed);
        }
    }
}
