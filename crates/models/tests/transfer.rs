//! The transfer protocol holds, and needs every one of its guards.

use driftmoor_models::transfer::{AT_MOST_ONCE, CAN_FINISH, Cross, Guard, ONE_PLACE, REFUSED_IS_FINAL, Transfers};
use driftmoor_models::{refute, verify};

const fn cross(player: usize, to: usize) -> Cross {
    Cross { player, to }
}

const BACK_AND_FORTH: Transfers =
    Transfers { cells: 2, actions: &[cross(0, 1), cross(0, 0), cross(0, 1), cross(0, 0), cross(0, 1)], without: None };
const THREE_CELLS: Transfers =
    Transfers { cells: 3, actions: &[cross(0, 1), cross(1, 2), cross(0, 2), cross(1, 0)], without: None };
const TWO_PLAYERS: Transfers =
    Transfers { cells: 2, actions: &[cross(0, 1), cross(1, 1), cross(0, 0), cross(0, 1)], without: None };

#[test]
fn one_avatar_goes_back_and_forth() {
    verify(BACK_AND_FORTH);
}

#[test]
fn two_avatars_go_round_three_cells() {
    verify(THREE_CELLS);
}

#[test]
fn two_avatars_overtake_each_other() {
    verify(TWO_PLAYERS);
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    for (guard, model, promise) in [
        (Guard::DepartChecksOutcomes, BACK_AND_FORTH, REFUSED_IS_FINAL),
        (Guard::AbortChecksOutcomes, BACK_AND_FORTH, REFUSED_IS_FINAL),
        (Guard::OutcomesTravel, BACK_AND_FORTH, AT_MOST_ONCE),
        (Guard::Horizon, BACK_AND_FORTH, AT_MOST_ONCE),
        (Guard::RefuseOnlyByRecord, BACK_AND_FORTH, REFUSED_IS_FINAL),
        (Guard::TakenSet, BACK_AND_FORTH, ONE_PLACE),
        (Guard::Floor, TWO_PLAYERS, ONE_PLACE),
        (Guard::FloorIsLowestOpen, TWO_PLAYERS, ONE_PLACE),
        (Guard::ForgetAfterDelivered, BACK_AND_FORTH, CAN_FINISH),
        (Guard::AnswerDuplicates, BACK_AND_FORTH, CAN_FINISH),
        (Guard::ArriveUnreserved, BACK_AND_FORTH, CAN_FINISH),
    ] {
        refute(guard, Transfers { without: Some(guard), ..model }, promise);
    }
}
