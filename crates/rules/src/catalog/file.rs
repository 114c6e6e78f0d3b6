//! The catalog as it is written, with ids where [`Catalog`] has numbers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::names::MAX_ID;
use super::{BiomeInfo, Catalog, Cost, Creature, Design, DesignInfo, Kind, KindInfo, Recipe, Stage, SurfaceInfo};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct File {
    items: Vec<Row>,
    biomes: Vec<Row>,
    designs: Vec<Row>,
    surfaces: Vec<Row>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Row {
    pub id: String,
    name: String,
    about: String,
    from: BTreeMap<String, u16>,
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
    stages: Vec<StageRow>,
    shared: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StageRow {
    name: String,
    from: BTreeMap<String, u16>,
}

pub(super) fn built_in() -> Catalog {
    let file = File::parse(include_str!("../../data/catalog.toml"));
    let by_position = |file: File| file.resolve(|at, _| Some(Kind(at)), |at, _| Some(Design(at)));
    file.and_then(by_position).unwrap_or_else(|why| panic!("data/catalog.toml: {why}"))
}

impl Row {
    /// Those that need to be written.
    pub fn fields(&self) -> Table {
        let [mut fields, unset] =
            [self, &Self::default()].map(|row| Table::try_from(row).expect("a row is plain data"));
        fields.retain(|field, value| unset.get(field) != Some(value));
        fields
    }

    fn line(&self) -> String {
        let mut fields = Vec::from_iter(self.fields());
        fields.sort_by_key(|(field, _)| ["id", "name", "about"].iter().position(|it| it == field).unwrap_or(3));
        let pair = |(field, value): &(String, Value)| format!("{field} = {value}");
        format!("  {{ {} }},\n", Vec::from_iter(fields.iter().map(pair)).join(", "))
    }
}

/// Names the entry that has this position and id.
type Naming<T> = fn(u64, &str) -> Option<T>;

fn find<T>(rows: &[Row], list: &str, name: Naming<T>, id: &str) -> Result<T, String> {
    let at = rows.iter().position(|row| row.id == id).ok_or_else(|| format!("{id:?} is not among the {list}"))?;
    name(at as u64, id).ok_or_else(|| {
        format!("the new id {id:?} must be a small letter and then letters, digits or _, {MAX_ID} at most in all")
    })
}

fn each<T>(rows: &[Row], convert: impl Fn(&Row) -> Result<T, String>) -> Result<Vec<T>, String> {
    rows.iter().map(convert).collect()
}

impl File {
    pub fn parse(text: &str) -> Result<Self, String> {
        toml::from_str(text).map_err(|error| error.to_string())
    }

    pub fn lists(&self) -> [(&'static str, &[Row]); 4] {
        [("items", &self.items), ("biomes", &self.biomes), ("designs", &self.designs), ("surfaces", &self.surfaces)]
    }

    pub fn text(&self) -> String {
        let list =
            |(list, rows): (_, &[Row])| format!("{list} = [\n{}]\n", String::from_iter(rows.iter().map(Row::line)));
        self.lists().map(list).join("\n")
    }

    pub fn resolve(&self, kinds: Naming<Kind>, designs: Naming<Design>) -> Result<Catalog, String> {
        let kind = |id: &String| find(&self.items, "items", kinds, id);
        let building = |id: &String| find(&self.designs, "designs", designs, id);
        let any_kind = |id: &Option<String>| id.as_ref().map(kind).transpose();
        let counts = |from: &BTreeMap<String, u16>| -> Result<Vec<_>, String> {
            from.iter().map(|(id, count)| Ok((kind(id)?, *count))).collect()
        };
        let cost = |row: &Row| {
            let repeated = counts(&row.from)?.into_iter().flat_map(|(kind, count)| vec![kind; count.into()]);
            Ok::<_, String>(Cost { kinds: repeated.collect(), any: row.any })
        };
        let item = |row: &Row| {
            Ok(KindInfo {
                id: kind(&row.id).map(|_| row.id.clone())?,
                name: row.name.clone(),
                about: row.about.clone(),
                grows: any_kind(&row.grows)?,
                takes: row.takes,
                hardness: row.hardness,
                power: row.power,
                creature: row.creature.clone(),
                wind: row.wind,
                festive: row.festive,
            })
        };
        let recipe = |row: &Row| {
            let needs = row.needs.as_ref().map(building).transpose()?;
            Ok(Recipe { makes: kind(&row.id)?, cost: cost(row)?, ticks: row.ticks.max(1), needs })
        };
        let stage = |row: &StageRow| Ok(Stage { name: row.name.clone(), wants: counts(&row.from)? });
        let biome = |row: &Row| {
            let resources = row.resources.iter().map(kind).collect::<Result<_, _>>()?;
            Ok(BiomeInfo { id: row.id.clone(), name: row.name.clone(), resources, vein: kind(&row.vein)? })
        };
        let design = |row: &Row| {
            Ok(DesignInfo {
                id: building(&row.id).map(|_| row.id.clone())?,
                name: row.name.clone(),
                about: row.about.clone(),
                cost: cost(row)?,
                holds: row.holds,
                rank: row.rank,
                size: row.size,
                homely: row.homely,
                every: row.every,
                yields: any_kind(&row.yields)?,
                input: any_kind(&row.input)?,
                sells: row.sells,
                hastens: row.hastens,
                stages: row.stages.iter().map(stage).collect::<Result<_, String>>()?,
                shared: row.shared,
            })
        };
        let is_crafted = |row: &&Row| !row.from.is_empty() || row.any > 0;
        Ok(Catalog {
            kinds: each(&self.items, item)?,
            recipes: self.items.iter().filter(is_crafted).map(recipe).collect::<Result<_, String>>()?,
            biomes: each(&self.biomes, biome)?,
            designs: each(&self.designs, design)?,
            surfaces: each(&self.surfaces, |row| Ok(SurfaceInfo { id: row.id.clone(), name: row.name.clone() }))?,
        })
    }
}

/// Undoes [`File::resolve`].
impl From<Catalog> for File {
    fn from(Catalog { kinds, recipes, biomes, designs, surfaces }: Catalog) -> Self {
        let id_of = |kind: Kind| kind.to_string();
        let costing = |cost: &Cost| {
            let mut row = Row { any: cost.any, ..Row::default() };
            cost.kinds.iter().for_each(|kind| *row.from.entry(kind.to_string()).or_default() += 1);
            row
        };
        let item = |KindInfo { id, name, about, grows, takes, hardness, power, creature, wind, festive }| {
            let made = recipes.iter().find(|it| it.makes.to_string() == id).map_or_else(Row::default, |it| Row {
                ticks: it.ticks,
                needs: it.needs.map(|design| design.to_string()),
                ..costing(&it.cost)
            });
            Row { id, name, about, grows: grows.map(id_of), takes, hardness, power, creature, wind, festive, ..made }
        };
        let biome = |BiomeInfo { id, name, resources, vein }| {
            let resources = resources.into_iter().map(id_of).collect();
            Row { id, name, resources, vein: id_of(vein), ..Row::default() }
        };
        let stage = |Stage { name, wants }| StageRow {
            name,
            from: wants.into_iter().map(|(kind, count)| (id_of(kind), count)).collect(),
        };
        let design = |info: DesignInfo| {
            let DesignInfo { id, name, about, holds, rank, size, homely, every, sells, hastens, shared, .. } = info;
            let stages = info.stages.into_iter().map(stage).collect();
            let rest =
                Row { yields: info.yields.map(id_of), input: info.input.map(id_of), stages, ..costing(&info.cost) };
            Row { id, name, about, holds, rank, size, homely, every, sells, hastens, shared, ..rest }
        };
        Self {
            items: kinds.into_iter().map(item).collect(),
            biomes: biomes.into_iter().map(biome).collect(),
            designs: designs.into_iter().map(design).collect(),
            surfaces: surfaces.into_iter().map(|SurfaceInfo { id, name }| Row { id, name, ..Row::default() }).collect(),
        }
    }
}
