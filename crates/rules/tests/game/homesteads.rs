//! An island of one's own: claiming and sharing it, shaping it, and what it does while nobody is there.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use wire::{CellId, Tick};

use crate::island::*;

const HOUR: u64 = 3600 * Tick::PER_SECOND;

fn claim(title: &str) -> Action {
    Action::Claim { title: title.into() }
}

/// Ada's, with Bob as a guest.
pub fn homestead() -> Island {
    let mut island = Island::with(&[ADA]);
    island.act(ADA, claim("Haven")).unwrap();
    island.welcome(BOB);
    island
}

fn plant(island: &mut Island, garden: BuildingId, seed: &str) -> Result<Event, Breach> {
    island.bestow(ADA, &[seed]);
    island.act(ADA, Action::Plant { garden, item: island.satchel(ADA).items.last().unwrap().id })
}

fn harvest_all(island: &mut Island, building: BuildingId) -> usize {
    std::iter::from_fn(|| island.act(ADA, Action::Harvest { building }).ok()).count()
}

#[test]
fn a_claim_takes_nothing_from_anybody_and_a_player_has_only_one() {
    let (mut busy, mut built, mut wild) = (Island::with(&[ADA, BOB]), Island::at(7), Island::at(8));
    assert_eq!(busy.act(ADA, claim("Mine")), Err(Breach::NotWild));
    busy.send(ADA, &mut built);
    raise(&mut built, "signpost");
    assert_eq!(built.act(ADA, claim("Mine")), Err(Breach::NotWild));
    built.send(ADA, &mut wild);
    raise(&mut wild, "cairn");
    wild.act(ADA, claim("Mine")).unwrap();
    wild.act(ADA, claim("All mine")).unwrap();
    assert_eq!(wild.view.homestead.as_ref().unwrap().title, "All mine");

    let mut another = Island::at(9);
    wild.send(ADA, &mut another);
    assert_eq!(another.satchel(ADA).home, Some(CellId(8)));
    assert_eq!(another.act(ADA, claim("Mine too")), Err(Breach::HasHomestead));
    busy.send(BOB, &mut wild);
    assert_eq!(wild.act(BOB, claim("Bob's now")), Err(Breach::NotWild));
    another.send(ADA, &mut wild);
    wild.act(ADA, Action::Abandon {}).unwrap();
    wild.send(ADA, &mut another);
    another.act(ADA, claim("Mine too")).unwrap();
}

#[test]
fn a_claim_that_an_older_copy_of_its_island_lacks_is_made_again_or_ends_on_coming_home() {
    let fates: [fn(&mut Island); 3] = [
        |_| {},
        |older| older.welcome(BOB),
        |older| {
            older.welcome(BOB);
            older.act(BOB, claim("Bob's")).unwrap();
            older.set_present(BOB, false);
        },
    ];
    for (number, fate) in fates.iter().enumerate() {
        let (mut newer, mut older, mut wild) = (Island::at(8), Island::at(8), Island::at(9));
        newer.welcome(ADA);
        newer.act(ADA, claim("Haven")).unwrap();
        newer.send(ADA, &mut wild);
        fate(&mut older);
        assert_eq!(wild.act(ADA, claim("Another")), Err(Breach::HasHomestead));

        wild.send(ADA, &mut older);
        if number == 0 {
            assert_eq!(older.satchel(ADA).home, None);
            older.act(ADA, claim("Haven")).unwrap();
            assert_eq!(older.satchel(ADA).home, Some(CellId(8)));
        } else {
            older.send(ADA, &mut wild);
            wild.act(ADA, claim("Another")).unwrap();
        }
    }
}

#[test]
fn a_homestead_goes_by_the_names_under_which_it_last_saw_its_keepers() {
    let (mut home, mut away) = (homestead(), Island::at(7));
    let names = |island: &Island| island.view.homestead.clone().map(|it| [it.owner.name, it.friends[0].name.clone()]);
    home.act(ADA, Action::Share { player: BOB }).unwrap();
    home.act(ADA, Action::Rename { name: "Wren".into() }).unwrap();
    home.send(BOB, &mut away);
    away.act(BOB, Action::Rename { name: "Robin".into() }).unwrap();
    away.send(BOB, &mut home);
    assert_eq!(names(&home).unwrap(), ["Wren", "Robin"]);
}

