//! The restart rule: an old disk may cost time, but never makes a second history.

use std::time::Duration;

use driftmoor_group::{Change, Doubt, Group, Notable, Proof, Role};

use crate::crew::{Crew, Disk, seat};

const A_WHILE: Duration = Duration::from_secs(30);

/// `savers` commit while cut off from the rest. Then the last of them moves to the other side, with yesterday's disk.
fn defect(crew: &mut Crew, savers: &str) -> char {
    let (stayers, defector) = (&savers[..savers.len() - 1], savers.chars().last().unwrap());
    let yesterday = crew.backup(defector);
    crew.split(savers);
    crew.save(savers, "saved");
    crew.crash(&defector.to_string());
    crew.split(stayers);
    crew.restore(defector, yesterday);
    defector
}

fn assert_waits_and_is_refuted(mut crew: Crew, defector: char, all: &str) {
    let elections = crew.elected.len();
    crew.run_for(A_WHILE);
    assert_eq!((crew.role(defector), crew.elected.len()), (Role::Unconfirmed, elections));
    crew.heal();
    crew.assert_agreed(all);
    assert!(crew.has_noted(defector, Notable::OldDiskRefuted));
}

#[test]
fn an_old_disk_does_not_make_a_majority_of_those_who_missed_an_entry() {
    let mut crew = Crew::of("ABCDEFGHI");
    let defector = defect(&mut crew, "ABCDE");
    assert_waits_and_is_refuted(crew, defector, "ABCDEFGHI");
}

#[test]
fn an_old_disk_does_not_help_a_deposed_coordinator_on_the_small_side() {
    let mut crew = Crew::of("ABCDEFGHI");
    let yesterday = crew.backup('I');
    // A notices nothing, and so goes on coordinating B, C and D.
    crew.hold(|letter| (letter.from <= 'D') != (letter.to <= 'D'));
    for name in 'E'..='I' {
        crew.home(name).peers.down.extend('A'..='D');
        crew.drive(name);
    }
    crew.save("EFGHI", "saved");

    crew.hold(|letter| "ABCDI".contains(letter.from) != "ABCDI".contains(letter.to));
    crew.restore('I', yesterday);
    assert!(crew.propose('A', "a second history").is_some());
    crew.run_for(A_WHILE);
    assert_eq!(crew.role('I'), Role::Unconfirmed);
    crew.release();
    crew.assert_agreed("ABCDEFGHI");
    assert!(!crew.is_saved("a second history"));
}

#[test]
fn in_an_even_configuration_half_of_the_voters_are_too_few_to_vouch() {
    let mut crew = Crew::of("ABCDE");
    // Only A and B learn that D has been shed, so C, D and E go on to commit under the configuration before.
    crew.hold(|letter| letter.to >= 'D');
    crew.log('A', Change::Remove(seat('D')));
    crew.until("C has the entry", |crew| crew.group('C').backlog() == 1);
    crew.hold(|letter| letter.from == 'A' && letter.to >= 'C');
    crew.until("B knows", |crew| crew.voters('B') == "ABCE");
    let yesterday = crew.backup('E');
    crew.split("AB");
    crew.release();
    crew.until("C, D and E commit", |crew| crew.history.len() > 2);

    crew.crash("E");
    crew.split("ABE");
    crew.restore('E', yesterday);
    crew.run_for(A_WHILE);
    assert_eq!(crew.voters('E'), "ABCE");
    assert_waits_and_is_refuted(crew, 'E', "ABCE");
}

