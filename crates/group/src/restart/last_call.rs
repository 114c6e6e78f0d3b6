//! Hearing out the voters that are in reach, where a majority's answers may not be enough.
//!
//! A majority's answers allow for one disk that has gone back without a trace. Several such disks, and the voters that have yet
//! to answer, may be a majority that has saved something. To wait for those voters for good would freeze every group that loses
//! one in a power cut. But one that is only slower than the rest is waited for, since it may be the only one who knows.

use std::time::Duration;

use wire::{MemberId, Time};

use super::Confirmation;
use crate::Configuration;

/// A voter that is up may have no replica left to answer from.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LastCall {
    /// The voters at the last round of asking. A log that has been taken since may have others.
    pub known: Vec<MemberId>,
    /// Those that were not down then, and had yet to answer.
    pub in_reach: Vec<MemberId>,
    pub ends: Option<Time>,
}

impl Confirmation {
    /// For a member that has enough answers to go on.
    pub(super) fn waits_for_the_rest(&mut self, now: Time, me: MemberId, configs: &[Configuration]) -> bool {
        let answer_of = |id| self.answers.iter().find(|it| it.member == id);
        let is_proven =
            |id| if id == me { self.is_said_current() } else { answer_of(id).is_some_and(|it| it.is_proven) };
        let may_have_forgotten =
            |config: &&Configuration| config.voters().filter(|it| !is_proven(it.id)).count() >= config.majority();
        let voters = configs.iter().filter(may_have_forgotten).flat_map(|config| config.voters().map(|it| it.id));
        let silent = Vec::from_iter(voters.filter(|&id| id != me && answer_of(id).is_none()));
        // The wait begins only once all have been asked.
        if silent.iter().any(|id| !self.last_call.known.contains(id)) {
            self.last_call.ends = None;
            self.hurry();
            return true;
        }
        if !silent.iter().any(|id| self.last_call.in_reach.contains(id)) {
            return false;
        }
        let ends = *self.last_call.ends.get_or_insert(now + PATIENCE);
        self.wake = self.wake.min(ends);
        now < ends
    }
}
