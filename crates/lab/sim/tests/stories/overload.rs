//! Forty-eight players who talk faster than their thin uplinks can carry.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{Bytes, CellId, Packet, Rng};

use crate::telling::{Tape, Telling, secs};

const SQUARE: CellId = CellId(0);
const STEP: Duration = Duration::from_millis(10);
const LINE: &str = "xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx";

fn crowd() -> Sim {
    let mut sim = Sim::story("peers.online = 48\npeers.uplink_mbit = [[1.0, 2.5]]\nworld.cells_per_peer = 0.25");
    for player in sim.peers() {
        if sim.cell_of(player) != Some(SQUARE) {
            sim.travel(player, SQUARE);
        }
    }
    sim.run_for(secs(10));
    sim
}

/// How long each of a player's lines waited for its answer.
#[derive(Default)]
struct Waits {
    saved: Vec<Duration>,
    refused: Vec<Duration>,
    open: usize,
}

/// Each player says so many lines a second for fifteen seconds. Returns what came of those from the eighth to the thirteenth.
fn talk(sim: &mut Sim, rate: impl Fn(PeerNo) -> f32, mut meddle: impl FnMut(&mut Sim)) -> BTreeMap<PeerNo, Waits> {
    let (began, mut rng, mut sent) = (sim.now(), Rng::with_seed(1), BTreeMap::new());
    let players: Vec<_> = sim.peers().filter(|&player| sim.is_running(player)).collect();
    while sim.now() < began + secs(15) {
        for &player in players.iter().filter(|&&player| rng.f32() < rate(player) * STEP.as_secs_f32()) {
            let (now, id) = (sim.now(), sim.send(player, Action::Say { text: LINE.into() }));
            sent.extend((secs(8)..secs(13)).contains(&(now - began)).then_some(((player, id), now)));
        }
        sim.run_for(STEP);
        meddle(sim);
    }
    let waits_of = |player| {
        let mut waits = Waits::default();
        for (at, reply) in &sim.transcript(player).replies {
            let Reply::Outcome { id, outcome } = reply else { continue };
            match (sent.remove(&(player, *id)), outcome) {
                (None, _) => {}
                (Some(sent), Outcome::Saved { .. }) => waits.saved.push(*at - sent),
                (Some(sent), Outcome::Refused { why: Refusal::Overloaded }) => waits.refused.push(*at - sent),
                (Some(_), other) => panic!("{other:?}"),
            }
        }
        (player, Waits { open: sent.keys().filter(|(of, _)| *of == player).count(), ..waits })
    };
    players.into_iter().map(waits_of).collect()
}

fn saved(waits: &BTreeMap<PeerNo, Waits>) -> usize {
    waits.values().map(|it| it.saved.len()).sum()
}

fn assert_prompt(waits: &BTreeMap<PeerNo, Waits>) {
    let late = waits.values().flat_map(|it| &it.saved).filter(|&&wait| wait > Duration::from_millis(500)).count();
    assert!(late * 100 < saved(waits), "{late} of {} were late", saved(waits));
    assert!(waits.values().all(|it| it.open == 0 && it.refused.iter().all(|&wait| wait < STEP)));
}

#[test]
fn a_cell_that_is_offered_three_times_too_much_keeps_its_rate_shares_it_fairly_and_refuses_the_rest_at_once() {
    let mut sim = crowd();
    let best = [4.0, 7.0].map(|rate| saved(&talk(&mut sim, |_| rate, |_| ()))).into_iter().max().unwrap();
    let is_modest = |player: PeerNo| player.0.is_multiple_of(6);
    let waits = talk(&mut sim, |player| if is_modest(player) { 1.0 } else { 27.0 }, |_| ());
    let refused: usize = waits.values().map(|it| it.refused.len()).sum();
    assert!(saved(&waits) * 10 >= best * 9 && refused > 2 * best, "{} and {refused}, of {best}", saved(&waits));
    assert_prompt(&waits);

    let (modest, greedy): (Vec<_>, Vec<_>) = waits.iter().partition(|(player, _)| is_modest(**player));
    assert!(modest.iter().all(|(_, waits)| waits.refused.is_empty()));
    let shares: Vec<_> = greedy.iter().map(|(_, waits)| waits.saved.len()).collect();
    assert!(shares.iter().min().unwrap() * 5 >= shares.iter().max().unwrap() * 4, "{shares:?}");

    sim.run_for(secs(30));
    let player = *greedy[0].0;
    let burst: Vec<_> = (0..20).map(|_| sim.send(player, Action::Say { text: LINE.into() })).collect();
    sim.run_for(secs(1));
    assert!(burst.iter().all(|&id| matches!(sim.outcome(player, id), Some(Outcome::Saved { .. }))));
    sim.assert_promises_kept();
}

