//! Peers whose owners allow them only so much.

use api::{Limit, Outcome, Refusal};
use driftmoor_sim::Sim;
use peer::Limits;
use rules::Action;
use rules::limits::MAX_DATA;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Data};

use crate::telling::{Telling, busy_world, is_saved, secs};

const MB: u64 = 1 << 20;

fn disk(bytes: u64) -> Limits {
    Limits { disk: Some(bytes), upload_kbit: None }
}

fn group_sizes(sim: &Sim) -> impl Iterator<Item = usize> {
    (0..sim.population().world().cells).map(|cell| sim.voters(CellId(cell)).len())
}

fn seats(sim: &Sim, peer: PeerNo) -> usize {
    (0..sim.population().world().cells).filter(|cell| sim.voters(CellId(*cell)).contains(&peer)).count()
}

fn mural(number: u8) -> Action {
    Action::Paint { data: Data(vec![number; MAX_DATA].into()) }
}

#[test]
fn a_peer_over_its_disk_limit_hands_on_seats_with_no_group_ever_short_and_then_erases_their_chunks() {
    let mut sim = busy_world("peers.online = 14\nworld.cell_kb = 1000");
    let (_, _, frugal) = sim.guest();
    let before = sim.status(frugal).chunk_bytes;
    let room = before / 2;
    sim.limit(frugal, disk(room));
    sim.within(120, "it has come down to its limit", |sim| {
        assert!(group_sizes(sim).all(|voters| voters >= 9));
        sim.status(frugal).chunk_bytes < room
    });
    assert_eq!(sim.status(frugal).at_limit, Some(Limit::Disk));

    // It has the fewest seats, so it would be everybody's first choice.
    let (kept, victim) = (seats(&sim, frugal), sim.all_but(&[frugal])[0]);
    sim.crash(victim, DiskFate::UnsyncedLost);
    sim.within(30, "the others have mended every group", |sim| {
        seats(sim, victim) == 0 && group_sizes(sim).all(|voters| voters == 9)
    });
    assert!(kept > 0 && seats(&sim, frugal) <= kept);
    sim.assert_promises_kept();
}

#[test]
fn a_cell_that_is_too_big_for_the_most_willing_peer_is_mended_by_another() {
    let mut sim = Sim::story("world.cells_per_peer = 0.1\nworld.cell_kb = 6000");
    let (cell, voters) = (CellId(0), sim.voters(CellId(0)));
    let outsiders = sim.all_but(&voters);
    // Among equals, the lowest id is recruited.
    let last_choice = outsiders.iter().copied().max_by_key(|peer| sim.id(*peer)).unwrap();
    outsiders.iter().filter(|peer| **peer != last_choice).for_each(|peer| sim.limit(*peer, disk(3 * MB)));
    sim.crash(voters[0], DiskFate::UnsyncedLost);
    sim.within(40, "the one with room has the seat", |sim| sim.voters(cell).contains(&last_choice));
    sim.assert_promises_kept();
}

#[test]
fn a_peer_that_found_a_cell_too_big_takes_a_seat_in_it_once_it_has_the_room() {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1\nworld.cell_kb = 6000");
    let (cell, voters) = (CellId(0), sim.voters(CellId(0)));
    let outsider = sim.all_but(&voters)[0];
    sim.limit(outsider, disk(6 * MB));
    sim.crash(voters[0], DiskFate::UnsyncedLost);
    sim.run_for(secs(40));
    assert_eq!((sim.voters(cell).len(), sim.status(outsider).at_limit), (8, None));
    // As when its other cells have shrunk, or been handed on.
    sim.limit(outsider, disk(12 * MB));
    sim.within(60, "it has the seat", |sim| sim.voters(cell).contains(&outsider));
    sim.assert_promises_kept();
}

/// The world's only cell takes two thirds of the peer's room. So its chunks fit once, and not twice.
fn comes_back_with_chunks_and_no_log(sim: &mut Sim, peer: PeerNo, away_s: u64) {
    let chunk_bytes = sim.status(peer).chunk_bytes;
    sim.crash(peer, DiskFate::UnsyncedLost);
    sim.lose_log(peer);
    sim.run_for(secs(away_s));
    sim.rejoin(peer, sim.all_but(&[peer])[0]);
    sim.limit(peer, disk(chunk_bytes * 3 / 2));
    assert_eq!(sim.status(peer).chunk_bytes, chunk_bytes);
}

#[test]
fn one_of_two_voters_that_has_lost_its_log_counts_its_chunks_once_and_takes_its_seat_back() {
    let mut sim =
        Sim::story("peers.online = 2\npeers.always_on = 2\nworld.cells_per_peer = 0.5\nworld.cell_kb = 20000");
    comes_back_with_chunks_and_no_log(&mut sim, PeerNo(1), 10);
    assert!(sim.judge().is_frozen(CellId(0)));
    sim.within(120, "the cell runs again", |sim| !sim.judge().is_frozen(CellId(0)));
    sim.assert_promises_kept();
}

#[test]
fn so_does_one_whose_group_has_gone_on_without_it() {
    let mut sim = Sim::story("peers.online = 5\nworld.cells_per_peer = 0.2\nworld.cell_kb = 20000");
    comes_back_with_chunks_and_no_log(&mut sim, PeerNo(1), 30);
    assert_eq!(seats(&sim, PeerNo(1)), 0);
    sim.within(120, "it has a seat", |sim| seats(sim, PeerNo(1)) == 1);
    sim.assert_promises_kept();
}

