//! Whether a partner's clock gains on ours.
//!
//! An [`Echo`] has the way out plus the difference between the two clocks. That way took no longer than the round trip, so
//! whatever the sum has grown by beyond that is the clock's doing. No queue can hide it, nor feign it.

use std::time::Duration;

use wire::Time;

use crate::transport::{Echo, Stamp};

/// Far more than two sound clocks part by in the [`SPAN`].
const NOTICED: Duration = Duration::from_millis(200);
const SPAN: Duration = Duration::from_mins(5);
/// A clock that is a hundredth fast is noticed again within this time.
const REMEMBERED: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockGain {
    since: Time,
    outward_then: Option<Stamp>,
    gains_until: Time,
}

impl ClockGain {
    pub fn sample(&mut self, now: Time, echo: Echo) {
        let gains = self.outward_then.is_some_and(|then| echo.outward.since(then) > echo.round_trip + NOTICED);
        if gains {
            self.gains_until = now + REMEMBERED;
        }
        // Stamps wrap, so a clock that loses is not followed far.
        let is_outdated = |then: Stamp| then.since(echo.outward) > NOTICED || now - self.since >= SPAN;
        if gains || self.outward_then.is_none_or(is_outdated) {
            (self.since, self.outward_then) = (now, Some(echo.outward));
        }
    }

    pub fn gains(&self, now: Time) -> bool {
        now < self.gains_until
    }
}

#[test]
fn a_fast_clock_is_told_from_a_growing_queue() {
    let is_noticed = |percent_gained: i64, queue_percent: i64| {
        let mut gain = ClockGain::default();
        (1..600).any(|tenths: i64| {
            let (now, queue) = (Time(tenths as u64 * 100_000), tenths * 1_000 * queue_percent);
            let outward = Stamp::of(Time((1_000_000_000 + tenths * 1_000 * percent_gained + queue) as u64));
            gain.sample(now, Echo { sent: now, round_trip: Duration::from_micros(50_000 + queue as u64), outward });
            gain.gains(now)
        })
    };
    assert!(is_noticed(25, 0) && is_noticed(1, 0));
    assert!(!is_noticed(0, 0) && !is_noticed(0, 10) && !is_noticed(-50, 0));
}
