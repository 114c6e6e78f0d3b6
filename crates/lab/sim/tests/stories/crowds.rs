//! Seventy players in one cell, on uplinks so thin that they need relays as nine hundred would on ordinary ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::Reply;
use driftmoor_sim::{Sim, Verdict};
use peer::Note;
use peer::hostile::{Demand, answers_a_session_request};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{Bytes, CellId, Lane, Packet, Time};

use crate::forgeries::is_of_kind;
use crate::telling::{Tape, Telling, busy_world, is_saved, secs};

const SQUARE: CellId = CellId(0);

fn crowd() -> Sim {
    let mut sim = busy_world("peers.online = 70\npeers.uplink_mbit = [[0.9, 2], [0.1, 4]]");
    for player in sim.peers() {
        if sim.cell_of(player) != Some(SQUARE) {
            sim.travel(player, SQUARE);
        }
    }
    sim.run_for(secs(20));
    sim
}

fn relays(sim: &mut Sim) -> Vec<PeerNo> {
    let coordinator = sim.coordinator(SQUARE);
    let running: Vec<_> = sim.peers().filter(|&peer| sim.is_running(peer) && Some(peer) != coordinator).collect();
    let relays: Vec<_> = running.into_iter().filter(|&peer| sim.status(peer).feeding > 0).collect();
    assert!(!relays.is_empty(), "this crowd needs no relay");
    relays
}

