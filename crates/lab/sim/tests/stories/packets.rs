//! What a quiet cell does without, to save its peers packets and wake-ups.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::Reply;
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use wire::{CellId, Lane};

use crate::short_cuts::is;
use crate::telling::{Telling, secs};

/// The first bytes of those frames.
const PING: u8 = 2;
const PONG: u8 = 3;
/// No round trip takes longer on the default lines.
const ROUND_TRIP: Duration = Duration::from_millis(130);

/// A player who is alone in a cell and has no seat in its group, and the coordinator.
fn lone_guest() -> (Sim, PeerNo, PeerNo) {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.4\nworld.cell_kb = 0\nnetwork.loss = 0.0");
    sim.run_for(secs(10));
    let cell = CellId(1);
    let guest = sim.peers().find(|peer| !sim.voters(cell).contains(peer)).unwrap();
    for player in sim.peers() {
        let to = if player == guest { cell } else { CellId(0) };
        if sim.cell_of(player) != Some(to) {
            sim.travel(player, to);
        }
    }
    sim.run_for(secs(90));
    let coordinator = sim.coordinator(cell).unwrap();
    assert_ne!(coordinator, guest);
    (sim, guest, coordinator)
}

/// The kind and the lane of each message to or from `peer`, and whether its sender still awaited the answer to a ping.
fn overhear(sim: &mut Sim, peer: PeerNo, scene: impl FnOnce(&mut Sim)) -> Vec<(String, Lane, bool)> {
    let heard = Arc::new(Mutex::new(Vec::new()));
    let hearing = heard.clone();
    let probed_until = Mutex::new(BTreeMap::new());
    sim.intercept(move |now, from, to, packet| {
        let mut probed_until = probed_until.lock().unwrap();
        match packet.head.first() {
            Some(&PING) => _ = probed_until.insert((from, to), now + ROUND_TRIP),
            Some(&PONG) => _ = probed_until.entry((to, from)).and_modify(|it| *it = (now + ROUND_TRIP / 2).min(*it)),
            _ => {}
        }
        let is_probed = probed_until.get(&(from, to)).is_some_and(|&until| now < until);
        let message = packet.head.strip_prefix(&[0]).filter(|_| from == peer || to == peer);
        let kinds = message.and_then(peer::hostile::kinds_of).into_iter().flat_map(|(kinds, _)| kinds);
        hearing.lock().unwrap().extend(kinds.map(|kind| (kind, packet.lane, is_probed)));
        Verdict::Pass
    });
    scene(sim);
    std::mem::take(&mut heard.lock().unwrap())
}

fn talk(sim: &mut Sim, player: PeerNo, lines: u64) {
    for _ in 0..lines {
        sim.saves(player, Action::Say { text: "hello".into() });
        sim.run_for(Duration::from_millis(200));
    }
}

#[test]
fn ticks_and_renewals_ask_for_no_acknowledgment() {
    let (mut sim, guest, _) = lone_guest();
    let lanes =
        |heard: &[(String, Lane, bool)], kind| Vec::from_iter(heard.iter().filter(|it| it.0 == kind).map(|it| it.1));
    let idle = overhear(&mut sim, guest, |sim| sim.run_for(secs(20)));
    // One that goes while its link is being probed is reliable.
    let calm = Vec::from_iter(idle.iter().filter(|&&(_, lane, is_probed)| lane == Lane::Probe || !is_probed).cloned());
    for kind in ["FeedTalk Batch", "FeedTalk Renew", "CellRequest Stay"] {
        let (all, lanes) = (lanes(&idle, kind), lanes(&calm, kind));
        let spared = lanes.iter().filter(|lane| **lane == Lane::Probe).count();
        assert!(spared >= 4 && lanes.len() == spared && all.len() - spared <= 2, "{kind}: {all:?}");
    }
    sim.assert_promises_kept();
}

