//! The restart rule holds while a group changes, and needs every one of its guards. Member 0 is the one that restarts.

use driftmoor_models::restart::lost::{self, LostDisks};
use driftmoor_models::restart::marked::{self, CatchingUp};
use driftmoor_models::restart::receipts::{self, Receipts, SHOWN_IS_KEPT};
use driftmoor_models::restart::undo::{self, LateUndo};
use driftmoor_models::restart::{
    Appends, Guard, Members, NOTHING_LOST, ONE_COORDINATOR, ONE_HISTORY, ProcessId, Restarts, Step,
};
use driftmoor_models::{refute, verify};

const ONE: Members = Members::of(&[0]);
const TWO: Members = Members::of(&[0, 1]);
const THREE: Members = Members::of(&[0, 1, 2]);
const FOUR: Members = Members::of(&[0, 1, 2, 3]);
const FIVE: Members = Members::of(&[0, 1, 2, 3, 4]);

const fn vote(candidate: ProcessId, voter: ProcessId, epoch: u8) -> Step {
    Step::Vote { candidate, voter, epoch, ahead: false }
}

/// Member 1 is the coordinator in every opening.
const fn append(follower: ProcessId, index: u8) -> Step {
    Step::Append { coordinator: 1, follower, index }
}

const fn commit(index: u8) -> Step {
    Step::Commit { coordinator: 1, index }
}

const fn propose(configuration: u8) -> Step {
    Step::ProposeChange { coordinator: 1, configuration }
}

const ENTRY: Step = Step::ProposeEntry { coordinator: 1 };

const fn scene(configurations: &'static [Members], opening: &'static [Step]) -> Restarts {
    Restarts { configurations, demotes: false, opening, last_epoch: 2, appends: Appends::AnyPart, without: None }
}

const THREE_VOTERS: Restarts = Restarts { last_epoch: 3, ..scene(&[THREE], &[]) };
/// The least group in which a member can be confirmed behind its coordinator's back.
const FIVE_VOTERS: Restarts = scene(&[FIVE], &[]);
const TWO_BECOME_THREE: Restarts = Restarts { last_epoch: 3, ..scene(&[TWO, THREE], &[]) };
/// The last configuration is the one that settles the pair.
const THREE_BECOME_TWO: Restarts = scene(&[THREE, TWO, TWO], &[]);
const A_FRIEND_COMES: Restarts = Restarts { last_epoch: 3, ..scene(&[ONE, TWO], &[]) };
const ONE_GOES_AND_ANOTHER_COMES: Restarts = scene(&[TWO, ONE, Members::of(&[0, 2])], &[]);
const THREE_BECOME_FOUR: Restarts = scene(&[THREE, FOUR], &[vote(1, 2, 1)]);
const FOUR_SHED_ONE: Restarts = Restarts { appends: Appends::Whole, ..scene(&[FOUR, THREE], &[]) };

/// Votes follow a small population. Those who lose theirs keep their replicas, and may get them back.
const fn small_world(configurations: &'static [Members]) -> Restarts {
    Restarts { demotes: true, appends: Appends::Whole, ..scene(configurations, &[]) }
}

const OTHER: Members = Members::of(&[1]);
const DOWN_TO_THE_RESTARTED: Restarts = small_world(&[THREE, TWO, TWO, ONE]);
const DOWN_TO_ANOTHER: Restarts = small_world(&[THREE, TWO, TWO, OTHER]);
const UP_FROM_THE_RESTARTED: Restarts = small_world(&[ONE, TWO, THREE]);
const UP_FROM_ANOTHER: Restarts = small_world(&[OTHER, TWO, THREE]);
const THE_VOTE_IS_HANDED_ON: Restarts = Restarts { last_epoch: 3, ..small_world(&[ONE, TWO, OTHER]) };
const THE_VOTE_IS_TAKEN_OVER: Restarts = Restarts { last_epoch: 3, ..small_world(&[OTHER, TWO, ONE]) };
const DEMOTED_AND_BACK: Restarts = Restarts { last_epoch: 3, ..small_world(&[TWO, OTHER, TWO]) };

