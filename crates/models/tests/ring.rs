//! Custodians never wait for each other, and that needs every guard.

use driftmoor_models::ring::{Guard, NO_RING, Ring};
use driftmoor_models::{refute, verify};

#[test]
fn cells_in_each_others_care_never_wait_for_each_other() {
    verify(Ring { without: None });
}

#[test]
fn every_promise_and_cession_needs_a_fresh_muster_of_all_voters() {
    for guard in [Guard::Muster, Guard::EveryVoter, Guard::Freshness, Guard::MusterForCession] {
        refute(guard, Ring { without: Some(guard) }, NO_RING);
    }
}
