//! Walking, gathering, crafting, building and writing.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use wire::{Blob, CellId, ChunkRef, Hash, Tick};

use crate::island::*;

#[test]
fn a_walk_needs_no_more_events_and_stops_at_the_shore() {
    let mut island = Island::with(&[ADA]);
    let start = island.spot(ADA);
    island.act(ADA, Action::Walk { to: Spot { x: 255, y: 128 } }).unwrap();
    island.wait(10);
    assert!((18..=20).contains(&start.distance(island.spot(ADA))));
    island.wait(100);
    let Spot { x, y } = island.spot(ADA);
    assert!(y == 128 && island.view.shape.is_land(Spot { x, y }) && !island.view.shape.is_land(Spot { x: x + 1, y }));
    assert_eq!(island.history.len(), 2);
}

#[test]
fn every_waypoint_leads_to_land() {
    for shape in [0, 1, 77, u16::MAX].map(Shape) {
        assert!(everywhere().all(|spot| shape.is_land(shape.ashore(spot))));
    }
}

fn everywhere() -> impl Iterator<Item = Spot> {
    (0..=u16::MAX).map(|both| Spot { x: both as u8, y: (both >> 8) as u8 })
}

#[test]
fn neighbours_differ_in_shape_and_all_that_they_begin_with_is_on_land_and_apart() {
    let world = wire::World::new([0; 32], 3, 200_000);
    let view = |cell| Cell::new(&world, CellId(cell)).view();
    for [a, b] in (0..20).map(|cell| [view(cell).shape, view(cell + 1).shape]) {
        assert!(everywhere().filter(|spot| a.is_land(*spot) != b.is_land(*spot)).count() > 2000);
    }
    for View { shape, nodes, .. } in (0..20_000).map(view) {
        let fixed = nodes.iter().filter(|node| !node.is_creature()).map(|node| node.at);
        let spots = Vec::from_iter(
            fixed.chain([Spot::MURAL, Spot::SPIRE]).chain(Direction::ALL.map(|side| shape.landing(side))),
        );
        assert!(
            spots
                .iter()
                .enumerate()
                .all(|(n, a)| shape.is_land(*a) && spots[..n].iter().all(|b| a.distance(*b) > REACH))
        );
    }
}

#[test]
fn a_node_depletes_and_regrows_and_the_next_nearest_serves_meanwhile() {
    let mut island = Island::with(&[ADA]);
    let node = Some(island.node("driftwood"));
    island.act(ADA, Action::Walk { to: island.view.nodes[usize::from(island.node("driftwood").0)].at }).unwrap();
    island.wait(100);
    for _ in 0..YIELD_PER_AVATAR {
        assert!(island.act(ADA, Action::Gather { node: None }).unwrap().answers(&Action::Gather { node }));
    }
    assert_eq!(island.act(ADA, Action::Gather { node }), Err(Breach::Depleted));
    assert!(!island.act(ADA, Action::Gather { node: None }).unwrap().answers(&Action::Gather { node }));
    island.wait(REGROW_TICKS / YIELD_PER_AVATAR - 1);
    assert_eq!(island.act(ADA, Action::Gather { node }), Err(Breach::Depleted));
    island.wait(1);
    island.act(ADA, Action::Gather { node }).unwrap();
}

#[test]
fn a_full_satchel_takes_nothing_more() {
    let mut island = Island::with(&[ADA, BOB]);
    island.gather_many(ADA, "driftwood", MAX_CARRIED);
    let item = island.gather(BOB, "floatstone").id;
    island.act(BOB, Action::Drop { item }).unwrap();
    assert_eq!(island.act(ADA, Action::Gather { node: None }), Err(Breach::SatchelFull));
    assert_eq!(island.act(ADA, Action::PickUp { item }), Err(Breach::SatchelFull));
}

