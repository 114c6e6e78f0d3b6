//! What a partial loss has left in two places, in a new world and when an avatar meets its copy.

use peer::backup::NewWorld;
use rules::{Ledger, Place};

use super::played_since::survey;
use super::*;

/// Ann sails off with an item and parts with it. Her departure is given up, and she plays the copy that still has it.
/// Returns the world that is made of that one, and the item's places in it.
fn refound_after(parting: impl Fn(ItemId) -> Action, is_source_first: bool) -> (NewWorld, Vec<Place>) {
    let (mut sim, _, [first, second, _]) = two_friends(ANN);
    let (from, to) = if is_source_first { (first, second) } else { (second, first) };
    sail(&mut sim, ANN, from);
    sim.saves(ANN, Action::Gather { node: None });
    let item = sim.look(ANN).satchel.items[0].id;
    back_up_in_turn(&mut sim);
    sail(&mut sim, ANN, to);
    sim.saves(ANN, parting(item));
    go_back(&mut sim, &[from]);
    sim.gets_through(40, ANN);
    assert!(sim.look(ANN).satchel.get(item).is_some(), "the scene is not set");
    let new = survey(&mut sim).refound(sim.population().world().succeeded_by([2; 32]), |_| true);
    let places = Vec::from_iter((0..CELLS).map(CellId).flat_map(|cell| {
        let ledger: Ledger = wire::decode(&new.audit(cell).unwrap().ledger).unwrap();
        ledger.items.into_iter().filter(move |(it, _)| it.id == item).map(|(_, place)| place)
    }));
    (new, places)
}

#[test]
fn a_new_world_has_an_item_once() {
    for is_source_first in [true, false] {
        let (new, places) = refound_after(|item| Action::Drop { item }, is_source_first);
        assert!(matches!(places[..], [Place::Avatar(_)]), "it is in {places:?}");
        assert_eq!(new.losses.doubled_items, 1);
    }
}

#[test]
#[should_panic(expected = "known issue 273: it is there beside the cairn")]
fn and_not_beside_what_was_made_of_it() {
    let cairn = |_| Action::Build { design: "cairn".parse().unwrap(), at: None, inscription: Default::default() };
    let (new, places) = refound_after(cairn, true);
    assert!(new.follows_a_loss, "the report would not warn of it");
    assert_eq!(places, [], "known issue 273: it is there beside the cairn");
}

/// He has two copies, and does `before` ahead of the backup and `since` in the one that he plays. Returns his claim and name once they have met.
fn meet_his_copy(before: &[Action], since: &[Action]) -> (Option<CellId>, String) {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    sail(&mut sim, BO, to);
    before.iter().for_each(|action| sim.saves(BO, action.clone()));
    lose(&mut sim, BO, &[from, to], &[from]);
    sim.gets_through(40, BO);
    assert_eq!(cells_with(&mut sim, BO), [from, to]);
    since.iter().for_each(|action| sim.saves(BO, action.clone()));
    sail(&mut sim, BO, from);
    claim_and_name(&mut sim, BO)
}

fn claim_and_name(sim: &mut Sim, player: PeerNo) -> (Option<CellId>, String) {
    let (id, scene) = (sim.id(player), sim.look(player));
    let (_, figure) = scene.view.figures().find(|(_, it)| it.player == id).unwrap();
    (scene.satchel.home, figure.name.clone())
}

#[test]
fn meeting_his_copy_does_not_undo_a_rename() {
    assert_eq!(meet_his_copy(&[], &[Action::Rename { name: "Boreas".into() }]).1, "Boreas");
}

#[test]
fn nor_an_abandon() {
    let (claim, _) = meet_his_copy(&[Action::Claim { title: "Haven".into() }], &[Action::Abandon {}]);
    assert_eq!(claim, None);
}

#[test]
fn a_claim_that_its_island_has_given_up_does_not_stand_in_the_way_of_another() {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    sail(&mut sim, BO, from);
    back_up_in_turn(&mut sim);
    sim.saves(BO, Action::Claim { title: "Haven".into() });
    sail(&mut sim, BO, to);
    go_back(&mut sim, &[from]);
    sim.gets_through(40, BO);
    assert_eq!((sim.cell_of(BO), sim.look(BO).satchel.home), (Some(to), Some(from)), "the scene is not set");
    sail(&mut sim, BO, from);
    sail(&mut sim, BO, to);
    sim.saves(BO, Action::Claim { title: "Another".into() });
}

/// Ann is put in the copy of her backup, and sails to the one that had gone on.
fn meet_her_later_copy() -> (Option<CellId>, String) {
    let (mut sim, _, [from, to, _]) = two_friends(ANN);
    sail(&mut sim, ANN, from);
    back_up_in_turn(&mut sim);
    sail(&mut sim, ANN, to);
    sim.saves(ANN, Action::Claim { title: "Haven".into() });
    sim.saves(ANN, Action::Rename { name: "Aura".into() });
    go_back(&mut sim, &[from]);
    sim.gets_through(40, ANN);
    assert_eq!(sim.cell_of(ANN), Some(from), "the scene is not set");
    sail(&mut sim, ANN, to);
    claim_and_name(&mut sim, ANN)
}

#[test]
fn an_older_copy_that_arrives_keeps_the_claim_of_the_later() {
    assert!(meet_her_later_copy().0.is_some());
}

#[test]
fn and_its_name() {
    assert_eq!(meet_her_later_copy().1, "Aura");
}
