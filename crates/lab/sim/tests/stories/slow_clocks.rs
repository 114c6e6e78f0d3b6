//! The stale mark is due within five true seconds, whatever the clocks say.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::Reply;
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

/// With a player without a seat, and its coordinator.
fn scene() -> (Sim, PeerNo, PeerNo) {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1");
    sim.run_for(secs(70));
    let coordinator = sim.coordinator(CellId(0)).unwrap();
    let player = sim.all_but(&sim.voters(CellId(0)))[0];
    (sim, player, coordinator)
}

fn is_marked(sim: &Sim, player: PeerNo) -> bool {
    let mark = |(_, reply): &(_, Reply)| if let Reply::Stale { why, .. } = reply { Some(*why) } else { None };
    sim.transcript(player).replies.iter().rev().find_map(mark).flatten().is_some()
}

/// `before` is given the player and its coordinator. Then all the voters crash.
fn is_marked_in_time(before: impl FnOnce(&mut Sim, PeerNo, PeerNo)) -> bool {
    let (mut sim, player, coordinator) = scene();
    let voters = sim.voters(CellId(0));
    before(&mut sim, player, coordinator);
    assert!(!is_marked(&sim, player), "the view is current while the cell works");
    voters.into_iter().for_each(|voter| sim.crash(voter, DiskFate::Kept));
    sim.run_for(secs(5));
    is_marked(&sim, player)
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

#[test]
#[should_panic(expected = "known issue K13: the mark is late")]
fn so_does_one_whose_clock_has_long_run_at_under_half_speed() {
    let is_in_time = |quarters| {
        is_marked_in_time(|sim, player, _| {
            sim.condition(player, |it| it.clock_rate = 0.3);
            sim.run_for(secs(quarters) / 4);
        })
    };
    assert!((120..168).step_by(3).all(is_in_time), "known issue K13: the mark is late");
}

/// The coordinator's clock runs at `rate`, and all that is sent to the player takes a quarter of a second longer each second.
/// Returns for how long the player is shown as current a view that lacks a saved line.
fn longest_shown_as_current(rate: f64) -> Duration {
    let (mut sim, player, coordinator) = scene();
    sim.condition(coordinator, |it| it.clock_rate = rate);
    let (began, held) = (sim.now(), Arc::new(Mutex::new(Vec::new())));
    let holding = held.clone();
    sim.intercept(move |now, from, to, packet| {
        if to != player {
            return Verdict::Pass;
        }
        holding.lock().unwrap().push((now + (now - began) / 4, from, packet.clone()));
        Verdict::Drop
    });
    let (mut lines, mut saved, mut longest) = (Vec::new(), Vec::new(), Duration::ZERO);
    while !is_marked(&sim, player) && sim.now() - began < secs(40) {
        if sim.now() - began >= secs(1) / 2 * lines.len() as u32 {
            lines.push(sim.send(coordinator, Action::Say { text: lines.len().to_string() }));
        }
        sim.run_for(Duration::from_millis(10));
        let now = sim.now();
        let mut due = Vec::from_iter(held.lock().unwrap().extract_if(.., |(at, ..)| *at <= now));
        due.sort_by_key(|&(at, from, _)| (at, from));
        due.into_iter().for_each(|(_, from, packet)| sim.inject(from, player, packet));
        let next = lines.get(saved.len()).and_then(|&id| sim.outcome(coordinator, id));
        saved.extend(next.is_some_and(is_saved).then_some(now));
        let last_shown =
            sim.sight(player).unwrap().view.chat.iter().last().and_then(|it| it.text.parse::<usize>().ok());
        let lacking = saved.get(last_shown.map_or(0, |number| number + 1));
        longest = longest.max(lacking.map_or(Duration::ZERO, |&at| now - at));
    }
    assert!(longest > secs(2), "the scene is not set: events were only {longest:?} late");
    longest
}

#[test]
#[should_panic(expected = "known issue K13: the mark is late")]
fn so_does_one_whose_events_fall_behind_as_fast_as_its_coordinators_clock_gains() {
    assert!(longest_shown_as_current(1.0) < secs(5), "the scene is not set");
    let longest = longest_shown_as_current(1.25);
    assert!(longest < secs(5), "known issue K13: the mark is late, and a view {longest:?} old has none");
}
