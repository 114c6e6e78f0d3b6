//! Showing that a coordinator was elected, and that its log has all that was saved before.
//!
//! A vote is signed, and names the [`End`] of its voter's log. The winner shows the votes to each member, as its [`Mandate`]. It also
//! names the *floor*: the latest of those ends that its own log passes through. A member takes no entries from it that lead elsewhere.
//!
//! A voter whose log ended no later than the floor is *cleared*. Two majorities may share only a liar, so a member follows at once
//! only if so many are cleared that they share two with every majority. Otherwise it asks the rest ([`claims`]).
//!
//! Only one member may lie. So if the coordinator does, any other voter's word is true, and a member that has missed the election
//! needs only one who *seconds* it.
//!
//! Every rule here only delays or drops a message, so Raft's own safety rests on none. `models/src/mandates.rs` checks them, and
//! `journal/mandates.md` says what they leave open.

mod claims;
mod floor;
mod votes;

use serde::{Deserialize, Serialize};
use wire::{Bug, Epoch, Index, MemberId, Signature, Time};

use self::claims::Claim;
use crate::log::Tip;
use crate::{Configuration, Group, LogHash};

/// The fewest voters among whom one liar is withstood. Of three, the liar and either other are a majority.
pub(crate) const SAFE_FROM_A_LIAR: usize = 4;

/// The last entry of a log, and with its hash all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct End {
    pub tip: Tip,
    pub chain: LogHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub voter: MemberId,
    pub end: End,
    pub signature: Signature,
}

/// Some or all of the votes for one candidate in one epoch. A ballot has just its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mandate {
    pub floor: Option<End>,
    pub votes: Vec<Vote>,
}

/// Whom a member takes for its epoch's coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Backing {
    Nobody,
    /// It has seen the votes, and takes no entries yet.
    Elected(MemberId),
    Followed {
        coordinator: MemberId,
        floor: Option<End>,
    },
}

/// What a member remembers of this. None of it is on disk.
#[derive(Default)]
pub(crate) struct Allegiance {
    backing: Option<(Epoch, Backing)>,
    /// Whose word the floor is, if it was not seen among the votes.
    seconder: Option<MemberId>,
    /// The last seconder whose floor its coordinator did not keep.
    misled_by: Option<MemberId>,
    /// Where the log ended before it took entries that stop short of a floor.
    checked_end: Option<Box<End>>,
    claims: Vec<Claim>,
    /// Who is to be told once this member follows.
    askers: Vec<MemberId>,
    /// When it first refused a winner, since it last followed one.
    refusing_since: Option<Time>,
    /// Its own, as a candidate or the coordinator.
    tally: Option<Box<votes::Tally>>,
    /// The replica has just been made of a snapshot, whose sender it has believed in everything else.
    pub is_new: bool,
}

impl Backing {
    fn member(self) -> Option<MemberId> {
        match self {
            Self::Nobody => None,
            Self::Elected(member) | Self::Followed { coordinator: member, .. } => Some(member),
        }
    }
}

impl Configuration {
    /// So many voters share two with every majority, and one of those two is honest.
    pub(crate) fn safe_majority(&self) -> usize {
        self.voters().count() + 2 - self.majority()
    }
}

impl Group {
    /// Whether this member guards against a liar. A log from before there were certificates does once it has seen one.
    pub fn is_wary(&self) -> bool {
        [self.config(), self.certified()].iter().all(|config| config.voters().count() >= SAFE_FROM_A_LIAR)
            && !self.chain.is_yet_to_begin()
            && !self.planted.has(Bug::VoteFromEmptyDisk)
    }

    fn backing_in(&self, epoch: Epoch) -> Backing {
        self.allegiance.backing.filter(|&(of, _)| of == epoch).map_or(Backing::Nobody, |(_, backing)| backing)
    }

    fn end_at(&self, index: Index) -> Option<End> {
        self.link(index).map(|(epoch, chain)| End { tip: Tip { epoch, index }, chain })
    }

    /// What this member's votes name.
    pub(crate) fn vouched_end(&self) -> End {
        let checked = self.allegiance.checked_end.as_deref().copied();
        checked.or_else(|| self.end_at(self.last_index())).expect("the last entry is in the log")
    }

    /// The log has been replaced as a whole.
    pub(crate) fn vouch_for_whole_log(&mut self) {
        self.allegiance.checked_end = None;
    }
}
