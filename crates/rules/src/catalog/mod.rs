//! What can be found, made and built: `data/catalog.toml`, and the [`Overrides`] that a running world has put over it.

mod file;
mod names;
mod overrides;
pub(crate) mod revision;

use std::sync::LazyLock;

pub use names::{Biome, Design, Kind, Surface};
pub use overrides::Overrides;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

static CATALOG: LazyLock<Catalog> = LazyLock::new(file::built_in);

/// As the program was built with it. The rules ask their view's [`Overrides`] instead.
pub fn catalog() -> &'static Catalog {
    &CATALOG
}

pub fn recipes() -> &'static [Recipe] {
    &CATALOG.recipes
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Catalog {
    pub kinds: Vec<KindInfo>,
    pub recipes: Vec<Recipe>,
    pub biomes: Vec<BiomeInfo>,
    pub designs: Vec<DesignInfo>,
    pub surfaces: Vec<SurfaceInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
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

impl DesignInfo {
    pub fn is_chest(&self) -> bool {
        self.holds > 0
    }

    pub fn is_garden(&self) -> bool {
        self.every.is_some() && self.yields.is_none()
    }
}

impl Catalog {
    /// Less the words that only players read.
    pub(crate) fn without_words(mut self) -> Self {
        for kind in &mut self.kinds {
            (kind.name, kind.about) = Default::default();
            kind.creature.iter_mut().for_each(|creature| creature.name.clear());
        }
        for design in &mut self.designs {
            (design.name, design.about) = Default::default();
            design.stages.iter_mut().for_each(|stage| stage.name.clear());
        }
        self.biomes.iter_mut().for_each(|biome| biome.name.clear());
        self.surfaces.iter_mut().for_each(|surface| surface.name.clear());
        self
    }
}
