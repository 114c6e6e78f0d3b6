//! Going on after a loss, apart from the end that was given up.
//!
//! Raft lets any message raise its receiver's epoch, and any member stand in the epoch that it has. The end that was given up
//! could so elect itself in the new [`Era`], under rosters of its own, and pass for the history that went on. So an epoch does
//! not cross into a later era by itself. **A member is in an era only with a log that has an entry of it, or that has no
//! roster which the accepted log lacks.** Every first election in the era is then among the same voters, and Raft sees to it
//! that only one log goes on.
//!
//! | a member whose log | comes into the era |
//! | --- | --- |
//! | was accepted | by its owner's word |
//! | has no other roster, though it may be longer | by any message that shows so |
//! | is a part of one that has reached the era | with an image, which is checked against all that it has committed |
//! | has a roster of the lost end | never |
//!
//! Until its log has an entry of the era a member is *between eras*, and knows of nothing that was saved there. If it then meets
//! a longer log that cannot follow it, what was given up has been found. It leaves the era, and is an old disk again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Epoch, Rng, Time};

use crate::history::Anchor;
use crate::log::Tip;
use crate::message::Body;
use crate::{Doubt, Group, Image, Message};

/// A long run of epochs. A history that gives up its end goes on in a later era, so that whatever numbers it gives out
/// again can be told from those that the lost end gave out.
///
/// The lost end may have begun eras too, of which the disk knows nothing. The new one comes after any that it
/// [has heard of](Group::hear_of_era). Only the date can put it after the rest, so an era is numbered by the second in which
/// the loss was accepted. If the clock is not past those, it is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    /// Far more than a cell has elections, and few enough for epochs to stay exact in JSON.
    const EPOCHS: u64 = 1_000_000;
    const LONGEST_LEAP: u64 = 100_000;
    /// Seconds from 1970 to the year 2223. Epochs stay exact in JSON until a little later.
    pub(crate) const LAST_DATE: u64 = 8_000_000_000;

    pub fn of(epoch: Epoch) -> Self {
        Self(epoch.0 / Self::EPOCHS)
    }

    /// The epoch of a newborn group's first entry.
    pub(crate) fn founding_epoch(self) -> Epoch {
        Epoch(self.0.saturating_mul(Self::EPOCHS).saturating_add(1))
    }

    /// The first epoch of a later one.
    pub(crate) fn leap(self, date: Duration, rng: &mut Rng) -> Epoch {
        let (known, dated) = (self.0, date.as_secs());
        let is_credible = known < dated && dated <= Self::LAST_DATE;
        // A friend may have accepted it a moment ago. An era far ahead of the date would outrank the next loss's.
        let longest = known.abs_diff(dated).clamp(1, Self::LONGEST_LEAP);
        Self(if is_credible { dated } else { known + rng.u64(1..=longest) }).first_epoch()
    }

    /// Nobody stands in it.
    fn first_epoch(self) -> Epoch {
        Epoch(self.0 * Self::EPOCHS)
    }
}

impl Group {
    /// The era of the last entry in the log.
    pub fn era(&self) -> Era {
        Era::of(self.tip().epoch)
    }

    pub fn is_between_eras(&self) -> bool {
        Era::of(self.epoch()) > self.era()
    }

    /// The epoch to name outside the group, where its era is taken for that of the log.
    pub fn epoch_of_history(&self) -> Epoch {
        if self.is_between_eras() { self.tip().epoch } else { self.epoch() }
    }

    pub(crate) fn is_from_a_later_era(&self, message: &Message) -> bool {
        Era::of(message.epoch) > Era::of(self.epoch())
    }

    /// An append of an earlier era than our log gets no answer, which would carry our epoch. Any other message shows its
    /// sender's history.
    pub(crate) fn is_from_an_earlier_era(&self, message: &Message) -> bool {
        matches!(message.body, Body::Append { .. }) && Era::of(message.epoch) < self.era()
    }

    /// Whether a message that has shown no fork also shows that its sender's log has every roster of ours, and that we may
    /// have to vote. A learner can wait for an image.
    pub(crate) fn may_follow_into_era(&self, message: &Message) -> bool {
        let rosters = self.rosters();
        let has_our_rosters = matches!(message.anchor.plain(), Anchor::Committed(theirs)
            if Era::of(theirs.epoch) <= self.era() && rosters.iter().all(|roster| roster.index <= theirs.index));
        let has_our_log = matches!(message.body, Body::Canvass { tip, .. } | Body::Vouch { tip, .. }
            if Era::of(tip.epoch) == self.era() && tip >= self.tip());
        let may_vote = matches!(message.body, Body::Canvass { .. })
            || rosters.iter().any(|roster| roster.get(self.me).is_some_and(|me| me.voter));
        may_vote && (has_our_rosters || has_our_log)
    }

    /// For a confirmed member, and a message of a later era. Returns whether Raft may have that.
    pub(crate) fn enter_era(&mut self, now: Time, message: &Message) -> bool {
        let answer = match message.body {
            Body::Install(_) => return true,
            // A coordinator answers this with its image, unless it sees that the two of us have different histories.
            Body::Append { .. } | Body::Heartbeat { .. } => Body::Unfilled,
            _ if self.may_follow_into_era(message) => {
                self.node.become_follower(Era::of(message.epoch).first_epoch(), None);
                self.track_role(now);
                return true;
            }
            Body::Canvass { tip, .. } if Era::of(tip.epoch) > self.era() => Body::Fetch,
            Body::Canvass { .. } | Body::Hail { .. } => self.vouch(),
            _ => return false,
        };
        self.tell(message.from, answer);
        false
    }

    /// A candidate of a later era has sent its log, without which this member could not vote for it.
    pub(crate) fn on_candidates_log(&mut self, now: Time, epoch: Epoch, image: Image) {
        let is_later = Era::of(epoch) > Era::of(self.epoch()) && Era::of(image.tip().epoch) > self.era();
        if is_later && image.roster.get(self.me).is_some() {
            self.step_down();
            self.track_role(now);
            self.adopt(self.keeping_what_is_committed(image), epoch, None);
        }
    }

    /// A member that is in `epoch` has not followed us into our era, and this is the end of its log.
    pub(crate) fn on_not_followed(&mut self, now: Time, epoch: Epoch, tip: Tip) {
        if self.is_between_eras() && Era::of(epoch) < Era::of(self.epoch()) && tip > self.tip() {
            self.unconfirm(now);
            self.doubt_disk(Doubt::Outdated);
            self.node.become_follower(self.tip().epoch, None);
        }
    }
}
