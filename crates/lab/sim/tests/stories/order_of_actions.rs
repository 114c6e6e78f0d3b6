//! A player's actions take effect in the order in which they were sent, or not at all.

use api::{Outcome, Refusal, Request};
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::scenario::DiskFate;
use wire::{ActionId, CellId};

use crate::requests::{PLAYER, look, outcomes, restart, tell, world};
use crate::telling::is_saved;

fn say(id: u64, text: &str) -> Request {
    Request::act(ActionId(id), Action::Say { text: text.into() }, false)
}

fn retry(id: u64, text: &str) -> Request {
    Request::act(ActionId(id), Action::Say { text: text.into() }, true)
}

fn sail_on(sim: &mut Sim, id: u64) -> Request {
    Request::act(ActionId(id), Action::Sail { cell: CellId((look(sim).cell.0 + 1) % 5) }, false)
}

/// Drops every packet of the player's that has the word "first".
fn lose_the_first(sim: &mut Sim) {
    sim.intercept(|_, from, _, packet| match from == PLAYER && packet.head.windows(5).any(|it| it == b"first") {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
}

fn mend(sim: &mut Sim) {
    sim.intercept(|_, _, _, _| Verdict::Pass);
}

fn chat(sim: &mut Sim) -> Vec<String> {
    Vec::from_iter(look(sim).view.chat.into_iter().map(|line| line.text))
}

fn are_all_saved(outcomes: &[Outcome], count: usize) -> bool {
    outcomes.len() == count && outcomes.iter().copied().all(is_saved)
}

#[test]
fn an_action_is_not_overtaken_by_the_next_though_its_first_copy_is_lost() {
    let mut sim = world();
    lose_the_first(&mut sim);
    // The order is that of sending, and not that of the ids.
    tell(&mut sim, 1, [say(9, "first"), say(2, "second"), say(5, "third")]);
    mend(&mut sim);
    assert!(are_all_saved(&outcomes(&mut sim, 5, []), 3));
    assert_eq!(chat(&mut sim), ["first", "second", "third"]);
}

#[test]
fn nor_under_a_new_coordinator_that_has_only_the_next() {
    let mut sim = world();
    let cell = look(&mut sim).cell;
    let coordinator = sim.coordinator(cell).unwrap();
    lose_the_first(&mut sim);
    tell(&mut sim, 1, [say(1, "first"), say(2, "second")]);
    sim.crash(coordinator, DiskFate::Kept);
    assert_eq!(outcomes(&mut sim, 3, []), []);
    mend(&mut sim);
    assert!(are_all_saved(&outcomes(&mut sim, 6, []), 2));
    assert_eq!(chat(&mut sim), ["first", "second"]);
}

#[test]
fn a_crossing_waits_for_the_action_before_it_and_the_one_behind_it_happens_on_the_next_island() {
    let mut sim = world();
    let (here, sail) = (look(&mut sim).cell, sail_on(&mut sim, 2));
    lose_the_first(&mut sim);
    assert_eq!(outcomes(&mut sim, 2, [say(1, "first"), sail, say(3, "third")]), []);
    mend(&mut sim);
    let all = outcomes(&mut sim, 6, []);
    assert!(are_all_saved(&all, 3) && matches!(all[0], Outcome::Saved { cell, .. } if cell == here), "{all:?}");
    assert_eq!(chat(&mut sim), ["third"]);
}

#[test]
fn one_that_is_given_up_holds_up_no_other_and_its_retry_does_not_land_after_them() {
    let mut sim = world();
    lose_the_first(&mut sim);
    tell(&mut sim, 5, [say(1, "first")]);
    let both = outcomes(&mut sim, 6, [say(2, "second")]);
    assert!(matches!(both[..], [Outcome::Unknown, Outcome::Saved { .. }]), "{both:?}");
    mend(&mut sim);
    assert_eq!(outcomes(&mut sim, 3, [retry(1, "first")]), [Outcome::Refused { why: Refusal::Overtaken }]);
    assert_eq!(chat(&mut sim), ["second"]);
}

#[test]
fn nor_after_a_crossing() {
    let mut sim = world();
    let sail = sail_on(&mut sim, 2);
    lose_the_first(&mut sim);
    assert_eq!(outcomes(&mut sim, 11, [say(1, "first")]), [Outcome::Unknown]);
    assert!(are_all_saved(&outcomes(&mut sim, 5, [sail]), 1));
    mend(&mut sim);
    assert_eq!(outcomes(&mut sim, 3, [retry(1, "first")]), [Outcome::Refused { why: Refusal::Overtaken }]);
}

#[test]
fn a_retry_that_nothing_has_overtaken_is_saved() {
    let mut sim = world();
    lose_the_first(&mut sim);
    assert_eq!(outcomes(&mut sim, 11, [say(1, "first")]), [Outcome::Unknown]);
    mend(&mut sim);
    assert!(are_all_saved(&outcomes(&mut sim, 5, [retry(1, "first"), say(2, "second")]), 2));
    assert_eq!(chat(&mut sim), ["first", "second"]);
}

#[test]
fn one_that_is_answered_from_the_record_holds_up_no_other() {
    let mut sim = world();
    assert!(are_all_saved(&outcomes(&mut sim, 2, [say(1, "first")]), 1));
    restart(&mut sim);
    look(&mut sim);
    look(&mut sim);
    assert!(are_all_saved(&outcomes(&mut sim, 1, [retry(1, "first"), say(2, "second")]), 2));
    assert_eq!(chat(&mut sim), ["first", "second"]);
}
