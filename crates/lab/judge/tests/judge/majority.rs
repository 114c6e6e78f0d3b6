//! Promise 4, and the record of hosts that it is judged by.

use std::time::Duration;

use api::{Reply, Request, Staleness};
use driftmoor_judge::Kind::*;
use driftmoor_judge::{CutKind, Happening, Life, Mode, Setup};
use peer::Note;
use wire::Epoch;

use crate::lab::*;

fn mark_all(lab: &mut Lab) {
    for peer in [ADA, BOB] {
        lab.reply(peer, Reply::Stale { cell: HERE, why: Some(Staleness::NoMajority) });
    }
}

fn cut(lab: &mut Lab, who: impl IntoIterator<Item = u8>, kind: CutKind) {
    lab.observe(Happening::Cut { id: 1, who: who.into_iter().map(key).collect(), kind });
}

fn elect(lab: &mut Lab, peer: u8, epoch: u64, handover: bool) {
    let now = lab.now;
    lab.recorder(peer).note(now, Note::Elected { cell: HERE, epoch: Epoch(epoch), handover });
}

#[test]
fn four_of_nine_save_nothing() {
    for absence in [Life::Stopped, Life::Paused] {
        twins(&[MinorityWrite], |lab, wrong| {
            lab.life(0..if wrong { 5 } else { 4 }, absence);
            mark_all(lab);
            lab.wait(500);
            lab.act(ADA, &WALK);
        });
    }
}

#[test]
fn an_acknowledgment_may_be_in_flight_when_the_majority_dies() {
    twins(&[MinorityWrite], |lab, wrong| {
        let early = lab.send(ADA, &WALK);
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        lab.wait(500);
        let id = if wrong { lab.send(ADA, &WALK) } else { early };
        lab.commit(ADA, HERE, id, &WALK);
        lab.wait(500);
        lab.acknowledge(ADA, id, HERE);
    });
}

#[test]
fn five_may_save_an_action_by_turns_but_only_after_it_was_sent() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        lab.wait(500);
        let early = (!wrong).then(|| lab.send(ADA, &WALK));
        lab.wait(100);
        lab.life([5], Life::Stopped);
        lab.wait(100);
        let id = early.unwrap_or_else(|| lab.send(ADA, &WALK));
        lab.life([0], Life::Started);
        lab.commit(ADA, HERE, id, &WALK);
        lab.acknowledge(ADA, id, HERE);
    });
}

/// Four voters run, and save an action by turns. Just afterwards the disks show that the group was these.
fn save_by_turns_of_four(lab: &mut Lab, shown: std::ops::Range<u8>) {
    lab.life(0..5, Life::Stopped);
    mark_all(lab);
    lab.wait(500);
    let id = lab.send(ADA, &WALK);
    lab.wait(100);
    lab.life([5], Life::Stopped);
    lab.wait(100);
    lab.commit(ADA, HERE, id, &WALK);
    lab.acknowledge(ADA, id, HERE);
    lab.wait(10);
    lab.holds(8, group(HERE, 5, shown), true);
}

#[test]
fn turns_count_among_the_voters_that_the_disks_show_just_after_the_answer() {
    twins(&[MinorityWrite], |lab, wrong| {
        if !wrong {
            lab.holds(8, group(HERE, 4, 1..9), true);
        }
        save_by_turns_of_four(lab, if wrong { 1..9 } else { 2..9 });
    });
}

#[test]
fn they_do_so_only_if_one_voter_was_removed_and_not_two() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.holds(8, group(HERE, 4, 1..9), true);
        save_by_turns_of_four(lab, if wrong { 3..9 } else { 2..9 });
    });
}

/// Of eight voters four run. A learner runs too, stops, and only then do the disks show that it had been promoted.
#[test]
fn a_voter_whose_promotion_is_shown_late_has_its_turn_only_if_it_ran_after_the_action_was_sent() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.holds(8, group(HERE, 4, 1..9), true);
        lab.life(1..5, Life::Stopped);
        mark_all(lab);
        lab.wait(500);
        let early = (!wrong).then(|| lab.send(ADA, &WALK));
        lab.wait(100);
        lab.life([0], Life::Stopped);
        lab.wait(100);
        let id = early.unwrap_or_else(|| lab.send(ADA, &WALK));
        lab.holds(8, group(HERE, 5, 0..9), true);
        lab.commit(ADA, HERE, id, &WALK);
        lab.acknowledge(ADA, id, HERE);
    });
}