#[test]
fn an_acknowledgment_from_a_former_incarnation_does_not_count() {
    let mut crew = Crew::of("ABCDE");
    let yesterday = crew.backup('E');
    crew.hold(|letter| letter.from == 'A' && letter.to != 'E');
    crew.propose('A', "on two disks");
    crew.run_for(Duration::from_millis(50));

    // B, C and D know nothing of the entry, and vouch for a disk that lacks it. A hears none of this.
    crew.hold(|letter| letter.from == 'A' || letter.to == 'A');
    crew.restore('E', yesterday);
    crew.until("E is confirmed", |crew| crew.role('E') == Role::Follower);
    let late = crew.release().into_iter().find(|letter| letter.to == 'B' && letter.is("Append")).unwrap();
    crew.hold(|letter| !matches!((letter.from, letter.to), ('A', 'B') | ('B', 'A')));
    crew.deliver(late);
    crew.run_for(Duration::from_secs(1));
    assert_eq!(crew.group('B').backlog(), 1);
    assert!(!crew.is_saved("on two disks"), "A and B are no majority");

    crew.split("AB");
    crew.release();
    crew.save("CDE", "in its place");
    crew.heal();
    crew.assert_agreed("ABCDE");
}

#[test]
fn a_twin_that_is_confirmed_fences_off_the_original() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| "AE".contains(letter.from) != "AE".contains(letter.to));
    crew.restore('e', crew.backup('E'));
    crew.until("the twin is confirmed", |crew| crew.role('e') == Role::Follower);

    // Each side now has three processes, and one seat is on both.
    crew.release();
    crew.split("ABE");
    crew.propose('A', "with the original");
    crew.save("CDe", "with the twin");
    crew.run_for(A_WHILE);
    assert!(!crew.is_saved("with the original"));
    assert_eq!(crew.role('E'), Role::Unconfirmed);
    crew.crash("e");
    crew.heal();
    crew.assert_agreed("ABCDE");
}

#[test]
fn an_original_that_hears_of_its_twin_takes_back_what_it_was_about_to_say() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| "AE".contains(letter.from) != "AE".contains(letter.to));
    crew.restore('e', crew.backup('E'));
    crew.until("the twin is confirmed", |crew| crew.role('e') == Role::Follower);
    crew.release();

    crew.hold(|letter| letter.to == 'E' || "ABE".contains(letter.from) != "ABE".contains(letter.to));
    crew.propose('A', "with the original");
    let append = crew.held.iter().find(|letter| letter.to == 'E').unwrap().clone();
    crew.run_for(Duration::from_secs(1));
    let news = crew.held.iter().rfind(|letter| letter.to == 'E').unwrap().clone();
    // Both come in one batch, so the entry is acknowledged after the news is known.
    crew.deliver_quietly(append);
    crew.deliver(news);
    crew.run_for(Duration::from_secs(1));
    assert_eq!(crew.role('E'), Role::Unconfirmed);
    assert!(!crew.is_saved("with the original"), "C, D and the twin are free to put another in its place");
}

#[test]
fn doubt_of_a_disk_outlasts_a_crash() {
    let mut crew = Crew::of("ABCDE");
    let defector = defect(&mut crew, "ABC");
    crew.run_for(Duration::from_secs(1));
    crew.crash("C");
    crew.restart("C");
    assert_waits_and_is_refuted(crew, defector, "ABCDE");
}

#[test]
fn an_empty_disk_is_no_voter() {
    let mut crew = Crew::of("ABCDE");
    crew.split("ABC");
    crew.save("ABC", "saved");
    crew.split("AB");
    crew.restore('C', Disk::new());
    crew.run_for(A_WHILE);
    assert_eq!(crew.elected.len(), 1);
    crew.heal();
    crew.assert_agreed("ABDE");
}

#[test]
fn a_bare_majority_resumes_at_once_on_proven_disks_and_otherwise_waits_for_one_more() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("ABCDE");
    crew.restart("ABC");
    crew.assert_agreed("ABC");

    crew.crash("C");
    crew.reboot("C");
    crew.run_for(A_WHILE);
    assert_eq!(crew.role('C'), Role::Unconfirmed);
    crew.reboot("D");
    crew.assert_agreed("ABCD");
}

