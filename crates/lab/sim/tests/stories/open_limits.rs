//! Limits that a few friends can reach, and at which a promise is still missed.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Outcome, Refusal};
use driftmoor_sim::Sim;
use rules::Action;
use stage::PeerNo;
use stage::scenario::{DiskFate, Nat};
use wire::{Data, Rng};

use crate::many_cells::{explored, unsettled};
use crate::quick_sails::go_to_the_root;
use crate::telling::{Telling, secs};

fn frozen_by_two_who_vanish_four_seconds_apart(cells: u32) -> usize {
    let mut sim = Sim::story(&format!(
        "duration = '1h'\npeers = {{ online = 3, always_on = 1, uplink_mbit = [[1.0, 1.0]] }}\n\
         world = {{ cells_per_peer = {}, cell_kb = 1, view_kb = 0 }}",
        cells / 3
    ));
    sim.run_for(secs(25));
    sim.within(120, "the scene is set", |sim| unsettled(sim, &sim.all_but(&[])) == 0);
    sim.crash(PeerNo(2), DiskFate::Kept);
    sim.run_for(secs(4));
    sim.crash(PeerNo(1), DiskFate::Kept);
    sim.run_for(secs(25));
    unsettled(&sim, &[PeerNo(0)])
}

#[test]
#[should_panic(expected = "known issue 1224")]
fn two_who_vanish_four_seconds_apart_freeze_none_of_hundreds_of_cells() {
    assert_eq!(frozen_by_two_who_vanish_four_seconds_apart(51), 0, "the scene is not set");
    assert_eq!(frozen_by_two_who_vanish_four_seconds_apart(600), 0, "known issue 1224: cells are frozen");
}

/// Each of six friends keeps so many long writings open for ten seconds. Returns how long each refusal as `overloaded` took.
fn refusals_of_long_writings(open_at_once: usize) -> Vec<Duration> {
    let mut sim = explored(6, 6, 3.0);
    sim.peers().for_each(|player| go_to_the_root(&mut sim, player));
    let (began, mut rng, mut open, mut waits) = (sim.now(), Rng::with_seed(1), BTreeMap::new(), Vec::new());
    while sim.now() < began + secs(10) {
        for player in sim.peers() {
            if open.keys().filter(|(of, _)| *of == player).count() < open_at_once {
                let data = Data(Vec::from_iter((0..16_000).map(|_| rng.u8(..))).into());
                open.insert((player, sim.send(player, Action::Write { data })), sim.now());
            }
        }
        sim.run_for(Duration::from_millis(50));
        open.retain(|&(player, id), sent| {
            let outcome = sim.outcome(player, id);
            if outcome == Some(Outcome::Refused { why: Refusal::Overloaded }) {
                waits.push(sim.now() - *sent);
            }
            outcome.is_none()
        });
    }
    waits
}

#[test]
#[should_panic(expected = "known issue 1284")]
fn long_writings_that_a_full_cell_has_no_room_for_are_refused_at_once() {
    let waits = refusals_of_long_writings(8);
    assert!(waits.len() >= 20, "the scene is not set");
    let late = waits.iter().filter(|&&it| it > secs(2)).count();
    assert_eq!(late, 0, "known issue 1284: of {} refusals, so many took over 2 s", waits.len());
}

#[test]
#[should_panic(expected = "known issue 1393")]
fn an_invite_names_an_open_peer_though_those_who_stay_have_just_restarted() {
    for seed in 1..=4 {
        let mut sim = Sim::story(&format!(
            "seed = {seed}\nworld.start = 'founded'\nworld.cells_per_peer = 0.5\nworld.cell_kb = 1\n\
             peers.online = 13\npeers.nat = [[0.3, 'open'], [0.7, 'cone']]"
        ));
        sim.run_for(secs(20));
        let (open, hidden): (Vec<_>, Vec<_>) =
            sim.peers().partition(|&it| sim.population().traits(it).nat == Nat::Open);
        let (leavers, stayers) = open.split_at(2);
        assert!(!stayers.is_empty(), "the scene is not set");
        let restarted = [stayers, &hidden[1..]].concat();
        restarted.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
        sim.run_for(secs(3));
        restarted.iter().for_each(|&peer| sim.restart(peer));
        sim.run_for(secs(25));
        let invite = sim.invite(hidden[0]);
        leavers.iter().for_each(|&peer| sim.leave(peer));
        let newcomer = sim.join_with(invite);
        assert!(sim.run_until(secs(30), |sim| sim.is_in_play(newcomer)), "known issue 1393: on seed {seed}");
    }
}
