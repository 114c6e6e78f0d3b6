//! Scenarios that miss their lines, cut down to sixty peers and under a minute.

use driftmoor_sim::{Options, Sim};
use stage::{Overrides, Scenario, judging};

const WORLDWIDE: &str = include_str!("../../../../../scenarios/worldwide.toml");
const WORLD_FAIR: &str = include_str!("../../../../../scenarios/world-fair.toml");
const POOR_LINES: &str = include_str!("../../../../../scenarios/poor-lines.toml");
const SHARED_LINE: &str = include_str!("../../../../../scenarios/shared-line.toml");

const SMALL: &str = "warmup = '20s'\nduration = '30s'\nsettle = '10s'\npeers.online = 60\n\
                     world = { cells_per_peer = 0.5, cell_kb = 10 }";
const ABROAD: &str = "players.affinity = 0.0";
const CROWD: &str = "[[event]]\nat = '1s'\nkind = 'crowd'\nplayers = 50\nover = '5s'\nfor = '1m'\nactions_per_s = 1.5";

/// Events among the `keys` replace the scenario's own.
fn figure(scenario: &str, keys: &str, name: &str) -> f64 {
    let whole = Scenario::parse(scenario, Overrides::default()).unwrap();
    let scenario = whole.with(&format!("{SMALL}\n{keys}"), Overrides::default()).unwrap();
    let setup = judging::setup(&scenario, "story", judge::Mode::Sim, String::new());
    let mut sim = Sim::new(&scenario, setup, Options { model_quic: Some(true), ..Options::default() }).unwrap();
    sim.play(|_| {});
    let report = sim.finish().unwrap();
    let is_played = report.violations().is_empty() && report.figure("actions.saved") > Some(1000.0);
    assert!(is_played, "the scene is not set: {}", report.summary());
    report.figure(name).expect("the scene is not set")
}

#[test]
#[should_panic(expected = "known issue K74")]
fn players_on_other_continents_see_actions_within_300_ms() {
    let ms = figure(WORLDWIDE, ABROAD, "seen_ms.p99");
    assert!(ms <= 300.0, "known issue K74: {ms} ms");
}

#[test]
#[should_panic(expected = "known issue K74")]
fn half_of_their_crossings_take_350_ms_at_most() {
    let ms = figure(WORLDWIDE, ABROAD, "cross_ms.p50");
    assert!(ms <= 350.0, "known issue K74: {ms} ms");
}

#[test]
#[should_panic(expected = "known issue K75")]
fn a_crowd_from_three_continents_sees_actions_within_300_ms() {
    let ms = figure(WORLD_FAIR, &format!("{CROWD}\nhost_uplink_mbit = 2"), "crowd_seen_ms.p99");
    assert!(ms <= 300.0, "known issue K75: {ms} ms");
}

#[test]
#[should_panic(expected = "known issue K75")]
fn so_does_a_crowd_on_poor_lines() {
    let ms = figure(POOR_LINES, CROWD, "crowd_seen_ms.p99");
    assert!(ms <= 300.0, "known issue K75: {ms} ms");
}

#[test]
#[should_panic(expected = "known issue 734")]
fn so_does_a_crowd_on_shared_lines_while_nobody_uploads() {
    for seed in 1..=4 {
        let ms = figure(SHARED_LINE, &format!("seed = {seed}\n{CROWD}"), "bystander_seen_ms.p99");
        assert!(ms <= 300.0, "known issue 734: {ms} ms on seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue K76")]
fn so_does_a_crowd_in_whose_coordinators_home_somebody_uploads() {
    let upload =
        "[[event]]\nat = '15s'\nkind = 'upload'\nfor = '15s'\nwho = { of = 'coordinators', cell = 'crowd', count = 1 }";
    let ms = figure(SHARED_LINE, &format!("{CROWD}\n{upload}"), "bystander_seen_ms.p99");
    assert!(ms <= 300.0, "known issue K76: {ms} ms");
}
