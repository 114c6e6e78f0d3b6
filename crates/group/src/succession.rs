//! A member's part in a thaw: the promise to take no further part, and the log that a successor group starts from.
//!
//! A thaw is an election for an epoch after all others. The candidate is the best log among those who have promised, and
//! each promise is a vote for it. Somebody outside the group counts the votes, so the voters need never meet.
//!
//! The owner keeps the promise on disk, and suspends the replica again whenever it loads it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Contact, Epoch, Hash, Index, MemberId, PeerId, Time, encode};

use crate::log::{NUMBER_LIMIT, Tip};
use crate::message::Body;
use crate::restart::DiskClaim;
use crate::{Act, Configuration, Entry, Group, LogSnapshot, Message, Payload};

/// Longer than the pause between two campaigns.
const SUMMONS: Duration = Duration::from_secs(10);

/// How up to date a replica is. Of two with the same log, the one that has applied the later configuration is the
/// better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    tip: Tip,
    pub config: Index,
}

impl Rank {
    /// The index of the first configuration of a group that succeeds this replica. Every configuration of the old group
    /// is earlier.
    pub fn successor(self) -> Index {
        Index(self.tip.index.0.saturating_add(1))
    }
}

impl Body {
    /// Whether a suspended member still takes it. To tell what its log holds is neither a vote nor an acknowledgment, so
    /// a majority that never promised can be confirmed, and go on, without the custodian.
    pub(crate) fn is_for_the_suspended(&self) -> bool {
        matches!(
            self,
            Self::Removed { .. }
                | Self::Vacant
                | Self::Halted
                | Self::Confirm { .. }
                | Self::Fetch
                | Self::Unbound { .. }
        ) || matches!(self, Self::WhoLeads { .. })
    }
}

impl Group {
    /// From now on this member neither votes, acknowledges nor stands. It still asks whether it has been removed.
    pub fn suspend(&mut self, now: Time) {
        self.is_suspended = true;
        self.step_down();
        self.disown_coordinator();
        self.track_role(now);
        self.node.drop_unsent();
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Whether this member has given no promise, and could take part in its group as it stands.
    pub fn is_free_to_vote(&self) -> bool {
        !self.is_suspended && self.may(Act::Vote) && !self.is_halted() && !self.is_dismissed()
    }

    /// Only once no successor can ever count its promise.
    pub fn reinstate(&mut self) {
        (self.is_suspended, self.renunciation) = (false, None);
    }

    /// Whether a successor that starts from this snapshot has all that this member knows to be committed.
    pub fn is_succeeded_by(&self, first: &LogSnapshot) -> bool {
        self.applied() < first.committed && !self.is_not_in(first)
    }

    /// Whether the voters that are online could go on by themselves. A bare majority can unless one of it is unconfirmed.
    pub fn can_resume(&self, now: Time, is_online: impl Fn(PeerId) -> bool) -> bool {
        let is_marked = |bits: u32, id| {
            self.config().members.iter().position(|member| member.id == id).is_some_and(|place| bits >> place & 1 == 1)
        };
        let is_confirmed = |id| match id == self.me {
            true => self.doubt().is_none() || self.has_owners_word(),
            false => !is_marked(self.unconfirmed, id),
        };
        let suffices = |config: &Configuration| {
            let online = || config.voters().filter(|it| !is_marked(self.vacated, it.id) && is_online(it.contact.id));
            online().count() > config.majority()
                || online().filter(|it| is_confirmed(it.id)).count() == config.majority()
        };
        now < self.summoned_until || suffices(self.config()) || self.other_electorate().is_some_and(|it| suffices(&it))
    }

    /// Only a member that has a majority in reach stands or coordinates. If its configuration is later, it knows better
    /// than we do.
    pub(crate) fn note_summons(&mut self, now: Time, message: &Message) {
        if message.config > self.config().index
            && matches!(message.body, Body::RequestVote { .. } | Body::Heartbeat { .. })
        {
            self.summoned_until = now + SUMMONS;
        }
    }

    /// Whether this member coordinates, and every voter has told it that it has this entry. None of them was suspended then.
    pub fn all_voters_have(&self, index: Index) -> bool {
        let has = |id| self.node.progress(id).is_some_and(|progress| progress.matched >= index);
        self.node.is_leader() && self.config().voters().all(|voter| has(voter.id))
    }

    pub(crate) fn note_repute(&mut self, message: &Message) {
        let is_unconfirmed = match message.body {
            Body::Confirm { disk } => disk != DiskClaim::OwnersWord,
            Body::ProbeCoordinator { .. } | Body::RequestVote { .. } | Body::Heartbeat { .. } => false,
            _ => return,
        };
        if let Some(place) = self.config().members.iter().position(|member| member.id == message.from) {
            self.unconfirmed = self.unconfirmed & !(1 << place) | u32::from(is_unconfirmed) << place;
        }
    }
}

impl LogSnapshot {
    pub fn rank(&self) -> Rank {
        Rank { tip: self.tip(), config: self.config.index }
    }

    /// What every founder of a successor starts from: this whole log, committed by an entry of an epoch after `last`.
    /// `None` if the snapshot is not one that a member could have had.
    pub fn succeeded_by(mut self, founders: &[(MemberId, Contact)], last: Epoch) -> Option<Self> {
        let index = self.is_sound().then(|| self.rank().successor())?;
        let epoch = Epoch(last.max(self.tip().epoch).0.saturating_add(1));
        let opening = Hash::of(&encode(founders)).short().to_le_bytes();
        self.entries.push(Entry { epoch, payload: Payload::Opening(opening) });
        let first =
            Self { committed: index, config: Configuration { index, ..Configuration::of_voters(founders) }, ..self };
        (first.is_sound() && epoch.0.max(index.0) < NUMBER_LIMIT).then_some(first)
    }
}