/// The longest that any running player but `except` has gone without an event between `since` and now.
fn longest_silence(sim: &Sim, since: Time, except: PeerNo) -> Duration {
    let silence = |player| {
        let replies = sim.transcript(player).replies.iter().filter(|(at, _)| *at >= since);
        let heard = replies.filter(|(_, reply)| matches!(reply, Reply::Events { .. })).map(|(at, _)| *at);
        let times: Vec<_> = [since].into_iter().chain(heard).chain([sim.now()]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    };
    sim.peers().filter(|&player| player != except && sim.is_running(player)).map(silence).max().unwrap_or_default()
}

fn changes_of_coordinator(sim: &Sim, since: Time) -> usize {
    sim.notes()
        .iter()
        .filter(|(at, _, note)| *at >= since && matches!(note, Note::Elected { cell: SQUARE, .. }))
        .count()
}

/// From now on no message of the relay's arrives, though it still answers probes. Returns those that it sends.
fn muffle(sim: &mut Sim, relay: PeerNo) -> Arc<Mutex<Tape>> {
    let tape = Arc::new(Mutex::new(Tape::new()));
    let caught = tape.clone();
    sim.intercept(move |_, from, to, packet| {
        let is_message = packet.lane == Lane::Prompt || is_of_kind(packet, "Message Feed");
        if from != relay || !is_message {
            return Verdict::Pass;
        }
        caught.lock().unwrap().push((from, to, packet.clone()));
        Verdict::Drop
    });
    tape
}

/// What first passed between a player and the coordinator about its place.
#[derive(Clone, Copy, PartialEq)]
enum FirstWord {
    Order,
    Complaint,
    SessionRequest,
}

/// The players whose source changes in so long, other than by an order of the coordinator for which they had not asked.
fn strays_during(sim: &mut Sim, span: Duration) -> Vec<PeerNo> {
    let sources = |sim: &Sim| Vec::from_iter(sim.peers().map(|player| sim.peer(player)?.source_of(SQUARE)));
    let (before, first_words) = (sources(sim), Arc::new(Mutex::new(BTreeMap::new())));
    let (parents, words) = (before.clone(), first_words.clone());
    sim.intercept(move |_, from, to, packet| {
        let mut words = words.lock().unwrap();
        if is_of_kind(packet, "FeedTalk Assign") {
            let stays = parents[to.index()].is_some_and(|it| packet.head.windows(it.0.len()).any(|id| id == it.0));
            // Every look is a session request. One that left the player under its parent has not asked for a later move.
            if *words.entry(to).or_insert(FirstWord::Order) == FirstWord::SessionRequest && stays {
                words.remove(&to);
            }
        } else if is_of_kind(packet, "CellRequest Starved") && words.get(&from) != Some(&FirstWord::Order) {
            words.insert(from, FirstWord::Complaint);
        } else if is_of_kind(packet, "CellRequest Enter") {
            words.entry(from).or_insert(FirstWord::SessionRequest);
        }
        Verdict::Pass
    });
    sim.run_for(span);
    let (after, first_words) = (sources(sim), first_words.lock().unwrap());
    let was_ordered = |player: &PeerNo| first_words.get(player) == Some(&FirstWord::Order);
    sim.peers().filter(|it| before[it.index()] != after[it.index()] && !was_ordered(it)).collect()
}

#[test]
fn the_tree_outlives_its_coordinator_and_nobody_needs_a_new_view() {
    let mut sim = crowd();
    let (before, coordinator, since) = (relays(&mut sim), sim.coordinator(SQUARE).unwrap(), sim.now());
    let loads: Vec<_> = before.iter().map(|&relay| (sim.status(relay).feeding, relay)).collect();
    sim.crash(coordinator, DiskFate::Kept);
    sim.within(2, "the election", |sim| changes_of_coordinator(sim, since) > 0);
    // Its first review comes after a second, and may retire a relay.
    sim.run_for(Duration::from_millis(900));
    // A relay that is recruited into the group is excused from relaying.
    let (inherited, voters) = (relays(&mut sim), sim.voters(SQUARE));
    assert!(before.iter().all(|relay| inherited.contains(relay) || voters.contains(relay)));
    sim.run_for(since + secs(2) - sim.now());
    assert_eq!(changes_of_coordinator(&sim, since), 1);
    let strays = strays_during(&mut sim, secs(3));
    assert_eq!(strays, [], "these lost their relay, and were not moved off it by the coordinator");
    assert!(longest_silence(&sim, since, coordinator) < secs(3));
    let is_view = |reply: &Reply| matches!(reply, Reply::View { .. });
    assert!(sim.peers().all(|player| !sim.was_told(player, since, is_view)));
    // Any coordinator retires its idlest relay when it has room to feed more players itself, and needs no other instead.
    let (after, voters) = (relays(&mut sim), sim.voters(SQUARE));
    let relayed: u32 = after.iter().map(|&relay| sim.status(relay).feeding).sum();
    let has_shrunk = relayed < loads.iter().map(|(load, _)| load).sum() && after.iter().all(|it| before.contains(it));
    let needless = loads.iter().min().map(|(_, relay)| relay).filter(|_| has_shrunk);
    assert!(before.iter().all(|relay| after.contains(relay) || voters.contains(relay) || Some(relay) == needless));
    assert!(before.iter().any(|relay| after.contains(relay)), "nothing of the tree is left");
    sim.assert_promises_kept();
}

#[test]
fn a_new_coordinator_sends_neither_a_reply_nor_a_place_to_those_whom_relays_feed() {
    let mut sim = crowd();
    let relayed: u32 = relays(&mut sim).into_iter().map(|relay| sim.status(relay).feeding).sum();
    let (coordinator, since) = (sim.coordinator(SQUARE).unwrap(), sim.now());
    let tape = sim.record(|sim| sim.crash(coordinator, DiskFate::Kept));
    let is_answered =
        |player: &PeerNo| tape.iter().any(|(_, to, packet)| to == player && answers_a_session_request(&packet.head));
    let spared = sim.peers().filter(|player| !is_answered(player)).count();
    assert!(spared * 2 > relayed as usize, "{spared} of {relayed}");
    assert!(longest_silence(&sim, since, coordinator) < secs(2));
    sim.assert_promises_kept();
}

fn crowd_behind_deep_queues(seed: u64) -> Sim {
    let homes = "peers.online = 120\npeers.queue_ms = 500\nworld.cells_per_peer = 0.005";
    let mut sim = Sim::story(&format!("seed = {seed}\nplayers.actions_per_s = 1\n{homes}"));
    sim.run_for(secs(20));
    sim
}

#[test]
fn a_crowd_soon_leaves_a_relay_whose_household_begins_to_upload() {
    let mut sim = crowd_behind_deep_queues(1);
    let relay = relays(&mut sim)[0];
    sim.condition(relay, |line| line.upload = true);
    sim.run_for(secs(4));
    assert_eq!(sim.status(relay).feeding, 0);
}

#[test]
fn a_crowd_soon_leaves_a_coordinator_whose_household_begins_to_upload() {
    let (mut longest, mut elections) = (Duration::ZERO, 0);
    for seed in 1..=4 {
        let mut sim = crowd_behind_deep_queues(seed);
        let (coordinator, since) = (sim.coordinator(SQUARE).unwrap(), sim.now());
        sim.condition(coordinator, |line| line.upload = true);
        sim.within(3, "another coordinates", |sim| changes_of_coordinator(sim, since) == 1);
        elections += sim.elections(SQUARE, since);
        longest = longest.max(sim.now() - since);
    }
    assert!(longest <= secs(2) && elections == 0, "it took {longest:?}, and {elections} elections");
}

#[test]
fn so_it_does_if_that_coordinator_has_only_just_taken_over() {
    let mut sim = crowd_behind_deep_queues(1);
    let first = sim.coordinator(SQUARE).unwrap();
    sim.crash(first, DiskFate::Kept);
    sim.run_for(secs(4));
    let (successor, since) = (sim.coordinator(SQUARE).unwrap(), sim.now());
    sim.condition(successor, |line| line.upload = true);
    sim.within(2, "the successor has handed the crowd on", |sim| changes_of_coordinator(sim, since) == 1);
}

#[test]
fn a_crowd_plays_on_within_five_seconds_of_losing_its_coordinator_and_a_relay() {
    let mut sim = crowd();
    let (relay, coordinator) = (relays(&mut sim)[0], sim.coordinator(SQUARE).unwrap());
    [relay, coordinator].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(5));
    let since = sim.now();
    sim.run_for(secs(10));
    assert!(longest_silence(&sim, since, relay) < Duration::from_millis(500));
    sim.assert_promises_kept();
}

