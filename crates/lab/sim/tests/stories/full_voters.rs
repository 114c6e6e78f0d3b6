//! Voters at their `--max-disk` whom nobody can replace.

use api::{Outcome, Refusal};
use driftmoor_sim::Sim;
use peer::Limits;
use rules::Action;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Data};

use crate::small_worlds::{founded, world_of};
use crate::telling::{Telling, is_saved, secs};

const LITTLE_ROOM: Limits = Limits { disk: Some(100_000), upload_kbit: None };

#[test]
fn a_lone_voter_without_room_refuses_new_islands_and_plays_on_in_the_old() {
    let mut sim = founded(1, 200_000);
    let first = sim.cell_of(FOUNDER).unwrap();
    sim.limit(FOUNDER, LITTLE_ROOM);
    let mut sails = (1..600).map(|n| sim.act(FOUNDER, Action::Sail { cell: CellId(n * 7919 % 200_000) }));
    assert_eq!(sails.find(|it| !is_saved(*it)), Some(Outcome::Refused { why: Refusal::Overloaded }));
    assert!(is_saved(sim.say(FOUNDER, "still here")));
    sim.saves(FOUNDER, Action::Sail { cell: first });
}

#[test]
fn one_who_has_explored_widely_and_has_no_room_left_can_still_sail_home() {
    let mut sim = Sim::story("peers.online = 1\nworld.cells_per_peer = 2000\nworld.cell_kb = 0.1\nworld.view_kb = 0");
    let home = CellId((sim.cell_of(FOUNDER).unwrap().0 + 7) % 2000);
    sim.limit(FOUNDER, LITTLE_ROOM);
    sim.saves(FOUNDER, Action::Sail { cell: home });
}

#[test]
#[should_panic(expected = "known issue K46: the cell waits")]
fn a_cell_goes_on_with_a_needed_voter_that_is_far_behind_and_has_no_room() {
    let mut sim = world_of(3);
    let cell = sim.cell_of(FOUNDER).unwrap();
    let writer = sim.coordinator(cell).unwrap();
    let [full, third]: [PeerNo; 2] = sim.all_but(&[writer]).try_into().unwrap();
    if sim.cell_of(writer) != Some(cell) {
        sim.travel(writer, cell);
    }
    sim.limit(full, LITTLE_ROOM);
    for number in 0..80 {
        sim.saves(writer, Action::Write { data: Data(vec![number; 16_000].into()) });
    }
    sim.crash(third, DiskFate::Kept);
    sim.run_for(secs(30));
    assert!(is_saved(sim.say(writer, "anybody?")), "known issue K46: the cell waits");
}