#[test]
fn a_guest_may_gather_and_write_but_change_nothing_until_it_is_shared() {
    let mut island = homestead();
    let (chest, garden, stall) =
        (raise(&mut island, "chest"), raise(&mut island, "garden"), raise(&mut island, "stall"));
    let kept = island.gather(ADA, "driftwood").id;
    island.act(ADA, Action::Put { chest, item: kept }).unwrap();
    plant(&mut island, garden, "reed").unwrap();
    island.wait(FIRST_FRUIT_TICKS);
    island.bestow(BOB, &["skyflax"]);
    let (seed, stone) = (island.satchel(BOB).items[0].id, island.gather(BOB, "floatstone").id);
    island.act(BOB, Action::Write { data: data(3, 1) }).unwrap();

    let changes = [
        Action::Put { chest, item: stone },
        Action::Take { chest, item: kept },
        Action::Harvest { building: garden },
        Action::Plant { garden, item: seed },
        build("cairn"),
        Action::Paint { data: data(3, 1) },
        Action::Pave { surface: Surface::all().next(), tiles: vec![Tile::under(Spot::CENTRE)] },
        Action::Price { stall, price: Some(kind("amber")) },
        Action::Move { building: chest, to: Spot { x: 128, y: 190 } },
        Action::Remove { building: garden },
    ];
    let all_refused = |island: &mut Island| {
        changes[1..3].iter().chain(&changes[4..]).all(|it| island.act(BOB, it.clone()) == Err(Breach::NotYours))
    };
    assert!(changes.iter().all(|change| island.act(BOB, change.clone()) == Err(Breach::NotYours)));
    island.act(ADA, Action::Share { player: BOB }).unwrap();
    for change in &changes {
        // A checker would have caught the same event before.
        let mut unshared = island.view.clone();
        unshared.homestead.as_mut().unwrap().friends.clear();
        let event = island.act(BOB, change.clone()).unwrap();
        assert!(unshared.permits(island.cell.tick(), &event).is_err(), "{event:?}");
    }
    for presumption in [Action::Abandon {}, Action::Share { player: CYD }, Action::Unshare { player: BOB }] {
        assert_eq!(island.act(BOB, presumption), Err(Breach::NotOwner));
    }
    island.act(ADA, Action::Unshare { player: BOB }).unwrap();
    assert!(all_refused(&mut island));
}

#[test]
fn nothing_crumbles_and_nothing_is_removed_with_things_in_it() {
    let mut island = homestead();
    let (chest, item) = (raise(&mut island, "chest"), island.gather(ADA, "driftwood").id);
    island.act(ADA, Action::Put { chest, item }).unwrap();
    assert_eq!(island.act(ADA, Action::Remove { building: chest }), Err(Breach::NotEmpty));
    let onto_a_node = Action::Move { building: chest, to: island.view.nodes[0].at };
    assert_eq!(island.act(ADA, onto_a_node), Err(Breach::SiteTaken));
    (1..MAX_BUILDINGS).for_each(|_| _ = raise(&mut island, "cairn"));
    assert_eq!(try_raising(&mut island, "cairn"), Err(Breach::TooManyBuildings));
}

#[test]
fn a_garden_bears_while_its_island_sleeps_until_it_is_full() {
    let mut island = homestead();
    let garden = raise(&mut island, "garden");
    assert_eq!(plant(&mut island, garden, "copper"), Err(Breach::DoesNotGrow));
    plant(&mut island, garden, "sunberry").unwrap();
    island.wait(FIRST_FRUIT_TICKS);
    assert_eq!((harvest_all(&mut island, garden), island.satchel(ADA).count(kind("sunmelon"))), (1, 1));

    // Planting afresh is no way to that first fruit again.
    plant(&mut island, garden, "sunberry").unwrap();
    let harvests = [4 * HOUR - 1, 1, 9 * HOUR, 3 * HOUR, 1000 * HOUR, 4 * HOUR - 1].map(|ticks| {
        island.wait(ticks);
        harvest_all(&mut island, garden)
    });
    assert_eq!(harvests, [0, 1, 2, 1, MAX_RIPE as usize, 0]);
}

