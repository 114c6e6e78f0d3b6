//! A twin whose disk is in doubt may cost a running voter time, but not its seat.

use std::time::Duration;

use driftmoor_group::{Change, Doubt, Group, Role};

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
