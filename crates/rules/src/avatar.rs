//! A player's body in the world, and what it carries.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{Bytes, CellId, Malformed, PlayerId, Tick, decode, encode, printable};

use crate::limits::{FIRST_WIND, MAX_CARRIED, MAX_NAME, MAX_WIND};
use crate::past::Past;
use crate::{Event, Item, ItemId, Kind, Overrides};

/// Names a present avatar within one cell in a byte or two, where its key would take 32. It is given to another
/// once the avatar has left or departed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
pub struct Slot(pub u16);

/// An avatar between two cells.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Avatar {
    pub(crate) player: PlayerId,
    pub(crate) name: String,
    /// Its crafts are all finished.
    pub satchel: Satchel,
    pub(crate) past: Past,
}

pub fn plain_name(player: PlayerId) -> String {
    format!("Drifter {player:.4}")
}

impl Avatar {
    /// An empty-handed avatar. Its name is what is printable of `name` and fits, or else is made from the key.
    pub fn new(player: PlayerId, name: &str) -> Self {
        let mut name: String = name.trim().chars().filter(|c| printable(*c)).take(MAX_NAME).collect();
        name.truncate(name.floor_char_boundary(MAX_NAME));
        let name = match name.trim() {
            "" => plain_name(player),
            name => name.to_owned(),
        };
        Self { player, name, satchel: Satchel { wind: FIRST_WIND, ..Satchel::default() }, past: Past::default() }
    }

    /// As it crosses a border, where the platform knows whose it is. An empty past is left out.
    pub fn pack(&self) -> Bytes {
        let Self { name, satchel, past, .. } = self;
        if past.is_empty() { encode(&(name, satchel)) } else { encode(&(name, satchel, past)) }
    }

    pub fn unpack(player: PlayerId, packed: &[u8]) -> Result<Self, Malformed> {
        let ((name, satchel), rest) = postcard::take_from_bytes(packed).map_err(|_| Malformed)?;
        let past = if rest.is_empty() { Past::default() } else { decode(rest)? };
        Ok(Self { player, name, satchel, past })
    }

    pub fn player(&self) -> PlayerId {
        self.player
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn items(&self) -> &[Item] {
        &self.satchel.items
    }
}

/// What one player carries. Only that player is shown it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Satchel {
    /// In the order in which they came.
    pub items: Vec<Item>,
    pub crafts: Vec<Craft>,
    /// In the order in which they were first done.
    pub feats: Vec<Feat>,
    /// The player's homestead.
    pub home: Option<CellId>,
    /// The leagues that the player can sail.
    pub wind: u8,
}

/// Something that a player has done at least once. The page shows them goals by these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Feat {
    Gathered,
    Crafted,
    Traded,
    Built,
    Departed,
    Claimed,
    Planted,
    Harvested,
    Priced,
    Used,
    Gave,
    Sculpted,
}

impl Feat {
    /// What an event shows the avatar in slot `me` to have done.
    fn of(me: Slot, event: &Event) -> Option<Self> {
        match event {
            Event::Traded { with, .. } if *with == me => Some(Self::Traded),
            _ if event.subject() != Some(me) => None,
            Event::Gathered { .. } => Some(Self::Gathered),
            Event::Crafted { .. } => Some(Self::Crafted),
            Event::Traded { .. } => Some(Self::Traded),
            Event::Built { .. } => Some(Self::Built),
            Event::Departed { .. } => Some(Self::Departed),
            Event::Claimed { .. } => Some(Self::Claimed),
            Event::Planted { .. } => Some(Self::Planted),
            Event::Harvested { .. } => Some(Self::Harvested),
            Event::Priced { .. } => Some(Self::Priced),
            Event::Used { .. } => Some(Self::Used),
            Event::Gave { .. } => Some(Self::Gave),
            Event::Sculpted { .. } => Some(Self::Sculpted),
            _ => None,
        }
    }
}