#[test]
fn a_bare_majority_resumes_once_each_rebooted_member_has_its_owners_word() {
    let mut crew = Crew::of("ABCDE");
    crew.save("ABCDE", "saved");
    crew.crash("ABCDE");
    crew.restart("A");
    crew.reboot("B");
    assert!(!crew.with_group('A', |it| it.take_owners_word()), "it has no need of it");
    assert!(crew.with_group('B', |it| it.take_owners_word()));
    crew.run_for(A_WHILE);
    assert_eq!(crew.role('B'), Role::Unconfirmed, "a word does not stand in for the rest of a majority");

    crew.reboot("C");
    crew.run_for(A_WHILE);
    assert_eq!((crew.role('B'), crew.role('C')), (Role::Follower, Role::Unconfirmed));
    assert!(crew.with_group('C', |it| it.take_owners_word()));
    crew.assert_agreed("ABC");
}

/// So that the others know a later incarnation of it than any that an earlier copy of its disk could begin.
fn reboot_twice(crew: &mut Crew, member: &str) {
    for _ in 0..2 {
        crew.crash(member);
        crew.reboot(member);
        crew.assert_agreed("ABCDE");
    }
}

/// A, B and C are the only majority, so each has signed them.
fn change_twice(crew: &mut Crew) {
    crew.split("ABC");
    crew.save("ABC", "saved");
    let coordinator = "ABC".chars().find(|&name| crew.role(name) == Role::Coordinator).unwrap();
    (0..2).for_each(|_| crew.change(coordinator, Change::Settle));
    crew.heal();
    crew.assert_agreed("ABCDE");
}

#[test]
fn a_word_from_before_the_hearsay_does_not_count_nor_does_a_restart_forget_that() {
    let mut crew = Crew::of("ABCDE");
    let yesterday = crew.backup('C');
    reboot_twice(&mut crew, "C");
    crew.crash("CAB");
    crew.restore('C', yesterday);
    assert!(crew.with_group('C', |it| it.take_owners_word()));
    crew.run_for(A_WHILE);
    assert_eq!(crew.group('C').doubt(), Some(Doubt::Contested));

    crew.crash("C");
    crew.restart("C");
    crew.run_for(A_WHILE);
    assert_eq!(crew.group('C').doubt(), Some(Doubt::Contested));
}

#[test]
fn only_its_own_signature_on_a_later_change_outdates_a_disk() {
    for (signers, doubt) in [("B", Doubt::Contested), ("AB", Doubt::Outdated)] {
        let mut crew = Crew::of("AB");
        crew.crash("AB");
        crew.reboot("A");
        let (now, signers) = (crew.now, Vec::from_iter(signers.chars().map(crate::crew::signer)));
        crew.with_group('A', |group| {
            group.on_later_entry(now);
            group.take_proof(&Proof::forged(group.config(), group.last_index().next(), Change::Settle, &signers));
        });
        assert_eq!(crew.group('A').doubt(), Some(doubt));
        assert_eq!(crew.with_group('A', |it| it.take_owners_word()), doubt == Doubt::Contested);
    }
}

#[test]
fn an_owners_word_is_not_taken_for_a_disk_that_the_others_know_to_be_old() {
    let mut crew = Crew::of("ABCDE");
    let yesterday = crew.backup('C');
    reboot_twice(&mut crew, "C");
    change_twice(&mut crew);
    crew.crash("CAB");
    crew.restore('C', yesterday);
    // The word comes before the others have told it of the incarnations that it has forgotten, and again after.
    assert!(crew.with_group('C', |it| it.take_owners_word()));
    crew.run_for(A_WHILE);
    assert!(!crew.with_group('C', |it| it.take_owners_word()));
    assert_eq!(crew.role('C'), Role::Unconfirmed);
}

#[test]
fn groups_of_every_size_come_back_from_a_power_cut() {
    for size in 1..=9 {
        let all = &"ABCDEFGHI"[..size];
        let mut crew = Crew::of(all);
        crew.save(all, "saved");
        crew.crash(all);
        crew.reboot(all);
        crew.assert_agreed(all);
    }
}