#[test]
fn a_drafted_batch_asks_for_no_acknowledgment_and_is_asked_for_if_it_is_lost_with_the_draft_or_the_receipts() {
    let (mut sim, guest, _) = lone_guest();
    talk(&mut sim, guest, 10);
    let busy = overhear(&mut sim, guest, |sim| talk(sim, guest, 10));
    // The voters' words go beside each batch that has events, and with the same care.
    let words = Vec::from_iter(busy.iter().filter(|it| it.0 == "WordTalk Joint"));
    assert!(words.len() == 10 && words.iter().all(|&&(_, lane, is_probed)| lane == Lane::Probe || is_probed));
    let count = |kind| busy.iter().filter(|it| it.0 == kind).count();
    assert!(count("FeedTalk Subscribe") <= count("FeedTalk Assign"), "it has asked for a batch in vain");
    for lost in ["FeedTalk Draft", "FeedTalk Receipt"] {
        sim.intercept(move |_, _, to, packet| {
            let is_lost = is(packet, lost) || is(packet, "FeedTalk Batch") && packet.lane == Lane::Probe;
            if to == guest && is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let since = sim.now();
        sim.send(guest, Action::Say { text: "again".into() });
        sim.run_for(Duration::from_millis(150) + 3 * ROUND_TRIP);
        let is_action =
            |it: &Reply| matches!(it, Reply::Events { events, .. } if events.iter().any(|it| it.action.is_some()));
        assert!(sim.was_told(guest, since, is_action), "without {lost}");
        sim.intercept(|_, _, _, _| Verdict::Pass);
        talk(&mut sim, guest, 10);
    }
    sim.assert_promises_kept();
}

#[test]
fn an_idle_cell_commits_every_two_seconds_and_its_watcher_does_not_ask_after_it() {
    let (mut sim, guest, _) = lone_guest();
    let idle = overhear(&mut sim, guest, |sim| sim.run_for(secs(60)));
    let count = |kind| idle.iter().filter(|it| it.0 == kind).count();
    assert!((29..=32).contains(&count("FeedTalk Batch")), "{} batches", count("FeedTalk Batch"));
    assert_eq!(count("CellRequest Enter"), 0);
    sim.assert_promises_kept();
}

#[test]
fn events_that_have_gone_ahead_in_a_draft_get_no_second_copy() {
    let (mut sim, guest, _) = lone_guest();
    talk(&mut sim, guest, 20);
    let received = |sim: &Sim| sim.peer(guest).unwrap().usage().datagrams_received as usize;
    let probed = |sim: &Sim| sim.peers().map(|it| sim.peer(it).unwrap().usage().probing).sum::<u64>();
    // A probe of an uplink is dozens of datagrams to one partner. An action that meets one is done again.
    let beside_receipts = |_| {
        let (before, probed_before) = (received(&sim), probed(&sim));
        let heard = overhear(&mut sim, guest, |sim| talk(sim, guest, 1));
        let receipts = heard.iter().filter(|(kind, ..)| kind == "FeedTalk Receipt").count();
        (probed(&sim) == probed_before).then_some(received(&sim) - before - receipts)
    };
    let counts = Vec::from_iter((0..130).filter_map(beside_receipts).take(100));
    let others: usize = counts.iter().sum();
    assert_eq!(counts.len(), 100);
    assert!(others < 490, "{others} datagrams beside the receipts of 100 actions");
    sim.assert_promises_kept();
}

#[test]
fn voters_whose_receipts_would_come_last_send_none() {
    let (mut sim, guest, coordinator) = lone_guest();
    let slow = Vec::from_iter(sim.voters(CellId(1)).into_iter().filter(|&it| it != coordinator).take(3));
    slow.iter().for_each(|&voter| sim.condition(voter, |line| line.fsync = Duration::from_millis(55)));
    talk(&mut sim, guest, 60);
    let senders = Arc::new(Mutex::new(Vec::new()));
    let heard = senders.clone();
    sim.intercept(move |_, from, to, packet| {
        let message = packet.head.strip_prefix(&[0]).filter(|_| to == guest).and_then(peer::hostile::kinds_of);
        if message.is_some_and(|(kinds, _)| kinds.iter().any(|it| it == "FeedTalk Receipt")) {
            heard.lock().unwrap().push(from);
        }
        Verdict::Pass
    });
    talk(&mut sim, guest, 40);
    let senders = std::mem::take(&mut *senders.lock().unwrap());
    assert!(senders.len() >= 4 * 40, "{} receipts", senders.len());
    // The standby gets every entry at once, however slow it is.
    let slow_senders = Vec::from_iter(slow.iter().filter(|it| senders.contains(it)));
    assert!(slow_senders.len() <= 1, "{slow_senders:?} have sent some");
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_is_not_woken_by_the_deadlines_of_entries_that_are_long_committed() {
    let (mut sim, guest, coordinator) = lone_guest();
    let look = |sim: &Sim| sim.peer(coordinator).map(|it| (it.next_wake(), it.usage())).unwrap();
    let mut in_vain = 0;
    for step in 0..30_000 {
        if step % 500 == 0 {
            sim.send(guest, Action::Say { text: "hello".into() });
        }
        let before = look(&sim);
        sim.run_for(Duration::from_millis(1));
        let after = look(&sim);
        in_vain += usize::from(after.0 != before.0 && after.1 == before.1);
    }
    assert!(in_vain < 150, "it woke {in_vain} times in 30 s, and neither sent nor received");
    sim.assert_promises_kept();
}
