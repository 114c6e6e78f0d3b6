//! Changes of configuration that are cut short, rolled back, or missed by those whom they concern.

use std::time::Duration;

use driftmoor_group::records::{CONFIGURATION, read_config};
use driftmoor_group::{Change, Group, Notable, Payload, Role};
use wire::{MemberId, Time};

use crate::crew::{Crew, name, seat};

/// What a membership controller would do next to put F in the place of `leaver`, whoever coordinates. False once that
/// is done.
fn replace(crew: &mut Crew, leaver: char) -> bool {
    let Some(coordinator) = ('A'..='F').find(|it| crew.group_of(*it).is_some_and(|group| group.can_change())) else {
        return true;
    };
    let group = crew.group(coordinator);
    let change = match group.config().members.iter().find(|member| name(member.contact.id) == 'F').copied() {
        _ if group.config().get(seat(leaver)).is_some() => Change::Remove(seat(leaver)),
        Some(recruit) if group.is_vacant(recruit.id) => Change::Remove(recruit.id),
        Some(recruit) if recruit.voter => return false,
        Some(recruit) if group.keeps_up(crew.now, recruit.id) => Change::Promote(recruit.id),
        None if crew.homes.get(&'F').is_none_or(|home| home.running && home.group.is_none()) => {
            let seat = MemberId(crew.rng.u64(1..));
            crew.invite('F', seat)
        }
        _ => return true,
    };
    crew.with_group(coordinator, |group| group.change(change));
    true
}

/// Replaces the last of `voters`, once for each message and write that this takes, with a fault just after that one.
fn interrupt_each_step(voters: &str, fault: impl Fn(&mut Crew)) {
    let leaver = voters.chars().last().unwrap();
    let stayers = voters.replace(leaver, "") + "F";
    for step in 0.. {
        let mut crew = Crew::of(voters);
        crew.save(voters, "before");
        crew.rest();
        crew.crash(&leaver.to_string());
        crew.invite('F', seat('F'));
        if (0..step).any(|_| !(replace(&mut crew, leaver) | crew.step(Time::NEVER))) {
            return assert!(step > 30, "three changes take more than {step} steps");
        }

        eprintln!("{voters}, after step {step}");
        fault(&mut crew);
        let end = crew.now + Duration::from_secs(60);
        while replace(&mut crew, leaver) {
            assert!(crew.step(end) || !replace(&mut crew, leaver) || crew.step(end), "the replacement is stuck");
        }
        crew.assert_agreed(&stayers);
        assert!(stayers.chars().all(|member| crew.voters(member) == stayers));
    }
}

fn outage(names: &'static str, start: fn(&mut Crew, &str)) -> impl Fn(&mut Crew) {
    move |crew| {
        crew.crash(names);
        crew.run_for(Duration::from_secs(2));
        start(crew, names);
    }
}

#[test]
fn a_removed_member_does_not_go_on_following_a_coordinator_that_it_never_knew_as_a_member() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.to == 'C');
    let admit = crew.invite('D', seat('D'));
    crew.change('A', admit);
    crew.change('A', Change::Promote(seat('D')));
    crew.run_for(Duration::from_secs(1));
    crew.hand_over('A', 'D');
    crew.coordinator_among("D");
    crew.release();
    crew.hold(|letter| letter.from == 'C');
    crew.propose('D', "an entry that C cannot place");
    let follows_d = |crew: &Crew| crew.group('C').coordinator().is_some_and(|it| name(it.id) == 'D');
    crew.run_for(Duration::from_secs(1));
    assert!(!follows_d(&crew), "it has been shown no certificate");
    crew.release();
    crew.hold(|letter| letter.to == 'C' && letter.is("Append"));
    crew.until("C follows D", |crew| follows_d(crew));
    assert_eq!(crew.voters('C'), "ABC");
    crew.release();
    crew.hold(|letter| letter.from == 'C' || letter.to == 'C');
    crew.change('D', Change::Remove(seat('C')));
    crew.run_for(Duration::from_secs(1));
    crew.release();
    crew.hold(|letter| letter.to == 'C' && letter.from != 'D');
    crew.with_group('C', Group::probe_coordinator);
    crew.until("C knows better", |crew| crew.group_of('C').is_none_or(|it| it.coordinator().is_none()));
}

#[test]
fn a_replacement_outlives_its_coordinator_at_every_step() {
    for voters in ["ABC", "ABCD", "ABCDE"] {
        interrupt_each_step(voters, outage("A", Crew::restart));
    }
    interrupt_each_step("ABCDE", outage("A", Crew::reboot));
}