/// A change is committed, and only the coordinator knows.
#[rustfmt::skip]
const SHEDDING: &[Step] = &[
    vote(1, 2, 1), vote(1, 3, 1), append(0, 1), append(2, 1), append(3, 1), append(4, 1), commit(1),
    propose(1), append(2, 2), append(3, 2), commit(2),
];
const FIVE_SHED_ONE: Restarts = Restarts { appends: Appends::Whole, ..scene(&[FIVE, FOUR], SHEDDING) };
const FIVE_SHED_THE_RESTARTED: Restarts =
    Restarts { configurations: &[FIVE, Members::of(&[1, 2, 3, 4])], ..FIVE_SHED_ONE };

/// Member 0 has missed two changes.
#[rustfmt::skip]
const TWO_PROMOTIONS: Restarts = Restarts {
    appends: Appends::Whole,
    ..scene(&[THREE, FOUR, FIVE], &[
        vote(1, 2, 1), append(2, 1), commit(1), propose(1), append(2, 2), commit(2),
        ENTRY, append(2, 3), append(3, 3), commit(3), propose(2), append(2, 4), append(3, 4), commit(4),
    ])
};

/// The second change is still to come. Two majorities of five and of three need not meet.
const FIVE_SHED_TWO: Restarts = Restarts { configurations: &[FIVE, FOUR, THREE], ..FIVE_SHED_ONE };
/// The second change is only in the coordinator's log.
#[rustfmt::skip]
const THREE_GAIN_TWO: Restarts = Restarts {
    opening: &[
        vote(1, 2, 1), append(2, 1), commit(1), propose(1), append(0, 2), commit(2),
        ENTRY, append(2, 3), append(3, 3), commit(3), propose(2),
    ],
    ..TWO_PROMOTIONS
};
/// Two coordinators may each shed another voter, and neither's change need be committed.
#[rustfmt::skip]
const FOUR_SHED_EITHER: Restarts = Restarts {
    last_epoch: 3,
    appends: Appends::Whole,
    ..scene(&[FOUR, THREE, Members::of(&[0, 1, 3])], &[
        vote(1, 2, 1), vote(1, 3, 1), append(0, 1), append(2, 1), append(3, 1), commit(1), propose(1),
        vote(3, 0, 2), vote(3, 2, 2),
    ])
};

/// Three voters have a change in their coordinator's log. It may be undone, while another coordinator goes on from it.
const fn undoing(configurations: &'static [Members]) -> Restarts {
    const LOGGED: &[Step] = &[vote(1, 2, 1), append(0, 1), append(2, 1), commit(1), propose(1)];
    Restarts { opening: LOGGED, last_epoch: 3, ..small_world(configurations) }
}

const UNDONE_OR_SETTLED: Restarts = undoing(&[THREE, TWO, TWO, THREE]);
const THE_RESTARTED_IS_TAKEN_BACK: Restarts = undoing(&[THREE, Members::of(&[1, 2]), THREE]);
const UNDONE_OR_REPLACED: Restarts =
    Restarts { last_epoch: 2, ..undoing(&[THREE, TWO, THREE, Members::of(&[0, 1, 3])]) };

/// Member 2 inherits that change, commits it with member 0 alone, and at once logs the reverse.
#[rustfmt::skip]
const UNDONE_BY_AN_HEIR: &[Step] = &[
    vote(1, 2, 1), append(0, 1), append(2, 1), commit(1), propose(1), append(2, 2), vote(2, 0, 2),
    Step::Append { coordinator: 2, follower: 0, index: 3 }, Step::Commit { coordinator: 2, index: 3 },
    Step::ProposeChange { coordinator: 2, configuration: 2 },
];

/// Figure 8 of the Raft paper: member 4 has a dead entry of epoch 2, and member 0 only a committed one of epoch 1.
#[rustfmt::skip]
const FIGURE_EIGHT: Restarts = Restarts {
    last_epoch: 4,
    ..scene(&[FIVE], &[
        vote(1, 2, 1), vote(1, 3, 1), vote(4, 2, 2), vote(4, 3, 2), vote(1, 2, 3), vote(1, 3, 3),
        append(2, 2), append(3, 2), commit(2), append(0, 1),
    ])
};

