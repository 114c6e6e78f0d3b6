//! A key on two machines loses nothing, however they reboot and supersede each other. It is member 0's.

use driftmoor_models::restart::twins::{Guard, Twins};
use driftmoor_models::restart::{Appends, Members, ONE_COORDINATOR, Restarts, Step};
use driftmoor_models::{refute, verify};

const ONE: Members = Members::of(&[0]);
const OTHER: Members = Members::of(&[1]);
const TWO: Members = Members::of(&[0, 1]);
const THREE: Members = Members::of(&[0, 1, 2]);

const fn scene(configurations: &'static [Members], opening: &'static [Step]) -> Twins {
    let group =
        Restarts { configurations, demotes: true, opening, last_epoch: 3, appends: Appends::Whole, without: None };
    Twins { group, lives: 2, leaps: 0, without: None }
}

/// A lone voter logs the other's promotion.
const fn promoting(coordinator: usize) -> [Step; 3] {
    [
        Step::Vote { candidate: coordinator, voter: coordinator, epoch: 1, ahead: false },
        Step::Commit { coordinator, index: 1 },
        Step::ProposeChange { coordinator, configuration: 1 },
    ]
}

const THE_FRIEND_LEAVES: Twins = scene(&[TWO, ONE], &[]);
const THE_KEY_LEAVES: Twins = scene(&[TWO, OTHER], &[]);
const A_FRIEND_COMES_AND_GOES: Twins = scene(&[ONE, TWO, TWO, ONE], &const { promoting(0) });
const THE_KEY_TAKES_OVER: Twins = scene(&[OTHER, TWO, TWO, ONE], &const { promoting(1) });

#[test]
fn a_pair_whose_friend_leaves_keeps_one_history() {
    verify(THE_FRIEND_LEAVES);
}

#[test]
fn so_does_one_that_the_key_leaves() {
    verify(THE_KEY_LEAVES);
}

#[test]
fn so_does_a_lone_voter_whose_friend_comes_and_goes() {
    verify(A_FRIEND_COMES_AND_GOES);
}

#[test]
fn so_does_a_friend_whose_vote_the_key_takes_over() {
    verify(THE_KEY_TAKES_OVER);
}

#[test]
fn without_any_one_guard_both_machines_vote_alone() {
    for (guard, scene) in [
        (Guard::Blameless, THE_FRIEND_LEAVES),
        (Guard::FetchedLogsCount, THE_FRIEND_LEAVES),
        (Guard::DropUnsentDemotion, THE_FRIEND_LEAVES),
        (Guard::SettleFirst, THE_KEY_TAKES_OVER),
    ] {
        refute(guard, Twins { without: Some(guard), ..scene }, ONE_COORDINATOR);
    }
}

#[test]
fn so_they_do_if_answers_to_a_former_life_count() {
    refute(Guard::AskAfresh, Twins { without: Some(Guard::AskAfresh), ..A_FRIEND_COMES_AND_GOES }, ONE_COORDINATOR);
}

/// The key's first machine has logged the third's demotion.
const THE_THIRD_LEAVES: Twins = {
    const LOGGED: &[Step] = &[
        Step::Vote { candidate: 0, voter: 1, epoch: 1, ahead: false },
        Step::Append { coordinator: 0, follower: 1, index: 1 },
        Step::Append { coordinator: 0, follower: 2, index: 1 },
        Step::Commit { coordinator: 0, index: 1 },
        Step::ProposeChange { coordinator: 0, configuration: 1 },
    ];
    let Twins { group, .. } = scene(&[THREE, TWO], LOGGED);
    Twins { group: Restarts { last_epoch: 2, ..group }, lives: 1, leaps: 2, without: None }
};

#[test]
fn three_who_become_two_keep_one_history_if_doubted_lives_leap() {
    verify(THE_THIRD_LEAVES);
    refute("no leaps", Twins { leaps: 0, ..THE_THIRD_LEAVES }, ONE_COORDINATOR);
}

#[test]
fn so_does_a_pair() {
    verify(Twins { lives: 1, leaps: 2, ..THE_FRIEND_LEAVES });
}
