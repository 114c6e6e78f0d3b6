//! Rolled-back disks make two histories here. When those meet, neither is spliced onto the other or given up for it.

use std::time::Duration;

use driftmoor_group::{Change, Payload};

use crate::crew::{Crew, seat};

const A_WHILE: Duration = Duration::from_secs(60);

fn texts(crew: &Crew, name: char) -> Vec<String> {
    let text = |payload: &Payload| match payload {
        Payload::Data(data) if !data.is_empty() => Some(String::from_utf8_lossy(data).into_owned()),
        _ => None,
    };
    crew.group(name).history().filter_map(|entry| text(&entry.payload)).collect()
}

/// Saves some entries in each of some epochs, and perhaps forgets them in a checkpoint.
fn live(crew: &mut Crew, names: &str, (epochs, entries, checkpoint): (u32, u32, bool)) {
    for epoch in 0..epochs {
        crew.crash(names);
        crew.restart(names);
        (0..entries).for_each(|entry| crew.save(names, &format!("{names} {epoch} {entry} {:?}", crew.now)));
    }
    crew.run_for(Duration::from_secs(3));
    names.chars().filter(|_| checkpoint).for_each(|name| crew.checkpoint(name, 0));
}

#[test]
fn a_lone_voter_that_was_rolled_back_and_its_former_group_stay_apart_whichever_is_further_on() {
    let incarnations = [1, 4]
        .into_iter()
        .flat_map(|epochs| [(epochs, 1, false), (epochs, 1, true), (epochs, 20, false), (epochs, 20, true)]);
    for (of_group, of_loner) in incarnations.clone().flat_map(|one| incarnations.clone().map(move |other| (one, other)))
    {
        let mut crew = Crew::of("A");
        crew.deceived = true;
        let yesterday = crew.backup('A');
        for name in ['B', 'C'] {
            let admission = crew.invite(name, seat(name));
            crew.change('A', admission);
            crew.change('A', Change::Promote(seat(name)));
        }
        crew.assert_agreed("ABC");
        crew.split("A");
        live(&mut crew, "BC", of_group);
        crew.history.clear();
        crew.restore('A', yesterday);
        crew.save("A", "the second history");
        live(&mut crew, "A", of_loner);

        crew.heal();
        crew.run_for(A_WHILE);
        let story = format!("{of_group:?} against {of_loner:?}");
        assert_eq!(['A', 'B', 'C'].map(|name| crew.voters(name)), ["A", "ABC", "ABC"], "{story}");
        assert!(!crew.forks.is_empty(), "{story}");
    }
}

/// C has one history, and A and B another that has the same epoch at every index.
fn twins() -> Crew {
    let mut crew = Crew::of("ABC");
    crew.deceived = true;
    let yesterday = ['A', 'B'].map(|name| crew.backup(name));
    let session = |crew: &mut Crew, text| {
        ['A', 'B'].into_iter().zip(yesterday.clone()).for_each(|(name, disk)| {
            crew.crash(&name.to_string());
            (crew.home(name).disk, crew.home(name).marked) = (disk, true);
        });
        crew.history.clear();
        crew.restart("AB");
        crew.save("AB", text);
        crew.run_for(Duration::from_secs(3));
    };
    crew.crash("C");
    crew.restart("C");
    session(&mut crew, "one history");
    crew.split("C");
    session(&mut crew, "another");
    assert_eq!(crew.group('A').applied(), crew.group('C').applied());
    assert_eq!(crew.group('A').epoch(), crew.group('C').epoch());
    crew
}

fn assert_kept_apart(mut crew: Crew) {
    crew.heal();
    crew.save("AB", "and what follows from that");
    crew.run_for(A_WHILE);
    assert_eq!(texts(&crew, 'C'), ["one history"]);
    assert!(!crew.forks.is_empty());
}

#[test]
fn entries_of_one_index_and_epoch_are_not_taken_for_the_same() {
    assert_kept_apart(twins());
}

