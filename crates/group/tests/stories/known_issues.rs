//! Expected failures, for docs/KNOWN-ISSUES.md. Each turns red once its issue is mended.

use std::time::Duration;

use driftmoor_group::{Change, Group};

use crate::crew::{Crew, seat};

#[test]
#[should_panic(expected = "known issue 344: two of the three voters run, and the group waits")]
fn a_promotion_that_half_have_not_heard_of_is_undone_after_its_coordinators_restart() {
    let mut crew = Crew::of("ABC");
    let admission = crew.invite('D', seat('D'));
    crew.change('A', admission);
    crew.rest();
    crew.hold(|letter| "CD".contains(letter.to));
    crew.log('A', Change::Promote(seat('D')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("ACD");
    crew.release();
    crew.restart("A");
    let resumes = crew.comes_to(|crew| "AB".chars().any(|name| crew.group_of(name).is_some_and(Group::can_change)));
    assert!(resumes, "known issue 344: two of the three voters run, and the group waits");
    crew.save("AB", "without C and D");
}
