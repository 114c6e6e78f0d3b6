//! Which imports a follower takes: those for which two voters vouch, since one of the two is honest.
//!
//! An entry that is [countersigned](Countersignature) has both signatures, so it does not matter who sends it. In one of earlier
//! rules the sender stands for the proposer. That fails if the endorser is the sender, and only a yield (`vetting`) is then sure to help.

use wire::{Index, PeerId};

use super::Replica;
use crate::cell::{Command, Countersignature, Import, imports_among};
use crate::env::Env;
use crate::sizes::SHED_FLOOR;

impl Replica {
    pub(super) fn takes_imports(&mut self, env: &mut Env, sender: PeerId, index: Index, commands: &[Command]) -> bool {
        self.group.config_at(index).is_some_and(|it| it.voters().count() < SHED_FLOOR)
            || self.vetting.yields_to(env.net.now, sender) && !self.can_be_proven(env, index)
            || imports_among(commands).all(|import| {
                let proposer = || Countersignature::signer(&env.net.world, self.cell, commands);
                self.has_voucher_beside(env, sender, import)
                    || proposer().is_some_and(|it| self.has_voted(it) && self.has_voucher_beside(env, it, import))
                    || self.knows_signers(env, sender, import)
            })
    }

    /// A number that another cell's voters have signed must be taken up, or its import could never count.
    pub(super) fn takes_cut(&self, Env { net, .. }: &Env, index: Index, commands: &[Command]) -> bool {
        commands.iter().all(|command| {
            let &Command::Cut { number, after } = command else { return true };
            let brings_it =
                |it: &Import| it.cut >= number && it.certificate.certifies(it.subject(&net.world, self.cell));
            index.0.checked_sub(1) == Some(after.0)
                && (number.is_plausible(net.date()) || imports_among(commands).any(brings_it))
        })
    }

    /// Whether an honest entry at `index` is countersigned, and by voters of whom we know.
    fn can_be_proven(&mut self, env: &mut Env, index: Index) -> bool {
        self.group.config_at(index).is_some()
            && self.rouse(env, self.group.applied()).is_some_and(|it| it.state.wants_countersignatures())
    }

    /// An honest signer signs only for a cell that it hosts, and only beside that cell's true voters.
    fn has_voucher_beside(&self, env: &Env, first: PeerId, import: &Import) -> bool {
        let Import { from, certificate, endorsement, .. } = import;
        let is_second = |peer| peer != first && self.has_voted(peer);
        certificate.signers().any(is_second)
            || endorsement.as_ref().is_some_and(|it| {
                is_second(it.by) && it.signers.cover(certificate) && it.is_genuine(&env.net.world, *from)
            })
    }

    fn knows_signers(&self, Env { net, routes, .. }: &mut Env, sender: PeerId, import: &Import) -> bool {
        let is_known = routes.has_signers_of(import.from, &import.certificate);
        tracing::debug!(cell = %self.cell, from = %import.from, is_known, "no fellow vouches for an import");
        if !is_known && net.world.contains(import.from) && self.vetting.has_asked_in_vain(net.now, sender) {
            routes.seek_signers(net, import.from, None);
        }
        is_known
    }
}
