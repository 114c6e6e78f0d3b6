//! What others say against a disk.
//!
//! Anybody could make up a later entry, log or incarnation. So those only *contest* a disk: it waits, and is no witness, until
//! the other voters confirm it or its owner vouches for it. It is outdated only if it is also shown a certificate that it has
//! signed itself, for an entry that its log lacks.

use wire::{Index, PeerId};

use super::Doubt;
use crate::Group;
use crate::certificate::CheckpointCertificate;
use crate::group::Phase;

/// What has shown a member that its disk went back. The peer must hold it against its other replicas too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refutation {
    /// Its own, on an entry no later than this one.
    Signature(Index),
    /// That peer's, which needed this member up to here.
    Log(PeerId, Index),
    /// A later one of its own, and the peer that knows that one to have been confirmed, if any.
    Incarnation(Option<PeerId>),
}

impl Group {
    /// The owner says that the disk holds all that was last written. Returns whether this member has use for that: no word
    /// counts for a disk that is known to be a copy. Nor does it outweigh hearsay that only comes later, and that the
    /// owner could not know of. A later entry contests the disk again whenever it is shown.
    pub fn take_owners_word(&mut self) -> bool {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return false };
        if confirmation.doubt == Doubt::Contested {
            (confirmation.doubt, confirmation.overrules_hearsay) = (Doubt::Unproven, true);
            confirmation.unseated_at = None;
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
        if self.doubt().is_none_or(|doubt| doubt == Doubt::Outdated) {
            return;
        }
        let change = self.chain.last_link().filter(|_| self.has_signed_a_later_change());
        let checkpoint = checkpoint.filter(|it| self.has_signed_later_checkpoint(it)).map(|it| it.index);
        if let Some(index) = change.max(checkpoint) {
            self.doubt_disk(Doubt::Outdated);
            self.refutations.push(Refutation::Signature(index));
        }
    }

    /// All since this was last asked.
    pub fn take_refutations(&mut self) -> Vec<Refutation> {
        std::mem::take(&mut self.refutations)
    }
}