#[test]
fn a_replacement_outlives_its_recruit_at_every_step() {
    interrupt_each_step("ABCDE", outage("F", Crew::restart));
    interrupt_each_step("ABCDE", outage("F", Crew::reboot));
}

#[test]
fn a_replacement_outlives_a_power_cut_at_every_step() {
    interrupt_each_step("ABCDE", outage("ABCDF", Crew::reboot));
}

#[test]
fn a_replacement_outlives_a_partition_at_every_step() {
    for side in ["A", "AF", "AB", "BF"] {
        interrupt_each_step("ABCDE", |crew| {
            crew.split(side);
            crew.run_for(Duration::from_secs(2));
            crew.heal();
        });
    }
}

#[test]
fn a_removal_that_only_a_minority_had_is_rolled_back() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| letter.from == 'A' && letter.to != 'B');
    crew.log('A', Change::Remove(seat('E')));
    crew.run_for(Duration::from_millis(100));
    crew.split("AB");
    crew.release();
    crew.save("CDE", "with E's vote");

    crew.heal();
    crew.assert_agreed("ABCDE");
    assert!(crew.has_noted('A', Notable::ChangeRolledBack) && crew.has_noted('B', Notable::ChangeRolledBack));
    crew.crash("B");
    crew.restart("B");
    assert_eq!(crew.voters('B'), "ABCDE");
}

#[test]
fn a_removed_member_that_comes_back_is_told_so_and_disturbs_nobody() {
    for start in [Crew::restart, Crew::reboot] {
        let mut crew = Crew::of("ABCDE");
        crew.crash("E");
        crew.change('A', Change::Remove(seat('E')));
        crew.rest();
        start(&mut crew, "E");
        crew.rest();
        assert!(crew.group_of('E').is_none() && crew.backup('E').is_empty());
        assert_eq!((crew.role('A'), crew.elected.len()), (Role::Coordinator, 1));
    }
}

#[test]
fn a_removed_member_that_remembers_only_one_who_is_left_takes_its_word() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    ['C', 'B'].into_iter().for_each(|leaver| crew.change('A', Change::Remove(seat(leaver))));
    crew.rest();
    crew.restart("C");
    crew.until("C is gone", |crew| crew.group_of('C').is_none());
}

#[test]
fn removed_members_that_come_back_together_cannot_revive_their_old_configuration() {
    let mut crew = Crew::of("ABCDE");
    for leaver in ['E', 'D', 'C'] {
        crew.crash(&leaver.to_string());
        crew.change('A', Change::Remove(seat(leaver)));
        crew.rest();
    }
    crew.save("AB", "without them");

    // They are three of the five that E remembers.
    crew.split("AB");
    crew.restart("CDE");
    crew.run_for(Duration::from_secs(30));
    assert_eq!(crew.elected.len(), 1);
    crew.heal();
    crew.until("all three are gone", |crew| "CDE".chars().all(|it| crew.group_of(it).is_none()));
}

#[test]
fn a_member_that_slept_through_changes_follows_a_coordinator_it_never_heard_of() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    let admit = crew.invite('D', seat('D'));
    crew.change('A', admit);
    crew.change('A', Change::Promote(seat('D')));
    crew.rest();
    crew.hand_over('A', 'D');
    crew.save("D", "news");
    crew.checkpoint('D', 0);

    crew.restart("C");
    crew.assert_agreed("ABCD");
    assert!(crew.has_noted('D', Notable::LaggardSentSnapshot));
}

#[test]
fn a_goodbye_just_before_a_power_cut_strands_nobody() {
    let mut crew = Crew::of("ABC");
    assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('C')))));
    crew.until("A has written that C is gone", |crew| {
        crew.homes[&'A'].stored().is_some_and(|stored| stored.snapshot.config.members.len() == 2)
    });
    assert_eq!(crew.voters('B'), "ABC");
    crew.crash("ABC");
    crew.reboot("AB");
    crew.assert_agreed("AB");
}

#[test]
fn a_removed_member_keeps_its_replica_until_another_has_its_removal_on_disk() {
    let mut crew = Crew::of("AB");
    assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('B')))));
    crew.until("A has committed it", |crew| crew.voters('A') == "A");
    crew.crash("A");
    crew.run_for(Duration::from_secs(1));
    crew.restart("A");
    crew.assert_agreed("A");
    crew.until("B is gone", |crew| crew.group_of('B').is_none());
}

