//! Certified deliveries hold, and need every one of their guards.

use driftmoor_models::exports::{CAN_CERTIFY, CERTIFIED_IS_KEPT, Exports, Guard, NOT_INVENTED};
use driftmoor_models::{refute, verify};

#[test]
fn a_certified_departure_outlives_any_election() {
    verify(Exports { epochs: 4, has_a_liar: false, without: None });
}

#[test]
fn one_liar_certifies_nothing_of_its_own() {
    verify(Exports { epochs: 2, has_a_liar: true, without: None });
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    for (guard, has_a_liar, promise) in [
        (Guard::Majority, false, CERTIFIED_IS_KEPT),
        (Guard::OwnEpoch, false, CERTIFIED_IS_KEPT),
        (Guard::SignWhenCommitted, false, CAN_CERTIFY),
        (Guard::KnownSigners, true, NOT_INVENTED),
    ] {
        refute(guard, Exports { epochs: 4, has_a_liar, without: Some(guard) }, promise);
    }
}
