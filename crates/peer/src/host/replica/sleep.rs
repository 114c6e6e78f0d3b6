//! Loading a cell's state when it is needed, checkpointing it, and putting it to sleep again.

use std::time::Duration;

use group::Role;
use link::Condition;
use protocol::Trouble;
use wire::{Index, Time};

use super::{Awake, Deferring, FIRST_GAUGE, Replica, log_bytes};
use crate::cell::{Applied, DeferredApply, Digest, State};
use crate::env::Env;
use crate::host::leadership::standby::Standby;
use crate::host::storage::new_chunks::{Draft, NewChunks};

/// A checkpoint is written once the log is as big as the last one, but not before it has this many bytes, counting
/// each entry's own record too.
const MIN_LOG_BYTES: usize = 10 << 10;
/// A cell in which nothing has happened for this long is put to sleep. A player who strays is often back sooner.
const DOZE: Duration = Duration::from_secs(5);
/// A snapshot is a checkpoint and the log since. A coordinator that must pass one through an overrun line keeps its log
/// so much shorter.
const SOONER_FOR_RELIEF: usize = 8;
/// Entries kept in memory from before the checkpoint, so that after an election nobody needs a snapshot. A coordinator
/// keeps more for a member that it knows to be behind.
const ENTRIES_KEPT: u64 = 24;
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
                sealed: NewChunks::default(),
                coordinator: None,
                standby: Standby::default(),
            };
            awake.sealed.take_from(env, &mut applied);
            self.awake = Some(Box::new(awake));
            self.compare(env, applied.digests);
        }
        self.awake.as_deref_mut()
    }

    pub(super) fn unload(&mut self, env: &mut Env) {
        self.deferring = None;
        self.awake.take().inspect(|awake| env.chunks.unpin(env.net.now, &awake.sealed.chunks));
    }

    /// Writes a checkpoint when one is due, and puts an idle cell to sleep. Returns when to look again.
    pub(super) fn rest(&mut self, env: &mut Env) -> Time {
        let last = self.group.checkpoint();
        let (now, most) = (env.net.now, MIN_LOG_BYTES.max(last.state.len() + last.epoch_history.size()));
        if let Some(deferring) = &self.deferring {
            if now < deferring.active + DOZE && deferring.log_bytes < most {
                return deferring.active + DOZE;
            }
            self.rouse(env, self.group.applied());
        }
        let Some(awake) = &mut self.awake else { return Time::NEVER };
        if awake.coordinator.as_ref().is_some_and(|coordinator| !coordinator.is_idle()) {
            awake.active = now;
        }
        let idle = now >= awake.active + DOZE;
        let awaits_relief = awake.coordinator.as_ref().is_some_and(|coordinator| coordinator.awaits_relief);
        let most = if awaits_relief { most / SOONER_FOR_RELIEF } else { most };
        let long = awake.log_bytes >= most || awake.sealed.want_a_checkpoint(now);
        if (idle || long) && env.net.condition() != Condition::Sick {
            if awake.log_bytes > 0
                && let Some((Draft { index, state, chunks, log_bytes }, sealed)) =
                    awake.sealed.checkpoint(env, &mut awake.state, self.group.applied(), awake.log_bytes)
            {
                awake.log_bytes -= log_bytes;
                // Checkpoints are taken at different places, but for the one at which the cell falls asleep.
                let digest = (idle && awake.log_bytes == 0).then(|| Digest::of(awake.state.proposals, &state, &chunks));
                self.group.save_checkpoint(index, state, chunks, if idle { 0 } else { ENTRIES_KEPT });
                self.pin_checkpoint(env);
                env.chunks.unpin(now, &sealed);
                self.compare(env, digest);
            }
            if idle && self.log_bytes() == 0 {
                self.unload(env);
            }
        }
        let wake = self.awake.as_ref().map_or(Time::NEVER, |awake| if idle { now + DOZE } else { awake.active + DOZE });
        let quiet = |awake: &mut Box<Awake>| {
            !idle && awake.log_bytes < most && awake.sealed.chunks.is_empty() && awake.state.game.present_count() <= FEW
        };
        if self.group.role() != Role::Coordinator
            && let Some(awake) = self.awake.take_if(quiet)
        {
            let Awake { active, log_bytes, gauge_at, .. } = *awake;
            self.deferring =
                Some(Box::new(Deferring { deferred: DeferredApply::of(&awake.state), active, log_bytes, gauge_at }));
        }
        wake
    }
}
