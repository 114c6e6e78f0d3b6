//! How often a cell has lately changed hands.
//!
//! A busy cell strains whichever line it is on, and the followers' always seem at ease. Readings of a thin line waver too much
//! to tell that from a line that is really worse. But it shows in the cell's going from voter to voter.

use std::time::Duration;

use wire::{Epoch, Time};

const SHORT_REIGN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(in crate::host) struct Reigns {
    epoch: Option<Epoch>,
    began: Option<Time>,
    last_was_short: bool,
}

impl Reigns {
    pub fn note(&mut self, now: Time, epoch: Epoch) {
        if self.epoch.replace(epoch).is_some_and(|before| before != epoch) {
            self.last_was_short = self.began.replace(now).is_some_and(|began| now - began < SHORT_REIGN);
        }
    }

    pub fn last_was_short(&self) -> bool {
        self.last_was_short
    }
}
