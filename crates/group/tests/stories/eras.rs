//! A stored history was rolled back, and somebody still has the end that it gave up. No era may ever hold two histories.

use std::time::Duration;

use driftmoor_group::records::Stored;
use driftmoor_group::{Change, Entry, Era, Payload};
use wire::Epoch;

use crate::crew::{Crew, seat};

const A_WHILE: Duration = Duration::from_secs(60);
const LATER: Epoch = Epoch(1_800_000_000_000_001);

/// Those who are `restored` went back to when all were voters, and elected. The others have the lost end, in which `voters`
/// were left, or with `None` they were away all the while.
fn rolled_back(all: &str, restored: &str, voters: Option<&str>) -> Crew {
    let mut crew = Crew::of(all);
    crew.deceived = true;
    let mut snapshot = crew.group('A').snapshot();
    if let Some(voters) = voters {
        let coordinator = voters.chars().last().unwrap();
        crew.hand_over('A', coordinator);
        crew.coordinator_among(&coordinator.to_string());
        all.chars()
            .filter(|it| !voters.contains(*it))
            .for_each(|it| crew.change(coordinator, Change::Demote(seat(it))));
        crew.save(voters, "given up");
        crew.rest();
    }
    crew.crash(all);
    snapshot.entries.push(Entry { epoch: LATER, payload: Payload::Opening([7; 8]) });
    for name in restored.chars() {
        crew.home(name).disk = Stored::fresh(seat(name), snapshot.clone()).slots().into_iter().collect();
    }
    crew.history.clear();
    crew.restart(restored);
    crew
}

/// Their entries are sure to outnumber those of the lost end.
fn go_on(crew: &mut Crew, names: &str) {
    for entry in 0..20 {
        // The crew keeps only one history.
        crew.history.clear();
        crew.save(names, &format!("we go on {entry} {:?}", crew.now));
    }
}

#[test]
fn a_lost_end_takes_no_era_from_those_whom_it_counts_as_voters() {
    for (voters, start) in
        ["G", "AFG", "ABEFG"].into_iter().flat_map(|it| [Crew::restart, Crew::reboot].map(|start| (it, start)))
    {
        let mut crew = rolled_back("ABCDEFG", "ABCDE", Some(voters));
        go_on(&mut crew, "ABCDE");
        crew.crash("A");
        start(&mut crew, "AFG");
        crew.run_for(A_WHILE);
        "FG".chars().for_each(|name| assert_eq!(Era::of(crew.group(name).epoch()), Era(0), "{voters}"));
        go_on(&mut crew, "ABCDE");
        assert_eq!(crew.group('A').era(), Era::of(LATER));
    }
}

#[test]
fn a_voter_that_was_away_with_nothing_of_the_lost_end_helps_to_elect_in_the_later_era() {
    let mut crew = rolled_back("ABC", "AB", None);
    go_on(&mut crew, "AB");
    crew.crash("A");
    crew.restart("C");
    crew.assert_agreed("BC");
    assert_eq!(crew.group('C').era(), Era::of(LATER));
}
