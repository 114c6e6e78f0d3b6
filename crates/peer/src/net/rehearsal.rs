//! Finding out whether this peer's processor could carry a crowd, before a crowd depends on it.
//!
//! For half a second the peer does as much idle work as a crowd's coordinator has real work, and sees how much of it gets done.
//! `journal/who-coordinates.md` has the measurements.

use std::time::Duration;

use wire::Time;

/// Datagrams' worth a second. That is a crowd of some five hundred.
const PER_S: f32 = 3_500.0;
/// A peer that gets less done than this has found its limit.
const ENOUGH_PER_S: f32 = 2_400.0;
/// Every system's timers can keep this step. A late turn makes up for little, so that a starved peer still answers.
const STEP: Duration = Duration::from_millis(16);
const MOST_IN_A_TURN: u32 = 64;
/// Only the second half counts, since a scheduler lets a peer that has rested run ahead.
const HALF: Duration = Duration::from_millis(250);

pub(super) struct Rehearsal {
    began: Time,
    last_step: Time,
    /// When the second half began, and the count of datagrams then.
    halfway: Option<(Time, u64)>,
}

pub(super) enum Step {
    /// So many datagrams' worth.
    Work(u32),
    Passed,
    /// It had time for only so many a second.
    Failed(f32),
}

impl Rehearsal {
    pub fn new(now: Time) -> Self {
        Self { began: now, last_step: now, halfway: None }
    }

    pub fn wake(&self) -> Time {
        self.last_step + STEP
    }

    /// Call it at `wake` or later. The count of `datagrams` includes the earlier steps' work.
    pub fn step(&mut self, now: Time, datagrams: u64) -> Step {
        match self.halfway {
            Some((since, before)) if now - since >= HALF => {
                let per_s = (datagrams - before) as f32 / (now - since).as_secs_f32();
                return if per_s < ENOUGH_PER_S { Step::Failed(per_s) } else { Step::Passed };
            }
            None if now - self.began >= HALF => self.halfway = Some((now, datagrams)),
            _ => {}
        }
        let gap = now - std::mem::replace(&mut self.last_step, now);
        Step::Work(((PER_S * gap.as_secs_f32()) as u32).min(MOST_IN_A_TURN))
    }
}