#[test]
fn a_coordinator_that_inherits_a_change_saves_nothing_under_the_configuration_before_it() {
    let mut crew = Crew::of("ABCDE");
    crew.save("ABCDE", "before");
    // All have E's removal, but only A and B learn that it is committed. C and D are no majority of those who remain.
    crew.hold(|letter| letter.to == 'A');
    crew.log('A', Change::Remove(seat('E')));
    crew.run_for(Duration::from_millis(100));
    let acknowledgments = crew.release();
    crew.hold(|letter| letter.from == 'A' && letter.to >= 'C');
    acknowledgments.into_iter().for_each(|letter| crew.deliver(letter));
    assert_eq!((crew.voters('A'), crew.voters('C')), ("ABCD".into(), "ABCDE".into()));
    crew.split("AB");

    let successor = |crew: &Crew| "CDE".chars().find(|name| crew.role(*name) == Role::Coordinator);
    // The successor's first appends are lost, so the next would carry a proposal along with the entry that opens its
    // epoch.
    crew.hold(|letter| letter.is("Append"));
    crew.until("the configuration before elects", |crew| successor(crew).is_some());
    crew.propose(successor(&crew).unwrap(), "on two disks of four");
    crew.release();
    crew.run_for(Duration::from_secs(10));
    assert!(!crew.is_saved("on two disks of four"));
    crew.heal();
    crew.assert_agreed("ABCD");
}

#[test]
fn a_coordinator_whose_disk_lags_behind_a_change_saves_nothing_under_the_configuration_before_it() {
    let mut crew = Crew::of("ABCDE");
    crew.save("ABCDE", "before");
    crew.rest();
    // The others commit E's removal, but A applies nothing that is not on its own disk.
    crew.log('A', Change::Remove(seat('E')));
    crew.home('A').writing.iter_mut().for_each(|(done, ..)| *done += Duration::from_millis(300));
    crew.run_for(Duration::from_millis(100));
    assert_eq!(crew.voters('A'), "ABCDE");

    crew.split("ABE");
    crew.propose('A', "on two disks of four");
    crew.run_for(Duration::from_millis(100));
    // One fsync ends all its writes.
    while !crew.home('A').writing.is_empty() {
        crew.home('A').finish_write();
    }
    crew.drive('A');
    crew.run_for(Duration::from_secs(10));
    assert!(!crew.is_saved("on two disks of four"));
    crew.heal();
    crew.assert_agreed("ABCD");
}

/// A appends this change. In an even group another entry is committed first.
fn log(crew: &mut Crew, change: Change) {
    assert!(crew.with_group('A', |group| group.change(change)));
    let is_logged = |group: &Group| matches!(group.entries().last().map(|it| &it.payload), Some(Payload::Change(it)) if **it == change);
    crew.until("A has logged it", |crew| is_logged(crew.group('A')));
}

/// A commits this change, and goes for good before anybody has heard so.
fn die_having_committed(crew: &mut Crew, change: Change) {
    crew.rest();
    let before = crew.group('A').config().index;
    log(crew, change);
    crew.hold(|letter| letter.from == 'A');
    crew.until("A has applied it", |crew| crew.group('A').config().index > before);
    crew.run_for(Duration::from_millis(100));
    crew.crash("A");
    crew.release();
    assert_eq!(crew.group('B').config().index, before);
}

#[test]
fn a_majority_that_only_the_dead_knew_of_carries_on() {
    let mut crew = Crew::of("ABCD");
    crew.crash("D");
    die_having_committed(&mut crew, Change::Remove(seat('D')));
    crew.assert_agreed("BC");
    assert_eq!(crew.voters('B'), "ABC");
}

#[test]
fn a_learner_whose_promotion_only_the_dead_knew_of_counts() {
    let mut crew = Crew::of("ABCD");
    let admission = crew.invite('E', seat('E'));
    crew.change('A', admission);
    crew.crash("D");
    crew.run_for(Duration::from_secs(5));
    die_having_committed(&mut crew, Change::Promote(seat('E')));
    crew.assert_agreed("BCE");
}

#[test]
fn rebooted_voters_confirm_each_other_by_a_configuration_that_only_the_dead_knew_of() {
    let mut crew = Crew::of("ABCDEF");
    crew.crash("F");
    die_having_committed(&mut crew, Change::Remove(seat('F')));
    crew.crash("BCDE");
    crew.reboot("BCDE");
    assert_eq!(crew.voters('B'), "ABCDEF");
    crew.assert_agreed("BCDE");
}

