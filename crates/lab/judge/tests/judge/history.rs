//! Promises 1 and 2, and the truth of answers.

use api::{Outcome, Refusal, Reply, Request, Staleness};
use driftmoor_judge::Kind::*;
use driftmoor_judge::Life;
use rules::{Breach, Event};
use wire::{ActionId, Version};

use crate::lab::*;

#[test]
fn an_acknowledged_action_must_be_in_the_final_audit() {
    twins(&[LostAck], |lab, wrong| {
        let (before, id) = (lab.cell(HERE).clone(), lab.send(ADA, &WALK));
        lab.commit(ADA, HERE, id, &WALK);
        match wrong {
            true => lab.acknowledge(ADA, id, HERE),
            false => lab.answer(ADA, id, Outcome::Unknown),
        }
        *lab.cell(HERE) = before;
    });
}

#[test]
fn an_acknowledged_version_may_not_go_to_another_event() {
    twins(&[LostAck], |lab, wrong| {
        let (before, id) = (lab.cell(HERE).clone(), lab.send(ADA, &WALK));
        lab.commit(ADA, HERE, id, &WALK);
        if wrong {
            lab.acknowledge(ADA, id, HERE);
        }
        lab.life([ADA], Life::Stopped);
        *lab.cell(HERE) = before;
        let left = lab.change(HERE, None, |game, out| game.set_present(key(ADA), false, out));
        lab.broadcast(HERE, &left);
    });
}

#[test]
fn two_watchers_must_see_one_event_at_one_version_however_far_apart() {
    for apart in [0, 60_000] {
        twins(&[ForkedHistory], |lab, wrong| {
            let id = lab.send(ADA, &say("yes"));
            let mut events = lab.commit(ADA, HERE, id, &say("yes"));
            lab.show(ADA, HERE, &events);
            lab.wait(apart);
            events[0].tick.0 += u64::from(wrong);
            lab.show(BOB, HERE, &events);
        });
    }
}

#[test]
fn a_view_must_be_what_the_events_before_it_give() {
    twins(&[ForkedHistory], |lab, wrong| {
        let before = lab.cell(HERE).clone();
        let id = lab.act(ADA, &say("yes"));
        *lab.cell(HERE) = before;
        lab.commit(ADA, HERE, id, &say(if wrong { "no" } else { "yes" }));
        lab.view(BOB, HERE);
    });
}

#[test]
fn an_arrival_that_nobody_saw_explains_one_more_avatar_and_nothing_else() {
    twins(&[ForkedHistory], |lab, wrong| {
        lab.life([ADA, BOB], Life::Stopped);
        lab.commit(ADA, HERE, ActionId(1), &say("unnumbered"));
        lab.cell(HERE).version.0 -= u64::from(wrong);
        lab.join(CY, HERE);
    });
}

#[test]
fn events_that_nobody_saw_do_not_explain_a_missing_line_of_chat() {
    twins(&[ForkedHistory], |lab, wrong| {
        let before = lab.cell(HERE).game.clone();
        lab.act(ADA, &say("saved"));
        lab.life([ADA, BOB], Life::Stopped);
        if wrong {
            lab.cell(HERE).game = before;
        }
        lab.commit(BOB, HERE, ActionId(1), &WALK);
        lab.join(CY, HERE);
    });
}

#[test]
fn a_subscription_has_no_holes_but_a_view_may_cover_one() {
    twins(&[ForkedHistory], |lab, wrong| {
        lab.watching.remove(&BOB);
        lab.act(ADA, &WALK);
        match wrong {
            true => _ = lab.watching.insert(BOB, HERE),
            false => lab.view(BOB, HERE),
        }
        lab.act(ADA, &WALK);
    });
}

#[test]
fn no_event_is_shown_twice() {
    twins(&[WentBackward], |lab, wrong| {
        let id = lab.send(ADA, &WALK);
        let events = lab.commit(ADA, HERE, id, &WALK);
        lab.broadcast(HERE, &events);
        lab.show(BOB, HERE, if wrong { &events } else { &[] });
    });
}

#[test]
fn a_stale_view_may_be_old_but_not_older_than_what_was_seen_before_a_restart() {
    twins(&[WentBackward], |lab, wrong| {
        let mut scene = lab.scene(BOB, HERE);
        scene.stale = Some(Staleness::OutOfTouch);
        if !wrong {
            lab.watching.remove(&BOB);
        }
        lab.act(ADA, &WALK);
        lab.life([BOB], Life::Stopped);
        lab.life([BOB], Life::Started);
        lab.subscribe(BOB);
        lab.reply(BOB, Reply::View { scene });
    });
}

#[test]
fn a_cell_is_no_older_on_the_way_back() {
    twins(&[WentBackward], |lab, wrong| {
        let old = lab.scene(ADA, HERE);
        lab.cross(ADA, THERE);
        let avatar = lab.depart(ADA, HERE);
        lab.arrive(&avatar, THERE, HERE);
        let mut scene = if wrong { old } else { lab.scene(ADA, HERE) };
        scene.stale = Some(Staleness::OutOfTouch);
        lab.reply(ADA, Reply::View { scene });
    });
}

#[test]
fn a_subscription_resumes_exactly_where_it_was() {
    twins(&[WentBackward], |lab, wrong| {
        lab.act(ADA, &WALK);
        let version = Version(lab.cell(HERE).version.0 - u64::from(wrong));
        lab.reply(BOB, Reply::Resumed { cell: HERE, version, through: version });
    });
}

