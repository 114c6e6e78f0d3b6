//! A twin whose disk is in doubt may cost a running voter time, but not its seat.

use std::time::Duration;

use driftmoor_group::{Change, Doubt, Group, Payload, Role};

use crate::crew::{Crew, Disk, seat, signer};

fn start_twin(crew: &mut Crew, copy: Disk) {
    crew.homes.insert('a', Default::default());
    let (now, rng, twin) = (crew.now, crew.rng.fork(), crew.home('a'));
    twin.disk = copy;
    let mut group = Group::resume(now, twin.stored().unwrap(), false, signer('A'), rng, Default::default());
    group.doubt_disk(Doubt::Outdated);
    (twin.running, twin.group) = (true, Some(group));
    crew.heal();
}

/// A's twin runs for a second.
fn supersede(crew: &mut Crew, copy: Disk) {
    start_twin(crew, copy);
    crew.run_for(Duration::from_secs(1));
    crew.crash("a");
    crew.release();
    crew.until("the original has heard of it", |crew| crew.role('A') == Role::Unconfirmed);
}

#[test]
fn a_doubted_twin_does_not_unseat_a_lone_voter_that_is_being_joined_by_a_second() {
    let mut crew = Crew::of("A");
    let admit = crew.invite('B', seat('B'));
    crew.change('A', admit);
    crew.rest();
    let copy = crew.backup('A');
    crew.log('A', Change::Promote(seat('B')));
    crew.hold(|letter| letter.is("Append"));
    crew.until("they are a pair", |crew| crew.voters('A') == "AB");
    supersede(&mut crew, copy);
    assert!(crew.group('A').config().unsettled);
    crew.save("AB", "together");
}

#[test]
fn nor_one_of_two_that_is_about_to_vote_alone() {
    let mut crew = Crew::of("AB");
    crew.log('A', Change::Demote(seat('B')));
    crew.hold(|letter| letter.to == 'A');
    crew.run_for(Duration::from_millis(100));
    let copy = crew.backup('A');
    supersede(&mut crew, copy);
    assert_eq!(crew.voters('A'), "AB");
    crew.save("AB", "goes on");
}

#[test]
fn but_the_original_waits_if_the_twin_may_have_gone_on_alone() {
    let mut crew = Crew::of("AB");
    let copy = crew.backup('A');
    crew.hold(|letter| letter.to == 'A' || letter.to == 'a');
    start_twin(&mut crew, copy);
    crew.run_for(Duration::from_millis(100));
    crew.with_group('A', Group::probe_coordinator);
    crew.run_for(Duration::from_millis(100));
    let news = crew.release().into_iter().rfind(|letter| letter.to == 'A').unwrap();
    crew.hold(|letter| letter.to == 'A' || letter.from == 'A');
    crew.deliver(news);
    assert_eq!(crew.role('A'), Role::Unconfirmed);
    if crew.coordinator_among("aB") == 'B' {
        crew.hand_over('B', 'a');
    }
    crew.coordinator_among("a");
    crew.log('a', Change::Demote(seat('B')));
    crew.hold(|letter| letter.to == 'A' || letter.from != 'B');
    crew.save("a", "alone");
    crew.crash("a");
    crew.release();
    crew.run_for(Duration::from_secs(60));
    assert_eq!((crew.role('A'), crew.voters('B')), (Role::Unconfirmed, "AB".into()));
}

/// So often that it outdoes its twin's incarnation unawares.
fn reboot_the_original(crew: &mut Crew) {
    crew.hold(|_| true);
    for _ in 0..3 {
        crew.reboot("A");
        crew.run_for(Duration::from_millis(100));
        crew.crash("A");
    }
    crew.release();
    crew.reboot("A");
    crew.run_for(Duration::from_secs(60));
}

/// Bug 1010.
#[test]
fn a_copy_does_not_go_on_alone_by_a_demotion_that_its_original_has_too() {
    let mut crew = Crew::of("AB");
    crew.hold(|letter| letter.to == 'B');
    crew.log('A', Change::Demote(seat('B')));
    crew.run_for(Duration::from_millis(100));
    crew.crash("A");
    crew.release();
    let copy = crew.backup('A');
    start_twin(&mut crew, copy);
    crew.until("the twin has committed", |crew| crew.group('a').is_established() || crew.group('B').is_established());
    crew.hold(|letter| letter.to == 'B');
    crew.propose('a', "perhaps alone");
    crew.run_for(Duration::from_millis(100));
    crew.crash("a");
    reboot_the_original(&mut crew);
    crew.assert_agreed("AB");
}

#[test]
fn an_unseated_voter_of_a_new_pair_goes_on_after_a_reboot_too() {
    let mut crew = Crew::of("A");
    let admit = crew.invite('B', seat('B'));
    crew.change('A', admit);
    crew.rest();
    let copy = crew.backup('A');
    crew.log('A', Change::Promote(seat('B')));
    crew.hold(|letter| letter.is("Append"));
    crew.until("they are a pair", |crew| crew.voters('A') == "AB");
    supersede(&mut crew, copy);
    crew.run_for(Duration::from_millis(100));
    crew.crash("A");
    crew.reboot("A");
    assert!(crew.group('A').is_only_unseated());
    crew.save("AB", "together");
}

/// Bug 1012. C is out of A's reach, so A must hear of its copy from B.
#[test]
fn a_copy_does_not_go_on_with_a_demoted_third_beside_an_original_that_has_rebooted() {
    let mut crew = Crew::of("ABC");
    crew.log('A', Change::Demote(seat('C')));
    crew.hold(|letter| letter.from == 'A');
    crew.run_for(Duration::from_millis(5));
    let copy = crew.backup('A');
    crew.until("A has applied it", |crew| crew.voters('A') == "AB");
    crew.run_for(Duration::from_millis(100));
    crew.crash("A");
    crew.release();
    crew.hold(|letter| !letter.is("Confirm") && !letter.is("Vouch"));
    start_twin(&mut crew, copy);
    crew.until("the copy is confirmed", |crew| crew.role('a') != Role::Unconfirmed);
    crew.release();
    crew.split("aC");
    crew.deceived = true;
    crew.hold(|letter| "AB".contains(letter.from));
    for _ in 0..3 {
        crew.reboot("A");
        crew.run_for(Duration::from_millis(100));
        crew.crash("A");
    }
    crew.release();
    crew.reboot("A");
    crew.run_for(Duration::from_secs(10));
    for name in "ABaC".chars() {
        crew.propose(name, "apart");
    }
    crew.run_for(Duration::from_secs(1));
    let has_saved = |name| crew.group(name).history().any(|it| it.payload == Payload::Data("apart".into()));
    assert!(!(has_saved('A') && has_saved('C')), "both sides save");
}
