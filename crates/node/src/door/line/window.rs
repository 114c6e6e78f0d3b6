//! How much a page may have yet to confirm: what its line carries in a round trip, and a little that waits in buffers.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

/// What may wait in buffers: half a second of 500 kbit/s.
pub const WINDOW: u64 = 32 << 10;
/// It allows 3 Mbit/s at a round trip of 600 ms. If that line falls to 500 kbit/s, a stale mark waits for four seconds.
const MAX_WINDOW: u64 = 256 << 10;
/// Each answer counts among the messages that a page may send.
const COUNTS_A_WINDOW: u64 = 4;

#[derive(Default)]
pub struct Window {
    sent: u64,
    counted: u64,
    confirmed: u64,
    /// The counts that are on their way, each with when it left.
    unanswered: VecDeque<(u64, Time)>,
    /// The shortest so far. A longer one includes time in buffers, which must not widen the window.
    round_trip: Option<Duration>,
    /// How many bytes each answer has confirmed, of those within a round trip of the last.
    answers: VecDeque<(Time, u64)>,
}

impl Window {
    fn size(&self) -> u64 {
        MAX_WINDOW.min(WINDOW + self.answers.iter().map(|(_, bytes)| bytes).sum::<u64>())
    }

    pub fn is_full(&self) -> bool {
        self.sent - self.confirmed >= self.size()
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// The count that the page is to be asked to confirm, if one is due.
    pub fn take_count(&mut self, now: Time) -> Option<u64> {
        if self.sent - self.counted < self.size() / COUNTS_A_WINDOW {
            return None;
        }
        self.counted = self.sent;
        self.unanswered.push_back((self.sent, now));
        Some(self.sent)
    }

    pub fn confirm(&mut self, now: Time, bytes: u64) {
        while let Some((count, asked)) = self.unanswered.pop_front_if(|(count, _)| *count <= bytes) {
            let round_trip = self.round_trip.map_or(now - asked, |it| it.min(now - asked));
            self.answers.push_back((now, count - self.confirmed));
            self.answers.retain(|&(at, _)| now - at < round_trip);
            (self.confirmed, self.round_trip) = (count, Some(round_trip));
        }
    }
}
