//! One peer asks as much of a coordinator as its line will carry, and the others still see each other in time.

use std::time::Duration;

use driftmoor_sim::Sim;
use peer::hostile::Demand;
use rules::Action;
use stage::{Order, PeerNo};
use wire::{ActionId, Data};

use crate::telling::{Telling, secs};

const PROMPT: Duration = Duration::from_millis(300);
/// The number of the login that [`Demand::SessionRequest`] makes.
const LOGIN: u32 = 1 << 10;

/// For ten seconds, a player makes `a_second` demands of its cell's coordinator, while another there speaks to a third.
/// Returns how long each line took to be heard. With a `handover`, the coordinator says goodbye half way, and the flood follows the cell.
fn waits_during_flood(a_second: u64, mut handover: bool, demand: impl Fn(u64, &api::Audit) -> Demand) -> Vec<Duration> {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 1");
    let (speaker, cell, _) = sim.guest();
    let [listener, flooder] = [18, 19].map(PeerNo);
    for guest in [listener, flooder] {
        if sim.cell_of(guest) != Some(cell) {
            sim.travel(guest, cell);
        }
    }
    // By then the cell has gone to the coordinator that suits these players best.
    sim.run_for(secs(75));
    let (mut coordinator, audit) = (sim.coordinator(cell).unwrap(), sim.audit_of(speaker, cell));
    assert!(![speaker, listener, flooder].contains(&coordinator));
    let mut victim = sim.contact(coordinator);
    sim.tamper(flooder, |peer| peer.demand(victim, cell, Demand::SessionRequest(1)));

    let (mut count, mut waits) = (0, Vec::new());
    let end = sim.now() + secs(10);
    while sim.now() < end {
        if handover && sim.now() + secs(5) >= end {
            sim.obey(Order::Terminate(coordinator));
        }
        let (text, said) = (format!("line {}", waits.len()), sim.now());
        sim.send(speaker, Action::Say { text: text.clone() });
        let heard = |sim: &Sim| sim.sight(listener).unwrap().view.chat.iter().any(|line| line.text == text);
        while !heard(&sim) && sim.now() - said < secs(3) {
            for _ in 0..a_second / 100 {
                count += 1;
                sim.tamper(flooder, |peer| peer.demand(victim, cell, demand(count, &audit)));
            }
            sim.run_for(secs(1) / 100);
        }
        waits.push(sim.now() - said);
        if let Some(next) = handover.then(|| sim.coordinator(cell)).flatten().filter(|it| *it != coordinator) {
            (coordinator, victim, handover) = (next, sim.contact(next), false);
            sim.tamper(flooder, |peer| peer.demand(victim, cell, Demand::SessionRequest(1)));
        }
    }
    assert!(!handover, "the cell was not handed over");
    assert_eq!(sim.coordinator(cell), Some(coordinator), "the flood had the right victim");
    waits
}

#[track_caller]
fn assert_others_stay_prompt(a_second: u64, demand: impl Fn(u64, &api::Audit) -> Demand) {
    let waits = waits_during_flood(a_second, false, demand);
    assert!(waits.iter().all(|wait| *wait <= PROMPT), "{waits:?}");
}

fn writing(len: usize) -> impl Fn(u64, &api::Audit) -> Demand {
    let action = Action::Write { data: Data(vec![7; len].into()) };
    move |n, _| Demand::Act { login: LOGIN, id: ActionId(1000 + n), action: wire::encode(&action) }
}

#[test]
fn a_flood_of_lookups_leaves_the_others_prompt() {
    assert_others_stay_prompt(5000, |n, _| if n % 2 == 0 { Demand::Lookup } else { Demand::Where });
}

#[test]
fn a_flood_of_session_requests_leaves_the_others_prompt() {
    assert_others_stay_prompt(3000, |n, _| Demand::SessionRequest(n as u32));
}

#[test]
fn a_flood_of_reads_leaves_the_others_prompt() {
    assert_others_stay_prompt(4000, |n, audit| match n % 4 {
        0 => Demand::Peek,
        1 => Demand::Audit,
        2 => Demand::Events,
        _ => Demand::Chunk(audit.view.mural.unwrap().hash),
    });
}

#[test]
fn a_flood_of_small_actions_leaves_the_others_prompt() {
    let action = Action::Walk { to: rules::Spot { x: 128, y: 128 } };
    assert_others_stay_prompt(3000, |n, _| Demand::Act {
        login: LOGIN,
        id: ActionId(1000 + n),
        action: wire::encode(&action),
    });
}

#[test]
fn a_flood_of_long_writings_leaves_the_others_prompt() {
    assert_others_stay_prompt(200, writing(8 << 10));
}

#[test]
fn a_flood_of_the_largest_writings_leaves_the_others_prompt() {
    assert_others_stay_prompt(100, writing(rules::limits::MAX_DATA));
}

#[test]
fn so_does_a_flood_during_a_handover() {
    let requests = waits_during_flood(3000, true, |n, _| Demand::SessionRequest(n as u32));
    for waits in [requests, waits_during_flood(200, true, writing(8 << 10))] {
        assert!(waits.iter().all(|wait| *wait <= PROMPT), "{waits:?}");
    }
}
