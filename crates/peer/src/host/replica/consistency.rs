//! Comparing a replica's state with those of the other members.
//!
//! Every replica takes a [`Digest`] at fixed places in the log, and where the cell falls asleep. The coordinator sends
//! its own to the members, and while all agree nothing more is said. A member that hears of a digest unlike its own sends
//! its own to all. So whoever is the odd one out, even the coordinator, soon has the word of a majority for that.

use group::Configuration;
use wire::PeerId;

use crate::cell::Digest;

/// Digests kept of each member. A follower that defers applying is a checkpoint or so behind its coordinator.
const KEPT: usize = 4;

#[derive(Default)]
pub(super) struct Consistency {
    /// Oldest first, each with whether the others have been sent it.
    own: Vec<(Digest, bool)>,
    /// Those that differ from ours, or that we have yet to reach. Usually none.
    others: Vec<(PeerId, Digest)>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Finding {
    /// Send this to all members.
    Announce(Digest),
    /// A majority of the voters agree with each other, and not with us.
    Outvoted,
    /// So many differ from us, this one among them, that no majority agrees with us.
    Disputed(PeerId),
}

impl Consistency {
    /// Takes one of our own. A state that is loaded again passes the same places again.
    pub fn take(&mut self, digest: Digest, announce: bool) -> Option<Finding> {
        if digest.after <= self.reached() {
            return None;
        }
        self.own.drain(..self.own.len().saturating_sub(KEPT - 1));
        self.own.push((digest, announce));
        announce.then_some(Finding::Announce(digest))
    }

    pub fn hear(&mut self, member: PeerId, digest: Digest) {
        self.others.retain(|(other, earlier)| (*other, earlier.after) != (member, digest.after));
        if self.others.iter().filter(|(other, _)| *other == member).count() >= KEPT {
            self.others.iter().position(|(other, _)| *other == member).map(|oldest| self.others.remove(oldest));
        }
        self.others.push((member, digest));
    }

    pub fn review(&mut self, config: &Configuration) -> Vec<Finding> {
        let (reached, own) = (self.reached(), &self.own);
        let differs = |theirs: &Digest| own.iter().any(|(ours, _)| ours.after == theirs.after && ours != theirs);
        self.others.retain(|(peer, it)| config.on_peer(*peer).is_some() && (it.after > reached || differs(it)));
        self.others.shrink_to_fit();

        let mut findings = Vec::new();
        for (ours, announced) in &mut self.own {
            let dissent = self.others.iter().filter(|(_, theirs)| theirs.after == ours.after);
            if dissent.clone().next().is_some() && !std::mem::replace(announced, true) {
                findings.push(Finding::Announce(*ours));
            }
            let votes = dissent.filter(|(peer, _)| config.on_peer(*peer).is_some_and(|member| member.voter));
            let has_majority = |digest| votes.clone().filter(|(_, same)| same == digest).count() >= config.majority();
            if votes.clone().any(|(_, digest)| has_majority(digest)) {
                findings.push(Finding::Outvoted);
            } else if config.voters().count() - votes.clone().count() < config.majority() {
                findings.extend(votes.clone().next().map(|&(peer, _)| Finding::Disputed(peer)));
            }
        }
        findings
    }

    fn reached(&self) -> u64 {
        self.own.last().map_or(0, |(digest, _)| digest.after)
    }
}

#[cfg(test)]
mod tests {
    use wire::{Contact, MemberId};

    use super::*;

    /// What the first of `voters` finds, whose own hash is 0, when the next ones have these.
    fn findings(voters: u8, theirs: &[u8]) -> Vec<Finding> {
        let seat = |n| (MemberId(n as u64 + 1), Contact::new(PeerId([n; 32]), crate::cell::NOWHERE));
        let mut consistency = Consistency::default();
        (1..).zip(theirs).for_each(|(peer, &hash)| consistency.hear(PeerId([peer; 32]), digest(hash)));
        consistency.take(digest(0), false);
        consistency.review(&Configuration::of_voters(&Vec::from_iter((0..voters).map(seat))))
    }

    fn digest(hash: u8) -> Digest {
        Digest { after: 128, hash: [hash; 8] }
    }

    #[test]
    fn only_a_majority_that_agrees_with_itself_outvotes_a_replica() {
        let announce = || Finding::Announce(digest(0));
        assert_eq!(findings(5, &[0, 0]), []);
        assert_eq!(findings(5, &[7, 7, 0]), [announce()]);
        assert_eq!(findings(5, &[7, 7, 7]), [announce(), Finding::Outvoted]);
        assert_eq!(findings(5, &[7, 7, 8]), [announce(), Finding::Disputed(PeerId([1; 32]))]);
        assert_eq!(findings(2, &[7]), [announce(), Finding::Disputed(PeerId([1; 32]))]);
    }
}
