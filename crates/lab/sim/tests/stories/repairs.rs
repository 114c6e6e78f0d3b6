//! More to repair than the uplinks can carry at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use driftmoor_sim::{Sim, Verdict};
use peer::{Limits, Rare};
use rules::Action;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::{CellId, Data};

use crate::telling::{Telling, is_saved, secs};

#[test]
fn cells_that_are_short_of_several_voters_are_repaired_ahead_of_the_backlog() {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 25\nworld.cell_kb = 2000");
    let cells: Vec<_> = (0..sim.population().world().cells).map(CellId).collect();
    let at_most = |sim: &Sim, voters| cells.iter().filter(|cell| sim.voters(**cell).len() <= voters).count();
    sim.run_for(secs(25));
    let mut most_at_once = 0;
    // Each is the one who has the most cells in common with those before.
    let mut victims = vec![PeerNo(0)];
    while victims.len() < 3 {
        let groups =
            cells.iter().map(|cell| sim.voters(*cell)).filter(|it| victims.iter().all(|peer| it.contains(peer)));
        let seats = groups.collect::<Vec<_>>().concat();
        victims
            .extend(sim.all_but(&victims).into_iter().max_by_key(|peer| seats.iter().filter(|it| *it == peer).count()));
    }
    for peer in victims {
        sim.crash(peer, DiskFate::Kept);
        for _ in 0..6 {
            sim.run_for(secs(1) / 2);
            most_at_once = most_at_once.max(at_most(&sim, 6));
        }
    }
    assert!(most_at_once >= 10, "only {most_at_once}");
    sim.within(30, "no cell is three voters short", |sim| at_most(sim, 6) == 0);
    assert!(at_most(&sim, 8) > cells.len() / 2, "there was no backlog to get ahead of");
    sim.assert_promises_kept();
}

#[test]
fn a_peer_that_returns_in_a_backlog_takes_its_seats_back_without_copying_them() {
    return_in_a_backlog("");
}

/// Known issue 1040.
#[test]
#[should_panic(expected = "it has two thirds of them again")]
fn so_does_one_whose_seats_have_been_promised_to_others() {
    return_in_a_backlog("seed = 2");
}

fn return_in_a_backlog(keys: &str) {
    let world = "peers.online = 20\nworld.cells_per_peer = 25\nworld.cell_kb = 2000\npeers.uplink_mbit = [[1, 1.5]]";
    let mut sim = Sim::story(&format!("{keys}\n{world}"));
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    let returner = PeerNo(1);
    let seats = |sim: &Sim| cells.iter().filter(|cell| sim.voters(**cell).contains(&returner)).count();
    sim.run_for(secs(25));
    let had = seats(&sim);
    for peer in [1, 2, 3].map(PeerNo) {
        sim.crash(peer, DiskFate::Kept);
    }
    sim.within(60, "it has lost its seats", |sim| seats(sim) == 0);
    sim.run_for(secs(10));
    sim.restart(returner);
    // Its cells are 450 MB, which all the lines together would carry in over three minutes.
    sim.within(90, "it has two thirds of them again", |sim| seats(sim) > had * 2 / 3);
    sim.assert_promises_kept();
}

#[test]
fn a_newcomer_with_a_slow_disk_leaves_to_others_what_it_could_not_write_soon() {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 2\nworld.cell_kb = 2000");
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    let newcomer = sim.join(PeerNo(0));
    sim.condition(newcomer, |it| it.fsync = secs(1) / 8);
    sim.run_for(secs(25));
    sim.crash(PeerNo(1), DiskFate::Kept);
    sim.run_for(secs(3));
    sim.within(27, "all groups are whole", |sim| cells.iter().all(|cell| sim.voters(*cell).len() == 9));
    assert!(cells.iter().any(|cell| sim.voters(*cell).contains(&newcomer)));
    sim.assert_promises_kept();
}

#[test]
fn a_peer_whose_fellows_have_all_gone_finds_out_within_70_seconds_that_each_of_its_groups_has_gone_on() {
    let mut sim = Sim::story("peers.online = 2\nworld.cells_per_peer = 10\nworld.cell_kb = 10");
    let (ann, bo) = (PeerNo(0), PeerNo(1));
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    let cy = sim.join(ann);
    sim.within(30, "three vote", |sim| cells.iter().all(|cell| sim.voters(*cell).len() == 3));
    sim.crash(bo, DiskFate::Kept);
    let newcomers = Vec::from_iter((0..10).map(|_| sim.join(ann)));
    sim.run_for(secs(30));
    for fellow in [ann, cy] {
        sim.leave(fellow);
        sim.run_for(secs(15));
    }
    sim.rejoin(bo, newcomers[0]);
    sim.within(70, "it has no replica that is left over", |sim| {
        sim.peer(bo).is_some_and(|it| it.status().hosted.iter().all(|hosted| hosted.voters.len() == 9))
    });
    sim.assert_promises_kept();
}

