//! Who is in a group.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::{Contact, Index, MemberId, PeerId};

use crate::{Entry, Payload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: MemberId,
    pub contact: Contact,
    /// Otherwise a learner, which gets the log but does not count.
    pub voter: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The entry that made it so.
    pub index: Index,
    pub members: Vec<Member>,
    /// Two voters were one or three, and have yet to commit a change by themselves. Until they do, one of them may lack
    /// entries that the other committed alone, or with the third.
    pub unsettled: bool,
    /// The member whose promotion or demotion made them two.
    pub changed: Option<MemberId>,
}

/// One step from a configuration to the next. Any two neighbouring configurations' majorities overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// As a learner.
    Admit(MemberId, Contact),
    Promote(MemberId),
    /// To a learner.
    Demote(MemberId),
    Remove(MemberId),
    Readdress(MemberId, SocketAddr),
    /// Changes no member: see [`Configuration::unsettled`].
    Settle,
}

impl Change {
    /// Whether `member` has no vote afterwards.
    pub fn unseats(self, member: MemberId) -> bool {
        self == Self::Remove(member) || self == Self::Demote(member)
    }

    /// The change that gives back the voters before. A removal has none, since a seat is filled only once.
    pub(crate) fn reverse(self) -> Option<Self> {
        match self {
            Self::Promote(member) => Some(Self::Demote(member)),
            Self::Demote(member) => Some(Self::Promote(member)),
            _ => None,
        }
    }
}

impl Configuration {
    /// Room for a whole group and a recruit for each seat.
    pub const MAX: usize = 24;

    /// A new group's first configuration.
    pub fn of_voters(voters: &[(MemberId, Contact)]) -> Self {
        let members = voters.iter().map(|&(id, contact)| Member { id, contact, voter: true }).collect();
        Self { index: Index(1), members, unsettled: false, changed: None }
    }

    pub fn get(&self, id: MemberId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn on_peer(&self, peer: PeerId) -> Option<&Member> {
        self.members.iter().find(|member| member.contact.id == peer)
    }

    pub fn voters(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.voter)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The voter that has just joined a lone one. Only it can lack anything.
    fn joined(&self) -> Option<MemberId> {
        self.changed.filter(|&id| self.get(id).is_some_and(|it| it.voter))
    }

    /// The learner that has just been the third voter. It holds whatever one of the two committed without the other.
    pub fn demoted(&self) -> Option<&Member> {
        self.get(self.changed?).filter(|it| !it.voter)
    }

    /// Whether the other of two voters may lack an entry that `member` has committed.
    pub(crate) fn is_unsettled_for(&self, member: MemberId) -> bool {
        self.unsettled && self.joined() != Some(member)
    }

    pub fn has_only(&self, voter: MemberId) -> bool {
        self.voters().map(|it| it.id).eq([voter])
    }

    /// Whether nothing was committed without `member`, from the entry that made this configuration on.
    pub(crate) fn has_needed(&self, member: MemberId) -> bool {
        self.depends_on(member) && (!self.unsettled || self.joined().is_some_and(|joined| joined != member))
    }

    pub(crate) fn has_voters_of(&self, other: &Self) -> bool {
        self.voters().map(|voter| voter.id).eq(other.voters().map(|voter| voter.id))
    }

    /// Whether Raft can run on it. A configuration from the network or the disk is checked before use.
    pub fn is_sound(&self) -> bool {
        let distinct = |(at, member): (usize, &Member)| {
            member.id.0 != 0
                && self.members[..at].iter().all(|m| m.id != member.id && m.contact.id != member.contact.id)
        };
        self.members.len() <= Self::MAX
            && self.voters().next().is_some()
            && self.members.iter().enumerate().all(distinct)
    }

    /// This one, and each that these later entries would make.
    pub(crate) fn and_those_after<'a>(&self, entries: impl Iterator<Item = (Index, &'a Entry)>) -> Vec<Self> {
        let mut configs = vec![self.clone()];
        for (index, entry) in entries {
            if let Payload::Change(change) = &entry.payload {
                configs.extend(configs.last().and_then(|config| config.after(index, **change)));
            }
        }
        configs
    }

    /// The configuration after `change`, or `None` if the change makes no sense here.
    pub fn after(&self, index: Index, change: Change) -> Option<Self> {
        let mut members = self.members.clone();
        let place = |id| self.members.iter().position(|member| member.id == id);
        match change {
            Change::Admit(id, contact) => members.push(Member { id, contact, voter: false }),
            Change::Promote(id) => members[place(id)?].voter = true,
            Change::Demote(id) => members[place(id)?].voter = false,
            Change::Remove(id) => _ = members.remove(place(id)?),
            Change::Readdress(id, addr) => members[place(id)?].contact.move_to(addr),
            Change::Settle => {}
        }
        members.shrink_to_fit();
        let unsettled = self.voters().count() != 2 && members.iter().filter(|member| member.voter).count() == 2;
        let changed = match change {
            Change::Promote(id) | Change::Demote(id) if unsettled => Some(id),
            _ => None,
        };
        Some(Self { index, members, unsettled, changed }).filter(Self::is_sound)
    }
}
