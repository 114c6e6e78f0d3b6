//! How long this peer's runs last, which decides who keeps the vote when only two are online.

use link::Stay;
use serde::{Deserialize, Serialize};

/// In rounds of chores, which are seconds that leave out a laptop's sleep.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Habit {
    /// A mean in which each run counts as much as all before it.
    earlier_runs: u32,
    this_run: u32,
}

impl Habit {
    pub fn next_run(self) -> Self {
        let mean = if self.earlier_runs == 0 { self.this_run } else { self.earlier_runs.midpoint(self.this_run) };
        Self { earlier_runs: mean, this_run: 0 }
    }

    pub fn count_round(&mut self) {
        self.this_run = self.this_run.saturating_add(1);
    }

    pub fn stay(self) -> Stay {
        Stay::Minutes((self.earlier_runs / 60).try_into().unwrap_or(u16::MAX))
    }
}
