//! A goodbye lasts for as long as its vote is needed.

use std::time::Duration;

use driftmoor_sim::Sim;
use peer::{Note, stored};
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::telling::{Telling, secs};

const CELL: CellId = CellId(0);

fn friends(count: u32, delay_ms: u64) -> Sim {
    let cells_per_peer = 1.0 / f64::from(count);
    let mut sim =
        Sim::story(&format!("peers.online = {count}\nworld.cells_per_peer = {cells_per_peer}\nworld.cell_kb = 10"));
    sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(delay_ms)));
    sim.run_for(secs(25));
    sim
}

fn until_gone(sim: &mut Sim, leavers: &[PeerNo]) {
    sim.within(20, "the goodbyes end", |sim| leavers.iter().all(|leaver| !sim.is_running(*leaver)));
    leavers.iter().for_each(|leaver| sim.obey(Order::Vanish(*leaver)));
}

fn goes_on(sim: &mut Sim) -> bool {
    sim.run_for(secs(15));
    sim.coordinator(CELL).is_some()
}

#[test]
fn a_leaver_does_not_count_on_a_voter_that_has_just_lost_its_log() {
    let freezes = |&(delay_ms, after_ms): &(u64, u64)| {
        let mut sim = friends(3, delay_ms);
        let coordinator = sim.coordinator(CELL).unwrap();
        let [leaver, wiped] = sim.all_but(&[coordinator])[..] else { panic!("there are two followers") };
        let invite = sim.invite(coordinator);
        sim.crash(wiped, DiskFate::Empty);
        sim.restart_with(wiped, invite);
        sim.run_for(Duration::from_millis(after_ms));
        sim.obey(Order::Terminate(leaver));
        until_gone(&mut sim, &[leaver]);
        !goes_on(&mut sim)
    };
    let cases = [10, 25, 50, 100].into_iter().flat_map(|delay_ms| [0, 100, 400].map(|after_ms| (delay_ms, after_ms)));
    assert_eq!(Vec::from_iter(cases.filter(freezes)), []);
}

#[test]
fn those_who_quit_first_stay_until_the_last_to_quit_has_their_votes() {
    let is_shut = |&(count, delay_ms, later_ms): &(u32, u64, u64)| {
        let mut sim = friends(count, delay_ms);
        let coordinator = sim.coordinator(CELL).unwrap();
        let (last, everybody) = (sim.all_but(&[coordinator])[0], sim.all_but(&[]));
        sim.all_but(&[last]).into_iter().for_each(|leaver| sim.obey(Order::Terminate(leaver)));
        sim.run_for(Duration::from_millis(later_ms));
        sim.obey(Order::Terminate(last));
        until_gone(&mut sim, &everybody);
        sim.restart(last);
        !goes_on(&mut sim)
    };
    let cases = [3, 5, 8].into_iter().flat_map(|count| [(count, 30, 1200), (count, 30, 600), (count, 80, 1000)]);
    assert_eq!(Vec::from_iter(cases.filter(is_shut)), []);
}

/// How many vote by the end of this peer's log.
fn logged(sim: &Sim, peer: PeerNo) -> Option<usize> {
    stored::logged_group(&sim.shelf(peer, CELL)).map(|group| group.voters.len())
}

/// Returns a leaver, and the one of the pair that is to be started again.
fn beside_a_stranded_pair() -> (Sim, PeerNo, PeerNo) {
    let applied = |sim: &Sim, peer| {
        let record = sim.shelf(peer, CELL).iter().find_map(|(key, value)| stored::group(*key, value));
        record.map(|(_, group)| group.voters.len())
    };
    // Only the leaver has its demotion when the coordinator dies. So it is elected, and commits that itself.
    let inherits_it = |delay_ms| {
        let mut sim = friends(3, delay_ms);
        let dead = sim.coordinator(CELL).unwrap();
        let [leaver, stayer] = sim.all_but(&[dead])[..] else { panic!("there are two followers") };
        sim.condition(stayer, |line| line.delay = Duration::from_millis(delay_ms + 40));
        sim.obey(Order::Terminate(leaver));
        sim.run_until(secs(5), |sim| logged(sim, leaver) == Some(2)).then_some(())?;
        [dead, stayer].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.restart(stayer);
        sim.run_until(secs(10), |sim| applied(sim, leaver) == Some(2)).then_some(())?;
        sim.crash(stayer, DiskFate::Kept);
        (applied(&sim, stayer) == Some(3)).then_some((sim, leaver, stayer))
    };
    (10..30).find_map(inherits_it).expect("the scene is not set")
}

#[test]
fn a_leaver_whose_goodbye_runs_out_beside_a_stranded_pair_warns_of_it() {
    let (mut sim, leaver, stayer) = beside_a_stranded_pair();
    until_gone(&mut sim, &[leaver]);
    sim.restart(stayer);
    assert!(!goes_on(&mut sim), "the scene is not set");
    assert!(sim.notes().iter().any(|(_, peer, note)| *peer == leaver && matches!(note, Note::KeptVotes { .. })));
}

#[test]
#[should_panic(expected = "known issue 495")]
fn the_cell_does_not_wait_for_such_a_leaver_whether_it_is_killed_or_its_goodbye_runs_out() {
    let waits = [true, false].map(|is_killed| {
        let (mut sim, leaver, stayer) = beside_a_stranded_pair();
        match is_killed {
            true => sim.crash(leaver, DiskFate::Kept),
            false => until_gone(&mut sim, &[leaver]),
        }
        let wiped = sim.all_but(&[leaver, stayer])[0];
        sim.restart(stayer);
        sim.crash(wiped, DiskFate::Empty);
        sim.run_for(secs(1));
        sim.rejoin(wiped, stayer);
        let waits = !goes_on(&mut sim);
        sim.restart(leaver);
        assert!(goes_on(&mut sim), "the scene is not set");
        waits
    });
    assert_eq!(waits, [false; 2], "known issue 495: the cell waits for the leaver");
}

#[test]
fn no_cell_waits_for_a_leaver_whose_coordinator_dies_just_as_its_demotion_is_logged() {
    let freezes = |&(delay_ms, follower): &(u64, usize)| {
        let mut sim = friends(3, delay_ms);
        let dead = sim.coordinator(CELL).unwrap();
        let leaver = sim.all_but(&[dead])[follower];
        sim.obey(Order::Terminate(leaver));
        sim.within(5, "its demotion is logged", |sim| logged(sim, leaver) == Some(2));
        sim.crash(dead, DiskFate::Kept);
        until_gone(&mut sim, &[leaver]);
        let freezes = !goes_on(&mut sim);
        sim.restart(leaver);
        assert!(goes_on(&mut sim), "the scene is not set");
        freezes
    };
    let cases = [10, 25, 50, 100].into_iter().flat_map(|delay_ms| [(delay_ms, 0), (delay_ms, 1)]);
    assert_eq!(Vec::from_iter(cases.filter(freezes)), [], "the cell waits for the leaver");
}
