//! A request is charged what it costs the hosts, however short it is.

use std::time::Duration;

use api::{Outcome, Refusal, Reply, Request};
use driftmoor_sim::Sim;
use peer::Limits;
use peer::hostile::Demand;
use rules::{Action, Breach};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{ActionId, CellId, Data};

use crate::telling::{Telling, is_saved, secs};

const CELL: CellId = CellId(0);
const OVERLOADED: Outcome = Outcome::Refused { why: Refusal::Overloaded };
/// Each takes a block of the disk, and is counted in `chunk_bytes` by this length.
const SKETCH: u64 = 8;

/// One cell, its coordinator, and the others.
fn island(peers: u32) -> (Sim, PeerNo, Vec<PeerNo>) {
    let cells = 1.0 / f64::from(peers);
    let mut sim = Sim::story(&format!("peers.online = {peers}\nworld.cells_per_peer = {cells:?}\nworld.cell_kb = 0"));
    sim.run_for(secs(10));
    let coordinator = sim.coordinator(CELL).unwrap();
    let others = sim.all_but(&[coordinator]);
    (sim, coordinator, others)
}

fn sketch(number: u64) -> Action {
    Action::Paint { data: Data(number.to_le_bytes().to_vec().into()) }
}

fn log_bytes(sim: &Sim, host: PeerNo) -> usize {
    sim.shelf(host, CELL).iter().map(|(_, record)| record.len()).sum()
}

/// Each painter sends twenty sketches a second. Once a second the talker must get through, and the hosts are looked at.
fn paint(sim: &mut Sim, painters: &[PeerNo], talker: PeerNo, seconds: u64, mut look: impl FnMut(&mut Sim)) {
    let mut sent = Vec::new();
    for _ in 0..seconds {
        for _ in 0..20 {
            for &painter in painters {
                sent.push((painter, sim.send(painter, sketch(sent.len() as u64))));
            }
            sim.run_for(secs(1) / 20);
        }
        sim.gets_through(1, talker);
        look(sim);
    }
    sim.run_for(secs(1));
    let outcomes = Vec::from_iter(sent.into_iter().map(|(painter, id)| sim.outcome(painter, id)));
    assert!(outcomes.iter().flatten().any(|outcome| is_saved(*outcome)));
    assert_eq!(outcomes.iter().find(|it| !it.is_some_and(|it| is_saved(it) || it == OVERLOADED)), None);
}

#[test]
fn an_action_that_is_too_long_for_any_cell_is_answered_at_once_and_reaches_no_log() {
    let (mut sim, coordinator, others) = island(5);
    let (player, long) = (others[0], |len| Data(vec![b'a'; len].into()));
    let say = |len| Action::Say { text: "a".repeat(len) };
    for action in
        [say(250_000), say(16_000), Action::Write { data: long(17_000) }, Action::Paint { data: long(60_000) }]
    {
        let asked = sim.now();
        assert_eq!(sim.act(player, action.clone()), Outcome::AgainstRules { why: Breach::TooLong });
        assert!(sim.now() - asked < Duration::from_millis(50), "it took {:?}", sim.now() - asked);
        let to = sim.id(coordinator);
        let posted = sim.ask(player, |tag| Request::Post { tag, nonce: None, to, action });
        assert!(matches!(posted, Reply::Posted { breach: Some(Breach::TooLong), .. }), "{posted:?}");
    }

    // Nor does it help to alter one's peer.
    let (victim, action) = (sim.contact(coordinator), wire::encode(&say(100_000)));
    sim.tamper(player, |peer| peer.demand(victim, CELL, Demand::SessionRequest(1)));
    sim.run_for(secs(1));
    sim.tamper(player, |peer| peer.demand(victim, CELL, Demand::Act { login: 1 << 10, id: ActionId(1000), action }));
    for _ in 0..1000 {
        sim.run_for(Duration::from_millis(2));
        assert!(log_bytes(&sim, coordinator) < 100_000, "it was proposed");
    }
}

