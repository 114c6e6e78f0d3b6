//! Worlds with fewer peers than a group has seats, and their growing up.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::{CellId, Data};

use crate::telling::{Telling, is_saved, secs};

const FOUNDER: PeerNo = PeerNo(0);

pub fn founded(seed: u64, cells: u32) -> Sim {
    let keys = format!("seed = {seed}\nworld.start = 'founded'\npeers.online = 1\nworld.cells_per_peer = {cells}");
    let mut sim = Sim::story(&keys);
    assert!(is_saved(sim.say(FOUNDER, "in the beginning")));
    sim
}

fn born(sim: &Sim) -> Vec<CellId> {
    (0..sim.population().world().cells).map(CellId).filter(|cell| !sim.voters(*cell).is_empty()).collect()
}

#[track_caller]
pub fn until_every_group_has(sim: &mut Sim, voters: usize) {
    sim.run_for(secs(1));
    let whole = |sim: &mut Sim| born(sim).iter().all(|cell| sim.voters(*cell).len() == voters);
    sim.within(20, &format!("every group has {voters} voters"), whole);
}

pub fn world_of(peers: usize) -> Sim {
    let mut sim = founded(1, 9);
    for _ in 1..peers {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(5, newcomer);
    }
    until_every_group_has(&mut sim, peers);
    sim
}

fn assert_remembers_the_beginning(mut sim: Sim, player: PeerNo) {
    sim.gets_through(10, player);
    assert_eq!(sim.look(player).view.chat[0].text, "in the beginning");
    sim.assert_promises_kept();
}

/// The founder, on a thin line, quits while a new friend is still copying a cell of so many writings.
fn quit_beside_a_friend_who_copies(writings: u8) -> (Sim, PeerNo, bool) {
    let mut sim = world_of(1);
    for byte in 0..writings {
        sim.saves(FOUNDER, rules::Action::Write { data: wire::Data(vec![byte; 16_000].into()) });
    }
    sim.limit(FOUNDER, peer::Limits { disk: None, upload_kbit: Some(1000) });
    let friend = sim.join(FOUNDER);
    sim.gets_through(5, friend);
    sim.run_for(secs(3));
    sim.obey(stage::Order::Terminate(FOUNDER));
    sim.within(20, "the goodbye ends", |sim| !sim.is_running(FOUNDER));
    let has_warned = sim.notes().iter().any(|(.., note)| matches!(note, peer::Note::KeptVotes { .. }));
    (sim, friend, has_warned)
}

#[test]
fn a_goodbye_waits_for_a_friend_who_is_copying_the_only_copy() {
    for writings in [20, 45, 80] {
        let (mut sim, friend, has_warned) = quit_beside_a_friend_who_copies(writings);
        sim.gets_through(3, friend);
        assert!(!has_warned);
        sim.assert_promises_kept();
    }
}

#[test]
fn or_says_that_it_could_not() {
    assert!(quit_beside_a_friend_who_copies(250).2);
}

#[test]
fn also_if_the_friend_has_gone_before_it_had_any_cell() {
    let mut sim = founded(1, 1);
    sim.gets_through(5, FOUNDER);
    for byte in 0..200 {
        sim.saves(FOUNDER, rules::Action::Write { data: wire::Data(vec![byte; 16_000].into()) });
    }
    sim.limit(FOUNDER, peer::Limits { disk: None, upload_kbit: Some(1000) });
    let friend = sim.join(FOUNDER);
    sim.gets_through(5, friend);
    sim.run_for(secs(3));
    sim.crash(friend, DiskFate::Kept);
    sim.run_for(secs(10));
    sim.leave(FOUNDER);
    assert!(sim.notes().iter().any(|(.., note)| matches!(note, peer::Note::KeptVotes { .. })));
    let records =
        [sim.shelf(FOUNDER, wire::CellId(0)), sim.shelf(FOUNDER, wire::CellId(peer::stored::friends_key().shelf))];
    assert_eq!(peer::stored::cells_that_depend_on(&records.concat()), 1);
}