#[test]
fn a_second_removal_waits_until_the_first_can_no_longer_be_overlooked() {
    let mut crew = Crew::of("ABCDE");
    crew.rest();
    assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('E')))));
    crew.until("A has applied it", |crew| crew.group('A').can_change());
    // C, D and E still go by five, and are a majority of them. A and B would be one of three.
    crew.hold(|letter| (letter.from <= 'B') != (letter.to <= 'B'));
    assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('D')))));
    crew.run_for(Duration::from_millis(100));
    crew.split("AB");
    crew.release();
    crew.run_for(Duration::from_secs(30));
    assert!("AB".chars().all(|name| crew.role(name) != Role::Coordinator && crew.voters(name) == "ABCD"));
}

#[test]
fn half_of_a_group_cannot_make_itself_a_majority() {
    for (voters, dead) in [("ABCD", "CD"), ("ABCDEF", "DEF")] {
        for change in [Change::Remove(seat('D')), Change::Demote(seat('D')), Change::Promote(seat('G'))] {
            let mut crew = Crew::of(voters);
            let admission = crew.invite('G', seat('G'));
            crew.change('A', admission);
            crew.rest();
            // They have died together, and the coordinator has yet to notice them all.
            crew.hold(move |letter| dead.contains(letter.to));
            assert!(crew.with_group('A', |group| group.change(change)));
            crew.propose('A', "by half");
            crew.run_for(Duration::from_millis(100));
            crew.crash(dead);
            crew.release();
            crew.run_for(Duration::from_secs(30));
            assert!(!crew.is_saved("by half") && crew.voters('A') == voters, "{change:?} of {voters}");
            crew.restart("D");
            crew.assert_agreed("ABD");
        }
    }
}

#[test]
fn half_of_a_group_finishes_a_logged_removal_and_says_nothing_until_that_is_on_disk() {
    let mut crew = Crew::of("ABCD");
    log(&mut crew, Change::Remove(seat('D')));
    crew.hold(|letter| letter.from >= 'C' || letter.to >= 'C');
    crew.propose('A', "by two of three");
    crew.run_for(Duration::from_millis(100));
    crew.crash("CD");
    crew.until("it is saved", |crew| crew.is_saved("by two of three"));
    let voters_on_disk = |name| read_config(&crew.backup(name)[&CONFIGURATION]).unwrap().1.voters().count();
    assert!(['A', 'B'].map(voters_on_disk).contains(&3));
    crew.assert_agreed("AB");
}

#[test]
fn a_log_that_is_fetched_while_it_is_being_written_comes_with_all_that_its_holder_knows_to_be_committed() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("C");
    crew.save("A", "news");
    crew.rest();
    // C is vouched for by all, by D first, and so asks for D's log.
    crew.hold(|letter| letter.to == 'C');
    crew.reboot("C");
    crew.run_for(Duration::from_millis(100));
    let mut answers = crew.release();
    answers.sort_by_key(|letter| letter.from != 'D');
    crew.hold(|letter| matches!(letter.to, 'C' | 'D') || letter.is("Removed"));
    answers.into_iter().filter(|letter| letter.is("Vouch")).for_each(|letter| crew.deliver(letter));

    // D hears at once of E's removal, of the entry that keeps it from the next change, and that C wants its log.
    crew.log('A', Change::Remove(seat('E')));
    crew.until("A has applied it", |crew| crew.group('A').can_change());
    assert!(crew.with_group('A', |group| group.change(Change::Remove(seat('D')))));
    crew.run_for(Duration::from_millis(100));
    let mut late: Vec<_> = crew.held.extract_if(.., |letter| letter.to == 'D').collect();
    late.sort_by_key(|letter| letter.is("Fetch"));
    late.into_iter().for_each(|letter| crew.deliver(letter));
    crew.run_for(Duration::from_millis(100));

    // A and B have the second removal, and are two of three. C must not take C, D and E for three of five.
    let fetched = crew.release().into_iter().find(|letter| letter.is("Fetched")).expect("D has sent its log");
    crew.hold(|letter| letter.is("ProbeCoordinator") || letter.is("Removed"));
    crew.split("AB");
    crew.deliver(fetched);
    crew.run_for(Duration::from_secs(10));
    assert_eq!(crew.voters('C'), "ABCD");
    crew.release();
    crew.heal();
    crew.assert_agreed("ABC");
}

/// B and C have prepared their seats, and nobody wakes them.
#[test]
fn founders_whom_no_parent_wakes_get_the_log_from_one_that_it_did() {
    for has_rebooted in [false, true] {
        let mut crew = Crew::of("ABC");
        crew.crash("ABC");
        for name in "BC".chars() {
            crew.restore(name, Default::default());
            crew.invite(name, seat(name));
        }
        if has_rebooted {
            crew.reboot("A")
        } else {
            crew.restart("A")
        }
        crew.assert_agreed("ABC");
    }
}
