//! What can be found, made and built, read once from `data/catalog.toml`.
//!
//! An entry is named by its position in postcard and by its id in JSON. Decoding refuses one that is not in the
//! catalog, so a [`Kind`], [`Biome`], [`Design`] or [`Surface`] that exists can always be looked up.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use ts_rs::TS;

const SOURCE: &str = include_str!("../data/catalog.toml");

static CATALOG: LazyLock<Catalog> =
    LazyLock::new(|| toml::from_str::<File>(SOURCE).expect("data/catalog.toml is well formed").resolve());

pub fn catalog() -> &'static Catalog {
    &CATALOG
}

pub fn recipes() -> &'static [Recipe] {
    &CATALOG.recipes
}

macro_rules! entry {
    ($(#[$doc:meta])* $name:ident, $info:ident, $list:ident, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, TS)]
        #[ts(type = "string")]
        pub struct $name(pub(crate) u8);

        impl $name {
            pub fn all() -> impl ExactSizeIterator<Item = Self> + Clone {
                (0..CATALOG.$list.len() as u8).map(Self)
            }

            pub fn info(self) -> &'static $info {
                &CATALOG.$list[usize::from(self.0)]
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(id: &str) -> Result<Self, String> {
                Self::all().find(|entry| entry.info().id == id).ok_or_else(|| {
                    let known: Vec<_> = Self::all().map(|entry| entry.info().id.as_str()).collect();
                    format!("there is no such {}. Choose from: {}", $what, known.join(", "))
                })
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.info().id)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
                if s.is_human_readable() { s.serialize_str(&self.info().id) } else { s.serialize_u8(self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
                if d.is_human_readable() {
                    return String::deserialize(d)?.parse().map_err(D::Error::custom);
                }
                let index = u8::deserialize(d)?;
                let known = usize::from(index) < CATALOG.$list.len();
                known.then_some(Self(index)).ok_or_else(|| D::Error::custom(concat!("no such ", $what)))
            }
        }
    };
}

entry! {
    /// What an item is, such as `"driftwood"`.
    Kind, KindInfo, kinds, "item"
}
entry! {
    /// What an island is like, such as `"meadow"`.
    Biome, BiomeInfo, biomes, "biome"
}
entry! {
    /// What a building is, such as `"cairn"`.
    Design, DesignInfo, designs, "building"
}
entry! {
    /// What a tile is laid with, such as `"cobbles"`.
    Surface, SurfaceInfo, surfaces, "surface"
}

impl Kind {
    pub fn recipe(self) -> Option<&'static Recipe> {
        recipes().iter().find(|recipe| recipe.makes == self)
    }
}

impl Design {
    pub fn is_chest(self) -> bool {
        self.info().holds > 0
    }

    pub fn is_garden(self) -> bool {
        self.info().every.is_some() && self.info().yields.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Catalog {
    pub kinds: Vec<KindInfo>,
    pub recipes: Vec<Recipe>,
    pub biomes: Vec<BiomeInfo>,
    pub designs: Vec<DesignInfo>,
    pub surfaces: Vec<SurfaceInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct KindInfo {
    pub id: String,
    pub name: String,
    pub about: String,
    /// What a garden yields in which this is planted.
    pub grows: Option<Kind>,
    /// The ticks that bare hands take to gather one.
    pub takes: u16,
    /// The least `power` that can gather it at all.
    pub hardness: u8,
    /// Above zero, it is a pick. The best that an avatar carries counts.
    pub power: u8,
    /// What sheds it, if it does not grow.
    pub creature: Option<Creature>,
    /// The leagues of wind that using it gives.
    pub wind: u8,
    /// Using it calls a festival.
    pub festive: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Creature {
    pub name: String,
    pub hours: Hours,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Hours {
    Day,
    Night,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct SurfaceInfo {
    pub id: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Recipe {
    pub makes: Kind,
    pub cost: Cost,
    pub ticks: u32,
    /// A building that must stand on the island.
    pub needs: Option<Design>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct BiomeInfo {
    pub id: String,
    pub name: String,
    pub resources: Vec<Kind>,
    pub vein: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct DesignInfo {
    pub id: String,
    pub name: String,
    pub about: String,
    pub cost: Cost,
    /// Items that fit inside. Only a chest has any.
    pub holds: u8,
    /// On a full island, the building of least rank crumbles first.
    pub rank: u8,
    /// The radius of the ground that it takes, in steps.
    pub size: u8,
    /// It can be built only on a homestead. What follows also holds only there.
    pub homely: bool,
    /// The ticks that it takes to make one item, if it makes any.
    pub every: Option<u32>,
    /// What it makes, unless that depends on what is planted in it.
    pub yields: Option<Kind>,
    /// It is a workshop: each item that it makes uses up one of these, from among those put into it.
    pub input: Option<Kind>,
    pub sells: bool,
    /// While it stands, everything on the island is made twice as fast.
    pub hastens: bool,
    /// What it grows by, once it is built.
    pub stages: Vec<Stage>,
    /// Nobody builds it: a world has one, for everybody to finish.
    pub shared: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Stage {
    pub name: String,
    pub wants: Vec<(Kind, u16)>,
}

/// What a craft or a building uses up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Cost {
    /// One item of each, so a kind appears as often as it is needed.
    pub kinds: Vec<Kind>,
    /// And this many more, of whatever the player has most.
    pub any: u8,
}

impl Cost {
    /// How many items it takes.
    pub fn count(&self) -> usize {
        self.kinds.len() + usize::from(self.any)
    }
}

/// The catalog as it is written, with ids where [`Catalog`] has positions.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    items: Vec<Row>,
    biomes: Vec<Row>,
    designs: Vec<Row>,
    surfaces: Vec<Row>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Row {
    id: String,
    name: String,
    about: String,
    from: BTreeMap<String, usize>,
    any: u8,
    ticks: u32,
    resources: Vec<String>,
    holds: u8,
    rank: u8,
    size: u8,
    grows: Option<String>,
    homely: bool,
    every: Option<u32>,
    yields: Option<String>,
    sells: bool,
    hastens: bool,
    takes: u16,
    hardness: u8,
    power: u8,
    creature: Option<Creature>,
    wind: u8,
    festive: bool,
    needs: Option<String>,
    vein: String,
    input: Option<String>,
    stages: Vec<Row>,
    shared: bool,
}

impl File {
    fn resolve(self) -> Catalog {
        let kind = |id: &String| {
            let index = self.items.iter().position(|row| row.id == *id).and_then(|index| index.try_into().ok());
            Kind(index.unwrap_or_else(|| panic!("data/catalog.toml uses {id:?}, which is not among its items")))
        };
        let cost = |row: &Row| Cost {
            kinds: row.from.iter().flat_map(|(id, count)| std::iter::repeat_n(kind(id), *count)).collect(),
            any: row.any,
        };
        let item = |row: &Row| KindInfo {
            id: row.id.clone(),
            name: row.name.clone(),
            about: row.about.clone(),
            grows: row.grows.as_ref().map(kind),
            takes: row.takes,
            hardness: row.hardness,
            power: row.power,
            creature: row.creature.clone(),
            wind: row.wind,
            festive: row.festive,
        };
        let building = |id: &String| {
            let index = self.designs.iter().position(|row| row.id == *id).and_then(|index| index.try_into().ok());
            Design(index.unwrap_or_else(|| panic!("data/catalog.toml uses {id:?}, which is not among its designs")))
        };
        let recipe = |row: &Row| Recipe {
            makes: kind(&row.id),
            cost: cost(row),
            ticks: row.ticks.max(1),
            needs: row.needs.as_ref().map(building),
        };
        let stage = |row: &Row| Stage {
            name: row.name.clone(),
            wants: row.from.iter().map(|(id, count)| (kind(id), *count as u16)).collect(),
        };
        let biome = |row: &Row| BiomeInfo {
            id: row.id.clone(),
            name: row.name.clone(),
            resources: row.resources.iter().map(kind).collect(),
            vein: kind(&row.vein),
        };
        let design = |row: &Row| DesignInfo {
            id: row.id.clone(),
            name: row.name.clone(),
            about: row.about.clone(),
            cost: cost(row),
            holds: row.holds,
            rank: row.rank,
            size: row.size,
            homely: row.homely,
            every: row.every,
            yields: row.yields.as_ref().map(kind),
            input: row.input.as_ref().map(kind),
            sells: row.sells,
            hastens: row.hastens,
            stages: row.stages.iter().map(stage).collect(),
            shared: row.shared,
        };
        Catalog {
            kinds: self.items.iter().map(item).collect(),
            recipes: self.items.iter().filter(|row| !row.from.is_empty()).map(recipe).collect(),
            biomes: self.biomes.iter().map(biome).collect(),
            designs: self.designs.iter().map(design).collect(),
            surfaces: self
                .surfaces
                .iter()
                .map(|row| SurfaceInfo { id: row.id.clone(), name: row.name.clone() })
                .collect(),
        }
    }
}