#[test]
fn an_abandoned_homestead_keeps_its_tiles_and_what_was_ripe_but_yields_no_more() {
    let mut island = homestead();
    let mill = raise(&mut island, "windmill");
    let (surface, tile) = ("cobbles".parse().ok(), Tile::under(Spot::CENTRE));
    island.act(ADA, Action::Pave { surface, tiles: vec![tile] }).unwrap();
    island.wait(8 * HOUR);
    island.act(ADA, Action::Abandon {}).unwrap();
    island.wait(1000 * HOUR);
    let harvests = [BOB, ADA, BOB].map(|player| island.act(player, Action::Harvest { building: mill }).map(drop));
    assert_eq!(harvests, [Ok(()), Ok(()), Err(Breach::NotRipe)]);
    assert!(serde_json::to_string(&island.view).unwrap().contains("cobbles"));
}

#[test]
fn workshops_yield_only_at_home_are_few_and_go_twice_as_fast_under_the_beacon() {
    let mut common = Island::with(&[ADA]);
    let idle = raise(&mut common, "windmill");
    assert_eq!(common.view.crop(idle), None);
    assert_eq!(try_raising(&mut common, "garden"), Err(Breach::NoHomestead));

    let mut island = homestead();
    let mills: Vec<_> = (0..MAX_YIELDING).map(|_| raise(&mut island, "windmill")).collect();
    assert_eq!(try_raising(&mut island, "garden"), Err(Breach::TooManyYielding));
    island.wait(8 * HOUR);
    assert_eq!(harvest_all(&mut island, mills[0]), 2);
    raise(&mut island, "beacon");
    island.wait(4 * HOUR);
    harvest_all(&mut island, mills[0]);
    island.wait(8 * HOUR);
    assert_eq!(harvest_all(&mut island, mills[0]), 4);
}

#[test]
fn a_beacon_hastens_only_the_time_in_which_it_stands() {
    for is_abandoned in [false, true] {
        let mut island = homestead();
        let mill = raise(&mut island, "windmill");
        island.wait(15 * HOUR);
        if is_abandoned {
            island.act(ADA, Action::Abandon {}).unwrap();
        }
        let ripe_after = |island: &mut Island, ticks| {
            island.wait(ticks);
            island.view.ripe(mill, island.cell.tick())
        };
        let beacon = raise(&mut island, "beacon");
        assert_eq!(ripe_after(&mut island, 0), 3);
        assert_eq!(ripe_after(&mut island, HOUR), if is_abandoned { 3 } else { 4 });
        if !is_abandoned {
            island.act(ADA, Action::Remove { building: beacon }).unwrap();
            assert_eq!([0, 2 * HOUR, 2 * HOUR].map(|ticks| ripe_after(&mut island, ticks)), [4, 4, 5]);
        }
    }
}

#[test]
fn a_stall_sells_while_its_owner_is_away_and_only_at_the_price_that_the_buyer_named() {
    let mut island = homestead();
    let (stall, wood) = (raise(&mut island, "stall"), island.gather(ADA, "driftwood"));
    island.act(ADA, Action::Put { chest: stall, item: wood.id }).unwrap();
    let buy = |item: Item, price| Action::Buy { stall, item: item.id, price: kind(price) };
    assert_eq!(island.act(BOB, buy(wood, "floatstone")), Err(Breach::NotForSale));
    island.act(ADA, Action::Price { stall, price: Some(kind("floatstone")) }).unwrap();
    island.set_present(ADA, false);

    assert_eq!(island.act(BOB, buy(wood, "floatstone")), Err(Breach::MissingItems));
    let stones = island.gather_many(BOB, "floatstone", 2);
    assert_eq!(island.act(BOB, buy(wood, "amber")), Err(Breach::NotForSale));
    island.act(BOB, buy(wood, "floatstone")).unwrap();
    assert_eq!(island.satchel(BOB).items, [stones[1], wood]);
    assert_eq!(island.act(BOB, buy(stones[0], "floatstone")), Err(Breach::NotForSale));
    island.set_present(ADA, true);
    island.act(ADA, Action::Take { chest: stall, item: stones[0].id }).unwrap();
}

