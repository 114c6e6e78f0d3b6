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
fn among_slow_disks_the_first_in_line_does_not_stand_against_one_who_stood_before_its_verdict() {
    let mut crew = Crew::of("ABCDE");
    crew.save("ABCDE", "before");
    crew.rest();
    "BCDE".chars().for_each(|voter| crew.home(voter).peers.slowness = Duration::from_secs(2));
    // C has missed A first. Its pre-vote gets through, and its disk holds up what follows.
    crew.hold(|letter| letter.to == 'C');
    "BDE".chars().for_each(|voter| crew.home(voter).peers.doubtful.push('A'));
    crew.home('C').peers.down.push('A');
    crew.drive('C');
    crew.run_for(Duration::from_millis(400));
    crew.crash("A");
    let is_led = |crew: &Crew| "BDE".chars().any(|voter| crew.role(voter) == Role::Coordinator);
    crew.run_for(Duration::from_secs(2));
    assert!(!is_led(&crew));
    crew.hold(|letter| letter.to == 'C' || letter.from == 'C');
    crew.until("the others give up waiting", is_led);
}

#[test]
fn a_coordinator_that_restarts_unnoticed_with_a_shorter_log_is_replaced() {
    let mut crew = Crew::of("ABC");
    // It sends entries while it writes them, so the others have one that it loses.
    crew.propose('A', "sent but not written");
    crew.hold(|letter| letter.is("ProbeCoordinator"));
    crew.crash("A");
    crew.restart("A");
    crew.until("the others follow it again", |crew| crew.group('C').backlog() == 1);
    crew.assert_agreed("ABC");
}

#[test]
fn after_a_handover_to_a_silent_voter_the_cell_is_open_again_within_a_second() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.hand_over('A', 'B');
    assert_eq!(crew.propose('A', "too late"), None);
    crew.run_for(Duration::from_secs(1));
    let next = "AC".chars().find(|&it| crew.role(it) == Role::Coordinator).expect("somebody has taken over");
    assert!(crew.propose(next, "open again").is_some());
    crew.until("it is saved", |crew| crew.is_saved("open again"));
}

#[test]
fn a_handover_that_nobody_hears_of_ends_in_an_election() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.is("HandOver"));
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_secs(1));
    let next = "ABC".chars().find(|&it| crew.role(it) == Role::Coordinator).expect("somebody has taken over");
    assert!(crew.propose(next, "open again").is_some());
    crew.assert_agreed("ABC");
}

#[test]
fn a_handover_that_reaches_the_successor_late_deposes_nobody_and_costs_no_entry() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_secs(1));
    let next = crew.coordinator_among("AC");
    let epoch = crew.group(next).epoch();
    crew.save("AC", "without B");
    let late = crew.release();
    assert!(late.iter().any(|letter| letter.is("HandOver")));
    late.into_iter().for_each(|letter| crew.deliver(letter));
    crew.assert_agreed("ABC");
    assert_eq!((crew.role(next), crew.group(next).epoch()), (Role::Coordinator, epoch));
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
fn a_handover_takes_one_trip_from_the_coordinator_and_saves_its_last_entry() {
    let mut crew = Crew::of("ABC");
    crew.rest();
    // Nothing reaches A, so it never learns that B has that entry.
    crew.hold(|letter| letter.to == 'A');
    assert!(crew.propose('A', "just in time").is_some());
    crew.hand_over('A', 'B');
    assert_eq!(crew.propose('A', "too late"), None);
    crew.run_for(Duration::from_millis(300));
    assert_eq!(crew.role('B'), Role::Coordinator);
    assert!(crew.is_saved("just in time"));
}

#[test]
fn a_successor_waits_for_the_last_entry() {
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

#[test]
fn a_successor_does_not_take_a_dead_entry_for_the_last_one() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| (letter.from == 'A' || letter.to == 'A') && letter.is("Append"));
    (0..5).for_each(|_| _ = crew.propose('A', "on one disk"));
    crew.split("A");
    assert_eq!(crew.coordinator_among("BC"), 'B');
    crew.heal();
    crew.until("A follows", |crew| crew.group('A').coordinator().is_some() && crew.role('A') == Role::Follower);
    let epoch = crew.group('B').epoch();
    crew.hand_over('B', 'A');
    crew.run_for(Duration::from_millis(100));
    assert_eq!(crew.group('A').epoch(), epoch, "it has stood, with a log that cannot win");
}

#[test]
fn only_the_coordinator_can_hand_over() {
    let mut crew = Crew::of("ABC");
    let admit = crew.invite('D', seat('D'));
    crew.change('A', admit);
    crew.rest();
    let epoch = crew.group('A').epoch();
    crew.hold(|letter| letter.is("HandOver"));
    crew.hand_over('A', 'B');
    let order = crew.release().into_iter().find(|letter| letter.to == 'B').expect("B is told");
    // A message begins with its sender's seat.
    let (from, bytes) = (wire::encode(&seat('A')), wire::encode(&order.message));
    let message = wire::decode(&[&wire::encode(&seat('D')), &bytes[from.len()..]].concat()).expect("a message");
    crew.deliver(crate::crew::Letter { from: 'D', to: 'B', message });
    crew.run_for(Duration::from_millis(100));
    assert_eq!(crew.group('B').epoch(), epoch);
}

#[test]
fn a_majority_resumes_though_a_snapshot_takes_longer_than_an_epoch_lasts() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    crew.save("A", "news");
    crew.checkpoint('A', 0);
    crew.crash("B");
    crew.hold(|letter| letter.is("Install"));
    crew.restart("C");
    crew.run_for(Duration::from_secs(60));
    let first = crew.held.remove(0);
    crew.deliver(first);
    crew.assert_agreed("AC");
}
