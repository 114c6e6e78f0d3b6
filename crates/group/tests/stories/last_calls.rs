//! When many have rebooted, the voters that are in reach are heard out.

use std::time::Duration;

use driftmoor_group::{Change, Hearing, Notable, Role};

use crate::crew::{Crew, contact, seat};

#[test]
fn a_minority_of_old_disks_waits_for_a_voter_who_knows_better_and_is_only_slower_than_the_rest() {
    for (all, old, have_the_rest_rebooted) in
        [("ABCDE", "AB", false), ("ABCDE", "AB", true), ("ABCDEFGHI", "ABCD", false), ("ABCDEFGHI", "ABCD", true)]
    {
        let mut crew = Crew::of(all);
        let (rest, last) = all[old.len()..].split_at(old.len());
        let backups = Vec::from_iter(old.chars().map(|name| (name, crew.backup(name))));
        crew.crash(rest);
        crew.save(&format!("{old}{last}"), "saved");
        crew.crash(&format!("{old}{last}"));
        crew.hold(move |letter| last.contains(letter.from));
        crew.reboot(last);
        backups.into_iter().for_each(|(name, backup)| crew.restore(name, backup));
        if have_the_rest_rebooted {
            crew.reboot(rest)
        } else {
            crew.restart(rest)
        }
        crew.run_for(Duration::from_millis(1500));
        crew.release().into_iter().for_each(|letter| crew.deliver(letter));
        crew.assert_agreed(all);
        assert!(old.chars().all(|name| crew.has_noted(name, Notable::OldDiskRefuted)), "{all}");
    }
}

#[test]
fn so_it_does_if_that_voter_is_newer_than_the_old_disks() {
    let mut crew = Crew::of("ABCD");
    let backups = ['A', 'B'].map(|name| (name, crew.backup(name)));
    let admit = crew.invite('E', seat('E'));
    crew.change('A', admit);
    crew.assert_agreed("ABCDE");
    crew.change('A', Change::Promote(seat('E')));
    crew.assert_agreed("ABCDE");
    crew.run_for(Duration::from_secs(1));
    crew.crash("CD");
    crew.save("ABE", "saved");
    crew.crash("ABE");
    crew.hold(|letter| letter.from == 'E');
    crew.restart("CD");
    crew.reboot("E");
    backups.into_iter().for_each(|(name, backup)| crew.restore(name, backup));
    crew.run_for(Duration::from_millis(1500));
    crew.release().into_iter().for_each(|letter| crew.deliver(letter));
    crew.assert_agreed("ABCDE");
}

#[test]
fn a_voter_that_is_never_heard_does_not_keep_the_rebooted_waiting() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("ABCDE");
    crew.hold(|letter| letter.from == 'E');
    crew.reboot("ABCDE");
    crew.run_for(Duration::from_millis(2500));
    assert!("ABCD".chars().all(|name| crew.role(name) != Role::Unconfirmed));
}

fn all_hear(crew: &mut Crew, hearing: Hearing) {
    for home in crew.homes.values_mut() {
        home.peers.hearing = hearing;
    }
}

#[test]
fn one_whose_peer_is_heard_is_waited_for_though_its_line_holds_its_answers_up_for_long() {
    for (hearing, seconds) in [(Hearing::Heard, 3), (Hearing::Heard, 10), (Hearing::Answering, 100)] {
        let mut crew = Crew::of("ABCDE");
        let backups = ['A', 'B'].map(|name| (name, crew.backup(name)));
        crew.crash("CD");
        crew.save("ABE", "saved");
        crew.crash("ABE");
        crew.hold(|letter| letter.from == 'E');
        crew.restart("CDE");
        backups.into_iter().for_each(|(name, backup)| crew.restore(name, backup));
        // At the first round of asking nobody has been heard yet.
        crew.run_for(Duration::from_secs(1));
        all_hear(&mut crew, hearing);
        crew.run_for(Duration::from_secs(seconds));
        crew.release().into_iter().for_each(|letter| crew.deliver(letter));
        crew.assert_agreed("ABCDE");
    }
}

#[test]
fn but_not_for_good_nor_once_it_says_that_it_has_no_replica() {
    for (hearing, is_wiped, seconds) in
        [(Hearing::Heard, false, 13), (Hearing::Answering, false, 121), (Hearing::Answering, true, 3)]
    {
        let mut crew = Crew::of("ABCDE");
        crew.crash("ABCDE");
        crew.hold(move |letter| letter.from == 'E' && !is_wiped);
        if is_wiped {
            crew.restore('E', Default::default());
        } else {
            crew.reboot("E");
        }
        crew.reboot("ABCD");
        all_hear(&mut crew, hearing);
        crew.run_for(Duration::from_secs(seconds));
        assert!("ABCD".chars().all(|name| crew.role(name) != Role::Unconfirmed));
    }
}

#[test]
fn nor_once_its_entries_have_been_refused() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("ABCDE");
    crew.hold(|letter| letter.from == 'E');
    crew.reboot("ABCDE");
    all_hear(&mut crew, Hearing::Answering);
    crew.run_for(Duration::from_secs(10));
    assert!("ABCD".chars().all(|name| crew.role(name) == Role::Unconfirmed));
    let now = crew.now;
    "ABCD".chars().for_each(|name| crew.with_group(name, |group| group.withhold_votes(now, contact('E').id)));
    crew.run_for(Duration::from_secs(3));
    assert!("ABCD".chars().all(|name| crew.role(name) != Role::Unconfirmed));
}
