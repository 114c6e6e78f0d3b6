//! Being too old for a release costs a peer no data, and its world no safety.

use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::orders::{empty_cell, update};
use crate::telling::{Telling, is_saved, secs};

const FOUNDER: PeerNo = PeerNo(0);
const OLD: u16 = rules::limits::RULES_VERSION;
const NEW: u16 = next::RULES.version;

/// Each replica of this peer, by its seat. One that was erased and copied anew has another.
fn seats(sim: &Sim, peer: PeerNo) -> Vec<(CellId, wire::MemberId)> {
    let seat = |cell| sim.shelf(peer, cell).iter().find_map(|(key, it)| Some((cell, peer::stored::group(*key, it)?.0)));
    (0..sim.population().world().cells).map(CellId).filter_map(seat).collect()
}

#[test]
fn age_takes_no_group_below_three_voters_nor_is_one_born_with_fewer() {
    for (friends, updated) in [(3, 1), (3, 2), (5, 2)] {
        let mut sim = Sim::story(&format!("peers.online = {friends}\nworld.start = 'founded'"));
        sim.run_for(secs(10));
        (0..updated).for_each(|friend| update(&mut sim, PeerNo(friend)));
        sim.run_for(secs(5));
        sim.obey(Order::Switch(FOUNDER));
        sim.run_for(secs(40));
        let home = sim.cell_of(FOUNDER).unwrap();
        let unborn =
            (0..sim.population().world().cells).map(CellId).rfind(|cell| sim.voters(*cell).is_empty()).unwrap();
        for cell in [unborn, home] {
            sim.travel(FOUNDER, cell);
            let scene = sim.look(FOUNDER);
            assert_eq!((scene.voters.len(), scene.view.rules), (friends as usize, OLD));
        }
        sim.saves(FOUNDER, Action::Gather { node: None });
        sim.crash(FOUNDER, DiskFate::Kept);
        for friend in (updated..friends).map(PeerNo) {
            update(&mut sim, friend);
        }
        sim.gets_through(20, PeerNo(1));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_friend_who_is_too_old_keeps_every_log_and_catches_up_in_the_same_seats() {
    for (friends, is_away) in [(3, true), (4, false), (7, false), (7, true)] {
        let mut sim = Sim::story(&format!("peers.online = {friends}"));
        let laggard = PeerNo(friends - 1);
        sim.all_but(&[laggard]).into_iter().for_each(|friend| update(&mut sim, friend));
        sim.run_for(secs(5));
        let (before, cells) = (seats(&sim, laggard), sim.population().world().cells);
        assert_eq!(before.len(), cells as usize);
        if is_away {
            sim.leave(laggard);
        }
        sim.obey(Order::Switch(FOUNDER));
        sim.run_for(secs(10));
        sim.travel(FOUNDER, empty_cell(&sim));
        assert_eq!(sim.look(FOUNDER).view.rules, NEW);
        if is_away {
            sim.restart(laggard);
        }
        sim.run_for(secs(60));
        // Each new coordinator is told that it has halted, perhaps before it has heard why.
        sim.all_but(&[laggard]).into_iter().for_each(|friend| update(&mut sim, friend));
        sim.run_for(secs(240));
        assert_eq!(seats(&sim, laggard), before);
        assert!((0..cells).all(|cell| !sim.voters(CellId(cell)).contains(&laggard)));
        update(&mut sim, laggard);
        sim.within(30, "it votes again", |sim| (0..cells).all(|cell| sim.voters(CellId(cell)).contains(&laggard)));
        assert_eq!(seats(&sim, laggard), before);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_peer_knows_what_its_absent_friends_last_ran_also_after_a_restart() {
    let (mut sim, [bo, cy]) = (Sim::story("peers.online = 3"), [1, 2].map(PeerNo));
    update(&mut sim, bo);
    sim.run_for(secs(10));
    [bo, cy].into_iter().for_each(|friend| sim.leave(friend));
    sim.run_for(secs(10));
    sim.leave(FOUNDER);
    sim.restart(FOUNDER);
    sim.run_for(secs(5));
    let friends = sim.status(FOUNDER).friends;
    let known = |peer| friends.iter().find(|it| it.friend.peer == sim.id(peer)).map(|it| (it.is_online, it.rules));
    assert_eq!([bo, cy].map(known), [Some((false, Some(NEW))), Some((false, Some(OLD)))]);
}

#[test]
fn an_updated_player_sails_to_an_island_whose_voters_have_not_updated() {
    (1..=3).for_each(sails_ten_seconds_after_the_order);
}

fn sails_ten_seconds_after_the_order(seed: u64) {
    let mut sim =
        Sim::story(&format!("seed = {seed}\npeers.online = 30\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10"));
    sim.run_for(secs(10));
    let mut updated = sim.voters(sim.cell_of(FOUNDER).unwrap());
    updated.extend((!updated.contains(&FOUNDER)).then_some(FOUNDER));
    for &peer in &updated {
        update(&mut sim, peer);
        sim.run_for(secs(2));
    }
    let able = |cell: &CellId| sim.voters(*cell).iter().filter(|voter| updated.contains(voter)).count();
    let cell = (0..15).map(CellId).min_by_key(able).unwrap();
    sim.obey(Order::Switch(FOUNDER));
    sim.run_for(secs(10));
    assert_eq!(sim.look(FOUNDER).view.rules, next::RULES.version, "the scene is not set");
    let outcome = sim.act(FOUNDER, Action::Sail { cell });
    assert!(is_saved(outcome), "it ended as {outcome:?}");
}
