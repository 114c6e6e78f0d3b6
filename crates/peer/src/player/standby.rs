//! The voter who would follow the coordinator of the player's cell.
//!
//! The player keeps a session open with it, and sends it a copy of each action that is late. That makes it probe the
//! coordinator, and if it is then elected it has the action already.

use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, PeerId, Time};

use crate::env::Env;

/// A little less than a session lasts unused, allowing for the player's being tended only every few seconds.
const KEEP_OPEN: Duration = Duration::from_secs(18);
/// For jitter, and for a commit that has had to wait for another voter than usual.
const MIN_SLACK: Duration = Duration::from_millis(30);

pub(super) struct Standby {
    cell: CellId,
    named_by: PeerId,
    pub contact: Contact,
    takes_over: bool,
    probe_at: Time,
    /// How long the coordinator's answers take, and by how much they differ.
    answers: Option<(Duration, Duration)>,
}

impl Standby {
    pub fn new(cell: CellId, named_by: PeerId, contact: Contact, takes_over: bool) -> Self {
        Self { cell, named_by, contact, takes_over, probe_at: Time(0), answers: None }
    }

    pub fn is_current(&self, env: &Env, cell: CellId) -> bool {
        self.cell == cell
            && !env.routes.is_in_a_crowd()
            && env.routes.coordinator(cell).is_none_or(|coordinator| coordinator.id == self.named_by)
    }

    /// Whether an action should go to it without waiting to be late.
    pub fn is_needed(&self, env: &Env) -> bool {
        self.takes_over || env.net.standing(self.named_by) != Standing::Up
    }

    pub fn time_answer(&mut self, took: Duration) {
        let (mean, deviation) = self.answers.unwrap_or((took, took / 16));
        let took = took.min(2 * mean + MIN_SLACK);
        self.answers = Some(((3 * mean + took) / 4, (3 * deviation + mean.abs_diff(took)) / 4));
    }

    /// After how long an answer is late.
    pub fn overdue(&self) -> Option<Duration> {
        self.answers.map(|(mean, deviation)| mean + (4 * deviation).max(MIN_SLACK))
    }

    pub fn keep_session_open(&mut self, env: &mut Env) {
        if env.net.now >= self.probe_at {
            self.probe_at = env.net.now + KEEP_OPEN;
            env.net.check(self.contact);
        }
    }
}
