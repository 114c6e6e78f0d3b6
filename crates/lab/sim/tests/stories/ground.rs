//! Ground that is changed in place, while its hosts fail.

use api::Outcome;
use rules::limits::{MAX_DABS, SETTLE_AT};
use rules::{Action, Brush, Spot};
use stage::scenario::DiskFate;

use crate::telling::{Telling, busy_world, secs};

#[test]
fn no_patch_is_lost_or_misnamed_while_players_reshape_it_and_one_coordinator_after_another_dies() {
    let mut sim = busy_world("peers.online = 16\nplayers.reshape = 0.6\nworld.cell_kb = 2000\nworld.cell_kb_sigma = 0");
    let (player, cell, _) = sim.guest();
    let before = sim.audit_of(player, cell).ledger.terrain;
    assert!(before.iter().map(|patch| patch.len).sum::<u32>() > 1_500_000);
    for round in 0..8 {
        // Where the players dig goes by their dice, so two patches in each round are dug for certain.
        for place in [2 * round, 2 * round + 1] {
            let [x, y] = [place % 4, place / 4].map(|step| 80 + 32 * step);
            let stroke = Action::Sculpt { brush: Brush::ALL[0], size: 4, spots: vec![Spot { x, y }; MAX_DABS] };
            (0..SETTLE_AT / MAX_DABS).for_each(|_| _ = sim.send(player, stroke.clone()));
        }
        sim.run_for(secs(15));
        let Some(coordinator) = sim.coordinator(cell).filter(|it| *it != player) else { continue };
        sim.crash(coordinator, DiskFate::UnsyncedLost);
        // Some stay away, so that new hosts copy ground that is being changed.
        if round % 2 == 0 {
            sim.run_for(secs(2));
            sim.restart(coordinator);
        }
    }
    sim.run_for(secs(30));
    let after = sim.audit_of(player, cell).ledger.terrain;
    assert!(after.iter().filter(|patch| !before.contains(patch)).count() >= 10);
    let is_behind = |reply: &api::Reply| {
        matches!(reply, api::Reply::Outcome { outcome: Outcome::AgainstRules { why: rules::Breach::Unsettled }, .. })
    };
    assert!(!sim.was_told(player, wire::Time(0), is_behind), "settling fell behind");
    sim.assert_promises_kept();
}
