//! How the player has fared in the last minute, for the world's figures.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::{Outcome, Refusal};
use wire::Time;

use super::Player;
use crate::figures::{Figures, MAX_ACTIONS, WINDOW, rounded_ms};
use crate::sizes::OVERDUE;

#[derive(Default)]
pub(super) struct Recent {
    endings: VecDeque<(Time, Ending)>,
    /// When somebody first wanted to play here, and when they first could.
    wanted_at: Option<Time>,
    joined_at: Option<Time>,
}

enum Ending {
    Saved { ms: u32 },
    Crossed { ms: u32 },
    Failed(Option<Refusal>),
}

impl Recent {
    pub fn note(&mut self, now: Time, outcome: Outcome, took: Duration, is_crossing: bool) {
        let ending = match outcome {
            Outcome::Saved { .. } if is_crossing => Ending::Crossed { ms: rounded_ms(took) },
            Outcome::Saved { .. } => Ending::Saved { ms: rounded_ms(took) },
            Outcome::Refused { why } => Ending::Failed(Some(why)),
            Outcome::Unknown => Ending::Failed(None),
            Outcome::AgainstRules { .. } => return,
        };
        while self
            .endings
            .front()
            .is_some_and(|(at, _)| now - *at >= WINDOW || self.endings.len() >= MAX_ACTIONS as usize)
        {
            self.endings.pop_front();
        }
        self.endings.push_back((now, ending));
    }
}

impl Player {
    pub(super) fn note_joining(&mut self, now: Time) {
        if self.is_wanted && self.actions.recent.joined_at.is_none() {
            self.actions.recent.wanted_at.get_or_insert(now);
            self.actions.recent.joined_at = self.is_in_play().then_some(now);
        }
    }

    pub fn add_figures(&self, now: Time, figures: &mut Figures) {
        let Recent { endings, wanted_at: Some(wanted_at), joined_at } = &self.actions.recent else { return };
        if !self.is_wanted {
            return;
        }
        let is_stalled = !self.is_in_play() && now - self.able_at.max(*wanted_at) >= OVERDUE;
        (figures.stalled, figures.playing) = (is_stalled.into(), (joined_at.is_some() && !is_stalled).into());
        figures.areas.extend(self.cell().map(|cell| (cell, 1)));
        figures.joins.extend(joined_at.filter(|&at| now - at < WINDOW).map(|at| (rounded_ms(at - *wanted_at), 1)));
        for (_, ending) in endings.iter().filter(|(at, _)| now - *at < WINDOW) {
            match *ending {
                Ending::Saved { ms } => figures.actions.count(ms),
                Ending::Crossed { ms } => figures.crossings.count(ms),
                Ending::Failed(why) => figures.failures.count(why),
            }
        }
    }
}
