//! Writes that nobody waits for, and that may therefore share the sync of some later write.
//!
//! They are checkpoints, the slow followers' batches, and entries that the owner [proposes as unhurried](Group::propose_unhurried).
//! Only the moment of the write changes. Nothing is said of it before it is durable, as of any other.

use std::ops::Range;
use std::time::Duration;

use wire::{Bytes, Index};

use crate::message::Body;
use crate::{Group, Message};

/// The longest that such a write may be put off. With a round trip, it is still less than a member may owe an acknowledgment.
pub const WRITE_SLACK: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Slack {
    /// The indexes of the latest entries that nobody waits for.
    entries: Range<u64>,
    /// How many of the edits among the outputs can wait.
    pub edits: usize,
}

impl Slack {
    pub fn covers(&self, index: Index) -> bool {
        self.entries.contains(&index.0)
    }

    /// Whether it would append nothing but such entries.
    pub fn covers_append(&self, body: &Body) -> bool {
        let Body::Append { after, entries, .. } = body else { return false };
        !entries.is_empty()
            && self.covers(after.index.next())
            && self.covers(Index(after.index.0 + entries.len() as u64))
    }

    /// Whether a message that is held for a write can wait with it.
    pub fn covers_answer(&self, message: &Message) -> bool {
        message.acknowledged().is_some_and(|index| self.covers(index))
    }

    /// Before a proposal.
    pub fn end(&mut self) {
        self.entries = 0..0;
    }

    /// Takes note of a message that is about to be stepped.
    pub fn hear(&mut self, message: &Message) {
        let Body::Append { after, entries, .. } = &message.body else { return };
        let first = after.index.0 + 1;
        self.entries = first..first + if message.is_unhurried { entries.len() as u64 } else { 0 };
    }
}

impl Group {
    /// As [`propose`](Self::propose), but the commit may take [`WRITE_SLACK`] longer, unless another entry follows.
    pub fn propose_unhurried(&mut self, data: Bytes) -> Option<Index> {
        let earlier = self.slack.entries.clone();
        let index = self.propose(data)?;
        self.slack.entries = if earlier.end == index.0 { earlier.start } else { index.0 }..index.0 + 1;
        Some(index)
    }

    /// Whether any write that is not yet durable should be made at once.
    pub fn is_waiting_for_disk(&self) -> bool {
        self.held.iter().any(|held| !held.can_wait)
    }
}
