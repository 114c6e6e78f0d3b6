//! Whether a player who started their peer got to play, and if not, whether the world had a good reason.

use std::time::Duration;

use wire::CellId;

use super::{Desk, Player};
use crate::at::At;
use crate::tally::Count;

/// The limit of `visits.within_5s`.
const PROMPT: Duration = Duration::from_secs(5);
/// A player must be in play once the cell's voters have had a majority running for this long.
const ENOUGH: Duration = Duration::from_secs(10);

/// A run of the player's peer that has not come into play yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub at: At,
    /// Where the player was last seen.
    pub cell: Option<CellId>,
}

impl Player {
    /// The player has come into play, or has given up.
    pub(super) fn count_visit(&mut self, at: At, played: bool, desk: &mut Desk) {
        let Some(arrival) = self.arrival.take() else { return };
        let had_majority = |cell| desk.hosts.had_majority_for(cell, ENOUGH, arrival.at..at);
        for (count, is_so) in [
            (Count::Visits, true),
            (Count::VisitsPlayed, played),
            (Count::VisitsPrompt, played && at <= arrival.at + PROMPT),
            (Count::VisitsKeptWaiting, arrival.cell.is_some_and(had_majority)),
        ] {
            desk.tally.count(arrival.at, count, u64::from(is_so));
        }
    }
}
