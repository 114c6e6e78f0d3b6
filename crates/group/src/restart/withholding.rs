//! A lone voter sends its learners only entries that are committed, and says so in the same message.
//!
//! A learner stores how far the log is committed only with an entry. If it were sent one sooner, its last entry might be one
//! that a power cut had kept off the voter's disk, and could not show that disk to have gone back. No commit waits for a
//! learner, and to Raft the appends that wait here are merely slow on their way.

use wire::{Contact, Index, MemberId, Time};

use crate::group::Phase;
use crate::message::Body;
use crate::node::Outgoing;
use crate::{Group, Message};

impl Group {
    /// Keeps an append for later, or else gives it back to be sent.
    pub(crate) fn withhold(&mut self, to: MemberId, mut body: Body) -> Option<Body> {
        let (is_alone, known) = (self.config().has_only(self.me), self.node.commit_index());
        if let (Phase::Coordinating(reign), Body::Append { after, entries, committed }) = (&mut self.phase, &mut body)
            && is_alone
        {
            if Index(after.index.0 + entries.len() as u64) > known {
                reign.withheld.push((to, body));
                return None;
            }
            *committed = known;
        }
        Some(body)
    }

    pub(crate) fn release_withheld(&mut self, now: Time, prompt: &mut Vec<(Contact, Message)>) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        let epoch = reign.epoch;
        for (to, body) in std::mem::take(&mut reign.withheld) {
            prompt.extend(self.address(now, Outgoing { to, epoch, body: Some(body) }));
        }
    }
}
