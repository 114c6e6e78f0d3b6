//! Weeks among friends, with and without a machine that stays on.

use std::time::Duration;

use driftmoor_sim::{Options, Sim};
use judge::{Mode, Report};
use stage::scenario::DiskFate;
use stage::{Overrides, PeerNo, Scenario, judging};
use wire::CellId;

use crate::telling::secs;

const WEEK: &str = include_str!("../../../../../scenarios/own/week.toml");
/// The least time between two comings or goings.
const APART: Duration = Duration::from_millis(2500);

fn week(friends: u32, always_on: u32, seed: u64, keys: &str) -> Sim {
    let peers = friends + always_on;
    let keys = format!(
        "seed = {seed}\nduration = '21m'\npeers.online = {peers}\npeers.always_on = {always_on}\n\
         world.cells_per_peer = 1\nplayers.actions_per_s = 0.2\n{keys}"
    );
    let scenario = Scenario::parse(WEEK, Overrides::default()).unwrap().with(&keys, Overrides::default()).unwrap();
    let setup = judging::setup(&scenario, "week", Mode::Sim, String::new());
    Sim::new(&scenario, setup, Options::default()).unwrap()
}

#[track_caller]
fn play(mut sim: Sim, figures: &[(&str, f64)]) -> Report {
    sim.play(|_| {});
    let report = sim.finish().unwrap();
    let as_expected = figures.iter().all(|&(figure, value)| report.figure(figure) == Some(value));
    assert!(as_expected && report.violations().is_empty(), "{}", report.summary());
    report
}

#[test]
fn with_an_always_on_peer_every_visit_can_play_and_no_cell_ever_freezes() {
    for (friends, seed) in [2, 3, 5, 10].into_iter().flat_map(|friends| (1..=3).map(move |seed| (friends, seed))) {
        let expected = [("visits.played", 1.0), ("visits.within_5s", 1.0), ("frozen.cells_ever", 0.0)];
        for chunks in ["week.copies = false", ""] {
            play(week(friends, 1, seed, chunks), &expected);
        }
    }
}

#[test]
fn friends_who_were_dropped_from_many_groups_make_up_three_voters_before_anybody_else_comes_or_goes() {
    for seed in 1..=2 {
        let report = play(week(20, 1, seed, ""), &[("frozen.cells_ever", 0.0)]);
        assert!(report.figure("fragile_s.max").unwrap() <= APART.as_secs_f64(), "{}", report.summary());
    }
}

#[test]
fn without_one_a_visit_waits_only_while_its_voters_are_away() {
    for (friends, seed) in [2, 3, 5, 10].into_iter().flat_map(|friends| (1..=3).map(move |seed| (friends, seed))) {
        let expected = [("visits.kept_waiting", 0.0), ("frozen.cells_at_end", 0.0)];
        for addresses in [
            "week.moved = 0\nweek.rendezvous = false\nweek.copies = false",
            "week.moved = 0\nweek.rendezvous = false",
            "",
        ] {
            let report = play(week(friends, 0, seed, addresses), &expected);
            assert!(report.figure("frozen.cells_ever") > Some(0.0), "nobody ever had to wait");
        }
    }
}

#[test]
fn with_three_online_any_one_may_be_destroyed_the_always_on_peer_too() {
    for (seed, chunks) in (0..9).flat_map(|seed| [(seed, "week.copies = false"), (seed, "")]) {
        let mut sim = week(6, 1, seed, chunks);
        sim.run_for(secs(200));
        let online = |sim: &Sim| sim.peers().filter(|peer| sim.is_running(*peer)).collect::<Vec<_>>();
        let mut last_change = (sim.now(), Vec::new());
        let three_have_settled = sim.run_until(secs(1000), |sim| {
            if online(sim) != last_change.1 {
                last_change = (sim.now(), online(sim));
            }
            last_change.1.len() == 3 && sim.now() - last_change.0 >= APART
        });
        assert!(three_have_settled, "seed {seed} never has three online");
        let victim = online(&sim)[seed as usize % 3];
        sim.crash(victim, DiskFate::Empty);
        sim.run_for(secs(3));
        for cell in (0..sim.population().world().cells).map(CellId) {
            let coordinator: Option<PeerNo> = sim.coordinator(cell);
            let goes_on = coordinator.is_some_and(|it| it != victim) && !sim.voters(cell).contains(&victim);
            assert!(goes_on, "seed {seed}: cell {cell} still counts on {victim}");
        }
        assert!(sim.finish().unwrap().violations().is_empty());
    }
}
