//! What a run records of how near its groups came to losing their majority.

use driftmoor_judge::{Life, Report};
use serde_json::{Value, json};

use crate::lab::*;

/// Every cell's group becomes this, as its last voter's disk shows.
fn regroup(lab: &mut Lab, index: u64, voters: std::ops::Range<u8>) {
    for cell in (0..CELLS).map(wire::CellId) {
        lab.holds(voters.end - 1, group(cell, index, voters.clone()), true);
    }
}

fn stay(report: &Report, voters: u64, alive: u64) -> Value {
    let mut stays = report.json()["exposure"]["stays"].as_array().unwrap().iter();
    let stay = stays.find(|stay| stay["voters"] == voters && stay["alive"] == alive).unwrap();
    json!([stay["cell_s"], stay["falls"], stay["blows"]])
}

#[test]
fn a_loss_is_timed_until_it_is_shed_and_until_its_seat_is_filled() {
    let mut lab = Lab::new();
    lab.life(9..11, Life::Started);
    lab.life([0], Life::Stopped);
    lab.wait(2000);
    regroup(&mut lab, 2, 1..9);
    lab.wait(4000);
    lab.life([1], Life::Leaving);
    lab.wait(100);
    regroup(&mut lab, 3, 2..9);
    lab.wait(1900);
    lab.life([1], Life::Stopped);
    regroup(&mut lab, 4, 2..10);
    lab.wait(14_000);
    regroup(&mut lab, 5, 2..11);
    let report = lab.finish();
    // One who says goodbye is never a dead voter, and the first recruit takes the first seat.
    assert_eq!(report.json()["exposure"]["losses"], json!([[null, 16.0, CELLS], [2.0, 8.0, CELLS]]));
    assert_eq!((report.figure("shed_s.count"), report.figure("shed_s.max")), (Some(4.0), Some(2.0)));
    assert_eq!((stay(&report, 9, 8), stay(&report, 7, 7)), (json!([8.0, 4, 1]), json!([7.6, 4, 1])));
    assert_eq!((report.figure("exposure.departures"), report.figure("exposure.unfilled")), (Some(2.0), Some(0.0)));
}

#[test]
fn near_misses_are_counted_and_the_wait_of_a_frozen_cell_is_not_taken_for_a_slow_repair() {
    let mut lab = Lab::new();
    lab.life(9..20, Life::Started);
    for peer in 0..5 {
        lab.wait(1000);
        lab.life([peer], Life::Stopped);
    }
    lab.wait(60_000);
    let report = lab.finish();
    let exposure = &report.json()["exposure"];
    assert_eq!(exposure["within_two"], json!({ "times": CELLS, "cell_s": 8.0 }));
    assert_eq!(exposure["within_one"], json!({ "times": CELLS, "cell_s": 4.0 }));
    assert_eq!((&exposure["freezes"], report.figure("shed_s.max")), (&json!(CELLS), Some(4.0)));
}
