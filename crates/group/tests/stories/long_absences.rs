//! A voter comes back after more elections or changes than the others' guards allow for.

use std::time::Duration;

use driftmoor_group::Change;

use crate::certificates::{flap, recruit};
use crate::crew::{Crew, seat};

#[test]
fn one_that_has_missed_a_thousand_epochs_makes_up_a_majority_within_seconds() {
    for (is_rebooted, gone, left) in [(true, "A", "BCDE"), (false, "AD", "BCE")] {
        let mut crew = Crew::of("ABCDE");
        crew.crash("E");
        for (from, to) in [('A', 'B'), ('B', 'A')].repeat(500) {
            crew.hand_over(from, to);
            crew.coordinator_among(&to.to_string());
        }
        crew.assert_agreed("ABCD");
        crew.crash(gone);
        let began = crew.now;
        if is_rebooted {
            crew.reboot("E")
        } else {
            crew.restart("E")
        }
        crew.save(left, "with the one who was away");
        assert!(crew.now - began < Duration::from_secs(10), "it took {:?}", crew.now - began);
    }
}

#[test]
fn followers_too_find_out_that_no_certificate_reaches_a_member() {
    let mut crew = Crew::of("ABC");
    crew.change('A', Change::Demote(seat('C')));
    crew.rest();
    crew.crash("C");
    "DEF".chars().for_each(|name| recruit(&mut crew, 'A', name));
    crew.change('A', Change::Remove(seat('B')));
    flap(&mut crew, 'A', seat('F'));
    crew.restart("C");
    crew.until("it is given up on", |crew| crew.group('A').is_vacant(seat('C')));
    "CE".chars().for_each(|name| crew.with_group('D', |it| it.ask_if_seated(seat(name))));
    crew.run_for(Duration::from_secs(3));
    assert!(crew.group('D').is_beyond_proof(seat('C')) && !crew.group('D').is_beyond_proof(seat('E')));
}
