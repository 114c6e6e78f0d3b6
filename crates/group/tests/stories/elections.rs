//! Elections in a group that has no heartbeats, where one lost message is never made up for by the next.

use std::time::Duration;

use driftmoor_group::{Notable, Role};

use crate::crew::Crew;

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
    assert_eq!(crew.propose('A', "too soon"), None);
    crew.run_for(Duration::from_secs(1));
    crew.save("A", "open again");
}

#[test]
fn a_handover_that_arrives_late_costs_no_entry() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.hand_over('A', 'B');
    crew.save("A", "without B");
    let late = crew.release().into_iter().find(|letter| letter.is("TakeOver")).unwrap();
    crew.deliver(late);
    assert_ne!(crew.role('B'), Role::Coordinator);
    crew.run_for(Duration::from_secs(1));
    crew.assert_agreed("ABC");
}
