//! Loading a cell's state when it is needed,  and putting it to sleep again.

use std::time::Duration;

use group::Role;
use link::Condition;
use protocol::Trouble;
use wire::{Index, Time};

use super::{Awake, Deferring, FIRST_GAUGE, Replica, log_bytes};
use crate::cell::{Applied, DeferredApply, State};
use crate::env::Env;
use crate::host::leadership::standby::Standby;
use crate::host::storage::new_chunks::NewChunks;
use crate::net::Peers;

/// A checkpoint is written once the log is as big as the last one, but not before it has this many bytes, counting
/// each entry's own record too.
const MIN_LOG_BYTES: usize = 10 << 10;
/// A cell in which nothing has happened for this long is put to sleep. A player who strays is often back sooner.
pub(super) const DOZE: Duration = Duration::from_secs(5);
/// A follower of a quiet cell may get its entries in batches that are further apart.
const FOLLOWER_DOZE: Duration = Duration::from_secs(8);
/// A snapshot is a checkpoint and the log since. A coordinator that must pass one through an overrun line keeps its log
/// so much shorter.
const SOONER_FOR_RELIEF: usize = 8;
/// With no more players than this a follower puts off applying the log, until there may be [`FIRST_GAUGE`]. The gap
/// keeps it from loading the state at every arrival.
const FEW: usize = 3;

impl Replica {
    /// Loads the state as of `index`, unless it is loaded.
    pub(super) fn rouse(&mut self, env: &mut Env, index: Index) -> Option<&mut Awake> {
        if self.awake.is_none() && !self.group.is_halted() {
            let (checkpoint, mut applied) = (self.group.checkpoint(), Applied::default());
            let entries = self.group.history().take((index.0 - checkpoint.index.0) as usize);
            let Some(state) = State::replay(env.game, &env.net.world, env.planted, checkpoint, entries, &mut applied)
            else {
                self.halt(env, Trouble::Unreadable);
                return None;
            };
            self.loaded.take().inspect(|&loaded| self.clock.observe(state.game.tick(), loaded));
            let (active, gauge_at) =
                self.deferring.take().map_or((env.net.now, FIRST_GAUGE), |it| (it.active, it.gauge_at));
            let log_bytes = self.group.history().map(log_bytes).sum();
            let mut awake = Awake {
                state,
                index,
                active,
                log_bytes,
                gauge_at,
                stale_read_at: env.net.now,
                sealed: NewChunks::default(),
                coordinator: None,
                standby: Standby::default(),
            };
            awake.sealed.take_from(env, &mut applied);
            self.awake = Some(Box::new(awake));
        }
        self.awake.as_deref_mut()
    }

    pub(super) fn unload(&mut self, env: &mut Env) {
        self.deferring = None;
        self.awake.take().inspect(|awake| env.chunks.unpin(env.net.now, &awake.sealed.chunks));
    }

    /// Calls for a checkpoint when one is due, and puts an idle cell to sleep. Returns when to look again.
    pub(super) fn rest(&mut self, env: &mut Env) -> Time {
        let (now, is_coordinator) = (env.net.now, self.group.role() == Role::Coordinator);
        if let Some(awake) = self.awake.as_mut().filter(|_| is_coordinator) {
            if awake.coordinator.as_ref().is_some_and(|coordinator| !coordinator.is_idle()) {
                awake.active = now;
            }
            let last = self.group.checkpoint();
            // Early in a rush, one round of signatures costs more than all the entries that it would spare the recruit.
            let awaits_relief = awake.coordinator.as_ref().is_some_and(|it| it.awaits_relief && it.relief.is_none());
            let most = MIN_LOG_BYTES.max(last.state.len() + last.epoch_history.size())
                / if awaits_relief { SOONER_FOR_RELIEF } else { 1 };
            let is_long = awake.log_bytes >= most || awake.sealed.want_a_checkpoint(now);
            let is_idle =
                now >= awake.active.min(self.changed) + DOZE && self.group.can_change() && !env.net.is_backed_up();
            // A checkpoint shows whose state is wrong, and that replica halts.
            let disputes_answers =
                awake.coordinator.as_ref().is_some_and(|it| it.answers.are_disputed(self.group.config()));
            let is_disputed = disputes_answers || env.feeds.is_disputed(self.cell);
            let is_due = is_idle || is_long || is_disputed || !self.group.has_certified_checkpoint();
            if is_due
                && !env.net.bundles.manner.begins_nothing
                && awake.sealed.draft().is_none_or(|it| it.verdict.is_none())
                && env.net.condition() != Condition::Sick
            {
                self.group.call_for_checkpoint(now, &Peers { net: &env.net, crowd: 0 });
            }
        }
        self.tend_checkpoint(env);
        self.deferring.take_if(|deferring| now >= deferring.active + FOLLOWER_DOZE);
        let Some(awake) = &self.awake else {
            return self.deferring.as_ref().map_or(Time::NEVER, |it| it.active + FOLLOWER_DOZE);
        };
        let idle = now >= awake.active + DOZE;
        // New chunks are pinned only while the cell is awake.
        if idle
            && awake.sealed.chunks.is_empty()
            && (awake.log_bytes == 0 || !is_coordinator)
            && self.group.checkpoint_due().is_none()
        {
            self.unload(env);
            return Time::NEVER;
        }
        let wake = if idle { now + DOZE } else { awake.active + DOZE };
        let quiet = |awake: &mut Box<Awake>| {
            !idle
                && awake.sealed.draft().is_none()
                && awake.sealed.chunks.is_empty()
                && awake.state.game.present_count() <= FEW
        };
        if !is_coordinator && let Some(awake) = self.awake.take_if(quiet) {
            let Awake { active, gauge_at, .. } = *awake;
            self.deferring = Some(Box::new(Deferring { deferred: DeferredApply::of(&awake.state), active, gauge_at }));
        }
        wake
    }
}
