//! Switching rules holds with transfers across it, and needs every one of its guards.

use driftmoor_models::switch::{Guard, NEVER_BACK, STAYS_ALIVE, Switches};
use driftmoor_models::{refute, verify};

#[test]
fn an_avatar_crosses_while_two_cells_take_two_orders() {
    verify(Switches { without: None });
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    for (guard, promise) in [
        (Guard::LaterOrdersOnly, NEVER_BACK),
        (Guard::EnoughVoters, STAYS_ALIVE),
        (Guard::ArriveChecksRules, NEVER_BACK),
        (Guard::ActionWaitsForItsRules, STAYS_ALIVE),
        (Guard::NoDowngrade, STAYS_ALIVE),
    ] {
        refute(guard, Switches { without: Some(guard) }, promise);
    }
}
