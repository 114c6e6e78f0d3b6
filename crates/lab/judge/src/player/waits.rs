//! How long one player waited: for answers, at borders, to join, and between ticks.

use std::collections::VecDeque;
use std::time::Duration;

use api::Outcome;
use wire::{CellId, Set, Tick};

use super::actions::Occasion;
use super::{BYSTANDER_SPAN, Excuse, Player, STALL, Scope};
use crate::at::At;
use crate::tally::{Count, Laggard, Measure, STEP, Slow, Span, Tally};

/// What a visitor is promised.
const DOOR_SWITCH: Duration = Duration::from_secs(5);
/// The limit of `saved_within_1s`.
const PROMPT: Duration = Duration::from_secs(1);
/// Landings that are kept for a crossing whose answer comes later than its view.
const LANDINGS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Waits {
    /// When the process started, until the player is in play.
    pub joining: Option<At>,
    /// When a visitor's door vanished, until it can act through another.
    pub doorless: Option<At>,
    /// Crossings that are saved and have not landed: when each fell due, and out of which cell.
    crossings: Vec<(At, CellId)>,
    landings: VecDeque<(At, CellId)>,
    ticks: Option<Ticks>,
    /// When each failed action fell due, until it is known whether this player was a bystander to it.
    failures: Vec<At>,
    /// The spans in which this player has been counted, as a player or as a stalled one.
    counted: Set<(Span, Count)>,
}

/// The ticks that a client got in one step of its stay.
#[derive(Clone, Copy, Debug)]
struct Ticks {
    since: At,
    first_and_last: Option<[(At, Tick); 2]>,
}

impl Player {
    /// Counts an action at its first real answer. Says which figures it counts in.
    pub(super) fn time_answer(&mut self, occasion: Occasion, at: At, outcome: Outcome, tally: &mut Tally) -> Scope {
        let Occasion { due, crossing, cell, .. } = occasion;
        let scope =
            self.excuses.scope(due, at, if let Outcome::Saved { cell, .. } = outcome { Some(cell) } else { cell });
        if matches!(outcome, Outcome::Refused { .. }) {
            time_failure_at_home(occasion, scope, tally);
        }
        if !scope.overall {
            tally.count(due, Count::Excused, 1);
            return scope;
        }
        if crossing && matches!(outcome, Outcome::Saved { .. } | Outcome::AgainstRules { .. }) {
            tally.count(due, Count::Crossings, 1);
        }
        match outcome {
            Outcome::Saved { cell, .. } => {
                tally.count(due, Count::Saved, 1);
                tally.count(at, Count::Acknowledged, 1);
                tally.measure(due, Measure::Ack, at.ms_since(due));
                if crossing {
                    self.waits.crossings.push((due, cell));
                    self.time_crossings(tally);
                }
            }
            Outcome::AgainstRules { why } => {
                tally.count(due, Count::AgainstRules, 1);
                tally.reason("breaches", &why, 1);
            }
            Outcome::Refused { why } => {
                tally.reason("refusals", &why, 1);
                if let Measure::Seen(setting) = tally.seen(due, cell, 0)
                    && why == api::Refusal::Overloaded
                    && !crossing
                {
                    tally.measure(due, Measure::Overloaded(setting), at.ms_since(due));
                }
                self.time_failure(occasion, Count::Refused, tally);
                return scope;
            }
            Outcome::Unknown => return Scope::NONE,
        }
        tally.count(due, Count::Prompt, u64::from(at <= due + PROMPT));
        self.count_player(due, at > due + STALL, tally);
        scope
    }

    pub(super) fn time_unanswered(&mut self, occasion: Occasion, now: At, tally: &mut Tally) {
        let scope = self.excuses.scope(occasion.due, now, occasion.cell);
        time_failure_at_home(occasion, scope, tally);
        if scope.overall {
            self.time_failure(occasion, Count::Unanswered, tally);
        } else {
            tally.count(occasion.due, Count::Excused, 1);
        }
    }

    fn time_failure(&mut self, Occasion { due, crossing, cell, watched }: Occasion, how: Count, tally: &mut Tally) {
        let ms = f64::INFINITY;
        tally.count(due, how, 1);
        tally.measure(due, Measure::Ack, ms);
        tally.measure(due, if crossing { Measure::Cross } else { Measure::SeenByAll }, ms);
        let list = if crossing { Slow::Crossings } else { Slow::Actions };
        tally.slow(list, Laggard { ms, began: due, cell, peer: self.who });
        if crossing {
            tally.count(due, Count::Crossings, 1);
            tally.count(due, Count::FailedCrossings, 1);
        } else {
            tally.measure(due, tally.seen(due, cell, 0), ms);
            tally.measure(due, Measure::seen_by(self.way), ms);
            if watched {
                tally.measure(due, Measure::SeenByAnother, ms);
            }
            self.waits.failures.push(due);
        }
        self.count_player(due, true, tally);
    }

    pub(super) fn time_bystander_failures(&mut self, now: At, tally: &mut Tally) {
        let known = self.waits.failures.extract_if(.., |due| *due + BYSTANDER_SPAN < now);
        for due in known.filter(|due| self.excuses.is_bystander(*due)) {
            tally.measure(due, Measure::SeenByBystander, f64::INFINITY);
        }
    }

