//! Certificates show only what is committed, committing always yields one, and that needs every guard.

use driftmoor_models::certificates::{
    ALWAYS_CERTIFIED, Certificates, Guard, NOTHING_INVENTED, ONLY_COMMITTED, OWN_WORD_HOLDS,
};
use driftmoor_models::{refute, verify};

const THREE: Certificates = Certificates { members: 3, voters: 0b111, epochs: 4, entries: 3, without: None };
const FOUR: Certificates = Certificates { members: 4, voters: 0b1111, epochs: 2, entries: 3, without: None };

#[test]
fn three_voters_change_twice_through_four_epochs() {
    verify(THREE);
}

#[test]
fn four_voters_become_three_and_three_become_four() {
    verify(FOUR);
    verify(Certificates { voters: 0b111, ..FOUR });
}

#[test]
fn a_lone_voter_takes_in_two() {
    verify(Certificates { voters: 0b1, ..THREE });
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    for (guard, model, promise) in [
        (Guard::Majority, THREE, NOTHING_INVENTED),
        (Guard::OneEpoch, Certificates { members: 5, voters: 0b11111, entries: 1, ..THREE }, ONLY_COMMITTED),
        (Guard::OwnEpochEntry, THREE, ONLY_COMMITTED),
        (Guard::OwnVoters, THREE, NOTHING_INVENTED),
        (Guard::EitherSide, FOUR, ALWAYS_CERTIFIED),
        (Guard::OnlyAhead, THREE, ONLY_COMMITTED),
        (Guard::BelievedPair, THREE, OWN_WORD_HOLDS),
    ] {
        refute(guard, Certificates { without: Some(guard), ..model }, promise);
    }
}