#[test]
fn a_relay_that_dies_stalls_or_drops_costs_its_children_under_a_second() {
    let failures: [fn(&mut Sim, PeerNo); 3] =
        [|sim, relay| sim.crash(relay, DiskFate::Kept), Sim::pause, |sim, relay| _ = muffle(sim, relay)];
    for fail in failures {
        let mut sim = crowd();
        let (relay, since) = (relays(&mut sim)[0], sim.now());
        fail(&mut sim, relay);
        sim.run_for(secs(5));
        let silence = longest_silence(&sim, since, relay);
        assert!(silence < secs(1), "{silence:?}");
        sim.intercept(|_, _, _, _| Verdict::Pass);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_relay_that_alters_batches_is_not_believed_and_is_replaced_within_a_second() {
    let mut sim = crowd();
    let busiest = relays(&mut sim).into_iter().max_by_key(|&relay| sim.status(relay).feeding);
    let (relay, since) = (busiest.unwrap(), sim.now());
    let (tape, mut altered) = (muffle(&mut sim, relay), 0);
    while sim.now() < since + secs(5) {
        sim.run_for(Duration::from_millis(5));
        let caught = std::mem::take(&mut *tape.lock().unwrap());
        // The relay may also coordinate a cell, whose followers would rightly find a fork in an altered append.
        let is_altered = |it: &Packet| it.head.len() > 90 && !crate::short_cuts::is(it, "Message Group");
        for (from, to, packet) in caught.into_iter().filter(|(.., packet)| is_altered(packet)) {
            // Among the events, which the digest and the signature follow.
            let mut head = packet.head.to_vec();
            head[packet.head.len() - 84 - altered % 4] ^= 1;
            sim.inject(from, to, Packet { head: Bytes::from(head), ..packet });
            altered += 1;
        }
    }
    assert!(altered > 100, "only {altered} were altered");
    let silence = longest_silence(&sim, since, relay);
    assert!(silence < secs(1), "{silence:?}");
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.assert_promises_kept();
}

#[test]
fn a_player_who_floods_the_cell_does_not_starve_the_others() {
    let mut sim = crowd();
    let (flooder, others, since) = (PeerNo(0), sim.all_but(&[PeerNo(0)]), sim.now());
    let mut asked = Vec::new();
    for other in others {
        (0..100).for_each(|_| _ = sim.send(flooder, Action::Say { text: "me ".repeat(30) }));
        asked.push((other, sim.send(other, Action::Say { text: "and me".into() })));
        sim.run_for(Duration::from_millis(100));
    }
    sim.run_for(secs(1));
    assert!(asked.into_iter().all(|(other, id)| sim.outcome(other, id).is_some_and(is_saved)));
    assert!(longest_silence(&sim, since, flooder) < secs(1));
    assert_eq!(sim.elections(SQUARE, since), 0);
    sim.assert_promises_kept();
}

#[test]
fn when_the_crowd_has_gone_the_relays_are_let_go_and_the_group_comes_to_rest() {
    let mut sim = crowd();
    let (relays, since) = (relays(&mut sim), sim.now());
    let cells = sim.population().world().cells;
    sim.peers().skip(2).for_each(|player| sim.travel(player, CellId(1 + player.0 % (cells - 1))));
    sim.run_for(secs(60));
    assert!(changes_of_coordinator(&sim, since) <= 1);
    assert_eq!(sim.voters(SQUARE).len(), 9);
    let players: Vec<_> = sim.peers().collect();
    for relay in relays {
        // It may coordinate any number of small cells, and feeds nobody but their players.
        let is_its_own = |player: &PeerNo| sim.cell_of(*player).and_then(|cell| sim.coordinator(cell)) == Some(relay);
        let own = players.iter().copied().filter(|&player| player != relay).filter(is_its_own).count();
        assert!(sim.status(relay).feeding as usize <= own, "{relay} still relays");
    }
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_that_answers_probes_but_gets_nothing_else_out_is_replaced() {
    let mut sim = crowd();
    let (coordinator, since) = (sim.coordinator(SQUARE).unwrap(), sim.now());
    sim.intercept(move |_, from, _, packet| {
        // The third and fourth kinds of frame are the ping and the pong.
        let is_probe = packet.lane == Lane::Probe && matches!(packet.head[0], 2 | 3);
        if from == coordinator && !is_probe { Verdict::Drop } else { Verdict::Pass }
    });
    sim.run_for(secs(8));
    assert_ne!(sim.coordinator(SQUARE), Some(coordinator));
    assert!(longest_silence(&sim, since, coordinator) < secs(5));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.assert_promises_kept();
}

#[test]
fn players_who_host_nothing_measure_their_uplinks_when_they_are_a_crowd() {
    let mut sim = Sim::story("peers.online = 50\nworld.cells_per_peer = 0.02");
    sim.run_for(secs(15));
    assert!(sim.peers().all(|player| sim.status(player).uplink.kbit.is_some()));
    sim.assert_promises_kept();
}

#[test]
fn whoever_sails_from_a_crowd_finds_the_way_and_spares_its_coordinator_the_lookup() {
    let mut sim = crowd();
    let (coordinator, cells) = (sim.coordinator(SQUARE).unwrap(), sim.population().world().cells);
    let sailors = sim.all_but(&sim.voters(SQUARE));
    let tape = sim.record(|sim| sim.travel(sailors[0], CellId(cells - 1)));
    // An action that carries a way names the destination's voters.
    let voter = sim.id(sim.voters(CellId(cells - 1))[0]).0;
    let names_it = |packet: &Packet| packet.head.windows(voter.len()).any(|bytes| bytes == voter);
    let carries_way =
        |(from, to, packet): &(PeerNo, PeerNo, Packet)| (*from, *to) == (sailors[0], coordinator) && names_it(packet);
    assert!(tape.iter().any(carries_way));
    sim.assert_promises_kept();
}

#[test]
fn a_throng_on_weak_hosts_keeps_several_strong_voters() {
    let homes = "peers.online = 230\npeers.uplink_mbit = [[0.9, 2], [0.1, 17]]";
    let mut sim = Sim::story(&format!("{homes}\nworld.cells_per_peer = 0.004"));
    let strong = |sim: &mut Sim| {
        let uplinks = sim.voters(SQUARE).into_iter().map(|voter| sim.status(voter).uplink.kbit);
        uplinks.filter(|&kbit| kbit > Some(10_000)).count()
    };
    sim.run_for(secs(60));
    assert!(strong(&mut sim) >= 4);
    sim.assert_promises_kept();
}

#[test]
fn nobody_is_fed_by_a_coordinator_or_a_relay_that_they_were_not_assigned_to() {
    // The tree may move a watcher in that very second, so the measure is the same world without the demands.
    let [usual, under_demand] = [false, true].map(most_fed);
    assert!(under_demand[0] <= usual[0] && under_demand[1] <= usual[1], "{under_demand:?} for {usual:?}");
}

/// The most watchers that a crowd's coordinator and one of its relays feed within a second.
fn most_fed(with_demands: bool) -> [u32; 2] {
    let mut sim = crowd();
    let (coordinator, relays) = (sim.coordinator(SQUARE).unwrap(), relays(&mut sim));
    let (voters, parents) = (sim.voters(SQUARE), [coordinator, relays[0]]);
    let leaves: Vec<_> = sim.peers().filter(|peer| !relays.contains(peer) && !voters.contains(peer)).collect();
    let strangers = &leaves[..20];
    strangers.iter().for_each(|&leaf| sim.travel(leaf, CellId(1)));
    sim.run_for(secs(15));
    let mut most = parents.map(|parent| sim.status(parent).feeding);
    // Those who are still in the crowd have places, and mostly not under the root.
    for (parent, intruders) in parents.into_iter().zip([&leaves[..], strangers]).filter(|_| with_demands) {
        let victim = sim.contact(parent);
        intruders.iter().for_each(|&leaf| sim.tamper(leaf, |peer| peer.demand(victim, SQUARE, Demand::Events)));
    }
    // These peers would turn down the first batch, so the count is watched all the time.
    for _ in 0..200 {
        sim.run_for(Duration::from_millis(5));
        most = [0, 1].map(|at| most[at].max(sim.status(parents[at]).feeding));
    }
    most
}
