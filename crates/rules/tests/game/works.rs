//! The Skyspire, and what can be seen from afar.

use driftmoor_rules::*;
use game::Game;
use wire::{CellId, PeerId, encode};

use crate::island::*;

#[test]
fn anybody_may_give_to_the_skyspire_and_once_it_is_finished_sailing_from_it_is_free() {
    let mut island = Island::earnest(hearth(&in_earnest()).0, &[ADA, BOB]);
    let building = island.view.buildings[0].id;
    island.bestow(ADA, &["amber"]);
    assert_eq!(island.act(ADA, Action::Give { building, kind: kind("amber") }), Err(Breach::NotWanted));
    assert_eq!(island.act(ADA, Action::Give { building, kind: kind("driftwood") }), Err(Breach::MissingItems));
    assert_eq!(island.act(ADA, build("skyspire")), Err(Breach::NotWanted));
    let (mut givers, mut given) = ([ADA, BOB].into_iter().cycle(), 0);
    while let Some((kind, wanted)) = { island.view.wants(building).next() } {
        assert_eq!(island.cell.fare(ADA, CellId(0)), 4);
        let giver = givers.next().unwrap();
        island.bestow(giver, &vec![kind.info().id.as_str(); wanted.min(30) + 1]);
        let Ok(Event::Gave { used, .. }) = island.act(giver, Action::Give { building, kind }) else { panic!() };
        given += used.len();
        island.satchel(giver).items.iter().for_each(|it| _ = island.act(giver, Action::Drop { item: it.id }));
    }
    let stages = &island.view.buildings[0].design.info().stages;
    assert_eq!(
        given,
        stages.iter().flat_map(|stage| &stage.wants).map(|(_, count)| usize::from(*count)).sum::<usize>()
    );
    assert!(island.cell.fare(ADA, CellId(0)) == 0 && island.view.from_afar().has_fair_winds());
}

#[test]
fn a_crowd_seen_from_afar_is_counted_in_full_and_takes_about_a_kilobyte() {
    let mut island = Island::earnest(6, &Vec::from_iter((0..200).map(|byte| PeerId([byte; 32]))));
    island.act(ADA, Action::Say { text: "Between ourselves".into() }).unwrap();
    let seen = island.view.from_afar();
    assert!(seen.present == 200 && seen.chat.is_empty() && encode(&seen).len() < 1100);
}

#[test]
fn the_skyspire_never_crumbles_whatever_rank_a_patch_gives_it() {
    let mut island = Island::earnest(hearth(&in_earnest()).0, &[ADA]);
    let text = Driftmoor.write_tables(&[]).replacen("rank = 9", "rank = 0", 1);
    let tables = Driftmoor.read_tables(&[], &text).unwrap().encoded;
    island.change(|cell, out| cell.set_catalog(wire::decode(&tables).unwrap(), out));
    for _ in 0..45 {
        island.bestow(ADA, &["plank"]);
        island.act(ADA, build("signpost")).unwrap();
    }
    assert_eq!((island.view.buildings.len(), island.view.buildings[0].design.info().shared), (40, true));
}
