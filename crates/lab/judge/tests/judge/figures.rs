//! The figures mean what the scenario format says that they mean.

use std::time::Duration;

use api::{Outcome, Refusal, Request};
use driftmoor_judge::{
    CutKind, Expect, Happening, Household, Life, Recorder, Report, Setup, Stock, Usage, Verdict, is_figure,
};
use rules::Breach;
use wire::{ActionId, Time};

use crate::lab::*;

const INF: f64 = f64::INFINITY;

#[track_caller]
fn expect(report: &Report, figures: &[(&str, f64)]) {
    assert_eq!(report.violations(), []);
    for &(name, wanted) in figures {
        let value = report.figure(name).unwrap_or(f64::NAN);
        assert!(value == wanted || (wanted..wanted * 1.005).contains(&value), "{name} is {value}, not {wanted}");
    }
}

fn pair() -> Lab {
    let mut lab = Lab::new();
    lab.join(ADA, HERE);
    lab.join(BOB, HERE);
    lab
}

/// Ada's walk is saved, and she sees it, after 20 ms. Bob is not shown it.
fn walk_behind_bobs_back(lab: &mut Lab) {
    lab.watching.remove(&BOB);
    lab.act(ADA, &WALK);
}

#[test]
fn an_action_weighs_one_however_many_watch_it_and_a_fresh_view_counts_as_seeing() {
    let mut lab = pair();
    lab.join(CY, THERE);
    lab.act(CY, &WALK);
    walk_behind_bobs_back(&mut lab);
    lab.wait(30_000);
    lab.view(BOB, HERE);
    let slow = 30_030.0;
    expect(
        &lab.finish(),
        &[
            ("seen_ms.count", 2.0),
            ("seen_ms.p50", 20.0),
            ("seen_ms.p99", slow),
            ("seen_by_all_ms.max", slow),
            ("seen_ms_by_watchers.1.max", 20.0),
            ("seen_ms_by_watchers.2-9.count", 1.0),
            ("ack_ms.max", 20.0),
        ],
    );
}

#[test]
fn an_event_that_a_watcher_never_got_is_infinitely_slow_unless_its_peer_was_to_blame() {
    let worst = |then: fn(&mut Lab)| {
        let mut lab = pair();
        walk_behind_bobs_back(&mut lab);
        then(&mut lab);
        lab.finish().figure("seen_ms.max").unwrap()
    };
    assert_eq!(worst(|_| {}), INF);
    assert_eq!(worst(|lab| lab.life([BOB], Life::Stopped)), 20.0);
    assert_eq!(worst(|lab| lab.life([BOB], Life::Paused)), 20.0);
    assert_eq!(worst(|lab| lab.observe(Happening::Cut { id: 1, who: vec![key(BOB)], kind: CutKind::OneWay })), 20.0);
    assert_eq!(worst(|lab| lab.observe(Happening::Cut { id: 1, who: vec![key(BOB)], kind: CutKind::Partial })), INF);
    let leaves_much_later = |lab: &mut Lab| {
        lab.wait(5000);
        lab.life([BOB], Life::Stopped);
    };
    assert_eq!(worst(leaves_much_later), INF);
}

#[test]
fn watchers_had_arrived_before_the_action_was_sent_and_had_not_departed_before_its_event() {
    let mut lab = pair();
    let id = lab.send(ADA, &WALK);
    lab.wait(10);
    lab.join(CY, HERE);
    lab.cross(BOB, THERE);
    let events = lab.commit(ADA, HERE, id, &WALK);
    lab.show(ADA, HERE, &events);
    lab.acknowledge(ADA, id, HERE);
    expect(&lab.finish(), &[("seen_ms_by_watchers.1.count", 1.0), ("seen_ms.max", 80.0), ("cross_ms.max", 50.0)]);
}

#[test]
fn another_sees_only_what_somebody_else_watches_and_waits_for_ever_for_what_failed() {
    let mut lab = pair();
    lab.join(CY, THERE);
    lab.act(CY, &WALK);
    lab.send(CY, &WALK);
    walk_behind_bobs_back(&mut lab);
    lab.wait(500);
    lab.view(BOB, HERE);
    expect(&lab.finish(), &[("by_another_ms.count", 1.0), ("by_another_ms.mean", 530.0), ("seen_ms.count", 3.0)]);

    let unanswered = |before: fn(&mut Lab)| {
        let mut lab = pair();
        before(&mut lab);
        lab.send(ADA, &WALK);
        lab.finish().figure("by_another_ms.max")
    };
    assert_eq!([unanswered(|_| {}), unanswered(|lab| lab.cross(BOB, THERE))], [Some(INF), None]);
}