#[test]
fn a_member_that_waits_for_a_voter_notices_when_that_voter_is_shed() {
    let mut crew = Crew::of("ABCD");
    crew.crash("C");
    crew.hold(|letter| letter.from == 'C' && letter.to == 'D');
    crew.reboot("C");
    crew.run_for(Duration::from_secs(1));
    assert_eq!(crew.role('C'), Role::Unconfirmed);
    crew.change('A', Change::Remove(seat('D')));
    crew.assert_agreed("ABC");
}

#[test]
fn a_disk_so_old_that_it_knows_no_other_member_is_confirmed_by_their_successors() {
    let mut crew = Crew::of("ABC");
    let yesterday = crew.backup('C');
    for recruit in ['D', 'E'] {
        let admit = crew.invite(recruit, seat(recruit));
        crew.change('A', admit);
        crew.change('A', Change::Promote(seat(recruit)));
    }
    crew.rest();
    crew.hand_over('A', 'D');
    crew.coordinator_among("D");
    ['A', 'B'].into_iter().for_each(|leaver| crew.change('D', Change::Remove(seat(leaver))));
    crew.rest();
    crew.restore('C', yesterday);
    crew.assert_agreed("CDE");
}

#[test]
fn a_disk_that_knows_no_other_member_is_confirmed_by_successors_who_have_rebooted() {
    let mut crew = Crew::of("ABC");
    let yesterday = crew.backup('C');
    for recruit in ['D', 'E'] {
        let admit = crew.invite(recruit, seat(recruit));
        crew.change('A', admit);
        crew.change('A', Change::Promote(seat(recruit)));
    }
    crew.rest();
    crew.hand_over('A', 'D');
    crew.coordinator_among("D");
    ['A', 'B'].into_iter().for_each(|leaver| crew.change('D', Change::Remove(seat(leaver))));
    crew.rest();
    crew.crash("ABCDE");
    restore_a_known_copy(&mut crew, 'C', yesterday);
    crew.reboot("DE");
    crew.assert_agreed("CDE");
}

