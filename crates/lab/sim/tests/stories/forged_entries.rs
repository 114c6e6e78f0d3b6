//! One peer runs altered code, and tries to get into a log what no player and no other cell has said.

use driftmoor_sim::Sim;
use peer::Falsehood::{self, *};
use peer::Note;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Tick};

use crate::telling::{Telling, secs};

const WORLD: &str = "peers.online = 16\nworld.cells_per_peer = 0.5";
/// Most groups have no voter in common.
const WIDE_WORLD: &str = "peers.online = 80\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10";

fn times_told(sim: &Sim, wanted: Falsehood, about: CellId) -> usize {
    sim.notes().iter().filter(|(.., note)| *note == Note::Lied { cell: about, lie: wanted }).count()
}

/// A player goes on speaking while its cell's coordinator tells one lie.
fn under_a_liar(world: &str, lie: Falsehood) -> (Sim, PeerNo, CellId, PeerNo) {
    let mut sim = Sim::story(world);
    sim.run_for(secs(10));
    let (player, cell, liar) = sim.guest();
    sim.have_lie(liar, &[lie]);
    for _ in 0..20 {
        sim.gets_through(4, player);
        sim.run_for(secs(1) / 4);
    }
    assert!(times_told(&sim, lie, cell) > 0, "{lie:?} was never told");
    (sim, player, cell, liar)
}

fn logs_in_again(sim: &mut Sim, player: PeerNo, disk: DiskFate) {
    sim.crash(player, disk);
    sim.restart(player);
    sim.gets_through(15, player);
}

#[test]
fn a_coordinator_can_neither_speak_for_a_player_nor_use_up_its_ids_nor_log_in_for_it() {
    for lie in [ActAsAnother, UseUpIds, ForgeLogin] {
        under_a_liar(WORLD, lie).0.assert_promises_kept();
    }
}