/// All three are `HERE`, which is home to Ada and Bob, but not to Cy.
fn two_at_home_and_one_abroad() -> Lab {
    let mut lab = Lab::new();
    for (peer, band) in [(ADA, 0..1), (BOB, 0..1), (CY, 1..CELLS)] {
        *lab.recorder(peer) = Recorder::new(key(peer)).at_home_in(band);
        lab.join(peer, HERE);
    }
    lab
}

#[test]
fn at_home_neither_the_actor_nor_the_watcher_is_abroad() {
    let mut lab = two_at_home_and_one_abroad();
    lab.act(CY, &WALK);
    lab.send(CY, &WALK);
    lab.watching.remove(&CY);
    lab.act(ADA, &WALK);
    expect(&lab.finish(), &[("at_home_seen_ms.count", 1.0), ("at_home_seen_ms.max", 20.0), ("seen_ms.count", 3.0)]);
}

#[test]
fn a_cut_excuses_nobody_at_home_who_has_their_whole_continent_with_them() {
    let at_home = |is_whole: bool, play: fn(&mut Lab)| {
        let mut lab = two_at_home_and_one_abroad();
        let who = vec![key(ADA), key(BOB)];
        lab.observe(Happening::Cut { id: 1, who: HOSTS.map(key).chain(who.clone()).collect(), kind: CutKind::OneWay });
        lab.observe(Happening::ContinentCut { id: 1, who: if is_whole { who } else { Vec::new() } });
        play(&mut lab);
        let report = lab.finish();
        expect(&report, &[("seen_ms.count", 0.0), ("by_another_ms.count", 0.0), ("actions.excused", 1.0)]);
        report.figure("at_home_seen_ms.max")
    };
    let refuse = |lab: &mut Lab| {
        let id = lab.send(ADA, &WALK);
        lab.answer(ADA, id, Outcome::Refused { why: Refusal::Overloaded });
    };
    let plays = [
        |lab: &mut Lab| _ = lab.act(ADA, &WALK),
        |lab: &mut Lab| _ = lab.send(ADA, &WALK),
        refuse,
        walk_behind_bobs_back,
    ];
    assert_eq!(plays.map(|play| at_home(true, play)), [20.0, INF, INF, INF].map(Some));
    assert_eq!(plays.map(|play| at_home(false, play)), [None; 4]);
}

#[test]
fn an_action_counts_as_saved_in_the_step_of_its_answer_and_the_last_step_may_be_short() {
    let mut lab = Lab::with(Setup { timed: Duration::ZERO..Duration::from_secs(15), ..Lab::setup() }, None);
    lab.join(ADA, HERE);
    lab.act(ADA, &WALK);
    let late = lab.send(ADA, &WALK);
    lab.wait(10_000);
    let events = lab.commit(ADA, HERE, late, &WALK);
    lab.broadcast(HERE, &events);
    lab.acknowledge(ADA, late, HERE);
    lab.act(ADA, &WALK);
    let report = lab.finish();
    let steps = [0, 1].map(|step| report.json()["timeline"][step]["saved_per_s"].as_f64());
    assert_eq!((report.figure("saved_per_s"), steps), (Some(0.2), [Some(0.1), Some(0.4)]));
}

#[test]
fn an_action_is_timed_from_when_it_first_fell_due() {
    let mut lab = pair();
    let (due, id) = (lab.now, ActionId(7));
    lab.wait(500);
    let now = lab.now;
    lab.recorder(ADA).sent(now, due, &Request::act(id, WALK, false));
    lab.answer(ADA, id, Outcome::Unknown);
    lab.wait(2500);
    lab.retry(ADA, id, &WALK);
    let events = lab.commit(ADA, HERE, id, &WALK);
    lab.broadcast(HERE, &events);
    lab.acknowledge(ADA, id, HERE);
    lab.act(BOB, &WALK);
    let figures = [("seen_ms.max", 3000.0), ("actions.sent", 2.0), ("saved_within_1s", 0.5), ("stalled_players", 0.5)];
    expect(&lab.finish(), &figures);
}