#[test]
fn a_steady_group_keeps_one_history() {
    verify(THREE_VOTERS);
    verify(FIVE_VOTERS);
}

#[test]
fn a_group_that_sheds_keeps_one_history() {
    verify(FOUR_SHED_ONE);
    verify(FIVE_SHED_ONE);
    verify(FIVE_SHED_THE_RESTARTED);
}

#[test]
fn a_group_that_grows_keeps_one_history() {
    verify(TWO_BECOME_THREE);
    verify(THREE_BECOME_FOUR);
    verify(TWO_PROMOTIONS);
}

#[test]
fn candidates_that_go_by_different_configurations_keep_one_history() {
    verify(FOUR_SHED_EITHER);
    verify(THREE_GAIN_TWO);
}

#[test]
fn a_group_that_sheds_twice_keeps_one_history() {
    verify(FIVE_SHED_TWO);
}

#[test]
fn a_group_that_undoes_a_change_keeps_one_history() {
    [UNDONE_OR_SETTLED, THE_RESTARTED_IS_TAKEN_BACK].into_iter().for_each(verify);
}

#[test]
fn a_group_that_undoes_an_inherited_change_keeps_one_history() {
    const SCENES: [&[Members]; 2] = [&[THREE, Members::of(&[1, 2]), THREE], &[THREE, FOUR, THREE]];
    for configurations in SCENES {
        verify(Restarts { opening: UNDONE_BY_AN_HEIR, ..undoing(configurations) });
    }
}

/// A fourth has been promoted, which may be undone. Meanwhile the coordinator goes on to demote member 2.
#[rustfmt::skip]
const UNDONE_OR_MOVED: Restarts = Restarts {
    opening: &[
        vote(1, 2, 1), append(2, 1), commit(1), propose(1), append(2, 2), commit(2),
        ENTRY, append(0, 3), append(3, 3), commit(3), propose(3),
    ],
    ..small_world(&[THREE, FOUR, THREE, Members::of(&[0, 1, 3])])
};

#[test]
fn the_voters_before_a_change_may_undo_it_in_a_later_epoch_unless_a_roll_call_has_followed() {
    #[rustfmt::skip]
    const ELECTED_AGAIN: &[Step] = &[
        vote(1, 2, 1), append(2, 1), commit(1), propose(1), append(2, 2), commit(2),
        vote(1, 0, 2), vote(1, 3, 2), append(0, 3), append(3, 3), commit(3),
    ];
    verify(LateUndo { group: UNDONE_OR_MOVED, without: None });
    let elected_again = Restarts { opening: ELECTED_AGAIN, last_epoch: 3, ..UNDONE_OR_MOVED };
    for (guard, group) in [(undo::Guard::NoRollCall, UNDONE_OR_MOVED), (undo::Guard::RollCallFirst, elected_again)] {
        refute(guard, LateUndo { group, without: Some(guard) }, ONE_COORDINATOR);
    }
}

#[test]
fn a_lone_voter_that_undoes_a_promotion_keeps_one_history() {
    const SCENES: [&[Members]; 2] = [&[ONE, TWO, TWO, ONE, OTHER], &[OTHER, TWO, TWO, OTHER, ONE]];
    for configurations in SCENES {
        let group = Restarts { last_epoch: 3, ..small_world(configurations) };
        verify(LostDisks { group, without: None });
    }
}

#[test]
fn so_does_one_in_which_another_coordinator_goes_on_from_that_change() {
    verify(UNDONE_OR_REPLACED);
}

#[test]
fn the_demoted_third_voter_may_confirm_one_of_the_pair_only_if_no_other_third_can_have_voted() {
    const ANOTHER_THIRD: Restarts = small_world(&[THREE, TWO, Members::of(&[0, 1, 3])]);
    verify(ANOTHER_THIRD);
    needs(Guard::SameThird, ANOTHER_THIRD, NOTHING_LOST);
}

