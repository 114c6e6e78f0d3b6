//! A disk goes back to when it voted alone, or to before its group shrank.

use std::time::Duration;

use driftmoor_group::{Change, Doubt, Refutation};

use crate::crew::{Crew, contact, seat};

#[test]
fn an_old_disk_does_not_go_on_alone_by_its_own_lost_demotion_of_the_other() {
    let mut crew = Crew::of("AB");
    let backup = crew.backup('A');
    crew.log('A', Change::Demote(seat('B')));
    crew.hold(|letter| letter.to == 'B');
    crew.until("A votes alone", |crew| crew.voters('A') == "A");
    crew.crash("B");
    crew.save("A", "saved alone");
    crew.crash("A");
    crew.release();
    crew.reboot("B");
    crew.restore('A', backup);
    crew.run_for(Duration::from_secs(20));
    assert_eq!(crew.group('A').doubt(), Some(Doubt::Contested));
}

#[test]
fn a_power_cut_just_as_it_logs_that_demotion_casts_no_doubt_on_a_current_disk() {
    for micros in (0..20_000).step_by(250) {
        let mut crew = Crew::of("AB");
        crew.save("A", "before");
        assert!(crew.with_group('A', |group| group.change(Change::Demote(seat('B')))));
        crew.run_for(Duration::from_micros(micros));
        crew.crash("A");
        crew.run_for(Duration::from_millis(100));
        crew.reboot("A");
        crew.save("AB", "after");
    }
}

#[test]
fn nothing_that_was_saved_is_dropped_with_a_demotion_that_the_others_old_disk_lacks() {
    for micros in (0..40_000).step_by(500) {
        let mut crew = Crew::of("AB");
        crew.save("A", "before");
        crew.rest();
        let backup = crew.backup('B');
        crew.log('A', Change::Demote(seat('B')));
        let end = crew.now + Duration::from_micros(micros);
        while crew.propose('A', "just behind it").is_none() && crew.now < end {
            crew.run_for(Duration::from_micros(100));
        }
        crew.run_for(end - crew.now);
        let has_it =
            |crew: &Crew, name| crew.group(name).entries().any(|it| format!("{it:?}").contains("just behind it"));
        // A watcher needs no more than both voters' receipts.
        let is_saved = "AB".chars().all(|name| has_it(&crew, name) && crew.homes[&name].writing.is_empty());
        let is_saved = is_saved || crew.is_saved("just behind it");
        crew.crash("AB");
        // A may have applied the demotion without saying so to anybody.
        crew.deceived = true;
        crew.restore('B', backup);
        crew.reboot("A");
        crew.save("AB", "after");
        assert!(!is_saved || has_it(&crew, 'A'), "after {micros} us");
    }
}

#[test]
fn an_old_disk_of_three_does_not_do_without_the_third_by_a_demotion_that_it_fetches() {
    let mut crew = Crew::of("ABC");
    let backup = crew.backup('A');
    crew.log('A', Change::Demote(seat('C')));
    crew.hold(|letter| letter.from == 'B');
    crew.until("B's disk has the pair", |crew| crew.voters('B') == "AB" && crew.homes[&'B'].writing.is_empty());
    crew.crash("B");
    crew.release();
    crew.save("AC", "saved without B");
    crew.crash("AC");
    crew.restart("B");
    crew.restore('A', backup);
    crew.run_for(Duration::from_secs(20));
    assert!(crew.group('A').doubt().is_some());
    crew.restart("C");
    crew.assert_agreed("ABC");
}

#[test]
fn a_sound_disk_that_is_shown_such_a_demotion_can_still_confirm_the_others() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.from == 'A');
    crew.log('A', Change::Demote(seat('C')));
    crew.crash("BC");
    crew.release();
    crew.reboot("B");
    crew.run_for(Duration::from_secs(20));
    assert_eq!(crew.group('B').doubt(), Some(Doubt::Unproven));
    crew.restart("C");
    crew.run_for(Duration::from_secs(15));
    crew.assert_agreed("ABC");
}

#[test]
fn whoever_tells_a_lone_voter_of_a_later_incarnation_that_was_confirmed_has_objected() {
    let mut crew = Crew::of("A");
    let admit = crew.invite('B', seat('B'));
    crew.change('A', admit);
    crew.rest();
    let backup = crew.backup('A');
    for text in ["after one reboot", "after two"] {
        crew.crash("A");
        crew.reboot("A");
        crew.save("A", text);
        crew.rest();
    }
    crew.crash("A");
    let home = crew.home('A');
    (home.disk, home.polls_by_hand) = (backup, true);
    crew.reboot("A");
    crew.until("it is contested", |crew| crew.group('A').doubt() == Some(Doubt::Contested));
    let objection = Refutation::Incarnation(Some(contact('B').id));
    assert_eq!(crew.with_group('A', |group| group.take_refutations()), [objection]);
}