#[test]
fn a_peer_that_nobody_can_replace_refuses_bulk_at_its_limit_but_nothing_else_and_collects_old_murals() {
    let (mut sim, peer) = (Sim::story("peers.online = 1\nworld.cells_per_peer = 1"), PeerNo(0));
    let room = sim.status(peer).chunk_bytes + 2 * MB;
    sim.limit(peer, disk(room));
    // One that is painted over at once may never be written.
    let paint = |number| {
        sim.run_for(secs(1) / 20);
        sim.act(peer, mural(number))
    };
    let refusal = (0..100).map(paint).find(|outcome| !is_saved(*outcome));
    assert_eq!(refusal, Some(Outcome::Refused { why: Refusal::Overloaded }));
    assert!(sim.status(peer).chunk_bytes < room);
    assert!(is_saved(sim.say(peer, "words still fit")));

    sim.run_for(secs(40));
    assert!(sim.status(peer).chunk_bytes < room - MB);
    sim.saves(peer, mural(255));

    // Those few fitted among its spare chunks. These come to more than all its room.
    for number in 100..255 {
        sim.run_for(secs(5));
        sim.saves(peer, mural(number));
        assert!(sim.status(peer).chunk_bytes < room);
    }
    sim.run_for(secs(40));
    assert!(sim.status(peer).chunk_bytes < room - MB);
    sim.assert_promises_kept();
}

#[test]
fn a_cell_that_outgrows_most_of_its_hosts_refuses_long_writings_and_keeps_up_with_all_else() {
    for roomy in [0, 4] {
        let (mut sim, cell) = (Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1"), CellId(0));
        let voters = sim.voters(cell);
        let room = sim.status(voters[0]).chunk_bytes + 4 * MB;
        sim.all_but(&voters[..roomy]).into_iter().for_each(|peer| sim.limit(peer, disk(room)));
        let (writer, talker) = (voters[0], voters[8]);
        let mut writings = Vec::new();
        for number in 0..=255 {
            let writing = || Action::Write { data: Data(vec![number; MAX_DATA].into()) };
            let others = if number % 16 == 0 { sim.all_but(&[writer, talker]) } else { Vec::new() };
            for peer in [writer].into_iter().chain(others) {
                writings.push((number, peer, sim.send(peer, writing())));
            }
            sim.gets_through(2, talker);
            sim.run_for(secs(1));
            for peer in sim.all_but(&voters[..roomy]) {
                let records: usize = sim.shelf(peer, cell).iter().map(|(_, value)| value.len()).sum();
                let used = sim.status(peer).chunk_bytes + records as u64;
                assert!(used <= room, "the cell took a writing that {peer} had no room for: {used} of {room}");
            }
        }
        // A checkpoint frees the room of the log before it, so a few are rightly taken now and then, from whoever writes next.
        let late = writings.into_iter().filter(|(number, ..)| *number > 160);
        let mut late = Vec::from_iter(late.map(|(_, peer, id)| sim.outcome(peer, id)));
        let sent = late.len();
        late.retain(|outcome| *outcome != Some(Outcome::Refused { why: Refusal::Overloaded }));
        assert!(late.len() <= sent / 10 && late.iter().all(|outcome| outcome.is_some_and(is_saved)), "{late:?}");
        sim.assert_promises_kept();
    }
}

#[test]
fn with_no_limit_an_old_mural_is_kept_for_an_hour_and_then_collected() {
    let keys = "peers.online = 1\nworld.cells_per_peer = 1\nduration = '2h'";
    let (mut sim, peer) = (Sim::story(keys), PeerNo(0));
    sim.saves(peer, mural(0));
    sim.run_for(secs(10));
    let with_one = sim.status(peer).chunk_bytes;
    sim.saves(peer, mural(1));
    sim.run_for(secs(3500));
    assert!(sim.status(peer).chunk_bytes >= with_one + MAX_DATA as u64);
    sim.run_for(secs(200));
    assert!(sim.status(peer).chunk_bytes <= with_one);
}

#[test]
fn a_peer_whose_limited_uplink_stays_full_hands_on_its_busy_seats_and_takes_no_more() {
    let mut sim = Sim::story(
        "peers.online = 20\nworld.cells_per_peer = 0.5\nplayers.actions_per_s = 30\nplayers.mix = { walk = 0.5, say = 0.5 }",
    );
    sim.judge();
    let frugal = sim.peers().max_by_key(|peer| seats(&sim, *peer)).unwrap();
    let before = seats(&sim, frugal);
    sim.condition(frugal, |line| line.uplink_mbit = 0.4);
    sim.limit(frugal, Limits { disk: None, upload_kbit: Some(400) });
    sim.within(60, "it says so", |sim| sim.status(frugal).at_limit == Some(Limit::Upload));
    sim.within(90, "it has room to breathe", |sim| {
        assert!(group_sizes(sim).all(|voters| voters >= 9));
        seats(sim, frugal) < before && sim.status(frugal).at_limit.is_none()
    });
    sim.gets_through(5, frugal);
    sim.assert_promises_kept();
}

#[test]
fn among_friends_a_coordinator_takes_a_traveller_from_a_cell_that_it_has_no_room_for() {
    let (mut sim, founder) = (crate::small_worlds::world_of(3), PeerNo(0));
    let from = sim.cell_of(founder).unwrap();
    (0..150).for_each(|byte| sim.saves(founder, Action::Write { data: Data(vec![byte; 16_000].into()) }));
    sim.run_for(secs(30));
    let (frugal, to) = (sim.join(founder), CellId(from.0 + 1));
    sim.limit(frugal, disk(MB));
    sim.gets_through(5, frugal);
    sim.travel(frugal, to);
    sim.within(300, "it coordinates where it plays", |sim| sim.coordinator(to) == Some(frugal));
    assert!(!sim.voters(from).contains(&frugal));
    sim.travel(founder, to);
    sim.assert_promises_kept();
}
