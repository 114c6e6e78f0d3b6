//! A player on a fast network acts as soon as a sail is saved, and sails straight back.

use std::time::Duration;

use api::Reply;
use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

const PROMPT: Duration = Duration::from_millis(300);

/// Four friends in one home, whose disks differ.
fn one_network(seed: u64) -> Sim {
    let mut sim = Sim::story(&format!(
        "seed = {seed}\npeers.online = 4\npeers.uplink_mbit = [[1.0, 1000]]\npeers.fsync_ms = [[0.5, 1], [0.5, 8]]\n\
         network.last_mile_ms = [0.1, 0.5]\nnetwork.jitter_ms = 1\nnetwork.loss = 0\n\
         network.regions = [{{ name = 'home', share = 1.0, x_ms = 0, y_ms = 0, radius_ms = 0.1 }}]\n\
         world.cells_per_peer = 1\nworld.cell_kb = 1\nworld.view_kb = 0"
    ));
    sim.run_for(secs(25));
    sim
}

/// Returns the instant that it is saved.
#[track_caller]
fn time_to_save(sim: &mut Sim, player: PeerNo, action: Action) -> Duration {
    let (began, id) = (sim.now(), sim.send(player, action));
    while sim.outcome(player, id).is_none() {
        sim.run_for(Duration::from_micros(200));
    }
    assert!(sim.outcome(player, id).is_some_and(is_saved), "{:?}", sim.outcome(player, id));
    sim.now() - began
}

pub fn go_to_the_root(sim: &mut Sim, player: PeerNo) {
    if sim.cell_of(player) != Some(CellId(0)) {
        sim.travel(player, CellId(0));
    }
}

fn hello() -> Action {
    Action::Say { text: "hello".into() }
}

#[test]
fn the_first_action_after_a_sail_is_prompt() {
    let mut late = Vec::new();
    for mut sim in (1..=3).map(one_network) {
        for player in sim.all_but(&[]) {
            go_to_the_root(&mut sim, player);
            for trip in 1..=6 {
                sim.run_for(secs(3));
                time_to_save(&mut sim, player, Action::Sail { cell: CellId(trip % 2) });
                late.extend(Some(time_to_save(&mut sim, player, hello())).filter(|&it| it > PROMPT));
            }
        }
        sim.assert_promises_kept();
    }
    assert_eq!(late, []);
}

#[test]
fn a_sail_straight_back_loses_neither_the_view_nor_an_outcome() {
    let mut slow = Vec::new();
    for mut sim in (1..=3).map(one_network) {
        for player in sim.all_but(&[]) {
            sim.listen_to(player);
            go_to_the_root(&mut sim, player);
            for pause in [0, 2, 10, 50, 200, 600].map(Duration::from_millis) {
                sim.run_for(secs(3));
                time_to_save(&mut sim, player, Action::Sail { cell: CellId(1) });
                sim.run_for(pause);
                let took = time_to_save(&mut sim, player, Action::Sail { cell: CellId(0) });
                let (landed, said) = (sim.now(), [(); 3].map(|()| sim.send(player, Action::Gather { node: None })));
                sim.run_for(PROMPT);
                let is_shown = sim.was_told(player, landed, |it| matches!(it, Reply::View { .. }));
                let is_answered = said.iter().all(|&id| sim.outcome(player, id).is_some());
                if took > PROMPT || !is_shown || !is_answered {
                    slow.push((player, pause, took, is_shown, is_answered));
                }
                sim.run_for(secs(11));
                assert!(said.iter().all(|&id| sim.outcome(player, id).is_some_and(|it| it != api::Outcome::Unknown)));
            }
        }
        sim.assert_promises_kept();
    }
    assert_eq!(slow, []);
}