/// Forty peers with small cells.
fn town(keys: &str) -> (Sim, Vec<CellId>) {
    let mut sim = Sim::story(&format!("peers.online = 40\nworld.cells_per_peer = 5\nworld.cell_kb = 10\n{keys}"));
    sim.run_for(secs(25));
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    (sim, cells)
}

fn are_whole_without(sim: &Sim, cells: &[CellId], gone: &[PeerNo]) -> bool {
    cells.iter().all(|&cell| sim.voters(cell).iter().filter(|it| !gone.contains(it)).count() >= 9)
}

/// Bug 880: the acknowledgment of a snapshot was sent only once.
#[test]
fn no_repair_waits_long_for_a_lost_packet() {
    let (mut sim, cells) = town("network.loss = 0.02");
    let dead = [3, 13, 23].map(PeerNo);
    for (nth, &peer) in dead.iter().enumerate() {
        sim.crash(peer, DiskFate::Kept);
        sim.within(7, "all groups are whole", |sim| are_whole_without(sim, &cells, &dead[..=nth]));
    }
    sim.assert_promises_kept();
}

#[test]
fn a_leaver_learns_of_its_removal_without_asking_around() {
    let (mut sim, cells) = town("");
    let (leaver, began) = (PeerNo(3), sim.now());
    sim.obey(Order::Terminate(leaver));
    let has_erased = |sim: &mut Sim| sim.peer(leaver).is_some_and(|it| it.status().hosted.len() < 5);
    sim.within(2, "it has erased its replicas", has_erased);
    sim.within(10, "all groups are whole", |sim| are_whole_without(sim, &cells, &[leaver]));
    assert!(!sim.has_taken(Rare::RemovedMemberReturned, began));
    sim.assert_promises_kept();
}

#[test]
fn a_repair_takes_eight_appends_to_each_voter() {
    let (mut sim, cells) = town("");
    let (dead, appends) = (PeerNo(3), Arc::new(Mutex::new(BTreeMap::<_, usize>::new())));
    let counts = appends.clone();
    sim.intercept(move |_, _, to, packet| {
        if let Some(cell) = peer::hostile::appends_to(&packet.head) {
            *counts.lock().unwrap().entry((cell, to)).or_default() += 1;
        }
        Verdict::Pass
    });
    sim.crash(dead, DiskFate::Kept);
    sim.within(10, "all groups are whole", |sim| are_whole_without(sim, &cells, &[dead]));
    sim.run_for(secs(1));
    // Two roll calls, four changes, and the news of the two that change votes. A cell with players has more, and so has one that elects.
    let appends = appends.lock().unwrap();
    let with = |count| appends.values().filter(|&&it| it == count).count();
    assert_eq!((6..16).max_by_key(|&count| with(count)), Some(8), "{:?}", Vec::from_iter((0..16).map(with)));
}

const SQUARE: CellId = CellId(0);

/// Everybody plays in one cell, whose snapshot is too long to go ahead of the game, and nobody may send more than
/// `kbit`.
fn on_thin_uplinks(peers: u32, kbit: u32, actions_per_s: f64) -> Sim {
    let players = format!("players.actions_per_s = {actions_per_s}\nplayers.mix = {{ walk = 0.5, say = 0.5 }}");
    let mut sim = Sim::story(&format!("peers.online = {peers}\nworld.cells_per_peer = 0.1\n{players}"));
    for player in sim.peers() {
        if sim.cell_of(player) != Some(SQUARE) {
            sim.travel(player, SQUARE);
        }
    }
    (0..4).for_each(|_| sim.saves(PeerNo(0), Action::Write { data: Data(vec![7; 15_000].into()) }));
    sim.peers().for_each(|peer| sim.limit(peer, Limits { disk: None, upload_kbit: Some(kbit) }));
    sim.run_for(secs(40));
    sim
}

/// The group is whole again within `seconds`, and a player's actions do not wait for the snapshots.
fn replaces(mut sim: Sim, lost: usize, seconds: u64) {
    sim.judge();
    let (coordinator, voters) = (sim.coordinator(SQUARE), sim.voters(SQUARE));
    let player = sim.all_but(&voters)[0];
    let lost = Vec::from_iter(voters.into_iter().filter(|it| Some(*it) != coordinator).take(lost));
    lost.iter().for_each(|voter| sim.crash(*voter, DiskFate::Kept));
    let (began, mut waits) = (sim.now(), Vec::new());
    while sim.voters(SQUARE).iter().filter(|voter| !lost.contains(voter)).count() < 9 {
        assert!(sim.now() - began < secs(seconds), "still only {:?}", sim.voters(SQUARE));
        sim.run_for(secs(1));
        let asked = sim.now();
        sim.gets_through(5, player);
        waits.push(sim.now() - asked);
        sim.judge();
    }
    waits.sort();
    assert!(waits[waits.len() / 2] < secs(1) / 2, "{waits:?}");
    sim.assert_promises_kept();
}