#[test]
fn a_full_cell_that_loses_its_coordinator_and_a_follower_is_soon_as_full_again_and_replaces_them_meanwhile() {
    let mut sim = crowd();
    let before = saved(&talk(&mut sim, |_| 20.0, |_| ()));
    let coordinator = sim.coordinator(SQUARE).unwrap();
    let follower = sim.voters(SQUARE).into_iter().find(|&voter| voter != coordinator).unwrap();
    [coordinator, follower].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    let waits = talk(&mut sim, |_| 20.0, |_| ());
    assert!(saved(&waits) * 3 >= before * 2, "{} after {before}", saved(&waits));
    assert!(waits.values().all(|it| it.open == 0));
    (0..2).for_each(|_| _ = talk(&mut sim, |_| 20.0, |_| ()));
    assert_eq!(sim.voters(SQUARE).into_iter().filter(|&voter| sim.is_running(voter)).count(), 9);
    sim.assert_promises_kept();
}

#[test]
fn followers_who_alter_the_entries_that_they_pass_on_are_not_believed_and_are_bypassed() {
    let mut sim = crowd();
    let (tape, mut altered) = (Arc::new(Mutex::new(Tape::new())), 0);
    let caught = tape.clone();
    sim.intercept(move |_, from, to, packet| {
        if !peer::hostile::is_a_shared_append(&packet.head) {
            return Verdict::Pass;
        }
        caught.lock().unwrap().push((from, to, packet.clone()));
        Verdict::Drop
    });
    let alter = |sim: &mut Sim| {
        for (from, to, packet) in std::mem::take(&mut *tape.lock().unwrap()) {
            let mut head = packet.head.to_vec();
            if let Some(at) = head.windows(LINE.len()).position(|bytes| bytes == LINE.as_bytes()) {
                (head[at], altered) = (b'y', altered + 1);
            }
            sim.inject(from, to, Packet { head: Bytes::from(head), ..packet });
        }
    };
    let waits = talk(&mut sim, |_| 2.5, alter);
    assert!(altered > 100, "{altered}");
    assert!(waits.values().all(|it| it.open == 0) && saved(&waits) > 500, "{}", saved(&waits));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(5));
    assert!(sim.peers().all(|peer| sim.status(peer).alarms.is_empty()));
    sim.assert_promises_kept();
}

#[test]
fn a_crossing_that_has_to_wait_is_not_forgotten_for_the_many_actions_after_it() {
    let mut sim = Sim::story("peers.online = 40");
    let (player, here) = (PeerNo(0), sim.cell_of(PeerNo(0)).unwrap());
    let (ours, cells) = (sim.voters(here), (0..100).map(CellId));
    let strangers =
        |cell| Vec::from_iter(sim.voters(cell).into_iter().filter(|it| *it != player && !ours.contains(it)));
    let (cell, paused) = cells.map(|cell| (cell, strangers(cell))).find(|(_, them)| them.len() >= 5).unwrap();
    paused.iter().for_each(|&voter| sim.pause(voter));
    let crossing = sim.send(player, Action::Sail { cell });
    for _ in 0..200 {
        sim.send(player, Action::Say { text: LINE.into() });
        sim.run_for(3 * STEP);
    }
    assert_eq!(sim.outcome(player, crossing), Some(Outcome::Refused { why: Refusal::DestinationUnavailable }));
    paused.iter().for_each(|&voter| sim.resume(voter));
    sim.assert_promises_kept();
}
