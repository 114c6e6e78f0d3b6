//! Things that can be carried.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ts_rs::TS;
use wire::CellId;

use crate::Kind;

/// Unique in the world: the cell that made the item, and a number that the cell gives out once. `"12.345"` in JSON.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, TS)]
#[ts(type = "string")]
pub struct ItemId {
    pub cell: CellId,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
pub struct Item {
    pub id: ItemId,
    pub kind: Kind,
}

impl fmt::Display for ItemId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.cell, self.serial)
    }
}

impl fmt::Debug for ItemId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for ItemId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('.')
            .and_then(|(cell, serial)| Some(Self { cell: CellId(cell.parse().ok()?), serial: serial.parse().ok()? }))
            .ok_or("an item's id is two numbers, like 12.345")
    }
}

impl Serialize for ItemId {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        if s.is_human_readable() { s.collect_str(self) } else { (self.cell, self.serial).serialize(s) }
    }
}

impl<'de> Deserialize<'de> for ItemId {
    fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
        if d.is_human_readable() {
            String::deserialize(d)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(d).map(|(cell, serial)| Self { cell, serial })
        }
    }
}

/// Whether no item is listed twice. The lists are short.
pub(crate) fn distinct(items: &[Item]) -> bool {
    items.iter().enumerate().all(|(index, item)| items[..index].iter().all(|earlier| earlier.id != item.id))
}
