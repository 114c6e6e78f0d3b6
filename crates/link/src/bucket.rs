//! A limit on how often something may happen.

use std::time::Duration;

use wire::Time;

/// A leaky bucket, kept as the time at which it will be empty. Each act costs the time that it takes to leak away.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    empty_at: Time,
}

impl Bucket {
    /// Pays `cost`, unless the bucket already holds more than `depth`.
    pub fn admit(&mut self, now: Time, cost: Duration, depth: Duration) -> bool {
        let admitted = self.level(now) <= depth;
        if admitted {
            self.empty_at = self.empty_at.max(now) + cost;
        }
        admitted
    }

    /// Pays `cost` regardless. What is above `brim` spills, and is forgotten.
    pub fn pour(&mut self, now: Time, cost: Duration, brim: Duration) {
        self.empty_at = (self.empty_at.max(now) + cost).min(now + brim);
    }

    pub fn refund(&mut self, cost: Duration) {
        self.empty_at = self.falls_to(cost);
    }

    pub fn level(&self, now: Time) -> Duration {
        self.empty_at - now
    }

    /// When the bucket will hold no more than `level`.
    pub fn falls_to(&self, level: Duration) -> Time {
        Time(self.empty_at.0.saturating_sub(level.as_micros() as u64))
    }
}