/// Four of eight save an action. So much later the disks show that the group was these.
fn save_by_half(lab: &mut Lab, shown: std::ops::Range<u8>, after_ms: u64) {
    lab.holds(8, group(HERE, 4, 1..9), true);
    lab.life(0..5, Life::Stopped);
    mark_all(lab);
    lab.wait(3000);
    lab.act(ADA, &WALK);
    lab.wait(after_ms);
    lab.holds(8, group(HERE, 5, shown), true);
}

#[test]
fn half_of_a_group_may_save_an_action_only_with_a_removal_that_is_on_disk() {
    twins(&[MinorityWrite], |lab, wrong| save_by_half(lab, 2..9, if wrong { 500 } else { 0 }));
}

#[test]
fn real_disks_may_show_one_such_removal_two_seconds_late() {
    let live = || Setup { mode: Mode::Live, ..Lab::setup() };
    twins_in(live(), &[MinorityWrite], |lab, wrong| save_by_half(lab, if wrong { 3..9 } else { 2..9 }, 500));
    twins_in(live(), &[MinorityWrite], |lab, wrong| save_by_half(lab, 2..9, if wrong { 2500 } else { 500 }));
}

#[test]
fn a_majority_is_of_the_voters_that_the_group_has_shrunk_to() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.holds(8, group(HERE, 5, if wrong { 0..9 } else { 4..9 }), true);
        lab.holds(7, group(HERE, 3, 1..9), true);
        lab.life(0..6, Life::Stopped);
        mark_all(lab);
        lab.wait(500);
        lab.act(ADA, &WALK);
    });
}

#[test]
fn a_disk_may_show_a_smaller_group_a_moment_late_but_a_minority_may_not_shrink_itself() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        lab.wait(500);
        lab.act(ADA, &WALK);
        lab.wait(if wrong { 1600 } else { 300 });
        lab.holds(8, group(HERE, 5, 2..9), true);
    });
}

#[test]
fn a_voter_with_an_empty_disk_is_no_part_of_a_majority() {
    twins(&[MinorityWrite], |lab, wrong| {
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        let now = lab.now;
        lab.recorder(0).disk_replaced(now);
        if !wrong {
            lab.holds(0, group(HERE, 1, HOSTS), false);
        }
        lab.life([0], Life::Started);
        lab.wait(500);
        lab.act(ADA, &WALK);
    });
}

#[test]
fn the_small_side_of_a_partition_saves_nothing() {
    for kind in [CutKind::Both, CutKind::OneWay] {
        twins(&[MinorityWrite], |lab, wrong| {
            cut(lab, (0..if wrong { 4 } else { 5 }).chain([ADA, BOB]), kind);
            mark_all(lab);
            lab.wait(500);
            lab.act(ADA, &WALK);
        });
    }
}

#[test]
fn a_subscription_is_marked_within_five_seconds_of_losing_its_majority() {
    let losses: [fn(&mut Lab); 2] = [|lab| lab.life(0..5, Life::Stopped), |lab| cut(lab, 0..5, CutKind::Both)];
    for lose in losses {
        twins(&[UnmarkedStale], |lab, wrong| {
            lose(lab);
            lab.wait(if wrong { 5200 } else { 4900 });
            mark_all(lab);
        });
    }
}

#[test]
fn a_paused_subscriber_has_five_seconds_from_waking() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.life([ADA, BOB], Life::Paused);
        lab.life(0..5, Life::Stopped);
        lab.wait(20_000);
        lab.life([ADA, BOB], Life::Resumed);
        lab.wait(if wrong { 5200 } else { 4900 });
        mark_all(lab);
    });
}

#[test]
fn a_very_slow_clock_is_given_five_of_its_own_seconds_and_any_other_five_true_ones() {
    // The rate holds for the first two seconds.
    for (rate, allowed_ms) in [(0.5, 6000), (0.9, 5000), (5.0, 5000)] {
        twins(&[UnmarkedStale], |lab, wrong| {
            let set = |lab: &mut Lab, rate| {
                let now = lab.now;
                [ADA, BOB].into_iter().for_each(|peer| lab.recorder(peer).clock_rate(now, rate));
            };
            set(lab, rate);
            lab.life(0..5, Life::Stopped);
            lab.wait(2000);
            set(lab, 1.0);
            lab.wait(if wrong { allowed_ms + 200 } else { allowed_ms - 100 } - 2000);
            mark_all(lab);
        });
    }
}

