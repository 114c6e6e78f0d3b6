//! How busy a cell says that it is, with each batch of events.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::Time;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Load {
    #[default]
    Light,
    /// The coordinator cannot afford a packet to acknowledge each request.
    Heavy,
    /// And each player may act only this often.
    Full { interval_ms: u16 },
}

impl Load {
    pub fn interval(self) -> Duration {
        match self {
            Self::Light | Self::Heavy => Duration::ZERO,
            Self::Full { interval_ms } => Duration::from_millis(interval_ms.into()),
        }
    }
}

/// One player's token bucket. It counts tokens, not time: otherwise each lengthening of the interval would hand some out.
#[derive(Default)]
pub(crate) struct RateLimit {
    spent: f32,
    at: Time,
}

impl RateLimit {
    /// Whether it has had time to regain all its tokens.
    pub fn is_rested(&self, now: Time, interval: Duration) -> bool {
        now - self.at > interval.mul_f32(self.spent)
    }

    /// A limit begins with one token, or a whole crowd would send a burst just when its cell is full.
    pub fn admits(&mut self, now: Time, interval: Duration, burst: u32) -> bool {
        let (elapsed, last_token) = (now - std::mem::replace(&mut self.at, now), burst as f32 - 1.0);
        if interval.is_zero() {
            self.spent = last_token;
            return true;
        }
        self.spent = (self.spent - elapsed.div_duration_f32(interval)).max(0.0);
        let is_admitted = self.spent <= last_token;
        self.spent += f32::from(is_admitted);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_interval_hands_out_no_tokens() {
        let (mut limit, now) = (RateLimit::default(), Time(10_000_000));
        let mut admitted = |ms| (0..10).filter(|_| limit.admits(now, Duration::from_millis(ms), 4)).count();
        assert_eq!([admitted(100), admitted(400), admitted(0), admitted(100)], [4, 0, 10, 1]);
    }
}
