//! Coming and going.

use std::collections::BTreeSet;

use driftmoor_rules::*;
use wire::{CellId, World};

use crate::island::*;

#[test]
fn the_world_does_not_wrap_and_its_last_row_is_short() {
    let around = |cell| Direction::ALL.map(|side| neighbour(&world(), CellId(cell), side).map(|cell| cell.0));
    assert_eq!(around(6), [Some(1), Some(7), Some(11), Some(5)]);
    assert_eq!(around(0), [None, Some(1), Some(5), None]);
    assert_eq!(around(19), [Some(14), None, None, Some(18)]);
    assert_eq!(around(22), [Some(17), None, None, Some(21)]);
    assert_eq!(around(23), [None; 4]);
}

#[test]
fn biomes_lie_in_patches_with_another_always_near() {
    let world = World::new([0; 32], 99, 10_000);
    let biome = |x: u32, y: u32| biome_of(world.seed, world.width, CellId(y * world.width + x));
    let cells = || (0..96).flat_map(|x| (0..96).map(move |y| (x, y)));
    assert_eq!(cells().map(|(x, y)| biome(x, y)).collect::<BTreeSet<_>>().len(), Biome::all().len());
    assert!(cells().filter(|&(x, y)| biome(x, y) == biome(x + 1, y)).count() > cells().count() / 3);
    assert!(cells().all(|(x, y)| (0..16).any(|near| biome(x + near % 4, y + near / 4) != biome(x, y))));
}

#[test]
fn a_crossing_leads_to_another_cell_of_the_world() {
    let mut island = Island::at(0);
    island.welcome(ADA);
    let to = |player, action| island.cell.destination(player, &action);
    assert_eq!(to(ADA, Action::Cross { direction: Direction::South }), Some(Ok(CellId(5))));
    assert_eq!(to(ADA, Action::Cross { direction: Direction::West }), Some(Err(Breach::EdgeOfWorld)));
    assert_eq!(to(ADA, Action::Sail { cell: CellId(22) }), Some(Ok(CellId(22))));
    assert_eq!(to(ADA, Action::Sail { cell: CellId(23) }), Some(Err(Breach::EdgeOfWorld)));
    assert_eq!(to(ADA, Action::Sail { cell: CellId(0) }), Some(Err(Breach::AlreadyThere)));
    assert_eq!(to(BOB, Action::Sail { cell: CellId(1) }), Some(Err(Breach::NotHere)));
    assert_eq!(to(ADA, Action::Gather { node: None }), None);
}

#[test]
fn a_traveller_lands_on_the_near_shore_with_everything_and_the_craft_finished() {
    let (mut west, mut east) = (Island::with(&[ADA]), Island::at(7));
    west.gather_many(ADA, "driftwood", 3);
    west.act(ADA, Action::Craft { kind: kind("plank") }).unwrap();
    let owned: Vec<_> = west.satchel(ADA).all().collect();
    west.send(ADA, &mut east);
    assert_eq!((west.cell.holds(ADA), west.cell.next_due(), west.cell.ledger().items), (false, None, vec![]));
    assert_eq!(east.satchel(ADA).items, owned);
    assert!(east.spot(ADA).distance(east.view.shape.landing(Direction::West)) <= limits::LANDING_REACH);
}

#[test]
fn a_newcomer_starts_beside_the_inviter() {
    let mut island = Island::with(&[ADA]);
    island.act(ADA, Action::Walk { to: Spot { x: 190, y: 70 } }).unwrap();
    island.wait(100);
    island.change(|cell, out| cell.arrive(Avatar::new(BOB, "Bob"), CellId(1), Some(ADA), true, out));
    assert!(island.spot(ADA).distance(island.spot(BOB)) < 15);
}

#[test]
fn a_player_who_comes_back_finds_avatar_and_things_where_they_were() {
    let mut island = Island::with(&[ADA]);
    let item = island.gather(ADA, "driftwood");
    island.wait(5);
    let spot = island.spot(ADA);
    island.set_present(ADA, false);
    island.set_present(ADA, false);
    assert_eq!((island.cell.holds(ADA), island.view.slot_of(ADA)), (true, None));
    assert_eq!(island.act(ADA, Action::Drop { item: item.id }), Err(Breach::NotHere));
    island.wait(1000);
    island.set_present(ADA, true);
    island.set_present(ADA, true);
    assert_eq!((island.spot(ADA), island.satchel(ADA).items), (spot, vec![item]));
    assert_eq!(island.history.len(), 4);
}

#[test]
fn a_second_arrival_of_one_player_loses_nothing_and_makes_no_second_avatar() {
    let (mut here, mut there) = (Island::with(&[ADA]), Island::at(7));
    there.welcome(ADA);
    let items = vec![here.gather(ADA, "driftwood"), there.gather(ADA, "floatstone")];
    let mut out = Effects::default();
    here.cell.arrive(there.cell.depart(ADA, CellId(6), &mut out).unwrap(), CellId(7), None, true, &mut out);
    assert_eq!((here.cell.present_count(), here.satchel(ADA).items), (1, items));
}

#[test]
fn a_name_is_printable_short_and_never_empty() {
    let name = |name| Avatar::new(ADA, name).name().to_owned();
    assert_eq!(name("  A\u{1b}da\u{202e}\n"), "Ada");
    assert_eq!(name("☁☁☁☁☁☁☁☁"), "☁☁☁☁☁☁");
    assert_eq!(name("\t"), "Drifter 0101");
}

#[test]
fn crossing_takes_a_walk_to_the_shore_and_sailing_takes_wind_unless_it_leads_home() {
    let (mut home, mut far, mut next) =
        (Island::earnest(0, &[ADA]), Island::earnest(22, &[]), Island::earnest(21, &[]));
    home.act(ADA, Action::Claim { title: "Haven".into() }).unwrap();
    home.send(ADA, &mut far);
    assert_eq!(far.satchel(ADA).wind, limits::FIRST_WIND - 6);

    let west = Action::Cross { direction: Direction::West };
    assert_eq!(far.cell.destination(ADA, &west), Some(Err(Breach::TooFar)));
    assert_eq!(far.work(ADA, west.clone()), Err(Breach::NeedsTransfer));
    assert_eq!(far.cell.destination(ADA, &west), Some(Ok(CellId(21))));
    far.send(ADA, &mut next);
    assert_eq!(next.satchel(ADA).wind, 6);

    let sail = |cell| Action::Sail { cell: CellId(cell) };
    assert_eq!(next.cell.destination(ADA, &sail(4)), Some(Err(Breach::Becalmed)));
    next.bestow(ADA, &["breeze"]);
    next.act(ADA, Action::Use { item: next.satchel(ADA).items[0].id }).unwrap();
    assert_eq!(next.cell.destination(ADA, &sail(4)), Some(Ok(CellId(4))));
    next.send(ADA, &mut home);
    assert_eq!(home.satchel(ADA).wind, 11);
}