#[test]
fn refused_and_unanswered_actions_are_infinitely_slow_and_breaches_and_probes_are_not_timed() {
    let mut lab = pair();
    lab.act(ADA, &WALK);
    let (refused, breach) = (lab.send(ADA, &WALK), lab.send(ADA, &GATHER));
    lab.answer(ADA, refused, Outcome::Refused { why: Refusal::Overloaded });
    lab.answer(ADA, breach, Outcome::AgainstRules { why: Breach::Depleted });
    lab.send(ADA, &WALK);
    lab.send(BOB, &WALK);
    lab.life([BOB], Life::Leaving);
    let now = lab.now;
    lab.recorder(ADA).probe(now, &Request::act(ActionId(99), WALK, false));
    lab.recorder(ADA).unsent(now, &WALK);
    lab.recorder(BOB).unsent(now, &WALK);
    let report = lab.finish();
    expect(
        &report,
        &[
            ("actions.sent", 7.0),
            ("actions.saved", 1.0),
            ("actions.against_rules", 1.0),
            ("actions.refused", 1.0),
            ("actions.unanswered", 2.0),
            ("actions.excused", 2.0),
            ("seen_ms.count", 4.0),
            ("seen_ms.p50", INF),
            ("saved_within_1s", 0.4),
            ("refusals.overloaded", 1.0),
            ("breaches.depleted", 1.0),
        ],
    );
    assert_eq!(report.json()["seen_ms"]["p50"], "inf");
    assert!(!report.passed(), "a fifth of the actions were against the rules");
    assert!(report.summary().ends_with("\nseen_p99_ms inf\n"));
}

#[test]
fn a_newcomer_is_excused_for_ten_seconds_and_no_longer() {
    let mut lab = Lab::new();
    lab.life([ADA], Life::Started);
    for _ in 0..2 {
        lab.wait(6000);
        let now = lab.now;
        lab.recorder(ADA).unsent(now, &WALK);
    }
    lab.arrive(&rules::Avatar::new(key(ADA), ""), HERE, HERE);
    lab.view(ADA, HERE);
    let report = lab.finish();
    expect(&report, &[("actions.excused", 1.0), ("actions.unanswered", 1.0)]);
    // The nine hosts never join at all.
    assert_eq!(report.json()["slowest"]["joins"][9]["ms"], 12_000.0);
}

