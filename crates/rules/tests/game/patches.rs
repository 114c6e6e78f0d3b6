//! A catalog that is changed while the world runs.

use driftmoor_rules::*;
use game::{Game, Tables};
use wire::{CellId, Tick, decode, encode};

use crate::homesteads::homestead;
use crate::island::*;

const SOURCE: &str = include_str!("../../data/catalog.toml");
const SLOWER_PLANKS: (&str, &str) = ("{ driftwood = 2 }, ticks = 15", "{ driftwood = 2 }, ticks = 16");
const GLIDERS: (&str, &str) =
    ("items = [", "items = [{ id = 'glider', name = 'Glider', from = { driftwood = 1 }, ticks = 7, wind = 2 },");

const SLOWER_KILNS: (&str, &str) = ("every = 300, from = { brick", "every = 3000, from = { brick");

fn read(in_force: &[u8], edits: &[(&str, &str)]) -> Result<Tables, String> {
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

fn patch(island: &mut Island, edits: &[(&str, &str)]) {
    let catalog = decode(&read(&[], edits).unwrap().encoded).unwrap_or_default();
    island.change(|cell, out| cell.set_catalog(catalog, out));
    assert_eq!(decode(&encode(&island.view)).as_ref(), Ok(&island.view));
}

fn stock(island: &mut Island, chest: BuildingId, count: usize) {
    for stone in island.gather_many(ADA, "floatstone", count) {
        island.act(ADA, Action::Put { chest, item: stone.id }).unwrap();
    }
}

fn harvests(island: &mut Island, building: BuildingId) -> usize {
    (0..20).take_while(|_| island.act(ADA, Action::Harvest { building }).is_ok()).count()
}

#[test]
fn what_a_kiln_has_finished_or_begun_outlasts_a_patch_of_its_pace() {
    for (edit, begun, pace) in [(SLOWER_KILNS, 300, 3000), ((SLOWER_KILNS.0, "every = 3, from = { brick"), 3, 3)] {
        let mut island = homestead();
        let kiln = raise(&mut island, "kiln");
        stock(&mut island, kiln, 5);
        island.wait(island.view.crop(kiln).unwrap().ripe.0 + 600 - island.cell.tick().0);
        patch(&mut island, &[edit]);
        for (wait, bricks) in [(0, 3), (begun - 1, 0), (1, 1), (pace - 1, 0), (1, 1)] {
            island.wait(wait);
            assert_eq!(harvests(&mut island, kiln), bricks);
        }
    }
}

#[test]
fn finished_bricks_outlast_a_patch_that_slows_their_kiln_in_a_cell_that_was_stored_under_rules_18() {
    let bricks = |edit| {
        let mut island = homestead();
        let kiln = raise(&mut island, "kiln");
        stock(&mut island, kiln, 3);
        island.wait(1000);
        island.take_up_the_base();
        patch(&mut island, &[edit]);
        harvests(&mut island, kiln)
    };
    assert_eq!(under(18, || bricks(SLOWER_PLANKS)), 3, "the scene is not set");
    assert_eq!(under(18, || bricks(SLOWER_KILNS)), 3, "bricks are taken back");
}

#[test]
fn a_finished_brick_keeps_its_stone_and_outlasts_its_homestead() {
    let mut island = homestead();
    let kiln = raise(&mut island, "kiln");
    stock(&mut island, kiln, 3);
    island.wait(1000);
    patch(&mut island, &[SLOWER_KILNS]);
    let item = island.view.building(kiln).unwrap().items[0].id;
    assert_eq!(island.act(ADA, Action::Take { chest: kiln, item }).err(), Some(Breach::AlreadyMade));
    island.act(ADA, Action::Abandon {}).unwrap();
    patch(&mut island, &[]);
    island.wait(9000);
    assert_eq!(harvests(&mut island, kiln), 3);
}

#[test]
fn a_kiln_gives_back_only_the_stones_that_it_has_not_made_into_bricks() {
    for finished in 0..=3 {
        let mut island = homestead();
        let kiln = raise(&mut island, "kiln");
        stock(&mut island, kiln, 3);
        while island.view.ripe(kiln, island.cell.tick()) < finished {
            island.wait(50);
        }
        let stones = island.view.building(kiln).unwrap().items.clone();
        let taken = stones.iter().filter(|it| island.act(ADA, Action::Take { chest: kiln, item: it.id }).is_ok());
        assert_eq!([taken.count(), harvests(&mut island, kiln)].map(|it| it as u64), [3 - finished, finished]);
    }
}

#[test]
fn a_slip_in_what_a_stage_wants_or_a_chest_holds_can_be_undone() {
    for slip in [("sunstone = 400", "sunstone = 40000"), ("holds = 12", "holds = 120")] {
        let slip = read(&[], &[slip]).unwrap().encoded;
        assert!(read(&slip, &[]).unwrap().encoded.is_empty());
    }
}

/// Patches in a chest with these changes, unchecked.
fn add_barns(island: &mut Island, change: impl FnOnce(&mut DesignInfo)) {
    let mut barn = DesignInfo { id: "barn".into(), ..DesignInfo::clone("chest".parse::<Design>().unwrap().info()) };
    barn.cost = Cost::default();
    change(&mut barn);
    island
        .change(|cell, out| cell.set_catalog(Some(Catalog { designs: vec![barn], ..Catalog::default() }).into(), out));
}

fn barn(change: impl FnOnce(&mut DesignInfo)) -> (Island, BuildingId) {
    let mut island = homestead();
    add_barns(&mut island, change);
    island.act(ADA, build("barn")).unwrap();
    let barn = island.view.buildings.last().unwrap().id;
    (island, barn)
}

#[test]
fn a_building_that_an_earlier_release_let_both_hold_and_yield_keeps_what_it_holds() {
    let (mut island, barn) = barn(|it| (it.every, it.yields) = (Some(10), Some(kind("plank"))));
    stock(&mut island, barn, 3);
    island.take_up_the_base();
    island.wait(100);
    assert!(harvests(&mut island, barn) > 3);
    assert_eq!(island.view.building(barn).unwrap().items.len(), 3, "stored items were used up");
}

#[test]
fn so_it_does_in_a_cell_that_was_stored_under_rules_18() {
    under(18, a_building_that_an_earlier_release_let_both_hold_and_yield_keeps_what_it_holds);
}

#[test]
fn an_order_that_lacks_a_standing_building_strands_nothing_in_it() {
    let (mut island, chest) = barn(|_| {});
    stock(&mut island, chest, 1);
    patch(&mut island, &[SLOWER_PLANKS]);
    let item = island.view.building(chest).unwrap().items[0].id;
    island.act(ADA, Action::Take { chest, item }).unwrap();
}

#[test]
fn a_stage_is_finished_by_a_patch_that_wants_no_more_than_it_has_been_given() {
    let wanting = |count| {
        let stage = "forge".parse::<Design>().unwrap().info().stages[0].clone();
        move |it: &mut DesignInfo| it.stages = vec![Stage { wants: vec![(kind("floatstone"), count)], ..stage }]
    };
    let (mut island, building) = barn(wanting(200));
    island.gather_many(ADA, "floatstone", 3);
    island.act(ADA, Action::Give { building, kind: kind("floatstone") }).unwrap();
    for (count, is_finished) in [(20, false), (2, true)] {
        add_barns(&mut island, wanting(count));
        assert_eq!(island.view.stage(building).is_none(), is_finished);
    }
}

#[test]
fn a_patch_is_taken_whole_or_refused() {
    let junk = |fields: &str| read(&[], &[("items = [", &format!("items = [{{ id = 'junk', {fields} }},"))]);
    let text = Driftmoor.write_tables(&junk("any = 2, ticks = 3").unwrap().encoded);
    assert!(text.contains(r#"{ id = "junk", any = 2, ticks = 3 }"#), "{text}");
    for (fields, dropped) in [("ticks = 3", "`ticks`"), ("needs = 'forge'", "`needs`"), ("holds = 3", "`holds`")] {
        assert!(junk(fields).unwrap_err().contains(dropped), "{fields}");
    }
    assert!(read(&[], &[("any = 1, rank = 0", "any = 1, power = 2")]).unwrap_err().contains("`power`"));
}
