//! A peer can keep a deadline only by its own clock, so one whose clock is far too slow is given that much longer.

use std::time::Duration;

use crate::at::At;

/// A peer must leave enough slack for a clock that is this slow. No slack would do for every rate.
const SLOWEST_TRUE_RATE: f64 = 0.9;

/// Each change of a clock's rate. A clock that is fast, or only a little slow, counts as a true one.
#[derive(Debug, Default)]
pub(super) struct Pace(Vec<(At, f64)>);

impl Pace {
    pub fn set(&mut self, at: At, rate: f64) {
        let rate = if rate < SLOWEST_TRUE_RATE { rate } else { 1.0 };
        if rate != self.0.last().map_or(1.0, |(_, rate)| *rate) {
            self.0.push((at, rate));
        }
    }

    /// When the clock has counted `span` from `start`.
    pub fn after(&self, start: At, span: Duration) -> At {
        let (mut from, mut rate, mut left_ms) = (start, 1.0, span.as_secs_f64() * 1000.0);
        for &(at, next) in &self.0 {
            if at > from {
                let counted_ms = at.ms_since(from) * rate;
                if counted_ms >= left_ms {
                    break;
                }
                (from, left_ms) = (at, left_ms - counted_ms);
            }
            rate = next;
        }
        Duration::try_from_secs_f64(left_ms / rate / 1000.0).map_or(At::NEVER, |rest| from + rest)
    }
}