/// An item that is made and owned, but cannot be used before `ready`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Craft {
    pub item: Item,
    pub ready: Tick,
}

impl Satchel {
    /// Keeps the satchel of the avatar in slot `me` current, until that avatar has left or departed.
    pub fn apply(&mut self, catalog: &Overrides, me: Slot, tick: Tick, event: &Event) {
        self.feats.extend(Feat::of(me, event).filter(|feat| !self.feats.contains(feat)));
        match event {
            Event::Traded { with, got, gave, .. } if *with == me => {
                self.remove(got);
                self.items.extend(gave);
            }
            _ if event.subject() != Some(me) => {}
            Event::Gathered { item, .. }
            | Event::PickedUp { item, .. }
            | Event::Took { item, .. }
            | Event::Harvested { item, .. } => {
                self.items.push(*item);
            }
            Event::CraftBegun { item, used, .. } => {
                self.remove(used);
                let ticks = catalog.recipe(item.kind).map_or(0, |recipe| recipe.ticks);
                self.crafts.push(Craft { item: *item, ready: Tick(tick.0.saturating_add(ticks.into())) });
            }
            Event::Crafted { item, .. } => {
                self.crafts.retain(|craft| craft.item != *item);
                self.items.push(*item);
            }
            Event::Traded { got, gave, .. } => {
                self.remove(gave);
                self.items.extend(got);
            }
            Event::Bought { got, gave, .. } => {
                self.remove(&[*gave]);
                self.items.push(*got);
            }
            Event::Used { item, .. } => {
                self.remove(&[*item]);
                self.wind = self.wind.saturating_add(catalog.kind(item.kind).wind).min(MAX_WIND);
            }
            Event::Claimed { cell, .. } => self.home = Some(*cell),
            Event::Abandoned { home, .. } => self.home = *home,
            // A journey, or a night's rest, is time enough for any craft.
            Event::Left { .. } | Event::Departed { .. } => self.items.extend(self.crafts.drain(..).map(|c| c.item)),
            _ => self.remove(event.parted_with()),
        }
    }

    /// Every item, finished or not.
    pub fn all(&self) -> impl Iterator<Item = Item> + '_ {
        self.items.iter().copied().chain(self.crafts.iter().map(|craft| craft.item))
    }

    pub fn get(&self, id: ItemId) -> Option<Item> {
        self.items.iter().copied().find(|item| item.id == id)
    }

    pub fn count(&self, kind: Kind) -> usize {
        self.items.iter().filter(|item| item.kind == kind).count()
    }

    /// That of the best pick in it, or zero.
    pub fn power(&self, catalog: &Overrides) -> u8 {
        self.items.iter().map(|item| catalog.kind(item.kind).power).max().unwrap_or(0)
    }

    /// How many more items fit.
    pub fn room(&self) -> usize {
        MAX_CARRIED.saturating_sub(self.items.len() + self.crafts.len())
    }

    /// The items that the rules would take for one of each of `kinds`, and for `any` more: the oldest of each kind,
    /// then whatever there is most of, raw before crafted, and never a pick.
    pub fn pick(&self, catalog: &Overrides, kinds: &[Kind], any: u8) -> Option<Vec<Item>> {
        let mut rest = self.items.clone();
        let mut picked = Vec::with_capacity(kinds.len() + usize::from(any));
        for kind in kinds {
            picked.push(rest.remove(rest.iter().position(|item| item.kind == *kind)?));
        }
        for _ in 0..any {
            let plenty = |kind| rest.iter().filter(|item| item.kind == kind).count();
            let spare = (0..rest.len()).filter(|&index| catalog.kind(rest[index].kind).power == 0);
            let index = spare.min_by_key(|&index| (Reverse(plenty(rest[index].kind)), rest[index].kind))?;
            picked.push(rest.remove(index));
        }
        Some(picked)
    }

    fn remove(&mut self, items: &[Item]) {
        if !items.is_empty() {
            self.items.retain(|item| !items.contains(item));
        }
    }
}
