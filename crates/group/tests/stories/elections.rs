//! Elections in a group that has no heartbeats, where one lost message is never made up for by the next.

use std::time::Duration;

use driftmoor_group::{Change, Notable, Role};

use crate::crew::{Crew, seat};

#[test]
fn a_coordinator_without_a_majority_resigns_and_saves_nothing() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| letter.to == 'A' && letter.from != 'B');
    crew.propose('A', "unheard");
    crew.until("A resigns", |crew| crew.has_noted('A', Notable::Resigned));
    assert!(!crew.is_saved("unheard"));
    crew.assert_agreed("BCDE");
}

#[test]
fn a_coordinator_that_restarts_unnoticed_with_a_shorter_log_is_replaced() {
    let mut crew = Crew::of("ABC");
    // It sends entries while it writes them, so the others have one that it loses.
    crew.propose('A', "sent but not written");
    crew.hold(|letter| letter.is("Hail"));
    crew.crash("A");
    crew.restart("A");
    crew.until("the others follow it again", |crew| crew.group('C').backlog() == 1);
    crew.assert_agreed("ABC");
}

#[test]
fn a_handover_to_a_silent_voter_is_called_off() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.hand_over('A', 'B');
    assert!(crew.group('A').is_handing_over());
    crew.run_for(Duration::from_secs(1));
    assert!(!crew.group('A').is_handing_over());
    crew.save("A", "still open");
}

#[test]
fn a_handover_to_a_voter_that_answers_and_falls_silent_is_called_off() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B' && !letter.is("Heartbeat"));
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(100));
    assert_eq!(crew.propose('A', "too soon"), None);
    crew.hold(|letter| letter.to == 'B');
    crew.run_for(Duration::from_millis(900));
    assert!(crew.propose('A', "open again").is_some());
    crew.until("it is saved", |crew| crew.is_saved("open again"));
}

#[test]
fn an_order_to_take_over_that_comes_after_it_was_called_off_deposes_nobody() {
    let mut crew = Crew::of("ABC");
    let epoch = crew.group('A').epoch();
    crew.hold(|letter| letter.to == 'B' && letter.is("TakeOver"));
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(300));
    crew.hold(|letter| letter.to == 'B');
    crew.run_for(Duration::from_millis(700));
    crew.save("A", "without B");
    let late = crew.release();
    assert!(late[0].is("TakeOver"));
    late.into_iter().for_each(|letter| crew.deliver(letter));
    crew.assert_agreed("ABC");
    assert_eq!((crew.role('A'), crew.group('A').epoch()), (Role::Coordinator, epoch));
}

#[test]
fn a_voter_that_has_only_just_been_promoted_takes_over_at_the_first_asking() {
    let mut crew = Crew::of("ABC");
    let admit = crew.invite('D', seat('D'));
    crew.change('A', admit);
    crew.rest();
    assert!(crew.with_group('A', |group| group.change(Change::Promote(seat('D')))));
    crew.until("the coordinator has promoted it", |crew| crew.voters('A').contains('D'));
    crew.hold(|letter| letter.to == 'D');
    crew.hand_over('A', 'D');
    crew.run_for(Duration::from_millis(100));
    // A real peer takes all that has arrived before it applies any of it.
    crew.release().into_iter().for_each(|letter| crew.deliver_quietly(letter));
    crew.drive('D');
    crew.run_for(Duration::from_millis(400));
    assert_eq!(crew.role('D'), Role::Coordinator);
}

#[test]
fn a_coordinator_that_knows_itself_unfit_hands_over_without_an_answer() {
    let mut crew = Crew::of("ABC");
    crew.rest();
    crew.hold(|letter| letter.to == 'A');
    crew.home('A').peers.down.push('A');
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(200));
    assert_eq!(crew.role('B'), Role::Coordinator);
}

#[test]
fn a_handover_that_arrives_late_costs_no_entry() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B' && !letter.is("Heartbeat"));
    crew.hand_over('A', 'B');
    crew.until("the order is given", |crew| !crew.group('A').can_change());
    crew.save("A", "without B");
    // The heartbeat that chases it makes the order look new.
    crew.run_for(Duration::from_millis(500));
    let late = crew.release().into_iter().find(|letter| letter.is("TakeOver")).unwrap();
    let epoch = crew.group('B').epoch();
    crew.deliver(late);
    assert!(crew.group('B').epoch() > epoch);
    assert_ne!(crew.role('B'), Role::Coordinator);
    crew.run_for(Duration::from_secs(1));
    crew.assert_agreed("ABC");
}

#[test]
fn proposals_are_taken_until_the_successor_answers_and_the_order_follows_the_last_of_them() {
    let mut crew = Crew::of("ABC");
    crew.rest();
    crew.hold(|letter| letter.to == 'A');
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(100));
    assert!(crew.propose('A', "just in time").is_some());
    let answers = crew.release();
    // Nothing more reaches A, so it never learns that B has that entry.
    crew.hold(|letter| letter.to == 'A');
    answers.into_iter().for_each(|letter| crew.deliver(letter));
    assert_eq!(crew.propose('A', "too late"), None);
    crew.run_for(Duration::from_millis(300));
    assert_eq!(crew.role('B'), Role::Coordinator);
    assert!(crew.is_saved("just in time"));
}

#[test]
fn an_order_that_arrives_ahead_of_the_last_entry_is_given_again() {
    let mut crew = Crew::of("ABC");
    crew.rest();
    let epoch = crew.group('B').epoch();
    crew.hold(|letter| letter.to == 'B' && letter.is("Append"));
    crew.propose('A', "held up");
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(250));
    assert_eq!(crew.group('B').epoch(), epoch, "it does not stand with a short log");
    crew.release().into_iter().for_each(|letter| crew.deliver(letter));
    crew.run_for(Duration::from_millis(300));
    assert_eq!(crew.role('B'), Role::Coordinator);
    assert!(crew.is_saved("held up"));
}
