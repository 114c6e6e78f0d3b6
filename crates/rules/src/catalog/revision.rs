//! Checking a catalog that is to replace a running world's.
//!
//! Nobody can look into every cell and satchel, so whatever the catalog in force allows is taken to exist somewhere.

use std::collections::BTreeSet;

use game::Tables;
use wire::{Bytes, decode, encode};

use super::file::{File, Row};
use super::{Catalog, Cost, DesignInfo, Overrides, Stage, catalog};
use crate::limits::MAX_CARRIED;

const STRANDS_GIFTS: &str = "would want less or other things in its stages, which would strand what has been given";

pub(crate) fn decode_tables(tables: &[u8]) -> Overrides {
    decode(tables).unwrap_or_default()
}

pub(crate) fn write(tables: &[u8]) -> String {
    File::from(decode_tables(tables).whole()).text()
}

pub(crate) fn read(in_force: &[u8], text: &str) -> Result<Tables, String> {
    let old = decode_tables(in_force).whole();
    let written = File::parse(text)?;
    let new = written.resolve(|_, id| id.parse().ok(), |_, id| id.parse().ok())?;
    let (before, after) = (File::from(old.clone()), File::from(new.clone()));
    let (mut changes, mut faults) = (Vec::new(), faults_of_entries(&old, &new));
    for ((list, before), (_, after)) in before.lists().into_iter().zip(after.lists()) {
        for (at, row) in after.iter().enumerate() {
            faults.extend(after[..at].iter().any(|it| it.id == row.id).then(|| format!("{} is there twice", row.id)));
            match before.iter().find(|it| it.id == row.id) {
                Some(former) => changes.extend(differences(former, row)),
                None => changes.push(format!("{}: new among the {list}", row.id)),
            }
        }
        for Row { id, .. } in before.iter().filter(|row| after.iter().all(|it| it.id != row.id)) {
            faults.push(format!("{id} is gone from the {list}, which would strand every one that exists"));
        }
    }
    for ((list, written), (_, after)) in written.lists().into_iter().zip(after.lists()) {
        faults.extend(written.iter().zip(after).flat_map(|(written, kept)| dropped_fields(&old, list, written, kept)));
    }
    if !faults.is_empty() {
        return Err(faults.join("; "));
    }
    let overrides = Overrides::leading_to(new);
    Ok(Tables { encoded: if overrides == *Overrides::NONE { Bytes::new() } else { encode(&overrides) }, changes })
}

/// All lists share one kind of row, so a row can have fields of which the catalog keeps nothing.
fn dropped_fields(old: &Catalog, list: &str, written: &Row, kept: &Row) -> Vec<String> {
    let (fields, kept) = (written.fields(), kept.fields());
    let fault = |field: &String| match field.as_str() {
        "ticks" | "needs" if list == "items" => {
            format!("{} has `{field}`, which takes a `from` or an `any`", written.id)
        }
        _ => format!("{} has `{field}`, which means nothing among the {list}", written.id),
    };
    // A recipe is withdrawn by taking out its cost.
    let had_recipe = old.recipes.iter().chain(&catalog().recipes).any(|it| it.makes.to_string() == written.id);
    let is_left_over = |field: &str| had_recipe && matches!(field, "ticks" | "needs");
    fields.keys().filter(|field| !kept.contains_key(*field) && !is_left_over(field)).map(fault).collect()
}

fn differences(before: &Row, after: &Row) -> Vec<String> {
    let (old, new) = (before.fields(), after.fields());
    let changed = BTreeSet::from_iter(old.keys().chain(new.keys()).filter(|field| old.get(*field) != new.get(*field)));
    let shown = |value: Option<&toml::Value>| value.map_or("unset".into(), ToString::to_string);
    let line = |field| format!("{}: {field} was {}, is {}", after.id, shown(old.get(field)), shown(new.get(field)));
    changed.into_iter().map(line).collect()
}

fn faults_of_entries(old: &Catalog, new: &Catalog) -> Vec<String> {
    const MAP: &str = "would change what islands are made of, and those that exist cannot be made again";
    let mut faults = Vec::new();
    let mut note = |id: &str, fault: Option<&str>| faults.extend(fault.map(|fault| format!("{id} {fault}")));
    for kind in &new.kinds {
        let former = old.kinds.iter().find(|it| it.id == kind.id).and_then(|it| it.creature.as_ref());
        note(&kind.id, (former.map(|it| it.hours) != kind.creature.as_ref().map(|it| it.hours)).then_some(MAP));
    }
    for biome in &new.biomes {
        let is_kept =
            old.biomes.iter().any(|it| (&it.id, &it.resources, it.vein) == (&biome.id, &biome.resources, biome.vein));
        note(&biome.id, (!is_kept).then_some(MAP));
    }
    for surface in &new.surfaces {
        note(
            &surface.id,
            old.surfaces.iter().all(|it| it.id != surface.id).then_some("is a surface that no page can draw"),
        );
    }
    for recipe in &new.recipes {
        note(&recipe.makes.to_string(), fault_of_cost(&recipe.cost));
    }
    for design in &new.designs {
        note(&design.id, fault_of_design(old.designs.iter().find(|it| it.id == design.id), design));
    }
    faults
}

fn fault_of_cost(cost: &Cost) -> Option<&'static str> {
    (!(1..=MAX_CARRIED).contains(&cost.count())).then_some("must cost something, and no more than a satchel holds")
}

fn fault_of_design(old: Option<&DesignInfo>, new: &DesignInfo) -> Option<&'static str> {
    if new.stages.iter().any(|stage| stage.wants.iter().all(|(_, count)| *count == 0)) {
        return Some("has a stage that wants nothing, and so could never be finished");
    }
    if new.shared != old.is_some_and(|old| old.shared) {
        return Some("cannot become or cease to be shared, since that one was put up with the world");
    }
    let purpose = |it: &DesignInfo| (it.is_chest(), it.every.is_some(), it.yields, it.input, it.sells);
    let kinds = |stage: &Stage| Vec::from_iter(stage.wants.iter().map(|(kind, _)| *kind));
    // Under earlier rules, a harvest uses up the first item inside, whatever it is.
    let holds_only_input = new.input.is_some() && !new.sells;
    match old {
        None if new.is_chest() && (new.every.is_some() || new.yields.is_some()) && !holds_only_input => {
            Some("would use up what it holds at each harvest. Only a workshop, which sells nothing, can hold and make")
        }
        Some(old) if purpose(old) != purpose(new) => {
            Some("would change what it holds, makes or sells, which would strand what is in those that stand")
        }
        Some(old) if new.size > old.size => Some("would grow into whatever stands beside one"),
        Some(old) if !old.stages.iter().map(kinds).eq(new.stages.iter().map(kinds)) => Some(STRANDS_GIFTS),
        _ => {
            // What a patch has raised, another may lower again.
            let built_in = catalog().designs.iter().find(|it| it.id == new.id);
            built_in.and_then(|it| fault_of_lowering(it, new)).or(fault_of_cost(&new.cost).filter(|_| !new.shared))
        }
    }
}

fn fault_of_lowering(old: &DesignInfo, new: &DesignInfo) -> Option<&'static str> {
    if new.holds < old.holds {
        return Some("would hold less than may be in one already");
    }
    let mut wants = old.stages.iter().zip(&new.stages).flat_map(|(old, new)| old.wants.iter().zip(&new.wants));
    wants.any(|(old, new)| new.1 < old.1).then_some(STRANDS_GIFTS)
}
