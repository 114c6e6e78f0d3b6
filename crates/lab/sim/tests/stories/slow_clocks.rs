//! The stale mark is due within five true seconds, whatever the clocks say.

use api::Reply;
use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

/// `before` is given a player without a seat, and its coordinator. Then all the voters crash.
fn is_marked_in_time(before: impl FnOnce(&mut Sim, PeerNo, PeerNo)) -> bool {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1");
    sim.run_for(secs(70));
    let (coordinator, voters) = (sim.coordinator(CellId(0)).unwrap(), sim.voters(CellId(0)));
    let player = sim.all_but(&voters)[0];
    before(&mut sim, player, coordinator);
    let is_marked = |sim: &Sim| {
        let mark = |(_, reply): &(_, Reply)| if let Reply::Stale { why, .. } = reply { Some(*why) } else { None };
        sim.transcript(player).replies.iter().rev().find_map(mark).flatten().is_some()
    };
    assert!(!is_marked(&sim), "the view is current while the cell works");
    voters.into_iter().for_each(|voter| sim.crash(voter, DiskFate::Kept));
    sim.run_for(secs(5));
    is_marked(&sim)
}

#[test]
fn a_player_whose_clock_has_been_slow_marks_its_view_in_time() {
    for (rate, quarters) in [0.5, 0.55, 0.7].into_iter().flat_map(|rate| (80..84).map(move |it| (rate, it))) {
        let is_in_time = is_marked_in_time(|sim, player, _| {
            sim.condition(player, |it| it.clock_rate = rate);
            sim.run_for(secs(quarters) / 4);
        });
        assert!(is_in_time, "at {rate}, after {quarters} quarters of a second");
    }
}

#[test]
#[should_panic(expected = "known issue K13: the mark is late")]
fn so_does_one_whose_clock_slows_just_as_the_cell_falls_silent() {
    let is_in_time = is_marked_in_time(|sim, player, _| sim.condition(player, |it| it.clock_rate = 0.3));
    assert!(is_in_time, "known issue K13: the mark is late");
}
