//! The stale mark is due within five true seconds, whatever the clocks say.

use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use api::Reply;
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::forgeries::is_of_kind;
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
fn so_does_one_whose_clock_has_long_run_at_under_half_speed() {
    for (rate, quarters) in (120..168).step_by(3).map(|it| (0.3, it)).chain((400..448).step_by(12).map(|it| (0.1, it)))
    {
        let is_in_time = is_marked_in_time(|sim, player, _| {
            sim.condition(player, |it| it.clock_rate = rate);
            sim.run_for(secs(quarters) / 4);
        });
        assert!(is_in_time, "at {rate}, after {quarters} quarters of a second");
    }
}

/// With a player who only watches a crowd. It has just asked its coordinator for the voters, and will not again for twenty seconds.
fn scene_behind_a_relay() -> (Sim, PeerNo, PeerNo) {
    let mut sim = Sim::story("peers.online = 70\npeers.uplink_mbit = [[1, 2]]\nworld.cells_per_peer = 0.01");
    sim.run_for(secs(50));
    let coordinator = sim.coordinator(CellId(0)).unwrap();
    let is_behind_a_relay =
        |it: &PeerNo| sim.peer(*it).unwrap().source_of(CellId(0)).is_some_and(|parent| parent != sim.id(coordinator));
    let mut watchers = Vec::from_iter(sim.all_but(&sim.voters(CellId(0))).into_iter().filter(is_behind_a_relay));
    // Neighbours in the overlay hear from each other anyway.
    let key = |peer| overlay::Key::of_peer(sim.id(peer));
    watchers.retain(|&it| key(it).distance(key(coordinator)).0 > u64::MAX / 2);
    let (answered, answers) = mpsc::channel();
    sim.intercept(move |_, from, to, packet| {
        if from == coordinator && watchers.contains(&to) && is_of_kind(packet, "RouteTalk Here") {
            _ = answered.send(to);
        }
        Verdict::Pass
    });
    let next_answer = |_| {
        sim.run_for(secs(1) / 10);
        answers.try_recv().ok()
    };
    let player = (0..300).find_map(next_answer).expect("this crowd needs no relay");
    sim.run_for(secs(1) / 2);
    (sim, player, coordinator)
}

/// All that is sent to the player takes a second longer every `slip` seconds, on the line or before it. Returns for how long
/// the player is shown as current a view that lacks a saved line.
fn longest_shown_as_current(
    mut sim: Sim,
    player: PeerNo,
    coordinator: PeerNo,
    slip: u32,
    is_on_the_line: bool,
) -> Duration {
    let (began, held) = (sim.now(), Arc::new(Mutex::new(Vec::new())));
    let holding = held.clone();
    sim.intercept(move |now, from, to, packet| {
        if to != player || is_on_the_line {
            return Verdict::Pass;
        }
        holding.lock().unwrap().push((now + (now - began) / slip, from, packet.clone()));
        Verdict::Drop
    });
    let (mut lines, mut saved, mut longest) = (Vec::new(), Vec::new(), Duration::ZERO);
    while !is_marked(&sim, player) && sim.now() - began < secs(40) {
        if sim.now() - began >= secs(1) / 2 * lines.len() as u32 {
            lines.push(sim.send(coordinator, Action::Say { text: lines.len().to_string() }));
        }
        sim.run_for(Duration::from_millis(10));
        let now = sim.now();
        if is_on_the_line {
            sim.condition(player, |it| it.delay = (now - began) / slip);
        }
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
    let late = (sim.now() - began) / slip;
    assert!(longest > late / 2, "the scene is not set: events were only {longest:?} late");
    longest
}

#[test]
fn so_does_one_whose_events_fall_behind_as_fast_as_its_coordinators_clock_gains() {
    for (rate, is_on_the_line) in [(1.0, false), (1.25, false), (1.0, true), (1.25, true)] {
        let (mut sim, player, coordinator) = scene();
        sim.condition(coordinator, |it| it.clock_rate = rate);
        let longest = longest_shown_as_current(sim, player, coordinator, 4, is_on_the_line);
        assert!(longest < secs(5), "at {rate}, {is_on_the_line}: a view {longest:?} old has no mark");
    }
}

#[test]
fn so_does_a_watcher_behind_a_relay_whichever_of_the_two_clocks_is_wrong() {
    let longest = [(1.5, 1.0, 2), (1.0, 0.8, 4)].map(|(coordinators, players, slip)| {
        let (mut sim, player, coordinator) = scene_behind_a_relay();
        sim.condition(coordinator, |it| it.clock_rate = coordinators);
        sim.condition(player, |it| it.clock_rate = players);
        longest_shown_as_current(sim, player, coordinator, slip, false)
    });
    assert!(longest.iter().all(|it| *it < secs(5)), "views {longest:?} old have no mark");
}
