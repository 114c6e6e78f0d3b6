//! Runs on many machines. Ada, Bob and the audit of their cell are on three different ones.

use std::io::Write;
use std::path::Path;

use api::{Reply, Staleness};
use driftmoor_judge::Kind::*;
use driftmoor_judge::{Happening, Life, Outage, Past, Report, Setup, Share, check};
use rules::{Avatar, Effects};

use crate::lab::*;
use crate::random::play;

/// So few peers that everything is sampled.
const FEW: u32 = 100;

fn spread(peers: u32) -> Setup {
    Setup { peers, share: Some(Share { index: 0, of: 6 }), ..Lab::setup() }
}

#[test]
fn with_everything_sampled_many_machines_give_the_figures_of_one() {
    for seed in 0..4 {
        let (one, many) = (play(Lab::setup(), seed, None), play(spread(FEW), seed, None));
        assert_eq!(many.violations(), []);
        for (name, figure) in one.json().as_object().unwrap() {
            if !["run", "timeline", "slowest"].contains(&name.as_str()) {
                assert_eq!(figure, &many.json()[name], "{name}");
            }
        }
    }
}

#[test]
fn a_sample_of_the_actions_stands_for_all() {
    let (one, many) = (play(Lab::setup(), 1, None), play(spread(500), 1, None));
    assert_eq!((many.violations(), many.figure("sampling.one_in")), (&[][..], Some(4.0)));
    assert_eq!(one.json()["ack_ms"], many.json()["ack_ms"]);
    for figure in ["seen_ms.count", "seen_ms.p50"] {
        let ratio = many.figure(figure).unwrap() / one.figure(figure).unwrap();
        assert!((0.85..1.15).contains(&ratio), "{figure}: {ratio}");
    }
}

#[test]
fn a_machine_does_not_speak_for_a_seeded_player_of_another() {
    let mut lab = Lab::with(spread(FEW), None);
    lab.cell(HERE).game.arrive(Avatar::new(key(ADA), ""), HERE, None, false, &mut Effects::default());
    let ledger = lab.cell(HERE).game.ledger();
    lab.observe(Happening::Seeded { group: group(HERE, 1, HOSTS).into(), bytes: CELL_BYTES, ledger });
    lab.join(ADA, HERE);
    lab.join(BOB, HERE);
    lab.act(ADA, &GATHER);
    lab.cross(ADA, THERE);
    assert_eq!(lab.finish().violations(), []);
}

#[test]
fn watchers_on_two_machines_see_one_history() {
    twins_in(spread(FEW), &[ForkedHistory], |lab, wrong| {
        let id = lab.send(ADA, &say("yes"));
        let mut events = lab.commit(ADA, HERE, id, &say("yes"));
        lab.show(ADA, HERE, &events);
        events[0].tick.0 += u64::from(wrong);
        lab.show(BOB, HERE, &events);
    });
}

#[test]
fn every_acknowledgment_is_held_to_an_audit_on_another_machine() {
    twins_in(spread(40_000), &[LostAck], |lab, wrong| {
        let before = lab.cell(HERE).clone();
        lab.act(ADA, &WALK);
        if wrong {
            *lab.cell(HERE) = before;
        }
    });
}

#[test]
fn every_satchel_is_held_to_an_audit_on_another_machine() {
    twins_in(spread(40_000), &[Vanished], |lab, wrong| {
        lab.act(ADA, &GATHER);
        let (game, out) = (&mut lab.cell(HERE).game, &mut Effects::default());
        let avatar = game.depart(key(ADA), THERE, out).unwrap();
        game.arrive(if wrong { Avatar::new(key(ADA), "") } else { avatar }, THERE, None, true, out);
    });
}

#[test]
fn a_majority_is_counted_over_all_machines() {
    twins_in(spread(FEW), &[MinorityWrite], |lab, wrong| {
        lab.life(0..if wrong { 5 } else { 4 }, Life::Stopped);
        lab.reply(ADA, Reply::Stale { cell: HERE, why: Some(Staleness::NoMajority) });
        lab.wait(500);
        lab.act(ADA, &WALK);
    });
}

const ADAS_MACHINE: usize = 2;

fn befall(lab: &mut Lab, machine: usize, outage: Option<Outage>) {
    lab.judges[machine].observe(lab.now, Happening::Outage(outage));
}

fn transcribed(dir: &Path) -> Lab {
    let mut lab = Lab::seeded(spread(40_000), None);
    let judges = lab.judges.iter_mut().enumerate();
    lab.transcripts =
        judges.map(|(machine, judge)| judge.transcribe(&dir.join(machine.to_string())).unwrap().0).collect();
    lab.life(HOSTS, Life::Started);
    lab.join(ADA, HERE);
    lab.wait(1000);
    lab
}

