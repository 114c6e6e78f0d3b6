//! Things changing hands.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;

use crate::island::*;

/// Ada has driftwood and Bob has floatstone.
fn market() -> (Island, Item, Item) {
    let mut island = Island::with(&[ADA, BOB, CYD]);
    let (wood, stone) = (island.gather(ADA, "driftwood"), island.gather(BOB, "floatstone"));
    (island, wood, stone)
}

#[test]
fn a_trade_swaps_both_sides_at_once_and_only_once() {
    let (mut island, wood, stone) = market();
    let accept = island.offer(ADA, None, wood, "floatstone");
    assert_eq!(island.act(CYD, accept.clone()), Err(Breach::MissingItems));
    assert_eq!(island.act(ADA, accept.clone()), Err(Breach::NotYourOffer));
    island.act(BOB, accept.clone()).unwrap();
    assert_eq!((island.satchel(ADA).items, island.satchel(BOB).items), (vec![stone], vec![wood]));
    island.gather(BOB, "floatstone");
    assert_eq!(island.act(BOB, accept), Err(Breach::NoSuchOffer));
}

#[test]
fn an_offer_to_one_player_is_no_use_to_another_even_in_the_same_slot() {
    let (mut island, wood, _) = market();
    let accept = island.offer(ADA, Some(CYD), wood, "floatstone");
    assert_eq!(island.act(BOB, accept.clone()), Err(Breach::NotYourOffer));
    let slot = island.view.slot_of(CYD);
    let stranger = wire::PeerId([9; 32]);
    island.set_present(CYD, false);
    island.welcome(stranger);
    island.gather(stranger, "floatstone");
    assert_eq!((island.view.slot_of(stranger), island.act(stranger, accept)), (slot, Err(Breach::NoSuchOffer)));
}

#[test]
fn an_offer_ends_when_it_lapses_is_cancelled_or_replaced_or_loses_its_item_or_its_maker() {
    let endings: [fn(&mut Island, Item); 5] = [
        |island, _| island.wait(OFFER_TICKS),
        |island, _| {
            let offer = island.view.offer(Slot(0), island.cell.tick()).unwrap().id;
            assert_eq!(island.act(BOB, Action::Cancel { offer }), Err(Breach::NoSuchOffer));
            island.act(ADA, Action::Cancel { offer }).unwrap();
        },
        |island, wood| drop(island.offer(ADA, None, wood, "floatstone")),
        |island, _| drop(island.act(ADA, build("cairn")).unwrap()),
        |island, _| island.send(ADA, &mut Island::at(7)),
    ];
    for end in endings {
        let (mut island, wood, _) = market();
        let accept = island.offer(ADA, Some(BOB), wood, "floatstone");
        end(&mut island, wood);
        assert_eq!(island.act(BOB, accept), Err(Breach::NoSuchOffer));
    }
}

#[test]
fn an_item_cannot_be_offered_twice_over_or_by_one_who_lacks_it() {
    let (mut island, wood, stone) = market();
    let mut offer = |give: &[Item], to| {
        island.act(ADA, Action::Offer { to, give: give.iter().map(|item| item.id).collect(), want: vec![] })
    };
    assert_eq!(offer(&[wood, wood], None), Err(Breach::BadOffer));
    assert_eq!(offer(&[], None), Err(Breach::BadOffer));
    assert_eq!(offer(&[stone], None), Err(Breach::NotCarried));
    assert_eq!(offer(&[wood], Some(ADA)), Err(Breach::NoSuchPartner));
}

#[test]
fn a_trade_overfills_neither_satchel() {
    let (mut island, _, stone) = market();
    island.gather_many(ADA, "driftwood", MAX_CARRIED - 1);
    let plea = Action::Offer { to: None, give: vec![], want: vec![stone.kind] };
    let gift = Action::Offer { to: None, give: vec![stone.id], want: vec![] };
    for (by, offer, taker, breach) in [(ADA, plea, BOB, Breach::PartnerFull), (BOB, gift, ADA, Breach::SatchelFull)] {
        let Ok(Event::Offered { who, offer, .. }) = island.act(by, offer) else { panic!() };
        assert_eq!(island.act(taker, Action::Accept { from: who, offer }), Err(breach));
    }
}

#[test]
fn of_two_who_reach_for_one_item_the_first_has_it() {
    let (mut island, wood, stone) = market();
    let chest = island.build_chest(CYD).unwrap();
    island.act(ADA, Action::Drop { item: wood.id }).unwrap();
    island.act(BOB, Action::Put { chest, item: stone.id }).unwrap();
    for reach in [Action::PickUp { item: wood.id }, Action::Take { chest, item: stone.id }] {
        island.act(CYD, reach.clone()).unwrap();
        assert_eq!(island.act(ADA, reach), Err(Breach::Gone));
    }
    assert_eq!(island.satchel(CYD).items, [wood, stone]);
}

#[test]
fn a_chest_fills_up_but_crowded_ground_loses_its_oldest_item() {
    let mut island = Island::with(&[ADA]);
    let chest = island.build_chest(ADA).unwrap();
    let items = island.gather_many(ADA, "floatstone", 12 + MAX_LITTER + 1);
    let (stored, dropped) = items.split_at(12);
    for item in stored {
        island.act(ADA, Action::Put { chest, item: item.id }).unwrap();
    }
    assert_eq!(island.act(ADA, Action::Put { chest, item: dropped[0].id }), Err(Breach::ChestFull));
    for item in dropped {
        island.act(ADA, Action::Drop { item: item.id }).unwrap();
    }
    assert!(island.view.ground.iter().map(|litter| &litter.item).eq(&dropped[1..]));
}
