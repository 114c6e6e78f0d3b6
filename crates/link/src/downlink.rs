//! Noticing a queue on the way in. Only what this peer asks for can be held back, so that is left to whoever asks.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{PeerId, Time};

/// So many peers must all be late within that span. One alone may have a queue of its own.
const WITNESSES: usize = 3;
const SPAN: Duration = Duration::from_millis(400);
/// More than jitter adds to a stream, whose packets wait for each other.
const TOLERATED: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Downlink {
    /// Since a packet was last on time. The latest is first.
    late: VecDeque<(PeerId, Time)>,
    pub queued_at: Option<Time>,
}

impl Downlink {
    /// A packet from `peer` took `excess` longer than its least.
    pub fn take_sample(&mut self, now: Time, peer: PeerId, excess: Duration) {
        if excess <= TOLERATED {
            return self.late.clear();
        }
        self.late.retain(|&(other, at)| other != peer && now - at <= SPAN);
        self.late.truncate(WITNESSES - 1);
        self.late.push_front((peer, now));
        if self.late.len() == WITNESSES {
            self.queued_at = Some(now);
        }
    }
}