#[test]
fn a_busy_cell_on_the_thinnest_uplinks_replaces_three_voters() {
    replaces(on_thin_uplinks(20, 400, 1.0), 3, 240);
}

#[test]
fn a_busy_cell_on_the_thinnest_uplinks_replaces_four_voters() {
    replaces(on_thin_uplinks(14, 400, 2.0), 4, 240);
}

#[test]
fn a_small_crowd_on_thin_uplinks_replaces_three_voters() {
    replaces(on_thin_uplinks(36, 600, 1.0), 3, 240);
}

#[test]
fn a_crowd_on_thin_uplinks_replaces_four_voters() {
    replaces(on_thin_uplinks(60, 1000, 1.0), 4, 240);
}

/// The cell's own events overrun whichever line coordinates it. Returns how many vote, once nine do or five minutes are up.
fn voters_of_an_overrun_cell(actions_per_s: f64) -> (usize, Sim) {
    let mut sim = on_thin_uplinks(14, 400, actions_per_s);
    let (coordinator, voters) = (sim.coordinator(SQUARE), sim.voters(SQUARE));
    let lost = Vec::from_iter(voters.into_iter().filter(|it| Some(*it) != coordinator).take(3));
    lost.iter().for_each(|voter| sim.crash(*voter, DiskFate::Kept));
    let count = |sim: &Sim| sim.voters(SQUARE).iter().filter(|voter| !lost.contains(voter)).count();
    for _ in 0..300 {
        sim.run_for(secs(1));
        sim.judge();
        if count(&sim) >= 9 {
            break;
        }
    }
    (count(&sim), sim)
}

#[test]
fn a_cell_that_overruns_each_voter_in_turn_stays_with_one_until_it_has_replaced_three() {
    let (voters, sim) = voters_of_an_overrun_cell(6.0);
    assert!(voters >= 9, "still only {voters}");
    sim.assert_promises_kept();
}

#[test]
fn so_does_one_whose_players_leave_nothing_of_any_line() {
    // A single run may be through just in time.
    for actions_per_s in [20.0, 22.0, 24.0] {
        let (voters, sim) = voters_of_an_overrun_cell(actions_per_s);
        sim.assert_promises_kept();
        assert!(voters >= 9, "still only {voters}");
    }
}

/// Says whether a line of the player's is saved within so many seconds. One that is refused is said again.
fn is_heard_within(sim: &mut Sim, seconds: u64, player: PeerNo) -> bool {
    sim.run_for(secs(1));
    let mut last = None;
    let is_heard = sim.run_until(secs(seconds), |sim| {
        let outcome = last.map(|id| sim.outcome(player, id));
        if sim.is_in_play(player) && matches!(outcome, None | Some(Some(api::Outcome::Refused { .. }))) {
            last = Some(sim.send(player, Action::Say { text: "can anybody hear me?".into() }));
        }
        outcome.flatten().is_some_and(is_saved)
    });
    sim.judge();
    is_heard
}

/// Also returns a player who does not vote, and whether each of ten lines of that player's was saved within three seconds.
fn with_play_that_fills_the_lines() -> (Sim, PeerNo, bool) {
    let mut sim = on_thin_uplinks(14, 400, 4.0);
    sim.judge();
    let voters = sim.voters(SQUARE);
    assert!(voters.len() >= 9, "the scene is not set: only {voters:?} vote");
    let player = sim.all_but(&voters)[0];
    let heard = (0..10).filter(|_| is_heard_within(&mut sim, 3, player)).count();
    (sim, player, heard == 10)
}

#[test]
#[should_panic(expected = "known issue 631: it is overrun with no voter lost")]
fn a_cell_whose_play_fills_the_lines_saves_each_line_within_three_seconds() {
    let (.., is_prompt) = with_play_that_fills_the_lines();
    assert!(is_prompt, "known issue 631: it is overrun with no voter lost");
}

#[test]
#[should_panic(expected = "known issue 462")]
fn a_cell_whose_play_fills_the_lines_replaces_three_voters_soon_and_keeps_nobody_waiting() {
    let (mut sim, player, _) = with_play_that_fills_the_lines();
    let (coordinator, voters) = (sim.coordinator(SQUARE), sim.voters(SQUARE));
    let lost = Vec::from_iter(voters.into_iter().filter(|&it| Some(it) != coordinator && it != player).take(3));
    lost.iter().for_each(|voter| sim.crash(*voter, DiskFate::Kept));
    let began = sim.now();
    while sim.voters(SQUARE).iter().filter(|it| !lost.contains(it)).count() < 9 {
        assert!(is_heard_within(&mut sim, 5, player), "known issue 462: a player waits five seconds");
        assert!(sim.now() - began < secs(120), "known issue 462: it takes over two minutes");
    }
}
