//! What `status` says of a cell that saves nothing.

use api::{Cause, Waiting};
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{CellId, Time};

use crate::old_invites::{gets_to_play, quit};
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);

#[track_caller]
fn told(sim: &mut Sim, player: PeerNo) -> Waiting {
    sim.status(player).waiting.into_iter().find(|it| it.stops_play).expect("the player is told")
}

/// So many are asked for, and play starts when they have come.
#[track_caller]
fn assert_asks_for(sim: &mut Sim, player: PeerNo, needed: u32) {
    let told = told(sim, player);
    assert_eq!(told.needed, needed, "{told:?}");
    told.absent[..needed as usize].iter().for_each(|friend| sim.restart(sim.number(friend.peer)));
    sim.gets_through(20, player);
}

#[test]
fn a_voter_that_has_rebooted_or_lost_its_disk_does_not_count_as_one_who_is_there() {
    for fate in [DiskFate::UnsyncedLost, DiskFate::Old, DiskFate::Empty] {
        let mut sim = world_of(5);
        sim.back_up(BO);
        sim.all_but(&[ANN, BO]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.crash(BO, fate);
        sim.restart(BO);
        sim.run_for(secs(10));
        assert_asks_for(&mut sim, ANN, 2);
    }
}

#[test]
fn a_player_without_a_replica_is_told_what_the_voters_know() {
    let mut sim = Sim::story("peers.online = 14\nworld.cells_per_peer = 0.07\nworld.cell_kb = 10");
    sim.run_for(secs(15));
    let cell = sim.cell_of(ANN).unwrap();
    let voters = sim.voters(cell);
    let player = sim.peers().find(|peer| sim.shelf(*peer, cell).is_empty()).unwrap();
    voters[..5].iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.crash(voters[5], DiskFate::UnsyncedLost);
    sim.restart(voters[5]);
    sim.run_for(secs(10));
    assert_asks_for(&mut sim, player, 2);
}

#[test]
fn one_who_left_early_asks_for_all_who_may_have_left_last() {
    let mut sim = world_of(5);
    sim.crash(ANN, DiskFate::Kept);
    sim.all_but(&[ANN]).into_iter().for_each(|peer| sim.leave(peer));
    sim.restart(ANN);
    sim.run_for(secs(10));
    assert_eq!(told(&mut sim, ANN).cause, Cause::FormerVoters);
    assert_asks_for(&mut sim, ANN, 4);
}

#[test]
fn a_cell_whose_voters_are_all_online_without_their_replicas_is_said_to_be_lost() {
    let mut sim = world_of(5);
    let emptied = sim.all_but(&[ANN, BO]);
    emptied.iter().for_each(|&peer| sim.crash(peer, DiskFate::Empty));
    emptied.iter().for_each(|&peer| sim.restart(peer));
    sim.run_for(secs(15));
    assert_eq!([ANN, BO].map(|peer| told(&mut sim, peer)).map(|it| (it.cause, it.needed)), [(Cause::Lost, 0); 2]);
}

#[test]
fn a_stall_that_nobody_has_foreseen_is_reported_within_ten_seconds_and_only_while_it_lasts() {
    let mut sim = world_of(3);
    sim.intercept(
        |_, _, _, packet| if peer::hostile::is_of_a_group(&packet.head) { Verdict::Drop } else { Verdict::Pass },
    );
    sim.run_for(secs(10));
    sim.peers().for_each(|peer| assert_eq!(told(&mut sim, peer).cause, Cause::Unknown));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    // A voter whose campaigns have long failed stands again after up to eight seconds.
    sim.within(9, "every cell has a coordinator", |sim| {
        let born = (0..9).map(CellId).filter(|cell| !sim.voters(*cell).is_empty());
        Vec::from_iter(born).into_iter().all(|cell| sim.coordinator(cell).is_some())
    });
    sim.run_for(secs(1));
    sim.peers().for_each(|peer| assert_eq!(sim.status(peer).waiting, []));
    sim.peers().for_each(|peer| sim.gets_through(10, peer));
}

#[test]
fn a_pair_of_which_one_lost_its_log_reports_a_stall_from_either_side_until_it_is_whole() {
    let mut sim = Sim::story("peers.online = 2\nworld.cells_per_peer = 1\nworld.cell_kb = 10");
    sim.run_for(secs(10));
    let invite = sim.invite(ANN);
    let cut = sim.partition(&[BO], Direction::Both);
    sim.crash(BO, DiskFate::Empty);
    sim.restart_with(BO, invite);
    sim.run_for(secs(10));
    sim.peers().for_each(|peer| _ = told(&mut sim, peer));
    sim.mend(cut);
    sim.peers().for_each(|peer| sim.gets_through(30, peer));
    sim.run_for(secs(10));
    sim.peers().for_each(|peer| assert_eq!(sim.status(peer).waiting, []));
}

/// Three more get votes while Ann is away. Then all crash, and Ann comes back.
fn outgrown_in_anns_absence() -> Sim {
    let mut sim = world_of(3);
    sim.crash(ANN, DiskFate::Kept);
    for _ in 0..3 {
        let newcomer = sim.join(BO);
        sim.gets_through(10, newcomer);
    }
    sim.run_for(secs(20));
    sim.all_but(&[ANN]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(ANN);
    sim
}

/// Those who are asked for come. Says whether that was enough.
fn advice_suffices(sim: &mut Sim, player: PeerNo) -> bool {
    sim.run_for(secs(10));
    let told = told(sim, player);
    told.absent[..told.needed as usize].iter().for_each(|friend| sim.restart(sim.number(friend.peer)));
    sim.run_for(secs(20));
    let line = sim.send(player, Action::Say { text: "all here".into() });
    sim.run_for(secs(5));
    sim.outcome(player, line).is_some_and(is_saved)
}

/// She sees just what she would if nobody had joined. See `journal/unavoidable.md`.
#[test]
#[should_panic(expected = "known issue 56: those who were asked for have come, and the cell waits")]
fn those_who_are_asked_for_suffice_though_the_votes_have_gone_to_strangers() {
    let mut sim = outgrown_in_anns_absence();
    assert!(advice_suffices(&mut sim, ANN), "known issue 56: those who were asked for have come, and the cell waits");
}

/// She sees just what she would if its machine had stayed up.
#[test]
#[should_panic(expected = "known issue 56: those who were asked for have come, and the cell waits")]
fn those_who_are_asked_for_suffice_though_one_of_them_has_rebooted() {
    let mut sim = world_of(5);
    sim.all_but(&[ANN, BO]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    assert!(advice_suffices(&mut sim, ANN), "known issue 56: those who were asked for have come, and the cell waits");
}

#[test]
fn they_do_suffice_after_reboots_if_she_has_lost_all_her_friends() {
    let mut sim = world_of(3);
    sim.all_but(&[ANN]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    assert!(advice_suffices(&mut sim, ANN));
}

#[test]
fn they_do_suffice_once_a_peer_in_reach_knows_of_the_strangers_or_of_the_reboot() {
    let mut sim = outgrown_in_anns_absence();
    sim.restart(BO);
    assert!(advice_suffices(&mut sim, ANN));

    let mut sim = world_of(3);
    sim.all_but(&[ANN]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.restart(BO);
    assert!(advice_suffices(&mut sim, ANN));
}

/// With the first coordinator, the voter who heard late of a change, the one who was shed by it, and the one who is away.
fn shed_unawares() -> (Sim, [PeerNo; 4]) {
    let mut sim = world_of(5);
    let first = sim.coordinator(CellId(0)).unwrap();
    let [late, shed, away, rebooted] = sim.all_but(&[first])[..] else { unreachable!() };
    sim.crash(shed, DiskFate::Kept);
    sim.pause(late);
    sim.run_for(secs(5));
    sim.crash(rebooted, DiskFate::UnsyncedLost);
    sim.pause(away);
    sim.resume(late);
    [shed, rebooted].into_iter().for_each(|peer| sim.restart(peer));
    (sim, [first, late, shed, away])
}

#[test]
fn a_voter_who_was_shed_unawares_is_told_whom_the_others_wait_for() {
    let (mut sim, [first, late, shed, away]) = shed_unawares();
    sim.run_for(secs(40));
    let [known, told] = [first, shed].map(|peer| sim.status(peer).waiting);
    assert!(!known.is_empty() && known.iter().all(|it| it.cause == Cause::Voters), "{known:?}");
    assert!(!told.is_empty());
    for it in told.into_iter().chain(sim.status(late).waiting) {
        assert!(it.needed == 1 && sim.number(it.absent[0].peer) == away, "{it:?}");
    }
    sim.resume(away);
    sim.within(20, "nothing waits", |sim| sim.status(shed).waiting.is_empty());
}

#[test]
fn so_it_is_by_its_first_status() {
    for stalled_for in 8..16 {
        let (mut sim, [_, late, shed, _]) = shed_unawares();
        sim.run_for(secs(stalled_for));
        for told in [late, shed].map(|peer| sim.status(peer).waiting).concat() {
            assert_ne!(told.cause, Cause::Unknown, "after {stalled_for} s");
        }
    }
}

#[test]
fn the_friends_who_are_asked_for_after_a_lost_network_or_a_pause_suffice() {
    for is_paused in [false, true] {
        let (mut sim, first_to_quit) = (world_of(3), PeerNo(2));
        sim.gets_through(5, BO);
        let cut = (!is_paused).then(|| sim.partition(&[BO], Direction::Both));
        is_paused.then(|| sim.pause(BO));
        sim.run_for(secs(5));
        for friend in [first_to_quit, ANN] {
            sim.gets_through(20, friend);
            quit(&mut sim, friend);
            sim.run_for(secs(10));
        }
        match cut {
            Some(cut) => sim.mend(cut),
            None => sim.resume(BO),
        }
        sim.run_for(secs(12));
        let mut told = told(&mut sim, BO);
        told.absent.sort_by_key(|friend| friend.peer != sim.id(first_to_quit));
        told.absent[..told.needed as usize].iter().for_each(|friend| sim.restart(sim.number(friend.peer)));
        assert!(gets_to_play(&mut sim, BO), "those who were asked for have come, and the cell waits: {told:?}");
    }
}

#[test]
fn a_peer_that_wakes_has_not_just_seen_the_friends_who_left_while_it_slept() {
    // On some systems a sleep stops all clocks but the wall's.
    for uncounted in [0, 7200] {
        let (mut sim, date) = (world_of(3), 1_800_000_000);
        sim.tamper(BO, |peer| peer.set_wall_clock(Time(0), secs(date)));
        sim.run_for(secs(5));
        let fell_asleep = date + (sim.now() - Time(0)).as_secs();
        sim.pause(BO);
        sim.run_for(secs(1));
        sim.all_but(&[BO]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.run_for(secs(if uncounted == 0 { 150 } else { 0 }));
        sim.resume(BO);
        sim.tamper(BO, |peer| peer.set_wall_clock(Time(0), secs(date + uncounted)));
        sim.run_for(secs(12));
        let seen = Vec::from_iter(told(&mut sim, BO).absent.iter().filter_map(|it| it.last_seen));
        assert!(seen.len() == 2 && seen.iter().all(|&it| it <= fell_asleep + 1), "{seen:?} for {fell_asleep}");
    }
}

#[test]
fn cells_that_only_await_their_turn_are_said_to() {
    let mut sim = Sim::story(
        "peers.online = 8\npeers.uplink_mbit = [[1.0, 0.5]]\nworld.cells_per_peer = 100\nworld.cell_kb = 1\nworld.view_kb = 0",
    );
    sim.run_for(secs(25));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.peers().for_each(|peer| sim.gets_through(30, peer));
    sim.run_for(secs(10));
    let causes = Vec::from_iter(sim.peers().flat_map(|peer| sim.status(peer).waiting).map(|it| it.cause));
    assert!(causes.contains(&Cause::Queued) && !causes.contains(&Cause::Unknown), "{causes:?}");
}
