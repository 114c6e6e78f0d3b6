//! A member that has halted counts only as a witness, and keeps its log until it has been removed.

use std::time::Duration;

use driftmoor_group::{Change, Halt};

use crate::crew::{Crew, contact, seat};

fn halt(crew: &mut Crew, name: char) {
    let now = crew.now;
    crew.with_group(name, |group| group.halt(now, Halt::ForACopy));
}

#[test]
fn a_halted_member_makes_no_majority_and_is_not_erased_for_that() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    halt(&mut crew, 'B');
    crew.propose('A', "on the word of a halted member");
    crew.run_for(Duration::from_secs(60));
    assert!(!crew.is_saved("on the word of a halted member") && crew.group_of('B').is_some());
}

#[test]
fn a_halted_coordinator_is_succeeded_and_goes_once_it_has_been_removed() {
    let mut crew = Crew::of("ABC");
    halt(&mut crew, 'A');
    let successor = crew.coordinator_among("BC");
    crew.until("its seat counts as vacant", |crew| crew.group(successor).is_vacant(seat('A')));
    crew.change(successor, Change::Remove(seat('A')));
    crew.until("it is gone", |crew| crew.group_of('A').is_none());
    crew.assert_agreed("BC");
}

#[test]
fn it_is_succeeded_though_its_last_entries_arrive_after_the_news_or_the_news_is_lost() {
    for is_lost in [false, true] {
        let mut crew = Crew::of("ABC");
        crew.hold(|letter| letter.from == 'A');
        crew.propose('A', "last words");
        crew.run_for(Duration::from_millis(50));
        let entries = crew.release();
        crew.hold(move |letter| is_lost && letter.from == 'A');
        halt(&mut crew, 'A');
        crew.run_for(Duration::from_millis(50));
        crew.release();
        entries.into_iter().for_each(|letter| crew.deliver(letter));
        crew.run_for(Duration::from_secs(10));
        crew.assert_agreed("BC");
    }
}

/// Swarm seed 2000920020. Those who have promised to a thaw ask for their release only if they can resume.
#[test]
fn a_member_that_had_halted_counts_towards_a_majority_again_once_it_has_restarted() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    halt(&mut crew, 'B');
    let now = crew.now;
    crew.with_group('A', |group| group.suspend(now));
    crew.run_for(Duration::from_secs(10));
    let can_resume = |crew: &Crew| crew.group('A').can_resume(crew.now, |peer| peer != contact('C').id);
    assert!(!can_resume(&crew));
    crew.crash("B");
    crew.restart("B");
    crew.until("A counts on B", can_resume);
}

/// Swarm scenario 880022-39. The other three are a majority, but the rebooted one needs three witnesses.
#[test]
fn a_halted_member_is_a_witness_for_one_that_has_rebooted() {
    let mut crew = Crew::of("ABCD");
    crew.crash("C");
    crew.save("ABD", "without C");
    halt(&mut crew, 'D');
    crew.reboot("C");
    crew.assert_agreed("ABC");
}

#[test]
fn so_it_is_if_no_other_has_the_end_of_its_log() {
    let mut crew = Crew::of("ABCD");
    crew.hold(|letter| letter.from == 'A');
    crew.propose('A', "last words");
    crew.run_for(Duration::from_millis(50));
    crew.release();
    crew.crash("C");
    halt(&mut crew, 'A');
    crew.reboot("C");
    crew.assert_agreed("BCD");
}
