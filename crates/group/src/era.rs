//! Logs of worlds that were rolled back in place, which only release formats up to disk 16 could do.
//!
//! Such a history went on in a later [`Era`], and a friend may yet return with the end that it gave up. Raft lets any message
//! raise its receiver's epoch, so that end could elect itself in the later era and pass for the history that went on. Hence
//! **an epoch crosses into a later era only with a snapshot,** which is checked against all that its receiver has
//! committed.

use serde::{Deserialize, Serialize};
use wire::{Epoch, Time};

use crate::message::Body;
use crate::{Doubt, Group, LogSnapshot, Message};

/// A long run of epochs. Numbers that a rolled-back history gave out again are told from the first ones by it. No new one
/// is ever begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    /// Far more than a cell has elections.
    const EPOCHS: u64 = 1_000_000;

    pub fn of(epoch: Epoch) -> Self {
        Self(epoch.0 / Self::EPOCHS)
    }

    /// The epoch of a newborn group's first entry.
    pub(crate) fn founding_epoch(self) -> Epoch {
        Epoch(self.0.saturating_mul(Self::EPOCHS).saturating_add(1))
    }
}

impl Group {
    /// The era of the last entry in the log.
    pub fn era(&self) -> Era {
        Era::of(self.tip().epoch)
    }

    /// A rollback that had yet to put an entry in this log is not finished, so the disk is as old as it was.
    pub(crate) fn abandon_unfinished_rollback(&mut self, now: Time) {
        if Era::of(self.epoch()) > self.era() {
            self.unconfirm(now);
            self.doubt_disk(Doubt::Outdated);
            self.node.become_follower(self.tip().epoch, None);
        }
    }

    pub(crate) fn is_from_a_later_era(&self, message: &Message) -> bool {
        Era::of(message.epoch) > self.era()
    }

    /// An append of an earlier era than our log gets no answer, which would carry our epoch. Any other message shows its
    /// sender's history.
    pub(crate) fn is_from_an_earlier_era(&self, message: &Message) -> bool {
        matches!(message.body, Body::Append { .. }) && Era::of(message.epoch) < self.era()
    }

    /// For a confirmed member, and a message of a later era. Asks for a snapshot, and returns whether this is one.
    pub(crate) fn enter_era(&mut self, message: &Message) -> bool {
        match message.body {
            Body::Install(_) => return true,
            Body::Append { .. } | Body::Heartbeat { .. } => self.tell(message.from, Body::Unfilled),
            Body::RequestVote { .. } => self.tell(message.from, Body::Fetch),
            _ => {}
        }
        false
    }

    /// A candidate of a later era has sent its log, without which this member could not vote for it.
    pub(crate) fn on_candidates_log(&mut self, now: Time, epoch: Epoch, snapshot: LogSnapshot) {
        if Era::of(snapshot.tip().epoch) > self.era() && snapshot.config.get(self.me).is_some() {
            self.step_down();
            self.track_role(now);
            self.adopt(self.keeping_what_is_committed(snapshot), epoch, None);
        }
    }
}
