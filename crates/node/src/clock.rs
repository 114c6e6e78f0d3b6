//! The one clock of the event loop, which runs on while the machine is suspended.
//!
//! [`Instant::now`] may stand still in a closed laptop. A peer that went by it would wake to find its dead connections
//! fresh and its old view current. With the time asleep added, a suspend looks to the peer just
//! as SIGSTOP does. So these instants may lie ahead of `Instant::now`, and are never compared with it.

use std::time::{Duration, Instant};

use wire::Time;

pub struct Clock {
    start: Instant,
    suspended: fn() -> Duration,
    /// The most that `suspended` has said. Its readings waver, and time must not go back.
    slept: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self::with(os::time_suspended)
    }

    pub fn with(suspended: fn() -> Duration) -> Self {
        let slept = suspended();
        Self { start: Instant::now() + slept, suspended, slept }
    }

    pub fn now(&mut self) -> Instant {
        self.slept = self.slept.max((self.suspended)());
        Instant::now() + self.slept
    }

    /// The peer's own time at an instant of this clock.
    pub fn at(&self, instant: Instant) -> Time {
        Time::default() + (instant - self.start)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_a_suspend_after_the_start_counts_and_a_low_reading_does_not_undo_it() {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        thread_local!(static SUSPENDED: Cell<Duration> = const { Cell::new(DAY) });
        let mut clock = Clock::with(|| SUSPENDED.get());
        let days = [1, 3, 2, 3].map(|days| {
            SUSPENDED.set(days * DAY);
            let now = clock.now();
            (clock.at(now) - Time::default()).as_secs() / DAY.as_secs()
        });
        assert_eq!(days, [0, 2, 2, 2]);
    }
}
