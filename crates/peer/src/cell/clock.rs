//! From a peer's time to a cell's ticks, and back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{CellId, Tick, Time};

const TICK: Duration = Duration::from_millis(1000 / Tick::PER_SECOND);
/// A wall clock that says that a peer was away for longer is taken to be wrong.
const LONGEST_ABSENCE: Duration = Duration::from_secs(30 * 24 * 3600);
/// A peer that has run on is ahead of those who were away by all the rest of their absence.
const LONGEST_LEAD: Duration = Duration::from_secs(5 * 365 * 24 * 3600);
/// How far an entry's tick may be ahead of a follower's clock. Two ordinary clocks drift that far apart in a week of sleep.
const LEEWAY: Duration = Duration::from_secs(30);
/// Each entry that sets the clock forward uses up leeway, which takes this many times as long to come back. So a coordinator can
/// make its cell run a quarter faster, and no more.
const RECOVERY: u32 = 4;

/// One replica's idea of its cell's tick, in case it has to stamp an entry. It runs on while the cell sleeps, and,
/// by way of [`Clocks`], while the peer is not running. Only the game's pace depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    tick: Tick,
    at: Time,
    /// When all of the leeway will be back.
    recovered_at: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Self { tick: Tick(0), at: now, recovered_at: now }
    }

    /// The cell had reached `tick` by `time`.
    pub fn observe(&mut self, tick: Tick, time: Time) {
        if tick > self.tick_at(time) {
            (self.tick, self.at) = (tick, time);
        }
    }

    /// An entry with this tick has just been committed.
    pub fn follow(&mut self, tick: Tick, now: Time) {
        let owed = (self.recovered_at - now) + self.lead_of(tick, now).min(LEEWAY) * RECOVERY;
        self.recovered_at = now + owed.min(LEEWAY * RECOVERY);
        self.observe(tick, now);
    }

    /// Whether a coordinator with a sound clock may have stamped this.
    pub fn admits(&self, tick: Tick, now: Time) -> bool {
        self.lead_of(tick, now) <= LEEWAY.saturating_sub((self.recovered_at - now) / RECOVERY)
    }

    /// The same for one whose clock is as wrong as an honest peer's can be.
    pub fn tolerates(&self, tick: Tick, now: Time) -> bool {
        self.lead_of(tick, now) <= LONGEST_LEAD
    }

    /// Sets it back, if it is well ahead of `tick`.
    pub fn yield_to(&mut self, tick: Tick, now: Time) {
        let other = Self { tick, at: now, ..*self };
        if other.lead_of(self.tick_at(now), now) > LEEWAY / 2 {
            *self = other;
        }
    }

    fn lead_of(&self, tick: Tick, now: Time) -> Duration {
        TICK * u32::try_from(tick.0.saturating_sub(self.tick_at(now).0)).unwrap_or(u32::MAX)
    }

    pub fn tick_at(&self, time: Time) -> Tick {
        Tick(self.tick.0.saturating_add(((time - self.at).as_micros() / TICK.as_micros()) as u64))
    }

    pub fn time_of(&self, tick: Tick) -> Time {
        self.at + TICK * u32::try_from(tick.0.saturating_sub(self.tick.0)).unwrap_or(u32::MAX)
    }
}

/// What a peer's clocks read at some date. A sleeping cell writes nothing, so without this record a restart would
/// put its clock back to its last entry.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clocks {
    pub date: Duration,
    pub ticks: Vec<(CellId, Tick)>,
}

/// The cells whose clocks have come since all were last written down. A peer may host too many to do that for each.
#[derive(Default)]
pub(crate) struct NewClocks {
    cells: Vec<CellId>,
    saved: usize,
}

impl NewClocks {
    pub fn note(&mut self, cell: CellId) {
        self.cells.push(cell);
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// All of them, if any has come since this was last asked.
    pub fn take_unsaved(&mut self, date: Duration, tick: impl Fn(CellId) -> Option<Tick>) -> Option<Clocks> {
        let ticks = self.cells.iter().filter_map(|&cell| Some((cell, tick(cell)?)));
        (std::mem::replace(&mut self.saved, self.cells.len()) < self.cells.len())
            .then(|| Clocks { date, ticks: ticks.collect() })
    }
}

impl Clocks {
    /// What they would read at another date.
    pub fn at(self, date: Duration) -> impl Iterator<Item = (CellId, Tick)> {
        self.ticks.into_iter().map(move |(cell, tick)| (cell, Reading { date: self.date, tick }.at(date)))
    }
}

/// What one cell's clock read at some date.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub date: Duration,
    pub tick: Tick,
}

impl Reading {
    /// What it would read at another date.
    pub fn at(self, date: Duration) -> Tick {
        let away = date.saturating_sub(self.date).min(LONGEST_ABSENCE).as_millis() / TICK.as_millis();
        Tick(self.tick.0.saturating_add(away as u64))
    }
}
