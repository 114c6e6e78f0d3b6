//! Runs on many machines. Ada, Bob and the audit of their cell are on three different ones.

use api::{Reply, Staleness};
use driftmoor_judge::Kind::*;
use driftmoor_judge::{Happening, Life, Setup, Share};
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
