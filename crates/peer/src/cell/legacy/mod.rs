//! What is kept only so that the logs of earlier releases come to the bytes that they always did. Nothing proposes these commands.

mod dating;
mod imports;
mod postings;
pub(super) mod traces;

use wire::{Order, RulesId, encoded_len};

pub(super) use self::imports::OldImport;
pub(super) use self::postings::OldPosting;
use super::{Setting, State};

impl State {
    pub(super) fn old_upgrade(&mut self, setting: &mut Setting, next: RulesId) {
        if self.game.cell().next_rules() == Some(next) && next.version <= self.game.rules().first_base().version {
            self.play(setting, None, |game, effects| game.upgrade_to(next.version, effects));
        }
    }

    pub(super) fn old_switch(&mut self, setting: &mut Setting, order: Order) {
        if encoded_len(&order) <= Order::MAX_LEN {
            self.switch(setting, order, None);
        }
    }
}