#[test]
fn a_look_at_a_frozen_cell_is_marked() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        lab.wait(6000);
        lab.ask(ADA, Request::Look { tag: 1 });
        let mut scene = lab.scene(ADA, HERE);
        scene.stale = (!wrong).then_some(Staleness::NoMajority);
        lab.reply(ADA, Reply::Look { tag: 1, scene });
    });
}

#[test]
fn a_look_that_waited_for_the_majority_to_return_need_not_be_marked() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.life(0..5, Life::Stopped);
        mark_all(lab);
        lab.wait(6000);
        lab.ask(ADA, Request::Look { tag: 1 });
        lab.wait(1000);
        if !wrong {
            lab.life(0..5, Life::Started);
        }
        lab.wait(1000);
        let scene = lab.scene(ADA, HERE);
        lab.reply(ADA, Reply::Look { tag: 1, scene });
    });
}

#[test]
fn voters_that_ran_by_turns_put_off_the_mark_by_one_turn() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.life(0..5, Life::Paused);
        lab.wait(2000);
        lab.life(5..9, Life::Paused);
        lab.wait(10);
        lab.life(0..3, Life::Resumed);
        lab.wait(if wrong { 5500 } else { 4500 });
        mark_all(lab);
    });
}

#[test]
fn the_disks_of_a_bare_majority_are_excused_only_if_one_was_set_back_and_until_it_has_a_coordinator() {
    fn lose_an_action(lab: &mut Lab, reboot: Option<bool>, elected: bool) {
        let before = lab.cell(HERE).clone();
        lab.act(ADA, &WALK);
        *lab.cell(HERE) = before;
        lab.life(0..4, Life::Stopped);
        lab.restart(4, reboot);
        if elected {
            elect(lab, 8, 1, false);
        }
    }
    twins(&[LostAck], |lab, wrong| lose_an_action(lab, Some(true), wrong));
    twins(&[LostAck], |lab, wrong| lose_an_action(lab, Some(!wrong), false));
    twins(&[LostAck], |lab, wrong| lose_an_action(lab, (!wrong).then_some(true), false));
}

#[test]
fn frozen_cells_are_counted_whether_or_not_they_thaw() {
    let mut lab = Lab::new();
    lab.life(0..4, Life::Stopped);
    lab.holds(4, group(HERE, 1, HOSTS), false);
    lab.wait(3000);
    assert!(lab.judges[0].is_frozen(HERE) && !lab.judges[0].is_frozen(THERE));
    lab.holds(4, group(HERE, 1, HOSTS), true);
    let now = lab.now;
    (4..9).for_each(|host| lab.recorder(host).replica_gone(now, THERE));
    lab.life(0..4, Life::Started);
    let report = lab.finish();
    assert_eq!((report.figure("frozen.cells_ever"), report.figure("frozen.cells_at_end")), (Some(2.0), Some(1.0)));
}

#[test]
fn a_repair_lasts_until_the_recruit_votes_and_has_every_byte() {
    let mut lab = Lab::new();
    lab.life([9], Life::Started);
    lab.wait(10);
    lab.life([0], Life::Stopped);
    lab.wait(2000);
    lab.holds(9, group(HERE, 2, 1..9), true);
    lab.wait(2000);
    lab.holds(9, group(HERE, 3, 1..10), false);
    lab.wait(4000);
    lab.holds(9, group(HERE, 3, 1..10), true);
    let now = lab.now;
    lab.recorder(9).note(now, Note::Copied { cell: HERE, bytes: CELL_BYTES });
    lab.wait(1000);
    assert_eq!(lab.judges[0].voters(HERE).len(), 9);
    assert!(lab.judges[0].voters(HERE).contains(&key(9)) && !lab.judges[0].voters(THERE).contains(&key(9)));
    let report = lab.finish();
    let repairs = report.json()["slowest"]["repairs"].as_array().unwrap();
    let times: Vec<_> = repairs.iter().map(|repair| repair["ms"].to_string()).collect();
    assert_eq!(times, ["\"inf\"", "\"inf\"", "\"inf\"", "8000.0"]);
    assert_eq!(report.figure("copied_per_lost_byte"), Some(0.25));
}