#[test]
fn a_player_who_is_talked_into_the_last_login_number_can_still_log_in_next_time() {
    let mut sim = Sim::story(WORLD);
    sim.run_for(secs(10));
    let (player, cell, liar) = sim.guest();
    sim.have_lie(liar, &[InflateLogin]);
    (0..2).for_each(|_| logs_in_again(&mut sim, player, DiskFate::Kept));
    assert!(times_told(&sim, InflateLogin, cell) > 0);
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_that_logs_an_obsolete_command_or_garbage_is_replaced() {
    for lie in [LogObsolete, LogGarbage] {
        let (mut sim, _, cell, liar) = under_a_liar(WORLD, lie);
        assert_ne!(sim.coordinator(cell), Some(liar));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_can_neither_invent_an_avatar_nor_close_a_border_with_keys_of_its_own() {
    for (world, lie) in [(WORLD, LogInvented), (WIDE_WORLD, LogInvented), (WIDE_WORLD, LogLast)] {
        let (mut sim, player, cell, _) = under_a_liar(world, lie);
        let avatars = sim.audit_of(player, cell).ledger.avatars;
        assert!(avatars.iter().all(|&avatar| sim.peers().any(|peer| sim.id(peer) == avatar)));
        [CellId(cell.0 ^ 1), cell].into_iter().for_each(|to| sim.travel(player, to));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_homes_coordinator_cannot_lose_an_avatar_by_false_news() {
    let (mut sim, _, cell, liar) = under_a_liar(WIDE_WORLD, LogFalseNews);
    assert_ne!(sim.coordinator(cell), Some(liar));
    sim.assert_promises_kept();
}

/// The traveller crosses while the coordinator at one end tells these lies.
fn arrives_despite(lies: &[Falsehood], is_at_the_source: bool, seconds: u64) {
    let mut sim = Sim::story(WIDE_WORLD);
    sim.run_for(secs(10));
    let journey = sim.journey();
    let cell = if is_at_the_source { journey.from } else { journey.to };
    let liar = sim.coordinator(cell).unwrap();
    sim.have_lie(liar, lies);
    sim.send(journey.traveller, journey.crossing.clone());
    sim.within(seconds, "it arrives", |sim| sim.cell_of(journey.traveller) == Some(journey.to));
    assert!(lies.iter().all(|&lie| times_told(&sim, lie, cell) > 0));
    sim.run_for(secs(3));
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}

#[test]
fn followers_deliver_a_traveller_whom_their_coordinator_keeps() {
    arrives_despite(&[KeepTraveller], true, 8);
}

#[test]
fn a_coordinator_cannot_destroy_a_traveller_with_a_receipt_of_its_own() {
    arrives_despite(&[KeepTraveller, LogFalseReceipt], true, 8);
}

#[test]
fn a_coordinator_that_takes_no_traveller_in_is_replaced_and_its_receipt_is_not_believed() {
    arrives_despite(&[StrandTraveller, SendFalseReceipt], false, 20);
}

/// Seed 50010143.
#[test]
fn members_who_are_behind_take_an_arrival_that_no_voter_of_their_time_can_vouch_for() {
    let mut sim = Sim::story("peers.online = 5\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10");
    sim.run_for(secs(10));
    let behind = [PeerNo(3), PeerNo(4)];
    let seats = |sim: &Sim| [CellId(0), CellId(1)].map(|cell| behind.map(|peer| sim.seat(cell, peer)));
    let seats_before = seats(&sim);
    behind.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(5));
    let traveller = sim.join(PeerNo(0));
    sim.gets_through(15, traveller);
    for peer in (0..3).map(PeerNo) {
        sim.run_for(secs(3));
        sim.leave(peer);
    }
    sim.gets_through(15, traveller);
    let destination = CellId(sim.cell_of(traveller).unwrap().0 ^ 1);
    sim.travel(traveller, destination);
    let heir = sim.join(traveller);
    sim.run_for(secs(10));
    sim.leave(traveller);
    sim.within(10, "the heir votes alone", |sim| sim.voters(destination) == [heir]);
    for peer in behind {
        let invite = sim.invite(heir);
        sim.restart_with(peer, invite);
    }
    sim.within(15, "all three vote", |sim| sim.voters(destination).len() == 3);
    assert_eq!(seats(&sim), seats_before);
    sim.assert_promises_kept();
}

fn seconds_ahead(sim: &mut Sim, player: PeerNo, scene: impl FnOnce(&mut Sim)) -> i64 {
    let (tick, began) = (sim.look(player).tick, sim.now());
    scene(sim);
    ((sim.look(player).tick.0 - tick.0) / Tick::PER_SECOND) as i64 - (sim.now() - began).as_secs() as i64
}

fn plays_for_a_minute(sim: &mut Sim, player: PeerNo) {
    for _ in 0..200 {
        sim.gets_through(4, player);
        sim.run_for(secs(1) / 5);
    }
}

#[test]
fn a_coordinator_can_set_the_clock_ahead_by_under_a_minute_whether_at_once_or_in_steps() {
    for lie in [JumpClock, HurryClock] {
        let mut sim = Sim::story(WORLD);
        sim.run_for(secs(10));
        let (player, cell, liar) = sim.guest();
        let ahead = seconds_ahead(&mut sim, player, |sim| {
            sim.have_lie(liar, &[lie]);
            plays_for_a_minute(sim, player);
        });
        assert!(times_told(&sim, lie, cell) > 0 && ahead < 60, "{lie:?}: {ahead} s");
    }
}

#[test]
fn neither_a_coordinators_fast_clock_nor_slow_ones_at_all_followers_stop_a_cell() {
    for (coordinators, followers) in [(5.0, 1.0), (1.0, 0.5)] {
        let mut sim = Sim::story(WORLD);
        sim.run_for(secs(10));
        let (player, cell, coordinator) = sim.guest();
        for voter in sim.voters(cell) {
            sim.condition(voter, |it| it.clock_rate = if voter == coordinator { coordinators } else { followers });
        }
        (0..2).for_each(|_| plays_for_a_minute(&mut sim, player));
        sim.assert_promises_kept();
    }
}

#[test]
fn nor_do_voters_who_come_back_with_dates_that_are_hours_apart() {
    let mut sim = Sim::story(WORLD);
    sim.run_for(secs(130));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    for peer in sim.peers() {
        sim.condition(peer, |it| it.clock_offset.micros = i64::from(peer.0) * 3_600_000_000);
        sim.restart(peer);
    }
    sim.peers().for_each(|player| sim.gets_through(10, player));
    sim.assert_promises_kept();
}

#[test]
fn a_bare_majority_beside_a_wiped_voter_follows_the_one_whose_clock_has_run_ahead() {
    let mut sim = Sim::story(WORLD);
    sim.run_for(secs(10));
    let (player, cell, coordinator) = sim.guest();
    let mut followers = Vec::from_iter(sim.voters(cell).into_iter().filter(|&voter| voter != coordinator));
    followers.sort_by_key(|&voter| voter != player);
    let wiped = followers.pop().unwrap();
    sim.crash(wiped, DiskFate::Empty);
    followers.iter().for_each(|&voter| sim.crash(voter, DiskFate::Kept));
    // So that its log is the longest, and only it can be elected.
    sim.send(player, rules::Action::Say { text: "hello".into() });
    sim.run_for(secs(1));
    sim.condition(coordinator, |it| it.clock_rate = 20.0);
    sim.run_for(secs(15));
    sim.condition(coordinator, |it| it.clock_rate = 1.0);
    followers[..4].iter().chain([&wiped]).for_each(|&voter| sim.restart(voter));
    sim.gets_through(30, player);
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_whom_the_majority_needs_invents_no_avatar_however_long_they_wait() {
    let mut sim = Sim::story(WORLD);
    sim.run_for(secs(10));
    let (player, cell, liar) = sim.guest();
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|it| ![player, liar].contains(it));
    voters.drain(5..).for_each(|voter| sim.crash(voter, DiskFate::Kept));
    sim.have_lie(liar, &[LogInvented]);
    sim.send(player, rules::Action::Say { text: "hello".into() });
    sim.run_for(secs(40));
    assert!(times_told(&sim, LogInvented, cell) > 0);
    for voter in voters.into_iter().filter(|&it| it != liar) {
        let (_, audit) = stage::judging::logged_audit(sim.population().world(), &sim.shelf(voter, cell)).unwrap();
        assert!(audit.ledger.avatars.iter().all(|&avatar| sim.peers().any(|peer| sim.id(peer) == avatar)));
    }
}
