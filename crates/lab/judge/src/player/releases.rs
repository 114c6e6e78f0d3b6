//! One player's side of an order to switch: which rules their actions ran under, and whether they were told the truth.

use std::time::Duration;

use super::{Excuse, Player};
use crate::at::At;
use crate::tally::{Count, Tally};
use crate::violation::{Kind, Violation};

/// Cells have this long to switch before an action counts towards `old_rules_share`.
const TO_SWITCH: Duration = Duration::from_secs(60);

/// When the first order was given, and for which rules.
pub(crate) type Ordered = Option<(At, u16)>;

impl Player {
    pub fn install(&mut self, at: At) {
        self.has_next_release = true;
        [Excuse::Untold, Excuse::TooOld].into_iter().for_each(|excuse| self.excuses.end(at, excuse));
    }

    pub fn excuse_if_too_old(&mut self, at: At, excuse: Excuse) {
        if !self.has_next_release {
            self.excuses.begin(at, excuse);
        }
    }

    /// Later rules take an order, and a program that has them.
    pub(super) fn check_rules(&self, at: At, cell: wire::CellId, rules: u16, tally: &mut Tally) {
        let is_ordered = tally.ordered.is_some_and(|(_, ordered)| rules <= ordered);
        if rules > rules::limits::RULES_VERSION && !(is_ordered && self.has_next_release) {
            let what =
                if is_ordered { "a player who is too old was not told so" } else { "a cell switched without an order" };
            let shown = format!("{} was shown rules {rules}", self.who);
            tally.violated(Violation::new(Kind::WrongOutcome, cell, what).given(at, shown));
        }
    }

    pub(super) fn told_too_old(&mut self, at: At, tally: &mut Tally) {
        self.excuse_if_too_old(at, Excuse::TooOld);
        if tally.ordered.is_none() {
            let cell = self.stream.cell().unwrap_or_default();
            let told = format!("{} was told to get a later release", self.who);
            tally.violated(Violation::new(Kind::WrongOutcome, cell, "no release had been ordered").given(at, told));
        }
    }
}

/// For a saved action, as its own player sees it.
pub(super) fn count_rules(at: At, rules: u16, tally: &mut Tally) {
    if let Some((_, ordered)) = tally.ordered.filter(|(given, _)| at >= *given + TO_SWITCH) {
        tally.count(at, Count::AfterOrder, 1);
        tally.count(at, Count::UnderOldRules, u64::from(rules < ordered));
    }
}