#[test]
fn a_shedding_that_was_under_way_at_a_power_cut_does_not_make_it_wait_for_two_more() {
    let mut crew = Crew::of("ABCDEFGHI");
    crew.hold(|letter| letter.to == 'A');
    crew.log('A', Change::Remove(seat('F')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("ABCDEFGHI");
    crew.release();
    crew.reboot("ABCDEF");
    crew.assert_agreed("ABCDE");
}

#[test]
fn a_change_that_was_applied_by_a_restart_outlasts_its_entry() {
    let mut crew = Crew::of("ABCDE");
    crew.save("ABCDE", "before");
    crew.rest();
    crew.hold(|letter| letter.to == 'D');
    crew.change('A', Change::Remove(seat('E')));
    crew.save("ABC", "after");

    // D hears of the change and of its commit at once, writes both down, and stops before it has applied it.
    crew.release().into_iter().for_each(|letter| crew.deliver_quietly(letter));
    crew.drive('D');
    crew.home('D').finish_write();
    crew.crash("D");
    crew.restart("D");
    assert_eq!(crew.voters('D'), "ABCD");

    crew.checkpoint('D', 0);
    crew.run_for(Duration::from_secs(1));
    crew.crash("D");
    crew.restart("D");
    assert_eq!(crew.voters('D'), "ABCD");
}

#[test]
fn a_word_that_was_refused_is_still_refused_after_a_restart() {
    let mut crew = Crew::of("ABCDE");
    let yesterday = crew.backup('C');
    reboot_twice(&mut crew, "C");
    change_twice(&mut crew);
    crew.split("ABC");
    crew.save("ABC", "saved");
    crew.crash("CAB");
    crew.heal();
    crew.restore('C', yesterday);
    crew.run_for(A_WHILE);
    assert!(!crew.with_group('C', |it| it.take_owners_word()));

    crew.crash("C");
    crew.restart("C");
    crew.run_for(A_WHILE);
    assert!(!crew.with_group('C', |it| it.take_owners_word()));
}

#[test]
fn two_voters_resume_though_one_has_rebooted_with_a_promotion_that_reached_nobody() {
    let mut crew = Crew::of("AB");
    crew.save("AB", "first");
    let lead = crew.coordinator_among("AB");
    let admit = crew.invite('C', seat('C'));
    crew.change(lead, admit);
    crew.rest();
    crew.hold(|letter| letter.is("Append"));
    crew.log(lead, Change::Promote(seat('C')));
    crew.run_for(Duration::from_millis(200));
    crew.crash(&format!("{lead}C"));
    crew.release();
    crew.reboot(&lead.to_string());
    crew.run_for(A_WHILE);
    crew.save("AB", "second");
}

fn restore_a_known_copy(crew: &mut Crew, name: char, disk: Disk) {
    crew.restore(name, disk);
    crew.with_group(name, |group| group.doubt_disk(Doubt::Copied));
    crew.run_for(A_WHILE);
}

#[test]
fn a_copy_is_not_confirmed_by_a_friend_who_has_left_without_hearing_so() {
    let mut crew = Crew::of("AB");
    let yesterday = crew.backup('A');
    crew.hold(|letter| letter.is("Removed"));
    crew.change('A', Change::Remove(seat('B')));
    crew.crash("B");
    crew.save("A", "alone");
    crew.crash("A");
    crew.release();
    crew.restart("B");
    restore_a_known_copy(&mut crew, 'A', yesterday);
    assert_eq!(crew.role('A'), Role::Unconfirmed);
}

/// A and C save an entry that B lacks, just behind the change that takes C's vote. Then both crash.
fn three_become_two(crew: &mut Crew, change: Change) {
    crew.hold(|letter| letter.from == 'C' || letter.from == 'B');
    crew.log('A', change);
    crew.run_for(Duration::from_millis(30));
    let held = crew.release();
    crew.hold(|letter| letter.from == 'C' || letter.to == 'B' && letter.is("Append"));
    crew.propose('A', "on A and C");
    crew.run_for(Duration::from_millis(30));
    let later: Vec<_> = crew.held.drain(..).filter(|letter| letter.from == 'C').collect();
    held.into_iter().chain(later).for_each(|letter| crew.deliver_quietly(letter));
    crew.drive('A');
    crew.until("B knows of the change", |crew| crew.voters('B') == "AB");
    assert!(crew.is_saved("on A and C"));

    crew.crash("AC");
    crew.release();
}

#[test]
fn a_copy_is_not_confirmed_by_one_other_voter_just_as_three_become_two() {
    for change in [Change::Remove, Change::Demote] {
        let mut crew = Crew::of("ABC");
        let yesterday = crew.backup('A');
        three_become_two(&mut crew, change(seat('C')));
        restore_a_known_copy(&mut crew, 'A', yesterday);
        assert_eq!(crew.role('A'), Role::Unconfirmed);
    }
}

#[test]
fn it_is_confirmed_once_the_third_has_answered_too_unless_that_is_a_copy_as_well() {
    for is_third_a_copy in [false, true] {
        let mut crew = Crew::of("ABC");
        let [of_a, of_c] = ['A', 'C'].map(|name| crew.backup(name));
        three_become_two(&mut crew, Change::Demote(seat('C')));
        restore_a_known_copy(&mut crew, 'A', of_a);
        if is_third_a_copy {
            restore_a_known_copy(&mut crew, 'C', of_c);
            assert_eq!(crew.role('A'), Role::Unconfirmed);
        } else {
            crew.restart("C");
            crew.rest();
            crew.assert_agreed("ABC");
        }
    }
}

#[test]
fn a_copy_is_confirmed_by_the_other_of_two_once_they_have_settled() {
    let mut crew = Crew::of("ABC");
    let yesterday = crew.backup('A');
    crew.change('A', Change::Remove(seat('C')));
    crew.rest();
    crew.crash("AC");
    restore_a_known_copy(&mut crew, 'A', yesterday);
    crew.assert_agreed("AB");
}

/// A and B have disks from before D took C's place and something was saved. C is there, and knows of neither.
fn two_old_disks(doubt: Doubt) -> Crew {
    let mut crew = Crew::of("ABC");
    let backups = ['A', 'B'].map(|name| (name, crew.backup(name)));
    crew.crash("C");
    let admit = crew.invite('D', seat('D'));
    for change in [admit, Change::Promote(seat('D')), Change::Remove(seat('C'))] {
        crew.change('A', change);
    }
    crew.save("ABD", "saved");
    crew.crash("ABD");
    crew.deceived = doubt == Doubt::Unproven;
    for (name, backup) in backups {
        crew.restore(name, backup);
        crew.with_group(name, |group| group.doubt_disk(doubt));
    }
    crew.restart("C");
    crew.run_for(A_WHILE);
    crew
}

#[test]
fn two_disks_that_are_known_to_be_copies_do_not_vouch_for_each_other() {
    for doubt in [Doubt::Copied, Doubt::Outdated] {
        let crew = two_old_disks(doubt);
        assert_eq!((crew.role('A'), crew.role('B')), (Role::Unconfirmed, Role::Unconfirmed));
    }
}

#[test]
#[should_panic(expected = "known issue K6: they go on without what was saved")]
fn nor_do_two_old_disks_that_seem_only_to_have_rebooted() {
    let crew = two_old_disks(Doubt::Unproven);
    assert!(
        "ABC".chars().all(|name| crew.role(name) != Role::Coordinator),
        "known issue K6: they go on without what was saved"
    );
}

#[test]
#[should_panic(expected = "known issue K6: they do not wait for the voter who knows better")]
fn nor_two_of_five_while_the_third_who_has_saved_something_is_away() {
    let mut crew = Crew::of("ABCDE");
    let backups = ['A', 'B'].map(|name| (name, crew.backup(name)));
    crew.crash("CD");
    crew.save("ABE", "saved");
    crew.crash("ABE");
    crew.deceived = true;
    backups.into_iter().for_each(|(name, backup)| crew.restore(name, backup));
    crew.restart("CD");
    crew.run_for(A_WHILE);
    assert!(
        "ABCD".chars().all(|name| crew.role(name) != Role::Coordinator),
        "known issue K6: they do not wait for the voter who knows better"
    );
}

#[test]
fn no_word_lets_two_old_disks_go_on() {
    let mut crew = Crew::of("ABC");
    crew.crash("AB");
    for name in ['A', 'B'] {
        crew.reboot(&name.to_string());
        crew.with_group(name, |group| group.doubt_disk(Doubt::Outdated));
    }
    crew.run_for(A_WHILE);
    assert!("AB".chars().all(|name| !crew.with_group(name, |group| group.take_owners_word())));
    crew.run_for(A_WHILE);
    assert_eq!((crew.role('A'), crew.role('B')), (Role::Unconfirmed, Role::Unconfirmed));
}

#[test]
fn a_later_entry_does_not_show_a_disk_to_be_old_if_a_logged_third_voter_could_have_committed_it() {
    for is_third_logged in [false, true] {
        let mut crew = Crew::of("ABC");
        crew.change('A', Change::Demote(seat('C')));
        crew.rest();
        if is_third_logged {
            crew.hold(|letter| letter.to == 'A');
            crew.log('A', Change::Promote(seat('C')));
            crew.run_for(Duration::from_millis(100));
        }
        crew.crash("ABC");
        crew.reboot("B");
        let now = crew.now;
        assert_eq!(crew.with_group('B', |group| group.on_later_entry(now)), !is_third_logged);
        assert_eq!(crew.group('B').doubt(), Some(Doubt::Contested));
    }
}

/// The replica may have been confirmed since the disk's snapshot.
#[test]
fn but_it_does_whatever_was_known_against_the_replica_before() {
    for doubt in [Doubt::Contested, Doubt::Copied, Doubt::Outdated] {
        let mut crew = Crew::of("ABC");
        crew.change('A', Change::Demote(seat('C')));
        crew.rest();
        crew.crash("ABC");
        crew.reboot("B");
        let now = crew.now;
        crew.with_group('B', |group| group.doubt_disk(doubt));
        assert!(crew.with_group('B', |group| group.on_later_entry(now)));
        assert_eq!(crew.group('B').doubt(), Some(doubt));
    }
}

/// A lone voter would open before [`restore_a_known_copy`] could cast its doubt.
fn restore_alone(crew: &mut Crew, name: char, disk: Disk, doubt: Doubt) {
    let (now, rng, home) = (crew.now, crew.rng.fork(), crew.home(name));
    home.disk = disk;
    let mut group =
        Group::resume(now, home.stored().unwrap(), false, crate::crew::signer(name), rng, Default::default());
    group.doubt_disk(doubt);
    (home.running, home.group) = (true, Some(group));
    crew.heal();
    crew.run_for(A_WHILE);
}

#[test]
fn a_copy_is_not_confirmed_by_the_other_voter_just_as_one_becomes_two() {
    let mut crew = Crew::of("A");
    let admit = crew.invite('B', seat('B'));
    crew.change('A', admit);
    crew.rest();
    let yesterday = crew.backup('A');
    crew.hold(|letter| letter.to == 'B');
    crew.log('A', Change::Promote(seat('B')));
    crew.propose('A', "on A alone");
    // One fsync ends both writes, and one more seals them.
    for _ in 0..2 {
        while !crew.home('A').writing.is_empty() {
            crew.home('A').finish_write();
        }
        crew.drive('A');
    }
    crew.until("it is saved", |crew| crew.is_saved("on A alone"));
    let promotion = crew.release().remove(0);
    crew.hold(|letter| letter.is("Append"));
    crew.deliver(promotion);
    crew.until("B knows of its vote", |crew| crew.voters('B') == "AB");

    crew.crash("A");
    crew.release();
    restore_alone(&mut crew, 'A', yesterday, Doubt::Copied);
    assert_eq!(crew.role('A'), Role::Unconfirmed);
}

#[test]
fn a_lone_voter_loses_nothing_that_is_saved_if_its_last_write_is_damaged_and_looks_torn() {
    for entries in 1..=4 {
        let mut crew = Crew::of("A");
        crew.save("A", "first");
        crew.rest();
        let texts = Vec::from_iter((0..entries).map(|entry| format!("entry {entry}")));
        texts.iter().for_each(|text| _ = crew.propose('A', text));
        let mut without_last_write = crew.backup('A');
        while !crew.is_saved(&texts[entries - 1]) {
            without_last_write = crew.backup('A');
            crew.home('A').finish_write();
            crew.drive('A');
        }
        let saved = crew.group('A').applied();
        crew.crash("A");
        crew.restore('A', without_last_write);
        assert!(crew.group('A').last_index() >= saved, "a saved entry is gone");
        crew.save("A", "last");
    }
}

#[test]
fn a_rebooted_one_of_two_confirms_a_copy_that_alone_has_logged_its_demotion() {
    let mut crew = Crew::of("AB");
    crew.hold(|letter| letter.to == 'B');
    crew.log('A', Change::Demote(seat('B')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("AB");
    crew.release();
    crew.hold(|letter| letter.from == 'B' && letter.is("Vouch"));
    crew.reboot("B");
    let copy = crew.backup('A');
    restore_a_known_copy(&mut crew, 'A', copy);
    crew.release();
    crew.save("AB", "together");
}
