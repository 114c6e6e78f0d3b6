//! A crossing that is interrupted at each of its steps leaves the avatar in exactly one cell, with all its items.
//!
//! The steps are not guessed. A seed repeats exactly, so one undisturbed rehearsal lists every instant at which the
//! traveller or either coordinator sent a packet or finished a write. The crossing is then played again for each, and
//! cut short just after it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Outcome, Refusal};
use driftmoor_sim::{Sim, Verdict};
use rayon::prelude::*;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Lane, Time};

use crate::telling::{Journey, Telling, secs};

/// Finer than any fsync.
const GLANCE: Duration = Duration::from_micros(200);

fn at_the_border() -> (Sim, Journey) {
    let scene = |seed| {
        let mut sim =
            Sim::story(&format!("seed = {seed}\npeers.online = 10\nworld.cells_per_peer = 0.4\nworld.cell_kb = 20"));
        let journey = sim.try_journey()?;
        sim.destinations_majority_but(&journey, None).map(|_| (sim, journey))
    };
    (1..20).find_map(scene).expect("the scene is not set")
}

/// Every instant from the request until the source has forgotten the avatar.
fn steps() -> Vec<Time> {
    let (mut sim, journey) = at_the_border();
    let Journey { traveller, from, to, .. } = journey;
    let [source, destination] = [from, to].map(|cell| sim.coordinator(cell).unwrap());
    let steps = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = steps.clone();
    sim.intercept(move |now, sender, _, packet| {
        if packet.lane != Lane::Probe && [traveller, source, destination].contains(&sender) {
            noted.lock().unwrap().insert(now);
        }
        Verdict::Pass
    });

    let (world, player, began) = (*sim.population().world(), sim.id(traveller), sim.now());
    let disks = |sim: &Sim| [sim.shelf(source, from), sim.shelf(destination, to)];
    let mut written = disks(&sim);
    sim.send(traveller, journey.crossing.clone());
    loop {
        assert!(sim.now() < began + secs(10), "the rehearsal never ended");
        sim.run_for(GLANCE);
        if std::mem::replace(&mut written, disks(&sim)) != written {
            steps.lock().unwrap().insert(sim.now());
            let (_, left) = stage::judging::audit(&world, &written[0]).unwrap();
            if !left.ledger.avatars.contains(&player) && left.outbound.is_empty() {
                break;
            }
        }
    }
    let steps: Vec<_> = steps.lock().unwrap().iter().copied().collect();
    assert_eq!(sim.whereabouts(&journey), to);
    assert!(steps.len() >= 8, "four commits are at least eight steps");
    steps
}

/// Kills the `victims` at each step, and starts them again after `outage`. Returns where the avatar has ended up.
fn interrupt_each_step(outage: Duration, victims: impl Fn(&mut Sim, &Journey) -> Vec<PeerNo> + Sync) -> Vec<CellId> {
    let play = |(number, step): (usize, Time)| {
        let (mut sim, journey) = at_the_border();
        let (traveller, victims) = (journey.traveller, victims(&mut sim, &journey));
        let crossing = sim.send(traveller, journey.crossing.clone());
        sim.run_to(Time(step.0 + 1));

        // Steps come in runs within which no disk changes, so both fates meet every state.
        let fate = [DiskFate::Kept, DiskFate::UnsyncedLost][number % 2];
        victims.iter().for_each(|victim| sim.crash(*victim, fate));
        sim.run_for(outage);
        victims.iter().for_each(|victim| sim.restart(*victim));

        let story = format!("the crossing is decided, after {victims:?} died at {step:?} with disks {fate:?}");
        let told = |sim: &Sim| match sim.outcome(traveller, crossing)? {
            Outcome::Saved { .. } => Some(journey.to),
            Outcome::Refused { why: Refusal::DestinationUnavailable } => Some(journey.from),
            _ => None,
        };
        sim.within(30, &story, |sim| sim.is_in_play(traveller) && told(sim) == sim.cell_of(traveller));
        let cell = sim.whereabouts(&journey);
        assert_eq!(Some(cell), told(&sim), "{story}");
        assert!(
            matches!(sim.say(traveller, "made it"), Outcome::Saved { cell: there, .. } if there == cell),
            "{story}"
        );
        sim.assert_promises_kept();
        cell
    };
    steps().into_par_iter().enumerate().map(play).collect()
}

#[test]
fn by_the_death_of_the_sources_coordinator() {
    interrupt_each_step(secs(5), |sim, journey| vec![sim.coordinator(journey.from).unwrap()]);
}

#[test]
fn by_the_death_of_the_destinations_coordinator() {
    interrupt_each_step(secs(5), |sim, journey| vec![sim.coordinator(journey.to).unwrap()]);
}

#[test]
fn by_the_death_of_the_players_own_peer() {
    interrupt_each_step(secs(2), |_, journey| vec![journey.traveller]);
}

#[test]
fn by_the_source_losing_its_majority() {
    interrupt_each_step(secs(6), |sim, journey| {
        let destination = sim.coordinator(journey.to).unwrap();
        sim.majority_of(journey.from, &[journey.traveller, destination])
    });
}

#[test]
fn by_the_destination_losing_its_majority() {
    let endings = interrupt_each_step(secs(6), Sim::destinations_majority);
    assert_ne!(endings.first(), endings.last(), "an early loss aborts the crossing, and a late one cannot");
}

#[test]
fn by_the_death_of_both_coordinators() {
    interrupt_each_step(secs(5), |sim, journey| {
        [journey.from, journey.to].map(|cell| sim.coordinator(cell).unwrap()).into()
    });
}

#[test]
fn by_both_cells_losing_their_majority_while_the_player_stays() {
    interrupt_each_step(secs(6), |sim, journey| {
        let majorities = [journey.from, journey.to].map(|cell| sim.majority_of(cell, &[journey.traveller]));
        majorities.into_iter().flatten().collect::<BTreeSet<_>>().into_iter().collect()
    });
}

#[test]
fn by_the_death_of_every_peer() {
    interrupt_each_step(secs(1), |sim, _| sim.peers().collect());
}
