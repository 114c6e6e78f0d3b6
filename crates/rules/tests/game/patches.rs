//! A catalog that is changed while the world runs.

use driftmoor_rules::*;
use game::{Game, Tables};
use wire::{CellId, Tick, decode, encode};

use crate::island::*;

const SOURCE: &str = include_str!("../../data/catalog.toml");
const SLOWER_PLANKS: (&str, &str) = ("{ driftwood = 2 }, ticks = 15", "{ driftwood = 2 }, ticks = 16");
const GLIDERS: (&str, &str) =
    ("items = [", "items = [{ id = 'glider', name = 'Glider', from = { driftwood = 1 }, ticks = 7, wind = 2 },");

pub fn read(in_force: &[u8], edits: &[(&str, &str)]) -> Result<Tables, String> {
    let edit = |text: String, (old, new): &(&str, &str)| {
        assert!(text.contains(old), "{old}");
        text.replacen(old, new, 1)
    };
    Driftmoor.read_tables(in_force, &edits.iter().fold(SOURCE.into(), edit))
}

/// With Ada in it, who carries these.
fn cell_with(kinds: &[&str]) -> Box<dyn game::Cell> {
    let (mut cell, mut avatar) = (Cell::new(&world(), CellId(6)), Avatar::new(ADA, "Ada"));
    let item = |(serial, id): (u64, &&str)| Item { id: ItemId { cell: CellId(0), serial }, kind: kind(id) };
    avatar.satchel.items.extend((0..).zip(kinds).map(item));
    cell.arrive(avatar, CellId(0), None, true, &mut Effects::default());
    Box::new(cell)
}

#[test]
fn tables_that_are_printed_and_read_again_are_the_same() {
    assert_eq!(read(&[], &[]), Ok(Tables::default()));
    let Tables { encoded, changes } = read(&[], &[SLOWER_PLANKS, GLIDERS, (", from = { skyflax = 2 }", "")]).unwrap();
    assert_eq!(changes[..2], ["glider: new among the items", "plank: ticks was 15, is 16"]);
    assert!(encoded.len() < 80, "only what differs is carried");
    let again = Driftmoor.read_tables(&encoded, &Driftmoor.write_tables(&encoded));
    assert_eq!(again, Ok(Tables { encoded, changes: Vec::new() }));
}

#[test]
fn a_cell_its_watchers_and_its_player_all_go_by_a_patch_from_the_same_event_on() {
    let (mut cell, out) = (cell_with(&["driftwood"; 5]), &mut game::Effects::default());
    let (mut watcher, mut private) = (Driftmoor.load_view(&cell.view()).unwrap(), cell.private(ADA));
    let craft = |id| encode(&Action::Craft { kind: kind(id) });
    cell.act(ADA, &craft("plank"), out).unwrap();
    assert_eq!(cell.act(ADA, &craft("glider"), out), Err(Breach::NotInCatalog.into()));

    cell.set_tables(&read(&[], &[SLOWER_PLANKS, GLIDERS]).unwrap().encoded, out);
    cell = Driftmoor.load(&cell.save()).unwrap();
    ["plank", "glider"].into_iter().for_each(|id| cell.act(ADA, &craft(id), out).unwrap());
    for (tick, event) in &out.events {
        watcher.apply(*tick, event);
        Driftmoor.follow(ADA, &mut private, *tick, event);
    }
    assert_eq!((watcher.save(), &private), (cell.view(), &cell.private(ADA)));
    let crafts = decode::<Private>(&private).unwrap().satchel.crafts;
    assert_eq!(Vec::from_iter(crafts.iter().map(|craft| craft.ready)), [15, 16, 7].map(Tick));
}

#[test]
fn a_new_item_is_kept_by_a_cell_that_is_behind_and_works_once_that_has_caught_up() {
    let (mut cell, out) = (cell_with(&["glider"]), &mut game::Effects::default());
    let fly = encode(&Action::Use { item: ItemId { cell: CellId(0), serial: 0 } });
    cell = Driftmoor.load(&cell.save()).unwrap();
    assert_eq!(cell.act(ADA, &fly, out), Err(Breach::NotWanted.into()));
    cell.set_tables(&read(&[], &[GLIDERS]).unwrap().encoded, out);
    assert_eq!(cell.act(ADA, &fly, out), Ok(()));
}

#[test]
fn nothing_that_the_catalog_lacks_can_be_built_or_asked_for() {
    let build = Action::Build { design: "castle".parse().unwrap(), at: None, inscription: Default::default() };
    for action in [build, Action::Offer { to: None, give: Vec::new(), want: vec![kind("plonk")] }] {
        let result = cell_with(&[]).act(ADA, &encode(&action), &mut Default::default());
        assert_eq!(result, Err(Breach::NotInCatalog.into()));
    }
}

#[test]
fn a_building_whose_harvest_would_use_up_what_it_stores_or_sells_is_refused() {
    let add = |fields: &str| {
        let row = format!("designs = [{{ id = 'barn', any = 1, holds = 9, every = 10, {fields} }},");
        read(&[], &[("designs = [", &row)])
    };
    for fields in ["yields = 'plank'", "homely = true", "yields = 'plank', input = 'reed', sells = true"] {
        assert!(add(fields).unwrap_err().contains("barn would use up what it holds"));
    }
    add("yields = 'plank', input = 'reed'").unwrap();
}

#[test]
fn a_patch_that_would_strand_something_is_refused_with_the_reason() {
    let with_gliders = read(&[], &[GLIDERS]).unwrap().encoded;
    assert!(read(&with_gliders, &[]).unwrap_err().contains("glider is gone from the items"));
    for (old, new, reason) in [
        ("id = \"cairn\"", "id = \"heap\"", "cairn is gone from the designs"),
        ("holds = 12", "holds = 11", "chest would hold less"),
        ("input = \"driftwood\"", "input = \"reed\"", "sawmill would change what it holds"),
        ("rank = 0, size = 2", "rank = 0, size = 3", "cairn would grow"),
        ("{ brick = 60 }", "{ brick = 59 }", "forge would want less"),
        ("vein = \"jade\"", "vein = \"opal\"", "forest would change what islands are made of"),
        ("{ driftwood = 2 }, ticks", "{ driftwood = 99 }, ticks", "plank must cost"),
        ("{ driftwood = 2 }, ticks", "{ drftwood = 2 }, ticks", "\"drftwood\" is not among the items"),
        ("items = [", "items = [{ id = 'plank' },", "plank is there twice"),
        ("items = [", "items = [{ id = 'a_very_long_name' },", "12 at most"),
        ("ticks = 15", "tiks = 15", "unknown field"),
    ] {
        let why = read(&[], &[(old, new)]).unwrap_err();
        assert!(why.contains(reason), "{why}");
    }
}
