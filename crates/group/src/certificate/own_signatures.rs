//! Finding a member's own signature on something that its log lacks, which shows its disk to be an old copy.

use super::proof::Step;
use super::{CheckpointCertificate, Signatures, Statement};
use crate::Group;

impl Group {
    pub(crate) fn has_signed_a_later_change(&self) -> bool {
        let last = self.last_index();
        let is_lost = |Step { before, link, after }: &Step| {
            // A coordinator signs while it writes, so a change that others could commit by themselves may never have been on its disk.
            let was_written = before.index > last || before.depends_on(self.me) && after.depends_on(self.me);
            link.index > last
                && was_written
                && self.is_among(&link.signatures, Statement::change(before, after, link.epoch))
        };
        self.chain.last_link() > Some(last) && self.chain.latest(usize::MAX).steps().iter().any(is_lost)
    }

    pub(crate) fn has_signed_later_checkpoint(&self, certificate: &CheckpointCertificate) -> bool {
        certificate.index > self.last_index()
            && self.is_among(&certificate.signatures, Statement::Checkpoint(certificate.index, certificate.hash))
    }

    fn is_among(&self, signatures: &Signatures, statement: Statement) -> bool {
        let own = signatures.0.iter().find(|(signer, _)| *signer == self.me);
        own.is_some_and(|(_, signature)| self.signer.verifies(self.signer.peer(), statement, signature))
    }
}
