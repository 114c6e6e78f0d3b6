//! A replica's part in its group's checkpoints: working out the state where one is called for, and saving it once it is agreed.

use std::time::Duration;

use game::guard;
use group::Halt;
use link::Condition;
use protocol::Trouble;
use wire::{Index, Time};

use super::sleep::DOZE;
use super::{Awake, Replica, log_bytes};
use crate::cell::{Applied, State, orders_in};
use crate::env::Env;

/// Entries kept in memory from before the checkpoint while a cell has players, so that after an election nobody needs a
/// snapshot. A coordinator keeps more for a member that it knows to be behind.
const ENTRIES_KEPT: u64 = 24;
/// More than a round trip.
const VERDICT: Duration = Duration::from_secs(1);

impl Awake {
    /// A checkpoint has been called for here, and the next entry is about to be applied. To come back would take a replay
    /// of the whole log, in which a crowd's follower would answer nobody.
    pub(super) fn draft_in_passing(&mut self, env: &mut Env, applied: &mut Applied) {
        let is_free = self.sealed.draft().is_none_or(|it| it.verdict.is_none() && it.index != self.index);
        if is_free && env.net.condition() != Condition::Sick {
            self.sealed.take_from(env, applied);
            self.sealed.begin_draft(env, self.index, self.state.checkpoint(), 0);
        }
    }
}

impl Replica {
    pub(super) fn tend_checkpoint(&mut self, env: &mut Env) {
        if env.net.condition() == Condition::Sick {
            return;
        }
        // One that is agreed, and waits only for its chunks, goes first. Or a slow disk would never save any.
        self.save_agreed(env);
        let Some(index) = self.group.checkpoint_due().filter(|_| !self.is_saving_checkpoint()) else { return };
        if self.draft_at(env, index).is_none() {
            return self.halt(env, Trouble::Unreadable);
        }
        if let Some(draft) = self.awake.as_mut().and_then(|awake| awake.sealed.draft_mut()) {
            self.group.sign_checkpoint(&draft.state, &draft.chunks);
            draft.verdict = self.group.take_verdict();
        }
        self.save_agreed(env);
    }

    fn is_saving_checkpoint(&self) -> bool {
        self.awake.as_ref().is_some_and(|it| it.sealed.draft().is_some_and(|it| it.verdict.is_some()))
    }

    /// For a replica that is [outrun](Self::is_outrun). Each call for a checkpoint replaces the last, so one that is behind may reach
    /// none of them. Unless it only waits for its own disk, it needs the coordinator's.
    pub fn skip_ahead(&mut self) {
        if !self.is_saving_checkpoint() {
            self.group.ask_for_snapshot();
        }
    }

    /// `None` if the log cannot be read.
    fn draft_at(&mut self, env: &mut Env, index: Index) -> Option<()> {
        let was_asleep = !self.is_awake();
        let awake = self.rouse(env, self.group.applied())?;
        if was_asleep {
            // It has been woken for nothing else, and sleeps again once the verdict has had time to come.
            awake.active = Time(env.net.now.0.saturating_sub((DOZE - VERDICT).as_micros() as u64));
        }
        let (awake, group) = (self.awake.as_mut()?, &self.group);
        if awake.sealed.draft().is_some_and(|draft| draft.index == index) {
            return Some(());
        }
        if awake.index == index {
            awake.sealed.begin_draft(env, index, awake.state.checkpoint(), 0);
            return Some(());
        }
        // The call has been overtaken by later entries.
        let (count, world) = ((index.0 - group.checkpoint().index.0) as usize, &env.net.world);
        let mut state = State::replay(
            env.game,
            world,
            env.planted,
            group.checkpoint(),
            group.history().take(count),
            &mut Applied::default(),
        )?;
        let (parts, mut since) = (state.checkpoint(), Applied::default());
        if !awake.sealed.chunks.is_empty() {
            group
                .history()
                .skip(count)
                .try_for_each(|entry| state.apply(world, env.planted, entry, &mut since))
                .ok()?;
        }
        awake.sealed.begin_draft(env, index, parts, since.sealed.len());
        Some(())
    }

    fn save_agreed(&mut self, env: &mut Env) {
        let Some(awake) = &mut self.awake else { return };
        let Some((draft, verdict, sealed)) = awake.sealed.take_agreed(env) else { return };
        let keep = if awake.state.game.present_count() > 0 { ENTRIES_KEPT } else { 0 };
        self.group.save_checkpoint(draft.index, draft.state, draft.chunks, verdict, keep);
        awake.log_bytes = self.group.history().map(log_bytes).sum();
        self.pin_checkpoint(env);
        env.chunks.unpin(env.net.now, &sealed);
    }

    /// Halts the replica if its game panics in `work`.
    pub fn contain<T>(&mut self, env: &mut Env, work: impl FnOnce(&mut Self, &mut Env) -> T) -> Option<T> {
        let result = guard::contain(Some(self.cell), || work(self, env));
        if result.is_none() {
            self.halt(env, Trouble::Unreadable);
        }
        result
    }

    /// Takes no further part in the cell. What is on disk stays until the group has removed this member.
    pub fn halt(&mut self, env: &mut Env, trouble: Trouble) {
        let fault = guard::take_fault().filter(|_| trouble == Trouble::Unreadable);
        self.group.halt(env.net.now, if fault.is_some() { Halt::ForAProgram } else { Halt::ForACopy });
        self.unload(env);
        self.drop_controller(env);
        // The log may be the first to tell this peer that it is too old, and that is no cause for alarm.
        for order in orders_in(self.group.checkpoint(), self.group.history()) {
            env.take_order(order);
        }
        if let Some(fault) = fault {
            env.report_fault(self.cell, Trouble::HaltedByBug, &fault);
        } else if trouble != Trouble::Unreadable
            || !(self.group.awaits_a_program() || env.net.is_too_old(env.net.me.id))
        {
            env.raise(self.cell, trouble, None);
        }
    }
}
