//! A poll that takes a while. Its peer holds what it finds in one cell against every unconfirmed replica on the disk.

use driftmoor_group::{Change, Doubt};

use crate::crew::{Crew, seat};

/// A and B lose their power just as they have become a pair, and only B's disk says that they have.
fn crashed_pair() -> Crew {
    let mut crew = Crew::of("ABC");
    crew.log('A', Change::Demote(seat('C')));
    crew.hold(|letter| letter.to == 'C' || format!("{:?}", letter.message).contains("Settle"));
    crew.until("A has applied it", |crew| crew.voters('A') == "AB");
    crew.crash("A");
    crew.until("B's disk has that", |crew| crew.voters('B') == "AB" && crew.homes[&'B'].writing.is_empty());
    crew.crash("B");
    crew.release();
    crew
}

/// A elects C, who takes itself for a voter still, and they commit an entry while B waits for its poll.
fn a_slow_poll_calls_the_current_disk_old() -> bool {
    let mut crew = crashed_pair();
    crew.home('B').polls_by_hand = true;
    crew.hold(|letter| letter.to == 'C' && !letter.is("Confirm"));
    crew.reboot("AB");
    crew.until("B waits for a poll", |crew| crew.group('B').needs_poll());
    crew.hold(|letter| letter.from == 'B' || letter.to == 'B' || letter.is("ProbeCoordinator"));
    let has_gone_on = crew.comes_to(|crew| crew.group('C').applied() > crew.group('B').last_index());
    let now = crew.now;
    has_gone_on && crew.with_group('B', |group| group.needs_poll() && group.on_later_entry(now))
}

/// In another cell, C has quit before B could ask it.
fn pair_without_its_third(is_contested: bool) -> Crew {
    let mut crew = crashed_pair();
    crew.home('B').polls_by_hand = true;
    crew.hold(|letter| letter.to == 'C' && !letter.is("Confirm"));
    crew.reboot("AB");
    crew.until("B waits for a poll", |crew| crew.group('B').needs_poll() && crew.group('A').doubt().is_none());
    crew.crash("C");
    crew.release();
    crew.home('B').polls_by_hand = false;
    crew.with_group('B', |group| group.doubt_disk(if is_contested { Doubt::Contested } else { Doubt::Unproven }));
    crew
}

fn goes_on(crew: &mut Crew) -> bool {
    crew.comes_to(|crew| "AB".chars().any(|it| crew.group(it).can_change()))
}

#[test]
fn a_new_pair_that_has_rebooted_goes_on_without_its_third_voter() {
    pair_without_its_third(false).assert_agreed("AB");
}

#[test]
fn so_it_does_though_another_cell_has_gone_on_during_its_poll() {
    let mut crew = pair_without_its_third(a_slow_poll_calls_the_current_disk_old());
    assert!(goes_on(&mut crew), "a current disk is contested, and both voters wait");
}

#[test]
fn a_new_pair_with_a_contested_disk_waits_for_its_third_voter() {
    let mut crew = pair_without_its_third(true);
    assert!(!goes_on(&mut crew));
    crew.crash("A");
    crew.reboot("A");
    assert!(crew.with_group('A', |group| group.take_owners_word()));
    assert!(!goes_on(&mut crew), "the other's word says nothing of that disk");
    crew.restart("C");
    crew.assert_agreed("ABC");
}