#[test]
fn a_world_of_one_outlives_a_goodbye_a_crash_and_a_power_cut() {
    let mut sim = world_of(1);
    sim.leave(FOUNDER);
    sim.restart(FOUNDER);
    for fate in [DiskFate::Kept, DiskFate::UnsyncedLost] {
        sim.gets_through(2, FOUNDER);
        sim.crash(FOUNDER, fate);
        sim.restart(FOUNDER);
    }
    assert_remembers_the_beginning(sim, FOUNDER);
}

#[test]
fn in_a_world_of_two_either_can_say_goodbye_and_come_back() {
    let mut sim = world_of(2);
    for (leaver, stayer) in [(FOUNDER, PeerNo(1)), (PeerNo(1), FOUNDER)] {
        sim.leave(leaver);
        sim.gets_through(2, stayer);
        sim.restart(leaver);
        sim.gets_through(10, leaver);
        until_every_group_has(&mut sim, 2);
    }
    assert_remembers_the_beginning(sim, FOUNDER);
}

#[test]
fn in_a_world_of_two_one_that_dies_is_waited_for() {
    let mut sim = world_of(2);
    sim.crash(FOUNDER, DiskFate::UnsyncedLost);
    assert!(!is_saved(sim.say(PeerNo(1), "alone")));
    sim.run_for(secs(60));
    sim.restart(FOUNDER);
    assert_remembers_the_beginning(sim, PeerNo(1));
}

#[test]
fn a_world_of_three_dwindles_to_its_last_peer_and_grows_back() {
    let mut sim = world_of(3);
    for leaver in [FOUNDER, PeerNo(1)] {
        sim.leave(leaver);
        sim.gets_through(2, PeerNo(2));
    }
    [FOUNDER, PeerNo(1)].into_iter().for_each(|peer| sim.restart(peer));
    until_every_group_has(&mut sim, 3);
    assert_remembers_the_beginning(sim, FOUNDER);
}

#[test]
fn a_small_world_whose_peers_say_goodbye_at_nearly_the_same_time_is_there_when_they_all_return() {
    for (peers, apart_ms) in [2, 3].into_iter().flat_map(|peers| [0, 30, 100, 300, 1000].map(|ms| (peers, ms))) {
        let mut sim = world_of(peers);
        for peer in sim.peers() {
            sim.obey(stage::Order::Terminate(peer));
            sim.run_for(std::time::Duration::from_millis(apart_ms));
        }
        sim.run_for(stage::GRACE);
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
        sim.peers().for_each(|peer| sim.restart(peer));
        eprintln!("{peers} peers, {apart_ms} ms apart");
        sim.peers().for_each(|peer| sim.gets_through(10, peer));
        until_every_group_has(&mut sim, peers);
        assert_remembers_the_beginning(sim, FOUNDER);
    }
}

#[test]
fn groups_grow_from_one_founder_to_nine_and_stay_findable_as_the_world_outgrows_them() {
    // With this seed, one cell's first nine members all end up far from its key.
    let mut sim = founded(10, 16);
    for joined in 1..120 {
        sim.join(PeerNo(joined / 2));
        sim.run_for(std::time::Duration::from_millis(if joined < 12 { 2000 } else { 300 }));
    }
    sim.within(10, "everybody is in play", |sim| sim.peers().all(|peer| sim.is_in_play(peer)));
    until_every_group_has(&mut sim, 9);

    sim.leave(FOUNDER);
    sim.run_for(secs(20));
    let newcomer = sim.join(PeerNo(119));
    sim.gets_through(5, newcomer);
    for cell in born(&sim) {
        let asked = sim.now();
        sim.audit_of(newcomer, cell);
        assert!(sim.now() - asked < secs(2), "cell {cell} was hard to find");
    }
    until_every_group_has(&mut sim, 9);
    sim.assert_promises_kept();
}

