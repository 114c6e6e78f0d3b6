//! A change of voters leaves the group with a majority that is there, or is undone.

use std::time::Duration;

use driftmoor_group::{Change, Lack, Presence};

use crate::crew::{Crew, name, seat};

const A_WHILE: Duration = Duration::from_secs(20);

#[test]
fn a_learner_is_not_promoted_for_what_it_acknowledged_before_it_went() {
    for has_lost_its_disk in [false, true] {
        let mut crew = Crew::of("AB");
        crew.change('A', Change::Demote(seat('B')));
        crew.rest();
        if has_lost_its_disk {
            crew.restore('B', Default::default());
        } else {
            crew.hold(|letter| letter.to == 'B');
        }
        crew.change('A', Change::Promote(seat('B')));
        assert_eq!(crew.voters('A'), "A");
        crew.assert_agreed("A");
    }
}

#[test]
fn a_voter_is_not_shed_by_a_majority_that_has_just_gone() {
    for (voters, later, back) in [("ABC", "B", "AC"), ("ABCDE", "BD", "ACE")] {
        let mut crew = Crew::of(voters);
        crew.crash("C");
        crew.hold(move |letter| later.contains(letter.to));
        assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('C')))));
        crew.run_for(Duration::from_millis(100));
        crew.crash(later);
        crew.release();
        crew.restart("C");
        crew.run_for(A_WHILE);
        crew.assert_agreed(back);
    }
}

#[test]
fn a_voter_is_not_shed_on_its_own_acknowledgment_where_the_rest_have_no_majority() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'B');
    crew.change('A', Change::Remove(seat('C')));
    crew.crash("B");
    crew.assert_agreed("AC");
}

/// C is to lose its vote, and just as that is logged the majority goes, with or without the coordinator.
#[test]
fn a_demotion_that_a_restored_majority_cannot_do_without_is_undone() {
    let scenes = [("ABC", "B", "AC"), ("ABC", "A", "BC"), ("ABCDE", "BD", "ACE"), ("ABCDE", "AD", "BCE")];
    for ((voters, later, back), is_heard_by_c) in scenes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut crew = Crew::of(voters);
        crew.hold(move |letter| letter.to == 'A' || letter.to == 'C' && !is_heard_by_c);
        crew.log('A', Change::Demote(seat('C')));
        crew.run_for(Duration::from_millis(100));
        crew.crash(&format!("C{later}"));
        crew.release();
        crew.run_for(A_WHILE);
        crew.restart("C");
        crew.run_for(A_WHILE);
        crew.assert_agreed(back);
        assert_eq!(crew.voters('C'), voters);
    }
}

/// The new voters have all acknowledged it, and half of them go before C can be given its vote again.
#[test]
fn so_is_one_that_was_borne_out_if_the_demoted_runs_and_makes_up_the_majority() {
    for (voters, gone, left) in [("ABCDE", "DE", "ABC"), ("ABCDEFG", "EFG", "ABCD")] {
        let mut crew = Crew::of(voters);
        crew.change('A', Change::Demote(seat('C')));
        crew.save(&voters.replace('C', ""), "without C");
        crew.split(left);
        crew.run_for(A_WHILE);
        crew.save(left, "with C");
        assert_eq!(crew.voters('C'), voters);
        assert!(gone.chars().all(|name| crew.group(name).coordinator().is_none()));
        crew.heal();
        crew.assert_agreed(voters);
    }
}

/// D and E run, so only their answers show that they are lost.
#[test]
fn a_demotion_is_undone_within_a_second_if_half_of_the_rest_have_lost_their_disks() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| "DE".contains(letter.from) || letter.to == 'A');
    crew.log('A', Change::Demote(seat('C')));
    crew.run_for(Duration::from_millis(100));
    "DE".chars().for_each(|name| crew.restore(name, Default::default()));
    let acknowledgments = crew.release().into_iter().filter(|letter| "BC".contains(letter.from));
    acknowledgments.for_each(|letter| crew.deliver(letter));
    crew.until("C has no vote", |crew| crew.voters('A') == "ABDE");
    crew.run_for(Duration::from_secs(1));
    crew.crash("A");
    crew.restart("A");
    crew.assert_agreed("ABC");
}

#[test]
fn a_coordinator_does_not_hand_over_while_it_may_have_to_undo_a_change() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("E");
    crew.hold(|letter| letter.to == 'D');
    crew.log('A', Change::Demote(seat('C')));
    crew.until("C has no vote", |crew| crew.voters('A') == "ABDE");
    crew.hand_over('A', 'B');
    crew.run_for(Duration::from_millis(100));
    crew.crash("D");
    crew.release();
    crew.run_for(A_WHILE);
    crew.assert_agreed("ABC");
}