#[test]
fn the_warmup_is_not_timed_and_the_crowd_and_the_last_minute_are_timed_apart() {
    let timed = Duration::from_secs(10)..Duration::from_secs(105);
    let mut lab = Lab::with(driftmoor_judge::Setup { timed, ..Lab::setup() }, None);
    lab.join(ADA, HERE);
    lab.join(BOB, THERE);
    lab.observe(Happening::Crowd { cell: THERE, lasts: Duration::from_secs(20) });
    for second in [5, 15, 44, 46, 106] {
        lab.wait(second * 1000 - lab.now.0 / 1000);
        lab.act(ADA, &WALK);
        lab.act(BOB, &WALK);
    }
    let report = lab.finish();
    let counts = [("seen_ms.count", 6.0), ("crowd_seen_ms.count", 1.0), ("others_seen_ms.count", 5.0)];
    expect(&report, &counts);
    expect(&report, &[("final_seen_ms.count", 2.0)]);
    let timeline = report.json()["timeline"].as_array().unwrap();
    let saved: Vec<_> = timeline.iter().map(|step| step["actions"]["saved"].as_u64().unwrap()).collect();
    assert_eq!(saved, [2, 0, 0, 4, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn ticks_are_counted_over_each_ten_seconds_of_a_stay() {
    let mut lab = Lab::new();
    lab.join(ADA, HERE);
    for _ in 0..39 {
        lab.wait(500);
        lab.show(ADA, HERE, &[]);
    }
    lab.wait(10_000);
    expect(&lab.finish(), &[("ticks_per_s.count", 3.0), ("ticks_per_s.p50", 10.0), ("ticks_per_s.p01", 0.0)]);
}

fn idle() -> Usage {
    let (bytes, packets, cpu, memory_mb, stock, household) = Default::default();
    Usage { span: Duration::from_secs(10), bytes, packets, uplink_mbit: 1.0, cpu, memory_mb, stock, household }
}

#[test]
fn means_are_over_peers_and_a_household_is_sampled_evenly_in_time() {
    let mut lab = Lab::new();
    let upload = |seconds, upload_bytes| Household {
        upload_time: Duration::from_secs(seconds),
        upload_bytes,
        upload_capacity_bytes: 1000.0,
        ..Household::default()
    };
    let queue = Household { queue_empty: 98, queue_waits_us: vec![64_000, 8000], ..Household::default() };
    for (peer, second, packets, household) in
        [(0, 10, 100, upload(8, 1000)), (0, 20, 100, upload(2, 0)), (1, 10, 400, queue)]
    {
        let cpu = Some(Duration::from_millis(packets));
        lab.recorder(peer).usage(Time(second * 1_000_000), Usage { packets, cpu, household, ..idle() });
    }
    lab.wait(20_000);
    let report = lab.finish();
    expect(&report, &[("packets_per_s.mean", 25.0), ("cpu_percent.mean", 2.5), ("upload_share.mean", 0.8)]);
    expect(&report, &[("own_queue_ms.p50", 0.0), ("own_queue_ms.p99", 8.0), ("own_queue_ms.max", 64.0)]);
}

#[test]
fn a_bystander_has_no_trouble_on_its_own_line_from_the_sending_until_a_second_later() {
    // Ada acts at 2.9 s, and so the judge hears of it before it hears of some of these stalls.
    let figures = |troubled: u8, from_ms: u64, refused: bool| {
        let mut lab = pair();
        let mut script = [(2900, None), (from_ms, Some(true)), (from_ms + 200, Some(false))];
        script.sort();
        for (ms, step) in script {
            lab.wait(ms.saturating_sub(lab.now.0 / 1000));
            match step {
                Some(on) => lab.observe(Happening::Line { peer: key(troubled), troubled: on }),
                None if refused => {
                    let id = lab.send(ADA, &WALK);
                    lab.answer(ADA, id, Outcome::Refused { why: Refusal::Overloaded });
                }
                None => walk_behind_bobs_back(&mut lab),
            }
        }
        let report = lab.finish();
        assert_eq!(report.figure("seen_ms.max"), Some(INF));
        report.figure("bystander_seen_ms.max")
    };
    for (from_ms, touches) in [(2690, false), (2710, true), (3890, true), (3910, false)] {
        assert_eq!(figures(BOB, from_ms, false), Some(if touches { 20.0 } else { INF }), "a watcher, at {from_ms}");
        assert_eq!(figures(ADA, from_ms, false), (!touches).then_some(INF), "the actor, at {from_ms}");
        assert_eq!(figures(ADA, from_ms, true), (!touches).then_some(INF), "a refused actor, at {from_ms}");
        assert_eq!(figures(HOSTS.start, from_ms, false), Some(INF), "a host, at {from_ms}");
    }
}

#[test]
fn uplinks_are_sampled_by_the_step_and_packets_by_the_peer() {
    let mut lab = Lab::new();
    for (second, bytes, packets) in [(10, 125_000, 100), (20, 1_125_000, 300)] {
        let (span, stock) = (Duration::from_secs(10), Stock { chunk_bytes: bytes, log_bytes: 75_000, contacts: 30 });
        let usage = Usage { span, bytes, packets, stock: Some(stock), ..idle() };
        lab.recorder(0).usage(Time(second * 1_000_000), usage);
    }
    lab.wait(20_000);
    let report = lab.finish();
    expect(&report, &[("uplink_share.p50", 0.1), ("uplink_share.max", 0.9), ("packets_per_s.max", 20.0)]);
    expect(
        &report,
        &[("replicas.max", CELLS.into()), ("disk_mb.max", 1.2), ("log_kb.p50", 75.0), ("contacts.max", 30.0)],
    );
}

#[test]
fn an_expectation_fails_on_an_empty_distribution_and_the_simulator_passes_over_cpu() {
    let at_most = |figure: &str, max| Expect { figure: figure.into(), min: None, max: Some(max) };
    let expect = [("seen_ms.p99", 20.0), ("seen_ms.p99", 19.9), ("cross_ms.p99", 1e9), ("cpu_percent.p50", 1.0)];
    let setup = driftmoor_judge::Setup { expect: expect.map(|(f, max)| at_most(f, max)).into(), ..Lab::setup() };
    let mut lab = Lab::with(setup, None);
    lab.join(ADA, HERE);
    lab.act(ADA, &WALK);
    let report = lab.finish();
    let verdicts: Vec<_> = report.lines().iter().map(|line| line.verdict).collect();
    assert_eq!(verdicts, [Verdict::Held, Verdict::Missed, Verdict::Missed, Verdict::PassedOver]);
    assert!(!report.passed() && report.summary().ends_with("\nseen_p99_ms 20.0\n"));
}

#[test]
fn only_numbers_of_the_report_can_be_expected() {
    let known = ["seen_ms.p999", "frozen.cells_ever", "saved_within_1s", "violations.total", "memory_mb.p50"];
    assert!(known.into_iter().all(is_figure));
    assert!(!["seen_ms", "seen_ms.p98", "run.digest", ""].into_iter().any(is_figure));
}
