//! Where every item is, for audits.
//!
//! There are two independent accounts: [`Cell::ledger`](crate::Cell::ledger) reads the state, and [`Event::ledger`]
//! reads the history. Replaying the second must give the first.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, ChunkRef, Data, PlayerId};

use crate::{BuildingId, Event, Item, ItemId, Slot, View};

/// An avatar, named as its event names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Who {
    Slot(Slot),
    Player(PlayerId),
}

/// Where an item is, as one cell sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    /// In a satchel, or being crafted.
    Avatar(Who),
    Ground,
    /// Or a stall, or a workshop.
    Chest(BuildingId),
    /// On the way to or from that other cell.
    Abroad(CellId),
}

impl Place {
    /// The same place with a player for a slot, given the view just before or just after the event.
    pub fn resolve(self, view: &View) -> Self {
        match self {
            Self::Avatar(Who::Slot(slot)) => view.player_at(slot).map_or(self, |key| Self::Avatar(Who::Player(key))),
            _ => self,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum LedgerEntry {
    Made { item: ItemId, at: Place },
    UsedUp { item: ItemId, at: Place },
    Moved { item: ItemId, from: Place, to: Place },
}

/// All that a cell holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Ledger {
    /// Every avatar, present or not.
    pub avatars: Vec<PlayerId>,
    /// Avatars are named by player here, never by slot.
    pub items: Vec<(Item, Place)>,
    pub pages: Vec<ChunkRef>,
    pub open_page: Data,
    pub mural: Option<ChunkRef>,
    pub terrain: Vec<ChunkRef>,
}

impl Event {
    /// Every item that this event makes, uses up or moves.
    pub fn ledger(&self) -> impl Iterator<Item = LedgerEntry> + use<> {
        let held = |slot: &Slot| Place::Avatar(Who::Slot(*slot));
        let made = |item: &Item, at| LedgerEntry::Made { item: item.id, at };
        let used_up = |item, at| LedgerEntry::UsedUp { item, at };
        let moved = |item, from, to| LedgerEntry::Moved { item, from, to };
        let entries = match self {
            Self::Gathered { who, item, .. } => vec![made(item, held(who))],
            Self::Harvested { who, building, item, input } => {
                let input = input.map(|input| used_up(input.id, Place::Chest(*building)));
                input.into_iter().chain([made(item, held(who))]).collect()
            }
            Self::CraftBegun { who, item, used } => {
                used.iter().map(|item| used_up(item.id, held(who))).chain([made(item, held(who))]).collect()
            }
            Self::Built { who, used, .. } | Self::Gave { who, used, .. } => {
                used.iter().map(|item| used_up(item.id, held(who))).collect()
            }
            Self::Dropped { who, item, blown_away } => {
                let lost = blown_away.map(|lost| used_up(lost, Place::Ground));
                lost.into_iter().chain([moved(item.id, held(who), Place::Ground)]).collect()
            }
            Self::PickedUp { who, item } => vec![moved(item.id, Place::Ground, held(who))],
            Self::Put { who, chest, item } => vec![moved(item.id, held(who), Place::Chest(*chest))],
            Self::Took { who, chest, item } => vec![moved(item.id, Place::Chest(*chest), held(who))],
            Self::Traded { who, with, got, gave, .. } => {
                let got = got.iter().map(|item| moved(item.id, held(with), held(who)));
                got.chain(gave.iter().map(|item| moved(item.id, held(who), held(with)))).collect()
            }
            Self::Planted { who, item, .. } | Self::Used { who, item } => vec![used_up(item.id, held(who))],
            Self::Bought { who, stall, got, gave } => {
                vec![moved(got.id, Place::Chest(*stall), held(who)), moved(gave.id, held(who), Place::Chest(*stall))]
            }
            Self::Arrived { player, from, items, .. } => {
                items.iter().map(|id| moved(*id, Place::Abroad(*from), Place::Avatar(Who::Player(*player)))).collect()
            }
            Self::Departed { player, to, items, .. } => {
                items.iter().map(|id| moved(*id, Place::Avatar(Who::Player(*player)), Place::Abroad(*to))).collect()
            }
            Self::Walked { .. } | Self::Crafted { .. } | Self::Offered { .. } | Self::Cancelled { .. } => Vec::new(),
            Self::Said { .. } | Self::Wrote { .. } | Self::Painted { .. } => Vec::new(),
            Self::Returned { .. } | Self::Left { .. } | Self::Renamed { .. } => Vec::new(),
            Self::Claimed { .. } | Self::Abandoned { .. } | Self::Shared { .. } | Self::Unshared { .. } => Vec::new(),
            Self::Sculpted { .. } | Self::Settled { .. } => Vec::new(),
            Self::Moved { .. } | Self::Removed { .. } | Self::Paved { .. } | Self::Priced { .. } => Vec::new(),
            Self::Upgraded { .. } | Self::Patched { .. } | Self::Erased { .. } => Vec::new(),
        };
        entries.into_iter()
    }
}