#[test]
fn a_dead_entry_of_a_later_epoch_replaces_nothing_committed() {
    verify(FIGURE_EIGHT);
}

fn needs(guard: Guard, scene: Restarts, promise: &'static str) {
    refute(guard, Restarts { without: Some(guard), ..scene }, promise);
}

#[test]
fn without_enough_confirmations_a_saved_entry_is_lost() {
    needs(Guard::Confirmation, THREE_VOTERS, NOTHING_LOST);
    needs(Guard::OthersOnly, THREE_VOTERS, NOTHING_LOST);
    needs(Guard::LaterConfigurations, TWO_BECOME_THREE, NOTHING_LOST);
}

#[test]
fn a_majority_of_the_others_is_too_few_when_a_group_has_just_become_even() {
    needs(Guard::FullMajority, FIVE_SHED_ONE, ONE_COORDINATOR);
    needs(Guard::FullMajority, THREE_BECOME_FOUR, ONE_COORDINATOR);
}

#[test]
fn without_the_crash_vector_the_old_life_still_counts() {
    // The first election is over, so what counts wrongly is an acknowledgment and not a vote.
    const ELECTED: Restarts = scene(&[FIVE], &[vote(1, 2, 1), vote(1, 3, 1)]);
    needs(Guard::CrashVector, ELECTED, NOTHING_LOST);
    needs(Guard::VoidOldLife, ELECTED, NOTHING_LOST);
}

#[test]
fn without_adopting_a_log_with_care_the_history_forks() {
    needs(Guard::AdoptLog, THREE_VOTERS, ONE_HISTORY);
    needs(Guard::KeepCommitted, FIGURE_EIGHT, ONE_HISTORY);
    needs(Guard::AdoptCommit, TWO_PROMOTIONS, ONE_COORDINATOR);
}

#[test]
fn without_giving_up_the_highest_epoch_a_member_votes_twice() {
    needs(Guard::AdoptEpoch, THREE_VOTERS, ONE_COORDINATOR);
    needs(Guard::AlreadyVoted, THREE_VOTERS, ONE_COORDINATOR);
}

#[test]
fn a_candidate_may_go_ahead_only_if_changes_are_kept_apart() {
    needs(Guard::EntryBetweenChanges, FIVE_SHED_TWO, ONE_COORDINATOR);
    needs(Guard::OwnEntryFirst, FOUR_SHED_EITHER, NOTHING_LOST);
    needs(Guard::PairsStayBehind, TWO_BECOME_THREE, NOTHING_LOST);
}

#[test]
fn half_of_a_logged_configuration_cannot_confirm_a_member() {
    needs(Guard::FullMajorityAhead, FIVE_SHED_ONE, ONE_COORDINATOR);
}

#[test]
fn the_smallest_groups_keep_one_history() {
    verify(THREE_BECOME_TWO);
    verify(A_FRIEND_COMES);
    verify(ONE_GOES_AND_ANOTHER_COMES);
}

#[test]
fn votes_that_follow_a_small_population_down_and_up_keep_one_history() {
    [DOWN_TO_THE_RESTARTED, DOWN_TO_ANOTHER, UP_FROM_THE_RESTARTED, UP_FROM_ANOTHER].into_iter().for_each(verify);
}

#[test]
fn a_lone_vote_that_changes_hands_keeps_one_history() {
    [THE_VOTE_IS_HANDED_ON, THE_VOTE_IS_TAKEN_OVER, DEMOTED_AND_BACK].into_iter().for_each(verify);
}

/// The limit of the rule: there are too few others to ask.
#[test]
fn a_copy_that_the_rollback_guard_misses_forks_the_smallest_groups() {
    needs(Guard::NoCopyAlone, A_FRIEND_COMES, ONE_COORDINATOR);
    needs(Guard::NoCopyAlone, ONE_GOES_AND_ANOTHER_COMES, NOTHING_LOST);
    needs(Guard::NoCopyAlone, UP_FROM_THE_RESTARTED, ONE_COORDINATOR);
    needs(Guard::NoCopyAlone, THE_VOTE_IS_HANDED_ON, ONE_COORDINATOR);
    needs(Guard::NoCopyInNewPair, THREE_BECOME_TWO, ONE_COORDINATOR);
}

