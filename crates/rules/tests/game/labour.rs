//! Reach, time, tools and creatures.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use wire::Tick;

use crate::island::*;

fn gather(island: &Island, what: Kind) -> Action {
    Action::Gather { node: Some(island.node(&what.info().id)) }
}

/// The ticks from one item to the next.
fn pace(island: &mut Island, player: wire::PlayerId, what: &str) -> u64 {
    island.work(player, gather(island, kind(what))).unwrap();
    let began = island.cell.tick();
    island.work(player, gather(island, kind(what))).unwrap();
    island.cell.tick().0 - began.0
}

#[test]
fn gathering_takes_standing_by_the_node_for_a_while_and_the_checker_knows_it() {
    let mut island = Island::earnest(6, &[ADA]);
    let (wood, node) = (gather(&island, kind("driftwood")), island.node("driftwood"));
    let item = Item { id: ItemId { cell: island.view.cell, serial: 0 }, kind: kind("driftwood") };
    let is_caught = |island: &Island| {
        island.view.permits(island.cell.tick(), &Event::Gathered { who: Slot(0), node, item }).is_err()
    };
    assert!(island.act(ADA, wood.clone()) == Err(Breach::TooFar) && is_caught(&island));
    island.act(ADA, Action::Walk { to: island.view.nodes[usize::from(node.0)].at }).unwrap();
    island.wait(island.view.figure(Slot(0)).unwrap().walk.ends().0);
    assert!(is_caught(&island));
    island.wait(24);
    assert_eq!(island.act(ADA, wood.clone()), Err(Breach::StillWorking));
    island.wait(1);
    island.act(ADA, wood.clone()).unwrap();

    // Standing idle saves nothing up.
    island.wait(1000);
    island.act(ADA, wood.clone()).unwrap();
    assert_eq!(island.act(ADA, wood), Err(Breach::StillWorking));
}

#[test]
fn a_better_pick_opens_the_vein_and_ones_own_land_is_quicker_still() {
    let mut island = Island::earnest(6, &[ADA]);
    let gem = &island.view.biome.info().vein.info().id;
    island.bestow(ADA, &["copper_pick"]);
    assert_eq!(island.act(ADA, build("cairn")), Err(Breach::MissingItems), "a pick is not just anything");
    assert_eq!(island.work(ADA, gather(&island, kind(gem))), Err(Breach::NeedsTool));
    island.bestow(ADA, &["star_pick"]);
    assert_eq!(pace(&mut island, ADA, gem), 171);
    island.act(ADA, Action::Claim { title: "Haven".into() }).unwrap();
    island.welcome(BOB);
    island.bestow(BOB, &["star_pick"]);
    assert_eq!([pace(&mut island, ADA, gem), pace(&mut island, BOB, gem)], [85, 171]);
}

#[test]
fn fine_work_needs_a_finished_workbench_on_the_island() {
    let mut island = Island::earnest(6, &[ADA]);
    island.act(ADA, Action::Claim { title: "Haven".into() }).unwrap();
    island.bestow(ADA, &["copper", "stormglass"]);
    assert_eq!(island.act(ADA, Action::Craft { kind: kind("coil") }), Err(Breach::NeedsWorkshop));
    let (building, coil) = (raise(&mut island, "workbench"), kind("coil").recipe().unwrap());
    while let Some((kind, wanted)) = { island.view.wants(building).next() } {
        assert!(!island.view.is_equipped_for(coil));
        island.bestow(ADA, &vec![kind.info().id.as_str(); wanted.min(25)]);
        island.act(ADA, Action::Give { building, kind }).unwrap();
    }
    island.bestow(ADA, &["copper"]);
    island.act(ADA, Action::Craft { kind: kind("coil") }).unwrap();
}

#[test]
fn pufflings_roam_by_day_and_moths_by_night() {
    let mut island = Island::earnest(6, &[ADA]);
    let puffling = island.view.nodes[usize::from(island.node("down").0)];
    let haunts = (0..10).map(|n| puffling.spot(island.view.shape, Tick(n * ROAM_TICKS)).unwrap());
    assert!(haunts.clone().zip(haunts.skip(1)).all(|(a, b)| a != b));
    let try_both =
        |island: &mut Island| ["down", "mothdust"].map(|it| island.work(ADA, gather(island, kind(it))).map(drop));
    assert_eq!(try_both(&mut island), [Ok(()), Err(Breach::Hiding)]);
    island.wait(100 * DAY_TICKS - NIGHT_TICKS);
    assert_eq!(try_both(&mut island), [Err(Breach::Hiding), Ok(())]);
}

#[test]
fn a_festival_quickens_the_work_of_those_in_company_until_it_ends() {
    let mut island = Island::earnest(6, &[ADA]);
    island.bestow(ADA, &["fireworks", "fireworks"]);
    let [first, second] = [0, 1].map(|n| Action::Use { item: island.satchel(ADA).items[n].id });
    island.act(ADA, first).unwrap();
    assert_eq!(island.act(ADA, second.clone()), Err(Breach::NotWanted));
    assert_eq!(pace(&mut island, ADA, "driftwood"), 25);
    island.welcome(BOB);
    assert_eq!(pace(&mut island, BOB, "driftwood"), 12);
    assert!(island.view.from_afar().festival_at(island.cell.tick()).is_some());
    island.wait(FESTIVAL_TICKS);
    assert_eq!(pace(&mut island, BOB, "driftwood"), 25);
    island.act(ADA, second).unwrap();
}