#[test]
fn a_craft_uses_its_ingredients_at_once_and_is_ready_after_its_ticks() {
    let (mut island, plank) = (Island::with(&[ADA]), kind("plank"));
    island.gather(ADA, "driftwood");
    assert_eq!(island.act(ADA, Action::Craft { kind: plank }), Err(Breach::MissingItems));
    assert_eq!(island.act(ADA, Action::Craft { kind: kind("driftwood") }), Err(Breach::NoRecipe));
    island.gather(ADA, "driftwood");
    island.act(ADA, Action::Craft { kind: plank }).unwrap();
    assert_eq!(island.cell.next_due(), Some(Tick(15)));
    island.wait(14);
    assert_eq!(island.satchel(ADA).items, []);
    island.wait(1000);
    assert!(matches!(island.history.last(), Some((Tick(15), Event::Crafted { .. }))));
    assert_eq!((island.satchel(ADA).count(plank), island.cell.next_due()), (1, None));
}

#[test]
fn only_so_many_crafts_run_at_once() {
    let (mut island, craft) = (Island::with(&[ADA]), Action::Craft { kind: kind("plank") });
    island.gather_many(ADA, "driftwood", 2 * MAX_CRAFTS + 2);
    for _ in 0..MAX_CRAFTS {
        island.act(ADA, craft.clone()).unwrap();
    }
    assert_eq!(island.act(ADA, craft), Err(Breach::HandsFull));
}

#[test]
fn everything_in_the_catalog_can_be_had_and_the_best_takes_more_than_one_biome() {
    let within_reach = |mut had: Vec<Kind>| {
        // Recipes are listed after their ingredients.
        for recipe in recipes() {
            had.extend(recipe.cost.kinds.iter().all(|kind| had.contains(kind)).then_some(recipe.makes));
        }
        had
    };
    let wild = Biome::all().flat_map(|biome| biome.info().resources.clone());
    let shed = Kind::all().filter(|kind| kind.info().creature.is_some());
    let wild = wild.chain(Biome::all().map(|biome| biome.info().vein)).chain(shed);
    let grown = wild.clone().filter_map(|seed| seed.info().grows);
    let everywhere = within_reach(wild.chain(grown).chain(Design::all().filter_map(|it| it.info().yields)).collect());
    assert!(Kind::all().all(|kind| everywhere.contains(&kind)));
    assert!(Biome::all().all(|biome| !within_reach(biome.info().resources.clone()).contains(&kind("skyheart"))));
    assert!(Design::all().all(|design| design.info().shared || design.info().cost.count() > 0));
    assert!(Kind::all().all(|each| kind(&each.info().id) == each), "an id is used twice");
}

#[test]
fn on_a_full_island_the_humblest_building_crumbles_and_never_a_chest() {
    let mut island = Island::with(&[ADA]);
    let chest = island.build_chest(ADA).unwrap();
    island.gather_many(ADA, "driftwood", 5);
    island.act(ADA, build("shrine")).unwrap();
    let shrine = island.view.buildings[1].id;
    for _ in 0..2 * MAX_BUILDINGS {
        island.gather(ADA, "floatstone");
        island.act(ADA, build("cairn")).unwrap();
    }
    assert_eq!(island.view.buildings.len(), MAX_BUILDINGS);
    assert_eq!([island.view.buildings[0].id, island.view.buildings[1].id], [chest, shrine]);
}

#[test]
fn nothing_is_built_inside_anything_else() {
    let mut island = Island::with(&[ADA]);
    let cairn_at = |at| Action::Build { design: "cairn".parse().unwrap(), at: Some(at), inscription: data(0, 0) };
    island.gather_many(ADA, "floatstone", 6);
    island.act(ADA, cairn_at(Spot::CENTRE)).unwrap();
    for taken in [Spot::CENTRE, Spot { x: 131, y: 128 }, island.view.nodes[3].at, Spot::MURAL, Spot { x: 0, y: 0 }] {
        assert_eq!(island.act(ADA, cairn_at(taken)), Err(Breach::SiteTaken));
    }
    island.act(ADA, cairn_at(Spot { x: 132, y: 128 })).unwrap();

    // With no site named, it goes beside whatever the builder is standing at.
    island.wait(100);
    let Ok(Event::Built { at, .. }) = island.act(ADA, build("cairn")) else { panic!() };
    assert_eq!(at.distance(Spot { x: 132, y: 128 }), 4);
}

