//! The checker can fail. Each story is told twice: it keeps every promise, and with its bug planted it is caught.
#![cfg(debug_assertions)]

use std::time::Duration;

use api::{Outcome, Request};
use driftmoor_sim::{Sim, Verdict};
use judge::Kind;
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{Bug, CellId, Planted};

/// Five voters, so that none is ever shed, and all their players in the only cell.
const ONE_CELL: &str = "peers.online = 5\nworld.cells_per_peer = 0.2";
const TWO_CELLS: &str = "peers.online = 5\nworld.cells_per_peer = 0.4";
const CELL: CellId = CellId(0);

fn seconds(n: u64) -> Duration {
    Duration::from_secs(n)
}

fn is_caught(bug: Bug, as_one_of: &[Kind], world: &str, story: fn(&mut Sim)) {
    let mut sound = Sim::story(world);
    story(&mut sound);
    sound.assert_promises_kept();

    let mut buggy = Sim::story_with(world, Planted::with(bug));
    story(&mut buggy);
    let report = buggy.conclude();
    assert!(report.violations().iter().any(|violation| as_one_of.contains(&violation.kind)), "{}", report.summary());
}

/// The coordinator first.
fn cast(sim: &mut Sim) -> [PeerNo; 5] {
    sim.run_for(seconds(10));
    let coordinator = sim.coordinator(CELL).unwrap();
    let mut peers: Vec<_> = sim.peers().collect();
    peers.sort_by_key(|peer| *peer != coordinator);
    peers.try_into().unwrap()
}

fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

fn say_until_saved(sim: &mut Sim, peer: PeerNo, text: &str) {
    assert!((0..10).any(|_| matches!(sim.say(peer, text), Outcome::Saved { .. })), "{peer} cannot save anything");
}

#[test]
fn acknowledging_before_a_majority_is_caught() {
    is_caught(Bug::AckBeforeMajority, &[Kind::MinorityWrite, Kind::LostAck], ONE_CELL, |sim| {
        let [coordinator, other, ..] = cast(sim);
        let cut = sim.partition(&[coordinator], Direction::Both);
        sim.run_for(Duration::from_millis(200));
        sim.send(coordinator, say("alone"));
        say_until_saved(sim, other, "meanwhile");
        sim.mend(cut);
    });
}

#[test]
fn skipping_the_fsync_is_caught() {
    is_caught(Bug::SkipFsync, &[Kind::LostAck, Kind::ForkedHistory], ONE_CELL, |sim| {
        let everyone = cast(sim);
        everyone.iter().for_each(|peer| sim.condition(*peer, |disk| disk.fsync = Duration::from_millis(400)));
        say_until_saved(sim, everyone[1], "before the power cut");
        for peer in everyone {
            sim.crash(peer, DiskFate::UnsyncedLost);
            sim.condition(peer, |_| {});
        }
        everyone.iter().for_each(|peer| sim.restart(*peer));
        sim.run_for(seconds(10));
        say_until_saved(sim, everyone[2], "after it");
    });
}

/// The others elect a successor and go on, while the coordinator hears nothing and hardly feels time pass.
fn depose_unawares(sim: &mut Sim) -> (PeerNo, PeerNo) {
    let [deposed, other, ..] = cast(sim);
    sim.condition(deposed, |clock| clock.clock_rate = 0.001);
    sim.intercept(move |_, from, to, _| if [from, to].contains(&deposed) { Verdict::Drop } else { Verdict::Pass });
    say_until_saved(sim, other, "under new rule");
    (deposed, sim.coordinator(CELL).unwrap())
}

fn restore(sim: &mut Sim, deposed: PeerNo) {
    sim.run_for(seconds(1));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.condition(deposed, |_| {});
}

#[test]
fn accepting_a_deposed_coordinator_is_caught() {
    is_caught(Bug::AcceptDeposedCoordinator, &[Kind::ForkedHistory, Kind::LostAck], ONE_CELL, |sim| {
        let (deposed, successor) = depose_unawares(sim);
        sim.intercept(
            move |_, from, to, _| if (from, to) == (successor, deposed) { Verdict::Drop } else { Verdict::Pass },
        );
        sim.send(deposed, say("under the old rule"));
        restore(sim, deposed);
    });
}

#[test]
fn serving_a_lagging_view_is_caught() {
    is_caught(Bug::ServeLaggingView, &[Kind::UnmarkedStale], ONE_CELL, |sim| {
        let (deposed, _) = depose_unawares(sim);
        sim.request(deposed, Request::Look { tag: 1000 });
        restore(sim, deposed);
    });
}

/// Three voters save a line. One of them forgets it and joins the two who never knew, while the others are down.
fn change_sides(sim: &mut Sim, disk: DiskFate) {
    let [coordinator, witness, forgetful, left, behind] = cast(sim);
    let cut = sim.partition(&[left, behind], Direction::Both);
    sim.back_up(forgetful);
    say_until_saved(sim, coordinator, "the first history");
    sim.crash(forgetful, disk);
    sim.crash(coordinator, DiskFate::Kept);
    sim.crash(witness, DiskFate::Kept);
    sim.mend(cut);
    sim.restart(forgetful);
    sim.run_for(seconds(20));
    sim.say(left, "a second history");
    sim.restart(coordinator);
    sim.restart(witness);
}

#[test]
fn voting_from_an_empty_disk_is_caught() {
    let kinds = [Kind::ForkedHistory, Kind::LostAck, Kind::MinorityWrite];
    is_caught(Bug::VoteFromEmptyDisk, &kinds, ONE_CELL, |sim| change_sides(sim, DiskFate::Empty));
}

#[test]
fn trusting_an_old_disk_is_caught() {
    is_caught(Bug::TrustOldDisk, &[Kind::ForkedHistory, Kind::LostAck], ONE_CELL, |sim| {
        change_sides(sim, DiskFate::Old)
    });
}

fn cross(sim: &mut Sim, peer: PeerNo) {
    let cell = CellId(1 - sim.cell_of(peer).unwrap().0);
    sim.send(peer, Action::Sail { cell });
    assert!(sim.run_until(seconds(30), |sim| sim.cell_of(peer) == Some(cell)));
}

#[test]
fn aborting_a_transfer_after_it_departed_is_caught() {
    is_caught(Bug::AbortAfterDeparture, &[Kind::Duplicated], TWO_CELLS, |sim| {
        for peer in sim.peers().flat_map(|peer| [peer; 4]) {
            sim.act(peer, Action::Gather { node: None });
            let cell = CellId(1 - sim.cell_of(peer).unwrap().0);
            sim.act(peer, Action::Sail { cell });
            sim.run_for(seconds(2));
        }
    });
}

#[test]
fn forgetting_recent_actions_at_a_border_is_caught() {
    is_caught(Bug::ForgetActionsAtBorder, &[Kind::Duplicated], TWO_CELLS, |sim| {
        let (peer, action) = (PeerNo(0), say("once"));
        let id = sim.send(peer, action.clone());
        sim.run_for(seconds(2));
        cross(sim, peer);
        sim.request(peer, Request::Act { id, action, retry: true });
    });
}
