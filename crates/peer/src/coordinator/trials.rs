//! Trying each entry out before it is proposed, so that an action at which the game panics is logged as refused.
//!
//! Once an action is in the log, every replica must apply it: a mended program would, and it cannot know that another did not.
//! So only this trial can refuse one. It uses the state that the drafts come from, which is applied to anyway.
//!
//! An entry at which any other call panics is proposed as it is. All replicas then halt at it together, with their logs whole.

use std::collections::BTreeMap;
use std::time::Duration;

use game::guard::take_fault;
use group::{Entry, Payload};
use protocol::{Refusal, Trouble};
use wire::{Hash, PlayerId, Time, Version, encode};

use super::{Coordinator, Desk};
use crate::cell::{Applied, Command, Proposal, State};

/// A panic spoils the trial's state, and to make another takes a replay of the log. So a cell bears only one in this long.
const PANIC_EVERY: Duration = Duration::from_millis(100);
const BURST: Duration = Duration::from_secs(1);
/// A player waits for that pace for this long after a panic of its own. Nobody else does.
const PACED_FOR: Duration = Duration::from_secs(2);
/// Time for a player to send an action again.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Panics {
    /// When each player's action last met one.
    latest: BTreeMap<PlayerId, Time>,
    paid_at: Time,
}

impl Panics {
    fn note(&mut self, now: Time, player: Option<PlayerId>) {
        self.latest.retain(|_, at| now - *at < REMEMBERED_FOR);
        self.latest.extend(player.map(|player| (player, now)));
        self.paid_at = (self.paid_at.max(now) + PANIC_EVERY).min(now + BURST + PACED_FOR);
    }

    fn has_met_one(&self, now: Time, player: PlayerId, within: Duration) -> bool {
        self.latest.get(&player).is_some_and(|&at| now - at < within)
    }

    pub fn must_wait(&self, now: Time, player: PlayerId) -> bool {
        self.paid_at > now + BURST && self.has_met_one(now, player, PACED_FOR)
    }

    /// A refusal counts only with the player's signature, which a crowd's log may otherwise leave out.
    pub fn needs_signature(&self, now: Time, player: PlayerId) -> bool {
        self.has_met_one(now, player, REMEMBERED_FOR)
    }
}

/// What an entry will do.
pub(super) struct Trial {
    pub before: Version,
    pub applied: Applied,
}

impl Coordinator {
    /// Puts a refusal in place of each action that panics. `None` if there was nothing to try, or the entry halts the cell.
    pub(super) fn try_out(&mut self, desk: &mut Desk, proposal: &mut Proposal) -> Option<Trial> {
        let has_action = proposal.commands.iter().any(|command| matches!(command, Command::Act { .. }));
        if self.drafts.ahead.is_none() && !has_action && !self.wants_drafts(&desk.env.net) {
            return None;
        }
        loop {
            let (env, group) = (&*desk.env, &*desk.group);
            let (world, mut applied) = (&env.net.world, Applied::default());
            let replay = || {
                let (log, out) = (group.snapshot(), &mut Applied::default());
                State::replay(env.game, world, env.planted, &log.checkpoint, log.entries.iter(), out).map(Box::new)
            };
            let mut ahead = self.drafts.ahead.take().or_else(replay)?;
            let (before, entry) =
                (ahead.version, Entry { epoch: self.epoch, payload: Payload::Data(encode(proposal)) });
            if ahead.apply(world, env.planted, &entry, &mut applied).is_ok() {
                self.drafts.ahead = Some(ahead);
                return Some(Trial { before, applied });
            }
            let fault = take_fault().filter(|fault| fault.call == "act")?;
            self.refuse(desk, &mut proposal.commands, applied.obeyed)?;
            desk.env.report_fault(self.cell, Trouble::Bug, &fault);
        }
    }

    fn refuse(&mut self, desk: &Desk, commands: &mut Vec<Command>, at: usize) -> Option<()> {
        let &Command::Act { token, key, sequence, ref action, signature } = commands.get(at)? else { return None };
        self.panics.note(desk.env.net.now, desk.state.holder_of(token));
        match signature {
            Some(signature) => {
                commands[at] =
                    Command::Abort { token, key, sequence, why: Refusal::Bug, action: Hash::of(action), signature }
            }
            // Its player sends it again, and that copy keeps its signature.
            None => {
                commands.remove(at);
                self.undecided.entry(token).and_modify(|keys| keys.retain(|&(other, _)| other != key));
            }
        }
        Some(())
    }
}
