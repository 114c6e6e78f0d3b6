//! Waits that end, but later than a player would expect.

use api::{Outcome, Refusal, Reply};
use driftmoor_sim::Sim;
use peer::Note;
use rules::Action;
use stage::scenario::{Direction, DiskFate, Nat};
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Time};

use crate::custodians::{kill, restart, runs, world};
use crate::doubted_entries::drop_where;
use crate::small_worlds::founded;
use crate::telling::{Telling, busy_world, is_saved, secs};
use crate::thaws::ROOT;

const HOMES: &str = "world.cell_kb = 10\npeers.nat = [[0.25, 'open'], [0.5, 'cone'], [0.25, 'symmetric']]";

fn behind(sim: &Sim, nat: Nat) -> Vec<PeerNo> {
    sim.peers().filter(|peer| sim.population().traits(*peer).nat == nat).collect()
}

/// How many of these players, who all act at once, have that saved within `seconds`.
fn saved(sim: &mut Sim, seconds: u64, players: &[PeerNo], action: fn(PeerNo) -> Action) -> usize {
    let sent = Vec::from_iter(players.iter().map(|&player| (player, sim.send(player, action(player)))));
    sim.run_for(secs(seconds));
    sent.into_iter().filter(|&(player, id)| sim.outcome(player, id).is_some_and(is_saved)).count()
}

fn greeting(_: PeerNo) -> Action {
    Action::Say { text: "x".into() }
}

#[test]
fn players_who_were_cut_off_together_for_a_minute_save_soon_after_it_heals() {
    let mut sim = busy_world(&format!("peers.online = 30\n{HOMES}"));
    sim.run_for(secs(20));
    let few = Vec::from_iter(sim.peers().take(4));
    let cut = sim.partition(&few, Direction::Both);
    sim.run_for(secs(60));
    sim.mend(cut);
    let healed = sim.now();
    few.iter().for_each(|player| sim.gets_through(10, *player));
    assert!(sim.now() - healed < secs(10));
    sim.assert_promises_kept();
}

#[test]
#[should_panic(expected = "known issue K44")]
fn a_failover_on_disks_whose_syncs_take_two_seconds_does_not_outlast_an_action() {
    let mut sim = busy_world("seed = 1");
    sim.peers().for_each(|peer| sim.condition(peer, |disk| disk.fsync = secs(2)));
    sim.run_for(secs(60));
    let (player, _, coordinator) = sim.guest();
    sim.saves(player, greeting(player));
    sim.crash(coordinator, DiskFate::Kept);
    let outcome = sim.act(player, greeting(player));
    sim.gets_through(60, player);
    assert!(is_saved(outcome), "known issue K44: it ended as {outcome:?}");
}

#[test]
#[should_panic(expected = "known issue K45")]
fn players_behind_symmetric_routers_play_on_while_the_only_open_peer_sags() {
    let mut sim = busy_world(&format!("seed = 1\npeers.online = 16\n{HOMES}"));
    let (open, players) = (behind(&sim, Nat::Open), behind(&sim, Nat::Symmetric));
    sim.run_for(secs(20));
    for &peer in &open[1..] {
        sim.leave(peer);
        sim.run_for(secs(5));
    }
    sim.run_for(secs(30));
    players.iter().for_each(|player| sim.gets_through(30, *player));
    sim.condition(open[0], |line| line.uplink_mbit = 0.5);
    let counts = [(); 4].map(|()| saved(&mut sim, 10, &players, greeting));
    assert_eq!(counts, [players.len(); 4], "known issue K45: they are cut off");
}

#[test]
#[should_panic(expected = "known issue K36")]
fn no_cell_freezes_when_most_peers_on_thin_lines_vanish_five_seconds_apart() {
    let cells = "world.cells_per_peer = 5\nworld.cell_kb = 2000";
    let mut sim = Sim::story(&format!("seed = 2\npeers.online = 20\npeers.uplink_mbit = [[1, 1.5]]\n{cells}"));
    sim.run_for(secs(25));
    for peer in (0..11).map(PeerNo) {
        sim.crash(peer, DiskFate::Kept);
        sim.run_for(secs(5));
    }
    let frozen = (0..100).filter(|&cell| sim.judge().is_frozen(CellId(cell))).count();
    assert_eq!(frozen, 0, "known issue K36: repairs do not keep up");
}

#[test]
#[should_panic(expected = "known issue K35")]
fn nobody_in_a_crowd_waits_three_seconds_when_all_its_hosts_sag() {
    let mut sim = busy_world("seed = 1\npeers.online = 80\npeers.queue_ms = 500\npeers.uplink_mbit = [[1, 10]]");
    for player in sim.peers() {
        (sim.cell_of(player) != Some(ROOT)).then(|| sim.travel(player, ROOT));
    }
    sim.run_for(secs(20));
    let hosts = sim.voters(ROOT);
    let (player, end) = (sim.all_but(&hosts)[0], sim.now() + secs(20));
    hosts.iter().for_each(|&host| sim.condition(host, |line| line.uplink_mbit = 0.5));
    while sim.now() < end {
        let sent = sim.now();
        let (outcome, took) = (sim.act(player, greeting(player)), sim.now() - sent);
        assert!(took < secs(3), "known issue K35: {outcome:?} after {took:?}");
        sim.run_for(secs(1) / 2);
    }
}

