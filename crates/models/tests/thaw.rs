//! A thaw loses nothing and forks nothing, and needs every one of its guards. Member 0 is the one with an old disk.

use driftmoor_models::restart::thaw::{Guard, NOT_RELIED_ON, NOTHING_LOST, ONE_SUCCESSOR, Promises, Thaws, UNOPPOSED};
use driftmoor_models::restart::{Appends, Members, ProcessId, Restarts, Step};
use driftmoor_models::{refute, verify};

const THREE: Members = Members::of(&[0, 1, 2]);
const FOUR: Members = Members::of(&[0, 1, 2, 3]);
const FIVE: Members = Members::of(&[0, 1, 2, 3, 4]);

/// Member 1 is the coordinator in every opening.
const fn vote(voter: ProcessId) -> Step {
    Step::Vote { candidate: 1, voter, epoch: 1, ahead: false }
}

const fn append(follower: ProcessId, index: u8) -> Step {
    Step::Append { coordinator: 1, follower, index }
}

const fn commit(index: u8) -> Step {
    Step::Commit { coordinator: 1, index }
}

/// Any state of the group may be thawed, by any of its members.
const fn scene(configurations: &'static [Members], opening: &'static [Step], last_epoch: u8) -> Thaws {
    let group =
        Restarts { configurations, demotes: false, opening, last_epoch, appends: Appends::Whole, without: None };
    Thaws {
        group,
        has_old_disk: true,
        custodians: 1,
        promises: Promises::AtOnce,
        loses_logs: false,
        cedes: false,
        keeps_claims: false,
        renunciations: 0,
        without: None,
    }
}

const OF_FIVE: &[Step] = &[vote(2), vote(3), append(0, 1), append(2, 1), append(3, 1), append(4, 1), commit(1)];
const OF_FOUR: &[Step] = &[vote(2), vote(3), append(0, 1), append(2, 1), append(3, 1), commit(1)];
const OF_THREE: &[Step] = &[vote(2), append(0, 1), append(2, 1), commit(1)];

/// The least group that can be thawed without all its voters.
const FIVE_VOTERS: Thaws = scene(&[FIVE], &[vote(2), vote(3)], 2);
const FIVE_SHED_THE_RESTARTED: Thaws = scene(&[FIVE, Members::of(&[1, 2, 3, 4])], OF_FIVE, 2);
const FIVE_SHED_TWO: Thaws = scene(&[FIVE, FOUR, THREE], OF_FIVE, 2);
const FIVE_SHED_THREE: Thaws = scene(&[FIVE, FOUR, THREE, Members::of(&[0, 1])], OF_FIVE, 1);
const FOUR_GAIN_ONE: Thaws = scene(&[FOUR, FIVE], OF_FOUR, 2);
const THREE_GAIN_TWO: Thaws = scene(&[THREE, FOUR, FIVE], OF_THREE, 2);

const fn without_elections(scene: Thaws) -> Thaws {
    Thaws { group: Restarts { last_epoch: 1, ..scene.group }, ..scene }
}

const fn sound_disks(scene: Thaws) -> Thaws {
    Thaws { has_old_disk: false, ..scene }
}

const fn releasing(releases: u8, scene: Thaws) -> Thaws {
    Thaws { promises: Promises::OneByOne { releases }, ..scene }
}

