//! The hold-down on a cell that keeps changing hands.
//!
//! A busy cell strains whichever line or processor it is on, and the followers' always seem at ease. Readings waver too much to
//! tell that from a host that is really worse. But it shows in the cell's going from voter to voter. So after a short reign the next
//! coordinator takes its strain for the cell's own, and each further short reign doubles the time for which it does.

use std::time::Duration;

use wire::{Epoch, Time};

/// After one short reign. A reign is short if it ends within this long of its hold-down.
pub(super) const HOLD_DOWN: Duration = Duration::from_secs(24);
/// The longest is time enough to repair a group on a thin line.
const MAX_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(in crate::host) struct Reigns {
    epoch: Option<Epoch>,
    began: Option<Time>,
    /// In a row, before this one.
    short: u32,
}

impl Reigns {
    pub fn note(&mut self, now: Time, epoch: Epoch) {
        if self.epoch.replace(epoch).is_none_or(|before| before == epoch) {
            return;
        }
        let hold_down = self.hold_down();
        match self.began.replace(now).map(|began| now - began) {
            // The hold-down did not prevent this change, and a longer one would not.
            Some(reign) if reign < hold_down => {}
            Some(reign) if reign < hold_down + HOLD_DOWN => self.short += 1,
            _ => self.short = 0,
        }
    }

    pub fn hold_down(&self) -> Duration {
        self.short.checked_sub(1).map_or(Duration::ZERO, |doublings| HOLD_DOWN * (1 << doublings.min(MAX_DOUBLINGS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hold_down_doubles_while_the_cell_goes_round_and_ends_with_a_long_reign() {
        let (mut reigns, mut now) = (Reigns::default(), Time(0));
        let hold_downs = [0, 0, 5, 25, 2, 50, 300].into_iter().zip(1..).map(|(reign, epoch)| {
            now += Duration::from_secs(reign);
            reigns.note(now, Epoch(epoch));
            reigns.hold_down().as_secs()
        });
        assert_eq!(Vec::from_iter(hold_downs), [0, 0, 24, 48, 48, 96, 0]);
    }
}
