//! An arrival's own proof is enough for any follower, and needs every one of its guards.

use driftmoor_models::arrivals::{Arrivals, Guard, NOT_INVENTED, TRUE_IS_TAKEN};
use driftmoor_models::restart::Members;
use driftmoor_models::{refute, verify};

const FIVE: Members = Members::of(&[0, 1, 2, 3, 4]);
/// A sixth comes and goes, and then the fifth is replaced.
const CHURN: &[Members] =
    &[FIVE, Members::of(&[0, 1, 2, 3, 4, 5]), FIVE, Members::of(&[0, 1, 2, 3]), Members::of(&[0, 1, 2, 3, 6])];

#[test]
fn a_true_arrival_is_always_taken_and_an_invented_one_never() {
    verify(Arrivals { configurations: CHURN, without: None });
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    for (guard, promise) in [
        (Guard::TwoVoters, NOT_INVENTED),
        (Guard::ProposerSigns, TRUE_IS_TAKEN),
        (Guard::LoggedChange, TRUE_IS_TAKEN),
        (Guard::SizeAtTheEntry, TRUE_IS_TAKEN),
    ] {
        refute(guard, Arrivals { configurations: CHURN, without: Some(guard) }, promise);
    }
}
