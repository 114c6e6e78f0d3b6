//! A cell that has gone back does not give out again the ids of items that have left it.

use super::*;

fn gather(sim: &mut Sim, player: PeerNo, cell: CellId) -> ItemId {
    sim.gets_through(40, player);
    sail(sim, player, cell);
    sim.saves(player, Action::Gather { node: None });
    sim.look(player).satchel.items.last().unwrap().id
}

/// Bo carries an item out of the lost end. Returns it, and the cell that has forgotten making it.
fn carry_one_out() -> (Sim, ItemId, CellId) {
    let (mut sim, _, [from, by, to]) = two_friends(BO);
    sail(&mut sim, BO, from);
    back_up_in_turn(&mut sim);
    let item = gather(&mut sim, BO, by);
    sail(&mut sim, BO, to);
    go_back(&mut sim, &[by]);
    (sim, item, by)
}

#[test]
fn two_items_do_not_share_an_id_after_a_partial_loss() {
    let (mut sim, old, cell) = carry_one_out();
    let new = gather(&mut sim, ANN, cell);
    assert_eq!(satchel(&mut sim), [old]);
    assert_ne!(new, old);
    assert!(new.serial < 1 << 53, "JSON would round it");
}

#[test]
fn picking_up_an_item_from_before_the_loss_destroys_none_from_after() {
    let (mut sim, old, cell) = carry_one_out();
    let new = gather(&mut sim, ANN, cell);
    sim.gets_through(40, BO);
    sail(&mut sim, BO, cell);
    sim.saves(BO, Action::Drop { item: old });
    sim.saves(ANN, Action::Drop { item: new });
    sim.saves(BO, Action::PickUp { item: old });
    sim.saves(BO, Action::PickUp { item: new });
    assert_eq!(satchel(&mut sim), [old, new]);
    sim.saves(BO, Action::Drop { item: old });
    assert_eq!(satchel(&mut sim), [new]);
}

#[test]
fn nor_does_a_second_loss_give_out_the_ids_of_the_first() {
    let (mut sim, old, cell) = carry_one_out();
    let first = gather(&mut sim, ANN, cell);
    go_back(&mut sim, &[cell]);
    let second = gather(&mut sim, ANN, cell);
    assert!(second != first && second != old, "{old}, {first}, {second}");
}
