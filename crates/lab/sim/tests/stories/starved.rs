//! Peers whose processors have time for only so many datagrams.

use driftmoor_sim::Sim;
use rules::Action;
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

/// The share of the players who have a line saved, of one each in eight seconds.
fn share_saved(sim: &mut Sim) -> f32 {
    let (players, mut said) = (sim.all_but(&[]), Vec::new());
    for &player in &players {
        said.extend(sim.is_in_play(player).then(|| (player, sim.send(player, Action::Say { text: "hi".into() }))));
        sim.run_for(secs(8) / players.len() as u32);
    }
    sim.run_for(secs(2));
    said.retain(|&(player, id)| sim.outcome(player, id).is_some_and(is_saved));
    said.len() as f32 / players.len() as f32
}

#[test]
fn a_crowd_does_not_bury_a_coordinator_that_is_short_of_processor_time_in_probes() {
    let players = "players.actions_per_s = 0.5\nplayers.mix = { walk = 0.5, say = 0.5 }";
    let mut sim = Sim::story(&format!("peers.online = 60\nworld.cells_per_peer = 0.5\n{players}"));
    for player in sim.peers() {
        sim.send(player, Action::Sail { cell: CellId(3) });
        sim.run_for(secs(1) / 8);
    }
    sim.run_for(secs(10));
    // A seventh of what the coordinator has been using.
    sim.peers().for_each(|peer| sim.starve(peer, 500));
    sim.run_for(secs(20));
    let shares = [(); 3].map(|()| share_saved(&mut sim));
    println!("{shares:?}");
    assert!(shares.iter().all(|&share| share > 0.85), "only {shares:?} were saved");
    sim.peers().for_each(|peer| sim.starve(peer, u32::MAX));
    sim.assert_promises_kept();
}
