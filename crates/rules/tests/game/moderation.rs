//! The limit on chat, and what a moderator can erase.

use driftmoor_rules::limits::{CHAT_BURST, CHAT_TICKS};
use driftmoor_rules::*;
use game::Game;
use wire::{CellId, Data, Hash, Tick, encode};

use crate::careless::deface;
use crate::island::*;

fn line() -> Action {
    Action::Say { text: "buy gold".into() }
}

#[test]
fn a_flood_of_chat_gets_a_few_lines_through_and_gains_nothing_by_leaving() {
    let (mut island, mut next) = (Island::earnest(6, &[ADA, BOB]), Island::earnest(7, &[]));
    let flood = |island: &mut Island| (0..100).filter(|_| island.act(ADA, line()).is_ok()).count() as u64;
    assert_eq!(flood(&mut island), CHAT_BURST);
    island.send(ADA, &mut next);
    next.send(ADA, &mut island);
    assert_eq!(island.act(ADA, line()), Err(Breach::TooTalkative));
    island.act(BOB, line()).unwrap();
    island.wait(2 * CHAT_TICKS);
    assert_eq!(flood(&mut island), 2);
    island.wait(100_000);
    assert_eq!(flood(&mut island), CHAT_BURST);
}

#[test]
fn a_log_of_rules_17_replays_without_the_limit_which_then_outlasts_a_checkpoint() {
    let (mut cell, out) = (Driftmoor.create(&in_earnest(), CellId(6)), &mut game::Effects::default());
    let avatar = &Driftmoor.avatar(ADA, "Ada");
    cell.arrive(game::Arrival { player: ADA, avatar, rules: 0, from: CellId(6), beside: None }, out).unwrap();
    for expected in [100, CHAT_BURST, 0] {
        assert_eq!((0..100).filter(|_| cell.act(ADA, &encode(&line()), out).is_ok()).count() as u64, expected);
        cell = Driftmoor.load(&cell.save()).unwrap();
        cell.upgrade(Tick(0), out);
    }
}

#[test]
fn what_is_erased_is_gone_from_the_cell_and_no_avatar_can_erase() {
    let mut island = Island::with(&[ADA]);
    deface(&mut island, ADA);
    island.welcome(BOB);
    island.act(BOB, line()).unwrap();
    let mural = Erasure::Mural { hash: island.view.mural.unwrap().hash };
    assert_eq!(island.act(BOB, Action::Erase { what: mural, old: Data::default() }), Err(Breach::NeedsModerator));
    assert_eq!(island.erase(Erasure::Mural { hash: Hash::of(b"an earlier one") }), Err(Breach::Gone));
    island.set_present(ADA, false);
    island.erase(Erasure::Name { player: ADA }).unwrap();
    assert!(!encode(&island.cell).windows(4).any(|it| it == b"Rude"));
    [mural, Erasure::Chat { player: ADA }].into_iter().for_each(|what| island.erase(what).unwrap());
    assert_eq!(Vec::from_iter(island.view.chat.iter().map(|it| it.player)), [Some(BOB)]);
    assert!(island.cell.chunks().eq(island.view.pages.clone()));
}

#[test]
fn an_entry_goes_from_a_sealed_or_an_open_page_and_the_others_stay() {
    let mut island = Island::with(&[ADA]);
    deface(&mut island, ADA);
    let entries = |page: Option<wire::ChunkRef>, player, tick| Erasure::Entries {
        page: page.map(|it| it.hash),
        player: Some(player),
        tick,
    };
    let first = island.view.pages[0];
    assert_eq!(island.erase(entries(Some(first), BOB, None)), Err(Breach::NoSuchEntry));
    let forged = Action::Erase { what: entries(Some(first), ADA, None), old: island.cell.open_page() };
    assert_eq!(island.change(|cell, out| cell.intervene(&forged, out)), Err(Breach::NoSuchEntry));

    island.erase(entries(Some(first), ADA, Some(Tick(2)))).unwrap();
    let second = island.view.pages[0];
    assert!(read_page(&island.chunks[&second]).unwrap().iter().map(|it| it.tick.0).eq([1, 3, 4]));
    [Some(second), None].into_iter().for_each(|page| island.erase(entries(page, ADA, None)).unwrap());
    assert!(island.view.pages.is_empty() && island.cell.open_page().0.is_empty());
}
