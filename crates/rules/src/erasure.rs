//! What a moderator may remove from an island. Who is one is for the platform to say.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{ChunkRef, Hash, PlayerId, Tick};

use crate::View;
use crate::avatar::plain_name;

/// What a homestead is called once its title has been erased.
const PLAIN_TITLE: &str = "Homestead";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Erasure {
    /// A player's entries of one tick, or else all, on the sealed `page` or else the open one. Those of rules 17 have no `player`.
    Entries { page: Option<Hash>, player: Option<PlayerId>, tick: Option<Tick> },
    /// Naming it means that a later one is not erased in its place.
    Mural { hash: Hash },
    /// Wherever the island shows it, but for sealed pages. The title of the player's homestead goes too.
    Name { player: PlayerId },
    /// All that the player has said.
    Chat { player: PlayerId },
}

impl View {
    /// `rest` is what is left of a sealed page, if anything.
    pub(crate) fn erase(&mut self, what: Erasure, rest: Option<ChunkRef>) {
        match what {
            Erasure::Entries { page, .. } => {
                if let Some(at) = self.pages.iter().position(|it| Some(it.hash) == page) {
                    self.pages.splice(at..=at, rest);
                }
            }
            Erasure::Mural { .. } => (self.mural, self.painter) = (None, None),
            Erasure::Chat { player } => self.chat.retain(|line| line.player != Some(player)),
            Erasure::Name { player } => {
                self.names_of(player).for_each(|name| *name = plain_name(player));
                if let Some(home) = self.homestead.as_mut().filter(|it| it.owner.player == player) {
                    home.title = PLAIN_TITLE.into();
                }
            }
        }
    }

    pub(crate) fn names_of(&mut self, player: PlayerId) -> impl Iterator<Item = &mut String> {
        let figures = self.avatars.iter_mut().flatten().map(|it| (Some(it.player), &mut it.name));
        let lines = self.chat.iter_mut().map(|it| (it.player, &mut it.name));
        let host = self.festival.iter_mut().map(|it| (it.player, &mut it.host));
        let keepers = self.homestead.iter_mut().flat_map(|home| home.friends.iter_mut().chain([&mut home.owner]));
        let all = figures.chain(lines).chain(host).chain(keepers.map(|it| (Some(it.player), &mut it.name)));
        all.filter(move |(key, _)| *key == Some(player)).map(|(_, name)| name)
    }
}
