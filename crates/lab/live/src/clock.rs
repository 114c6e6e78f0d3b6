use std::time::{Instant, SystemTime};

use wire::Time;

/// The lab's clock, which counts from the start of the warm-up.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    pub fn starting_at(origin: Instant) -> Self {
        Self(origin)
    }

    /// The date may be past.
    pub fn starting_on(date: SystemTime) -> Self {
        let now = Instant::now();
        Self(date.elapsed().map_or_else(|early| now + early.duration(), |late| now - late))
    }

    pub fn now(self) -> Time {
        Time(0) + self.0.elapsed()
    }

    pub fn instant(self, time: Time) -> Instant {
        self.0 + (time - Time(0))
    }

    pub fn sleep_until(self, time: Time) {
        std::thread::sleep(self.instant(time).saturating_duration_since(Instant::now()));
    }
}
