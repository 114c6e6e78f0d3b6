//! Groups of nine, whose slower followers get their entries in batches.

use std::time::Duration;

use driftmoor_group::{Group, Role};
use wire::Index;

use crate::crew::Crew;

const FOLLOWERS: &str = "BCDEFGHI";
const A_MOMENT: Duration = Duration::from_millis(100);

/// A group that has just saved "last", and the followers who have yet to be sent that entry.
fn batching() -> (Crew, String) {
    let mut crew = Crew::of("ABCDEFGHI");
    for text in ["first", "second", "last"] {
        crew.save("A", text);
        crew.run_for(A_MOMENT);
    }
    let behind: String = FOLLOWERS.chars().filter(|&it| !has_all(&crew, it)).collect();
    assert_eq!(behind.len(), 3);
    (crew, behind)
}

fn has_all(crew: &Crew, follower: char) -> bool {
    crew.group(follower).last_index() == crew.group('A').last_index()
}

#[test]
fn a_busy_group_sends_a_quarter_fewer_appends() {
    let (mut crew, _) = batching();
    crew.sent.clear();
    for n in 0..90 {
        crew.save("A", &format!("entry {n}"));
        crew.run_for(A_MOMENT);
    }
    let appends = crew.sent.iter().filter(|letter| letter.from == 'A').count();
    assert!(appends <= 90 * 6, "{appends}");
}

#[test]
fn every_follower_has_the_last_entry_within_two_seconds() {
    let (mut crew, _) = batching();
    crew.run_for(Duration::from_secs(2) - A_MOMENT);
    assert!(FOLLOWERS.chars().all(|it| has_all(&crew, it)));
}

#[test]
fn a_commit_does_not_wait_for_a_batch_when_all_the_quick_followers_fall_silent() {
    let (mut crew, behind) = batching();
    // One is spared, since three are too few for a majority.
    let silent: String = FOLLOWERS.chars().filter(|&it| !behind.contains(it)).skip(1).collect();
    crew.hold(move |letter| silent.contains(letter.to));
    crew.propose('A', "urgent");
    crew.run_for(A_MOMENT);
    assert!(crew.is_saved("urgent"));
}

#[test]
fn what_is_saved_survives_the_death_of_four_of_the_six_who_have_it() {
    let (mut crew, behind) = batching();
    let last = crew.group('A').last_index();
    let dead: String = "ABCDEFGHI".chars().filter(|&it| !behind.contains(it)).take(4).collect();
    crew.crash(&dead);
    let alive: String = FOLLOWERS.chars().filter(|&it| !dead.contains(it)).collect();
    crew.assert_agreed(&alive);
    assert!(crew.is_saved("last") && alive.chars().all(|it| crew.group(it).applied() > last));
}

#[test]
fn the_first_in_line_has_the_whole_log_and_wins_at_once() {
    let (mut crew, _) = batching();
    crew.crash("A");
    crew.run_for(A_MOMENT);
    assert!(FOLLOWERS.chars().any(|it| crew.role(it) == Role::Coordinator));
}

#[test]
fn a_follower_that_waits_for_its_batch_can_be_handed_the_group() {
    let (mut crew, behind) = batching();
    let successor = behind.chars().next().unwrap();
    crew.hand_over('A', successor);
    crew.run_for(A_MOMENT);
    assert_eq!(crew.role(successor), Role::Coordinator);
}

#[test]
fn a_repair_that_waits_for_the_uplink_is_not_queued_again() {
    let repairs = |queue| {
        let mut crew = Crew::of("ABC");
        crew.save("A", "first");
        crew.rest();
        crew.hold(|letter| letter.to == 'C' && !letter.message.entries().is_empty());
        crew.save("A", "lost");
        crew.held.clear();
        crew.home('A').peers.queue = Duration::from_secs(queue);
        crew.run_for(Duration::from_secs(3));
        let repairs = crew.release().len();
        crew.home('A').peers.queue = Duration::ZERO;
        crew.until("C has caught up", |crew| has_all(crew, 'C'));
        repairs
    };
    assert!(repairs(0) > 1);
    assert_eq!(repairs(3), 1);
}

/// It is sent only two messages at a time while it is far behind, and its batch must not inherit that.
#[test]
fn a_follower_that_catches_up_into_a_batch_never_lacks_more_than_one_batch() {
    for meanwhile in 1..6 {
        let mut crew = Crew::of("ABCDEFGHI");
        crew.save("A", "first");
        crew.hold(|letter| letter.to == 'I');
        (0..80).for_each(|n| crew.save("A", &format!("missed {n}")));
        crew.release();
        crew.hold(|letter| letter.from == 'I' && letter.is("Appended"));
        crew.until("it has caught up", |crew| has_all(crew, 'I'));
        for n in 0..meanwhile {
            crew.save("A", &format!("meanwhile {n}"));
            crew.run_for(A_MOMENT);
        }
        crew.release().into_iter().for_each(|letter| crew.deliver(letter));
        for n in 0..20 {
            crew.save("A", &format!("last {n}"));
            crew.run_for(A_MOMENT);
            let lacks = crew.group('A').last_index().0 - crew.group('I').last_index().0;
            assert!(lacks <= 8, "it lacks {lacks}, with {meanwhile} meanwhile and {n} after");
        }
    }
}

/// Those whose disks have something to write, and of them those who cannot put that off, once an entry has reached the followers.
fn writers(crew: &mut Crew, propose: impl FnOnce(&mut Group) -> Option<Index>) -> (usize, usize) {
    crew.hold(|letter| letter.from == 'A');
    crew.with_group('A', propose).unwrap();
    crew.run_for(Duration::from_micros(1));
    let letters = crew.release();
    letters.into_iter().for_each(|letter| crew.deliver(letter));
    let writing = Vec::from_iter("ABCDEFGHI".chars().filter(|&it| !crew.home(it).writing.is_empty()));
    (writing.len(), writing.iter().filter(|&&it| crew.group(it).is_waiting_for_disk()).count())
}

#[test]
fn nobody_has_to_write_an_unhurried_entry_at_once_unless_another_follows() {
    let (mut crew, _) = batching();
    assert_eq!(writers(&mut crew, |group| group.propose_unhurried("tick".into())), (6, 0));
    assert!(!crew.is_saved("tick"));
    assert_eq!(writers(&mut crew, |group| group.propose("action".into())), (6, 6));
    crew.until("both are saved", |crew| crew.is_saved("tick") && crew.is_saved("action"));
}

#[test]
fn a_quiet_groups_batches_are_unhurried_between_races() {
    let (mut crew, _) = batching();
    crew.with_group('A', |group| group.expect_entries_every(Duration::from_secs(2)));
    let mut races = 0;
    for _ in 0..30 {
        let (writing, hurried) = writers(&mut crew, |group| group.propose("action".into()));
        assert!([(6, 6), (9, 6), (9, 9)].contains(&(writing, hurried)), "{writing} write, {hurried} at once");
        races += usize::from(hurried == 9);
        crew.run_for(Duration::from_secs(1));
        assert!(FOLLOWERS.chars().all(|it| crew.group('A').last_index().0 - crew.group(it).last_index().0 < 8));
    }
    assert!((2..=3).contains(&races), "{races} races");
}