#[test]
fn a_voter_that_inherits_its_own_demotion_undoes_it_if_it_is_needed() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to != 'C');
    crew.log('A', Change::Demote(seat('C')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("A");
    crew.release();
    crew.run_for(A_WHILE);
    crew.assert_agreed("BC");
}

/// Swarm seed 31934. A logs a change and dies. B commits it with a bare majority of the voters before, which is only half of
/// those after. It crashes before it has missed the rest, and so never resigns.
#[test]
fn an_inherited_change_is_undone_though_its_heir_crashes_before_it_has_missed_anybody() {
    for (change, after) in [(Change::Demote(seat('D')), "ABCEFG"), (Change::Promote(seat('H')), "ABCDEFGH")] {
        let mut crew = Crew::of("ABCDEFG");
        let admission = crew.invite('H', seat('H'));
        crew.change('A', admission);
        crew.rest();
        crew.hold(|letter| letter.to != 'B');
        crew.log('A', change);
        crew.run_for(Duration::from_millis(100));
        crew.hold(|letter| !"BCDE".contains(letter.to) || !"BCDE".contains(letter.from));
        crew.crash("A");
        crew.until("B has committed it", |crew| crew.voters('B') == after);
        crew.run_for(Duration::from_millis(5));
        crew.crash("BFGH");
        crew.restart("B");
        crew.assert_agreed("BCDE");
        assert_eq!(crew.voters('B'), "ABCDEFG");
    }
}

#[test]
fn an_inherited_demotion_of_a_voter_who_is_gone_stands() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("E");
    crew.hold(|letter| letter.to != 'B');
    crew.log('A', Change::Demote(seat('E')));
    crew.run_for(Duration::from_millis(100));
    crew.release();
    crew.crash("A");
    crew.assert_agreed("BCD");
    assert_eq!(crew.voters('B'), "ABCD");
}

#[test]
fn a_promotion_that_a_restored_majority_cannot_finish_is_undone() {
    let mut crew = Crew::of("ABC");
    let admission = crew.invite('D', seat('D'));
    crew.change('A', admission);
    crew.rest();
    crew.hold(|letter| letter.to == 'A');
    crew.log('A', Change::Promote(seat('D')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("ACD");
    crew.release();
    crew.restart("C");
    crew.run_for(A_WHILE);
    crew.assert_agreed("BC");
}

#[test]
fn a_lone_voter_takes_back_a_vote_that_its_holder_never_acknowledged() {
    for hands_over in [false, true] {
        let mut crew = Crew::of("AB");
        crew.change('A', Change::Demote(seat('B')));
        crew.rest();
        crew.hold(|letter| letter.from == 'B');
        crew.log('A', Change::Promote(seat('B')));
        crew.until("B has a vote", |crew| crew.voters('A') == "AB");
        hands_over.then(|| crew.hand_over('A', 'B'));
        crew.crash("B");
        crew.release();
        crew.run_for(A_WHILE);
        crew.assert_agreed("A");
        crew.restart("B");
        crew.assert_agreed("AB");
    }
}

/// B says that its seat is vacant, and after a restart has it again. Without B the new voters have no majority.
#[test]
fn a_change_is_borne_out_by_a_voter_that_is_back_in_its_seat() {
    for (voters, dead) in [("ABCDE", "E"), ("ABCDEFG", "FG")] {
        let mut crew = Crew::of(voters);
        crew.log('A', Change::Demote(seat('C')));
        crew.crash(dead);
        let now = crew.now;
        crew.with_group('B', |group| group.halt(now, driftmoor_group::Halt::ForACopy));
        crew.crash("B");
        crew.restart("B");
        crew.run_for(A_WHILE);
        assert!(!crew.voters('A').contains('C') && crew.group('A').is_vacant(seat('B')), "{}", crew.describe());
        assert!(crew.group('A').can_change(), "the dead can never be shed");
    }
}

#[test]
fn the_other_of_two_hears_that_it_has_no_vote_only_once_the_last_voter_cannot_forget_that() {
    let mut crew = Crew::of("AB");
    crew.hold(|letter| letter.from == 'B');
    crew.log('A', Change::Demote(seat('B')));
    crew.run_for(Duration::from_millis(100));
    let acknowledgments = crew.release();
    crew.hold(|letter| letter.from == 'A');
    acknowledgments.into_iter().for_each(|letter| crew.deliver(letter));
    assert_eq!(crew.voters('A'), "A");
    crew.crash("A");
    crew.release().into_iter().for_each(|letter| crew.deliver(letter));
    crew.run_for(A_WHILE);
    let known_to_b = crew.voters('B');
    crew.crash("B");
    crew.restart("A");
    assert_eq!(crew.voters('A'), known_to_b);
}

#[test]
fn a_group_that_can_undo_a_ruinous_demotion_asks_for_the_demoted_and_is_not_given_up() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| letter.to == 'C' || letter.to == 'D');
    crew.log('A', Change::Demote(seat('E')));
    crew.until("E has no vote", |crew| crew.voters('A') == "ABCD");
    crew.crash("CDE");
    crew.release();
    crew.run_for(A_WHILE);
    "CD".chars().for_each(|name| crew.restore(name, Default::default()));
    crew.run_for(A_WHILE);
    let presence = |peer| if name(peer) == 'E' { Presence::Absent } else { Presence::Online };
    assert_eq!(crew.group('A').lack(crew.now, presence), Some(Lack::Voters(1)));
    crew.restart("E");
    crew.save("ABE", "with the demoted");
}