#[test]
fn recruits_take_their_seats_in_a_cell_whose_mural_never_stops_changing() {
    let mut sim = founded(1, 1);
    (0..8).for_each(|_| _ = sim.join(FOUNDER));
    for coat in 0..150 {
        sim.send(FOUNDER, Action::Paint { data: Data(vec![coat; 12_000].into()) });
        sim.run_for(secs(1) / 5);
    }
    assert_eq!(sim.voters(CellId(0)).len(), 9);
    sim.assert_promises_kept();
}

#[test]
fn a_copy_gets_done_though_every_chunk_comes_later_than_it_was_waited_for() {
    let mut sim = founded(1, 1);
    for page in 0..8 {
        assert!(is_saved(sim.act(FOUNDER, Action::Write { data: Data(vec![page; 16_000].into()) })));
    }
    sim.run_for(secs(2));
    sim.condition(FOUNDER, |home| home.uplink_mbit = 0.12);
    sim.join(FOUNDER);
    sim.within(150, "the recruit votes", |sim| sim.voters(CellId(0)).len() == 2);
}

/// Most leave before they hear of their removal, and the last one out is a voter whom they never knew.
#[test]
fn groups_are_soon_whole_after_everybody_has_said_a_hasty_goodbye_and_come_back() {
    for seed in 0..16 {
        let mut sim = Sim::story(&format!("seed = {seed}\npeers.online = 16\nworld.cells_per_peer = 2"));
        let peers: Vec<_> = sim.peers().collect();
        for &peer in &peers {
            sim.obey(Order::Terminate(peer));
            _ = sim.run_until(secs(1) * (2 + (seed + peer.0) % 8) / 10, |sim| !sim.is_running(peer));
            sim.obey(Order::Vanish(peer));
        }
        for &peer in peers.iter().rev() {
            sim.restart(peer);
            sim.run_for(secs(1) / 4);
        }
        let cells = sim.population().world().cells;
        sim.within(30, "every group is whole", |sim| (0..cells).all(|cell| sim.voters(CellId(cell)).len() >= 9));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_player_who_came_once_gets_back_in_when_everybody_whom_it_met_is_away() {
    let mut sim = Sim::story("world.cells_per_peer = 0.25\nworld.cell_kb = 10");
    let morning: Vec<_> = sim.peers().collect();
    let mut evening = Vec::new();
    for leaver in &morning {
        evening.push(sim.join(*leaver));
        sim.run_for(secs(5));
        sim.leave(*leaver);
    }
    sim.run_for(secs(10));
    let visitor = sim.join(evening[0]);
    sim.gets_through(10, visitor);
    sim.run_for(secs(10));
    sim.crash(visitor, DiskFate::Kept);
    sim.run_for(secs(60));

    morning.iter().for_each(|peer| sim.restart(*peer));
    morning.iter().for_each(|peer| sim.gets_through(30, *peer));
    for leaver in evening {
        sim.leave(leaver);
        sim.run_for(secs(5));
    }
    sim.restart(visitor);
    sim.gets_through(20, visitor);
    sim.assert_promises_kept();
}

#[test]
fn an_island_that_was_born_just_before_a_crash_ages_while_its_host_is_away() {
    let mut sim = world_of(1);
    let cell = (0..9).map(CellId).find(|cell| !born(&sim).contains(cell)).unwrap();
    sim.within(20, "it has sailed", |sim| is_saved(sim.act(FOUNDER, Action::Sail { cell })));
    sim.run_for(secs(7));
    let before = sim.look(FOUNDER).tick;
    sim.crash(FOUNDER, DiskFate::Kept);
    sim.run_for(secs(100));
    sim.restart(FOUNDER);
    sim.gets_through(10, FOUNDER);
    let passed = sim.look(FOUNDER).tick.0 - before.0;
    assert!(passed >= 950, "only {passed} tenths of a second have passed");
}

/// How long a crashed voter keeps its votes: from the crash, and from the first ping that it misses.
fn failover(sim: &mut Sim, victim: PeerNo) -> [Duration; 2] {
    sim.crash(victim, DiskFate::Kept);
    let (crashed, first_probe) = (sim.now(), Arc::new(OnceLock::new()));
    let noting = first_probe.clone();
    sim.intercept(move |now, _, to, packet| {
        if to == victim && peer::hostile::is_ping(packet) {
            noting.get_or_init(|| now);
        }
        Verdict::Pass
    });
    sim.within(10, "it has lost its votes", |sim| {
        sim.judge();
        born(sim).iter().all(|&cell| !sim.voters(cell).contains(&victim))
    });
    [crashed, *first_probe.get().unwrap()].map(|since| sim.now() - since)
}

/// The longest over each of four voters as the victim, after two others have had so many `turns` each at being paused.
/// Among so few the first ping can take seconds, so the crash comes at several moments.
fn longest_failover(turns: usize, pauses: bool) -> [Duration; 2] {
    let mut longest = [Duration::ZERO; 2];
    for (victim, delay) in (0..4).flat_map(|victim| (0..4).map(move |delay| (PeerNo(victim), secs(delay) / 2))) {
        let mut sim = world_of(4);
        let paused = &sim.all_but(&[victim])[..2];
        for &voter in paused.iter().cycle().take(2 * turns) {
            pauses.then(|| sim.pause(voter));
            sim.run_for(secs(2));
            pauses.then(|| sim.resume(voter));
            sim.run_for(secs(1));
        }
        sim.run_for(delay);
        let took = failover(&mut sim, victim);
        longest = [0, 1].map(|it| longest[it].max(took[it]));
    }
    longest
}

fn assert_pauses_hold_up_nothing(turns: usize) {
    let (usual, after_pauses) = (longest_failover(turns, false), longest_failover(turns, true));
    let is_as_quick = [0, 1].iter().all(|&it| after_pauses[it] < usual[it] + secs(3) / 4);
    assert!(is_as_quick, "it took {after_pauses:?}, and without pauses {usual:?}");
}

#[test]
fn one_pause_of_the_voters_does_not_hold_up_the_next_failover() {
    assert_pauses_hold_up_nothing(1);
}

#[test]
fn nor_do_several_that_are_seconds_apart() {
    [2, 3].into_iter().for_each(assert_pauses_hold_up_nothing);
}

/// Whether every first try to reach an island that nobody has entered is saved.
fn sails_at_the_first_try(peers: usize, away: u32) -> bool {
    let mut sim = founded(1, 200_000);
    for _ in 1..peers {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(5, newcomer);
    }
    sim.run_for(secs(10));
    (1..=away).for_each(|friend| sim.leave(PeerNo(friend)));
    let outcomes = [777, 123_456, 45_678, 99_999, 3_210, 150_000, 66_066, 187_654].map(|cell| {
        sim.run_for(secs(20));
        sim.act(FOUNDER, Action::Sail { cell: CellId(cell) })
    });
    sim.assert_promises_kept();
    outcomes.into_iter().all(is_saved)
}

#[test]
fn the_first_sail_to_a_new_island_is_not_refused_because_friends_are_away() {
    for (peers, away) in [(2, 1), (3, 1), (4, 1), (6, 1), (6, 3), (8, 1)] {
        assert!(sails_at_the_first_try(peers, away), "with {away} of {peers} away");
    }
}

#[test]
fn nor_is_it_among_a_dozen() {
    assert!(sails_at_the_first_try(12, 1));
}

/// A host has its groups' addresses in their logs too. This peer has only its routing table.
#[test]
fn a_peer_that_hosts_nothing_is_killed_and_still_knows_where_its_friends_have_just_moved() {
    let mut sim = founded(1, 1);
    for _ in 0..11 {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(5, newcomer);
    }
    sim.run_for(secs(60));
    let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
    let mut friends = peers.everybody();
    peers.start(&friends);
    peers.run_for(secs(20));
    let player = friends.remove(friends.iter().position(|&peer| peers.status(peer).hosted.is_empty()).unwrap());

    peers.restart_elsewhere(&friends);
    peers.run_for(secs(3));
    assert!(peers.status(player).hosted.is_empty());
    peers.restart_elsewhere(&[player]);
    peers.save(player, Action::Say { text: "found you".into() }).unwrap();
}
