//! A process's own monotonic clock, and the wall clock, which is read only when a process starts.

use std::time::Duration;

use wire::Time;

/// Real timers fire on whole milliseconds.
const TIMER_GRAIN_US: u64 = 1000;

/// The date on which every run begins: late enough that no clock is set back to before 1970.
const FIRST_DATE_US: u64 = 1_800_000_000_000_000;

pub fn date(now: Time, offset_us: i64) -> Duration {
    Duration::from_micros((FIRST_DATE_US + now.0).saturating_add_signed(offset_us))
}

pub struct Clock {
    started: Time,
    /// The last moment at which the rate changed, and what the clock read then.
    since: Time,
    read: Time,
    rate: f64,
}

impl Clock {
    pub fn new(now: Time, rate: f64) -> Self {
        Self { started: now, since: now, read: Time(0), rate }
    }

    pub fn started(&self) -> Time {
        self.started
    }

    pub fn set_rate(&mut self, now: Time, rate: f64) {
        *self = Self { since: now, read: self.read(now), rate, ..*self };
    }

    pub fn read(&self, now: Time) -> Time {
        Time(self.read.0 + ((now.0 - self.since.0) as f64 * self.rate) as u64)
    }

    /// When a timer fires that is set `now` for this reading.
    pub fn alarm(&self, now: Time, reading: Time) -> Time {
        if reading == Time::NEVER {
            return Time::NEVER;
        }
        let grains = reading.max(Time(self.read(now).0 + 1)).0.div_ceil(TIMER_GRAIN_US);
        let ahead = (grains.saturating_mul(TIMER_GRAIN_US) - self.read.0) as f64 / self.rate;
        Time(self.since.0.saturating_add(ahead.ceil() as u64).max(now.0 + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_rate_makes_no_jump_and_an_alarm_is_never_early() {
        let mut clock = Clock::new(Time(5000), 1.0);
        clock.set_rate(Time(7000), 2.0);
        assert_eq!([7000, 8000].map(|now| clock.read(Time(now))), [Time(2000), Time(4000)]);
        assert_eq!(clock.alarm(Time(7000), Time(3500)), Time(8000));
        assert_eq!(clock.alarm(Time(8000), Time(0)), Time(8500));
    }
}
