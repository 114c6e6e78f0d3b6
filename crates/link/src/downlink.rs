//! Noticing a queue on the way in. Only what this peer asks for can be held back, so that is left to whoever asks.
//! A queue that lasts is told to others as a delay, so that duties leave.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{PeerId, Time};

/// So many peers must all be late within that span. One alone may have a queue of its own.
const WITNESSES: usize = 3;
const SPAN: Duration = Duration::from_millis(400);
/// More than jitter adds to a stream, whose packets wait for each other.
const TOLERATED: Duration = Duration::from_millis(25);
/// Longer than it takes to ask for less, and than the packets of a stall take to arrive.
const LASTING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Downlink {
    /// Since a packet was last on time. The latest is first.
    late: VecDeque<(PeerId, Time, Duration)>,
    queued_since: Time,
    pub queued_at: Option<Time>,
}

impl Downlink {
    /// A packet from `peer` took `excess` longer than its least. Returns the length of a queue that has lasted.
    pub fn take_sample(&mut self, now: Time, peer: PeerId, excess: Duration) -> Option<Duration> {
        if excess <= TOLERATED {
            self.late.clear();
            return None;
        }
        self.late.retain(|&(other, at, _)| other != peer && now - at <= SPAN);
        self.late.truncate(WITNESSES - 1);
        self.late.push_front((peer, now, excess));
        (self.late.len() == WITNESSES).then_some(())?;
        if self.queued_at.replace(now).is_none_or(|last| now - last > SPAN) {
            self.queued_since = now;
        }
        self.late.iter().map(|&(.., excess)| excess).min().filter(|_| now - self.queued_since >= LASTING)
    }
}
