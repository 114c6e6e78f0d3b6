//! Changing the roster, and whose votes count meanwhile.
//!
//! The `raft` crate goes by a roster once it is known to be committed. But a coordinator may commit a change and die
//! with that knowledge, and those who are left may be a majority of the new roster and not of the old. So a candidate
//! may also go *ahead*, by the change in its log, as the Raft paper has it.
//!
//! Either majority will do, because those of neighbouring rosters overlap. Rosters that are two changes apart must then
//! never be in use at once, and a change needs no commit to come into use. So between two changes of voters a
//! coordinator commits an entry. Whoever has that entry knows the first change to be committed, and whoever lacks it can
//! no longer be elected. An admission serves.
//!
//! Half of an even group is a majority of the roster without one of the other half. So a coordinator that had just lost
//! that half could log a removal, be elected ahead, and go on saving. Asking who is alive would not do, since one death
//! is always noticed before the other. An even group therefore first commits an entry that was proposed *after* the
//! change was chosen, which only a whole majority can.

use wire::{Bytes, Index, Time};

use crate::group::Phase;
use crate::message::Body;
use crate::records::{ROSTER, roster_record};
use crate::{Change, Entry, Group, Output, Payload, Roster};

/// What keeps a coordinator's changes of voters apart.
#[derive(Default)]
pub(crate) struct Spacing {
    /// The end of the log when the last was applied or, in an even group, when the next was chosen. That one waits for a
    /// later entry to be committed.
    fence: Index,
    waiting: Option<Box<Change>>,
}

/// Two voters never do: the restart rule counts on their needing each other.
fn can_go_ahead(applied: &Roster) -> bool {
    applied.voters().count() > 2
}

impl Group {
    /// Whether a change would be taken now: the last is done, and this epoch has committed an entry.
    pub fn can_change(&self) -> bool {
        let is_clear = self.reign().is_some_and(|reign| reign.spacing.waiting.is_none());
        is_clear && self.is_open() && !self.node.has_pending_change() && self.is_established()
    }

    /// Proposes a change, at once or after one more commit. A coordinator does not remove or demote itself: it hands
    /// over, and its successor does.
    pub fn change(&mut self, change: Change) -> bool {
        let allowed = self.can_change() && !change.unseats(self.me);
        let Some(next) = self.roster().after(Index(0), change).filter(|_| allowed) else { return false };
        let (applied, tip, same_voters) = (self.applied(), self.tip().index, next.has_voters_of(self.roster()));
        let half_could_finish = can_go_ahead(self.roster()) && self.roster().voters().count().is_multiple_of(2);
        let Phase::Coordinating(reign) = &mut self.phase else { return false };
        if half_could_finish && !same_voters {
            reign.spacing.fence = tip;
        }
        if same_voters || applied > reign.spacing.fence {
            return self.node.propose_change(change);
        }
        reign.spacing.waiting = Some(Box::new(change));
        tip > reign.spacing.fence || self.node.propose(Bytes::new())
    }

    /// Proposes a change that is due: the one that settles a new pair, or one that waited for a commit.
    pub(crate) fn resume_change(&mut self) {
        if self.roster().unsettled {
            self.change(Change::Settle);
        }
        let applied = self.applied();
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        if let Some(change) = reign.spacing.waiting.take_if(|_| applied > reign.spacing.fence)
            && self.can_change()
        {
            self.node.propose_change(*change);
        }
    }

    /// Whether a learner's admission is proposed and not yet applied.
    pub fn is_admitting(&self) -> bool {
        let admits =
            |entry: &Entry| matches!(&entry.payload, Payload::Change(change) if matches!(**change, Change::Admit(..)));
        self.node.store().after(self.applied()).any(|(_, entry)| admits(entry))
            || self.node.unstored().1.any(|entry| admits(&entry))
    }

    /// A change may be in force before it is applied here: it is an earlier coordinator's, or our own disk is slow.
    /// Meanwhile Raft would commit by a majority of the roster before, which need not be one of the cell's group.
    pub(crate) fn lags_behind_change(&self) -> bool {
        let in_force = if self.is_established() { self.committed().index } else { self.tip().index };
        let mut unapplied = self.node.store().after(self.applied()).take_while(|(index, _)| *index <= in_force);
        unapplied.any(|(_, entry)| matches!(entry.payload, Payload::Change(_)))
    }

    /// Every roster that may be in force: the applied one, and those that later entries would make.
    pub(crate) fn rosters(&self) -> Vec<Roster> {
        let log = self.node.store();
        let mut rosters = vec![log.roster.clone()];
        for (index, entry) in log.after(log.applied) {
            if let Payload::Change(change) = &entry.payload {
                rosters.extend(rosters.last().and_then(|roster| roster.after(index, **change)));
            }
        }
        rosters
    }

    /// The other voters that this member may go by.
    pub(crate) fn roster_ahead(&self) -> Option<Roster> {
        let [applied, logged] = <[Roster; 2]>::try_from(self.rosters()).ok()?;
        let is_stored = self.node.unstored().1.len() == 0;
        (is_stored && can_go_ahead(&applied) && !logged.has_voters_of(&applied)).then_some(logged)
    }

    /// The roster that a new coordinator has just committed, until its disk has that. Nothing is applied meanwhile, so that
    /// nobody is told of a commit by fewer than a majority of the last roster on any disk.
    pub(crate) fn unrecorded_roster(&self) -> Option<Roster> {
        let is_new = self.node.is_leader() && !self.is_established();
        let roster = is_new.then(|| self.roster_ahead())?.filter(|roster| roster.index <= self.committed().index)?;
        (self.pledged.committed < roster.index || !self.held.is_empty()).then_some(roster)
    }

    pub(crate) fn apply_change(&mut self, now: Time, index: Index, change: Change) {
        let Some(roster) = self.roster().after(index, change) else { return };
        let before = std::mem::replace(&mut self.node.store_mut().roster, roster.clone());
        self.outputs.push(Output::Put(ROSTER, roster_record(self.me, &roster)));
        self.outputs.push(Output::RosterChanged);
        // One that has acknowledged nothing may hold another history, which it must not give up on our word alone.
        let has_our_log = matches!(change, Change::Remove(member) if self.node.progress(member).is_some_and(|it| it.matched > Index(0)));
        self.node.count_by(&roster);
        (self.vacated, self.unconfirmed) = (0, 0);

        let (coordinating, tip) = (self.node.is_leader(), self.tip().index);
        if let (false, Phase::Coordinating(reign)) = (roster.has_voters_of(&before), &mut self.phase) {
            reign.spacing.fence = tip;
        }
        match change {
            Change::Admit(member, _) if coordinating => self.send_image(now, member),
            // A coordinator can inherit its own removal, and Raft would go on leading without a seat. The replica is
            // kept until others say `Removed`: before that, it may be the only one that knows.
            _ if change.unseats(self.me) => self.step_down(),
            Change::Remove(member) => {
                self.lives.forget(|id| id == member);
                self.on_disclaimer(member, self.epoch());
                if let Some(removed) = before.get(member).filter(|_| coordinating) {
                    // Like all in the outbox this waits for our write, so we never need its vote again.
                    let dismissal = if has_our_log { self.dismissal() } else { Body::Removed { seconded: false } };
                    self.outbox.push((removed.contact, self.envelope(member, self.epoch(), dismissal)));
                }
            }
            // It may have coordinated, and has stepped down if it knows.
            Change::Demote(member) => self.on_disclaimer(member, self.epoch()),
            _ => {}
        }
    }
}