#[test]
#[should_panic(expected = "known issue K80")]
fn a_bare_majority_does_not_wait_for_a_deposit_though_one_who_promised_has_left() {
    let (mut sim, cell) = world();
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|voter| sim.voters(ROOT).contains(voter));
    let (gone, stay) = voters.split_at(5);
    // No holder is heard to have the log, as if the copies were slow.
    drop_where(&mut sim, |_, _, kind| kind == "ThawTalk Held");
    kill(&mut sim, gone);
    let is_bound = |sim: &Sim, voter| peer::stored::custodian(&sim.shelf(voter, cell)).is_some();
    sim.within(60, "four have promised", |sim| stay.iter().all(|&voter| is_bound(sim, voter)));
    sim.run_for(secs(2));
    kill(&mut sim, &stay[..1]);
    restart(&mut sim, &gone[..2]);
    let together = sim.now();
    sim.within(40, "the cell runs", |sim| runs(sim, cell));
    let took = sim.now() - together;
    assert!(took < secs(5), "known issue K80: it took {took:?}");
}

#[test]
#[should_panic(expected = "known issue K83")]
fn many_newcomers_to_a_world_behind_routers_play_within_ten_seconds() {
    let shape = "seed = 2\npeers.online = 16\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10";
    let mut sim = Sim::story(&format!("{shape}\npeers.nat = [[0.25, 'open'], [0.75, 'cone']]"));
    sim.run_for(secs(20));
    behind(&sim, Nat::Open).into_iter().for_each(|peer| sim.leave(peer));
    sim.open_rendezvous();
    sim.run_for(secs(60));
    let inviter = behind(&sim, Nat::Cone)[0];
    let newcomers = [(); 15].map(|()| sim.join(inviter));
    sim.run_for(secs(10));
    let waiting = newcomers.into_iter().filter(|&peer| !sim.is_in_play(peer)).count();
    assert_eq!(waiting, 0, "known issue K83: newcomers wait");
}

#[test]
#[should_panic(expected = "known issue K83")]
fn friends_on_thin_lines_all_sail_to_new_islands_at_once() {
    let mut sim = founded(1, 200_000);
    for _ in 0..15 {
        let friend = sim.join(FOUNDER);
        sim.gets_through(20, friend);
    }
    sim.run_for(secs(20));
    sim.peers().for_each(|peer| sim.condition(peer, |line| line.uplink_mbit = 1.0));
    sim.run_for(secs(20));
    let friends = sim.all_but(&[]);
    let arrived = saved(&mut sim, 20, &friends, |friend| Action::Sail { cell: CellId((friend.0 + 1) * 7919) });
    assert_eq!(arrived, friends.len(), "known issue K83: first sails are refused");
}

#[test]
#[should_panic(expected = "known issue 724")]
fn with_round_trips_of_600_ms_every_cell_has_its_first_coordinator_within_ten_seconds() {
    for seed in 2..=5 {
        let mut sim = Sim::story(&format!("seed = {seed}\npeers.online = 10\nnetwork.last_mile_ms = [150, 150]"));
        sim.run_for(secs(20));
        let notes = sim.notes();
        for cell in (0..sim.population().world().cells).map(CellId) {
            let first = notes.iter().find(|(.., note)| matches!(note, Note::Elected { cell: of, .. } if *of == cell));
            let took = first.expect("every cell has elected").0 - Time(0);
            assert!(took < secs(10), "known issue 724: on seed {seed}, cell {cell} took {took:.1?}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue 771")]
fn nobody_is_told_no_majority_while_repairs_fill_the_lines_and_some_forwarders_sag() {
    let lines = "peers.queue_ms = 500\npeers.uplink_mbit = [[1.0, 3.0]]";
    let routers = "peers.nat = [[0.25, 'open'], [0.5, 'cone'], [0.25, 'symmetric']]";
    let play = "players.actions_per_s = 0.5\nplayers.mix = { say = 0.7, cross = 0.3 }";
    let shape = "peers.online = 16\nworld.cells_per_peer = 4\nworld.cell_kb = 2000";
    for seed in [1, 3, 4] {
        let mut sim = Sim::story(&format!("seed = {seed}\n{shape}\n{lines}\n{routers}\n{play}"));
        sim.run_for(secs(20));
        let (open, players) = (behind(&sim, Nat::Open), behind(&sim, Nat::Symmetric));
        assert!(open.len() > 2, "the scene is not set");
        for &peer in &behind(&sim, Nat::Cone)[..2] {
            sim.crash(peer, DiskFate::Kept);
            sim.run_for(secs(3));
        }
        sim.run_for(secs(5));
        for &peer in &open[..2] {
            sim.condition(peer, |line| line.uplink_mbit = 0.5);
        }
        // Whatever the deaths have held up has ended by then.
        let since = sim.now() + secs(10);
        let no_majority = Outcome::Refused { why: Refusal::NoMajority };
        let refuses = |reply: &Reply| matches!(reply, Reply::Outcome { outcome, .. } if *outcome == no_majority);
        for _ in 0..40 {
            sim.run_for(secs(1));
            let cells = 0..sim.population().world().cells;
            assert!(!cells.map(CellId).any(|cell| sim.judge().is_frozen(cell)), "the scene is not set");
            let refused = players.iter().find(|&&player| sim.was_told(player, since, refuses));
            assert_eq!(refused, None, "known issue 771: on seed {seed}, a player is refused");
        }
    }
}