/// Kills the lab of Ada's machine between two rounds, in the middle of a write, and starts another.
fn cut_power(lab: &mut Lab, dir: &Path) -> Past {
    let (unjudged, path) = (lab.recorder(ADA).take().unwrap(), dir.join(ADAS_MACHINE.to_string()));
    lab.transcripts[ADAS_MACHINE].note(&unjudged);
    std::fs::File::options().append(true).open(&path).unwrap().write_all(&[9, 0, 0, 0, 1]).unwrap();
    lab.judges[ADAS_MACHINE] = Lab::seeded(spread(40_000), None).judges.remove(ADAS_MACHINE);
    let (transcript, past) = lab.judges[ADAS_MACHINE].transcribe(&path).unwrap();
    lab.transcripts[ADAS_MACHINE] = transcript;
    lab.watching.remove(&ADA);
    lab.wait(5000);
    befall(lab, ADAS_MACHINE, None);
    past
}

#[test]
fn what_was_acknowledged_just_before_each_of_two_power_cuts_is_held_to_the_audit() {
    for wrong in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut lab = transcribed(dir.path());
        lab.act(ADA, &GATHER);
        cut_power(&mut lab, dir.path());
        lab.join(ADA, HERE);
        let before = lab.cell(HERE).clone();
        lab.act(ADA, &WALK);
        let unanswered = lab.send(ADA, &WALK);
        let past = cut_power(&mut lab, dir.path());
        let ada = &past.peers[&key(ADA)];
        assert_eq!(
            (Vec::from_iter(ada.unanswered.keys()), ada.seen[0].version),
            (vec![&unanswered], lab.cell(HERE).version)
        );
        if wrong {
            *lab.cell(HERE) = before;
        }
        let report = lab.finish();
        assert_eq!(
            Vec::from_iter(report.violations().iter().map(|it| it.kind)),
            Vec::from_iter(wrong.then_some(LostAck))
        );
        assert_eq!(report.figure("sampling.outages"), Some(2.0));
    }
}

#[test]
fn a_machine_that_hears_no_other_can_save_nothing() {
    twins_in(spread(40_000), &[MinorityWrite], |lab, wrong| {
        befall(lab, ADAS_MACHINE, Some(Outage::CutOff));
        lab.wait(1000);
        if !wrong {
            befall(lab, ADAS_MACHINE, None);
        }
        lab.act(ADA, &WALK);
        lab.wait(1000);
        befall(lab, ADAS_MACHINE, None);
    });
}

#[test]
fn the_voters_on_paused_machines_do_not_count() {
    twins_in(spread(FEW), &[MinorityWrite], |lab, wrong| {
        [0, 1].into_iter().chain(wrong.then_some(4)).for_each(|machine| befall(lab, machine, Some(Outage::Paused)));
        lab.wait(500);
        lab.act(ADA, &WALK);
    });
}

#[test]
fn a_cell_that_does_not_answer_after_an_outage_fails_the_run() {
    for (peers, broken) in [(FEW, &[Vanished][..]), (40_000, &[])] {
        let mut lab = Lab::with(spread(peers), None);
        lab.join(ADA, HERE);
        lab.act(ADA, &WALK);
        [Some(Outage::CutOff), None].into_iter().for_each(|outage| befall(&mut lab, 1, outage));
        lab.judges[0].observe(lab.now, Happening::AuditFailed(HERE));
        lab.wait(1000);
        let report = merge(lab);
        assert_eq!(Vec::from_iter(report.violations().iter().map(|it| it.kind)), broken);
        assert_eq!((report.passed(), report.figure("sampling.cells_unaudited")), (false, Some(1.0)));
    }
}

fn merge(lab: Lab) -> Report {
    let dir = tempfile::tempdir().unwrap();
    for judge in lab.judges {
        judge.finish_part(lab.now, Default::default(), dir.path()).unwrap();
    }
    check(dir.path()).unwrap()
}

#[test]
fn a_run_with_a_part_missing_passes_only_if_every_cell_with_saved_actions_was_audited() {
    for (lost, passes) in [(0, false), (1, true)] {
        let mut lab = Lab::with(spread(FEW), None);
        lab.join(ADA, HERE);
        lab.act(ADA, &WALK);
        lab.audit();
        lab.judges.remove(lost);
        assert_eq!(merge(lab).passed(), passes);
    }
}
