//! Certified changes in a row, and the one rule by which they lead on from a configuration that is already believed.
//!
//! A link that changes the believed configuration needs a majority of it, or of the next where that
//! [could have elected](can_go_ahead). A link may also *skip* to a later configuration, if its signers include a majority of the
//! believed one: an honest one among them has applied that later one, and so has seen its certificate. A member's own
//! signature does as well, where it was one of two voters or alone: see [`own_signatures`](super::own_signatures).

use serde::{Deserialize, Serialize};
use wire::{Epoch, Index, MemberId, PeerId};

use super::{Signatures, Signer, Statement};
use crate::change::can_go_ahead;
use crate::log::NUMBER_LIMIT;
use crate::{Change, Configuration};

/// One committed change, and its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Link {
    /// What was changed, unless the link before has made that.
    pub before: Option<Configuration>,
    pub index: Index,
    pub change: Change,
    pub epoch: Epoch,
    pub signatures: Signatures,
}

/// A link, and the configurations on either side of it.
pub(crate) struct Step {
    pub before: Configuration,
    pub link: Link,
    pub after: Configuration,
}

/// Links in the order of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof(pub(crate) Vec<Link>);

/// The last configuration that a member believes, as far as somebody who would prove a later one needs to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standpoint {
    pub member: MemberId,
    pub config: Index,
    voters: Vec<MemberId>,
}

impl Standpoint {
    pub(crate) fn of(member: MemberId, config: &Configuration) -> Self {
        Self { member, config: config.index, voters: config.voters().map(|voter| voter.id).collect() }
    }

    pub(super) fn can_skip_to(&self, step: &Step) -> bool {
        let voters = &self.voters[..self.voters.len().min(Configuration::MAX)];
        let known = step.link.signatures.0.iter().filter(|(signer, _)| voters.contains(signer));
        step.before.index > self.config && 2 * known.count() > voters.len()
    }
}

impl Link {
    fn step_from(&self, last: Option<&Configuration>) -> Option<Step> {
        let before = self.before.as_ref().or(last).filter(|it| it.index < self.index && it.is_sound())?;
        Some(Step { after: before.after(self.index, self.change)?, before: before.clone(), link: self.clone() })
    }
}

impl Step {
    /// The link, such that it can stand first.
    pub(super) fn into_first(self) -> Link {
        Link { before: Some(self.before), ..self.link }
    }

    /// Whether it could not be committed without this member, who would then go on from it.
    pub(super) fn needed(&self, member: MemberId) -> bool {
        self.before.depends_on(member) && self.link.signatures.of(member).is_some()
    }

    /// `me` is the verifier's seat, if it has one.
    fn leads_on_from(&self, signer: &Signer, me: Option<MemberId>, believed: &Configuration) -> bool {
        let Self { before, link, after } = self;
        let statement = Statement::change(before, after, link.epoch);
        let has_majority = |config| link.signatures.certify(signer, statement, config);
        let is_own_word = |me| {
            self.needed(me)
                && before.on_peer(signer.peer()).is_some_and(|it| it.id == me)
                && link.signatures.include_own(signer, me, statement)
        };
        (before == believed || before.index > believed.index && (has_majority(believed) || me.is_some_and(is_own_word)))
            && (has_majority(before) || can_go_ahead(before, after) && has_majority(after))
    }
}

impl Proof {
    /// More than a chain holds of the shortest links.
    const MAX_LINKS: usize = 1536;

    pub fn is_sound(&self) -> bool {
        self.0.len() <= Self::MAX_LINKS
            && self.0.is_sorted_by(|one, next| one.index < next.index)
            && self.0.iter().all(|link| link.index.0 < NUMBER_LIMIT && link.signatures.is_sound())
    }

    /// How many signatures checking it may take.
    pub fn signatures(&self) -> usize {
        self.0.iter().map(|link| link.signatures.0.len()).sum()
    }

    /// Leaves out a configuration that the addressee has.
    pub(super) fn for_one_at(mut self, config: Index) -> Self {
        self.0.first_mut().map(|first| first.before.take_if(|before| before.index == config));
        self
    }

    /// Unchecked. A link that follows from nothing is left out.
    pub(super) fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        for link in &self.0 {
            steps.extend(link.step_from(steps.last().map(|last| &last.after)));
        }
        steps
    }

    /// The steps that are certified, from `believed` on.
    pub(super) fn follow(&self, signer: &Signer, me: Option<MemberId>, believed: &Configuration) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        for link in self.0.iter().filter(|link| link.index > believed.index) {
            let last = steps.last().map_or(believed, |last| &last.after);
            match link.step_from(Some(last)).filter(|step| step.leads_on_from(signer, me, last)) {
                Some(step) => steps.push(step),
                None => break,
            }
        }
        steps
    }

    /// For one who believes no configuration that it leads from: who signed its first link, and where it leads from there.
    /// That is worth as much as those peers are.
    pub fn on_its_own_word(&self, signer: &Signer) -> Option<(Vec<PeerId>, Configuration)> {
        let first = self.0.first().filter(|_| self.is_sound())?;
        let start = first.before.as_ref().filter(|start| first.signatures.name_a_majority(start))?;
        let end = self.follow(signer, None, start).pop()?.after;
        Some((first.signatures.of_voters(start).map(|(peer, _)| peer).collect(), end))
    }
}