#[test]
fn a_name_and_what_its_player_has_done_go_with_the_avatar() {
    let (mut here, mut there) = (Island::with(&[ADA]), Island::at(7));
    let mut rename = |name: &str| here.act(ADA, Action::Rename { name: name.into() }).map(drop);
    assert_eq!([rename("  "), rename("a\nb")], [Err(Breach::Empty), Err(Breach::Unprintable)]);
    assert_eq!([rename(&"a".repeat(MAX_NAME + 1)), rename(" Ada ")], [Err(Breach::TooLong), Ok(())]);
    here.gather_many(ADA, "driftwood", 2);
    here.act(ADA, build("cairn")).unwrap();
    here.send(ADA, &mut there);
    assert_eq!(there.view.figure(Slot(0)).unwrap().name, "Ada");
    assert_eq!(there.satchel(ADA).feats, [Feat::Gathered, Feat::Built, Feat::Departed]);
}

#[test]
fn chests_are_few() {
    let mut island = Island::with(&[ADA]);
    for _ in 0..MAX_CHESTS {
        island.build_chest(ADA).unwrap();
    }
    assert_eq!(island.build_chest(ADA), Err(Breach::TooManyChests));
}

#[test]
fn chat_keeps_its_last_lines_and_refuses_what_could_drive_a_terminal() {
    let mut island = Island::with(&[ADA]);
    let mut say = |text: &str| island.act(ADA, Action::Say { text: text.into() }).map(drop);
    assert_eq!(say(""), Err(Breach::Empty));
    assert_eq!(say("\u{1b}[2J"), Err(Breach::Unprintable));
    assert_eq!([say("a\u{61c}"), say("a\u{200e}"), say("a\u{200f}")], [const { Err(Breach::Unprintable) }; 3]);
    assert_eq!(say(&"a".repeat(MAX_SAY + 1)), Err(Breach::TooLong));
    (0..100).for_each(|line| say(&format!("line {line} ☁")).unwrap());
    assert_eq!((island.view.chat.len(), island.view.chat[0].text.as_str()), (MAX_CHAT, "line 36 ☁"));
}

#[test]
fn all_that_is_written_can_be_read_back_from_sealed_pages_and_the_open_one() {
    let (mut island, mut written) = (Island::with(&[ADA]), Vec::new());
    for byte in 0..100 {
        island.gather(ADA, "floatstone");
        let (inscription, data) = (data(MAX_INSCRIPTION, byte), data(10_000 + 59 * usize::from(byte), byte));
        written.extend([inscription.clone(), data.clone()]);
        island.act(ADA, Action::Build { design: "cairn".parse().unwrap(), at: None, inscription }).unwrap();
        island.act(ADA, Action::Write { data }).unwrap();
    }
    let sealed = island.cell.chunks().map(|name| island.chunks[&name].clone());
    let pages: Vec<_> = sealed.chain([island.cell.open_page().0]).collect();
    let read: Vec<_> = pages.iter().flat_map(|page| read_page(page).unwrap()).map(|entry| entry.data).collect();
    assert!(read == written);
    assert!(island.chunks.iter().all(|(name, bytes)| *name == Blob::Bytes(bytes.clone()).name()));
    assert!(wire::encode(&island.cell).len() < PAGE_BYTES + 2000, "1 MB was written, and is not in the state");
}

#[test]
fn a_full_logbook_takes_no_more_writing_but_building_goes_on() {
    let mut cell = Cell::new(&world(), CellId(6));
    cell.furnish(vec![ChunkRef { hash: Hash::of(b"page"), len: 1 << 20 }; (MAX_LOGBOOK >> 20) as usize], None);
    let mut island = Island::watch(cell);
    island.welcome(ADA);
    island.gather(ADA, "floatstone");
    assert_eq!(island.act(ADA, Action::Write { data: data(1, 0) }), Err(Breach::LogbookFull));
    island.act(ADA, build("cairn")).unwrap();
}

#[test]
fn a_new_mural_replaces_the_old() {
    let mut island = Island::with(&[ADA]);
    assert_eq!(island.act(ADA, Action::Paint { data: data(MAX_DATA + 1, 0) }), Err(Breach::TooLong));
    island.act(ADA, Action::Paint { data: data(10, 1) }).unwrap();
    island.act(ADA, Action::Paint { data: data(MAX_DATA, 2) }).unwrap();
    let chunks: Vec<_> = island.cell.chunks().map(|name| island.chunks[&name].clone()).collect();
    assert!(chunks == [data(MAX_DATA, 2).0]);
}
