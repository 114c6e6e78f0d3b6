//! A member that is far behind, while the log goes on growing.

use std::time::Duration;

use crate::crew::{Crew, seat};

/// Each entry takes a message of its own, and more than two come in a round trip.
fn catches_up_on_a_fast_log(expected_kbit: u32) -> bool {
    let (mut crew, entry) = (Crew::of("ABC"), "x".repeat(5000));
    crew.with_group('A', |group| group.expect_log_kbit(expected_kbit));
    for cut_off in ["C", ""] {
        crew.split(cut_off);
        for _ in 0..100 {
            crew.propose('A', &entry).unwrap();
            crew.run_for(Duration::from_millis(10));
        }
    }
    !crew.group('A').is_catching_up(seat('C'))
}

#[test]
fn a_member_gains_on_a_log_of_large_entries_only_if_it_is_sent_more_at_a_time() {
    assert!(catches_up_on_a_fast_log(4000) && !catches_up_on_a_fast_log(0));
}

#[test]
fn a_member_that_lacks_megabytes_of_entries_gets_one_snapshot_instead() {
    let (mut crew, entry) = (Crew::of("ABC"), "x".repeat(16_000));
    crew.save("A", "first");
    crew.hold(|letter| letter.to == 'C');
    (0..200).for_each(|n| crew.save("A", &format!("{n} {entry}")));
    crew.checkpoint('A', 200);
    crew.release();
    crew.sent.clear();
    crew.until("it has caught up", |crew| crew.group('C').last_index() == crew.group('A').last_index());
    let sent = |kind| crew.sent.iter().filter(|letter| letter.to == 'C' && letter.is(kind)).count();
    assert!(sent("Install") == 1 && sent("Append") < 150, "{} appends", sent("Append"));
}
