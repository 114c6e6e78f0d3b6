//! A change has made the group even, and its coordinator's epoch ends before it can log the reverse.

use std::time::Duration;

use driftmoor_group::Change;

use crate::crew::{Crew, seat};

/// These voters, and the learner Z.
fn crew_of(voters: &str) -> Crew {
    let mut crew = Crew::of(voters);
    let admit = crew.invite('Z', seat('Z'));
    crew.change('A', admit);
    crew.rest();
    crew
}

#[test]
fn two_of_three_go_on_though_the_coordinator_crashed_as_they_promoted_a_fourth() {
    let mut crew = crew_of("ABC");
    crew.hold(|letter| "CZ".contains(letter.to));
    crew.log('A', Change::Promote(seat('Z')));
    crew.until("both have applied it", |crew| crew.voters('B') == "ABCZ");
    crew.crash("ACZ");
    crew.restart("A");
    crew.assert_agreed("AB");
    crew.release();
    crew.restart("CZ");
    crew.assert_agreed("ABCZ");
}

#[test]
fn so_does_any_bare_majority_at_whatever_moment_the_coordinator_or_its_heir_crashes() {
    let groups = [("ABC", "AB"), ("ABC", "BC"), ("ABCDE", "ABC"), ("ABCDE", "BCD"), ("ABCDEFGHI", "BCDEF")];
    for (voters, majority) in groups {
        let changes = [Change::Promote(seat('Z')), Change::Demote(seat('C'))];
        for change in changes.into_iter().take(if voters.len() > 3 { 2 } else { 1 }) {
            for moment in 0..60 {
                let (mut crew, first) = (crew_of(voters), &majority[..1]);
                crew.hold(|letter| letter.to != 'B');
                crew.log('A', change);
                crew.propose('A', "meanwhile");
                if first == "B" {
                    crew.run_for(Duration::from_millis(15));
                    crew.hold(|letter| !majority.contains(letter.to));
                    crew.crash("A");
                    crew.until("B is elected", |crew| crew.elected.values().any(|&it| it == 'B'));
                } else {
                    crew.hold(|letter| !majority.contains(letter.to));
                    let held = std::mem::take(&mut crew.held);
                    held.into_iter().filter(|it| majority.contains(it.to)).for_each(|it| crew.deliver(it));
                }
                crew.run_for(Duration::from_millis(moment));
                crew.crash(&String::from_iter(crew.homes.keys().filter(|it| !majority[1..].contains(**it))));
                crew.release();
                crew.restart(first);
                crew.assert_agreed(majority);
            }
        }
    }
}

#[test]
fn half_of_a_group_that_has_been_seen_to_work_waits() {
    let mut crew = crew_of("ABC");
    crew.change('A', Change::Promote(seat('Z')));
    crew.rest();
    crew.crash("ACZ");
    crew.restart("A");
    assert!(!crew.comes_to(|crew| "AB".chars().any(|it| crew.group(it).is_established())));
    assert_eq!(crew.voters('A'), "ABCZ");
}

#[test]
fn nothing_is_undone_once_the_others_have_gone_on_from_the_change() {
    let mut crew = crew_of("ABC");
    crew.hold(|letter| "CZ".contains(letter.to));
    crew.log('A', Change::Promote(seat('Z')));
    crew.until("both have applied it", |crew| crew.voters('B') == "ABCZ");
    crew.crash("A");
    crew.release();
    crew.assert_agreed("BCZ");
    crew.hand_over('B', 'C');
    crew.coordinator_among("C");
    crew.hold(|letter| letter.to == 'B');
    crew.log('C', Change::Demote(seat('A')));
    crew.split("AB");
    crew.release();
    crew.restart("A");
    crew.save("CZ", "ahead");
    assert!(!crew.comes_to(|crew| "AB".chars().any(|it| crew.group(it).is_established())));
    crew.heal();
    crew.assert_agreed("ABCZ");
}

#[test]
#[should_panic(expected = "known issue K28: a change that leaves two voters loses its undo")]
fn two_of_three_go_on_though_the_coordinator_crashed_as_they_demoted_one_of_themselves() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.log('A', Change::Demote(seat('C')));
    crew.until("both have applied it", |crew| crew.voters('C') == "AB");
    crew.crash("AB");
    crew.restart("A");
    let goes_on = crew.comes_to(|crew| "AC".chars().any(|it| crew.group(it).can_change()));
    assert!(goes_on, "known issue K28: a change that leaves two voters loses its undo");
}

#[test]
#[should_panic(expected = "known issue 573")]
fn two_of_three_go_on_though_the_coordinator_crashed_as_a_pair_promoted_the_third() {
    let mut crew = crew_of("AB");
    crew.hold(|letter| letter.to == 'A');
    crew.log('A', Change::Promote(seat('Z')));
    crew.run_for(Duration::from_millis(50));
    // It commits the change, and the news of that never leaves.
    crew.hold(|letter| letter.from == 'A');
    std::mem::take(&mut crew.held).into_iter().for_each(|it| crew.deliver(it));
    crew.until("it has applied the change", |crew| crew.voters('A') == "ABZ");
    crew.crash("A");
    let goes_on = crew.comes_to(|crew| "BZ".chars().any(|it| crew.group(it).can_change()));
    crew.release();
    crew.restart("A");
    crew.assert_agreed("ABZ");
    assert!(goes_on, "known issue 573: the cell waits for its coordinator");
}
