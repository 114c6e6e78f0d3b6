//! Asking who coordinates a cell, and what others say of its group.

use group::Position;
use protocol::{Cause, Tag};
use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, Epoch, Index, PeerId, Set, Version};

use crate::cell::Login;

/// What somebody says of a cell's group. `routes` decides whether to believe it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hint {
    pub epoch: Epoch,
    pub coordinator: Option<Contact>,
    /// The index of the configuration that `voters` come from.
    pub config: Index,
    /// Some may be missing, so their number does not give the [majority](Self::majority).
    pub voters: Vec<Contact>,
    /// How many are missing, since they have said that they do not host the cell.
    pub vacant: u8,
    pub footing: Footing,
}

/// What the teller makes of the configuration that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Footing {
    #[default]
    Firm,
    /// It cannot reach a majority of these voters.
    Stranded,
    /// Nor will it ever, since too many have given up their seats. So it is no witness against a later configuration.
    Defunct,
}

impl Hint {
    /// It says nothing of the voters.
    pub fn of_coordinator(epoch: Epoch, coordinator: Contact) -> Self {
        Self { epoch, coordinator: Some(coordinator), ..Self::default() }
    }

    /// Without the voters, if they are those of the `known` configuration.
    pub fn beyond(mut self, known: Index) -> Self {
        if self.config == known {
            self.voters.clear();
        }
        self
    }

    /// The same, from somebody who does not claim to host the cell.
    pub fn into_hearsay(self) -> Self {
        Self { config: Index(0), ..self }
    }

    pub fn is_hearsay(&self) -> bool {
        self.config == Index(0)
    }

    pub fn majority(&self) -> usize {
        (self.voters.len() + usize::from(self.vacant)) / 2 + 1
    }

    /// No more voters than a group can have, and each once, or one liar could pass for a majority.
    pub fn tidy(&mut self) {
        self.voters.truncate(group::Configuration::MAX);
        let mut seen = Set::default();
        self.voters.retain(|voter| seen.insert(voter.id));
        self.voters.shrink_to(group::Configuration::MAX);
    }

    /// `peer` has said that it does not host the cell.
    pub fn leave_out(&mut self, peer: PeerId) {
        let left_out = self.voters.extract_if(.., |voter| voter.id == peer).count();
        self.vacant = self.vacant.saturating_add(left_out as u8);
    }

    pub fn is_stranded(&self) -> bool {
        self.footing != Footing::Firm
    }

    pub fn is_defunct(&self) -> bool {
        self.footing == Footing::Defunct
    }

    pub fn names(&self, peer: PeerId) -> bool {
        self.coordinator.iter().chain(&self.voters).any(|voter| voter.id == peer)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RouteTalk {
    /// Who coordinates? With `doubt`, the one that the asker knew does not answer. The voters of `config` need not be
    /// repeated.
    Where {
        doubt: bool,
        config: Index,
    },
    Here(Hint),
    NotHere,
    /// To any member: show me your last committed state.
    Peek,
    /// From a newcomer, who also wants the way to the `sought` cell. A peer that has no player answers with this cell.
    WhereAreYou {
        sought: Option<CellId>,
    },
    /// To any member: show me what a stranger may see of your last committed state.
    Afar(Tag),
    /// Follows `Here` if the asker has doubts, and the cell saves nothing.
    Stalled(Box<Stall>),
    /// From a member that sees no cause. One that is stalled too answers `Stalled`.
    WhyStalled,
    /// To any voter: I have only one voter's word for this. Does your log bear it out?
    Check(Box<Assertion>),
    /// A voter that cannot tell says nothing.
    Checked(Box<Assertion>, bool),
    /// From a signpost: who coordinates? Directions will do.
    WhichWay,
    /// The coordinator's answer to `WhyStalled`: only the asker's replica is behind.
    NotStalled,
}

/// What a player does not take from one voter alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Assertion {
    /// The asker's avatar has a login that fences this one.
    Fenced(Login),
    /// The cell's history lacks this position, or what its epoch went on to commit.
    Lacks(Position, Option<Index>),
    /// It has this position, and this version there.
    Has(Position, Version),
}

/// Why one cell saves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stall {
    /// The index of the configuration that this goes by.
    pub config: Index,
    pub cause: Cause,
    pub needed: u32,
    pub absent: Vec<PeerId>,
}

impl Stall {
    pub fn is_sound(&self) -> bool {
        self.needed as usize <= self.absent.len() && self.absent.len() <= group::Configuration::MAX
    }

    pub fn of(cause: Cause) -> Self {
        Self { config: Index(0), cause, needed: 0, absent: Vec::new() }
    }

    /// Of two accounts of a cell, the greater is the better informed.
    pub fn weight(&self) -> impl Ord + use<> {
        (self.config, self.cause != Cause::FormerVoters, self.cause != Cause::Unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voter(n: u8) -> Contact {
        Contact::new(wire::Identity::from_secret([n; 32]).id(), ([127, 0, 0, n], 1).into())
    }

    #[test]
    fn voters_who_are_left_out_still_count_towards_the_majority() {
        let mut hint = Hint { voters: (1..=5).map(voter).collect(), ..Hint::default() };
        [1, 2, 3, 3, 9].into_iter().for_each(|n| hint.leave_out(voter(n).id));
        assert_eq!((hint.voters.len(), hint.majority()), (2, 3));
    }

    #[test]
    fn a_voter_who_is_named_five_times_counts_once() {
        let mut hint = Hint { voters: [1, 1, 2, 1, 1, 1].map(voter).into(), ..Hint::default() };
        hint.tidy();
        assert_eq!(hint.voters, [1, 2].map(voter));
    }
}