    fn count_player(&mut self, due: At, stalled: bool, tally: &mut Tally) {
        let Some(step) = tally.step(due) else { return };
        for span in [Span::Step(step), Span::Whole] {
            for count in [Some(Count::Players), stalled.then_some(Count::StalledPlayers)].into_iter().flatten() {
                if self.waits.counted.insert((span, count)) {
                    tally.count_in(span, count, 1);
                }
            }
        }
    }

    /// The player has a current view with its avatar in it, and can act.
    pub(super) fn time_landing(&mut self, at: At, cell: CellId, tally: &mut Tally) {
        self.time_join(at, tally);
        self.excuses.end(at, Excuse::Joining);
        if self.waits.landings.len() == LANDINGS {
            self.waits.landings.pop_front();
        }
        self.waits.landings.push_back((at, cell));
        self.time_crossings(tally);
        self.waits.ticks = Some(Ticks { since: at, first_and_last: None });
    }

    pub(super) fn time_join(&mut self, at: At, tally: &mut Tally) {
        if let Some(began) = self.waits.joining.take().filter(|began| !self.excuses.cover_join(*began, at)) {
            let ms = at.ms_since(began);
            tally.measure(began, Measure::Join, ms);
            tally.slow(Slow::Joins, Laggard { ms, began, cell: self.stream.cell(), peer: self.who });
        }
    }

    pub(super) fn time_door_switch(&mut self, at: At, tally: &mut Tally) {
        if let Some(since) = self.waits.doorless.take() {
            tally.measure(since, Measure::DoorSwitch, at.ms_since(since));
        }
    }

    /// The visitor leaves. A switch that was overdue by then never ends.
    pub(super) fn give_up_door_switch(&mut self, at: At, tally: &mut Tally) {
        self.waits.doorless.take_if(|since| at < *since + DOOR_SWITCH);
        self.time_door_switch(At::NEVER, tally);
    }

    fn time_crossings(&mut self, tally: &mut Tally) {
        for (due, source) in std::mem::take(&mut self.waits.crossings) {
            match self.waits.landings.iter().find(|(at, cell)| *at > due && *cell != source) {
                Some(&(at, cell)) => self.time_crossing(due, at, cell, tally),
                None => self.waits.crossings.push((due, source)),
            }
        }
    }

    fn time_crossing(&self, due: At, landed: At, cell: CellId, tally: &mut Tally) {
        if tally.crowds.is_gathering(cell, landed) {
            tally.count(landed, Count::CrowdArrivals, 1);
        }
        if !self.excuses.cover(due, landed) {
            let ms = landed.ms_since(due);
            tally.measure(due, Measure::Cross, ms);
            tally.slow(Slow::Crossings, Laggard { ms, began: due, cell: Some(cell), peer: self.who });
        }
    }

    pub(super) fn time_tick(&mut self, at: At, tick: Tick, tally: &mut Tally) {
        self.time_ticks_until(at, tally);
        if let Some(ticks) = &mut self.waits.ticks {
            let [_, last] = ticks.first_and_last.get_or_insert([(at, tick); 2]);
            // Several replies may carry one tick. It was got with the first of them.
            if tick > last.1 {
                *last = (at, tick);
            }
        }
    }

    /// The stay is over, and with it the step that it did not fill.
    pub(super) fn time_stay(&mut self, at: At, tally: &mut Tally) {
        self.time_ticks_until(at, tally);
        self.waits.ticks = None;
    }

    fn time_ticks_until(&mut self, now: At, tally: &mut Tally) {
        while let Some(Ticks { since, first_and_last }) = self.waits.ticks.filter(|ticks| ticks.since + STEP <= now) {
            let rate = match first_and_last {
                Some([first, last]) if last.0 > first.0 => {
                    (last.1.0 - first.1.0) as f64 * 1e3 / last.0.ms_since(first.0)
                }
                _ => 0.0,
            };
            if !self.excuses.touch(since..since + STEP) {
                tally.measure(since, Measure::Ticks, rate);
            }
            self.waits.ticks = Some(Ticks { since: since + STEP, first_and_last: None });
        }
    }

    /// The run has ended at `now`. Whatever is still awaited is infinitely slow.
    pub(super) fn time_the_rest(&mut self, now: At, tally: &mut Tally) {
        let unanswered = self.actions.iter().filter(|deed| deed.timing);
        for occasion in Vec::from_iter(unanswered.map(|deed| deed.occasion)) {
            self.time_unanswered(occasion, At::NEVER, tally);
        }
        for (due, source) in std::mem::take(&mut self.waits.crossings) {
            self.time_crossing(due, At::NEVER, source, tally);
        }
        self.time_bystander_failures(At::NEVER, tally);
        self.time_join(At::NEVER, tally);
        self.give_up_door_switch(now, tally);
        self.time_stay(now, tally);
    }
}

fn time_failure_at_home(occasion: Occasion, scope: Scope, tally: &mut Tally) {
    if scope.at_home && !occasion.crossing {
        tally.measure(occasion.due, Measure::SeenAtHome, f64::INFINITY);
    }
}
