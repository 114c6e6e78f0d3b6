//! Following a quiet cell without applying its entries.
//!
//! A follower shows its state to nobody, and a loaded state is several times the size of its checkpoint. So while a
//! cell has only a few players, a follower keeps just the log, and applies it in one go when a checkpoint is due or
//! when it is elected. Two things cannot wait so long: a crowd that forms, and a chunk that is sealed. A [`Skim`] looks
//! through each entry for what might lead to either.

use rules::Action;
use rules::limits::{MAX_NAME, PAGE_BYTES};
use wire::{Tick, decode};

use super::{Command, Proposal, State};

/// The most that an inscription takes in a page beside its data: a name, and four numbers.
const INSCRIPTION_OVERHEAD: usize = MAX_NAME + 32;

pub(crate) struct Skim {
    pub tick: Tick,
    /// Those who were present, and all who may have come since.
    pub crowd: usize,
    /// At least so many bytes are left in the open page.
    room: usize,
}

impl Skim {
    pub fn of(State { game, .. }: &State) -> Self {
        let room = PAGE_BYTES.saturating_sub(game.open_page().0.len());
        Self { tick: game.tick(), crowd: game.present_count(), room }
    }

    pub fn take(&mut self, entry: &group::Entry) {
        let group::Payload::Data(data) = &entry.payload else { return };
        let Ok(Proposal { tick, commands }) = decode(data) else { return };
        self.tick = self.tick.max(tick);
        for command in commands {
            match command {
                Command::Login { .. } | Command::Register { .. } | Command::Arrive(..) => self.crowd += 1,
                Command::Act { action: Action::Write { data } | Action::Build { inscription: data, .. }, .. } => {
                    self.room = self.room.saturating_sub(data.0.len() + INSCRIPTION_OVERHEAD);
                }
                Command::Act { action: Action::Paint { .. }, .. } => self.room = 0,
                _ => {}
            }
        }
    }

    pub fn may_have_sealed(&self) -> bool {
        self.room == 0
    }
}
