//! Too few players for a crowd, who ask more of one cell than its coordinator's line carries.

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::Sim;
use peer::Note;
use rules::Action;
use wire::Time;

use crate::telling::{Telling, secs};

/// So many players each write so many bytes, once a second. The last 30 of 50 seconds are judged.
fn write_at_once(players: u32, bytes: usize, mbit: f32) {
    write_at_once_with("", players, bytes, mbit);
}

/// Returns the world after the writing, and when the judged seconds began.
fn after_writing(keys: &str, players: u32, bytes: usize, mbit: f32) -> (Sim, Time) {
    let mut sim = Sim::story(&format!(
        "peers.online = {players}\npeers.uplink_mbit = [[1.0, {mbit}]]\n\
         world.cells_per_peer = 0.01\nworld.cell_kb = 20\n{keys}"
    ));
    sim.run_for(secs(20));
    let judged = sim.now() + secs(20);
    for second in 0..50 {
        for player in sim.peers() {
            sim.send(player, Action::Write { data: wire::Data(vec![second; bytes].into()) });
            sim.run_for(secs(1) / players);
        }
    }
    (sim, judged)
}

fn write_at_once_with(keys: &str, players: u32, bytes: usize, mbit: f32) {
    let (sim, judged) = after_writing(keys, players, bytes, mbit);
    let replies = sim.peers().flat_map(|peer| &sim.transcript(peer).replies).filter(|(at, _)| *at >= judged);
    let (mut saved, mut refused, mut others) = (0, 0, Vec::new());
    for (_, reply) in replies {
        match reply {
            Reply::Outcome { outcome: Outcome::Saved { .. }, .. } => saved += 1,
            Reply::Outcome { outcome: Outcome::Refused { why: Refusal::Overloaded }, .. } => refused += 1,
            Reply::Outcome { outcome, .. } => others.push(*outcome),
            _ => {}
        }
    }
    let epochs = sim.notes().iter().filter(|(at, _, it)| *at >= judged && matches!(it, Note::Elected { .. })).count();
    println!("{saved} saved, {refused} refused, {} others, {epochs} new epochs", others.len());
    assert!(others.is_empty(), "{} actions ended otherwise, such as {:?}", others.len(), others[0]);
    assert!(epochs <= 1, "the cell changed hands {epochs} times");
    // Eight copies of each.
    let carried = (30.0 * mbit * 125_000.0) as usize / (8 * bytes);
    assert!(saved >= carried.min(30 * players as usize) / 3, "{saved} were saved, and the line carries {carried}");
    sim.assert_promises_kept();
}

#[test]
fn a_busy_cell_keeps_its_coordinator_saves_what_fits_and_refuses_the_rest() {
    write_at_once(12, 1500, 1.5);
}

#[test]
fn so_it_does_on_a_thinner_line() {
    write_at_once(12, 1500, 0.95);
}

#[test]
fn so_it_does_with_long_writings_on_a_good_line() {
    write_at_once(18, 16_000, 10.0);
}

#[test]
fn so_it_does_with_many_short_ones() {
    write_at_once(28, 450, 1.0);
}

#[test]
fn a_long_writing_now_and_then_does_not_send_the_cell_from_voter_to_voter() {
    let mut sim = Sim::story(
        "peers.online = 7\npeers.uplink_mbit = [[1.0, 2.5]]\npeers.queue_ms = 60\nworld.cells_per_peer = 0.01\nworld.cell_kb = 20",
    );
    sim.run_for(secs(20));
    let (began, mut rng) = (sim.now(), wire::Rng::with_seed(1));
    for _ in 0..120 {
        for player in sim.peers() {
            let bytes = if rng.u8(..50) == 0 { 15_000 } else { 300 };
            sim.send(player, Action::Write { data: wire::Data(vec![rng.u8(..); bytes].into()) });
            sim.run_for(secs(1) / 14);
        }
    }
    let epochs = sim.notes().iter().filter(|(at, _, it)| *at >= began && matches!(it, Note::Elected { .. })).count();
    assert!(epochs <= 9, "the cell changed hands {epochs} times");
    sim.assert_promises_kept();
}

#[test]
fn so_it_does_with_long_writings_on_the_thinnest_line() {
    write_at_once(5, 16_000, 0.5);
}

#[test]
fn so_it_does_behind_routers() {
    for seed in 1..=4 {
        let keys = format!("seed = {seed}\npeers.nat = [[0.5, 'open'], [0.25, 'cone'], [0.25, 'symmetric']]");
        write_at_once_with(&keys, 14, 1700, 1.0);
    }
}

#[test]
#[should_panic(expected = "known issue 733")]
fn no_long_writing_ends_unknown_among_more_writers_on_the_thinnest_line() {
    for players in [8, 10, 12] {
        let (sim, judged) = after_writing("", players, 16_000, 0.5);
        let is_unknown = |reply: &Reply| matches!(reply, Reply::Outcome { outcome: Outcome::Unknown, .. });
        assert!(!sim.peers().any(|it| sim.was_told(it, judged, is_unknown)), "known issue 733: among {players}");
    }
}
