//! Hearing out the voters that are in reach, where a majority's answers may not be enough.
//!
//! A majority's answers allow for one disk that has gone back without a trace. Several such disks, and the voters that have yet
//! to answer, may be a majority that has saved something. To wait for those voters for good would freeze every group that loses
//! one in a power cut. But one that is only slower than the rest is waited for, since it may be the only one who knows.

use std::time::Duration;

use wire::{MemberId, Time};

use super::Confirmation;
use crate::message::Body;
use crate::{Configuration, Message};

/// What a peer knows of another's being in reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hearing {
    /// It is only not known to be down yet.
    #[default]
    Unheard,
    /// Or there has been no time to hear it.
    Heard,
    /// It has just answered for another cell. On the thinnest line it may owe an answer in each of thousands.
    Answering,
}

impl Hearing {
    /// Each has an end, since a liar could be silent for ever.
    pub(super) fn patience(self) -> Duration {
        Duration::from_secs(match self {
            Self::Unheard => 2,
            Self::Heard => 12,
            Self::Answering => 120,
        })
    }
}

#[derive(Default)]
pub(super) struct LastCall {
    /// The voters at the last round of asking. A log that has been taken since may have others.
    pub known: Vec<MemberId>,
    /// Those that were not down then, and had yet to answer.
    pub asked: Vec<(MemberId, Hearing)>,
    pub asked_at: Time,
    /// When there were first enough answers.
    pub began: Option<Time>,
}

impl Message {
    pub fn answers_a_restart(&self) -> bool {
        matches!(self.body, Body::Vouch { .. } | Body::Fetched(_))
    }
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
            self.last_call.began = None;
            self.hurry();
            return true;
        }
        let awaited = self.last_call.asked.iter().filter(|(id, _)| silent.contains(id));
        let Some(patience) = awaited.map(|(_, hearing)| hearing.patience()).max() else { return false };
        let ends = *self.last_call.began.get_or_insert(now) + patience;
        self.wake = self.wake.min(ends);
        // Only a round of asking tells who is heard by now, and a busy peer's may come late.
        self.last_call.asked_at < ends
    }
}
