//! How cells, avatars and clients name the catalog's entries.
//!
//! In JSON that is by id. In postcard a built-in entry is its position, and an item or building that a patch has added
//! is its id, packed into the same number. So it means the same in a cell that has yet to take that patch.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use ts_rs::TS;

use super::{BiomeInfo, DesignInfo, KindInfo, Overrides, Recipe, SurfaceInfo, catalog};

/// The digits of a packed id, in the order of their bytes. A blank fills it up.
const DIGITS: &[u8] = b" 0123456789_abcdefghijklmnopqrstuvwxyz";
const BASE: u64 = DIGITS.len() as u64;
/// As many as 64 bits hold.
pub(super) const MAX_ID: u32 = 12;

fn pack(id: &str) -> Option<u64> {
    if id.len() > MAX_ID as usize || id.contains(' ') || !id.starts_with(|first: char| first.is_ascii_lowercase()) {
        return None;
    }
    let mut letters = id.bytes().chain(std::iter::repeat(b' ')).take(MAX_ID as usize);
    letters.try_fold(0, |packed, letter| Some(packed * BASE + DIGITS.binary_search(&letter).ok()? as u64))
}

fn unpack(packed: u64) -> String {
    let letter = |place| char::from(DIGITS[(packed / BASE.pow(place) % BASE) as usize]);
    (0..MAX_ID).rev().map(letter).take_while(|letter| *letter != ' ').collect()
}

macro_rules! entry {
    ($(#[$doc:meta])* $name:ident($number:ty), $list:ident, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, TS)]
        #[ts(type = "string")]
        pub struct $name(pub(crate) $number);

        impl $name {
            /// Those that are built in.
            pub fn all() -> impl ExactSizeIterator<Item = Self> + Clone {
                (0..catalog().$list.len()).map(|position| Self(position as $number))
            }

            pub(crate) fn position(self) -> Option<usize> {
                usize::try_from(u64::from(self.0)).ok().filter(|position| *position < catalog().$list.len())
            }

            fn id(self) -> Cow<'static, str> {
                self.position().map_or_else(|| unpack(self.0.into()).into(), |at| catalog().$list[at].id.as_str().into())
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(id: &str) -> Result<Self, String> {
                let added = || pack(id)?.try_into().ok().map(Self);
                Self::all().find(|entry| entry.id() == id).or_else(added).ok_or_else(|| {
                    let known: Vec<_> = Self::all().map(Self::id).collect();
                    format!("there is no such {}. Choose from: {}", $what, known.join(", "))
                })
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.id())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
                if s.is_human_readable() { s.serialize_str(&self.id()) } else { self.0.serialize(s) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
                if d.is_human_readable() {
                    return String::deserialize(d)?.parse().map_err(D::Error::custom);
                }
                let entry = Self(<$number>::deserialize(d)?);
                let is_sound = entry.position().is_some() || entry.id().parse() == Ok(entry);
                is_sound.then_some(entry).ok_or_else(|| D::Error::custom(concat!("no such ", $what)))
            }
        }
    };
}

entry! {
    /// What an item is, such as `"driftwood"`.
    Kind(u64), kinds, "item"
}
entry! {
    /// What a building is, such as `"cairn"`.
    Design(u64), designs, "building"
}
// No packed id fits a byte, so these two are always built in.
entry! {
    /// What an island is like, such as `"meadow"`.
    Biome(u8), biomes, "biome"
}
entry! {
    /// What a tile is laid with, such as `"cobbles"`.
    Surface(u8), surfaces, "surface"
}

impl Kind {
    /// In a world without a patch.
    pub fn info(self) -> &'static KindInfo {
        Overrides::NONE.kind(self)
    }

    /// In a world without a patch.
    pub fn recipe(self) -> Option<&'static Recipe> {
        Overrides::NONE.recipe(self)
    }
}

impl Design {
    /// In a world without a patch.
    pub fn info(self) -> &'static DesignInfo {
        Overrides::NONE.design(self)
    }
}

impl Biome {
    pub fn info(self) -> &'static BiomeInfo {
        &catalog().biomes[usize::from(self.0)]
    }
}

impl Surface {
    pub fn info(self) -> &'static SurfaceInfo {
        &catalog().surfaces[usize::from(self.0)]
    }
}