#[test]
fn an_election_is_needless_only_if_the_last_coordinator_could_have_gone_on() {
    let needless = |before: fn(&mut Lab), handover| {
        let mut lab = Lab::new();
        elect(&mut lab, 0, 1, false);
        lab.wait(20_000);
        assert_eq!(lab.judges[0].coordinator(HERE), Some(key(0)));
        before(&mut lab);
        lab.wait(1000);
        elect(&mut lab, 1, 2, handover);
        lab.finish().figure("needless_elections") == Some(1.0)
    };
    assert!(needless(|_| {}, false));
    assert!(!needless(|_| {}, true));
    assert!(!needless(|lab| lab.life([0], Life::Stopped), false));
    assert!(!needless(|lab| [Life::Paused, Life::Resumed].into_iter().for_each(|life| lab.life([0], life)), false));
    fn deafen(lab: &mut Lab, reachable: fn(wire::PeerId, wire::PeerId) -> bool) {
        cut(lab, [0], CutKind::Partial);
        lab.reachable = reachable;
    }
    assert!(needless(|lab| deafen(lab, |from, _| !(1..5).any(|host| key(host) == from)), false));
    assert!(!needless(|lab| deafen(lab, |from, _| !(1..6).any(|host| key(host) == from)), false));
}

#[test]
fn a_failover_lasts_until_an_action_sent_after_it_began_is_saved() {
    let mut lab = Lab::new();
    elect(&mut lab, 0, 1, false);
    lab.join(ADA, HERE);
    let in_flight = lab.send(ADA, &WALK);
    lab.wait(1000);
    assert_eq!((lab.judges[0].coordinators(), lab.judges[0].players_in(HERE)), (vec![key(0)], vec![key(ADA)]));
    lab.life([0], Life::Stopped);
    lab.commit(ADA, HERE, in_flight, &WALK);
    lab.acknowledge(ADA, in_flight, HERE);
    lab.view(ADA, HERE);
    lab.wait(1480);
    lab.act(ADA, &WALK);
    let report = lab.finish();
    assert_eq!((report.figure("failover_ms.count"), report.figure("failover_ms.max")), (Some(1.0), Some(1500.0)));
}

#[test]
fn only_the_silent_death_of_a_crowds_coordinator_buys_it_five_seconds() {
    let counts = |crowded, victim, life| {
        let timed = Duration::ZERO..Duration::from_secs(60);
        let mut lab = Lab::with(Setup { timed, ..Lab::setup() }, None);
        elect(&mut lab, 0, 1, false);
        lab.join(ADA, HERE);
        lab.observe(Happening::Crowd { cell: crowded, lasts: Duration::from_secs(50) });
        for ms in [19_900, 20_000, 24_900, 25_000, 29_900, 30_000] {
            lab.wait(ms - lab.now.0 / 1000);
            if ms == 20_000 {
                lab.life([victim], life);
            }
            lab.act(ADA, &WALK);
        }
        let report = lab.finish();
        ["final_seen_ms.count", "recovered_seen_ms.count", "crowd_back_ms.count"].map(|it| report.figure(it).unwrap())
    };
    assert_eq!(counts(HERE, 0, Life::Stopped), [6.0, 4.0, 2.0]);
    for (crowded, victim, life) in [(THERE, 0, Life::Stopped), (HERE, 1, Life::Stopped), (HERE, 0, Life::Leaving)] {
        assert_eq!(counts(crowded, victim, life), [6.0, 6.0, 0.0]);
    }
}

#[test]
fn a_crowd_is_calm_but_for_five_seconds_after_its_coordinator_is_degraded_or_dies() {
    let timed = Duration::ZERO..Duration::from_secs(60);
    let mut lab = Lab::with(Setup { timed, ..Lab::setup() }, None);
    elect(&mut lab, 0, 1, false);
    lab.join(ADA, HERE);
    lab.observe(Happening::Crowd { cell: HERE, lasts: Duration::from_secs(50) });
    for ms in [4_000, 9_000, 10_000, 14_900, 15_000, 20_000, 21_200, 25_000] {
        lab.wait(ms - lab.now.0 / 1000);
        match ms {
            4_000 => lab.observe(Happening::Degraded(key(1))),
            10_000 => lab.observe(Happening::Degraded(key(0))),
            20_000 => {
                lab.life([0], Life::Stopped);
                continue;
            }
            _ => {}
        }
        lab.act(ADA, &WALK);
    }
    let report = lab.finish();
    let figures = ["crowd_seen_ms.count", "calm_crowd_seen_ms.count"].map(|it| report.figure(it).unwrap());
    assert_eq!(figures, [7.0, 4.0]);
    assert!((1200.0..1300.0).contains(&report.figure("crowd_failover_ms").unwrap()));
}