#[test]
fn only_land_can_be_paved_and_all_of_it_is_a_few_kilobytes() {
    let mut island = homestead();
    let (bare, surface) = (wire::encode(&island.view).len(), Surface::all().next());
    let laid = (0..=4200).filter(|tile| island.act(ADA, Action::Pave { surface, tiles: vec![Tile(*tile)] }).is_ok());
    assert!((1700..2000).contains(&laid.count()));
    assert!(wire::encode(&island.view).len() < bare + 6000);
}

#[test]
fn a_workshop_works_through_what_is_put_in_it_and_saves_up_no_idle_time() {
    let mut island = homestead();
    let mill = raise(&mut island, "sawmill");
    let every = u64::from(island.view.building(mill).unwrap().design.info().every.unwrap());
    let feed = |island: &mut Island, what, count| {
        island.bestow(ADA, &vec![what; count]);
        let items = island.satchel(ADA).items.into_iter().filter(|item| item.kind == kind(what));
        items.map(|item| island.act(ADA, Action::Put { chest: mill, item: item.id })).last().unwrap().map(drop)
    };
    assert_eq!(feed(&mut island, "amber", 1), Err(Breach::NotWanted));
    island.wait(10 * HOUR);
    feed(&mut island, "driftwood", 8).unwrap();
    island.wait(3 * every - 1);
    assert_eq!(harvest_all(&mut island, mill), 2);
    island.wait(10 * HOUR);
    // The six that are done stay done, and the two new ones take their time.
    feed(&mut island, "driftwood", 2).unwrap();
    let harvests = [every - 1, 1, every, HOUR].map(|ticks| {
        island.wait(ticks);
        harvest_all(&mut island, mill)
    });
    assert_eq!((harvests, island.satchel(ADA).count(kind("plank"))), ([6, 1, 1, 0], 10));
}

#[test]
fn takings_are_what_was_paid_and_are_not_for_sale_at_any_price() {
    for rules in [18, 19] {
        let mut island = under(rules, homestead);
        let stall = raise(&mut island, "stall");
        let (stone, plank) = (island.gather_many(ADA, "floatstone", 1)[0], kind("plank"));
        island.act(ADA, Action::Put { chest: stall, item: stone.id }).unwrap();
        island.act(ADA, Action::Price { stall, price: Some(stone.kind) }).unwrap();
        assert_eq!(island.view.takings, []);
        island.act(ADA, Action::Price { stall, price: Some(plank) }).unwrap();
        island.welcome(CYD);
        island.bestow(CYD, &["plank"]);
        island.act(CYD, Action::Buy { stall, item: stone.id, price: plank }).unwrap();
        island.change(|cell, out| cell.upgrade(out));

        let item = island.view.building(stall).unwrap().items[0].id;
        for price in [None, Some(stone.kind)] {
            island.act(ADA, Action::Price { stall, price }).unwrap();
        }
        let buy_back = Action::Buy { stall, item, price: stone.kind };
        assert_eq!(island.act(CYD, buy_back.clone()).err(), Some(Breach::NotForSale));
        island.act(ADA, Action::Take { chest: stall, item }).unwrap();
        island.act(ADA, Action::Put { chest: stall, item }).unwrap();
        island.act(CYD, buy_back).unwrap();
    }
}

#[test]
fn stock_of_the_prices_own_kind_is_sold_once_like_any_other() {
    let mut island = homestead();
    let stall = raise(&mut island, "stall");
    let stone = island.gather_many(ADA, "floatstone", 1)[0];
    island.act(ADA, Action::Put { chest: stall, item: stone.id }).unwrap();
    island.act(ADA, Action::Price { stall, price: Some(stone.kind) }).unwrap();
    island.welcome(CYD);
    island.bestow(CYD, &["floatstone"]);
    island.act(CYD, Action::Buy { stall, item: stone.id, price: stone.kind }).unwrap();
    let paid = island.view.takings[0];
    assert_eq!(island.act(CYD, Action::Buy { stall, item: paid, price: stone.kind }).err(), Some(Breach::NotForSale));
}
