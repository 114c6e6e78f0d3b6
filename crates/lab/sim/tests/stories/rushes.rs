//! Sixty players who sail to one island within four seconds.

use std::time::Duration;

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::Sim;
use peer::Note;
use rules::Action;
use stage::PeerNo;
use wire::{ActionId, CellId, Rng, Time};

use crate::telling::{Telling, is_saved, secs};

const SAILORS: usize = 60;
const BETWEEN_SAILS: Duration = Duration::from_millis(66);

/// A world on ordinary lines, and an island in it that has no player.
fn world(seed: u64, keys: &str) -> (Sim, CellId) {
    let homes = "peers.online = 90\npeers.queue_ms = 500\nworld.cells_per_peer = 1\nworld.cell_kb = 200";
    let mut sim = Sim::story(&format!("seed = {seed}\n{homes}\n{keys}"));
    sim.run_for(secs(25));
    let is_empty = |&cell: &CellId| sim.peers().all(|player| sim.cell_of(player) != Some(cell));
    let island = (0..sim.population().world().cells).map(CellId).rfind(is_empty).unwrap();
    (sim, island)
}

/// How long the action waited for its outcome.
fn outcome(sim: &Sim, (player, id, sent): (PeerNo, ActionId, Time)) -> (Duration, Outcome) {
    let of_it = |(at, reply): &(Time, Reply)| match reply {
        Reply::Outcome { id: of, outcome } if *of == id => Some((*at - sent, *outcome)),
        _ => None,
    };
    sim.transcript(player).replies.iter().find_map(of_it).expect("every action has an outcome")
}

#[test]
fn a_rush_on_hosts_whose_lines_have_sagged_unseen_gets_a_strong_coordinator_and_nobody_waits_two_seconds() {
    for seed in 1..=4 {
        let (mut sim, island) = world(seed, "");
        let (hosts, since) = (sim.voters(island), sim.now());
        hosts.iter().for_each(|&host| sim.condition(host, |line| line.uplink_mbit = 2.0));
        let mut sails = Vec::new();
        for &sailor in &sim.all_but(&hosts)[..SAILORS] {
            sails.push((sailor, sim.send(sailor, Action::Sail { cell: island }), sim.now()));
            sim.run_for(BETWEEN_SAILS);
        }
        sim.run_for(secs(6));
        let is_relief = |(at, peer, note): &&(Time, PeerNo, Note)| {
            *at >= since && !hosts.contains(peer) && matches!(note, Note::Elected { cell, .. } if *cell == island)
        };
        let relieved = sim.notes().iter().find(is_relief).map(|(at, ..)| *at - since);
        assert!(relieved.is_some_and(|after| after < Duration::from_millis(2500)), "seed {seed}: {relieved:?}");
        for (wait, outcome) in sails.into_iter().map(|sail| outcome(&sim, sail)) {
            assert!(is_saved(outcome) && wait < secs(2), "seed {seed}: {outcome:?} after {wait:?}");
        }
        assert_eq!(sim.elections(island, since), 0);
        sim.assert_promises_kept();
    }
}

#[test]
#[should_panic(expected = "known issue 723")]
fn nobody_is_refused_in_a_faster_rush_on_thinner_lines() {
    for seed in 2..=5 {
        let (mut sim, island) = world(seed, "");
        let hosts = sim.voters(island);
        hosts.iter().for_each(|&host| sim.condition(host, |line| line.uplink_mbit = 1.0));
        let mut sails = Vec::new();
        for sailor in sim.all_but(&hosts) {
            sails.push((sailor, sim.send(sailor, Action::Sail { cell: island }), sim.now()));
            sim.run_for(secs(1) / 80);
        }
        sim.within(11, "all have an outcome", |sim| sails.iter().all(|&(of, id, _)| sim.outcome(of, id).is_some()));
        let unavailable = Outcome::Refused { why: Refusal::DestinationUnavailable };
        let refused = sails.iter().filter(|&&sail| outcome(&sim, sail).1 == unavailable).count();
        assert_eq!(refused, 0, "known issue 723: on seed {seed}, sails are refused");
    }
}

#[test]
fn six_friends_who_sail_together_neither_wait_long_nor_move_the_cell() {
    let (mut sim, island) = world(1, "peers.uplink_mbit = [[1.0, 10]]");
    let hosts = sim.voters(island);
    let sail = |&friend: &PeerNo| (friend, sim.send(friend, Action::Sail { cell: island }), sim.now());
    let sails = Vec::from_iter([0, 1, 2, 3, 4, 5].map(PeerNo).iter().map(sail));
    sim.run_for(secs(5));
    for (wait, outcome) in sails.into_iter().map(|sail| outcome(&sim, sail)) {
        assert!(is_saved(outcome) && wait < secs(1), "{outcome:?} after {wait:?}");
    }
    assert_eq!(sim.voters(island), hosts);
}

#[test]
fn what_is_taken_from_hasty_players_is_prompt_while_more_of_them_pour_in() {
    let (mut sim, island) = world(1, "peers.uplink_mbit = [[1.0, 4]]");
    let (mut rng, mut said) = (Rng::with_seed(1), Vec::new());
    let sailors = Vec::from_iter(sim.peers().take(SAILORS));
    for &sailor in &sailors {
        sim.send(sailor, Action::Sail { cell: island });
        for _ in 0..10 {
            let talkers = sailors.iter().copied().filter(|&it| sim.cell_of(it) == Some(island) && rng.f32() < 0.22);
            for talker in Vec::from_iter(talkers) {
                said.push((talker, sim.send(talker, Action::Say { text: "hello".into() }), sim.now()));
            }
            sim.run_for(Duration::from_millis(10));
        }
    }
    sim.run_for(secs(11));
    let saved = Vec::from_iter(said.into_iter().map(|it| outcome(&sim, it)).filter(|it| is_saved(it.1)));
    let late = saved.iter().filter(|it| it.0 > Duration::from_millis(500)).count();
    assert!(saved.len() > 400 && late * 100 < saved.len(), "{late} of {} were late", saved.len());
}
