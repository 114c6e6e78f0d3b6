//! After a partial loss, the copy that is played is not dated, or is not the only one that is.

use super::played_since::{among_friends, assert_plays_on, carried, gather, move_key, stall};
use super::*;

/// A sailor's home has given up his departure, and his peer hosts no cell that went back. He has gathered since.
fn unaware_of_a_loss() -> (Sim, PeerNo, (CellId, Vec<ItemId>)) {
    let mut sim = circle_of(40, 100);
    sim.run_for(secs(60));
    let late = Vec::from_iter((0..100).map(CellId).filter(|&cell| sim.voters(cell).is_empty()).take(6));
    late.iter().for_each(|&cell| sail(&mut sim, BO, cell));
    let sailor = sim.all_but(&[]).into_iter().min_by_key(|&it| sim.status(it).hosted.len()).unwrap();
    let home = home(&sim, sailor);
    sail(&mut sim, sailor, home);
    let owners = sim.voters(home);
    let shared = |cell: &CellId| sim.voters(*cell).iter().filter(|it| owners.contains(it)).count();
    let to = late.into_iter().min_by_key(shared).unwrap();
    owners.iter().for_each(|&peer| sim.back_up(peer));
    sail(&mut sim, sailor, to);
    sim.run_for(secs(5));
    sim.leave(sailor);
    owners.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    put_back(&mut sim, &owners);
    accept_and_search(&mut sim, &owners);
    sim.peers().for_each(|player| sim.forget_what_was_seen(player));
    sim.restart(sailor);
    let before = gather(&mut sim, sailor);
    let is_of_old = |it: &api::Hosted| it.epoch < wire::Epoch(1_000_000);
    let (coordinator, id) = (sim.coordinator(to).unwrap(), sim.id(sailor));
    let scene = [
        before.0 == to,
        sim.audit_of(coordinator, home).ledger.avatars.contains(&id),
        sim.status(sailor).hosted.iter().all(is_of_old),
        sim.status(coordinator).hosted.iter().filter(|it| it.cell == to).all(is_of_old),
    ];
    assert_eq!(scene, [true; 4], "the scene is not set");
    (sim, sailor, before)
}

#[test]
fn a_player_who_has_not_heard_of_the_loss_plays_on_after_a_stall() {
    let (mut sim, sailor, before) = unaware_of_a_loss();
    stall(&mut sim, sailor);
    assert_plays_on(&mut sim, sailor, &before);
    // His home has told him.
    move_key(&mut sim, sailor);
    assert_plays_on(&mut sim, sailor, &before);
}

#[test]
#[should_panic(expected = "known issue 260: he is in the old copy")]
fn so_he_does_if_his_cell_stalls_as_he_restarts() {
    let (mut sim, sailor, (cell, items)) = unaware_of_a_loss();
    sim.crash(sailor, DiskFate::Kept);
    let is_a_knock = move |from, it: &wire::Packet| from == sailor && peer::hostile::is_a_petition_to(&it.head, cell);
    sim.intercept(move |_, from, _, it| if is_a_knock(from, it) { Verdict::Drop } else { Verdict::Pass });
    sim.restart(sailor);
    sim.run_for(secs(12));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(10));
    sim.gets_through(40, sailor);
    assert_eq!(carried(&mut sim, sailor), items, "known issue 260: he is in the old copy");
}

#[test]
#[should_panic(expected = "known issue 260: he is in the old copy")]
fn so_he_does_if_his_key_is_moved() {
    let (mut sim, sailor, (_, items)) = unaware_of_a_loss();
    move_key(&mut sim, sailor);
    sim.gets_through(40, sailor);
    assert_eq!(carried(&mut sim, sailor), items, "known issue 260: he is in the old copy");
}

#[test]
#[should_panic(expected = "known issue 260: he is in the old copy")]
fn a_second_folder_that_remembers_the_other_copy_gets_the_played_one() {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    sail(&mut sim, BO, from);
    sim.back_up(BO);
    lose(&mut sim, BO, &[from, to], &[from]);
    among_friends(&mut sim, BO);
    let (cell, items) = gather(&mut sim, BO);
    assert_eq!(cell, to);
    sim.leave(BO);
    put_back(&mut sim, &[BO]);
    sim.gets_through(40, BO);
    assert_eq!(carried(&mut sim, BO), items, "known issue 260: he is in the old copy");
}

#[test]
#[should_panic(expected = "known issue 260: she is in the old copy")]
fn an_avatar_that_was_dated_with_a_false_era_is_not_swapped_after_a_true_loss() {
    let (mut sim, home, [from, by, to]) = two_friends(ANN);
    sim.tamper(ANN, |peer| peer.recall_a_false_era(home));
    sim.run_for(secs(5));
    lose(&mut sim, ANN, &[from, by, from, by, to], &[from]);
    among_friends(&mut sim, ANN);
    let (cell, items) = gather(&mut sim, ANN);
    assert_eq!(cell, from);
    move_key(&mut sim, ANN);
    sim.gets_through(40, ANN);
    assert_eq!(carried(&mut sim, ANN), items, "known issue 260: she is in the old copy");
}

#[test]
fn what_he_saved_is_his_again_when_he_sails_to_where_he_left_it() {
    let (mut sim, sailor, before) = unaware_of_a_loss();
    move_key(&mut sim, sailor);
    sim.gets_through(40, sailor);
    sail(&mut sim, sailor, before.0);
    assert_plays_on(&mut sim, sailor, &before);
}
