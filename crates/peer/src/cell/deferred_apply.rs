//! Following a quiet cell without applying its entries.
//!
//! A follower shows its state to nobody, and a loaded state is several times the size of its checkpoint. So while a
//! cell has only a few players, a follower keeps just the log, and applies it in one go when a checkpoint is due or
//! when it is elected. Two things cannot wait so long: a crowd that forms, and a chunk that is sealed. A
//! [`DeferredApply`] looks through each entry for what might lead to either.

use game::{Game, Intent};
use wire::{Malformed, Tick};

use super::{Command, Export, Proposal, State};

pub(crate) struct DeferredApply {
    pub tick: Tick,
    /// Those who were present, and all who may have come since.
    pub crowd: usize,
    /// The bulk that the cell still takes before it stores a chunk. `None` once it may have stored one.
    room: Option<usize>,
}

impl DeferredApply {
    pub fn of(State { game, .. }: &State) -> Self {
        Self { tick: game.tick(), crowd: game.present_count(), room: Some(game.cell().room()) }
    }

    pub fn take(&mut self, rules: &dyn Game, entry: &group::Entry) -> Result<(), Malformed> {
        let Some(Proposal { tick, commands }) = Proposal::of(rules, entry)? else { return Ok(()) };
        self.tick = self.tick.max(tick);
        for command in commands {
            match command {
                Command::Login { .. } | Command::Register { .. } => self.crowd += 1,
                Command::OldLogin { .. } | Command::OldRegister { .. } | Command::Arrive(..) => self.crowd += 1,
                Command::Show(_) => self.crowd = self.crowd.max(1),
                Command::Import(import) if matches!(import.export, Export::Delivery(_)) => self.crowd += 1,
                Command::Act { action, .. } | Command::UnorderedAct { action, .. } | Command::OldAct { action, .. } => {
                    let Intent { bulk, stores, .. } = rules.inspect(&action).unwrap_or_default();
                    self.room = self.room.and_then(|room| room.checked_sub(bulk)).filter(|_| stores.is_none());
                }
                Command::Moderate { submission, .. } if submission.is_intervention() => self.room = None,
                Command::Cut { .. } => self.room = None,
                _ => {}
            }
        }
        Ok(())
    }

    pub fn may_have_sealed(&self) -> bool {
        self.room.is_none()
    }
}

pub(crate) fn may_bring_players(rules: &dyn Game, entry: &group::Entry) -> bool {
    let mut deferred = DeferredApply { tick: Tick(0), crowd: 0, room: None };
    deferred.take(rules, entry).is_ok() && deferred.crowd > 0
}
