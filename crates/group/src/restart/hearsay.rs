//! What others say against a disk.
//!
//! Anybody could make up a later entry, log or incarnation. So those only *contest* a disk: it waits, and is no witness, until
//! the other voters confirm it or its owner overrules them. It is outdated only if it is also shown a certificate that it has
//! signed itself, for an entry that its log lacks.

use super::Doubt;
use crate::Group;
use crate::certificate::CheckpointCertificate;
use crate::group::Phase;

impl Group {
    /// The owner says that the disk holds all that was last written. Returns whether this member has use for that: no word
    /// counts for a disk that is known to be a copy. Nor does it outweigh hearsay that only comes later, and that the
    /// owner could not know of.
    pub fn take_owners_word(&mut self) -> bool {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return false };
        if confirmation.doubt == Doubt::Contested {
            (confirmation.doubt, confirmation.overrules_hearsay) = (Doubt::Unproven, true);
            confirmation.answers.clear();
        }
        confirmation.has_word = true;
        confirmation.hurry();
        confirmation.is_said_current()
    }

    pub(super) fn overrules_hearsay(&self) -> bool {
        matches!(&self.phase, Phase::Unconfirmed(it) if it.overrules_hearsay && it.is_said_current())
    }

    /// Looks for this member's signature on an entry beyond its log, in its chain and in `checkpoint`.
    pub(crate) fn seek_proof_of_age(&mut self, checkpoint: Option<&CheckpointCertificate>) {
        let is_proven = matches!(self.doubt(), Some(doubt) if doubt < Doubt::Outdated)
            && (self.has_signed_a_later_change() || checkpoint.is_some_and(|it| self.has_signed_later_checkpoint(it)));
        if !is_proven {
            return;
        }
        self.doubt_disk(Doubt::Outdated);
        if let Phase::Unconfirmed(confirmation) = &mut self.phase {
            confirmation.has_untold_proof = true;
        }
    }

    /// Whether its own signature has shown the disk to be outdated, since this was last asked.
    pub fn take_proof_of_age(&mut self) -> bool {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return false };
        std::mem::take(&mut confirmation.has_untold_proof)
    }
}