const RELEASES: Thaws = sound_disks(releasing(2, scene(&[THREE], &[], 2)));
const RELEASES_WITH_AN_OLD_DISK: Thaws = releasing(1, scene(&[THREE], &[], 1));
const RELEASES_IN_A_CHANGE: Thaws = sound_disks(releasing(1, scene(&[THREE, FOUR], OF_THREE, 1)));
const TWO_CUSTODIANS: Thaws = Thaws { custodians: 2, ..sound_disks(releasing(1, scene(&[THREE], &[vote(2)], 1))) };
/// Member 0 may promise to one, and its old copy to the other.
const TWO_CUSTODIANS_AND_AN_OLD_DISK: Thaws = Thaws { custodians: 2, ..releasing(0, scene(&[THREE], &[vote(2)], 1)) };
const CESSION: Thaws = Thaws { cedes: true, custodians: 2, ..sound_disks(releasing(1, scene(&[THREE], &[], 1))) };
const CESSION_WITH_AN_OLD_DISK: Thaws = Thaws { cedes: true, ..TWO_CUSTODIANS_AND_AN_OLD_DISK };
const CLAIMS: Thaws = Thaws { keeps_claims: true, ..sound_disks(releasing(1, scene(&[THREE], &[], 2))) };
const CLAIMS_WITH_AN_OLD_DISK: Thaws = Thaws { keeps_claims: true, ..releasing(1, scene(&[THREE], &[vote(2)], 1)) };
const LOST_LOGS: Thaws =
    Thaws { loses_logs: true, ..sound_disks(releasing(0, scene(&[FIVE], &[vote(2), vote(3)], 1))) };

#[test]
fn a_group_that_may_be_alive_is_thawed_without_loss() {
    verify(FIVE_VOTERS);
}

#[test]
fn so_is_one_whose_coordinator_is_deposed_in_the_middle_of_a_change() {
    [FIVE_SHED_TWO, FOUR_GAIN_ONE, THREE_GAIN_TWO].map(sound_disks).into_iter().for_each(verify);
}

#[test]
fn so_is_one_that_changes_its_voters_and_has_an_old_disk() {
    [FIVE_SHED_THREE, FIVE_SHED_THE_RESTARTED, THREE_GAIN_TWO].map(without_elections).into_iter().for_each(verify);
}

#[test]
fn voters_that_are_released_may_go_on_and_promise_again() {
    [RELEASES, RELEASES_WITH_AN_OLD_DISK, RELEASES_IN_A_CHANGE].into_iter().for_each(verify);
}

#[test]
fn only_a_majority_and_one_more_who_have_not_promised_show_a_thaw_to_be_false() {
    needs(Guard::SpareOpponent, without_elections(FIVE_SHED_THREE), UNOPPOSED);
    needs(Guard::UnboundOppose, sound_disks(FIVE_VOTERS), UNOPPOSED);
}

#[test]
fn two_custodians_never_both_decide() {
    [TWO_CUSTODIANS, TWO_CUSTODIANS_AND_AN_OLD_DISK].into_iter().for_each(verify);
}

#[test]
fn one_custodian_may_cede_its_promises_to_the_other() {
    [CESSION, CESSION_WITH_AN_OLD_DISK].into_iter().for_each(verify);
    needs(Guard::Ceded, CESSION, NOTHING_LOST);
    needs(Guard::RoundOfCession, CESSION, NOTHING_LOST);
}

#[test]
fn a_lesser_log_may_stand_in_for_one_that_is_lost() {
    verify(LOST_LOGS);
    needs(Guard::NoneHadBetter, LOST_LOGS, NOTHING_LOST);
}

#[test]
fn a_promise_may_be_kept_as_a_claim_and_counted_in_a_later_round() {
    [CLAIMS, CLAIMS_WITH_AN_OLD_DISK].into_iter().for_each(verify);
    needs(Guard::Claimed, releasing(2, CLAIMS), NOTHING_LOST);
}

fn needs(guard: Guard, scene: Thaws, promise: &'static str) {
    refute(guard, Thaws { without: Some(guard), ..scene }, promise);
}

#[test]
fn too_few_promises_lose_a_saved_entry() {
    needs(Guard::Majority, FIVE_VOTERS, NOTHING_LOST);
    needs(Guard::OneToSpare, FIVE_VOTERS, NOTHING_LOST);
}

#[test]
fn the_best_log_says_what_was_saved_and_who_votes() {
    needs(Guard::BestLog, FIVE_VOTERS, NOTHING_LOST);
    needs(Guard::ConfigOfBestLog, FIVE_SHED_THREE, NOTHING_LOST);
}

#[test]
fn a_promise_binds_until_its_custodian_has_committed_a_release() {
    needs(Guard::Silence, RELEASES, NOTHING_LOST);
    needs(Guard::CommittedRelease, RELEASES, NOTHING_LOST);
    needs(Guard::Rounds, RELEASES, NOTHING_LOST);
    needs(Guard::Superseded, RELEASES, NOTHING_LOST);
    needs(Guard::OneCustodian, TWO_CUSTODIANS, ONE_SUCCESSOR);
}

