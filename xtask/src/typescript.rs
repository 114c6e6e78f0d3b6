//! The TypeScript that is generated from Rust: the protocol's types, and the game's catalog, limits and wording.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ts_rs::{TS, TypeVisitor};

use crate::launcher::{Order, Survey};
use crate::root;

const HEADER: &str = "// Generated from the Rust sources by `cargo xtask types`. Do not edit.\n\n";

pub fn write() -> Result<()> {
    outdated().try_for_each(|(path, text)| Ok(fs::write(root().join(path), text)?))
}

fn outdated() -> impl Iterator<Item = (&'static str, String)> {
    files().into_iter().filter(|(path, text)| fs::read_to_string(root().join(path)).ok().as_ref() != Some(text))
}

fn files() -> [(&'static str, String); 3] {
    [
        ("web/client/src/generated/types.ts", declarations::<(api::Request, api::Reply, GameTypes)>()),
        ("web/client/src/generated/rules.ts", constants()),
        ("web/src/atlas/generated/launcher.ts", declarations::<(Order, Survey)>()),
    ]
    .map(|(path, text)| (path, format!("{HEADER}{text}")))
}

/// Those that the protocol only names, and the catalog.
type GameTypes = (rules::Action, rules::Event, rules::Breach, api::Scene, api::Audit, rules::Catalog);

/// Declares the types of a tuple, and all that they mention.
fn declarations<Roots: TS + 'static>() -> String {
    struct Found(BTreeMap<String, String>);
    impl TypeVisitor for Found {
        fn visit<T: TS + 'static + ?Sized>(&mut self) {
            if T::output_path().is_some() && !self.0.contains_key(&T::ident()) {
                self.0.insert(T::ident(), format!("{}export {}\n", T::docs().unwrap_or_default(), T::decl()));
                T::visit_dependencies(self);
            }
        }
    }
    let mut found = Found(BTreeMap::new());
    Roots::visit_generics(&mut found);
    Vec::from_iter(found.0.into_values()).join("\n").replace(" \n", "\n")
}

fn constants() -> String {
    macro_rules! limits {
        ($($name:ident),*) => { BTreeMap::from([$((stringify!($name), rules::limits::$name as u64)),*]) };
    }
    let limits = limits! {
        MAX_CARRIED, MAX_CRAFTS, WALK_SPEED, ISLAND_RADIUS, REGROW_TICKS, YIELD_PER_AVATAR, MAX_CHESTS, MAX_TRADED,
        OFFER_TICKS, MAX_SAY, MAX_CHAT, MAX_INSCRIPTION, MAX_NAME, NODE_SIZE, MURAL_SIZE,
        MAX_RIPE, MAX_YIELDING, FIRST_FRUIT_TICKS, TILE_STEPS, MAX_STROKE, SHORE_SWING, REACH, LANDING_REACH,
        DAY_TICKS, NIGHT_TICKS, ROAM_TICKS, ROAM_STEPS, MAX_WIND, FESTIVAL_TICKS, PATCH_STEPS, GRAINS_A_STEP, MAX_BRUSH,
        MAX_DABS, SETTLE_AT, MAX_UNSETTLED
    };
    [
        "import type { Breach, Catalog, Refusal, Staleness, Trouble } from \"./types\";\n".to_owned(),
        constant("API_VERSION", &api::API_VERSION),
        constant("FREE_IDS", &api::FREE_IDS),
        constant("TICKS_PER_SECOND", &wire::Tick::PER_SECOND),
        constant("limits", &limits),
        constant("MURAL_SPOT", &rules::Spot::MURAL),
        constant("breaches: Record<Breach, string>", &wording::<rules::Breach>()),
        constant("refusals: Record<Refusal, string>", &wording::<api::Refusal>()),
        constant("stalenesses: Record<Staleness, string>", &wording::<api::Staleness>()),
        constant("troubles: Record<Trouble, string>", &wording::<api::Trouble>()),
        constant("builtInCatalog: Catalog", rules::catalog()),
    ]
    .join("\n")
}

fn constant(name: &str, value: &impl Serialize) -> String {
    format!("export const {name} = {};\n", serde_json::to_string_pretty(value).expect("constants are plain data"))
}

/// What each variant of an enum without fields says. On the wire a variant is its number, which lists them all.
fn wording<T: Serialize + DeserializeOwned + Display>() -> BTreeMap<String, String> {
    let variants = (0..=u8::MAX).map_while(|number| wire::decode::<T>(&[number]).ok());
    variants.filter_map(|variant| Some((serde_json::json!(variant).as_str()?.into(), variant.to_string()))).collect()
}

#[test]
fn the_generated_typescript_is_current() {
    let outdated: Vec<_> = outdated().map(|(path, _)| path).collect();
    assert!(outdated.is_empty(), "{outdated:?} must be generated again. Run `cargo xtask types`");
}
