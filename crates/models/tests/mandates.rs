//! Elections withstand one liar, and need every one of their guards.

use driftmoor_models::mandates::{Guard, Mandates, ONE_COORDINATOR, SAVED_IS_KEPT};
use driftmoor_models::{refute, verify};

#[test]
fn a_saved_entry_outlives_any_election_with_a_liar_in_it() {
    verify(Mandates { honest: 4, epochs: 4, without: None });
}

#[test]
fn so_it_does_among_four_voters_on_a_bare_majoritys_signed_votes() {
    verify(Mandates { honest: 3, epochs: 4, without: None });
    refute(Guard::SignedVotes, Mandates { honest: 3, epochs: 4, without: Some(Guard::SignedVotes) }, SAVED_IS_KEPT);
}

#[test]
fn without_any_one_guard_of_a_mandate_a_promise_breaks() {
    for (guard, promise) in [
        (Guard::SignedVotes, SAVED_IS_KEPT),
        (Guard::NamesTheCandidate, ONE_COORDINATOR),
        (Guard::OneMore, SAVED_IS_KEPT),
        (Guard::NamesTheEnd, SAVED_IS_KEPT),
        (Guard::FloorIsAVoters, SAVED_IS_KEPT),
        (Guard::KeepsTheFloor, SAVED_IS_KEPT),
        (Guard::ShortOverwritesNothing, SAVED_IS_KEPT),
        (Guard::ShortIsNotVouchedFor, SAVED_IS_KEPT),
    ] {
        refute(guard, Mandates { honest: 4, epochs: 4, without: Some(guard) }, promise);
    }
}