#[test]
fn short_murals_keep_within_the_disk_limits_of_most_hosts_or_of_one() {
    for limited in [4, 1] {
        let (mut sim, _, others) = island(5);
        let (hosts, room) = (&others[..limited], 1 << 20);
        hosts.iter().for_each(|&host| sim.limit(host, Limits { disk: Some(room), upload_kbit: None }));
        let before = sim.status(hosts[0]).chunk_bytes;
        let blocks = |sim: &mut Sim| sim.status(hosts[0]).chunk_bytes.saturating_sub(before) / SKETCH;
        paint(&mut sim, &others[1..3], others[3], 45, |sim| {
            let taken = blocks(sim) * Limits::on_disk(SKETCH);
            assert!(taken <= room, "murals take {taken} bytes");
        });
        sim.within(60, "the old murals are erased", |sim| blocks(sim) < 100);
        sim.saves(others[1], sketch(u64::MAX));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_peer_that_starts_with_a_full_disk_erases_its_spare_chunks() {
    let (mut sim, host, _) = island(1);
    let before = sim.status(host).chunk_bytes;
    (0..50).for_each(|number| sim.saves(host, sketch(number)));
    sim.run_for(secs(120));
    sim.crash(host, DiskFate::Kept);
    sim.condition(host, |conditions| conditions.disk_full = true);
    sim.restart(host);
    sim.limit(host, Limits { disk: Some(200_000), upload_kbit: None });
    sim.within(40, "the old murals are erased", |sim| sim.status(host).chunk_bytes < before + 30 * SKETCH);
}

#[test]
fn painting_does_not_outrun_the_disks_of_all_hosts_or_of_most_or_of_one() {
    for slow in [5, 4, 1] {
        let (mut sim, coordinator, others) = island(5);
        let hosts = [&others[..], &[coordinator]].concat();
        for &host in &hosts[..slow] {
            sim.condition(host, |conditions| conditions.fsync = Duration::from_millis(50));
        }
        paint(&mut sim, &others[..3], others[3], 100, |sim| {
            let longest = hosts.iter().map(|&host| log_bytes(sim, host)).max().unwrap();
            assert!(longest < 100_000, "a log has grown to {longest} bytes");
        });
        sim.assert_promises_kept();
    }
}

#[test]
fn one_who_paints_without_end_leaves_the_others_their_turn() {
    let (mut sim, _, others) = island(5);
    let mut numbers = 1 << 40..;
    paint(&mut sim, &others[..1], others[1], 20, |sim| sim.saves(others[2], sketch(numbers.next().unwrap())));
    sim.assert_promises_kept();
}

/// Most of an island's players keep several writings under way until its hosts are full, and go on. Another talks.
fn wait_beside_writers(lens: &[usize], uplink_mbit: f64, mut meanwhile: impl FnMut(&mut Sim, PeerNo, u64)) {
    let (mut sim, _, others) = island(9);
    let (talker, writers, room) = (others[0], &others[1..], 2 << 20);
    for host in sim.peers() {
        sim.condition(host, |line| line.uplink_mbit = uplink_mbit);
    }
    sim.run_for(secs(30));
    sim.peers().for_each(|host| sim.limit(host, Limits { disk: Some(room), upload_kbit: None }));
    let (mut longest, mut numbers, mut open) = (Duration::ZERO, 0u64.., Vec::new());
    let (mut line, mut said, mut was_full) = (None, sim.now(), false);
    for step in 0..1500 {
        meanwhile(&mut sim, talker, step);
        was_full |=
            open.iter().any(|&(writer, id)| sim.is_running(writer) && sim.outcome(writer, id) == Some(OVERLOADED));
        open.retain(|&(writer, id)| sim.is_running(writer) && sim.outcome(writer, id).is_none());
        for &writer in writers {
            if sim.is_in_play(writer) && open.iter().filter(|(it, _)| *it == writer).count() < 8 {
                let number = numbers.next().unwrap();
                let data = number.to_le_bytes().repeat(lens[number as usize % lens.len()] / 8);
                open.push((writer, sim.send(writer, Action::Write { data: Data(data.into()) })));
            }
        }
        if line.is_none_or(|id| sim.outcome(talker, id).is_some_and(is_saved)) {
            (line, said) = (Some(sim.send(talker, Action::Say { text: "hello".into() })), sim.now());
        }
        sim.run_for(Duration::from_millis(20));
        longest = longest.max(sim.now() - said);
    }
    let taken = sim.status(talker).chunk_bytes;
    assert!(longest < secs(2), "a line waited {longest:?} beside writings of {lens:?} bytes at {uplink_mbit} Mbit/s");
    assert!(was_full && taken < room, "the hosts took {taken} bytes");
}

#[test]
fn nobody_waits_for_long_writings_that_full_hosts_have_no_room_for() {
    wait_beside_writers(&[16_000], 10.0, |_, _, _| {});
    wait_beside_writers(&[16_000], 200.0, |_, _, _| {});
}

#[test]
fn nor_for_shorter_ones() {
    wait_beside_writers(&[1_900], 200.0, |_, _, _| {});
    wait_beside_writers(&[16, 120, 3_000, 16_000, 1_000], 50.0, |_, _, _| {});
}

#[test]
fn nor_for_those_that_a_new_coordinator_is_sent_at_once() {
    wait_beside_writers(&[16_000, 3_000, 120], 200.0, |sim, talker, step| {
        if let Some(coordinator) = sim.coordinator(CELL).filter(|&it| it != talker && step % 400 == 399) {
            sim.crash(coordinator, DiskFate::Kept);
        }
    });
}

#[test]
fn nor_for_those_of_a_newcomer_to_a_cell_that_slept_on_full_hosts() {
    for delay_ms in [0, 300, 600] {
        let mut sim = Sim::story("peers.online = 9\nworld.cells_per_peer = 0.5\nworld.cell_kb = 0");
        sim.run_for(secs(10));
        let (cell, elsewhere) = (CELL, CellId(1));
        for player in sim.peers() {
            if sim.cell_of(player) != Some(elsewhere) {
                sim.travel(player, elsewhere);
            }
        }
        let full = sim.coordinator(cell).map(|coordinator| sim.all_but(&[coordinator])).unwrap();
        full.iter().for_each(|&host| sim.limit(host, Limits { disk: Some(10_000), upload_kbit: None }));
        sim.run_for(secs(20) + Duration::from_millis(delay_ms));
        sim.travel(full[0], cell);
        let writing = sim.send(full[0], Action::Write { data: Data(vec![1; 16_000].into()) });
        let due = sim.now() + secs(1);
        sim.gets_through(1, full[0]);
        sim.run_for(due - sim.now());
        assert_eq!(sim.outcome(full[0], writing), Some(OVERLOADED));
    }
}

fn fill(sim: &mut Sim, host: PeerNo) {
    sim.limit(host, Limits { disk: Some(100), upload_kbit: None });
}

/// Only a pair that is always on has two voters.
fn restart_always_on(sim: &mut Sim, host: PeerNo) {
    sim.restart(host);
    sim.tamper(host, |peer| peer.set_always_on());
}

/// The writer has room, and coordinates. All the others have none.
fn full_hosts_beside_a_writer(peers: u32) -> (Sim, PeerNo, Vec<PeerNo>) {
    let (mut sim, ..) = island(peers);
    sim.peers().for_each(|host| sim.tamper(host, |peer| peer.set_always_on()));
    sim.run_for(secs(10));
    assert_eq!(sim.voters(CELL).len(), peers as usize);
    let writer = sim.coordinator(CELL).unwrap();
    let full = sim.all_but(&[writer]);
    full.iter().for_each(|&host| fill(&mut sim, host));
    (sim, writer, full)
}

#[test]
fn a_writing_that_was_under_way_when_room_ran_out_does_not_freeze_the_cell() {
    for (peers, len, restarts) in [(2, 12, false), (2, 16_000, false), (2, 16_000, true), (5, 3_000, false)] {
        let (mut sim, writer, full) = full_hosts_beside_a_writer(peers);
        sim.send(writer, Action::Write { data: Data(vec![1; len].into()) });
        sim.run_for(secs(1));
        if restarts {
            sim.peers().for_each(|host| sim.crash(host, DiskFate::Kept));
            sim.peers().for_each(|host| restart_always_on(&mut sim, host));
            full.iter().for_each(|&host| fill(&mut sim, host));
        }
        sim.peers().for_each(|player| sim.saves(player, Action::Say { text: "hello".into() }));
        assert_eq!(sim.act(writer, Action::Write { data: Data(vec![2; len].into()) }), OVERLOADED);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_full_voter_is_given_no_writing_however_often_it_or_the_writer_restarts() {
    for (len, both) in [(12, false), (16_000, false), (12, true), (16_000, true)] {
        let (mut sim, writer, full) = full_hosts_beside_a_writer(2);
        sim.run_for(secs(2));
        for away in 5..9 {
            sim.crash(full[0], DiskFate::Kept);
            if both {
                sim.crash(writer, DiskFate::Kept);
                restart_always_on(&mut sim, writer);
            }
            sim.run_for(secs(away));
            let writing = sim.send(writer, Action::Write { data: Data(vec![away as u8; len].into()) });
            restart_always_on(&mut sim, full[0]);
            fill(&mut sim, full[0]);
            sim.gets_through(10, writer);
            sim.run_for(secs(2));
            assert_eq!(sim.voters(CELL).len(), 2);
            assert!(!sim.outcome(writer, writing).is_some_and(is_saved), "{len} bytes were taken");
        }
        sim.assert_promises_kept();
    }
}

/// A writer that has restarted takes the other's vote for a moment, saves alone, and gives the vote back.
#[test]
fn a_writing_that_was_saved_just_before_a_full_peer_got_its_vote_does_not_freeze_the_cell() {
    for (len, delay_ms) in [12, 16_000].into_iter().flat_map(|len| [0, 300, 1500, 3000].map(|delay| (len, delay))) {
        let (mut sim, writer, full) = full_hosts_beside_a_writer(2);
        sim.peers().for_each(|host| sim.condition(host, |conditions| conditions.fsync = Duration::ZERO));
        sim.run_for(secs(2));
        for away in 5..9 {
            sim.peers().for_each(|host| sim.crash(host, DiskFate::Kept));
            restart_always_on(&mut sim, writer);
            sim.run_for(secs(away));
            sim.send(writer, Action::Write { data: Data(vec![away as u8; len].into()) });
            sim.run_for(Duration::from_millis(delay_ms));
            restart_always_on(&mut sim, full[0]);
            fill(&mut sim, full[0]);
            sim.run_for(secs(7));
            sim.saves(writer, Action::Say { text: "hello".into() });
        }
        sim.assert_promises_kept();
    }
}

#[test]
fn long_writings_whose_turn_never_comes_are_refused_and_not_left_unknown() {
    let (mut sim, _, others) = island(9);
    sim.run_for(secs(20));
    let writing = |number| Action::Write { data: Data(vec![number; 16_000].into()) };
    let ids = Vec::from_iter((0..25).map(|number| sim.send(others[0], writing(number))));
    sim.run_for(secs(11));
    let mut outcomes = Vec::from_iter(ids.into_iter().filter_map(|id| sim.outcome(others[0], id)));
    outcomes.retain(|outcome| !is_saved(*outcome));
    assert!((1..25).contains(&outcomes.len()) && outcomes.iter().all(|it| *it == OVERLOADED), "{outcomes:?}");
    sim.assert_promises_kept();
}
