//! Which members of a group are withheld a vote, so that no branch of the invitation tree has a majority.
//! [`crate::placement::minority`] has the rule, and [`super::votes`] takes the steps.

use group::{Change, Group, Member, Standing};
use wire::PeerId;

use crate::net::Net;
use crate::net::age::is_sidelined;
use crate::placement::minority::FEWEST;

pub(super) struct Electorate<'a> {
    net: &'a Net,
    group: &'a Group,
    /// The voters that are staying.
    serving: Vec<&'a Member>,
}

impl<'a> Electorate<'a> {
    pub fn new(net: &'a Net, group: &'a Group, is_lost: impl Fn(&Member) -> bool) -> Self {
        Self { net, group, serving: group.config().voters().filter(|voter| !is_lost(voter)).collect() }
    }

    /// Who should have no vote, of the serving voters and these learners.
    pub fn withheld(&self, learners: &[&'a Member]) -> Vec<&'a Member> {
        self.withheld_among(self.serving.iter().chain(learners).copied())
    }

    /// The learners that run and will get no vote.
    pub fn bystanders(&self) -> Vec<&'a Member> {
        let learners: Vec<_> = self.running_learners().collect();
        let mut withheld = if learners.is_empty() { learners } else { self.withheld(&learners) };
        withheld.retain(|member| !member.voter);
        withheld
    }

    /// Whether some branch would have half of the votes if every learner were promoted while the lost still count. Then the
    /// lost are shed before they are replaced: a branch fails together, and its next member may be dead as well.
    pub fn has_no_room(&self) -> bool {
        let learners: Vec<_> = self.running_learners().collect();
        !learners.is_empty() && !self.withheld_among(self.group.config().voters().chain(learners)).is_empty()
    }

    /// If a branch has half of the votes already, shedding an outsider would give it the majority. So it loses one first.
    pub fn demotion_before_shedding(&self) -> Option<Change> {
        let voters = self.group.config().voters();
        (self.serving.len() < voters.clone().count()).then(|| self.demotion(&self.withheld_among(voters)))?
    }

    /// Takes the vote of one of these, if the other voters can do without it.
    pub fn demotion(&self, withheld: &[&Member]) -> Option<Change> {
        let left = self.group.config().voters().count() - 1;
        let serving_besides = |it: &Member| self.serving.iter().filter(|other| other.id != it.id).count();
        let is_spare = |it: &&&Member| it.voter && serving_besides(it) >= FEWEST.max(left / 2 + 1);
        withheld.iter().find(is_spare).map(|member| Change::Demote(member.id))
    }

    /// How many voters share a branch with this peer, each counted once for every branch that they share.
    pub fn kin_of(&self, peer: PeerId) -> usize {
        let branches = self.net.branches(peer);
        let theirs = self.group.config().voters().flat_map(|voter| self.net.branches(voter.contact.id));
        theirs.filter(|branch| branches.contains(branch)).count()
    }

    fn running_learners(&self) -> impl Iterator<Item = &'a Member> {
        let Self { net, group, .. } = *self;
        let learners = group.config().members.iter().filter(|it| !it.voter);
        learners.filter(move |it| net.standing(it.contact.id) == Standing::Up && !is_sidelined(net, group, it))
    }

    /// The lost go first, then learners, and the coordinator last.
    fn withheld_among(&self, members: impl Iterator<Item = &'a Member>) -> Vec<&'a Member> {
        let mut members: Vec<_> = members.collect();
        members.sort_by_key(|it| (it.id != self.group.me(), !self.serving.iter().any(|voter| voter.id == it.id)));
        self.net.withheld(&members, |member| member.contact.id)
    }
}