const fn renouncing(scene: Thaws) -> Thaws {
    Thaws { renunciations: 1, ..scene }
}

const FOUR_VOTERS: Thaws = renouncing(scene(&[FOUR], OF_FOUR, 2));
const FOUR_THAT_WERE_FIVE: Thaws = renouncing(scene(&[FIVE, FOUR], OF_FIVE, 1));
const FOUR_THAT_WERE_THREE: Thaws = renouncing(scene(&[THREE, FOUR], OF_THREE, 1));
const FOUR_THAT_BECOME_FIVE: Thaws = renouncing(scene(&[FOUR, FIVE], OF_FOUR, 1));
const FOUR_THAT_BECOME_THREE: Thaws = renouncing(scene(&[FOUR, THREE], OF_FOUR, 1));
/// Three have become four, but the next coordinator does not know that, and has the best log.
#[rustfmt::skip]
const FOUR_AND_A_COORDINATOR_BEHIND: Thaws = renouncing(scene(&[THREE, FOUR], &[
    vote(2), append(0, 1), append(2, 1), commit(1),
    Step::ProposeChange { coordinator: 1, configuration: 1 }, append(2, 2), commit(2), append(3, 2),
    Step::Vote { candidate: 2, voter: 0, epoch: 2, ahead: false },
], 2));
/// The coordinator is elected again, by the five voters of a change that half of the four have not heard of.
#[rustfmt::skip]
const FOUR_AND_A_CANDIDATE_AHEAD: Thaws = renouncing(scene(&[FOUR, FIVE], &[
    vote(2), vote(3), append(0, 1), append(2, 1), append(3, 1), commit(1),
    Step::ProposeChange { coordinator: 1, configuration: 1 }, append(0, 2), append(4, 2),
    Step::Vote { candidate: 1, voter: 0, epoch: 2, ahead: true }, Step::Vote { candidate: 1, voter: 4, epoch: 2, ahead: true },
], 2));

#[test]
fn a_voter_of_an_even_group_may_renounce_its_promise_once_half_have_heard_of_that() {
    [FOUR_VOTERS, sound_disks(releasing(1, without_elections(FOUR_VOTERS)))].into_iter().for_each(verify);
    for guard in [Guard::HalfHaveHeard, Guard::Unbound, Guard::Renounced] {
        needs(guard, without_elections(FOUR_VOTERS), NOT_RELIED_ON);
    }
}

#[test]
fn so_it_may_where_the_voters_have_just_changed() {
    [FOUR_THAT_WERE_FIVE, FOUR_THAT_WERE_THREE, FOUR_AND_A_COORDINATOR_BEHIND].into_iter().for_each(verify);
    needs(Guard::LatestConfig, FOUR_AND_A_COORDINATOR_BEHIND, NOT_RELIED_ON);
}

#[test]
fn and_where_they_are_about_to() {
    [FOUR_THAT_BECOME_FIVE, FOUR_THAT_BECOME_THREE, FOUR_AND_A_CANDIDATE_AHEAD].into_iter().for_each(verify);
    needs(Guard::Steady, FOUR_THAT_BECOME_THREE, NOT_RELIED_ON);
    needs(Guard::NewsTravels, FOUR_THAT_BECOME_THREE, NOT_RELIED_ON);
    needs(Guard::Confirmed, FOUR_AND_A_CANDIDATE_AHEAD, NOT_RELIED_ON);
}

#[test]
fn one_who_has_broken_free_may_be_among_the_half_for_another() {
    let larger = [FOUR_VOTERS, FOUR_THAT_WERE_FIVE, FOUR_THAT_BECOME_FIVE].map(sound_disks);
    for scene in [without_elections(FOUR_VOTERS), FOUR_THAT_BECOME_THREE].into_iter().chain(larger) {
        verify(Thaws { renunciations: 2, ..scene });
    }
}
