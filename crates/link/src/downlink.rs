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
/// A busy peer hears so many that some three in a row are always late by their own fault. So a queue has not lasted if so many of
/// the last sixteen packets were on time.
const ON_TIME: u32 = 6;

#[derive(Default)]
pub struct Downlink {
    /// Since a packet was last on time. The latest is first.
    late: VecDeque<(PeerId, Time, Duration)>,
    /// A bit for each packet, the latest lowest.
    on_time: u16,
    queued_since: Time,
    pub queued_at: Option<Time>,
}

impl Downlink {
    /// A packet from `peer` took `excess` longer than its least. Returns the length of a queue that has lasted.
    pub fn take_sample(&mut self, now: Time, peer: PeerId, excess: Duration) -> Option<Duration> {
        self.on_time = self.on_time << 1 | u16::from(excess <= TOLERATED);
        if excess <= TOLERATED {
            if self.on_time.count_ones() >= ON_TIME {
                self.queued_since = now;
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Of ten partners who take turns, so many are late.
    fn finds_a_queue(late: u8) -> bool {
        let mut downlink = Downlink::default();
        (0..600).any(|n| {
            let partner = (n % 10) as u8;
            let excess = Duration::from_millis(200) * u32::from(partner < late);
            downlink.take_sample(Time(n * 5_000), PeerId([partner; 32]), excess).is_some()
        })
    }

    #[test]
    fn partners_whose_own_uplinks_are_full_do_not_pass_for_a_queue_of_ours() {
        assert_eq!([3, 5, 9, 10].map(finds_a_queue), [false, false, true, true]);
    }
}
