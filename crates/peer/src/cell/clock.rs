//! From a peer's time to a cell's ticks, and back.

use std::time::Duration;

use wire::{Tick, Time};

const TICK: Duration = Duration::from_millis(1000 / Tick::PER_SECOND);

/// One replica's idea of its cell's tick, in case it has to stamp an entry. It runs on while the cell sleeps, and
/// stands still while no member is running. Only the game's pace depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    tick: Tick,
    at: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Self { tick: Tick(0), at: now }
    }

    /// The cell had reached `tick` by `time`.
    pub fn observe(&mut self, tick: Tick, time: Time) {
        if tick > self.tick_at(time) {
            (self.tick, self.at) = (tick, time);
        }
    }

    pub fn tick_at(&self, time: Time) -> Tick {
        Tick(self.tick.0.saturating_add(((time - self.at).as_micros() / TICK.as_micros()) as u64))
    }

    pub fn time_of(&self, tick: Tick) -> Time {
        self.at + TICK * u32::try_from(tick.0.saturating_sub(self.tick.0)).unwrap_or(u32::MAX)
    }
}
