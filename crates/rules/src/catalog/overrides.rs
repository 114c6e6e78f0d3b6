//! The catalog as one cell has it.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::{Catalog, Design, DesignInfo, Kind, KindInfo, Recipe, catalog};

/// The entries in which a cell's catalog differs from the built-in one. Its view has them, so they travel with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<Catalog>", into = "Option<Catalog>")]
pub struct Overrides(Option<Arc<Entries>>);

#[derive(Debug, PartialEq, Eq)]
struct Entries {
    /// A recipe that costs nothing has been withdrawn.
    changed: Catalog,
    /// What their ids come to, in the same order.
    kinds: Vec<Option<Kind>>,
    designs: Vec<Option<Design>>,
}

impl Overrides {
    pub const NONE: &'static Self = &Self(None);

    /// Those that make the built-in catalog into `wanted`.
    pub(super) fn leading_to(mut wanted: Catalog) -> Self {
        let built_in = catalog();
        let withdrawn = built_in.recipes.iter().filter(|old| wanted.recipes.iter().all(|new| new.makes != old.makes));
        let withdrawn = Vec::from_iter(withdrawn.map(|old| Recipe { cost: Default::default(), ..*old }));
        wanted.recipes.retain(|it| !built_in.recipes.contains(it));
        wanted.recipes.extend(withdrawn);
        wanted.recipes.sort_by_key(|it| it.makes);
        wanted.designs.sort_by_cached_key(|it| it.id.parse::<Design>());
        wanted.kinds.retain(|it| !built_in.kinds.contains(it));
        wanted.designs.retain(|it| !built_in.designs.contains(it));
        wanted.biomes.retain(|it| !built_in.biomes.contains(it));
        wanted.surfaces.retain(|it| !built_in.surfaces.contains(it));
        // Clients break ties between kinds by their place in the list.
        wanted.kinds.sort_by_cached_key(|it| it.id.parse::<Kind>());
        Some(wanted).filter(|changed| *changed != Catalog::default()).into()
    }

    /// With each of the `standing` designs that only `earlier` has. An order that was signed beside another may lack one.
    pub(crate) fn keeping(self, earlier: &Self, standing: impl Iterator<Item = Design>) -> Self {
        standing.fold(self, |kept, design| {
            if kept.designs().any(|it| it == design) || earlier.designs().all(|it| it != design) {
                return kept;
            }
            let mut changed = Option::<Catalog>::from(kept).unwrap_or_default();
            changed.designs.push(earlier.design(design).clone());
            Some(changed).into()
        })
    }

    /// The built-in catalog with these in it.
    pub(super) fn whole(&self) -> Catalog {
        let mut whole = catalog().clone();
        whole.kinds = self.kinds().map(|kind| self.kind(kind).clone()).collect();
        whole.designs = self.designs().map(|design| self.design(design).clone()).collect();
        whole.recipes = self.recipes().cloned().collect();
        if let Some(Entries { changed, .. }) = self.0.as_deref() {
            for biome in &mut whole.biomes {
                changed.biomes.iter().find(|it| it.id == biome.id).inspect(|it| biome.name.clone_from(&it.name));
            }
            for surface in &mut whole.surfaces {
                changed.surfaces.iter().find(|it| it.id == surface.id).inspect(|it| surface.name.clone_from(&it.name));
            }
        }
        whole
    }

    /// As much as [`Satchel::apply`](crate::Satchel::apply) needs.
    pub(crate) fn for_satchels(&self) -> Self {
        let cut = |Entries { changed, .. }: &Entries| Catalog {
            kinds: changed.kinds.clone(),
            recipes: changed.recipes.clone(),
            ..Catalog::default()
        };
        self.0.as_deref().map(|entries| cut(entries).without_words()).into()
    }

    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        let changed = self.0.iter().flat_map(|it| it.kinds.iter().flatten().copied());
        Kind::all().chain(changed.filter(|kind| kind.position().is_none()))
    }

    pub fn designs(&self) -> impl Iterator<Item = Design> {
        let changed = self.0.iter().flat_map(|it| it.designs.iter().flatten().copied());
        Design::all().chain(changed.filter(|design| design.position().is_none()))
    }

    pub fn recipes(&self) -> impl Iterator<Item = &Recipe> {
        let changed = self.0.as_deref().map_or(&[][..], |it| &it.changed.recipes);
        let kept = catalog().recipes.iter().filter(|old| changed.iter().all(|new| new.makes != old.makes));
        kept.chain(changed).filter(|recipe| recipe.cost.count() > 0)
    }

    pub fn recipe(&self, kind: Kind) -> Option<&Recipe> {
        self.recipes().find(|recipe| recipe.makes == kind)
    }

    /// An item from a cell that is a patch ahead can be carried, dropped and given, and does nothing.
    pub fn kind(&self, kind: Kind) -> &KindInfo {
        static INERT: LazyLock<KindInfo> = LazyLock::new(KindInfo::default);
        let mut changed = self.0.iter().flat_map(|it| it.kinds.iter().zip(&it.changed.kinds));
        let changed = changed.find(|(name, _)| **name == Some(kind)).map(|(_, info)| info);
        changed.or(kind.position().map(|at| &catalog().kinds[at])).unwrap_or(&INERT)
    }

    pub fn design(&self, design: Design) -> &DesignInfo {
        static INERT: LazyLock<DesignInfo> = LazyLock::new(DesignInfo::default);
        let mut changed = self.0.iter().flat_map(|it| it.designs.iter().zip(&it.changed.designs));
        let changed = changed.find(|(name, _)| **name == Some(design)).map(|(_, info)| info);
        changed.or(design.position().map(|at| &catalog().designs[at])).unwrap_or(&INERT)
    }
}

impl From<Option<Catalog>> for Overrides {
    fn from(changed: Option<Catalog>) -> Self {
        Self(changed.map(|changed| {
            let kinds = changed.kinds.iter().map(|it| it.id.parse().ok()).collect();
            let designs = changed.designs.iter().map(|it| it.id.parse().ok()).collect();
            Arc::new(Entries { changed, kinds, designs })
        }))
    }
}

impl From<Overrides> for Option<Catalog> {
    fn from(overrides: Overrides) -> Self {
        overrides.0.map(|entries| entries.changed.clone())
    }
}
