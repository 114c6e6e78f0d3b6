//! A parent adopts no child that cannot run, since that would never be born anew.

use std::time::Duration;

use super::*;
use crate::small_worlds::until_every_group_has;

/// Twelve friends say goodbye in turn, so Ann is the only voter of the cells that were born since her backup. She accepts
/// the loss, and the others return with their copies, one in each `gap`.
fn frozen_when_friends_return(gap: Duration) -> Vec<CellId> {
    let mut sim = circle_of(12, 60);
    let friends = sim.all_but(&[ANN]);
    let everybody = [&friends[..], &[ANN]].concat();
    let lost = Vec::from_iter((0..60).map(CellId).filter(|&cell| sim.voters(cell).is_empty()).take(10));
    leave_in_turn(&mut sim, &everybody);
    sim.back_up(ANN);
    everybody.iter().for_each(|&peer| sim.restart(peer));
    sim.gets_through(30, ANN);
    sim.run_for(secs(30));
    lost.iter().for_each(|&cell| _ = sim.audit_of(ANN, cell));
    until_every_group_has(&mut sim, 9);
    leave_in_turn(&mut sim, &everybody);
    put_back(&mut sim, &[ANN]);
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(20, ANN);
    for &friend in &friends {
        sim.forget_what_was_seen(friend);
        sim.restart(friend);
        sim.run_for(gap);
    }
    sim.run_for(secs(40));
    let answers = |sim: &mut Sim, cell| {
        (0..5).any(|_| matches!(sim.ask(ANN, |tag| api::Request::Audit { tag, cell }), api::Reply::Audit { .. }))
    };
    lost.into_iter().filter(|&cell| !answers(&mut sim, cell)).collect()
}

#[test]
fn a_child_whose_only_voter_was_the_lost_folder_is_born_anew_however_the_friends_return() {
    let frozen = [0, 500, 1500, 3000, 8000].map(|ms| (ms, frozen_when_friends_return(Duration::from_millis(ms))));
    assert!(frozen.iter().all(|(_, cells)| cells.is_empty()), "by milliseconds between friends: {frozen:?}");
}
