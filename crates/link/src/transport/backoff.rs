//! Slowing one session's bulk when its path drops much of it.
//!
//! The scheduler paces our own uplink. A forwarder's line, or the receiver's, may be far slower, and QUIC would repeat
//! whatever is dropped there at our full pace. Light loss is ignored: on Wi-Fi it says nothing of congestion.

use std::time::Duration;

use wire::Time;

/// The loss is judged over at least this many packets and a round trip, and is heavy if one in so many was lost.
/// One loss is let off, or chance alone would make a loss of 15% look heavy in every fifth sample.
const SAMPLE: u64 = 16;
const HEAVY: u64 = 5;
/// The gap between packets, unless there is none: from 5 Mbit/s down to 160 kbit/s.
const GAP: std::ops::RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(64);
/// A chunk would have left whole before its loss showed, and a forwarder has many such senders. So they get 1 Mbit/s each.
pub const FORWARDED_COPY_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Backoff {
    /// When the next packet may leave.
    pub next: Time,
    gap: Duration,
    /// When the sample began, the session's lost packets until then, and the packets sent since.
    since: Time,
    lost_before: u64,
    sent: u64,
}

impl Backoff {
    /// Counts a packet of bulk. The session has so far `lost` this many of any kind.
    pub fn count(&mut self, now: Time, lost: u64, round_trip: Duration, least_gap: Duration) {
        if self.sent == 0 {
            (self.since, self.lost_before) = (now, lost);
        }
        self.sent += 1;
        if self.sent >= SAMPLE && now - self.since >= round_trip {
            self.gap = match (lost - self.lost_before).saturating_sub(1) * HEAVY >= std::mem::take(&mut self.sent) {
                true => (2 * self.gap.max(least_gap)).clamp(*GAP.start(), *GAP.end()),
                false => Some(self.gap * 2 / 3).filter(|gap| GAP.contains(gap)).unwrap_or_default(),
            };
        }
        self.next = now + self.gap.max(least_gap);
    }
}