#[test]
fn an_event_that_was_shown_must_be_in_the_final_audit() {
    twins(&[WentBackward], |lab, wrong| {
        let (before, id) = (lab.cell(HERE).clone(), lab.send(ADA, &WALK));
        let events = lab.commit(ADA, HERE, id, &WALK);
        lab.show(BOB, HERE, if wrong { &events } else { &[] });
        *lab.cell(HERE) = before;
    });
}

#[test]
fn an_unmarked_look_has_all_that_was_acknowledged_before_it_was_asked_for() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.watching.remove(&BOB);
        let scene = lab.scene(BOB, HERE);
        if !wrong {
            lab.ask(BOB, Request::Look { tag: 1 });
        }
        lab.act(ADA, &WALK);
        if wrong {
            lab.ask(BOB, Request::Look { tag: 1 });
        }
        lab.reply(BOB, Reply::Look { tag: 1, scene });
    });
}

#[test]
fn a_lagging_view_at_a_border_must_be_marked() {
    twins(&[UnmarkedStale], |lab, wrong| {
        lab.join(CY, THERE);
        let (before, id) = (lab.cell(THERE).clone(), lab.send(CY, &WALK));
        lab.answer(CY, id, Outcome::Saved { cell: THERE, version: Version(before.version.0 + 2) });
        lab.wait(10);
        let avatar = lab.depart(ADA, THERE);
        lab.arrive(&avatar, HERE, THERE);
        let mut scene = lab.scene(ADA, THERE);
        scene.stale = (!wrong).then_some(Staleness::OutOfTouch);
        lab.reply(ADA, Reply::View { scene });
        lab.commit(CY, THERE, id, &WALK);
    });
}

#[test]
fn a_refused_action_takes_effect_only_if_it_is_retried() {
    for denial in [Outcome::Refused { why: Refusal::Overloaded }, Outcome::AgainstRules { why: Breach::NotHere }] {
        twins(&[WrongOutcome], |lab, wrong| {
            // Enough others that one breach is a small share.
            (0..30).for_each(|_| _ = lab.act(BOB, &WALK));
            let id = lab.send(ADA, &WALK);
            lab.answer(ADA, id, denial);
            if !wrong {
                lab.retry(ADA, id, &WALK);
            }
            lab.life([ADA], Life::Stopped);
            let events = lab.commit(ADA, HERE, id, &WALK);
            lab.broadcast(HERE, &events);
        });
    }
}

#[test]
fn a_retry_of_an_action_that_took_effect_is_not_refused() {
    twins(&[WrongOutcome], |lab, wrong| {
        let id = lab.send(ADA, &WALK);
        let events = lab.commit(ADA, HERE, id, &WALK);
        lab.broadcast(HERE, &events);
        lab.answer(ADA, id, Outcome::Unknown);
        lab.retry(ADA, id, &WALK);
        lab.answer(ADA, id, if wrong { Outcome::Refused { why: Refusal::NoMajority } } else { Outcome::Unknown });
    });
}

#[test]
fn a_retry_across_a_border_is_applied_once_however_late() {
    // The judge forgets a settled action, and then no longer knows its place in the order.
    for (late, broken) in [(0, &[Duplicated, WrongOutcome][..]), (60_000, &[Duplicated])] {
        twins(broken, |lab, wrong| {
            let id = lab.act(ADA, &WALK);
            let version = lab.cell(HERE).version;
            lab.cross(ADA, THERE);
            lab.wait(late);
            lab.retry(ADA, id, &WALK);
            if wrong {
                let events = lab.commit(ADA, THERE, id, &WALK);
                lab.broadcast(THERE, &events);
            }
            lab.answer(ADA, id, Outcome::Saved { cell: HERE, version });
        });
    }
}

#[test]
fn two_acknowledgments_of_one_action_name_one_event() {
    twins(&[Duplicated], |lab, wrong| {
        let id = lab.send(ADA, &WALK);
        lab.retry(ADA, id, &WALK);
        lab.commit(ADA, HERE, id, &WALK);
        lab.acknowledge(ADA, id, HERE);
        if wrong {
            lab.commit(ADA, HERE, id, &WALK);
        }
        lab.acknowledge(ADA, id, HERE);
    });
}

#[test]
fn an_event_is_what_its_action_asked_for() {
    twins(&[WrongOutcome], |lab, wrong| {
        let id = lab.send(ADA, &say("yes"));
        let events = lab.commit(ADA, HERE, id, &say(if wrong { "no" } else { "yes" }));
        lab.broadcast(HERE, &events);
    });
}

#[test]
fn nobody_acts_in_a_players_name() {
    twins(&[WrongOutcome], |lab, wrong| {
        let id = lab.send(if wrong { BOB } else { ADA }, &WALK);
        let events = lab.commit(ADA, HERE, id, &WALK);
        lab.broadcast(HERE, &events);
    });
}

#[test]
fn an_event_is_one_that_the_rules_would_give() {
    twins(&[WrongOutcome], |lab, wrong| {
        lab.life([ADA], Life::Stopped);
        let mut events = lab.change(HERE, None, |game, out| game.set_present(key(ADA), false, out));
        if let (Event::Left { player, .. }, true) = (&mut events[0].event, wrong) {
            *player = key(CY);
        }
        lab.broadcast(HERE, &events);
    });
}

#[test]
fn a_breach_is_one_that_the_action_could_commit() {
    twins(&[WrongOutcome], |lab, wrong| {
        (0..30).for_each(|_| _ = lab.act(BOB, &WALK));
        let id = lab.send(ADA, if wrong { &WALK } else { &GATHER });
        lab.answer(ADA, id, Outcome::AgainstRules { why: Breach::Depleted });
    });
}