#[test]
fn a_seat_that_is_taken_back_keeps_one_history_though_another_disk_is_old_too() {
    const ONE_BECOMES_TWO: Restarts = Restarts { last_epoch: 3, ..scene(&[ONE, TWO, TWO], &[]) };
    const HANDED_ON: Restarts = small_world(&[ONE, TWO, TWO, OTHER]);
    let changing = [TWO_BECOME_THREE, THREE_BECOME_TWO, ONE_BECOMES_TWO, HANDED_ON, DOWN_TO_ANOTHER];
    for group in [small_world(&[OTHER, TWO]), THREE_VOTERS].into_iter().chain(changing) {
        verify(LostDisks { group, without: None });
    }
}

#[test]
fn a_seat_that_is_taken_back_while_a_change_is_undone_keeps_one_history() {
    for group in [undoing(&[THREE, TWO, THREE]), THE_RESTARTED_IS_TAKEN_BACK] {
        verify(LostDisks { group: Restarts { last_epoch: 2, ..group }, without: None });
    }
}

#[test]
fn a_saved_entry_is_lost_if_a_seat_is_taken_back_unconfirmed_or_an_old_disk_is_a_witness() {
    use lost::Guard::{NoLossInNewPair, OldDiskIsNoWitness, ReclaimedIsUnconfirmed};
    refute(NoLossInNewPair, LostDisks { group: A_FRIEND_COMES, without: Some(NoLossInNewPair) }, NOTHING_LOST);
    for (guard, group) in [(ReclaimedIsUnconfirmed, TWO_BECOME_THREE), (OldDiskIsNoWitness, THREE_VOTERS)] {
        refute(guard, LostDisks { group, without: Some(guard) }, NOTHING_LOST);
    }
}

#[test]
fn a_member_that_catches_up_with_its_mark_keeps_one_history_though_its_copy_runs() {
    for group in [undoing(&[THREE, TWO, THREE]), THREE_BECOME_TWO, A_FRIEND_COMES, DEMOTED_AND_BACK] {
        verify(CatchingUp { group, without: None });
    }
    for guard in [marked::Guard::BetterLog, marked::Guard::SameLife] {
        refute(guard, CatchingUp { group: THREE_VOTERS, without: Some(guard) }, NOTHING_LOST);
    }
}

const FIVE_IN_PLAY: Restarts = Restarts {
    appends: Appends::Whole,
    ..scene(&[FIVE], &[vote(1, 2, 1), vote(1, 3, 1), append(0, 1), append(2, 1), append(3, 1), append(4, 1), commit(1)])
};
const THREE_IN_PLAY: &[Step] = &[vote(1, 2, 1), append(0, 1), append(2, 1), commit(1)];
const ONE_IS_PROMOTED: Restarts = Restarts { opening: THREE_IN_PLAY, ..small_world(&[THREE, FOUR]) };
const TWO_ARE_DEMOTED: Restarts = Restarts { opening: THREE_IN_PLAY, ..DOWN_TO_ANOTHER };

#[test]
fn what_a_watcher_shows_on_a_majoritys_receipts_is_kept() {
    for group in [FIVE_IN_PLAY, ONE_IS_PROMOTED, TWO_ARE_DEMOTED] {
        verify(Receipts { group, without: None });
    }
}

#[test]
fn counting_receipts_needs_each_of_its_guards() {
    use receipts::Guard::*;
    for (guard, group) in [
        (Majority, FIVE_IN_PLAY),
        (SameEpoch, FIVE_IN_PLAY),
        (SameIncarnations, FIVE_IN_PLAY),
        (OnlyVoters, ONE_IS_PROMOTED),
    ] {
        refute(guard, Receipts { group, without: Some(guard) }, SHOWN_IS_KEPT);
    }
}
