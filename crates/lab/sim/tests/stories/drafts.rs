//! Events that go ahead of their commit, in cells of many players. Each story loses the coordinator's committed batches.

use std::time::Duration;

use api::Reply;
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use wire::CellId;

use crate::short_cuts::is;
use crate::telling::{Telling, secs};

const CELL: CellId = CellId(0);

fn one_cell(players: usize) -> Sim {
    let world = "world.cells_per_peer = 0.000001\nworld.cell_kb = 0\nnetwork.loss = 0.0";
    let mut sim = Sim::story(&format!("peers.online = {players}\n{world}"));
    sim.run_for(secs(70));
    // The voters dial at their first receipts.
    for _ in 0..10 {
        sim.saves(PeerNo(0), Action::Say { text: "hello".into() });
        sim.run_for(Duration::from_millis(200));
    }
    sim
}

/// How many players but the coordinator's own see the next action, if only so many followers get its entry.
fn seeing_without_a_batch(sim: &mut Sim, followers: usize) -> usize {
    let coordinator = sim.coordinator(CELL).unwrap();
    let deaf = Vec::from_iter(sim.voters(CELL).into_iter().filter(|it| *it != coordinator).skip(followers));
    sim.intercept(move |_, from, to, packet| {
        let is_lost = is(packet, "FeedTalk Batch") || deaf.contains(&to) && is(packet, "Message Group");
        if from == coordinator && is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    let since = sim.now();
    sim.send(PeerNo(0), Action::Say { text: "again".into() });
    sim.run_for(Duration::from_millis(400));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    let is_action =
        |it: &Reply| matches!(it, Reply::Events { events, .. } if events.iter().any(|it| it.action.is_some()));
    sim.all_but(&[coordinator]).into_iter().filter(|&player| sim.was_told(player, since, is_action)).count()
}

#[test]
fn twenty_players_see_an_action_once_a_majority_has_sent_them_receipts() {
    let mut sim = one_cell(20);
    assert_eq!(seeing_without_a_batch(&mut sim, 8), 19);
    sim.run_for(secs(1));
    assert_eq!(seeing_without_a_batch(&mut sim, 3), 0);
    sim.assert_promises_kept();
}

#[test]
fn a_crowds_relays_pass_an_action_on_once_a_majority_has_sent_them_receipts() {
    let mut sim = one_cell(140);
    let coordinator = sim.coordinator(CELL).unwrap();
    let relayed: usize = sim.all_but(&[coordinator]).into_iter().map(|peer| sim.status(peer).feeding as usize).sum();
    assert!(relayed > 50, "only {relayed} hang from relays");
    assert!(seeing_without_a_batch(&mut sim, 8) > relayed);
    sim.run_for(secs(1));
    assert_eq!(seeing_without_a_batch(&mut sim, 3), 0);
    sim.assert_promises_kept();
}