#[test]
fn nor_once_one_side_has_gone_on_and_forgotten_them() {
    let mut crew = twins();
    live(&mut crew, "AB", (2, 3, true));
    assert_kept_apart(crew);
}

#[test]
fn a_member_that_is_many_epochs_and_checkpoints_behind_is_no_fork() {
    for epochs in [3, 40] {
        let mut crew = Crew::of("ABC");
        crew.assert_agreed("ABC");
        crew.split("C");
        live(&mut crew, "AB", (epochs, 2, true));
        crew.heal();
        crew.assert_agreed("ABC");
    }
}

/// Among A and B, who forget each in a checkpoint.
fn hold_elections(crew: &mut Crew, elections: u32) {
    for _ in 0..elections {
        crew.crash("AB");
        crew.restart("AB");
        crew.coordinator_among("AB");
        ['A', 'B'].into_iter().for_each(|name| crew.checkpoint(name, 0));
        crew.run_for(Duration::from_millis(10));
    }
}

/// Whether C's history is still its own after the other has had so many elections more.
fn stays_apart_after(elections: u32) -> bool {
    let mut crew = twins();
    hold_elections(&mut crew, elections);
    crew.heal();
    crew.run_for(A_WHILE);
    texts(&crew, 'C') == ["one history"] && !crew.forks.is_empty()
}

#[test]
fn nor_once_one_side_has_had_more_elections_than_a_checkpoint_lists() {
    [33, 40, 150].into_iter().for_each(|elections| assert!(stays_apart_after(elections), "after {elections}"));
}

#[test]
fn nor_after_thousands_of_elections() {
    assert!(stays_apart_after(6000));
}

#[test]
fn a_member_that_is_thousands_of_elections_behind_catches_up() {
    let mut crew = Crew::of("ABC");
    crew.assert_agreed("ABC");
    crew.split("C");
    hold_elections(&mut crew, 2000);
    crew.heal();
    crew.assert_agreed("ABC");
    assert!(crew.forks.is_empty());
}

/// Beside a state that nearly fills a snapshot, the epoch history reaches back 16,000 elections.
#[test]
fn one_from_before_the_epoch_history_keeps_its_log_raises_no_alarm_and_is_replaced() {
    let mut crew = Crew::of("ABC");
    crew.assert_agreed("ABC");
    crew.split("C");
    hold_elections(&mut crew, 16_100);
    crew.save("AB", "the cell fills up");
    crew.run_for(Duration::from_secs(3));
    for name in ['A', 'B'] {
        let state = vec![0; 14 << 20].into();
        crew.checkpoint_of(name, state, 0);
    }
    let before = crew.group('C').snapshot();
    crew.heal();
    crew.run_for(A_WHILE);
    assert!(crew.group('A').is_vacant(crate::crew::seat('C')));
    crew.change('A', driftmoor_group::Change::Remove(crate::crew::seat('C')));
    crew.run_for(A_WHILE);
    assert_eq!(crew.group('C').snapshot(), before);
}

/// Both histories have the opening of C's epoch. The other one ends that epoch sooner.
#[test]
fn a_history_that_branched_off_within_an_epoch_is_told_apart_however_long_ago() {
    for elections in [3, 40, 500] {
        let mut crew = Crew::of("ABC");
        crew.deceived = true;
        crew.assert_agreed("ABC");
        let yesterday = ['A', 'B'].map(|name| crew.backup(name));
        crew.save("ABC", "one history");
        crew.run_for(Duration::from_secs(3));
        let saved = texts(&crew, 'C');
        crew.split("C");
        crew.crash("AB");
        for (name, disk) in ['A', 'B'].into_iter().zip(yesterday) {
            (crew.home(name).disk, crew.home(name).marked) = (disk, true);
        }
        crew.history.clear();
        crew.restart("AB");
        hold_elections(&mut crew, elections);
        crew.heal();
        crew.run_for(A_WHILE);
        assert!(texts(&crew, 'C') == saved && !crew.forks.is_empty(), "after {elections}");
    }
}