/// B crashes just as three become two. A and C undo that and go on.
fn a_new_pair_is_undone_behind_the_back_of_one() -> Crew {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.from == 'B');
    crew.log('A', Change::Demote(seat('C')));
    crew.until("it is committed", |crew| crew.voters('A') == "AB");
    crew.propose('A', "with the news");
    crew.until("B knows of it", |crew| crew.voters('B') == "AB");
    crew.run_for(Duration::from_millis(100));
    crew.crash("B");
    crew.release();
    crew.save("AC", "without B");
    crew
}

/// B comes back with its mark, and polls before it hears from anybody. The poll finds so many later entries.
fn poll(crew: &mut Crew, later_entries: usize) {
    poll_and_wait(crew, later_entries, true);
}

fn poll_and_wait(crew: &mut Crew, later_entries: usize, stays_alone: bool) {
    crew.split("B");
    crew.restart("B");
    let now = crew.now;
    crew.with_group('B', |group| {
        group.await_poll();
        (0..later_entries).for_each(|_| assert!(!group.on_later_entry(now), "its disk is not old"));
    });
    if stays_alone {
        crew.run_for(A_WHILE);
    }
}

fn resumes(crew: &mut Crew, names: &str) -> bool {
    crew.heal();
    crew.run_for(A_WHILE);
    crew.comes_to(|crew| names.chars().any(|name| crew.group(name).can_change()))
}

#[test]
fn a_bare_majority_resumes_with_one_that_has_missed_an_undoing() {
    for stays_alone in [false, true] {
        let mut crew = a_new_pair_is_undone_behind_the_back_of_one();
        crew.crash("C");
        poll_and_wait(&mut crew, 0, stays_alone);
        assert!(resumes(&mut crew, "AB"));
    }
}

#[test]
fn so_it_does_if_its_poll_shows_what_it_has_missed() {
    let cases = [("C", "AB", 1), ("C", "AB", 3), ("A", "BC", 1)];
    for ((lost, back, later_entries), stays_alone) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut crew = a_new_pair_is_undone_behind_the_back_of_one();
        crew.crash(lost);
        poll_and_wait(&mut crew, later_entries, stays_alone);
        assert!(resumes(&mut crew, back), "it waits as if it had rebooted");
        crew.assert_agreed(back);
    }
}

#[test]
fn so_it_does_if_it_crashes_again_while_it_catches_up_but_not_if_it_reboots() {
    for has_rebooted in [false, true] {
        let mut crew = a_new_pair_is_undone_behind_the_back_of_one();
        crew.crash("C");
        poll(&mut crew, 1);
        crew.crash("B");
        if has_rebooted {
            crew.reboot("B")
        } else {
            crew.restart("B")
        }
        assert_eq!(resumes(&mut crew, "AB"), !has_rebooted);
    }
}

#[test]
fn it_waits_if_the_poll_shows_more_than_the_other_voter_has() {
    let mut crew = a_new_pair_is_undone_behind_the_back_of_one();
    crew.crash("C");
    poll(&mut crew, 1);
    crew.hold(|letter| letter.is("Fetched"));
    crew.heal();
    crew.until("A's log is on its way", |crew| !crew.held.is_empty());
    crew.release().into_iter().for_each(|letter| crew.deliver_quietly(letter));
    let now = crew.now;
    crew.with_group('B', |group| group.on_later_entry(now));
    assert!(!resumes(&mut crew, "AB"));
    crew.restart("C");
    crew.assert_agreed("ABC");
}

#[test]
fn it_waits_if_a_copy_of_its_disk_has_run() {
    let mut crew = a_new_pair_is_undone_behind_the_back_of_one();
    crew.restore('b', crew.backup('B'));
    crew.assert_agreed("AbC");
    crew.crash("A");
    crew.save("bC", "by the copy");
    crew.crash("bC");
    crew.restart("A");
    poll(&mut crew, 1);
    assert!(!resumes(&mut crew, "AB"));
    crew.restart("C");
    crew.assert_agreed("ABC");
}
