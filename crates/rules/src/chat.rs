//! How fast a player may talk.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{PlayerId, Tick};

use crate::Breach;
use crate::decide::require;
use crate::limits::{CHAT_BURST, CHAT_TICKS};

/// When each recent speaker's lines will have been paid for. It stays with the island, so stepping off and on gains nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatPace(BTreeMap<PlayerId, u64>);

impl ChatPace {
    pub(crate) fn charge(&mut self, player: PlayerId, Tick(now): Tick) -> Result<(), Breach> {
        let debt = self.0.get(&player).map_or(0, |paid| paid.saturating_sub(now)) + CHAT_TICKS;
        require(debt <= CHAT_BURST * CHAT_TICKS, Breach::TooTalkative)?;
        self.0.retain(|_, paid| now < *paid);
        self.0.insert(player, now.saturating_add(debt));
        Ok(())
    }
}
