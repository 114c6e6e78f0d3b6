//! A player's part in keeping a busy cell from overload: it keeps to the rate that the cell announces, and spares the coordinator
//! the acknowledgment of each request.

use std::time::Duration;

use wire::{CellId, Tick, Time};

use crate::feed::Feeds;
use crate::message::{Load, RateLimit};

/// Actions that may come at once: a few quick clicks.
const BURST: u32 = 4;
/// Once no interval is announced, the last shrinks by one part in this many with each tick. So a new coordinator, which knows of no
/// limit yet, is not met by all that the last one held back.
const RELAXING: u32 = 50;
const LIFTED: Duration = Duration::from_millis(10);
/// But from no more than this, since a cell that had to be so slow has most likely found a better coordinator.
const LONGEST_KEPT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Pace {
    /// The cell, as far as it has been followed.
    at: Option<(CellId, Tick)>,
    pub is_heavy: bool,
    interval: Duration,
    limit: RateLimit,
}

impl Pace {
    pub fn follow(&mut self, feeds: &Feeds, cell: CellId) {
        let (tick, load) = feeds.replicated_view(cell).map_or((Tick(0), Load::Light), |view| (view.tick, view.load));
        match self.at {
            Some((followed, last)) if followed == cell && last == tick => {}
            Some((followed, _)) if followed == cell => {
                self.interval = self.interval.min(LONGEST_KEPT) * (RELAXING - 1) / RELAXING;
                self.interval *= u32::from(self.interval >= LIFTED);
            }
            _ => *self = Self::default(),
        }
        (self.at, self.is_heavy) = (Some((cell, tick)), load != Load::Light);
        if let Load::Full { .. } = load {
            self.interval = load.interval();
        }
    }

    pub fn is_limited(&self) -> bool {
        !self.interval.is_zero()
    }

    pub fn admits(&mut self, now: Time) -> bool {
        self.limit.admits(now, self.interval, BURST)
    }
}
