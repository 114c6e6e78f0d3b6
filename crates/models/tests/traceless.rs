//! How many disks may go back without a trace, and what it would cost to allow for more.

use driftmoor_models::restart::traceless::{NO_FORK, RESUMES, Rule, Traceless};
use driftmoor_models::{refute, verify};

fn a_minority_of(voters: usize, rule: Rule) -> Traceless {
    Traceless { voters, most_old: (voters - 1) / 2, most_away: voters, rule, must_resume: true }
}

#[test]
fn one_old_disk_forks_nothing_whoever_is_away() {
    (3..=9).for_each(|voters| verify(Traceless { most_old: 1, ..a_minority_of(voters, Rule::LastCall) }));
}

#[test]
fn nor_does_any_minority_while_all_are_in_reach_but_only_with_the_last_call() {
    let in_reach = |voters, rule| Traceless { most_away: 0, ..a_minority_of(voters, rule) };
    (3..=9).for_each(|voters| verify(in_reach(voters, Rule::LastCall)));
    refute(Rule::FirstMajority, in_reach(5, Rule::FirstMajority), NO_FORK);
}

#[test]
fn with_one_voter_away_a_group_either_forks_or_waits_for_more_than_a_majority_and_one() {
    for voters in [5, 7, 9] {
        let one_away = |rule| Traceless { most_away: 1, ..a_minority_of(voters, rule) };
        refute(Rule::LastCall, one_away(Rule::LastCall), NO_FORK);
        refute(Rule::Certainty, one_away(Rule::Certainty), RESUMES);
        verify(Traceless { must_resume: false, ..a_minority_of(voters, Rule::Certainty) });
    }
}
